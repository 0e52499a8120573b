//! The inputs and outputs of one step.

use std::net::SocketAddr;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use stripefs_controller_state::command::file::FileChange;
use stripefs_controller_state::command::object::ObjectChange;
use stripefs_controller_state::record::{FileRecord, MigrationIntent, ObjectRecord};
use stripefs_layout::{BootTime, ClusterVersion, Epoch, FileId, MigrationId, Timestamp};
use stripefs_planning::cluster::ClusterMap;
use stripefs_protocol::inventory::FileLabel;
use stripefs_protocol::storage::StorageError;
use stripefs_protocol::{Call, CapabilityKey};
use stripefs_rpc::Lane;

use super::task::Completion;
use super::{CallResult, Event, WorkKind};
use crate::conditions::Condition;
use crate::scheduler::slots::SlotRequest;
use crate::{Controller, ControllerOptions};

type DeferredCall = Box<dyn FnOnce(&Arc<Controller>) -> BoxFuture<'static, Completion>>;

/// An effect that the task performs after the step.
pub(super) enum Action {
    Call(DeferredCall),
    /// Ends with [`Event::Admission`], and replaces the earlier request or permit of `kind`.
    RequestSlots {
        kind: WorkKind,
        request: SlotRequest,
        is_paced: bool,
        is_deferrable: bool,
    },
    TakeSlots {
        kind: WorkKind,
        request: SlotRequest,
    },
    ReportCondition(Condition, String),
    NotifyMigrationEnd,
    RequestTrashSpace(stripefs_planning::trash_eviction::SpacePlanner),
}

/// One look at the file, and what is decided from it. The fields from `changes` on are outputs.
pub(super) struct Step<'a> {
    pub options: &'a ControllerOptions,
    pub capability_key: &'a CapabilityKey,
    pub cluster: &'a ClusterMap,
    pub cluster_version: ClusterVersion,
    pub file: FileId,
    pub record: &'a FileRecord,
    /// Evaluated on demand, since it reads the inode and few steps need it.
    pub load_label: &'a dyn Fn() -> Option<FileLabel>,
    /// The cluster's last epoch, in the snapshot that `record` is from.
    pub last_epoch: Epoch,
    pub seal_end: Epoch,
    /// `None` while it is paused.
    pub first_queued_migration: Option<(MigrationId, MigrationIntent)>,
    pub has_queued_recovery: bool,
    pub are_migrations_paused: bool,
    pub has_writers: bool,
    /// Zero unless a request waits for objects or groups.
    pub writer_count: usize,
    /// A client may still have a mutation in flight to a frozen object.
    pub has_frozen_lock: bool,
    /// False unless `Reconciler::needs_lease_recall` has asked for the recall.
    pub are_read_leases_recalled: bool,
    /// Until then a slow client has asked that the file keeps its generation.
    pub generation_hold_end: BootTime,
    pub now: BootTime,
    pub wall_time: Timestamp,
    #[cfg(feature = "fault-injection")]
    pub has_calls_in_flight: bool,
    /// For `ControllerOptions::random_back_off_interval`.
    #[cfg(feature = "fault-injection")]
    pub random: u64,
    pub changes: Vec<FileChange>,
    pub actions: Vec<Action>,
    pub wake_time: Option<BootTime>,
    /// A waiting client is about to get a better route.
    pub is_unsettled: bool,
}

impl Step<'_> {
    /// Returns whether `time` has come, and otherwise schedules a step for then.
    pub fn is_due(&mut self, time: BootTime) -> bool {
        if self.now < time {
            self.wake_time = Some(self.wake_time.map_or(time, |wake_time| wake_time.min(time)));
        }
        self.now >= time
    }

    pub fn change_object(&mut self, object: &ObjectRecord, change: ObjectChange) {
        self.changes.push(FileChange::Object { object: object.id, epoch: object.get_epoch(), change });
    }

    pub fn report_condition(&mut self, condition: Condition, reason: String) {
        self.actions.push(Action::ReportCondition(condition, reason));
    }

    /// `create_call` runs after the step.
    pub fn start_call<F>(&mut self, create_call: impl FnOnce(&Arc<Controller>) -> F + 'static)
    where
        F: Future<Output = Event> + Send + 'static,
    {
        self.actions.push(Action::Call(Box::new(|controller| {
            create_call(controller).map(Completion::Event).boxed()
        })));
    }

    /// Sends `call` on the control lane.
    pub fn call_storage<C: Call<Error = StorageError> + 'static>(
        &mut self,
        address: SocketAddr,
        call: C,
        create_event: impl FnOnce(CallResult<C::Response>) -> Event + Send + 'static,
    ) {
        self.start_call(move |controller| {
            controller.call_storage(address, Lane::Control, call).map(create_event)
        });
    }
}
