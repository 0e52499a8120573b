//! Runs a purge policy during the faults.

use std::sync::atomic::Ordering::Relaxed;

use stripefs_client::{AttributeChanges, Attributes, Client, Error, FileError, FileId, NewFile, TrashQuery};
use stripefs_protocol::metadata::{AddPolicy, PolicyAction, PolicyRule, RemovePolicy};

use crate::Violation;
use crate::workload::{ROOT_USER, Workload};

const NAME: &str = "purged";
const AGE_SECONDS: u32 = 4;

fn allow_purge<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(Error::File(FileError::NotFound | FileError::StaleHandle)) => Ok(None),
        result => result.map(Some),
    }
}

/// Changes one file at intervals around the rule's age, which must protect it for that age each time.
/// `client` must wait forever.
pub(crate) async fn check_purge(workload: &Workload, client: &Client) -> Result<(), Violation> {
    let result = run_rule(workload, client).await;
    result.map_err(|error| Violation::UnexpectedError(format!("a call beside a purge: {error:?}")))
}

async fn run_rule(workload: &Workload, client: &Client) -> Result<(), Error> {
    let (cluster, administration) = (&workload.cluster, client.get_administration());
    let directory =
        client.create_entry(&ROOT_USER, FileId::ROOT, NAME.as_bytes(), 0o755, NewFile::Directory).await?.file;
    let create_file =
        |name| client.create_entry(&ROOT_USER, directory, name, 0o644, NewFile::Regular { striping: None });
    let rule = PolicyRule {
        directory,
        action: PolicyAction::Purge,
        age_seconds: AGE_SECONDS,
        interval_seconds: 1,
        uid: None,
        size: None,
        name_pattern: None,
        pool: None,
    };
    administration.call_with_id(|id| AddPolicy { id, name: NAME.into(), rule }).await?;
    while !workload.is_stopping.load(Relaxed) {
        let Attributes { file, mut change_time, .. } = create_file(b"changed").await?;
        while !workload.is_stopping.load(Relaxed) {
            cluster.sleep_randomly(500.0..12_000.0).await;
            let changes = AttributeChanges { mode: Some(0o600), ..Default::default() };
            let result = allow_purge(client.set_attributes(&ROOT_USER, file, changes, false).await)?;
            if let Some(attributes) = result.filter(|attributes| attributes.link_count > 0) {
                change_time = attributes.change_time;
                continue;
            }
            let entries = client.list_trash(&ROOT_USER, directory, TrashQuery::default()).await?.entries;
            for entry in entries.iter().filter(|entry| entry.file == file) {
                cluster.recorder.count_event("purge", format_args!("Checked"));
                // A step of the clock during a run can put the removal before the change.
                let age_seconds = entry.removal_time.seconds - change_time.seconds;
                if (0..AGE_SECONDS.into()).contains(&age_seconds) {
                    let description = format!("file {file} was changed {age_seconds} s before");
                    cluster.recorder.report_violation(Violation::WrongPurge(description));
                }
            }
            break;
        }
    }
    administration.call_with_id(|id| RemovePolicy { id, name: NAME.into() }).await?;
    allow_purge(client.unlink_file(&ROOT_USER, directory, b"changed").await)?;
    client.remove_directory(&ROOT_USER, FileId::ROOT, NAME.as_bytes()).await
}
