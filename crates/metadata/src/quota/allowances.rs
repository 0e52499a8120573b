//! The leader's memory of what clients may have written beyond the recorded usage.

use std::collections::{BTreeMap, BTreeSet};

use stripefs_layout::{BootTime, FileId, SessionId};
use stripefs_protocol::metadata::{QuotaSubject, RequestAllowance};

use super::QuotaRecord;

/// The allowances of a subject add up to at most its limit divided by this. They are not recalled when the
/// limit is reached, and a client uses the last third of one while it asks for the next.
/// So the overshoot is at most 1/32 of the limit.
const LIMIT_TO_ALLOWANCE_RATIO: u64 = 43;
/// A subject's files are sampled after writes of its limit divided by this.
const LIMIT_TO_UNSAMPLED_RATIO: u64 = 32;

/// Replaces the measurement of a file that has become unreachable, so that its overwrites do not stay charged. It
/// is not used otherwise, because it can precede the write whose grant has prompted it.
#[derive(Clone, Copy)]
pub(crate) struct UsageSample {
    pub start: SampleStart,
    pub stored_bytes: u64,
}

/// The state of a file when its sample began.
#[derive(Clone, Copy)]
pub(crate) struct SampleStart {
    pub unmeasured_bytes: u64,
    measurement_number: u64,
}

#[derive(Default)]
struct WrittenFile {
    subjects: Vec<QuotaSubject>,
    /// The bytes and the time of each grant.
    allowances: BTreeMap<SessionId, (u64, BootTime)>,
    /// The granted writes and ended allowances since the last measurement. Overwrites make it too high.
    unmeasured_bytes: u64,
    /// The number of the last successful measurement.
    measurement_number: u64,
    /// Newer than that measurement.
    sample: Option<UsageSample>,
}

impl WrittenFile {
    fn get_unsampled_bytes(&self) -> u64 {
        self.unmeasured_bytes.saturating_sub(self.sample.map_or(0, |sample| sample.start.unmeasured_bytes))
    }

    fn sum_allowances(&self) -> u64 {
        self.allowances.values().map(|(bytes, _)| bytes).sum()
    }
}

/// The sums over the files of one subject.
#[derive(Default)]
struct SubjectTotals {
    files: BTreeSet<FileId>,
    allowance_count: u64,
    allowance_bytes: u64,
    unmeasured_bytes: u64,
    unsampled_bytes: u64,
}

/// Has each file from its first writable layout until it is sealed.
#[derive(Default)]
pub(crate) struct AllowanceTable {
    files: BTreeMap<FileId, WrittenFile>,
    subjects: BTreeMap<QuotaSubject, SubjectTotals>,
    /// The number of measurements that have begun.
    pub measurement_count: u64,
    /// The number of calls of [`Self::record_measurement`].
    pub measured_file_count: u64,
}

impl AllowanceTable {
    fn take_file(&mut self, file: FileId) -> WrittenFile {
        let written = self.files.remove(&file).unwrap_or_default();
        for subject in &written.subjects {
            let Some(totals) = self.subjects.get_mut(subject) else { continue };
            totals.files.remove(&file);
            totals.allowance_count -= written.allowances.len() as u64;
            totals.allowance_bytes -= written.sum_allowances();
            totals.unmeasured_bytes -= written.unmeasured_bytes;
            totals.unsampled_bytes -= written.get_unsampled_bytes();
            if totals.files.is_empty() {
                self.subjects.remove(subject);
            }
        }
        written
    }

    /// Adds `file` if it is missing.
    fn update_file<T>(&mut self, file: FileId, update: impl FnOnce(&mut WrittenFile) -> T) -> T {
        let mut written = self.take_file(file);
        let result = update(&mut written);
        for &subject in &written.subjects {
            let totals = self.subjects.entry(subject).or_default();
            totals.files.insert(file);
            totals.allowance_count += written.allowances.len() as u64;
            totals.allowance_bytes += written.sum_allowances();
            totals.unmeasured_bytes += written.unmeasured_bytes;
            totals.unsampled_bytes += written.get_unsampled_bytes();
        }
        self.files.insert(file, written);
        result
    }

    pub fn remove_file(&mut self, file: FileId) {
        self.take_file(file);
    }

    pub fn get_subjects(&self, file: FileId) -> Option<&[QuotaSubject]> {
        self.files.get(&file).map(|written| &written.subjects[..])
    }

    /// Returns whether `file` had other subjects, under which clients may hold allowances.
    pub fn set_subjects(&mut self, file: FileId, subjects: Vec<QuotaSubject>) -> bool {
        let is_changed = self.get_subjects(file).map(|previous| previous != subjects);
        if is_changed != Some(false) {
            self.update_file(file, |written| written.subjects = subjects);
        }
        is_changed == Some(true)
    }

    /// Counts the allowances of `file` as written if `has_ended` holds for their session and grant time.
    pub fn end_allowances(&mut self, file: FileId, has_ended: impl Fn(SessionId, BootTime) -> bool) {
        if self.files.get(&file).is_some_and(|written| !written.allowances.is_empty()) {
            self.update_file(file, |written| {
                let ended =
                    written.allowances.extract_if(.., |session, (_, time)| has_ended(*session, *time));
                written.unmeasured_bytes += ended.map(|(_, (bytes, _))| bytes).sum::<u64>();
            });
        }
    }

    /// Returns the new allowance, or `None` if the write may exceed one of `quotas`.
    pub fn grant_write(
        &mut self,
        request: &RequestAllowance,
        quotas: &[QuotaRecord],
        now: BootTime,
    ) -> Option<u64> {
        let mut allowance_bytes = request.allowance_bytes.unwrap_or(0);
        for quota in quotas {
            let (Some(limit), Some(totals)) = (quota.limit_bytes, self.subjects.get(&quota.subject)) else {
                continue;
            };
            let pending_bytes = totals.unmeasured_bytes + request.write_bytes;
            let free_bytes = limit.get().checked_sub(quota.usage.bytes.saturating_add(pending_bytes))?;
            let shared_bytes = free_bytes.min(limit.get() / LIMIT_TO_ALLOWANCE_RATIO);
            // Some bytes always stay free for the next writer.
            let share_bytes = shared_bytes / (totals.allowance_count + 2);
            allowance_bytes =
                allowance_bytes.min(share_bytes).min(shared_bytes.saturating_sub(totals.allowance_bytes) / 2);
        }
        self.update_file(request.file, |written| {
            written.unmeasured_bytes += request.write_bytes;
            if request.allowance_bytes.is_some() {
                // A delayed duplicate of a request must not hide the allowance that the client uses.
                let (bytes, time) = written.allowances.entry(request.session).or_default();
                (*bytes, *time) = (*bytes + allowance_bytes, now);
            }
        });
        Some(allowance_bytes)
    }

    /// Returns the files of `subjects`, or else all.
    pub fn list_files(&self, subjects: Option<&[QuotaSubject]>) -> BTreeSet<FileId> {
        let Some(subjects) = subjects else { return self.files.keys().copied().collect() };
        subjects
            .iter()
            .filter_map(|subject| self.subjects.get(subject))
            .flat_map(|totals| &totals.files)
            .copied()
            .collect()
    }

    pub fn needs_samples(&self, quota: &QuotaRecord) -> bool {
        let limit_and_totals = quota.limit_bytes.zip(self.subjects.get(&quota.subject));
        limit_and_totals
            .is_some_and(|(limit, totals)| totals.unsampled_bytes > limit.get() / LIMIT_TO_UNSAMPLED_RATIO)
    }

    /// Returns `None` if `file` has no writes since its last sample or measurement.
    pub fn begin_sample(&self, file: FileId) -> Option<SampleStart> {
        let written = self.files.get(&file).filter(|written| written.get_unsampled_bytes() > 0)?;
        Some(SampleStart {
            unmeasured_bytes: written.unmeasured_bytes,
            measurement_number: written.measurement_number,
        })
    }

    pub fn record_sample(&mut self, file: FileId, sample: UsageSample) {
        if self
            .files
            .get(&file)
            .is_some_and(|written| written.measurement_number == sample.start.measurement_number)
        {
            self.update_file(file, |written| written.sample = Some(sample));
        }
    }

    pub fn get_sample(&self, file: FileId) -> Option<UsageSample> {
        self.files.get(&file)?.sample
    }

    pub fn get_unmeasured_bytes(&self, file: FileId) -> u64 {
        self.files.get(&file).map_or(0, |written| written.unmeasured_bytes)
    }

    pub fn sum_unmeasured_bytes(&self, subject: QuotaSubject) -> u64 {
        self.subjects.get(&subject).map_or(0, |totals| totals.unmeasured_bytes)
    }

    /// Returns whether `file` has a measurement that began after `measurement_count` was read.
    pub fn is_measured_since(&self, file: FileId, measurement_count: u64) -> bool {
        self.files.get(&file).is_some_and(|written| written.measurement_number > measurement_count)
    }

    /// Ends the latest measurement, at whose start `file` had `unmeasured_bytes`.
    pub fn record_measurement(&mut self, file: FileId, unmeasured_bytes: u64) {
        let number = self.measurement_count;
        self.measured_file_count += 1;
        if self.files.contains_key(&file) {
            self.update_file(file, |written| {
                written.unmeasured_bytes = written.unmeasured_bytes.saturating_sub(unmeasured_bytes);
                (written.measurement_number, written.sample) = (number, None);
            });
        }
    }
}
