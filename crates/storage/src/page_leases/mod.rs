//! The two roles of a storage server in page leases: coordinator, and keeper of an object's subscriptions.

mod coordinator;
mod overwrite_log;
mod subscriptions;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use coordinator::{Coordinator, Output};
use overwrite_log::OverwriteLog;
use parking_lot::Mutex;
use stripefs_layout::{BootTime, FileId, MAX_FILE_SIZE};
use stripefs_protocol::page_lease::*;
use stripefs_protocol::storage::StorageError;
use stripefs_rpc::{Responder, batch_sends};
use stripefs_runtime::Runtime;
pub(crate) use subscriptions::Subscriptions;

use crate::client_requests::respond_with_error;
use crate::{PageLeaseDefect, StorageOptions};

const TICK_INTERVAL: Duration = Duration::from_millis(100);

/// The files for which this server is a coordinator. The capabilities of its requests must have been checked.
pub(crate) struct Coordinators {
    runtime: Runtime,
    id: CoordinatorId,
    skips_recall_wait: bool,
    files: Mutex<BTreeMap<FileId, Coordinator<Responder>>>,
}

fn send_outputs(outputs: Vec<Output<Responder>>) {
    batch_sends(|| {
        for output in outputs {
            match output {
                Output::Recalls(responder, recalls) => responder.respond::<PollRecalls>(Ok(Some(recalls))),
                Output::Expired(responder) => responder.respond::<PollRecalls>(Ok(None)),
                Output::Published(responder, size) => responder.respond::<PublishChange>(Ok(size)),
            }
        }
    })
}

impl Coordinators {
    pub fn new(runtime: Runtime, id: CoordinatorId, options: &StorageOptions) -> Arc<Self> {
        let skips_recall_wait = options.has_defect(PageLeaseDefect::SkipRecallWait);
        Arc::new(Self { runtime, id, skips_recall_wait, files: Mutex::default() })
    }

    fn run_action<R>(
        self: &Arc<Self>,
        file: FileId,
        action: impl FnOnce(&mut Coordinator<Responder>, BootTime) -> R,
    ) -> R {
        let mut files = self.files.lock();
        let (now, was_idle) = (self.runtime.get_boot_time(), files.is_empty());
        let coordinator = files.entry(file).or_insert_with(|| Coordinator::new(self.id, now));
        let result = action(coordinator, now);
        let outputs = std::mem::take(&mut coordinator.outputs);
        drop(files);
        send_outputs(outputs);
        if was_idle {
            self.runtime.spawn(self.clone().run_ticks());
        }
        result
    }

    /// Ends when no file is left. Nothing else removes files, so at most one of these tasks runs.
    async fn run_ticks(self: Arc<Self>) {
        let mut is_idle = false;
        while !is_idle {
            self.runtime.sleep(TICK_INTERVAL).await;
            let (mut files, mut outputs) = (self.files.lock(), Vec::new());
            let now = self.runtime.get_boot_time();
            files.retain(|_, coordinator| {
                coordinator.handle_tick(now);
                outputs.append(&mut coordinator.outputs);
                !coordinator.is_unused()
            });
            is_idle = files.is_empty();
            drop(files);
            send_outputs(outputs);
        }
    }

    pub fn poll_recalls(self: &Arc<Self>, poll: PollRecalls, responder: Responder) {
        self.run_action(poll.capability.file, |coordinator, now| {
            coordinator.handle_poll(responder, poll, now)
        });
    }

    pub fn release_lease(self: &Arc<Self>, release: ReleasePageLease, responder: Responder) {
        let holders = self.run_action(release.capability.file, |coordinator, now| {
            coordinator.handle_release(release.holder, now)
        });
        responder.respond::<ReleasePageLease>(Ok((self.id, holders)));
    }

    pub fn publish_change(self: &Arc<Self>, change: PublishChange, mut responder: Responder) {
        if self.skips_recall_wait {
            std::mem::replace(&mut responder, Responder::new(drop))
                .respond::<PublishChange>(Ok(SizeBound::default()));
        }
        let reason = if change.coordinator != self.id {
            format!("coordinator {:?} was replaced by {:?}", change.coordinator, self.id)
        } else if change.ranges.len() > MAX_RECALLED_RANGE_COUNT {
            format!(
                "a change has {} ranges, above the limit of {MAX_RECALLED_RANGE_COUNT}",
                change.ranges.len()
            )
        } else if change.size.size > MAX_FILE_SIZE || change.size.generation > change.capability.generation {
            format!("{:?} exceeds {MAX_FILE_SIZE} bytes or the generation of the capability", change.size)
        } else {
            return self.run_action(change.capability.file, |coordinator, now| {
                coordinator.handle_publication(responder, change, now)
            });
        };
        respond_with_error(responder, StorageError::InvalidRequest(reason));
    }
}
