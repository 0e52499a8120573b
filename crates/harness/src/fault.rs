//! The record of injected faults: one JSON object per line.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// Stalls are reported per kind.
    pub kind: String,
    #[serde(default)]
    pub target: String,
    /// Unix times in seconds. `end` is when the fault was undone.
    pub start: f64,
    pub end: f64,
    /// More than a single failure, or a failure of the client itself: calls may wait until `end`.
    #[serde(default)]
    pub is_outage: bool,
    /// All copies of some data may be unreadable: calls may fail with `EIO` until `end`.
    #[serde(default)]
    pub hides_data: bool,
    /// The indices of the mounts for which alone this is an outage.
    #[serde(default)]
    pub paused_mounts: Vec<usize>,
    /// The indices of the mounts whose supervisor and worker were both stopped for longer than a page lease.
    #[serde(default)]
    pub stopped_mounts: Vec<usize>,
    /// The indices of the mounts whose supervisor was killed: their calls may fail.
    #[serde(default)]
    pub killed_mounts: Vec<usize>,
    /// The indices of the mounts that lost their session, and with it their locks and their unlinked files.
    #[serde(default)]
    pub expired_mounts: Vec<usize>,
}

/// Returns the faults in the order of their start.
pub fn load_faults(path: &Path) -> Result<Vec<Fault>> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read faults {path:?}"))?;
    let faults = serde_json::Deserializer::from_str(&text).into_iter().collect::<Result<Vec<Fault>, _>>();
    let mut faults = faults.with_context(|| format!("invalid fault in {path:?}"))?;
    faults.sort_by(|left, right| left.start.total_cmp(&right.start));
    Ok(faults)
}
