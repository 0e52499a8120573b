//! How requests and scans reach a file's reconciler, and learn of its progress.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use stripefs_layout::{FileId, Generation, ObjectId, ServerId};
use stripefs_protocol::metadata::{MetadataError, ProblemReport, RouteFailure, WaitReason};
use tokio::sync::{Notify, OwnedSemaphorePermit};

use super::WorkKind;
use super::task::ReconcilerTask;
use crate::Controller;
use crate::scheduler::progress::ProgressMeter;

#[derive(Debug)]
pub enum Demand {
    /// The record or the cluster may have changed.
    Check,
    /// A periodic scan has reached the file.
    Scan,
    Write(Range<u64>),
    RouteFailure(RouteFailure),
    Problem(ProblemReport),
    LastWriterLeft,
    /// A reader would cache the file if it were sealed.
    Seal,
    /// The file's owner has changed, so the label on its targets must too.
    Relabel,
    ResumeRestore,
    Restore {
        bandwidth_limit: Option<u64>,
    },
}

impl Demand {
    pub(super) fn may_block_request(&self) -> bool {
        !matches!(self, Self::Scan | Self::LastWriterLeft | Self::Seal | Self::Relabel)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// Every object has committed this generation, which the record may not show yet.
    pub committed_generation: Generation,
    /// The submissions up to this number have been acted on, as far as is possible now.
    pub settled_number: u64,
    /// Why the writes of the submissions up to a number cannot be prepared.
    pub write_failure: Option<(u64, MetadataError)>,
    /// Changes with the record, so that waiters look at it again.
    pub record_version: (u64, Generation),
    pub has_ended: bool,
}

/// What the last step reports about the file's background work.
#[derive(Clone, Debug, Default)]
pub struct WorkStatus {
    pub migration_progress: ProgressMeter,
    /// The server of each replica or shard that the running migration moves.
    pub source_servers: Vec<ServerId>,
    /// Of the running fill.
    pub fill_progress: ProgressMeter,
    pub recode_progress: Option<(stripefs_layout::MigrationId, ProgressMeter)>,
    /// The objects whose writes fail for lack of space, and that no other target can take.
    pub full_objects: BTreeSet<ObjectId>,
    /// A restripe reports under [`WorkKind::Migration`].
    pub wait_reasons: BTreeMap<WorkKind, WaitReason>,
}

impl WorkStatus {
    pub fn set_wait_reason(&mut self, kind: WorkKind, reason: Option<WaitReason>) {
        match reason {
            Some(reason) => self.wait_reasons.insert(kind, reason),
            None => self.wait_reasons.remove(&kind),
        };
    }
}

#[derive(Default)]
pub struct Inbox {
    pub demands: Vec<Demand>,
    pub last_number: u64,
}

#[derive(Default)]
pub struct Mailbox {
    pub inbox: Mutex<Inbox>,
    pub wake_signal: Notify,
    pub progress: Mutex<Progress>,
    pub progress_signal: Notify,
    pub status: Mutex<WorkStatus>,
}

impl Mailbox {
    pub fn publish_progress(&self, progress: &Progress) {
        if std::mem::replace(&mut *self.progress.lock(), progress.clone()) != *progress {
            self.progress_signal.notify_waiters();
        }
    }
}

impl Controller {
    /// Hands `demands` to the file's reconciler, and returns its mailbox and the submission's number.
    /// If this starts the reconciler, it holds `permit` until it first has nothing in flight.
    pub(crate) fn submit_demands(
        self: &Arc<Self>,
        file: FileId,
        demands: impl IntoIterator<Item = Demand>,
        permit: Option<OwnedSemaphorePermit>,
    ) -> (Arc<Mailbox>, u64) {
        let mut is_new = false;
        // A reconciler ends under this lock, and only with an empty inbox.
        let mut mailboxes = self.mailboxes.lock();
        let mailbox = mailboxes.entry(file).or_insert_with(|| {
            is_new = true;
            Arc::default()
        });
        let mailbox = mailbox.clone();
        let mut inbox = mailbox.inbox.lock();
        inbox.demands.extend(demands);
        inbox.last_number += 1;
        let number = inbox.last_number;
        let idle_state = is_new.then(|| self.idle_files.lock().remove_file(file)).flatten();
        drop((inbox, mailboxes));
        if is_new {
            self.spawn_task(|controller| {
                let mut task = Box::new(ReconcilerTask::new(controller, file, mailbox.clone(), permit));
                idle_state.inspect(|&state| task.reconciler.restore_idle_state(state));
                task.run_until_idle()
            });
        } else {
            mailbox.wake_signal.notify_one();
        }
        (mailbox, number)
    }
}
