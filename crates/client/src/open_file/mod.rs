//! The state that all handles of one file share: its cached layout, and the I/O that uses it.

mod allowance;
mod append;
mod attempt;
mod backup_read;
mod cached_read;
mod coded_read;
mod coded_write;
mod deadline;
mod departure;
mod exactly_once;
mod generation_hold;
mod group_commit;
mod lease_holder;
mod leased_references;
mod locks;
mod mutate;
mod overflow;
mod own_blocks;
mod privileges;
mod publish;
mod punch;
mod read;
mod read_pattern;
mod replay;
mod report_pacing;
mod restore;
mod restripe;
mod running_overwrites;
mod seek;
mod shared_file;
mod size;
mod view;
mod whole_records;
mod write;
mod write_back;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

pub(crate) use backup_read::ReadSource;
use cached_read::LeaseRequests;
pub(crate) use lease_holder::LeaseHolder;
pub use locks::LockRequest;
use locks::LockTable;
pub(crate) use locks::{LockEpoch, LockTableRecord};
pub(crate) use own_blocks::OwnBlocks;
use parking_lot::{Mutex, RwLock};
use publish::Publications;
pub(crate) use read_pattern::ReadPattern;
pub(crate) use seek::SeekTarget;
use size::Snapshot;
use stripefs_flow::Rounds;
use stripefs_layout::{BootTime, FileId, Generation, ObjectId};
use stripefs_protocol::metadata::{
    FileError, GetLayout, LayoutGrant, MetadataError, RenewLayout, RouteFailure,
};
use stripefs_protocol::timing::{NO_SPACE_TIMEOUT, UNREACHABLE_TIMEOUT};
use stripefs_protocol::{AccessMode, OpenPermit};
use tokio::sync::Notify;
use view::LayoutView;
pub use write_back::{PageAge, PageOrigin};

use crate::context::Context;
use crate::numbers::InFlightNumbers;
use crate::session::{GrantTicket, LayoutLockReference, detect_expiry};
use crate::{Error, Result};

/// The number of requests that one call keeps in flight.
const MAX_CONCURRENT_PIECE_COUNT: usize = 32;
/// Bounds the rate of one file's layout requests.
const REFRESH_DELAY: Duration = Duration::from_millis(5);

/// The work of the one task that refreshes the layout.
#[derive(Default)]
struct RefreshState {
    is_running: bool,
    is_requested: bool,
    failures: BTreeMap<ObjectId, RouteFailure>,
    pacer: report_pacing::ReportPacer,
    start_time: BootTime,
    /// The error of the last refresh.
    error: Option<Error>,
    /// The last failure of a call that has found its object unreachable for `SILENCE_TIMEOUT` or longer.
    unreachable_time: Option<BootTime>,
}

pub(crate) struct OpenFile {
    pub(crate) id: FileId,
    pub(crate) context: Arc<Context>,
    /// `None` if this state only serves one query of the attributes.
    layout_lock: Option<LayoutLockReference>,
    /// The one with the highest mode that any open has returned.
    permit: Mutex<Option<OpenPermit>>,
    view: RwLock<Arc<LayoutView>>,
    view_changed: Notify,
    refresh: Mutex<RefreshState>,
    last_refusal: Mutex<generation_hold::LastRefusal>,
    allocations: Rounds<(), Error>,
    allowance: allowance::Allowance,
    restores: Rounds<(), Error>,
    snapshots: Rounds<Arc<Snapshot>, Error>,
    /// The last read from the known size or beyond has found no data.
    has_read_past_end: std::sync::atomic::AtomicBool,
    locks: Mutex<LockTable>,
    /// The user and the epoch of each open handle that holds or has lost an exclusive lock, by the handle's number.
    pub(crate) locking_handles: Mutex<std::collections::BTreeMap<u64, (u32, LockEpoch)>>,
    /// One for each mutation of a predecessor whose call has not ended.
    recovered_numbers: Arc<InFlightNumbers>,
    lease_requests: Mutex<LeaseRequests>,
    strided_readers: read_pattern::ReaderToken,
    /// Wakes the tasks of the file's page leases.
    pub(crate) lease_changed: Notify,
    page_lease_holder: Mutex<std::sync::Weak<LeaseHolder>>,
    watch_permits: tokio::sync::Semaphore,
    publications: Mutex<Publications>,
    batch_finished: Notify,
    batcher: Mutex<group_commit::WriteBatcher>,
    /// The last write was refused for lack of space. The next stays inline, because a refused reference leaves its
    /// fragments in the pool's headroom until a sweep.
    is_out_of_space: std::sync::atomic::AtomicBool,
    privilege_checks: Mutex<privileges::PrivilegeChecks>,
    write_pattern: Mutex<coded_write::WritePattern>,
}

impl OpenFile {
    fn new(
        context: &Arc<Context>,
        grant: LayoutGrant,
        layout_lock: Option<LayoutLockReference>,
    ) -> Arc<Self> {
        Arc::new(Self {
            id: grant.capability.file,
            context: context.clone(),
            layout_lock,
            permit: Mutex::new(grant.permit),
            view: RwLock::new(Arc::new(LayoutView::new(grant, None, |address| context.get_server(address)))),
            view_changed: Notify::new(),
            refresh: Mutex::default(),
            last_refusal: Mutex::default(),
            allocations: Rounds::default(),
            allowance: Default::default(),
            restores: Rounds::default(),
            snapshots: Rounds::default(),
            has_read_past_end: Default::default(),
            locks: Mutex::default(),
            locking_handles: Mutex::default(),
            recovered_numbers: Arc::default(),
            lease_requests: Mutex::default(),
            strided_readers: Arc::default(),
            lease_changed: Notify::new(),
            page_lease_holder: Mutex::default(),
            watch_permits: tokio::sync::Semaphore::new(write_back::MAX_CONCURRENT_WATCH_COUNT),
            publications: Mutex::default(),
            batch_finished: Notify::new(),
            batcher: Mutex::default(),
            is_out_of_space: Default::default(),
            privilege_checks: Mutex::default(),
            write_pattern: Mutex::default(),
        })
    }

    /// Returns the shared state of the file that `grant` has opened.
    pub(crate) fn attach(context: &Arc<Context>, grant: LayoutGrant, ticket: GrantTicket) -> Arc<Self> {
        let id = grant.capability.file;
        let new_file =
            Self::new(context, grant.clone(), Some(LayoutLockReference::new(context, id, AccessMode::Read)));
        let mut table = context.sessions.layout_locks.lock();
        let file = table.get_file(id).unwrap_or_else(|| new_file.clone());
        table.insert_file(&file);
        table.record_page_lease(&grant, ticket);
        drop(table);
        let mut permit = file.permit.lock();
        *permit = permit.iter().copied().chain(grant.permit).max_by_key(OpenPermit::get_mode);
        drop(permit);
        file.install_grant(grant);
        file
    }

    /// Returns a state through which the attributes of `file` can be queried.
    pub(crate) async fn fetch_for_query(context: &Arc<Context>, file: FileId) -> Result<Arc<Self>> {
        let open_file = context.sessions.layout_locks.lock().get_file(file);
        match open_file {
            Some(open_file) => Ok(open_file),
            None => Self::fetch_without_permit(context, file).await,
        }
    }

    /// Like [`Self::fetch_for_query`], but shares nothing with the handles of `file`.
    pub(crate) async fn fetch_without_permit(context: &Arc<Context>, file: FileId) -> Result<Arc<Self>> {
        let call = RenewLayout { request: create_request(file), permit: None };
        Ok(Self::new(context, context.call_metadata(call).await?, None))
    }

    pub(crate) fn get_permit(&self) -> Option<OpenPermit> {
        *self.permit.lock()
    }

    fn add_permit(&self, request: GetLayout) -> RenewLayout {
        RenewLayout { request, permit: self.get_permit() }
    }

    pub(crate) fn get_generation(&self) -> Generation {
        self.view.read().get_generation()
    }

    pub(crate) fn may_have_privileges(&self) -> bool {
        self.view.read().has_privileges
    }

    pub(crate) fn has_writable_layout(&self) -> bool {
        self.view.read().is_writable_inline(0..0)
    }

    pub(crate) fn has_many_writers(&self) -> bool {
        self.view.read().has_many_writers
    }

    fn get_view(&self) -> Arc<LayoutView> {
        self.view.read().clone()
    }

    /// Merges `grant` into the cached layout, and returns the result.
    fn install_grant(&self, grant: LayoutGrant) -> Arc<LayoutView> {
        self.context.sessions.record_quota_revision(grant.quota_revision);
        self.publications.lock().record_grant(&grant, self.context.runtime.get_boot_time());
        let mut current = self.view.write();
        if grant.capability.generation >= current.get_generation() {
            *current =
                Arc::new(LayoutView::new(grant, Some(&current), |address| self.context.get_server(address)));
        }
        let view = current.clone();
        drop(current);
        self.update_layout_lock(&view);
        self.view_changed.notify_waiters();
        self.lease_changed.notify_waiters();
        view
    }

    /// The older lock keeps frozen objects while writes use them. Each renewal repeats its revocation, which leads here again.
    fn update_layout_lock(&self, view: &LayoutView) {
        if self.layout_lock.is_some()
            && !view.uses_frozen_objects()
            && (view.frozen_objects.is_empty() || self.recovered_numbers.is_empty())
        {
            self.context.sessions.layout_locks.lock().record_generation(self.id, view.get_generation());
        }
    }

    /// The layouts before `generation` are revoked.
    pub(crate) fn handle_revocation(self: &Arc<Self>, generation: Generation) {
        let view = self.get_view();
        // A needless grant would make the leader answer the next renewal at once, with the same revocation.
        if view.get_generation() < generation {
            self.request_refresh(None)
        } else {
            self.update_layout_lock(&view)
        }
    }

    /// Returns a layout that was current at some time during this call.
    async fn fetch_view(&self, write_range: Option<Range<u64>>) -> Result<Arc<LayoutView>> {
        let request = GetLayout { write_range, ..create_request(self.id) };
        let grant = if request.write_range.is_some() {
            let mode = AccessMode::ReadWrite;
            self.context
                .call_in_session(|id| {
                    self.add_permit(GetLayout { session: Some(id), mode, ..request.clone() })
                })
                .await?
        } else {
            self.call_get_layout(request, |request| self.context.call_metadata(request)).await?
        };
        Ok(self.install_grant(grant))
    }

    /// Sends `request` in the mode of the layout lock. Without a session it gets a layout for reading.
    async fn call_get_layout<F: Future<Output = Result<LayoutGrant>>>(
        &self,
        request: GetLayout,
        send_call: impl Fn(RenewLayout) -> F,
    ) -> Result<LayoutGrant> {
        let send_request = |request| send_call(self.add_permit(request));
        if let Some(session) = self.context.sessions.get_current().filter(|_| self.layout_lock.is_some()) {
            let mode = self.context.sessions.layout_locks.lock().get_mode(self.id);
            let result = send_request(GetLayout { session: Some(session.id), mode, ..request.clone() }).await;
            // Access is denied if the last writer has closed the file since, or the first has yet to open it.
            if !detect_expiry(&session, &result) && result != Err(Error::File(FileError::AccessDenied)) {
                return result;
            }
        }
        send_request(request).await
    }

    /// Returns a layout that is unsealed and has the objects of `range`.
    async fn get_writable_view(self: &Arc<Self>, range: Range<u64>) -> Result<Arc<LayoutView>> {
        loop {
            let view = self.get_view();
            if view.is_writable(range.clone()) {
                return Ok(view);
            }
            // Boxed to keep this rare path out of every write's future.
            Box::pin(self.wait_for_allocation(range.clone())).await?;
        }
    }

    /// Groups only save space, so writes do without further ones for the duration of a metadata outage.
    async fn wait_for_allocation(self: &Arc<Self>, range: Range<u64>) -> Result<()> {
        let outage = async {
            loop {
                self.context.wait_for_outage().await;
                let view = self.get_view();
                if view.is_writable_inline(range.clone()) {
                    return view;
                }
            }
        };
        let view = tokio::select! {
            biased;
            result = self.context.join_shared_query(|| self.clone().join_allocation_round(range.clone())) => return result,
            view = outage => view,
        };
        if !view.skips_groups.swap(true, Relaxed) {
            let context = self.context.clone();
            self.context.runtime.spawn(async move {
                _ = context.wait_for_metadata_service().await;
                view.skips_groups.store(false, Relaxed);
            });
        }
        Ok(())
    }

    async fn join_allocation_round(self: Arc<Self>, range: Range<u64>) -> Result<()> {
        let allocation = async {
            if !self.get_view().is_writable(range.clone())
                && !self.request_allocation(range.clone()).await?.is_writable(range.clone())
            {
                self.context.runtime.sleep(REFRESH_DELAY).await;
            }
            Ok(())
        };
        self.allocations.run(allocation).await
    }

    async fn request_allocation(&self, range: Range<u64>) -> Result<Arc<LayoutView>> {
        let runtime = &self.context.runtime;
        let deadline = runtime.get_boot_time() + NO_SPACE_TIMEOUT;
        loop {
            match self.fetch_view(Some(range.clone())).await {
                Err(Error::Metadata(MetadataError::AwaitingDeletion)) => {}
                result => return result,
            }
            if runtime.get_boot_time() >= deadline {
                return Err(FileError::NoSpace.into());
            }
            runtime.sleep(REFRESH_DELAY).await;
        }
    }

    /// Fetches the layout in the background, so that I/O on the cached one continues during an outage.
    pub(crate) fn request_refresh(self: &Arc<Self>, failure: Option<RouteFailure>) {
        let (runtime, mut refresh) = (&self.context.runtime, self.refresh.lock());
        if failure
            .is_some_and(|failure| failure.is_unreachable && !refresh.pacer.admit_report(failure, runtime))
        {
            return;
        }
        refresh.is_requested = true;
        if let Some(failure) = failure {
            let recorded = refresh.failures.entry(failure.object).or_insert(failure);
            if (failure.epoch, failure.is_unreachable) > (recorded.epoch, recorded.is_unreachable) {
                *recorded = failure;
            }
        }
        if !std::mem::replace(&mut refresh.is_running, true) {
            drop(refresh);
            self.context.runtime.spawn(self.clone().run_refreshes());
        }
    }

    fn refresh_if_older(self: &Arc<Self>, max_age: Duration) {
        if self.context.runtime.get_boot_time() - self.refresh.lock().start_time >= max_age {
            self.request_refresh(None);
        }
    }

    /// Returns the failures to report, or `None` if the task has no more work.
    fn take_refresh_request(&self) -> Option<Vec<RouteFailure>> {
        let view = self.get_view();
        let mut refresh = self.refresh.lock();
        refresh.is_running = std::mem::take(&mut refresh.is_requested);
        refresh.start_time = self.context.runtime.get_boot_time();
        let is_current = |failure: &RouteFailure| {
            failure.is_unreachable
                || view.get_object(failure.object).is_ok_and(|object| object.route.epoch == failure.epoch)
        };
        let failures = std::mem::take(&mut refresh.failures).into_values().filter(is_current).collect();
        refresh.is_running.then_some(failures)
    }

    async fn run_refreshes(self: Arc<Self>) {
        let send_request = |request| self.context.call_metadata_once(request, Some(UNREACHABLE_TIMEOUT / 2));
        while let Some(failures) = self.take_refresh_request() {
            let has_failures = !failures.is_empty();
            let result =
                self.call_get_layout(GetLayout { failures, ..create_request(self.id) }, send_request).await;
            self.refresh.lock().error = result.as_ref().err().cloned();
            let grant = match result {
                // One object that cannot be reconfigured must not hide the new routes of the others.
                Err(_) if has_failures => self.call_get_layout(create_request(self.id), send_request).await,
                result => result,
            };
            if let Ok(grant) = grant {
                self.install_grant(grant);
            }
            self.context.runtime.sleep(REFRESH_DELAY).await;
        }
    }
}

/// Returns a request that changes nothing and takes no lock.
fn create_request(file: FileId) -> GetLayout {
    GetLayout { session: None, file, mode: AccessMode::Read, write_range: None, failures: Vec::new() }
}
