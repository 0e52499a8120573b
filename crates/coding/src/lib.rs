//! Writes and reads erasure-coded data on shards, for clients and for storage servers.
//!
//! | Module | Job |
//! |---|---|
//! | `byte_chain` | The result of a read, in several buffers |
//! | `checksums` | One pass for the checksums of a write and of its fragments |
//! | `codec` | The Reed-Solomon code |
//! | `load` | What this node knows about each target's load, and its budget for hedges |
//! | `group_window` | Keeps a client on a few of a wide file's groups |
//! | `writer` | Stores a codeword on the least loaded shards of a group |
//! | `surplus` | Decides when a codeword gets a further parity fragment, and frees it |
//! | `reader` | Reads data fragments, and decodes those that are missing or late |
//! | `fragment_cache` | Reads a fragment once for all of its small records |

mod byte_chain;
mod checksums;
mod codec;
mod fragment_cache;
mod group_window;
mod load;
mod reader;
mod surplus;
#[cfg(test)]
mod tests;
mod writer;

use std::sync::Arc;
use std::time::Duration;

pub use byte_chain::ByteChain;
pub use checksums::FragmentChecksums;
use futures::TryFutureExt;
use parking_lot::Mutex;
pub use reader::{ReadError, SliceError};
use stripefs_flow::{Class, Flow, SendCredits};
use stripefs_layout::{ObjectId, TargetId};
use stripefs_protocol::Capability;
use stripefs_protocol::coding::CodingGroup;
use stripefs_protocol::storage::CopyPriority;
use stripefs_rpc::{Lane, Transfer, Transport};
use stripefs_runtime::Runtime;
pub use writer::{Codeword, accepts_fragment, get_data_count, is_referable};

use crate::fragment_cache::FragmentCache;
use crate::group_window::GroupWindow;
use crate::load::{Direction, LoadTable, PendingTransfer};
use crate::surplus::SurplusPolicy;

/// A transfer is late once it has taken this many times as long as comparable ones.
const LATENESS_FACTOR: u32 = 3;
/// Shorter differences are scheduling noise.
const MIN_LATENESS: Duration = Duration::from_millis(50);
/// A late transfer waits this long for the hedge budget, so that a stalled disk cannot stall a call.
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(1);

/// Returns when a transfer is late, if comparable ones took `typical`.
fn compute_hedge_delay(typical: Duration) -> Duration {
    (typical * LATENESS_FACTOR).max(typical + MIN_LATENESS)
}

/// One object's access to its file's shards, in one generation.
#[derive(Clone, Copy)]
pub struct ShardAccess<'a> {
    pub object: ObjectId,
    pub groups: &'a [CodingGroup],
    /// `None` on a server.
    pub capability: Option<Capability>,
    /// `None` for an application's call.
    pub priority: Option<CopyPriority>,
    /// See [`stripefs_protocol::coding::PutFragment::is_overwrite`].
    pub is_overwrite: bool,
}

impl ShardAccess<'_> {
    /// `key` selects a connection.
    fn describe_transfer(&self, target: TargetId, reply_size: u64) -> Transfer {
        // On one connection, a target's requests and replies share system calls and packets. Reads pass queued writes.
        let key = u64::from(target.0) << 1 | u64::from(reply_size > 0);
        let lane = match self.priority {
            None | Some(CopyPriority::Blocking) => Lane::Data(key),
            Some(_) => Lane::Background,
        };
        let file = self.capability.map_or(self.object.0, |capability| capability.file.0);
        Transfer {
            lane,
            flow: Flow::new(self.priority.map_or(Class::Application, Class::from), file),
            reply_size,
        }
    }
}

/// One for each node, so that all of its files share what it has learned about the targets.
pub struct ShardClient {
    runtime: Runtime,
    transport: Arc<dyn Transport>,
    loads: Arc<Mutex<LoadTable>>,
    surplus_policy: Arc<Mutex<SurplusPolicy>>,
    group_window: Mutex<GroupWindow>,
    fragment_cache: Mutex<FragmentCache>,
    /// The node's inline writes use them too.
    pub credits: SendCredits,
}

impl ShardClient {
    pub fn new(runtime: Runtime, transport: Arc<dyn Transport>) -> Self {
        Self {
            credits: SendCredits::new(runtime.clone()),
            runtime,
            transport,
            loads: Arc::default(),
            surplus_policy: Arc::default(),
            group_window: Mutex::default(),
            fragment_cache: Mutex::default(),
        }
    }

    /// Returns whether a shard has refused one of this node's fragments for lack of space in the last hour.
    pub fn has_recent_refusal(&self) -> bool {
        self.loads.lock().has_recent_refusal(self.runtime.get_boot_time())
    }

    /// Returns whether each open group is known to have `bytes` available on each shard of a whole codeword.
    pub fn has_available_bytes(&self, groups: &[CodingGroup], bytes: u64) -> bool {
        let loads = self.loads.lock();
        groups.iter().all(|group| group.is_frozen || loads.has_available_bytes(group, bytes))
    }

    /// Returns whether reads should prefer another source to `target`.
    pub fn is_silent(&self, target: TargetId) -> bool {
        self.loads.lock().is_silent(target, self.runtime.get_boot_time())
    }

    /// Makes a `read` of about `size` bytes count for [`Self::is_silent`]. It continues if the result is dropped.
    pub fn track_read<T: 'static, E: 'static, F>(
        &self,
        target: TargetId,
        size: u64,
        read: F,
    ) -> impl Future<Output = Result<T, E>> + use<T, E, F>
    where
        F: Future<Output = Result<T, E>> + Send + 'static,
    {
        let (loads, runtime) = (self.loads.clone(), self.runtime.clone());
        let read = read.inspect_err(move |_| loads.lock().record_failure(target, runtime.get_boot_time()));
        PendingTransfer::new(self, target, Direction::Read, size).track_reply(read)
    }

    /// Returns about how many codewords of `group`'s code this node is storing.
    pub fn count_running_codewords(&self, group: &CodingGroup) -> u64 {
        let fragment_count = group.geometry.get_fragment_count() as u64;
        self.loads.lock().count_pending_writes().div_ceil(fragment_count.max(1))
    }

    /// Returns the index of the first of `groups` to consider for a codeword.
    fn choose_group_index(&self, groups: &[CodingGroup]) -> Option<usize> {
        let running_count = self.count_running_codewords(groups.first()?);
        self.group_window.lock().choose_index(groups.len(), running_count, self.runtime.get_random())
    }

    /// Returns when `size` bytes may be transferred again, for a transfer that has run for `elapsed` where
    /// comparable ones took `typical`.
    async fn wait_for_hedge(&self, typical: Duration, elapsed: Duration, size: u64) {
        let limit = compute_hedge_delay(typical);
        self.runtime.sleep(limit.saturating_sub(elapsed)).await;
        if !self.loads.lock().take_hedge_credit(size) {
            self.runtime.sleep((limit + MAX_HEDGE_DELAY).saturating_sub(elapsed.max(limit))).await;
        }
    }
}
