//! Sets and reports quotas, and decides whether a client may write.

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_consensus::View;
use stripefs_layout::{BootTime, FileId};
use stripefs_protocol::metadata::*;
use tokio::sync::Notify;

use super::{Leader, MAX_WAIT};
use crate::failure::Result;
use crate::quota::{self, AllowanceTable, QuotaRecord};
use crate::state::Change;

const DECISION_POLL_INTERVAL: Duration = Duration::from_millis(5);

pub(super) struct Quotas {
    pub table: Mutex<AllowanceTable>,
    revision: Mutex<QuotaRevision>,
    /// Set while the table may lack unsealed files. Decisions wait for their survey until this time.
    pub survey_deadline: Mutex<Option<BootTime>>,
    /// Orders the measurements, so that an older one never replaces a newer one.
    pub measurement_lock: tokio::sync::Mutex<()>,
    pub limits_changed: Notify,
    pub unsampled_subjects: Mutex<BTreeSet<QuotaSubject>>,
    pub samples_requested: Notify,
}

impl Quotas {
    pub fn new(leader_term: u64, has_limits: bool, now: BootTime) -> Self {
        Self {
            table: Mutex::default(),
            revision: Mutex::new(QuotaRevision { leader_term, number: 0, has_limits }),
            survey_deadline: Mutex::new(has_limits.then_some(now + MAX_WAIT)),
            measurement_lock: Default::default(),
            limits_changed: Notify::new(),
            unsampled_subjects: Mutex::default(),
            samples_requested: Notify::new(),
        }
    }

    pub fn get_revision(&self) -> QuotaRevision {
        *self.revision.lock()
    }

    /// Adds `file` to the table. If its subjects have changed, all allowances become invalid.
    pub fn track_file(&self, file: FileId, subjects: Vec<QuotaSubject>) {
        if self.table.lock().set_subjects(file, subjects) {
            self.revision.lock().number += 1;
        }
    }
}

pub(super) fn exceeds_limit(quota: &QuotaRecord, freed_bytes: u64, write_bytes: u64) -> bool {
    let bytes = quota.usage.bytes.saturating_sub(freed_bytes).saturating_add(write_bytes);
    quota.limit_bytes.is_some_and(|limit| bytes > limit.get())
}

impl Leader {
    pub async fn set_quota(&self, request: SetQuota) -> Result<()> {
        self.commit_change::<()>(Change::SetQuota(request)).await?;
        *self.quotas.survey_deadline.lock() = Some(self.runtime.get_boot_time() + MAX_WAIT);
        self.quotas.limits_changed.notify_one();
        // Reading under the lock keeps the order of concurrent changes.
        let mut revision = self.quotas.revision.lock();
        revision.number += 1;
        revision.has_limits = quota::has_limits(&*self.store.get_view())?;
        Ok(())
    }

    pub async fn report_quotas(&self, subjects: Option<Vec<QuotaSubject>>) -> Result<QuotaReport> {
        self.wait_for_survey().await;
        let files = self.quotas.table.lock().list_files(subjects.as_deref());
        self.measure_files(files).await?;
        let is_surveying = self.quotas.survey_deadline.lock().is_some();
        let report = self.read_applied_state(move |view| quota::build_report(view, subjects)).await?;
        Ok(QuotaReport { is_counting: report.is_counting || is_surveying, ..report })
    }

    pub async fn get_quotas(&self, GetQuotas { user, file }: GetQuotas) -> Result<QuotaReport> {
        let list_subjects = move |view: &dyn View| {
            let mut subjects = quota::list_trees(view, file)?;
            let groups = BTreeSet::from_iter(user.supplementary_groups.into_iter().chain([user.gid]));
            for subject in
                [QuotaSubject::User(user.uid)].into_iter().chain(groups.into_iter().map(QuotaSubject::Group))
            {
                subjects.extend(QuotaRecord::load_record(view, subject)?.has_limit().then_some(subject));
            }
            Ok(subjects)
        };
        let subjects = self.run_with_confirmation(self.read_applied_state(list_subjects)).await?;
        self.report_quotas(Some(subjects)).await
    }

    async fn wait_for_survey(&self) {
        let get_deadline = || *self.quotas.survey_deadline.lock();
        while get_deadline().is_some_and(|deadline| self.runtime.get_boot_time() < deadline) {
            self.runtime.sleep(DECISION_POLL_INTERVAL).await;
        }
    }

    /// Tracks `file`, and returns those of its quotas that limit bytes.
    pub async fn load_byte_quotas(&self, file: FileId) -> Result<Vec<QuotaRecord>> {
        let read = move |view: &dyn View| {
            let subjects = quota::list_subjects(view, file)?.into_iter();
            subjects.map(|subject| Ok(QuotaRecord::load_record(view, subject)?)).collect()
        };
        let mut quotas: Vec<QuotaRecord> = self.read_applied_rows(read).await?;
        self.quotas.track_file(file, quotas.iter().map(|quota| quota.subject).collect());
        quotas.retain(|quota| quota.limit_bytes.is_some());
        Ok(quotas)
    }

    /// Grants by an upper bound of the usage, and refuses only by a measurement.
    pub async fn request_allowance(&self, request: RequestAllowance) -> Result<QuotaDecision> {
        let RequestAllowance { session, file, write_bytes, .. } = request;
        // A deposed leader does not know what its successor has granted.
        self.confirm_term().await?;
        self.check_session(session).await?;
        self.wait_for_survey().await;
        if request.allowance_bytes.is_some() {
            self.quotas.table.lock().end_allowances(file, |holder, _| holder == session);
        }
        let (deadline, mut has_measured_all) = (self.runtime.get_boot_time() + MAX_WAIT, false);
        let mut held_files: Option<Vec<FileId>> = None;
        loop {
            // A measurement moves bytes from the table to the rows, so rows from before its end would omit them.
            let version = self.quotas.table.lock().measured_file_count;
            let quotas = self.load_byte_quotas(file).await?;
            if quotas.is_empty() {
                return Ok(QuotaDecision::Granted { allowance_bytes: u64::MAX });
            }
            let is_exceeded = quotas.iter().any(|quota| exceeds_limit(quota, 0, write_bytes));
            let subjects = Vec::from_iter(quotas.iter().map(|quota| quota.subject));
            let files = {
                let mut table = self.quotas.table.lock();
                if table.measured_file_count != version {
                    continue;
                } else if let Some(allowance_bytes) =
                    table.grant_write(&request, &quotas, self.runtime.get_boot_time())
                {
                    for quota in quotas.iter().filter(|quota| table.needs_samples(quota)) {
                        self.quotas.unsampled_subjects.lock().insert(quota.subject);
                        self.quotas.samples_requested.notify_one();
                    }
                    return Ok(QuotaDecision::Granted { allowance_bytes });
                }
                let mut files = table.list_files(Some(&subjects));
                // A truncate or a punch may have shrunk a file without new writes.
                files.retain(|&file| is_exceeded || table.get_unmeasured_bytes(file) > 0);
                files
            };
            if is_exceeded && has_measured_all {
                // The written file stays open, even if it is unlinked.
                let mut open_files = held_files.clone().unwrap_or_default();
                open_files.extend((!open_files.contains(&file)).then_some(file));
                let freed_bytes = self.count_pending_frees(&quotas, open_files).await?;
                if quotas
                    .iter()
                    .zip(freed_bytes)
                    .any(|(quota, freed_bytes)| exceeds_limit(quota, freed_bytes, write_bytes))
                {
                    return Ok(QuotaDecision::Exceeded);
                } else if self.discharge_closed_orphans(subjects.clone()).await? {
                    continue;
                } else if held_files.is_some() {
                    return Ok(QuotaDecision::AwaitingDeletion);
                }
                held_files = Some(self.list_held_files(subjects, None).await?);
                continue;
            } else if !is_exceeded && self.runtime.get_boot_time() >= deadline {
                if request.may_overwrite {
                    return Ok(QuotaDecision::AwaitingMeasurement);
                }
                let reason = format!("cannot measure the files that share a quota with file {file}");
                return Err(MetadataError::Unavailable(reason).into());
            }
            if !self.measure_files(files).await? {
                self.runtime.sleep(DECISION_POLL_INTERVAL).await;
            }
            has_measured_all |= is_exceeded;
        }
    }
}
