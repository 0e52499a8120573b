//! The version of the formats and of the behaviour that a cluster has committed to.

use std::fmt;

use serde::{Deserialize, Serialize};

/// No node sends or stores anything newer than the committed version, and no command applies differently until it
/// rises. `docs/internals/upgrades.md` has the rules.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClusterVersion(pub u8);

impl ClusterVersion {
    /// The version of the previous release, whose nodes can share a cluster with this build.
    pub const PREVIOUS: Self = Self(5);
    pub const CURRENT: Self = Self(6);
    /// The version of a node that reports none.
    pub const UNREPORTED: Self = Self(4);

    /// The gate of everything that the previous release lacks. The next release deletes what runs while it is closed.
    pub fn is_current(self) -> bool {
        self >= Self::CURRENT
    }
}

/// What a node assumes until it has learned the committed version.
impl Default for ClusterVersion {
    fn default() -> Self {
        Self::PREVIOUS
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
