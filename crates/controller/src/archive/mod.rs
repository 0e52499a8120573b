//! The archive tier. `docs/operator/archive.md` describes it.
//!
//! An archive or release job is a queued migration that runs as one task (`job`, `upload`, `verification`). A
//! restore is the fill of backed objects, which the file's reconciler starts.

mod backups;
pub mod collection;
mod hung_servers;
pub mod job;
pub mod manifests;
pub mod requests;
pub mod tier;
mod tier_move;
mod transfers;
pub mod unknown_copies;
mod upload;
mod verification;

use std::any::Any;
use std::net::SocketAddr;
use std::pin::pin;
use std::time::Duration;

use stripefs_flow::AdaptiveTimeout;
use stripefs_layout::ObjectId;
use stripefs_planning::cluster::ClusterMap;
use stripefs_protocol::Call;
use stripefs_protocol::archive::{AccessTier, ArchiveError, TierAction, UploadChunk};
use stripefs_protocol::metadata::ServerState;
use stripefs_protocol::storage::StorageError;
use stripefs_rpc::{CallError, Lane};

use crate::Controller;
use crate::conditions::{Condition, OUTAGE_LIFETIME};

/// Above the least timeout of the tier's own requests. A server that dies ends its calls much earlier.
const MIN_TIER_CALL_TIMEOUT: Duration = Duration::from_secs(600);
/// An unanswered call counts as an outage from then on, unless other calls or reads of the marker succeed.
const SILENT_CALL_DURATION: Duration = Duration::from_secs(30);
const MAX_RELAY_COUNT: usize = 32;
/// In each direction. It bounds the memory for chunks.
const MAX_TRANSFER_COUNT_PER_SERVER: usize = 16;

/// What this leader has measured about the tier.
#[derive(Default)]
pub(crate) struct TierLoad {
    hung_servers: hung_servers::HungServers,
    uploads: transfers::TransferWindow,
    downloads: transfers::TransferWindow,
    call_timeout: AdaptiveTimeout,
    /// A change of the tier excludes the commits of jobs, whose checks of a copy hold only for one location.
    change_lock: tokio::sync::RwLock<()>,
    change: tokio::sync::Notify,
}

/// Returns the condition that only the success of a call of the same kind ends, and the name of that kind.
fn find_own_condition(call: &dyn Any) -> Option<(Condition, &'static str)> {
    match call.downcast_ref() {
        Some(AccessTier { action: TierAction::DeleteCopy(_), .. }) => {
            Some((Condition::TierDeletionFailed, "deletions"))
        }
        _ => call.is::<UploadChunk>().then_some((Condition::TierUploadFailed, "uploads")),
    }
}

/// Returns the servers through which the primary of `object` may read the tier. They are spread over all IDs, since
/// those that lack the tier were often added together.
pub(crate) fn list_relays(cluster: &ClusterMap, object: ObjectId) -> Vec<SocketAddr> {
    let servers = cluster.servers.values().filter(|server| server.record.state != ServerState::Removed);
    let step = servers.clone().count().div_ceil(MAX_RELAY_COUNT).max(1);
    servers.skip(object.0 as usize % step).step_by(step).map(|server| server.record.address).collect()
}

impl Controller {
    /// Returns the names and addresses of the storage servers that send heartbeats.
    pub(crate) fn list_live_servers(&self) -> Vec<(String, SocketAddr)> {
        let cluster = self.cluster.read();
        let servers = cluster.servers.values().filter(|server| {
            server.is_up && !cluster.is_suspect(server) && server.record.state != ServerState::Removed
        });
        servers.map(|server| (server.record.name.clone(), server.record.address)).collect()
    }

    /// Returns a random live server, which is `avoided` or hangs on the tier only if there is no other.
    fn choose_server(&self, avoided: Option<SocketAddr>) -> Option<SocketAddr> {
        let mut servers = self.list_live_servers();
        servers.retain(|(_, address)| Some(*address) != avoided);
        if !servers.iter().all(|&(_, address)| self.is_tier_hung(address)) {
            servers.retain(|&(_, address)| !self.is_tier_hung(address));
        }
        let index = (self.runtime.get_random() as usize).checked_rem(servers.len());
        index.map(|index| servers[index].1).or(avoided)
    }

    fn get_max_transfer_count(&self) -> usize {
        MAX_TRANSFER_COUNT_PER_SERVER
            * self.cluster.read().servers.values().filter(|server| server.is_up).count()
    }

    /// Sends `call` with a timeout that follows the duration of earlier calls to the tier.
    async fn send_tier_call<C: Call<Error = StorageError>>(
        &self,
        address: SocketAddr,
        lane: Lane,
        call: C,
    ) -> Result<C::Response, CallError<StorageError>> {
        let (call_timeout, start_time) = (&self.tier_load.call_timeout, self.runtime.get_boot_time());
        let timeout = call_timeout.get_timeout(MIN_TIER_CALL_TIMEOUT, start_time);
        let result = self.call_storage_with_timeout(address, lane, call, timeout).await;
        call_timeout.record_request(start_time, self.runtime.get_boot_time());
        result
    }

    /// Sends the call that `build_call` builds from the revision of the tier's configuration.
    async fn call_tier<C: Call<Error = StorageError>>(
        &self,
        server: Option<SocketAddr>,
        build_call: impl FnOnce(u64) -> C,
    ) -> Result<C::Response, CallError<StorageError>> {
        let Some((address, tier)) = server.zip(self.get_tier()) else {
            return Err(CallError::Service(
                ArchiveError::Unavailable("no storage server is up".into()).into(),
            ));
        };
        let call = build_call(tier.revision);
        let own_condition = find_own_condition(&call);
        let mut reply = pin!(async {
            tokio::select! {
                biased;
                result = self.send_tier_call(address, Lane::Control, call) => result,
                () = self.wait_for_hung_tier(address, tier.revision) => {
                    let reason = format!("it does not answer the storage server at {address}");
                    Err(CallError::Service(ArchiveError::Unavailable(reason).into()))
                }
            }
        });
        let mut timeout = SILENT_CALL_DURATION;
        let result = loop {
            match self.runtime.run_with_timeout(timeout, &mut reply).await {
                Ok(result) => break result,
                Err(_) if self.was_marker_read_within(SILENT_CALL_DURATION) => {}
                Err(_) => self.record_tier_outage(&format!(
                    "the archive tier has not answered a request for {SILENT_CALL_DURATION:?}"
                )),
            }
            timeout = OUTAGE_LIFETIME / 2;
        };
        if let Err(CallError::Service(StorageError::Archive(error @ ArchiveError::Unavailable(_)))) = &result
        {
            self.record_tier_outage(&error.to_string());
            if let Some((condition, kind)) = own_condition {
                self.conditions.report_condition(
                    condition,
                    format!("{kind} fail: {error}"),
                    self.runtime.get_boot_time(),
                );
            }
        } else if result.is_ok() {
            self.conditions.remove_condition(&Condition::TierOutage);
            own_condition.inspect(|(condition, _)| self.conditions.remove_condition(condition));
        }
        result
    }

    fn record_tier_outage(&self, reason: &str) {
        self.conditions.report_condition(Condition::TierOutage, reason.into(), self.runtime.get_boot_time());
    }
}
