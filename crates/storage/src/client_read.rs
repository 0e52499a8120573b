//! A client's read. It reads the store while the write set confirms the epoch, and replies after both.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use stripefs_engine::{ReadOutput, StoreError};
use stripefs_flow::Flow;
use stripefs_layout::Sequence;
use stripefs_protocol::coding::check_slice_limits;
use stripefs_protocol::history::{Data, Extent};
use stripefs_protocol::storage::{ObjectAccess, Read, ReadResponse, StorageError};
use stripefs_replication::RequestKind;
use stripefs_rpc::Responder;

use crate::backing::{FetchedData, read_unfilled};
use crate::client_requests::{Continuation, Token, respond_with_error};
use crate::repair::{fetch_copies, repair_range};
use crate::target::Target;
use crate::uncommitted::UncommittedState;

#[derive(Default)]
struct Progress {
    early_result: Option<Result<ReadOutput, StoreError>>,
    /// The sequence that the answer must have committed.
    confirmation: Option<(Sequence, Responder)>,
}

pub(crate) struct ClientRead {
    access: ObjectAccess,
    flow: Flow,
    range: Range<u64>,
    pub is_leased: bool,
    /// An incomplete primary was not sure to have the newest bytes of the range.
    pub needs_complete_replica: AtomicBool,
    copy_round: AtomicUsize,
    progress: Mutex<Progress>,
    /// Set by the confirmation of a provisional primary.
    uncommitted: OnceLock<Box<UncommittedState>>,
    /// Bytes from other members that the disk cannot read.
    copies: Mutex<Vec<Extent>>,
}

impl ClientRead {
    pub fn new(Read { access, range, is_leased }: Read, flow: Flow) -> Arc<Self> {
        Arc::new(Self {
            access,
            flow,
            range,
            is_leased,
            needs_complete_replica: AtomicBool::new(false),
            copy_round: AtomicUsize::new(0),
            progress: Mutex::default(),
            uncommitted: OnceLock::new(),
            copies: Mutex::default(),
        })
    }

    /// Answers from the store alone if that is in the request's sealed generation, whose data never changes.
    /// The range and the capability must have been checked.
    /// Its references change with a recode, and a client fails the read if it keeps getting freed ones.
    pub fn start_leased_read(
        self: &Arc<Self>,
        target: &Arc<Target>,
        may_lack_recodes: bool,
        responder: Responder,
    ) {
        let (read, target) = (self.clone(), target.clone());
        self.submit_read(target.clone(), move || match read.read_store(&target) {
            Ok(output)
                if output.generation == read.access.capability.generation
                    && output.is_complete
                    && output.unfilled_ranges.is_empty()
                    && (output.references.is_empty() || !may_lack_recodes) =>
            {
                read.finish_read(&target, Ok(output), None, responder)
            }
            _ => read.submit_again(target, responder),
        });
    }

    /// Repeats a leased read with a confirmation, and any other once the primary is complete.
    fn submit_again(&self, target: Arc<Target>, responder: Responder) {
        let (access, range) = (self.access, self.range.clone());
        let read = Self::new(Read { access, range, is_leased: false }, self.flow);
        read.needs_complete_replica.store(!self.is_leased, Ordering::Relaxed);
        let token = Token { responder, continuation: Continuation::Read(read) };
        // A runtime may have run the caller under the replica's lock.
        target
            .node
            .runtime
            .clone()
            .spawn(async move { target.submit_request(access, RequestKind::ReadData, token) });
    }

    /// The range and the capability must have been checked.
    pub fn start_early_read(self: &Arc<Self>, target: &Arc<Target>) {
        let (read, target) = (self.clone(), target.clone());
        self.submit_read(target.clone(), move || {
            let result = read.read_store(&target);
            read.update_progress(&target, |progress| progress.early_result = Some(result));
        });
    }

    pub fn handle_confirmation(
        self: &Arc<Self>,
        target: &Arc<Target>,
        required: Sequence,
        uncommitted: Option<UncommittedState>,
        responder: Responder,
    ) {
        if let Some(state) = uncommitted {
            self.uncommitted.get_or_init(|| Box::new(state));
        }
        self.update_progress(target, |progress| progress.confirmation = Some((required, responder)));
    }

    /// Replies on this thread if `update` supplies the last missing part. Does not block.
    fn update_progress(self: &Arc<Self>, target: &Arc<Target>, update: impl FnOnce(&mut Progress)) {
        let mut progress = self.progress.lock();
        update(&mut progress);
        let (result, required, responder) = match std::mem::take(&mut *progress) {
            Progress { early_result: Some(result), confirmation: Some((required, responder)) } => {
                (result, required, responder)
            }
            incomplete => return *progress = incomplete,
        };
        drop(progress);
        match result {
            Ok(output) if output.is_complete && output.sequence >= required => {
                self.finish_read(target, Ok(output), None, responder)
            }
            _ => self.repeat_read(target, None, responder),
        }
    }

    fn submit_read(&self, target: Arc<Target>, read: impl FnOnce() + Send + 'static) {
        let flow = self.flow;
        target.submit_data_read(flow, self.range.end - self.range.start, read);
    }

    fn read_store(&self, target: &Target) -> Result<ReadOutput, StoreError> {
        target.measure_read(
            || {
                target.store.read_range_with_copies(
                    self.access.replica,
                    self.range.clone(),
                    &self.copies.lock(),
                )
            },
            |output| output.data.get_length(),
        )
    }

    /// A disk that cannot read one repaired extent probably reads no other, so the first call fetches the whole range.
    async fn add_copies(&self, target: &Arc<Target>, mut extents: Vec<Extent>) {
        let round = self.copy_round.fetch_add(1, Ordering::Relaxed);
        if round == 0 {
            extents = fetch_copies(target, self.access.replica, self.range.clone()).await.unwrap_or(extents);
        }
        let mut copies = self.copies.lock();
        // The first round's extents could overlap those of later repairs.
        if round == 1 {
            copies.clear();
        }
        copies.extend(extents);
        copies.sort_by_key(|copy| (copy.sequence, copy.range.start));
    }

    /// `fetched` is the backing's data, if an earlier try has found unfilled bytes.
    fn repeat_read(
        self: &Arc<Self>,
        target: &Arc<Target>,
        fetched: Option<FetchedData>,
        responder: Responder,
    ) {
        let (read, target) = (self.clone(), target.clone());
        self.submit_read(target.clone(), move || {
            read.finish_read(&target, read.read_store(&target), fetched, responder)
        });
    }

    /// A generation can commit between the confirmation and the snapshot. The client must not mistake a size
    /// for one of its own generation, in which the size never shrinks and may be sealed. Any other result is
    /// valid, and refusing it would let frequent seals starve a slow read.
    fn is_outdated(&self, output: &ReadOutput) -> bool {
        let generation = self.access.capability.generation;
        output.truncate_generation > generation
            || (output.generation > generation && output.size < self.range.end)
    }

    fn finish_read(
        self: &Arc<Self>,
        target: &Arc<Target>,
        result: Result<ReadOutput, StoreError>,
        fetched: Option<FetchedData>,
        responder: Responder,
    ) {
        let result = match (result, self.uncommitted.get()) {
            (Ok(output), Some(state)) => match state.apply_to_read(&self.range, output) {
                Ok(output) => Ok(output),
                Err(error) => return respond_with_error(responder, error),
            },
            (result, _) => result,
        };
        if let Some(Err(reason)) = result.as_ref().ok().map(|output| check_slice_limits(&output.references)) {
            return respond_with_error(responder, StorageError::InvalidRequest(reason));
        }
        match result {
            Err(StoreError::Corrupt { range, sequence }) => {
                let (read, target) = (self.clone(), target.clone());
                target.node.runtime.clone().spawn(async move {
                    target.damage.add_replica(read.access.replica);
                    let repair = repair_range(&target, read.access.replica, sequence, range);
                    match target.monitor_fetch(read.access, repair).await {
                        Ok(copies) => {
                            if !copies.is_empty() {
                                read.add_copies(&target, copies).await;
                            }
                            read.repeat_read(&target, fetched, responder)
                        }
                        Err(error) => respond_with_error(responder, error),
                    }
                });
            }
            Err(error) => respond_with_error(responder, target.convert_error(error)),
            Ok(output) if !output.is_complete && !self.needs_complete_replica.load(Ordering::Relaxed) => {
                self.submit_again(target.clone(), responder)
            }
            // The replica has left and joined the write set since it confirmed the read.
            Ok(output) if !output.is_complete => respond_with_error(responder, StorageError::NotReady),
            Ok(output) if self.is_outdated(&output) => {
                respond_with_error(responder, StorageError::StaleGeneration { current: output.generation })
            }
            Ok(output) if !output.unfilled_ranges.is_empty() && fetched.is_none() => {
                let (read, target) = (self.clone(), target.clone());
                target.node.runtime.clone().spawn(async move {
                    let uncommitted_end =
                        read.uncommitted.get().map(|state| state.attributes.backed_range.end);
                    let fetch =
                        read_unfilled(&target, read.access.replica, output.unfilled_ranges, uncommitted_end);
                    match target.monitor_fetch(read.access, fetch).await {
                        Ok(fetched) => read.repeat_read(&target, Some(fetched), responder),
                        Err(error) => respond_with_error(responder, error),
                    }
                });
            }
            Ok(output) => responder.respond::<Read>(Ok(match fetched {
                Some(fetched) => fetched.complete_read(self.range.start, output),
                None => ReadResponse { data: output.data, references: output.references, size: output.size },
            })),
        }
    }
}
