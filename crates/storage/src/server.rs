//! Starts a storage server, and dispatches what it receives.

use std::sync::Arc;
use std::time::Duration;

use stripefs_coding::ShardClient;
use stripefs_engine::Store;
use stripefs_flow::{Credit, CreditPool, Flow, PoolUsage};
use stripefs_layout::{ClusterVersion, MAX_FILE_SIZE, MAX_STRIPE_SIZE, ServerId, TargetId};
use stripefs_protocol::archive::UploadChunk;
use stripefs_protocol::backing::{FillObject, MapBacking, MapReplica};
use stripefs_protocol::coding::{Content, FreeFragments, FreeSurplusFragment, LocateFragments, SyncShard};
use stripefs_protocol::history::Entry;
use stripefs_protocol::inventory::FileLabel;
use stripefs_protocol::lease_channel::{ChannelCommand, RenewWatches};
use stripefs_protocol::metadata::DiskHealth;
use stripefs_protocol::metadata::{MetadataError, ReportStop, Traffic};
use stripefs_protocol::page_lease::{CoordinatorId, Footprint, PeerEnvelope, SubscriptionHandover};
use stripefs_protocol::peer::{MemberMessage, PeerBody, PeerMessage, PrimaryMessage, Refusal};
use stripefs_protocol::recode::{RecodeObject, RecodeSelection};
use stripefs_protocol::storage::{
    CatchUp, CompareReplicas, Configure, DeleteReplicas, Fetch, FindAbsentReplicas, FindDamagedReplicas,
    FindOutdatedReplicas, Forward, ListReplicas, MeasureLoad, Mutate, ObjectAccess, ProbeServer, Read,
    ReadClock, StorageError, StorageRequest,
};
use stripefs_protocol::verification::{ListReplicaSlices, ReportTargets, RestoreFragment, VerifyReferences};
use stripefs_protocol::{AccessMode, Call, Capability, CapabilityKey, Frame};

use stripefs_replication::{MutationRequest, RequestKind};
use stripefs_rpc::{CallError, MetadataClient, Peer, Responder, Role, Service, Transport};
use stripefs_runtime::Runtime;
use tokio::sync::SetOnce;

use crate::backing::{FetchWindow, run_fill, serve_replica_map};
use crate::client_read::ClientRead;
use crate::client_requests::{
    ClientChange, Continuation, Token, check_operation, check_range, respond_with_error,
};
use crate::compare::compare_replicas;
use crate::controller_link::{ProblemQueue, send_heartbeats};
use crate::copy::{run_catch_up, serve_fetch, store_forwarded};
use crate::damage::find_damaged_replicas;
use crate::io_class::{Direction, Link, count_attached_bytes, measure_load};
use crate::node::{Node, is_ordered};
use crate::page_leases::Coordinators;
use crate::references::{run_frees, verify_references};
use crate::registration::{find_outdated_replicas, maintain_label, register_server, store_evidence};
use crate::scrub::run_scrub;
use crate::target::Target;
use crate::version::raise_format_after_finalization;
use crate::{StorageOptions, archive, shards};

const MAX_UPLOAD_READ_BYTES: u64 = 128 << 20;
const REPLICAS_PER_PAGE: usize = 4096;

#[derive(Debug, thiserror::Error)]
#[error("cannot register with the metadata service")]
pub struct StartError(#[from] CallError<MetadataError>);

pub struct StorageServer {
    id: ServerId,
    node: Arc<Node>,
    targets: Vec<Arc<Target>>,
    capability_key: CapabilityKey,
    shutdown: SetOnce<()>,
}

impl StorageServer {
    /// Registers the server, waiting for the metadata service if necessary, and starts its tasks.
    pub async fn start(
        runtime: Runtime,
        transport: Arc<dyn Transport>,
        metadata: MetadataClient,
        options: StorageOptions,
        stores: Vec<Arc<dyn Store>>,
    ) -> Result<Arc<Self>, StartError> {
        let start_time = runtime.get_boot_time();
        let (registration, seen_metadata, version_link) =
            register_server(&runtime, &metadata, &options, &stores).await?;
        tracing::info!(server = %registration.server, epoch = %registration.epoch, "registered");
        let problems = ProblemQueue::default();
        let coordinator = CoordinatorId { address: options.address, registration: registration.epoch };
        let link = Link::start(&runtime, options.bandwidth_limit);
        let node = Arc::new(Node {
            full_targets: Default::default(),
            start_time,
            coordinators: Coordinators::new(runtime.clone(), transport.clone(), coordinator, &options),
            runtime: runtime.clone(),
            shard_client: ShardClient::new(runtime.clone(), transport.clone()),
            transport,
            metadata: metadata.clone(),
            upload_credits: CreditPool::new(
                runtime.clone(),
                link.create_prefetch_window(MAX_UPLOAD_READ_BYTES),
            ),
            link,
            options,
            registration: registration.epoch,
            seen_metadata,
            version_link,
            senders: Default::default(),
            read_only_lease: Default::default(),
            problems,
            archive: archive::ArchiveCache::default(),
            tier_window: FetchWindow::new(runtime.clone()),
            import_limits: crate::backing::ImportLimits::new(runtime.clone()),
        });
        let targets = registration.targets.into_iter().zip(stores);
        let server = Arc::new(Self {
            id: registration.server,
            targets: targets
                .map(|(target, store)| Arc::new(Target::new(node.clone(), target, store)))
                .collect(),
            node,
            capability_key: registration.capability_key,
            shutdown: SetOnce::new(),
        });
        for target in &server.targets {
            runtime.spawn(run_scrub(target.clone()));
            runtime.spawn(run_frees(target.clone()));
            runtime.spawn(raise_format_after_finalization(target.clone()));
            runtime.spawn(maintain_label(target.clone()));
            let target = target.clone();
            runtime.spawn(async move { target.run_timers().await });
        }
        let (node, reporter) = (server.node.clone(), metadata.clone());
        runtime.spawn(async move { node.problems.send_reports(&reporter).await });
        let node = server.node.clone();
        runtime.spawn(async move { node.report_until_finalized().await });
        let connector = metadata.clone();
        runtime.spawn(async move { connector.maintain_connections().await });
        let this = server.clone();
        runtime.spawn(async move {
            send_heartbeats(&this.node, &metadata, this.id, &this.targets).await;
            _ = this.shutdown.set(());
        });
        Ok(server)
    }

    /// Returns the ID of each store, in the order in which [`Self::start`] got them.
    pub fn list_target_ids(&self) -> Vec<TargetId> {
        self.targets.iter().map(|target| target.id).collect()
    }

    /// Omits the targets that have failed.
    pub fn get_target_report(&self) -> ReportTargets {
        let targets = self.targets.iter().filter(|target| target.store.get_health() != DiskHealth::Failed);
        let ages = targets.filter_map(|target| Some((target.id, target.get_unverified_age()?)));
        ReportTargets {
            server: self.id,
            period: self.node.options.scrub_period,
            unverified_ages: ages.collect(),
            flash: self
                .list_stores()
                .filter_map(|(id, store)| Some((id, store.get_flash_status()?)))
                .collect(),
        }
    }

    pub fn get_cluster_version(&self) -> ClusterVersion {
        self.node.get_cluster_version()
    }

    pub fn get_id(&self) -> ServerId {
        self.id
    }

    /// Returns the totals of all targets since the server started.
    pub fn get_traffic(&self) -> Traffic {
        let mut sum = Traffic::default();
        self.targets.iter().for_each(|target| target.traffic.add_to(&mut sum));
        sum
    }

    /// Returns each target's ID, and its queues of writes and of reads.
    pub fn list_queues(&self) -> impl Iterator<Item = (TargetId, [PoolUsage; 2])> {
        self.targets
            .iter()
            .map(|target| (target.id, [target.write_credits.get_usage(), target.read_credits.get_usage()]))
    }

    /// Returns each target's ID and disk.
    pub fn list_stores(&self) -> impl Iterator<Item = (TargetId, &dyn Store)> {
        self.targets.iter().map(|target| (target.id, &*target.store))
    }

    /// Starts the failover of this server's objects at once. Without an answer, the stop counts as a crash.
    pub async fn report_stop(&self, metadata: &MetadataClient) {
        let request = ReportStop { server: self.id, registration: self.node.registration };
        _ = metadata.call(request, Some(stripefs_protocol::timing::SILENCE_TIMEOUT)).await;
        let writes = futures::future::join_all(self.targets.iter().map(|target| store_evidence(target)));
        _ = self.node.runtime.run_with_timeout(stripefs_protocol::timing::SILENCE_TIMEOUT, writes).await;
    }

    /// Completes when the server was removed, or another process has registered under its name.
    pub async fn wait_for_shutdown(&self) {
        self.shutdown.wait().await;
    }

    fn find_target(&self, id: TargetId) -> Result<&Arc<Target>, StorageError> {
        self.targets.iter().find(|target| target.id == id).ok_or(StorageError::TargetOffline(id))
    }

    fn submit_client_request(
        &self,
        access: ObjectAccess,
        kind: Result<RequestKind, StorageError>,
        continuation: Continuation,
        responder: Responder,
    ) {
        let is_signed = match continuation {
            Continuation::Stat => self.capability_key.permits_attributes(&access.capability),
            _ => self.capability_key.is_signer_of(&access.capability),
        };
        let is_permitted = is_signed
            && (access.capability.mode == AccessMode::ReadWrite
                || !matches!(continuation, Continuation::Mutate(_)));
        let kind = if is_permitted { kind } else { Err(StorageError::PermissionDenied) };
        match kind.and_then(|kind| Ok((kind, self.find_target(access.target)?))) {
            Ok((kind, target)) => target.submit_request(access, kind, Token { responder, continuation }),
            Err(error) => respond_with_error(responder, error),
        }
    }

    fn configure_object(&self, mut configure: Configure, responder: Responder) {
        self.node.seen_metadata.record_epoch(configure.last_epoch);
        let configuration = &configure.configuration;
        let Some(primary) = configuration.write_set.first().copied() else {
            return respond_with_error(
                responder,
                StorageError::InvalidRequest("the write set is empty".into()),
            );
        };
        let creation = primary.is_new.then_some((configuration.identity, configuration.epoch));
        match self.find_target(primary.location.target).cloned() {
            Ok(target) => {
                target.clone().run_action(primary.location.replica, creation, move |driver| match driver {
                    Ok(driver) => {
                        driver
                            .distribute_label(std::mem::take(&mut configure.label), &configure.configuration);
                        driver.update_backing(&target, &mut configure);
                        driver.groups = std::mem::take(&mut configure.groups);
                        driver.subscriptions.begin_epoch(&configure.configuration);
                        target.node.read_only_lease.record_configuration(driver.id, &configure);
                        if configure.is_read_only {
                            driver.subscriptions.end_all_watches();
                        }
                        let continuation =
                            Continuation::Configure { max_history_bytes: configure.max_history_bytes };
                        let token = Token { responder, continuation };
                        driver.replica.handle_configure(driver.conditions, token, configure);
                    }
                    Err(error) => respond_with_error(responder, error),
                })
            }
            Err(error) => respond_with_error(responder, error),
        }
    }

    /// Like [`Self::spawn_call`], but the call fails if the disk stalls.
    fn spawn_query<C, F>(&self, target: TargetId, responder: Responder, serve: impl FnOnce(Arc<Target>) -> F)
    where
        C: Call<Error = StorageError>,
        F: Future<Output = Result<C::Response, StorageError>> + Send + 'static,
    {
        self.spawn_call::<C, _>(target, responder, |target| {
            let query = serve(target.clone());
            async move { target.run_until_stalled(query).await }
        });
    }

    /// Answers a call from a task of its own.
    fn spawn_call<C, F>(&self, target: TargetId, responder: Responder, serve: impl FnOnce(Arc<Target>) -> F)
    where
        C: Call<Error = StorageError>,
        F: Future<Output = Result<C::Response, StorageError>> + Send + 'static,
    {
        match self.find_target(target).cloned().map(serve) {
            Ok(response) => self.node.runtime.spawn(async move { responder.respond::<C>(response.await) }),
            Err(error) => respond_with_error(responder, error),
        }
    }
}

impl Drop for StorageServer {
    fn drop(&mut self) {
        self.targets.iter().for_each(|target| target.drop_replicas());
    }
}

impl Service for StorageServer {
    fn handle_call(self: Arc<Self>, peer: &Peer, request: Frame, responder: Responder) {
        let size = count_attached_bytes(&request);
        let (request, job) = match request.decode_with_trailer() {
            Ok(decoded) => decoded,
            Err(error) => {
                return respond_with_error(responder, StorageError::InvalidRequest(error.to_string()));
            }
        };
        let get_flow = |file| Flow::for_client(peer.get_host_key(), file).with_job(job);
        let responder = match request {
            StorageRequest::Mutate(Mutate { access, .. }) | StorageRequest::Read(Read { access, .. }) => self
                .node
                .link
                .limit_responder(Flow::for_client(0, access.replica.0).with_job(job), size, responder),
            _ => responder,
        };
        let is_signed = |capability: &Capability| self.capability_key.is_signer_of(capability);
        match request {
            StorageRequest::ReadClock(_) => responder.respond::<ReadClock>(Ok(self.node.get_clock())),
            StorageRequest::Mutate(Mutate {
                access,
                id,
                deadline,
                page_ordering,
                prior_sequence,
                modification_time,
                operation,
            }) => {
                let continuation = Continuation::Mutate(Some(ClientChange {
                    client: id.client,
                    footprint: Footprint::new(&operation),
                    number: id.number,
                    arrival_time: self.node.runtime.get_boot_time(),
                    overwritten_range: operation.get_overwritten_range(),
                    needs_write_back: !page_ordering.has_recalled_pages
                        && operation.get_overwritten_range().is_some(),
                    fences_write_backs: page_ordering.has_unacknowledged_recall,
                    is_uncompared_write_back: operation.is_uncompared_write_back(),
                }));
                let kind = check_operation(&operation).map(|()| {
                    RequestKind::Mutate(MutationRequest {
                        id,
                        deadline,
                        exceeds_budget: false,
                        exceeds_punch_allowance: false,
                        prior_sequence,
                        modification_time,
                        operation,
                    })
                });
                self.submit_client_request(access, kind, continuation, responder);
            }
            StorageRequest::Read(read) => {
                let kind = check_range(&read.range, MAX_STRIPE_SIZE).map(|()| RequestKind::ReadData);
                let access = read.access;
                let read = ClientRead::new(read, get_flow(access.capability.file.0));
                self.submit_client_request(access, kind, Continuation::Read(read), responder);
            }
            StorageRequest::MapObject(map) => {
                let kind = check_range(&map.range, MAX_FILE_SIZE).map(|()| RequestKind::ReadData);
                self.submit_client_request(map.access, kind, Continuation::Map(Box::new(map)), responder);
            }
            StorageRequest::StatObject(stat) => {
                self.submit_client_request(
                    stat.access,
                    Ok(RequestKind::ReadAttributes),
                    Continuation::Stat,
                    responder,
                );
            }
            StorageRequest::Subscribe(call) => {
                let (access, continuation) = (call.access, Continuation::Subscribe(Box::new(call)));
                self.submit_client_request(access, Ok(RequestKind::ReadAttributes), continuation, responder);
            }
            StorageRequest::Unsubscribe(call) => {
                let (access, continuation) = (call.access, Continuation::Unsubscribe(Box::new(call)));
                self.submit_client_request(access, Ok(RequestKind::ReadAttributes), continuation, responder);
            }
            StorageRequest::ListOverwrites(call) => {
                let kind = check_range(&call.range, MAX_FILE_SIZE).map(|()| RequestKind::ReadAttributes);
                let (access, continuation) = (call.access, Continuation::ListOverwrites(Box::new(call)));
                self.submit_client_request(access, kind, continuation, responder);
            }
            StorageRequest::CheckOverwrites(call) => {
                let kind = check_range(&call.range, MAX_STRIPE_SIZE).map(|()| RequestKind::ReadAttributes);
                let (access, continuation) = (call.access, Continuation::CheckOverwrites(Box::new(call)));
                self.submit_client_request(access, kind, continuation, responder);
            }
            StorageRequest::WithdrawOverwrite(call) => {
                let continuation = Continuation::WithdrawOverwrite(call.id);
                self.submit_client_request(
                    call.access,
                    Ok(RequestKind::ReadAttributes),
                    continuation,
                    responder,
                );
            }
            StorageRequest::ExtendDeadline(call)
                if is_signed(&call.access.capability)
                    && call.access.capability.mode == AccessMode::ReadWrite =>
            {
                match self.find_target(call.access.target) {
                    Ok(target) => target.extend_deadline(call, responder),
                    Err(error) => respond_with_error(responder, error),
                }
            }
            StorageRequest::PollRecalls(call) if is_signed(&call.capability) => {
                self.node.coordinators.poll_recalls(call, responder)
            }
            StorageRequest::PollChannel(call)
                if call
                    .commands
                    .iter()
                    .filter_map(|(_, command)| ChannelCommand::get_capability(command))
                    .all(is_signed) =>
            {
                self.node.coordinators.poll_channel(call, responder)
            }
            StorageRequest::ReleasePageLease(call) if is_signed(&call.capability) => {
                self.node.coordinators.release_lease(call, responder)
            }
            StorageRequest::PublishChange(call)
                if self.capability_key.permits_attributes(&call.capability) =>
            {
                self.node.coordinators.publish_change(call, responder)
            }
            StorageRequest::ExtendDeadline(_)
            | StorageRequest::PollRecalls(_)
            | StorageRequest::PollChannel(_)
            | StorageRequest::ReleasePageLease(_)
            | StorageRequest::PublishChange(_) => {
                respond_with_error(responder, StorageError::PermissionDenied)
            }
            StorageRequest::PutFragment(call) => {
                let check = shards::check_put(&self.capability_key, peer, &call);
                match check.and_then(|()| self.find_target(call.location.target)) {
                    Ok(target) => {
                        shards::put_fragment(target, get_flow(call.location.replica.0), call, responder)
                    }
                    Err(error) => respond_with_error(responder, error),
                }
            }
            StorageRequest::ReadFragment(call) => {
                let check = shards::check_read(&self.capability_key, peer, &call);
                match check.and_then(|()| self.find_target(call.location.target)) {
                    Ok(target) => {
                        shards::read_fragment(target, get_flow(call.location.replica.0), call, responder)
                    }
                    Err(error) => respond_with_error(responder, error),
                }
            }
            StorageRequest::FreeSurplusFragment(call) if is_signed(&call.capability) => {
                self.spawn_call::<FreeSurplusFragment, _>(call.location.target, responder, |target| {
                    shards::free_surplus_fragment(target, call)
                });
            }
            StorageRequest::FreeSurplusFragment(_) => {
                respond_with_error(responder, StorageError::PermissionDenied)
            }
            StorageRequest::ListReferences(call) => {
                let continuation = Continuation::ListReferences(call.offset, call.shard);
                self.submit_client_request(
                    call.access,
                    Ok(RequestKind::ReadReferences),
                    continuation,
                    responder,
                );
            }
            _ if peer.role != Role::Server => respond_with_error(responder, StorageError::PermissionDenied),
            StorageRequest::RenewWatches(call) => {
                let links = &self.node.coordinators.incoming_links;
                responder.respond::<RenewWatches>(Ok(links.renew_watches(
                    &self.node.runtime,
                    &self.targets,
                    call,
                )))
            }
            StorageRequest::ProbeServer(ProbeServer { address }) => {
                let reply = self.node.transport.call(address, stripefs_rpc::Lane::Control, ReadClock);
                self.node
                    .runtime
                    .spawn(async move { responder.respond::<ProbeServer>(Ok(reply.await.is_ok())) });
            }
            StorageRequest::SyncShard(call) => match shards::find_shard_route(&call) {
                Ok(route) => self.spawn_query::<SyncShard, _>(route.location.target, responder, |target| {
                    shards::sync_shard(target, call)
                }),
                Err(error) => respond_with_error(responder, error),
            },
            StorageRequest::LocateFragments(call) => {
                self.spawn_query::<LocateFragments, _>(call.location.target, responder, |target| async move {
                    target.locate_intact_fragments(call.location.replica, call.keys).await
                });
            }
            StorageRequest::Configure(configure) => self.configure_object(configure, responder),
            StorageRequest::ProbeTier(call) => {
                archive::spawn_call(&self.node, call, responder, archive::probe_tier)
            }
            StorageRequest::FindIncompleteCopies(call) => {
                archive::spawn_call(&self.node, call, responder, archive::find_incomplete_copies)
            }
            StorageRequest::FindOmittedCopy(call) => {
                archive::spawn_call(&self.node, call, responder, archive::find_omitted_copy)
            }
            StorageRequest::ProbeReplacementTier(call) => {
                archive::spawn_call(&self.node, call, responder, archive::probe_replacement_tier)
            }
            StorageRequest::UploadChunk(call) => {
                let target = self.targets[call.index as usize % self.targets.len()].id;
                self.spawn_call::<UploadChunk, _>(target, responder, |target| {
                    archive::upload_chunk(target, call)
                });
            }
            StorageRequest::ProbeSource(call) => {
                let probe = crate::backing::probe_source(self.node.clone(), call);
                self.node.runtime.spawn(async move {
                    responder.respond::<stripefs_protocol::import::ProbeSource>(probe.await)
                });
            }
            StorageRequest::AccessTier(call) => {
                archive::spawn_call(&self.node, call, responder, archive::access_tier)
            }
            StorageRequest::AccessBackups(call) => {
                archive::spawn_call(&self.node, call, responder, archive::access_backups)
            }
            StorageRequest::FindNewestBackup(call) => {
                archive::spawn_call(&self.node, call, responder, archive::find_newest_backup)
            }
            StorageRequest::MapCopy(call) => {
                archive::spawn_call(&self.node, call, responder, archive::map_copy)
            }
            StorageRequest::ReadCopy(call) => {
                archive::spawn_call(&self.node, call, responder, archive::read_copy)
            }
            StorageRequest::ListChunks(call) => {
                archive::spawn_call(&self.node, call, responder, archive::list_chunks)
            }
            StorageRequest::ListCopies(call) => {
                archive::spawn_call(&self.node, call, responder, archive::list_copies)
            }
            StorageRequest::CatchUp(call) => {
                self.spawn_call::<CatchUp, _>(call.destination.target, responder, |target| {
                    run_catch_up(target, call)
                });
            }
            StorageRequest::FillObject(call) => {
                self.spawn_call::<FillObject, _>(call.primary.target, responder, |target| {
                    run_fill(target, call)
                });
            }
            StorageRequest::RecodeObject(call) => {
                self.spawn_call::<RecodeObject, _>(call.primary.target, responder, |target| {
                    crate::recode::run_recode(target, call)
                });
            }
            StorageRequest::RecodeSelection(call) => {
                self.spawn_call::<RecodeSelection, _>(call.recode.primary.target, responder, |target| {
                    crate::recode::recode_selection(target, call)
                });
            }
            StorageRequest::MapBacking(call) => {
                self.spawn_call::<MapBacking, _>(call.primary.target, responder, |target| {
                    crate::backing::map_backing(target, call)
                });
            }
            StorageRequest::MapReplica(call) => {
                self.spawn_query::<MapReplica, _>(call.source.target, responder, |target| {
                    serve_replica_map(target, call)
                });
            }
            StorageRequest::MeasureLoad(call) => {
                self.spawn_call::<MeasureLoad, _>(call.replica.target, responder, |target| {
                    measure_load(target, call)
                });
            }
            StorageRequest::Fetch(call) => {
                self.spawn_query::<Fetch, _>(call.source.target, responder, |target| {
                    serve_fetch(target, call)
                });
            }
            StorageRequest::Forward(call) => {
                self.spawn_call::<Forward, _>(call.destination.target, responder, |target| {
                    store_forwarded(target, call)
                });
            }
            StorageRequest::FreeFragments(call) => {
                self.spawn_call::<FreeFragments, _>(call.location.target, responder, |target| {
                    shards::free_fragments(target, call)
                });
            }
            StorageRequest::RestoreFragment(call) => {
                self.spawn_query::<RestoreFragment, _>(call.location.target, responder, |target| {
                    shards::restore_fragment(target, call)
                });
            }
            StorageRequest::ListReplicaSlices(call) => {
                self.spawn_query::<ListReplicaSlices, _>(call.primary.target, responder, |target| {
                    crate::references::list_shared_slices(target, call)
                });
            }
            StorageRequest::VerifyReferences(call) => {
                self.spawn_query::<VerifyReferences, _>(call.primary.target, responder, |target| {
                    verify_references(target, call)
                });
            }
            StorageRequest::CompareReplicas(call) => {
                self.spawn_query::<CompareReplicas, _>(call.local.target, responder, |target| {
                    compare_replicas(target, call)
                });
            }
            StorageRequest::DeleteReplicas(call) => {
                self.spawn_call::<DeleteReplicas, _>(call.target, responder, |target| async move {
                    // Metadata that still references these replicas could delete their successors.
                    target.node.seen_metadata.record_epoch(call.epoch);
                    store_evidence(&target).await;
                    target.delete_replicas(call.replicas, call.epoch).await
                });
            }
            StorageRequest::FindAbsentReplicas(call) => {
                self.spawn_query::<FindAbsentReplicas, _>(call.target, responder, |target| async move {
                    target.find_absent_replicas(call.replicas).await
                });
            }
            StorageRequest::FindOutdatedReplicas(call) => {
                self.spawn_query::<FindOutdatedReplicas, _>(call.target, responder, |target| async move {
                    let search =
                        target.read_store(move |store| find_outdated_replicas(store, &call.replicas));
                    search.await.map_err(|error| target.convert_error(error))
                });
            }
            StorageRequest::FindDamagedReplicas(call) => {
                self.spawn_query::<FindDamagedReplicas, _>(call.target, responder, |target| async move {
                    find_damaged_replicas(&target, call.checks_files).await
                });
            }
            StorageRequest::ListReplicas(call) => {
                self.spawn_query::<ListReplicas, _>(call.target, responder, |target| async move {
                    let page = target
                        .read_store(move |store| store.list_replicas(call.after, REPLICAS_PER_PAGE))
                        .await;
                    page.map_err(|error| target.convert_error(error))
                });
            }
        }
    }

    fn estimate_reply_size(&self, request: &Frame) -> u64 {
        let size = match request.clone().decode() {
            Ok(StorageRequest::Read(call)) => call.range.end.saturating_sub(call.range.start),
            Ok(StorageRequest::ReadFragment(call)) => call.range.len() as u64,
            _ => 0,
        };
        size.min(MAX_STRIPE_SIZE)
    }

    fn record_transit_delay(&self, peer: &Peer, delay: Duration) {
        self.node.senders.lock().record_delay(peer.get_host_key(), delay, self.node.runtime.get_boot_time());
    }

    fn handle_message(self: Arc<Self>, peer: &Peer, message: Frame) {
        self.receive_message(peer, message, None);
    }

    fn handle_data_message(self: Arc<Self>, peer: &Peer, message: Frame, credit: Credit) {
        self.receive_message(peer, message, Some(credit));
    }
}

impl StorageServer {
    fn receive_message(self: Arc<Self>, peer: &Peer, message: Frame, credit: Option<Credit>) {
        let size = count_attached_bytes(&message);
        let message = message.decode().ok().filter(|envelope: &PeerEnvelope| {
            peer.role == Role::Server && has_intact_data(&envelope.message)
        });
        let Some(PeerEnvelope { message, handover, label }) = message else {
            return tracing::warn!(peer = %peer.address, "dropped a replication message that is malformed, corrupt or not from a server");
        };
        if is_ordered(&message) {
            let (server, flow) = (self.clone(), Flow::for_client(0, message.to.replica.0));
            let deliver = move || server.deliver_message(message, handover, label, credit);
            self.node.link.queue_transfer(Direction::Receive, flow, size, deliver);
        } else {
            self.deliver_message(message, handover, label, credit);
        }
    }

    fn deliver_message(
        &self,
        message: PeerMessage,
        handover: SubscriptionHandover,
        label: Option<FileLabel>,
        credit: Option<Credit>,
    ) {
        if let PeerBody::ToPrimary(MemberMessage::Acknowledge { is_full, .. }) = message.body {
            self.node.full_targets.record_state(message.from.target, is_full);
        }
        let creation = match &message.body {
            PeerBody::ToMember(PrimaryMessage::Fence { create, .. }) => {
                create.map(|identity| (identity, message.epoch))
            }
            _ => None,
        };
        match self.find_target(message.to.target) {
            Ok(target) => {
                let node = self.node.clone();
                target.run_action(message.to.replica, creation, move |driver| match driver {
                    Ok(driver) => {
                        label.into_iter().for_each(|label| driver.store_label(label));
                        driver.subscriptions.apply_handover(&message, handover, driver.conditions.now);
                        driver.replica.handle_message(driver.conditions, message);
                        credit.into_iter().for_each(|credit| driver.hold_until_flushed(credit));
                    }
                    Err(error) => refuse_message(&node, &message, &error),
                });
            }
            Err(error) => refuse_message(&self.node, &message, &error),
        }
    }
}

fn has_intact_data(message: &PeerMessage) -> bool {
    let entries: &[Entry] = match &message.body {
        PeerBody::ToMember(PrimaryMessage::Append { entry, .. }) => std::slice::from_ref(entry),
        PeerBody::ToMember(PrimaryMessage::Activate(activation)) => &activation.entries,
        PeerBody::ToPrimary(MemberMessage::Fenced(summary)) => &summary.tail,
        _ => &[],
    };
    entries.iter().filter_map(|entry| entry.mutation.get_data()).all(Content::is_valid)
}

fn refuse_message(node: &Node, message: &PeerMessage, error: &StorageError) {
    if let PeerBody::ToMember(_) = message.body {
        let refusal = match error {
            StorageError::EpochTooOld(_) => Refusal::EpochTooOld,
            StorageError::MissingReplica(_) => Refusal::Missing,
            _ => Refusal::Offline,
        };
        let body = PeerBody::ToPrimary(MemberMessage::Refuse(refusal));
        node.send_message(
            PeerMessage { from: message.to, to: message.from, epoch: message.epoch, body },
            SubscriptionHandover::default(),
            None,
        );
    }
}
