//! Ends the moves of a migration's shards, with its swap or its abort.

use stripefs_protocol::defect::CodingDefect;
use stripefs_protocol::metadata::ServerState;

use crate::command::shard::{begin_sync, load_unchanged_target};
use crate::error::{UpdateError, check_condition};
use crate::record::{FileUpdate, Movement, SyncReason, TargetMembership};

/// Drops the sources of the running migration's shards. The caller raises the generation.
pub(super) fn swap_shards(update: &mut FileUpdate) -> Result<(), UpdateError> {
    check_condition(
        !update.record.is_copying_shards() && !update.record.is_aborting(),
        "a shard is not synced",
    )?;
    for (_, shard) in update.record.list_live_shards().filter(|(_, shard)| shard.movement.is_some()) {
        load_unchanged_target(update, shard.location.target, shard.epoch)?;
    }
    for shard in update.record.list_shards_mut().filter(|shard| shard.movement.is_some()) {
        (shard.movement, shard.sources) = (None, Vec::new());
    }
    Ok(())
}

/// Starts the reverse moves of an aborted migration, because newer fragments exist only at its destinations. A shard
/// whose origin takes no data continues forward by itself.
pub(super) fn return_shards(update: &mut FileUpdate) -> Result<(), UpdateError> {
    let moves: Vec<_> =
        update.record.list_moving_shards().map(|(shard, origin)| (shard.id, origin)).collect();
    for (id, origin) in moves {
        let TargetMembership { target, server } = TargetMembership::load(update.transaction, origin.target)?;
        let shard = begin_sync(update, id, SyncReason::Move)?;
        shard.movement = None;
        if !target.is_lost && server.state == ServerState::Active {
            shard.set_location(origin);
            shard.movement = Some(Movement::Back);
            if CodingDefect::AbortWithoutReturn.is_injected() {
                shard.sources.clear();
            }
        }
    }
    Ok(())
}
