//! Identifies states that differ only by the numbering of their versions.
//!
//! `CacheState` only compares versions, and increments the highest. Updates can repeat for as long as a step is
//! delayed, so there would be no end of states otherwise.

use std::hash::{DefaultHasher, Hash, Hasher};

use super::super::Version;

/// Nothing else in a state has 128 bits, so [`VersionRanker`] can tell a version by that.
impl Hash for Version {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write_u128(self.0.into());
    }
}

/// Hashes the rank of each version in place of its value.
struct VersionRanker {
    bytes: Vec<u8>,
    versions: Vec<u128>,
}

impl Hasher for VersionRanker {
    fn write(&mut self, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
    }

    fn write_u128(&mut self, version: u128) {
        self.versions.push(version);
    }

    fn finish(&self) -> u64 {
        let mut sorted_versions = self.versions.clone();
        // The default version has its own meaning.
        sorted_versions.push(0);
        sorted_versions.sort_unstable();
        sorted_versions.dedup();
        let mut hasher = DefaultHasher::new();
        hasher.write(&self.bytes);
        for version in &self.versions {
            hasher.write_u8(sorted_versions.partition_point(|other| other < version) as u8);
        }
        hasher.finish()
    }
}

pub(super) fn compute_fingerprint(value: &impl Hash) -> u64 {
    let mut hasher = VersionRanker { bytes: Vec::with_capacity(1024), versions: Vec::with_capacity(16) };
    value.hash(&mut hasher);
    hasher.finish()
}
