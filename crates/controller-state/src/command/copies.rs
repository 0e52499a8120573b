//! Changes a file's copy count. Its reconciler then adds or drops replicas as it does after a failure.

use std::collections::BTreeSet;

use stripefs_consensus::{Transaction, View};
use stripefs_layout::{Coding, DEFAULT_COPY_COUNT, Placement, ServerId, Striping};
use stripefs_protocol::metadata::{MetadataError, ServerState, SetCopyCount};

use super::manifests::queue_manifest_update;
use crate::UpdateError;
use crate::record::FileUpdate;
use crate::record::tables::SERVERS;

/// Refuses a code or a copy count that the active servers of the striping's placement could not hold. The default
/// copy count is always accepted: a new cluster may not have its servers yet.
pub fn check_domain_count(view: &dyn View, striping: &Striping) -> Result<(), UpdateError> {
    let Placement { pool, servers, .. } = &striping.placement;
    if let Coding::Fixed(geometry) = striping.coding {
        let (required_count, domain_count) =
            (geometry.get_fragment_count(), count_domains(view, pool, servers)?);
        if domain_count < required_count {
            let reason = format!(
                "code {geometry} needs {required_count} failure domains, and the file may use {domain_count}"
            );
            return Err(MetadataError::InvalidRequest(reason).into());
        }
    }
    if striping.copy_count > DEFAULT_COPY_COUNT {
        check_copy_count(view, striping.copy_count, pool)?;
    }
    Ok(())
}

/// An empty `listed` admits every server of `pool`.
fn count_domains(view: &dyn View, pool: &Option<String>, listed: &[ServerId]) -> Result<usize, UpdateError> {
    let servers = SERVERS.scan_rows(view, &(), None, usize::MAX)?.into_iter().filter(|(id, server)| {
        server.state == ServerState::Active
            && (pool.is_none() || *pool == server.pool)
            && (listed.is_empty() || listed.contains(id))
    });
    Ok(servers.map(|(_, server)| server.failure_domain).collect::<BTreeSet<_>>().len())
}

fn check_copy_count(view: &dyn View, copy_count: u8, pool: &Option<String>) -> Result<(), UpdateError> {
    let domain_count = count_domains(view, pool, &[])?;
    if domain_count < copy_count.into() {
        let reason =
            format!("{copy_count} copies need as many failure domains, and the file may use {domain_count}");
        return Err(MetadataError::InvalidRequest(reason).into());
    }
    Ok(())
}

pub fn set_copy_count(transaction: &mut dyn Transaction, request: &SetCopyCount) -> Result<(), UpdateError> {
    let &SetCopyCount { file, old_copy_count, copy_count, .. } = request;
    let mut update = FileUpdate::load(transaction, file)?;
    let mut striping = update.record.get_striping().into_owned();
    let current_count = update.record.get_copy_count();
    if matches!(striping.coding, Coding::Fixed(_)) || !update.record.striping.groups.is_empty() {
        let reason = "the file is erasure-coded; `migrate -N` or `migrate --data-count --parity-count` changes its redundancy";
        return Err(MetadataError::InvalidRequest(reason.into()).into());
    }
    // The code of later large writes could survive fewer failures than the requested copies.
    if update.record.striping.geometry.is_some() {
        striping.coding = Coding::Disabled;
        update.record.set_geometry(None);
    }
    striping.copy_count = copy_count;
    striping.validate()?;
    if current_count != old_copy_count {
        let reason = format!("the copy count has changed from {old_copy_count} to {current_count}");
        return Err(MetadataError::InvalidRequest(reason).into());
    }
    if copy_count > current_count {
        let pool = update.record.get_placement().pool;
        // The files of a retired pool use all servers. The commands of earlier versions refused them.
        let is_retired = crate::get_cluster_version(update.transaction)?
            >= stripefs_layout::ClusterVersion(4)
            && count_domains(update.transaction, &pool, &[])? == 0;
        check_copy_count(update.transaction, copy_count, &pool.filter(|_| !is_retired))?;
    }
    update.record.set_striping(striping);
    update.record.striping.frozen_copy_count = None;
    update.record.revision += 1;
    if queue_manifest_update(update.transaction, file, false)? {
        // Only the generation orders a manifest's label against a backup.
        update.record.start_barrier(None, false);
    }
    update.store_record()
}
