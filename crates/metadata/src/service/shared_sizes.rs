//! Asks the objects of an unsealed file for its size, if many clients query it at once.
//!
//! The kernel queries a file twice before it opens it. Each client would otherwise connect to every server of the file.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefs_flow::Rounds;
use stripefs_layout::{BootTime, FileId};
use stripefs_protocol::metadata::{FileTotals, LeaseFiles, LeaseHolder, LeaseQuery, LeasedFiles};

use super::Leader;

/// Up to this many clients within [`INTERVAL`] ask the objects themselves, which spares the leader.
const MAX_DIRECT_CLIENT_COUNT: usize = 8;
const INTERVAL: Duration = Duration::from_secs(2);

type SizeRounds = Rounds<FileTotals, ()>;

#[derive(Default)]
struct QueriedFile {
    holders: Vec<LeaseHolder>,
    rounds: Option<Arc<SizeRounds>>,
    /// Clients handle failures, and must not wait for a timeout here first.
    has_failed: bool,
}

#[derive(Default)]
struct Interval {
    end_time: BootTime,
    files: FxHashMap<FileId, QueriedFile>,
}

#[derive(Default)]
pub(super) struct SharedSizes(Mutex<Interval>);

impl SharedSizes {
    /// Returns `None` if the client should ask the objects.
    fn record_query(&self, file: FileId, holder: LeaseHolder, now: BootTime) -> Option<Arc<SizeRounds>> {
        let mut interval = self.0.lock();
        if now >= interval.end_time {
            *interval = Interval { end_time: now + INTERVAL, ..Interval::default() };
        }
        let queried = interval.files.entry(file).or_default();
        if queried.holders.len() <= MAX_DIRECT_CLIENT_COUNT && !queried.holders.contains(&holder) {
            queried.holders.push(holder);
        }
        (queried.holders.len() > MAX_DIRECT_CLIENT_COUNT && !queried.has_failed)
            .then(|| queried.rounds.get_or_insert_default().clone())
    }
}

impl Leader {
    pub async fn lease_files_with_size(&self, request: LeaseFiles) -> crate::failure::Result<LeasedFiles> {
        let needs_size = matches!(request.query, LeaseQuery::Attributes(_) | LeaseQuery::Lookup(_));
        let holder = request.holder;
        let mut reply = self.lease_files(request).await?;
        let attributes = reply.files.first_mut().map(|leased| &mut leased.attributes);
        if let Some(attributes) = attributes.filter(|attributes| needs_size && !attributes.is_exact)
            && let Some(rounds) =
                self.shared_sizes.record_query(attributes.file, holder, self.runtime.get_boot_time())
        {
            let file = attributes.file;
            let query = async { self.controller.query_file_totals(file).await.ok_or(()) };
            // Boxed to keep the future of every request small.
            match Box::pin(rounds.run(query)).await {
                Ok(totals) => {
                    let completed = totals.complete_attributes(attributes.clone());
                    // Otherwise the client's own query resets the times.
                    if !completed.change_time.is_in_future(self.clock.get_time()) {
                        *attributes = completed;
                    }
                }
                Err(()) => self.shared_sizes.0.lock().files.entry(file).or_default().has_failed = true,
            }
        }
        Ok(reply)
    }
}
