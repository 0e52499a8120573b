//! Maps each request to a read, a command or the controller.

use std::sync::Arc;

use bytes::Bytes;
use stripefs_consensus::View;
use stripefs_controller_state::record::freed::{find_freed_write, list_freed_erasures};
use stripefs_layout::FileId;
use stripefs_protocol::metadata::*;
use stripefs_protocol::verification::{ReportTargets, ScrubCodewords, ScrubSharedSlices};
use stripefs_protocol::{Call, Frame, OpenPermit};

use super::Leader;
use super::removed_files::{ReplacedFile, is_stale};
use crate::failure::Result;
use crate::namespace;
use crate::state::Change;
use crate::state::tables::get_counters;

pub(super) fn encode_response<C: Call>(response: C::Response) -> Frame {
    Frame::encode(&Ok::<_, MetadataError>(response))
}

/// Heartbeats and renewals are not among these, so a slow commit does not delay them.
fn can_observe_changes(request: &MetadataRequest) -> bool {
    matches!(
        request,
        MetadataRequest::Namespace(_)
            | MetadataRequest::Layout(_)
            | MetadataRequest::Lease(LeaseRequest::LeaseFiles(_) | LeaseRequest::ChangeLeasedFiles(_))
            | MetadataRequest::Session(SessionRequest::SetFileLock(_) | SessionRequest::TestFileLock(_))
    )
}

impl Leader {
    pub async fn answer_request(
        self: Arc<Self>,
        credential_name: &str,
        request: MetadataRequest,
    ) -> Result<Frame> {
        let leader = self.clone();
        let result = match request {
            MetadataRequest::Deadline(DeadlineRequest::EncodedAttempt(attempt)) => {
                Box::pin(leader.answer_attempt(credential_name, attempt)).await
            }
            request => leader.answer_plain_request(credential_name, request, None).await,
        };
        if is_stale(&result) {
            self.record_stale_handle();
        }
        result
    }

    pub async fn answer_plain_request(
        self: Arc<Self>,
        credential_name: &str,
        mut request: MetadataRequest,
        permit: Option<OpenPermit>,
    ) -> Result<Frame> {
        self.check_suspension(&request).await?;
        self.verify_write_handle(&mut request, permit);
        self.check_ownership(credential_name, &request)?;
        if can_observe_changes(&request) {
            self.wait_for_expired_proposals().await;
        }
        if matches!(
            request,
            MetadataRequest::Namespace(_)
                | MetadataRequest::Lease(LeaseRequest::LeaseFiles(_) | LeaseRequest::ChangeLeasedFiles(_))
        ) {
            self.controller.count_client_request();
        }
        // Each client has a poll or two renewals pending at all times, and each would take the memory of the largest unboxed arm.
        match request {
            MetadataRequest::Session(SessionRequest::PollSession(request)) => {
                self.poll_session(request).await.map(encode_response::<PollSession>)
            }
            MetadataRequest::Session(SessionRequest::RenewSession(request)) => {
                self.renew_session(request).await.map(encode_response::<RenewSession>)
            }
            MetadataRequest::Lease(LeaseRequest::RenewLeases(request)) => {
                self.renew_leases(request).await.map(encode_response::<RenewLeases>)
            }
            MetadataRequest::Namespace(request) => Box::pin(self.answer_namespace_request(request)).await,
            MetadataRequest::Session(request) => {
                Box::pin(self.answer_session_request(credential_name, request)).await
            }
            MetadataRequest::Layout(request) => Box::pin(self.answer_layout_request(request)).await,
            MetadataRequest::Server(request) => {
                Box::pin(self.answer_server_request(credential_name, request)).await
            }
            MetadataRequest::Administration(request) => {
                Box::pin(self.answer_administration_request(request)).await
            }
            MetadataRequest::Lease(LeaseRequest::LeaseFiles(request)) => {
                Box::pin(self.lease_files_with_size(request)).await.map(encode_response::<LeaseFiles>)
            }
            MetadataRequest::Lease(LeaseRequest::ChangeLeasedFiles(request)) => {
                Box::pin(self.change_leased_files(request)).await.map(encode_response::<ChangeLeasedFiles>)
            }
            MetadataRequest::Lease(LeaseRequest::RequestSeal(RequestSeal { file, idle_writer })) => {
                if self.with_sessions(|table| table.query_writers(file, idle_writer)) {
                    self.controller.request_seal(file);
                }
                Ok(encode_response::<RequestSeal>(()))
            }
            MetadataRequest::Deadline(DeadlineRequest::ExtendAttempt(call)) => {
                Ok(encode_response::<ExtendAttempt>(self.extend_attempt(&call)))
            }
            MetadataRequest::Deadline(_) => Ok(encode_response::<ReadLeaderClock>(self.get_clock())),
            MetadataRequest::Version(request) => Box::pin(self.answer_version_request(request)).await,
            MetadataRequest::Relay(_) => {
                Err(MetadataError::InvalidRequest("a request is relayed at most once".into()).into())
            }
        }
    }

    /// Lets through what finds the leader, what verifies its state, and what shows why it is suspended.
    async fn check_suspension(&self, request: &MetadataRequest) -> Result<(), MetadataError> {
        use AdministrationRequest as Administration;
        match request {
            MetadataRequest::Version(VersionRequest::FinalizeUpgrade(_)) => {
                self.controller.check_verification().await
            }
            MetadataRequest::Server(_)
            | MetadataRequest::Version(_)
            | MetadataRequest::Session(
                SessionRequest::CheckLeader(_)
                | SessionRequest::WaitForLeadership(_)
                | SessionRequest::ListMetadataAddresses(_),
            )
            | MetadataRequest::Administration(
                Administration::GetStatus(_)
                | Administration::ListUnreadableFiles(_)
                | Administration::GetPaths(_)
                | Administration::GetActivity(_)
                | Administration::GetSlowCalls(_)
                | Administration::ListNodes(_)
                | Administration::ListTargetReports(_)
                | Administration::ListRevokedNames(_),
            ) => Ok(()),
            // Removing the servers that are lost ends the wait for them.
            MetadataRequest::Administration(
                Administration::SetServerState(_) | Administration::CheckServerStop(_),
            ) => self.controller.check_rollback(),
            _ => self.controller.check_verification().await,
        }
    }

    async fn answer_query<C: Call>(
        &self,
        request: C,
        read: fn(&dyn View, &C) -> Result<C::Response>,
    ) -> Result<Frame> {
        self.read_state(move |view| read(view, &request).map(encode_response::<C>)).await
    }

    async fn answer_namespace_request(&self, request: NamespaceRequest) -> Result<Frame> {
        use NamespaceRequest as Request;
        Ok(match request {
            Request::Lookup(request) => self.answer_query(request, namespace::look_up_name).await?,
            Request::GetAttributes(GetAttributes { file }) => {
                let result = self.read_state(move |view| namespace::get_attributes(view, file)).await;
                let answer = |replaced: ReplacedFile| Some(replaced.attributes);
                encode_response::<GetAttributes>(self.fall_back_to_replaced_file(file, result, answer)?)
            }
            Request::GetPrivileges(request) => self.answer_query(request, namespace::get_privileges).await?,
            Request::DescribePrivileges(request) => {
                self.answer_query(request, namespace::describe_privileges).await?
            }
            Request::CompareEntries(request) => {
                self.answer_query(request, namespace::compare_entries).await?
            }
            Request::ListAncestors(request) => self.answer_query(request, namespace::list_ancestors).await?,
            Request::CheckAccess(request) => self.answer_query(request, namespace::check_access).await?,
            Request::ReadLink(ReadLink { file }) => {
                let result = self.read_state(move |view| namespace::read_link(view, file)).await;
                let answer = |replaced: ReplacedFile| replaced.link_target;
                encode_response::<ReadLink>(self.fall_back_to_replaced_file(file, result, answer)?)
            }
            Request::ReadDirectory(request) => {
                let read = move |view: &dyn View| {
                    namespace::read_directory(view, &request).map(encode_response::<ReadDirectory>)
                };
                self.run_with_confirmation(self.read_applied_state(read)).await?
            }
            Request::FindFiles(request) => self.find_files(request, FilterExtension::default()).await?,
            Request::FindFilesExtended(FindFilesExtended(request, extension)) => {
                self.find_files(request, extension).await?
            }
            Request::GetExtendedAttribute(request) => {
                encode_response::<GetExtendedAttribute>(self.get_extended_attribute(request).await?)
            }
            Request::ListExtendedAttributes(request) => {
                self.answer_query(request, namespace::list_extended_attributes).await?
            }
            Request::ListTrash(request) => {
                encode_response::<ListTrash>(Box::pin(self.list_trash(request)).await?.page)
            }
            Request::ListRemovals(ListRemovals(request)) => {
                encode_response::<ListRemovals>(Box::pin(self.list_trash(request)).await?)
            }
            Request::DiscardListedTrash(DiscardListedTrash(request, listing_time)) => {
                encode_response::<DiscardListedTrash>(
                    Box::pin(self.discard_trash(request, Some(listing_time))).await?,
                )
            }
            Request::RemoveEntry(RemoveEntry(request, directory, remover)) => encode_response::<RemoveEntry>(
                self.remove_name(Change::RemoveEntry(request, directory, remover)).await?,
            ),
            Request::Undelete(request) => {
                encode_response::<Undelete>(Box::pin(self.undelete_files(request)).await?)
            }
            Request::DiscardTrash(request) => {
                encode_response::<DiscardTrash>(Box::pin(self.discard_trash(request, None)).await?)
            }
            Request::GetQuotas(request) => encode_response::<GetQuotas>(self.get_quotas(request).await?),
            Request::GetCapacity(_) => {
                let file_count = self.read_state(|view| Ok(get_counters(view)?.file_count)).await?;
                encode_response::<GetCapacity>(Capacity {
                    file_count,
                    ..self.controller.get_capacity(&None)?
                })
            }
            Request::GetFileCapacity(GetFileCapacity { file }) => {
                let read = move |view: &dyn View| {
                    Ok((get_counters(view)?.file_count, namespace::find_pool(view, file)?))
                };
                let (file_count, pool) = self.read_state(read).await?;
                encode_response::<GetFileCapacity>(Capacity {
                    file_count,
                    ..self.controller.get_capacity(&pool)?
                })
            }
            Request::Create(request) => encode_response::<Create>(self.create_file(request, |_| ()).await?),
            Request::Open(request) => encode_response::<Open>(self.open_file(request).await?),
            Request::Link(request) => {
                encode_response::<Link>(self.commit_change(Change::Link(request)).await?)
            }
            Request::Unlink(request) => {
                encode_response::<Unlink>(self.remove_name(Change::Unlink(request)).await?)
            }
            Request::Rename(request) => encode_response::<Rename>(self.rename_entry(request).await?),
            Request::RemoveDirectory(RemoveDirectory(request, directory)) => {
                encode_response::<RemoveDirectory>(
                    self.remove_name(Change::RemoveDirectory(request, directory)).await?,
                )
            }
            Request::ReplaceDirectory(ReplaceDirectory(request, directory)) => {
                encode_response::<ReplaceDirectory>(self.replace_directory(request, directory).await?)
            }
            Request::SetAttributes(request) => {
                encode_response::<SetAttributes>(self.set_attributes(request).await?)
            }
            Request::SetExtendedAttribute(request) if namespace::is_acl_attribute(&request.name) => {
                let file = request.file;
                let response = self.commit_change::<()>(Change::SetAcl(request)).await;
                self.controller.notify_permissions_changed();
                response?;
                encode_response::<SetExtendedAttribute>(Box::pin(self.announce_privileges(file)).await?)
            }
            Request::SetExtendedAttribute(request) => {
                let file = request.file;
                self.commit_change::<()>(Change::SetExtendedAttribute(request)).await?;
                encode_response::<SetExtendedAttribute>(Box::pin(self.announce_privileges(file)).await?)
            }
        })
    }

    async fn answer_session_request(&self, credential_name: &str, request: SessionRequest) -> Result<Frame> {
        use SessionRequest as Request;
        Ok(match request {
            Request::CheckLeader(_) | Request::WaitForLeadership(_) => encode_response::<CheckLeader>(()),
            Request::ListMetadataAddresses(_) => {
                encode_response::<ListMetadataAddresses>(self.list_metadata_addresses())
            }
            Request::PollSession(request) => {
                encode_response::<PollSession>(self.poll_session(request).await?)
            }
            Request::AcknowledgePageRecalls(request) => {
                self.with_sessions(|table| table.acknowledge_page_recalls(&request));
                encode_response::<AcknowledgePageRecalls>(())
            }
            Request::WakePoll(WakePoll { session }) => {
                self.with_sessions(|table| table.wake_poll(session));
                encode_response::<WakePoll>(())
            }
            Request::OpenSession(request) => {
                encode_response::<OpenSession>(self.open_session(credential_name, request).await?)
            }
            Request::RenewSession(request) => {
                encode_response::<RenewSession>(self.renew_session(request).await?)
            }
            Request::CloseSession(request) => {
                encode_response::<CloseSession>(self.close_session(credential_name, request).await?)
            }
            Request::SetFileLock(request) => {
                encode_response::<SetFileLock>(self.set_file_lock(request).await?)
            }
            Request::AcquirePageLease(request) => {
                encode_response::<AcquirePageLease>(self.acquire_page_lease(request).await?)
            }
            Request::WaitForPageRecalls(request) => {
                encode_response::<WaitForPageRecalls>(self.wait_for_page_recalls(request).await?)
            }
            Request::RequestAllowance(request) => {
                encode_response::<RequestAllowance>(self.request_allowance(request).await?)
            }
            Request::HoldGeneration(HoldGeneration { file, duration }) => {
                self.barrier_pauses.hold_generation(file, duration, self.runtime.get_boot_time());
                encode_response::<HoldGeneration>(())
            }
            Request::ReportSlowCalls(report) => {
                self.reports.lock().record_slow_calls(report, self.runtime.get_boot_time());
                encode_response::<ReportSlowCalls>(())
            }
            Request::ReportJobs(report) => {
                encode_response::<ReportJobs>(Box::pin(self.record_job_usage(report)).await?)
            }
            Request::GetJob(request) => encode_response::<GetJob>(Box::pin(self.get_job(request)).await?),
            Request::ReportActivity(report) => {
                self.record_activity(report);
                encode_response::<ReportActivity>(())
            }
            Request::TestFileLock(request) => {
                encode_response::<TestFileLock>(self.test_file_lock(request).await?)
            }
        })
    }

    async fn answer_layout_request(&self, request: LayoutRequest) -> Result<Frame> {
        Ok(match request {
            LayoutRequest::GetLayout(request) => {
                encode_response::<GetLayout>(self.get_layout(request).await?)
            }
            LayoutRequest::RenewLayout(request) => {
                encode_response::<RenewLayout>(self.renew_layout(request).await?)
            }
            LayoutRequest::GetStriping(GetStriping { file }) => {
                let controller = self.controller.clone();
                let read = move |view: &dyn View| match namespace::get_directory_striping(view, file)? {
                    Some(report) => Ok(report),
                    None => Ok(controller.get_striping(file)?),
                };
                encode_response::<GetStriping>(self.read_state(read).await?)
            }
            LayoutRequest::RestoreFile(RestoreFile { file, bandwidth_limit, is_explicit }) => {
                let inode = self.read_state(move |view| namespace::get_regular_file(view, file)).await?;
                if is_explicit {
                    self.record_staging(&inode).await?;
                }
                self.controller.start_restore(file, bandwidth_limit).await?;
                if is_explicit {
                    self.controller.resume_restore(file, bandwidth_limit).await?;
                }
                encode_response::<RestoreFile>(())
            }
            LayoutRequest::GetArchiveState(GetArchiveState { file }) => {
                let controller = self.controller.clone();
                let read = move |view: &dyn View| {
                    namespace::get_regular_file(view, file)?;
                    Ok(controller.get_archive_state(file)?)
                };
                encode_response::<GetArchiveState>(self.read_state(read).await?)
            }
            LayoutRequest::FindFreedWrite(request) => {
                self.answer_query(request, |view, &FindFreedWrite { file, object, id }| {
                    Ok(find_freed_write(view, (file, object), id)?)
                })
                .await?
            }
            LayoutRequest::ListFreedErasures(ListFreedErasures { file, range }) => {
                let read = self.read_applied_state(move |view| Ok(list_freed_erasures(view, file, &range)?));
                encode_response::<ListFreedErasures>(self.run_with_confirmation(read).await?)
            }
            LayoutRequest::ResetTimes(request) => {
                encode_response::<ResetTimes>(Box::pin(self.reset_times(request)).await?)
            }
            LayoutRequest::CompleteAppend(CompleteAppend { file }) => {
                encode_response::<CompleteAppend>(self.controller.complete_append(file).await?)
            }
            LayoutRequest::ListCoordinators(_) => encode_response::<
                stripefs_protocol::lease_channel::ListCoordinators,
            >(self.controller.list_coordinators()),
            LayoutRequest::SetStriping(request) => {
                let file = request.file;
                self.commit_change::<()>(Change::SetStriping(request)).await?;
                self.controller.notify_file_changed(file);
                encode_response::<SetStriping>(())
            }
        })
    }

    async fn answer_server_request(&self, credential_name: &str, request: ServerRequest) -> Result<Frame> {
        let controller = &self.controller;
        Ok(match request {
            ServerRequest::JoinCluster(request) => {
                let response = self.register_server(request).await?;
                self.record_server_credential(response.server, credential_name).await?;
                encode_response::<JoinCluster>(response)
            }
            ServerRequest::Heartbeat(request) => {
                controller.check_heartbeat_evidence(&request).await?;
                encode_response::<Heartbeat>(controller.record_heartbeat(request)?)
            }
            ServerRequest::ReportNode(report) => {
                self.reports.lock().record_node(report, self.runtime.get_boot_time());
                encode_response::<ReportNode>(())
            }
            ServerRequest::ReportTargets(report) => {
                self.reports.lock().record_targets(report, self.runtime.get_boot_time());
                encode_response::<ReportTargets>(())
            }
            ServerRequest::ScrubSharedSlices(ScrubSharedSlices { shard, listing }) => {
                encode_response::<ScrubSharedSlices>(
                    controller.list_shared_slices(listing, Some(shard)).await?,
                )
            }
            ServerRequest::ScrubCodewords(request) => {
                encode_response::<ScrubCodewords>(controller.verify_codewords(request.0).await?)
            }
            ServerRequest::ReportInventory(_) => {
                return Err(MetadataError::InvalidRequest("no restore is running".into()).into());
            }
            ServerRequest::ChoosePeer(request) => {
                encode_response::<ChoosePeer>(controller.choose_peer(&request.excluded_addresses))
            }
            ServerRequest::ReportStop(request) => {
                controller.record_stop(&request);
                encode_response::<ReportStop>(())
            }
            ServerRequest::ReportProblems(request) => {
                encode_response::<ReportProblems>(controller.report_problems(request)?)
            }
        })
    }

    async fn find_files(&self, request: FindFiles, extension: FilterExtension) -> Result<Frame> {
        let read = move |view: &dyn View| {
            namespace::find_files(view, &request, &extension).map(encode_response::<FindFiles>)
        };
        self.run_with_confirmation(self.read_applied_state(read)).await
    }

    async fn get_extended_attribute(&self, request: GetExtendedAttribute) -> Result<Bytes> {
        let (file, is_access_acl) = (request.file, request.name.0 == ACCESS_ACL_ATTRIBUTE);
        let result = self.read_state(move |view| namespace::get_extended_attribute(view, &request)).await;
        // The kernel reads this ACL while it resolves a path.
        let answer = |replaced: ReplacedFile| is_access_acl.then_some(replaced.access_acl);
        Ok(self.fall_back_to_replaced_file(file, result.map(Some), answer)?.ok_or(FileError::NoAttribute)?)
    }

    pub async fn remove_name(&self, change: Change) -> Result<()> {
        if let Some(orphan) = self.commit_change::<Option<FileId>>(change).await? {
            self.release_orphan(orphan);
        }
        Ok(())
    }

    pub async fn rename_entry(&self, request: Rename) -> Result<()> {
        self.remove_name(self.prepare_rename(request).await?).await
    }

    pub async fn replace_directory(&self, request: Rename, directory: FileId) -> Result<()> {
        // This updates the quotas. Its command differs from `Rename` only if the target is a regular file.
        self.prepare_rename(request.clone()).await?;
        self.remove_name(Change::ReplaceDirectory(request, directory)).await
    }

    pub async fn set_attributes(&self, request: SetAttributes) -> Result<Attributes> {
        self.measure_transferred_file(&request).await?;
        let file = request.file;
        let truncating_client = request.changes.size.map(|_| request.id.client);
        let changes_objects = request.changes.size.is_some() || request.changes.modification_time.is_some();
        if changes_objects {
            self.barrier_pauses.wait_for_pause(&self.runtime, file).await;
            Box::pin(self.check_barrier(&request)).await?;
        }
        let mut old_inode = None;
        if request.changes.uid.or(request.changes.gid).is_some() {
            old_inode = self.read_applied_rows(move |view| namespace::get_inode(view, file)).await.ok();
        }
        let changes_permissions = request.changes.mode.is_some() || old_inode.is_some();
        let frees = match request.changes.size {
            Some(size) => Box::pin(self.controller.estimate_truncate(file, size)).await,
            None => Vec::new(),
        };
        let truncate_batch = match truncating_client {
            Some(_) => Box::pin(self.stop_other_writers(file, request.id)).await?,
            None => None,
        };
        let committed: Attributes = self.commit_change(Change::SetAttributes(request)).await?;
        if changes_permissions {
            self.controller.notify_permissions_changed();
        }
        if old_inode.is_some_and(|old| (old.uid, old.gid) != (committed.uid, committed.gid)) {
            self.controller.notify_owner_changed(file);
        }
        if changes_permissions {
            Box::pin(self.announce_privileges(file)).await?;
        }
        if !changes_objects || committed.kind != FileKind::Regular {
            return Ok(committed);
        }
        self.controller.notify_file_changed(file);
        let start_time = self.runtime.get_boot_time();
        self.controller.wait_until_in_effect(file).await?;
        self.controller.record_truncate(frees);
        self.barrier_pauses.record_barrier(file, start_time, self.runtime.get_boot_time());
        drop(truncate_batch);
        if let Some(client) = truncating_client {
            self.recall_truncated_file(file, client).await?;
        }
        self.read_applied_state(move |view| namespace::get_attributes(view, file)).await
    }
}
