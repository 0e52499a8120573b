//! What a rebalance has planned, and what it has yet to plan.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stripefs_layout::{ReplicaId, TargetId};
use stripefs_protocol::metadata::TargetPlan;

/// One replica's move in a rebalance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlannedMove {
    pub source: ReplicaId,
    pub destination: TargetId,
    pub stored_bytes: u64,
}

pub fn scale_bytes(bytes: u64, numerator: u64, denominator: u64) -> u64 {
    (u128::from(bytes) * u128::from(numerator) / u128::from(denominator.max(1)))
        .try_into()
        .unwrap_or(u64::MAX)
}

/// Selects a target's replicas at even distances, so that old and new data move alike and each striped file
/// spreads over the old and the new servers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    /// The last replica that was considered.
    pub cursor: Option<ReplicaId>,
    excess_bytes: u64,
    /// Zero if all of the excess must leave.
    stored_bytes: u64,
    /// The excess of the replicas up to the cursor, less the bytes that were selected.
    credit_bytes: i64,
    selected_bytes: u64,
}

impl Source {
    /// Selects the first replicas that can move, until they have at least `excess_bytes`.
    pub fn from_missing_bytes(excess_bytes: u64) -> Self {
        Self { cursor: None, excess_bytes, stored_bytes: 0, credit_bytes: 0, selected_bytes: 0 }
    }

    /// Moves the cursor to `replica`, and returns whether its move would bring the target closer to its share.
    pub fn consider_replica(&mut self, replica: ReplicaId, stored_bytes: u64) -> bool {
        self.cursor = Some(replica);
        if self.stored_bytes == 0 {
            return stored_bytes > 0 && self.selected_bytes < self.excess_bytes;
        }
        let credit_bytes = scale_bytes(stored_bytes, self.excess_bytes, self.stored_bytes);
        self.credit_bytes = self.credit_bytes.saturating_add_unsigned(credit_bytes);
        stored_bytes > 0
            && i128::from(self.credit_bytes) * 2 >= stored_bytes.into()
            && self.excess_bytes.saturating_sub(self.selected_bytes) > stored_bytes / 2
    }

    pub fn select_replica(&mut self, stored_bytes: u64) {
        self.credit_bytes = self.credit_bytes.saturating_sub_unsigned(stored_bytes);
        self.selected_bytes = self.selected_bytes.saturating_add(stored_bytes);
    }
}

/// What a rebalance has yet to plan. It counts planned bytes itself, because reported usage lags behind.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quotas {
    /// The targets whose replicas have not all been considered.
    pub sources: BTreeMap<TargetId, Source>,
    /// The bytes that each target may still take.
    pub destinations: BTreeMap<TargetId, u64>,
}

impl Quotas {
    pub fn new(plans: &[TargetPlan]) -> Self {
        let mut quotas = Self::default();
        for &TargetPlan { target, stored_bytes, planned_bytes, .. } in plans {
            if planned_bytes > stored_bytes {
                quotas.destinations.insert(target, planned_bytes - stored_bytes);
            } else if planned_bytes < stored_bytes {
                let excess_bytes = stored_bytes - planned_bytes;
                let source =
                    Source { cursor: None, excess_bytes, stored_bytes, credit_bytes: 0, selected_bytes: 0 };
                quotas.sources.insert(target, source);
            }
        }
        quotas
    }

    pub fn get_excess_bytes(&self) -> u64 {
        self.sources.values().fold(0, |sum, source| sum.saturating_add(source.excess_bytes))
    }
}
