//! Changes a file's copy count. Its reconciler then adds or drops replicas as it does after a failure.

use std::collections::BTreeSet;

use stripefs_consensus::{Transaction, View};
use stripefs_layout::Coding;
use stripefs_protocol::metadata::{MetadataError, ServerState, SetCopyCount};

use crate::UpdateError;
use crate::record::FileUpdate;
use crate::record::tables::SERVERS;

/// Refuses a `copy_count` that the active servers of `pool` could not place.
pub fn check_copy_count(view: &dyn View, copy_count: u8, pool: Option<&String>) -> Result<(), UpdateError> {
    let servers = SERVERS.scan_rows(view, &(), None, usize::MAX)?.into_iter().map(|(_, server)| server);
    let usable = servers.filter(|server| {
        server.state == ServerState::Active && (pool.is_none() || pool == server.pool.as_ref())
    });
    let domain_count = usable.map(|server| server.failure_domain).collect::<BTreeSet<_>>().len();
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
        check_copy_count(update.transaction, copy_count, update.record.get_placement().pool.as_ref())?;
    }
    update.record.set_striping(striping);
    update.record.revision += 1;
    Ok(update.store_record()?)
}
