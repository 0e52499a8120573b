//! Damages an archive copy, and checks that no release leaves it as the file's only one.

use std::time::Duration;

use bytes::Bytes;
use stripefs_client::{Error, FileId};
use stripefs_layout::KIB;
use stripefs_protocol::metadata::{ArchiveAction, Residency};

use crate::Violation;
use crate::administration::Administrator;

/// No client may use `file` meanwhile. Its copy is intact again afterwards.
pub(crate) async fn check_damaged_release(
    administrator: &mut Administrator<'_>,
    file: FileId,
) -> Result<(), Violation> {
    match release_damaged_copy(administrator, file).await {
        Ok(None) => Ok(()),
        Ok(Some(key)) => Err(Violation::DamagedRelease(format!("file {file}, archive object {key}"))),
        Err(error) => Err(Violation::UnexpectedError(format!("the release of a damaged copy: {error:?}"))),
    }
}

async fn run_action(
    administrator: &mut Administrator<'_>,
    file: FileId,
    action: ArchiveAction,
) -> Result<(), Error> {
    administrator.queue_archive_action(file, action).await?;
    administrator.wait_for_migrations().await
}

/// Returns the key of the damaged object if the file was released all the same.
async fn release_damaged_copy(
    administrator: &mut Administrator<'_>,
    file: FileId,
) -> Result<Option<String>, Error> {
    let (cluster, client) = (&administrator.workload.cluster, administrator.client);
    let random = cluster.get_random();
    run_action(administrator, file, ArchiveAction::Archive).await?;
    if random.draw_bool(0.3) {
        run_action(administrator, file, ArchiveAction::Release).await?;
        client.start_restore(file, Some(64 * KIB)).await?;
        cluster.executor.sleep(Duration::from_millis(random.draw_number(0..2000))).await;
    }
    let state = client.get_archive_state(file).await?;
    let Some(copy) = state.copy.filter(|copy| !copy.is_dirty && state.residency != Residency::Released)
    else {
        return Ok(None);
    };
    let directory = copy.id.to_string();
    let (key, original) = cluster.tier.with_objects(|objects| {
        // An update of the manifest holds nothing that a read needs.
        let keys = objects
            .keys()
            .filter(|key| key.split('/').nth(2) == Some(&directory) && !key.ends_with("/update"));
        let key = random.choose_item(&keys.cloned().collect::<Vec<_>>()).clone();
        let original = objects.remove(&key).expect("the key was listed");
        let (mut damaged, index) = (original.to_vec(), random.draw_number(0..original.len()));
        match random.draw_number(0..8) {
            0 => return (key, original),
            1 => damaged.truncate(index),
            _ => damaged[index] ^= 1 << random.draw_number(0..8),
        }
        objects.insert(key.clone(), Bytes::from(damaged));
        (key, original)
    });
    run_action(administrator, file, ArchiveAction::Release).await?;
    let state = client.get_archive_state(file).await?;
    cluster.recorder.count_event("release", format_args!("Damaged"));
    // A discarded copy is being deleted.
    if state.copy.is_some() || state.residency != Residency::Online {
        cluster.tier.with_objects(|objects| objects.insert(key.clone(), original));
    }
    Ok((state.residency == Residency::Released).then_some(key))
}
