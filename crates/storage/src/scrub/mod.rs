//! Verifies every stored byte within `scrub_period`, to find corruption while another copy is still intact.
//!
//! The scrub works in passes of bounded duration. Each verifies the data that existed at its start, oldest first, at the rate
//! that meets all deadlines. `journal/scrub.md` compares the alternatives.

mod parts;
mod scan;
mod schedule;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_engine::{ScrubPosition, StoreError};
use stripefs_flow::{Class, TokenBucket};
use stripefs_layout::{BootTime, KIB};
use stripefs_protocol::coding::ShardIdentity;
use stripefs_protocol::object::ObjectIdentity;
use stripefs_protocol::verification::{
    CodewordCheck, ScrubCodewords, ScrubSharedSlices, SharedCodewordSearch, VerificationDepth,
    VerifyCodewords,
};

use self::parts::{Check, MIN_READ_COST_BYTES, list_parts, list_replicas, measure_costs};
use self::scan::RangeScan;
pub(crate) use self::scan::repair_damage;
use self::schedule::{Schedule, compute_rate};
use crate::damage::{run_file_checks, run_repairs};
use crate::target::Target;

const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(30);
const PASSES_PER_PERIOD: u32 = 32;
/// Data is due this many passes before the end of its period, which leaves time for restarts and a busy disk.
const RESERVED_PASS_COUNT: u32 = 4;
/// A restart repeats the work of at most this time.
const SAVE_INTERVAL: Duration = Duration::from_secs(60);
/// The scrub makes up for a slow read of up to this duration. The next pass makes up for the rest.
const BURST_DURATION: Duration = Duration::from_millis(250);
/// What the verification of one shared codeword reads from each disk, at most.
const SHARED_FRAGMENT_BYTES: u64 = 256 * KIB;

/// `None` until the target's marks are loaded.
#[derive(Default)]
pub(crate) struct ScrubProgress(Mutex<Option<Schedule>>);

impl Target {
    /// Returns the longest time for which any stored byte has been neither verified nor written.
    pub fn get_unverified_age(&self) -> Option<Duration> {
        Some(self.scrub.0.lock().as_ref()?.get_max_age(self.node.runtime.get_wall_time().seconds))
    }
}

pub(crate) async fn run_scrub(target: Arc<Target>) {
    futures::future::join3(run_passes(&target), run_file_checks(&target), run_repairs(&target)).await;
}

async fn run_passes(target: &Arc<Target>) {
    let (runtime, options) = (&target.node.runtime, &target.node.options);
    let marks = target.read_store(|store| store.load_scrub_marks()).await;
    let (is_new, now) = (marks.is_empty(), runtime.get_wall_time().seconds);
    let mut schedule = Schedule::new(marks, now);
    *target.scrub.0.lock() = Some(schedule.clone());
    if is_new {
        save_schedule(target, &schedule).await;
    }
    let interval = options.scrub_interval.min(options.scrub_period / PASSES_PER_PERIOD);
    let mut pause = interval.saturating_sub(schedule.get_max_age(now));
    loop {
        runtime.sleep(pause).await;
        let result = Pass::run(target, &mut schedule).await;
        save_schedule(target, &schedule).await;
        pause = if matches!(result, Err(Interruption::Timeout)) { Duration::ZERO } else { interval };
    }
}

async fn save_schedule(target: &Target, schedule: &Schedule) {
    *target.scrub.0.lock() = Some(schedule.clone());
    let marks = schedule.get_marks().to_vec();
    if let Err(error) = target.read_store(move |store| store.save_scrub_marks(&marks)).await {
        tracing::warn!(target = %target.id, %error, "cannot save the scrub's position");
    }
}

/// Why a pass ends before it has verified all data.
enum Interruption {
    Timeout,
    DiskFailure,
}

impl From<StoreError> for Interruption {
    fn from(_: StoreError) -> Self {
        Self::DiskFailure
    }
}

struct Pass<'a> {
    target: &'a Arc<Target>,
    schedule: &'a mut Schedule,
    /// Its start by the wall clock, which is recorded for all that it verifies.
    time: i64,
    end_time: BootTime,
    save_time: BootTime,
    /// In bytes per second.
    rate: u64,
    bucket: TokenBucket,
    /// What the current section has left.
    remaining: Range<ScrubPosition>,
}

impl<'a> Pass<'a> {
    async fn run(target: &'a Arc<Target>, schedule: &'a mut Schedule) -> Result<(), Interruption> {
        let (runtime, options) = (&target.node.runtime, &target.node.options);
        let (time, duration) = (runtime.get_wall_time().seconds, options.scrub_period / PASSES_PER_PERIOD);
        let (costs, end) = measure_costs(target, schedule).await?;
        let sections = schedule.plan_pass(&costs, end, time);
        let max_age = options.scrub_period - duration * RESERVED_PASS_COUNT;
        let rate = compute_rate(&sections, time, max_age, duration).max(options.min_scrub_rate);
        let now = runtime.get_boot_time();
        let mut pass = Self {
            target,
            schedule,
            time,
            end_time: now + duration,
            save_time: now + SAVE_INTERVAL,
            rate,
            bucket: TokenBucket::default(),
            remaining: end..end,
        };
        for section in sections {
            pass.remaining = section.range;
            pass.verify_section().await?;
        }
        Ok(())
    }

    async fn verify_section(&mut self) -> Result<(), Interruption> {
        let (section, mut next) = (self.remaining.clone(), Some(self.remaining.start.replica));
        while let Some(first) = next.filter(|first| *first <= section.end.replica) {
            let replicas;
            (replicas, next) = list_replicas(self.target, first).await?;
            for replica in replicas.into_iter().take_while(|replica| *replica <= section.end.replica) {
                for part in self.target.read_store(move |store| list_parts(store, replica)).await? {
                    let range = part.range.start.max(section.start)..part.range.end.min(section.end);
                    match part.check {
                        _ if range.is_empty() => {}
                        Check::Checksums => self.verify_checksums(range).await?,
                        Check::Codewords(identity) => self.verify_codewords(identity, range).await?,
                        Check::SharedCodewords(identity) => {
                            self.verify_shared_codewords(identity).await;
                            self.record_progress(range.end).await?;
                        }
                    }
                }
            }
        }
        self.record_progress(section.end).await
    }

    async fn verify_checksums(
        &mut self,
        Range { start, end }: Range<ScrubPosition>,
    ) -> Result<(), Interruption> {
        let mut scan =
            RangeScan::start(self.target, start.replica, start.offset..end.offset, Class::Scrub).await;
        while !scan.is_done() {
            let size = scan.verify_next_chunk().await?;
            self.record_read(size, start.with_offset(scan.get_verified_end())).await?;
        }
        Ok(())
    }

    /// An object that cannot be checked now is skipped. The shards verify the checksums of its fragments regardless.
    async fn verify_codewords(
        &mut self,
        ObjectIdentity { file, object, .. }: ObjectIdentity,
        Range { start, end }: Range<ScrubPosition>,
    ) -> Result<(), Interruption> {
        let mut offset = start.offset;
        while offset < end.offset {
            let request = VerifyCodewords { file, object, offset, depth: VerificationDepth::ContentOnce };
            let check = self.send_verification(request).await;
            offset = check.next_offset.unwrap_or(u64::MAX).min(end.offset);
            self.record_read(check.checked_bytes, start.with_offset(offset)).await?;
        }
        Ok(())
    }

    async fn verify_shared_codewords(&mut self, ShardIdentity { file, shard, .. }: ShardIdentity) {
        let (node, mut search) = (&self.target.node, SharedCodewordSearch::new(file));
        loop {
            let request = ScrubSharedSlices { shard, listing: search.get_next_request() };
            let result = node.metadata.call(request, Some(VERIFICATION_TIMEOUT)).await;
            self.wait_for_rate(0, None).await;
            match result {
                Ok(Some(page)) => search.add_page(page),
                Ok(None) => break,
                Err(error) => return tracing::info!(%file, %error, "the scrub skips shared codewords"),
            }
        }
        for request in search.into_verifications() {
            self.send_verification(request).await;
            self.wait_for_rate(SHARED_FRAGMENT_BYTES, None).await;
        }
    }

    /// The call goes through the controller, which has the current routes and starts the repairs.
    async fn send_verification(&self, request: VerifyCodewords) -> CodewordCheck {
        let (file, object) = (request.file, request.object);
        let result =
            self.target.node.metadata.call(ScrubCodewords(request), Some(VERIFICATION_TIMEOUT)).await;
        let result =
            result.inspect_err(|error| tracing::info!(%file, %object, %error, "the scrub skips codewords"));
        let check = result.ok().flatten().unwrap_or_default();
        if let Some((range, defect)) = check.defects.first() {
            tracing::warn!(%file, %object, ?range, %defect, defect_count = check.defects.len(), "a codeword is damaged");
        }
        check
    }

    /// Follows a read of `size` bytes, after which the section is verified up to `position`.
    async fn record_read(&mut self, size: u64, position: ScrubPosition) -> Result<(), Interruption> {
        // The rate was computed for the data at the pass's start, and must not apply beyond its end.
        self.wait_for_rate(size, (position > self.remaining.start).then_some(self.end_time)).await;
        self.record_progress(position).await
    }

    /// Waits until the scrub may continue after a read of `size` bytes, but not beyond `deadline`.
    async fn wait_for_rate(&mut self, size: u64, deadline: Option<BootTime>) {
        let (runtime, cost) = (&self.target.node.runtime, size.max(MIN_READ_COST_BYTES));
        // The read began when the previous wait ended, so its own duration counts toward this wait.
        let now = runtime.get_boot_time();
        let read_duration = Duration::from_secs_f64(cost as f64 / self.rate.max(1) as f64);
        self.bucket.charge_bytes(cost, self.rate, now, BURST_DURATION + read_duration);
        let ready_time = self.bucket.get_ready_time();
        runtime.sleep(deadline.map_or(ready_time, |deadline| deadline.min(ready_time)) - now).await;
    }

    /// Records that the section is verified up to `position`. The pass ends only after progress, which the next one keeps.
    async fn record_progress(&mut self, position: ScrubPosition) -> Result<(), Interruption> {
        if position <= self.remaining.start {
            return Ok(());
        }
        self.schedule.record_verification(self.remaining.start..position, self.time);
        self.remaining.start = position;
        let now = self.target.node.runtime.get_boot_time();
        if now >= self.save_time {
            save_schedule(self.target, self.schedule).await;
            self.save_time = now + SAVE_INTERVAL;
        }
        if now < self.end_time { Ok(()) } else { Err(Interruption::Timeout) }
    }
}
