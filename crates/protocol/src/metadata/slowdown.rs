//! How much a migration may slow down the writers of its file.

use std::fmt;

use serde::{Deserialize, Serialize};
use stripefs_layout::{MigrationId, ServerId};

/// The percentage of a file's write rate that its migration may take away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub struct SlowdownBudget(u8);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the slowdown budget is {0}%; expected at most 100")]
pub struct SlowdownBudgetError(u8);

impl SlowdownBudget {
    /// Forces completion: the migration never backs off.
    pub const UNLIMITED: Self = Self(100);

    pub fn is_unlimited(self) -> bool {
        self == Self::UNLIMITED
    }

    pub fn get_fraction(self) -> f64 {
        f64::from(self.0) / 100.0
    }
}

impl Default for SlowdownBudget {
    fn default() -> Self {
        Self(20)
    }
}

impl TryFrom<u8> for SlowdownBudget {
    type Error = SlowdownBudgetError;

    fn try_from(percent: u8) -> Result<Self, Self::Error> {
        if percent <= 100 { Ok(Self(percent)) } else { Err(SlowdownBudgetError(percent)) }
    }
}

impl From<SlowdownBudget> for u8 {
    fn from(budget: SlowdownBudget) -> Self {
        budget.0
    }
}

impl fmt::Display for SlowdownBudget {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}%", self.0)
    }
}

/// Has no effect on a migration that has ended, or on a server that is not draining.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetSlowdownBudget {
    pub migrations: Vec<MigrationId>,
    /// The budget covers every move off these servers, until their drain is cancelled.
    pub servers: Vec<ServerId>,
    pub budget: SlowdownBudget,
}
