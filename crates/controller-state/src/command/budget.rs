//! Sets the slowdown budget of migrations and drains.

use stripefs_consensus::Transaction;
use stripefs_protocol::metadata::{MetadataError, ServerState, SetSlowdownBudget};

use super::membership::store_membership_change;
use crate::UpdateError;
use crate::migration::update_intent;
use crate::record::tables::{Counters, SERVERS};

pub fn set_slowdown_budget(
    transaction: &mut dyn Transaction,
    request: &SetSlowdownBudget,
) -> Result<(), UpdateError> {
    for &id in &request.migrations {
        update_intent(transaction, id, |intent| intent.slowdown_budget = Some(request.budget))?;
    }
    for id in &request.servers {
        let mut server = SERVERS.get_row(transaction, id)?.ok_or(MetadataError::UnknownServer(*id))?;
        server.drain_budget = (server.state == ServerState::Draining).then_some(request.budget);
        SERVERS.put_row(transaction, id, &server);
    }
    if !request.servers.is_empty() {
        let counters = Counters::load(transaction)?;
        store_membership_change(transaction, counters);
    }
    Ok(())
}
