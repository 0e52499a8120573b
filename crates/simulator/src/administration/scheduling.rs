//! The administrator's commands that pause migrations, rebalance, and change and compare copies.

use std::sync::atomic::Ordering::Relaxed;

use stripefs_client::{Error, FileId, StripingReport};
use stripefs_protocol::metadata::{
    CancelRebalance, Discrepancy, JobSubject, MetadataError, PauseMigrations, PlanRebalance, SetCopyCount,
    SetJobLimits, StartRebalance, VerifyReplica,
};
use stripefs_protocol::verification::{CodewordDefect, VerificationDepth, VerifyCodewords};

use crate::Violation;
use crate::administration::Administrator;

#[derive(Clone, Copy, Debug)]
enum Command {
    PauseOne,
    PauseAll,
    Rebalance,
    RebalanceAndCancel,
    ChangeCopyCount,
    VerifyCopies,
    VerifyFragments,
    LimitJob,
}

impl Administrator<'_> {
    pub async fn run_scheduling_command(&mut self) -> Result<(), Error> {
        use Command::*;
        let (cluster, administration) = (&self.workload.cluster, self.client.get_administration());
        let command = *cluster.get_random().choose_item(&[
            PauseOne,
            PauseAll,
            Rebalance,
            RebalanceAndCancel,
            ChangeCopyCount,
            VerifyCopies,
            VerifyFragments,
            LimitJob,
        ]);
        tracing::info!("command {command:?}");
        cluster.recorder.count_event("command", command);
        let file = self.workload.choose_file();
        match command {
            PauseOne | PauseAll => {
                let Some(migration) = self.start_migration(file.id).await? else { return Ok(()) };
                for (is_paused, max_delay) in [(true, 300.0), (false, 5000.0)] {
                    cluster.sleep_randomly(0.1..max_delay).await;
                    let ids = matches!(command, PauseOne).then(|| vec![migration]);
                    administration.call_with_id(|id| PauseMigrations { id, ids, is_paused }).await?;
                }
            }
            Rebalance | RebalanceAndCancel => {
                let status = administration
                    .call(StartRebalance(PlanRebalance { pool: None, threshold_percent: 0 }))
                    .await?;
                if matches!(command, RebalanceAndCancel) {
                    cluster.sleep_randomly(1.0..1000.0).await;
                    administration.call(CancelRebalance { number: status.number }).await?;
                }
            }
            // Drains and faults need spare servers, as for a file that is created with three copies.
            ChangeCopyCount if cluster.storage_count > 4 => {
                let Some(record) = cluster.list_file_records().remove(&file.id) else { return Ok(()) };
                let (old_copy_count, min_copy_count) =
                    (record.get_copy_count(), cluster.max_lost_disk_count + 1);
                let copy_count = min_copy_count + u8::from(old_copy_count == min_copy_count);
                match administration
                    .call_with_id(|id| SetCopyCount { id, file: file.id, old_copy_count, copy_count })
                    .await
                {
                    Ok(()) => file.copy_counts.lock().requested = copy_count,
                    Err(Error::Metadata(MetadataError::InvalidRequest(reason)))
                        if ["failure domains", "erasure-coded", "has changed"]
                            .iter()
                            .any(|cause| reason.contains(cause)) => {}
                    Err(error) => return Err(error),
                }
            }
            // The time that a limit adds to a call would count as a stall, so these add little.
            LimitJob => {
                let subject = *cluster.get_random().choose_item(&[JobSubject::Job(1), JobSubject::User(0)]);
                let weight = Some(*cluster.get_random().choose_item(&[0, 50, 200]));
                for rates in [[Some(256 << 20), Some(2000)], [Some(0); 2]] {
                    administration.call_with_id(|id| SetJobLimits { id, subject, weight, rates }).await?;
                    cluster.sleep_randomly(1.0..3000.0).await;
                }
            }
            ChangeCopyCount => {}
            VerifyFragments => self.verify_codewords(file.id).await?,
            VerifyCopies => {
                let StripingReport::File { objects, .. } = self.client.get_striping(file.id).await? else {
                    return Ok(());
                };
                for object in &objects {
                    for replica in &object.replicas {
                        let request = VerifyReplica {
                            file: file.id,
                            object: object.object,
                            replica: replica.location.replica,
                            offset: 0,
                        };
                        let Some(comparison) = administration.call(request).await? else { continue };
                        cluster.recorder.count_event(
                            "comparison",
                            format_args!("skipped={}", comparison.skipped_bytes > 0),
                        );
                        if let Some(Discrepancy::Different(range)) = comparison.discrepancy {
                            let reason = format!("bytes {range:?} of {replica:?} differ from the primary's");
                            return Err(Error::Metadata(MetadataError::InvalidRequest(reason)));
                        }
                    }
                }
            }
        }
        Ok(())
    }

    /// Requires that `fsck` and `mirror verify` report no false finding beside overwrites, frees and moves.
    async fn verify_codewords(&self, file: FileId) -> Result<(), Error> {
        let (cluster, administration) = (&self.workload.cluster, self.client.get_administration());
        let StripingReport::File { objects, .. } = self.client.get_striping(file).await? else {
            return Ok(());
        };
        let depth =
            *cluster.get_random().choose_item(&[VerificationDepth::Existence, VerificationDepth::Content]);
        for object in objects {
            let request = VerifyCodewords { file, object: object.object, offset: 0, depth };
            let Some(check) = administration.call(request).await? else { continue };
            cluster.recorder.count_event("verified codewords", check.checked_bytes > 0);
            let is_false = |defect: &CodewordDefect| match defect {
                CodewordDefect::MissingFragment(_) | CodewordDefect::Undecodable
                    if cluster.hidden_disk_count.load(Relaxed) > 0 =>
                {
                    false
                }
                CodewordDefect::MissingFragment(_) => cluster.lost_disk_count.load(Relaxed) == 0,
                CodewordDefect::WrongParity | CodewordDefect::Undecodable => true,
                CodewordDefect::UnreachableShard(_) | CodewordDefect::Unavailable => false,
            };
            if let Some((range, defect)) = check.defects.iter().find(|(_, defect)| is_false(defect)) {
                let finding = format!("a verification of bytes {range:?} of file {file} finds that {defect}");
                cluster.recorder.report_violation(Violation::WrongStatus(finding));
            }
        }
        Ok(())
    }
}
