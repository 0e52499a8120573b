//! A destination's passes over its sources, each of which copies the versions that it lacks.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use stripefs_engine::Change;
use stripefs_flow::{Credit, Flow, TokenBucket};
use stripefs_layout::{BootTime, KIB, ReplicaId, Sequence};
use stripefs_protocol::VersionSet;
use stripefs_protocol::object::ReplicaLocation;
use stripefs_protocol::storage::{CatchUp, CatchUpStatus, CopyPriority, Fetch, FetchResponse, StorageError};

use super::VersionBands;
use super::fetch::{count_data_bytes, create_corrupt_extents, fetch_extents, import_extents};
use super::obsolete_versions::cover_obsolete_versions;
use super::ranges::PendingRanges;
use crate::target::Target;

/// A copy fetches this many chunks at once, so that the source reads while the link carries data.
const FETCH_COUNT: usize = 2;
/// A bandwidth limit keeps the tokens of a short delay, so that the average reaches it.
const BURST_DURATION: Duration = Duration::from_millis(100);
/// A smaller import counts as this much, which bounds the number of unflushed ones.
const MIN_IMPORT_BYTES: u64 = 64 * KIB;
/// How long an interrupted pass keeps its replica in memory, and with it its position.
const PASS_RETENTION: Duration = Duration::from_secs(3600);

/// The position of a pass in one source.
struct Cursor {
    source: ReplicaId,
    /// What the source held, and the destination lacked, when the scan started.
    versions: VersionSet,
    /// The versions that the source lacked for some chunk.
    incomplete_versions: VersionSet,
    /// The versions of which it reported some bytes as corrupt.
    corrupt_versions: VersionSet,
    /// The destination has not stored one of those ranges as corrupt.
    has_unstored_damage: bool,
    /// The part of `versions` that `pending` is for.
    band: VersionSet,
    pending: PendingRanges,
    /// The other parts, and the ranges that each of them needs.
    later_bands: Option<(VersionBands, PendingRanges)>,
}

impl Cursor {
    fn new(source: ReplicaId, versions: VersionSet) -> Self {
        let (incomplete_versions, corrupt_versions, has_unstored_damage, pending) = Default::default();
        Self {
            source,
            band: versions.clone(),
            versions,
            incomplete_versions,
            corrupt_versions,
            has_unstored_damage,
            pending,
            later_bands: None,
        }
    }

    /// Divides the scan into bands of `length` versions up to `last`. No fetch may be running.
    fn split_into_bands(&mut self, length: u64, last: Sequence) {
        if self.later_bands.is_none() {
            let mut bands = VersionBands::new(self.versions.clone(), length, last);
            self.band = bands.next().unwrap_or_default();
            self.later_bands = Some((bands, self.pending.clone()));
        }
    }

    fn record_response(&mut self, start: u64, response: &FetchResponse) {
        self.pending.record_response(start, response);
        // A source whose disk is rolled back during the scan silently omits the versions that it forgot.
        self.incomplete_versions.insert_set(&self.versions.compute_difference(&response.covered));
        if let Some((sequence, _)) = response.corrupt {
            self.corrupt_versions.insert_set(&VersionSet::from_sequence(sequence));
        }
        if self.pending.is_empty()
            && let Some((bands, ranges)) = &mut self.later_bands
            && let Some(band) = bands.next()
        {
            (self.band, self.pending) = (band, ranges.restart_after(&self.pending));
        }
    }

    fn get_copied_versions(&self) -> VersionSet {
        self.versions.compute_difference(&self.incomplete_versions).compute_difference(&self.corrupt_versions)
    }

    fn find_damaged_versions(&self) -> Option<VersionSet> {
        let versions = self.corrupt_versions.compute_difference(&self.incomplete_versions);
        Some(versions).filter(|versions| !versions.is_empty() && !self.has_unstored_damage)
    }
}

#[derive(Default)]
struct Pass {
    /// The newest commit that the destination or a source knew of when the pass reached it.
    required: Sequence,
    finished_sources: Vec<ReplicaId>,
    cursor: Option<Cursor>,
    copied_bytes: u64,
    source_stored_bytes: u64,
    /// Why a source could not supply everything.
    error: Option<StorageError>,
    last_use: BootTime,
    /// For the bandwidth limit.
    bucket: TokenBucket,
}

impl Pass {
    /// Keeps the most relevant error. No data counts as lost while some source may still return.
    fn record_error(&mut self, error: StorageError) {
        let get_relevance = |error: &StorageError| match error {
            StorageError::MemberUnreachable(_) | StorageError::TargetOffline(_) => 2,
            StorageError::DataLost(_) => 1,
            _ => 0,
        };
        if self.error.as_ref().map(get_relevance) < Some(get_relevance(&error)) {
            self.error = Some(error);
        }
    }
}

#[derive(Default)]
pub(crate) struct CatchUpProgress {
    /// Locked for the duration of a call.
    pass: tokio::sync::Mutex<Option<Pass>>,
    forwarded_bytes: AtomicU64,
}

impl CatchUpProgress {
    pub fn count_forwarded_bytes(&self, size: u64) {
        self.forwarded_bytes.fetch_add(size, Ordering::Relaxed);
    }

    pub fn can_discard(&self, now: BootTime) -> bool {
        self.pass
            .try_lock()
            .is_ok_and(|pass| pass.as_ref().is_none_or(|pass| now - pass.last_use > PASS_RETENTION))
    }
}

/// One `CatchUp` call.
struct Copier<'a> {
    target: &'a Arc<Target>,
    call: &'a CatchUp,
    forwarded_bytes: &'a AtomicU64,
    pass: Pass,
    status: CatchUpStatus,
    /// What the destination stored when the call began.
    initial_stored_bytes: u64,
    /// To be recorded once the imports are durable.
    damaged_versions: VersionSet,
    /// The completion of each import.
    unflushed: Vec<BoxFuture<'static, Result<(), StorageError>>>,
}

pub(crate) async fn run_catch_up(target: Arc<Target>, call: CatchUp) -> Result<CatchUpStatus, StorageError> {
    let (replica, runtime) = (call.destination.replica, &target.node.runtime);
    let progress = target
        .query_replica(replica, call.create, |driver| driver.catch_up.get_or_insert_default().clone())
        .await?;
    let mut saved_pass = progress.pass.lock().await;
    let pass = match saved_pass.take() {
        Some(pass) => pass,
        None => {
            let required = target
                .query_replica(replica, None, |driver| driver.replica.get_state().committed.sequence)
                .await?;
            Pass { required, ..Pass::default() }
        }
    };
    // A replica that this call has created is not in the store yet.
    let initial_info = target.read_store(move |store| store.get_replica_info(replica)).await;
    let mut copier = Copier {
        initial_stored_bytes: initial_info.map_or(0, |info| info.stored_bytes),
        target: &target,
        call: &call,
        forwarded_bytes: &progress.forwarded_bytes,
        pass,
        status: CatchUpStatus::default(),
        damaged_versions: VersionSet::default(),
        unflushed: Vec::new(),
    };
    let outcome = copier.continue_pass().await;
    if !matches!(outcome, Ok(false)) {
        target.repairs.release_space(replica);
    }
    // The cursor is worth keeping only if everything before it is stored.
    copier.wait_for_imports().await?;
    let Copier { mut pass, status, damaged_versions, .. } = copier;
    if !damaged_versions.is_empty() {
        // The next pass repeats this if it fails.
        target.store.submit_change(replica, Change::AddDamagedVersions(damaged_versions), Box::new(drop));
    }
    let (pass_bytes, source_stored_bytes) = (pass.copied_bytes, pass.source_stored_bytes);
    pass.last_use = runtime.get_boot_time();
    *saved_pass = Some(pass).filter(|pass| pass.cursor.is_some() || matches!(outcome, Ok(false)));
    let has_finished_pass = outcome?;
    // The import also makes a replica that this call created durable, and thus visible in the store.
    if call.create.is_some() && pass_bytes == 0 {
        import_extents(&target, replica, Vec::new(), VersionSet::default(), None).await?;
    }
    // A later pass would find the same sources empty again.
    if has_finished_pass && pass_bytes == 0 && call.is_repair && !call.sources.is_empty() {
        cover_obsolete_versions(&target, replica, call.file_size).await?;
    }
    let info = target.read_store(move |store| store.get_replica_info(replica)).await;
    Ok(CatchUpStatus {
        has_finished_pass,
        complete_epoch: target
            .query_replica(replica, None, |driver| driver.replica.get_complete_epoch())
            .await?,
        forwarded_bytes: progress.forwarded_bytes.swap(0, Ordering::Relaxed),
        pass_bytes,
        stored_bytes: info.map_err(|error| target.convert_error(error))?.stored_bytes,
        source_stored_bytes,
        ..status
    })
}

impl Copier<'_> {
    /// Returns whether the pass has finished. It fails if the destination is incomplete and a source failed.
    async fn continue_pass(&mut self) -> Result<bool, StorageError> {
        let runtime = &self.target.node.runtime;
        let deadline = runtime.get_boot_time() + self.call.duration;
        // An earlier call's limit must not delay a destination that now replaces a lost copy.
        if self.call.bandwidth_limit.is_none() {
            self.pass.bucket = TokenBucket::default();
        }
        while let Some(source) = self.find_next_source() {
            let delay = self.pass.bucket.get_ready_time().min(deadline) - runtime.get_boot_time();
            if !delay.is_zero() {
                runtime.sleep(delay).await;
            }
            if self.pass.bucket.get_ready_time() > deadline {
                return Ok(false);
            }
            let has_finished_source = match self.copy_chunk(source).await? {
                Ok(has_finished_source) => has_finished_source,
                Err(error) => {
                    self.pass.record_error(error);
                    self.pass.finished_sources.push(source.replica);
                    false
                }
            };
            if has_finished_source {
                self.pass.finished_sources.push(source.replica);
                if self.get_covered().await?.contains_prefix(self.pass.required) {
                    return Ok(true);
                }
            } else if runtime.get_boot_time() >= deadline && self.find_next_source().is_some() {
                return Ok(false);
            }
        }
        // The next call tries every source again, and resumes the cursor if its source has recovered.
        self.pass.finished_sources.clear();
        self.pass.error.take().map_or(Ok(true), Err)
    }

    /// Prefers the source of the cursor, so that a change of primary does not restart the scan.
    fn find_next_source(&self) -> Option<ReplicaLocation> {
        let mut sources =
            self.call.sources.iter().filter(|source| !self.pass.finished_sources.contains(&source.replica));
        let current = self
            .pass
            .cursor
            .as_ref()
            .and_then(|cursor| sources.clone().find(|source| source.replica == cursor.source));
        current.or(sources.next()).copied()
    }

    async fn get_covered(&mut self) -> Result<VersionSet, StorageError> {
        self.target
            .query_replica(self.call.destination.replica, None, |driver| {
                driver.replica.get_state().covered.clone()
            })
            .await
    }

    /// Returns whether the source has nothing more. The outer error is the destination's, the inner one
    /// the source's.
    async fn copy_chunk(
        &mut self,
        source: ReplicaLocation,
    ) -> Result<Result<bool, StorageError>, StorageError> {
        let (replica, mut priority) = (self.call.destination.replica, self.call.priority);
        // Forwarding lasts as long as the copy does, so a slower copy costs the writers more in total.
        if self.forwarded_bytes.load(Ordering::Relaxed) > 0 {
            priority = priority.min(CopyPriority::Drain);
        }
        let local_state = self.target.query_replica(replica, None, move |driver| {
            let state = driver.replica.get_state();
            (state.get_committed_prefix(), state.covered.is_empty() && state.tail.is_empty())
        });
        let (committed, is_empty) = local_state.await?;
        // Several rounds per second keep the subscription alive, and the rate smooth.
        let round_bytes = self.call.bandwidth_limit.map_or(u64::MAX, |limit| (limit / 8).max(4 * KIB));
        let fetch_count = if self.call.bandwidth_limit.is_some() { 1 } else { FETCH_COUNT };
        let cursor = self.pass.cursor.as_mut().filter(|cursor| cursor.source == source.replica);
        let is_new_source = cursor.is_none();
        let whole_object = PendingRanges::default().plan_fetches(1);
        let (versions, ranges) = match cursor {
            Some(cursor) => (cursor.band.clone(), cursor.pending.plan_fetches(fetch_count)),
            // An empty replica needs everything. Any other first learns what it can commit from its own tail.
            None if is_empty => (VersionSet::from_prefix(Sequence(u64::MAX)), whole_object),
            None => (VersionSet::default(), whole_object),
        };
        let is_inquiry = versions.is_empty();
        let fetch = Fetch {
            source,
            versions,
            range: 0..u64::MAX,
            committed,
            subscriber: Some(self.call.destination)
                .filter(|_| self.call.subscribes && self.call.sources.first() == Some(&source)),
            priority,
            max_bytes: round_bytes,
        };
        let start_time = self.target.node.runtime.get_boot_time();
        let fetches = ranges
            .iter()
            .map(|range| fetch_extents(self.target, Fetch { range: range.clone(), ..fetch.clone() }));
        let (results, mut size, mut error) = (join_all(fetches).await, 0, None);
        let mut band_advice = None;
        for (range, result) in ranges.into_iter().zip(results) {
            let Ok(mut response) = result.map_err(|cause| error = Some(cause)) else { continue };
            self.check_space(&response)?;
            // The source reports the lost bytes of these versions as corrupt, unless they are overwritten.
            response.covered.insert_set(&response.damaged_versions);
            if is_new_source {
                let cursor = self.create_cursor(source.replica, &response).await?;
                if cursor.versions.is_empty() {
                    // These extents complete no version, so every pass would copy them again and report progress.
                    response.extents.clear();
                } else if is_inquiry {
                    response.end = 0;
                }
                self.pass.cursor = Some(cursor);
            }
            if response.corrupt.is_some() && self.call.stores_damage {
                self.wait_for_imports().await?;
                let extents = create_corrupt_extents(self.target, replica, &response).await?;
                response.extents.extend(extents);
            }
            band_advice =
                band_advice.or(response.band_length.map(|length| (length, response.committed.last)));
            let cost = count_data_bytes(&response.extents).max(MIN_IMPORT_BYTES);
            let credit = self.target.write_credits.acquire_credit(Flow::new(priority, replica.0), cost).await;
            size += self.store_chunk(range.start, response, credit);
        }
        if let Some((cursor, (length, last))) = self.pass.cursor.as_mut().zip(band_advice) {
            cursor.split_into_bands(length, last);
        }
        if let Some(limit) = self.call.bandwidth_limit {
            self.pass.bucket.charge_bytes(size, limit, start_time, BURST_DURATION);
        }
        Ok(error.map_or(Ok(self.pass.cursor.is_none()), Err))
    }

    /// Fails unless the rest of the source fits.
    fn check_space(&self, response: &FetchResponse) -> Result<(), StorageError> {
        let (target, chunk_bytes) = (self.target, count_data_bytes(&response.extents));
        let stored_bytes = self.initial_stored_bytes + self.status.copied_bytes;
        let required_bytes = response.stored_bytes.saturating_sub(stored_bytes).max(chunk_bytes);
        target.check_copy_space(self.call.destination.replica, required_bytes, self.call.is_repair)
    }

    async fn create_cursor(
        &mut self,
        source: ReplicaId,
        response: &FetchResponse,
    ) -> Result<Cursor, StorageError> {
        let prefix = response.committed.clone();
        self.pass.required = self.pass.required.max(prefix.last);
        let resolution = self.target.query_replica(self.call.destination.replica, None, move |driver| {
            driver.replica.handle_committed_prefix(&prefix);
            driver.replica.get_state().covered.clone()
        });
        let versions = response.covered.compute_difference(&resolution.await?);
        Ok(Cursor::new(source, versions))
    }

    /// Imports a chunk and advances the cursor, or removes it after the last one. Returns the data size.
    fn store_chunk(&mut self, start: u64, response: FetchResponse, credit: Credit) -> u64 {
        let size = count_data_bytes(&response.extents);
        self.status.copied_bytes += size;
        self.status.skipped_bytes += response.skipped_bytes;
        self.pass.copied_bytes += size;
        self.pass.source_stored_bytes = self.pass.source_stored_bytes.max(response.stored_bytes);
        if let Some(cursor) = &mut self.pass.cursor {
            cursor.record_response(start, &response);
            cursor.has_unstored_damage |= response.corrupt.is_some() && !self.call.stores_damage;
        }
        if let Some((_, range)) = response.corrupt {
            self.pass.record_error(StorageError::DataLost(range));
        }
        let finished = self.pass.cursor.take_if(|cursor| cursor.pending.is_empty());
        self.damaged_versions
            .insert_set(&finished.as_ref().and_then(Cursor::find_damaged_versions).unwrap_or_default());
        let versions = finished.map(|cursor| cursor.get_copied_versions()).unwrap_or_default();
        if !response.extents.is_empty() || !versions.is_empty() {
            let import = import_extents(
                self.target,
                self.call.destination.replica,
                response.extents,
                versions,
                Some(credit),
            );
            self.unflushed.push(Box::pin(import));
        }
        size
    }

    async fn wait_for_imports(&mut self) -> Result<(), StorageError> {
        for import in self.unflushed.drain(..) {
            if let Err(error) = import.await {
                self.pass.cursor = None;
                return Err(error);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn versions_that_the_source_lacked_for_any_chunk_do_not_count_as_copied() {
        let mut cursor = Cursor::new(ReplicaId(1), VersionSet::from_prefix(Sequence(25)));
        // The source is rolled back before the second chunk, and has caught up before the third.
        for (start, end, last) in [(0, 100, 25), (100, 200, 17), (200, u64::MAX, 25)] {
            assert_eq!(cursor.pending.plan_fetches(1)[0].start, start);
            let response = FetchResponse {
                extents: Vec::new(),
                end,
                corrupt: None,
                is_corrupt_fill: false,
                damaged_versions: VersionSet::default(),
                covered: VersionSet::from_prefix(Sequence(last)),
                last_sequence: Sequence(last),
                committed: Default::default(),
                stored_bytes: 0,
                skipped_bytes: 0,
                band_length: None,
            };
            cursor.record_response(start, &response);
        }
        assert!(cursor.pending.is_empty());
        assert_eq!(cursor.get_copied_versions(), VersionSet::from_prefix(Sequence(17)));
    }
}
