//! Hands out layouts, and takes the layout locks that go with them.

use std::time::Duration;

use stripefs_consensus::View;
use stripefs_layout::{FileId, SessionId};
use stripefs_protocol::AccessMode;
use stripefs_protocol::metadata::{
    Attributes, Create, Created, FileError, GetLayout, LayoutGrant, LayoutLock, MetadataError,
    NO_ACCESS_TIME_FLAG, Open, Opened,
};

use super::{Leader, MAX_WAIT};
use crate::failure::{Result, require_condition};
use crate::namespace::policy::check_not_purged;
use crate::namespace::{self, WRITE};
use crate::session::WriteAccess;
use crate::state::Change;
use crate::state::open_files::is_file_listed;
use crate::state::tables::INODES;

const WRITE_ACCESS_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub(super) fn build_layout_request(session: SessionId, file: FileId, mode: AccessMode) -> GetLayout {
    GetLayout { session: Some(session), file, mode, write_range: None, failures: Vec::new() }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum GrantReason {
    Create,
    Open { sets_access_time: bool },
    Refresh,
}

fn check_existence(view: &dyn View, file: FileId) -> Result<()> {
    let inode = INODES.get_row(view, &file)?.ok_or(FileError::StaleHandle)?;
    if inode.first_link.is_some() { Ok(()) } else { check_not_purged(view, file) }
}

/// Request tasks are never cancelled, so each `begin_` call below reaches its `end_` call.
impl Leader {
    /// Before it answers, the caller confirms the term or the client's read lease.
    /// The client of a `Create` does not know the file yet, so it would answer a question about its lock with a release.
    async fn grant_layout(&self, request: GetLayout, reason: GrantReason) -> Result<LayoutGrant> {
        let GetLayout { file, mode, .. } = request;
        let Some(session) = request.session else { return Ok(self.controller.get_layout(&request).await?) };
        let pending_grant = self.with_sessions(|table| {
            table.check_session(session)?;
            if table.locks.is_being_purged(file) {
                return Err(MetadataError::Unavailable(format!("a policy is checking file {file}")));
            }
            let pending_grant = table.locks.begin_grant(file, mode)?;
            if mode == AccessMode::ReadWrite && reason != GrantReason::Refresh {
                table.locks.record_write_open(file);
            }
            Ok::<_, MetadataError>(pending_grant)
        })?;
        // The controller has the layout of a file in the trash. The pending grant keeps any other file out of it.
        let existence = check_existence(&*self.store.get_view(), file);
        let result = match existence {
            Ok(()) => self.get_gated_layout(&request).await,
            Err(failure) => Err(failure.into()),
        };
        let mut update_number = 0;
        let mut grant = self.with_sessions(|table| {
            let result = result.and_then(|grant| {
                let previous_mode = table.get_lock_mode(session, file);
                update_number = table.grant_lock(
                    session,
                    file,
                    LayoutLock { generation: grant.capability.generation, mode },
                )?;
                if previous_mode < Some(mode) && reason != GrantReason::Create {
                    table.verify_lock(session, file);
                }
                // Until the recovery ends, the session may have an earlier open that it has not asserted.
                if let GrantReason::Open { sets_access_time } = reason
                    && (sets_access_time || previous_mode.is_none() && table.is_recovered())
                {
                    table.locks.set_access_time_exemption(file, session, !sets_access_time);
                }
                Ok(grant)
            });
            table.locks.end_grant(file, pending_grant);
            let has_many_writers = mode == AccessMode::ReadWrite && table.locks.has_many_writers(file);
            let has_many_holders = table.locks.has_many_holders(file);
            result.map(|grant| LayoutGrant {
                has_many_writers,
                read_source: grant.read_source.filter(|_| has_many_holders),
                ..grant
            })
        })?;
        if mode == AccessMode::ReadWrite {
            self.begin_page_recalls(session, &mut grant);
            self.prepare_writer(session, &grant).await;
            // A new writer may have no earlier estimate of the clock, and would not wait after a step by itself.
            if (matches!(reason, GrantReason::Open { .. }) || request.write_range.is_some())
                && self.clock.has_unannounced_step()
            {
                Box::pin(self.announce_steps()).await;
            }
            // This follows the layout, so it has every privilege from before the generation.
            grant.has_privileges =
                self.read_applied_rows(move |view| namespace::has_privileges(view, file)).await?;
            if self.quotas.get_revision().has_limits {
                // A punch requests no allowance, so only this makes the leader measure its file.
                self.load_byte_quotas(file).await?;
            }
            grant.quota_revision = self.quotas.get_revision();
        }
        if reason != GrantReason::Refresh {
            // A create's own command lists its file, but a repeated one may follow the file's removal from that list.
            let is_listed = reason == GrantReason::Create
                && !self.with_sessions(|table| table.has_uncommitted_close(session))
                && self.read_applied_rows(move |view| is_file_listed(view, session, file)).await?;
            if !is_listed {
                self.commit_open_files(update_number).await?;
            }
            grant.permit = Some(self.capability_key.sign_permit(file, mode));
        }
        Ok(grant)
    }

    /// Makes the writers of a file that has privileges fetch a grant, which shows those.
    pub async fn announce_privileges(&self, file: FileId) -> Result<()> {
        if self.read_applied_rows(move |view| namespace::has_privileges(view, file)).await? {
            self.barrier_pauses.wait_for_pause(&self.runtime, file).await;
            self.fence_writers(file).await?;
        }
        Ok(())
    }

    pub async fn open_file(&self, mut request: Open) -> Result<Opened> {
        let sets_access_time = request.mask & NO_ACCESS_TIME_FLAG == 0;
        request.mask &= !NO_ACCESS_TIME_FLAG;
        let mode = if request.mask & WRITE != 0 { AccessMode::ReadWrite } else { AccessMode::Read };
        let (session, is_read) = (request.session, request.mask != WRITE);
        let layout_request = build_layout_request(session, request.file, mode);
        if mode == AccessMode::Read {
            self.seal_before_read_burst(request.file, session).await?;
        }
        let is_leased = |holder| self.leases.table.lock().has_lease(holder, request.file);
        let attributes = if mode == AccessMode::Read && request.holder.is_some_and(is_leased) {
            // No leader has changed the file. A later leader's layout fences this one, and the client
            // reasserts its lock to that leader.
            namespace::check_open(&*self.store.get_view(), &request)?
        } else {
            self.read_state(move |view| namespace::check_open(view, &request)).await?
        };
        let grant = self.grant_layout(layout_request, GrantReason::Open { sets_access_time }).await?;
        if is_read && sets_access_time {
            self.record_access(attributes.file, attributes.access_time);
        }
        Ok(Opened { attributes, grant: self.add_page_lease(session, grant) })
    }

    /// Calls `on_commit` before it grants the layout.
    pub async fn create_file(&self, request: Create, on_commit: impl FnOnce(FileId)) -> Result<Created> {
        let Some((session, mode)) = request.open else {
            let attributes: Attributes = self.commit_change(Change::Create(request)).await?;
            on_commit(attributes.file);
            return Ok(Created { attributes, grant: None });
        };
        self.check_session(session).await?;
        let pending_create = self.with_sessions(|table| table.locks.begin_create());
        let result = async {
            let attributes: Attributes = self.commit_change(Change::Create(request)).await?;
            on_commit(attributes.file);
            let grant = self
                .grant_layout(build_layout_request(session, attributes.file, mode), GrantReason::Create)
                .await?;
            Ok(Created { attributes, grant: Some(self.add_page_lease(session, grant)) })
        };
        let result = result.await;
        self.with_sessions(|table| table.locks.end_create(pending_create));
        result
    }

    pub async fn get_layout(&self, request: GetLayout) -> Result<LayoutGrant> {
        self.run_with_confirmation(self.check_and_grant_layout(request)).await
    }

    async fn check_and_grant_layout(&self, request: GetLayout) -> Result<LayoutGrant> {
        if request.mode == AccessMode::ReadWrite {
            self.check_write_access(request.session.ok_or(FileError::AccessDenied)?, request.file).await?;
        } else {
            require_condition(request.write_range.is_none(), FileError::AccessDenied)?;
        }
        if request.write_range.is_some() {
            let grant = self.grant_layout(request.clone(), GrantReason::Refresh).await?;
            if !Box::pin(self.reset_times_before_write(request.file, &grant)).await? {
                return Ok(grant);
            }
        }
        self.grant_layout(request, GrantReason::Refresh).await
    }

    async fn check_write_access(&self, session: SessionId, file: FileId) -> Result<()> {
        let deadline = self.runtime.get_boot_time() + MAX_WAIT;
        let mut access = self.with_sessions(|table| table.check_write_access(session, file, true))?;
        while access == WriteAccess::Unsettled {
            if self.runtime.get_boot_time() >= deadline {
                let reason = format!("session {session} has not asserted its lock on file {file}");
                return Err(MetadataError::Unavailable(reason).into());
            }
            self.runtime.sleep(WRITE_ACCESS_POLL_INTERVAL).await;
            access = self.with_sessions(|table| table.check_write_access(session, file, false))?;
        }
        require_condition(access == WriteAccess::Granted, FileError::AccessDenied)
    }
}
