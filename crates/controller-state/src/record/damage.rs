//! What an object has lost.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Holds for the object's current epoch. A new epoch starts as `Intact`, because a disk can return only with one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ObjectHealth {
    #[default]
    Intact,
    /// Incomplete members have copied all that any replica has. If the primary is complete, all of them have; otherwise it has.
    Partial,
    /// No epoch can be activated, because a write set has only lost or rolled-back disks. Barriers omit the object.
    Lost,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Range<u64>>", into = "Vec<Range<u64>>")]
pub struct Damage {
    pub health: ObjectHealth,
    /// Bytes of which no intact copy is known.
    pub ranges: Vec<Range<u64>>,
}

impl Damage {
    pub fn is_empty(&self) -> bool {
        self.health == ObjectHealth::Intact && self.ranges.is_empty()
    }
}

/// Format version 4 has only the ranges. These follow them, and are empty, so they cannot describe bytes.
const HEALTH_ENCODINGS: [(ObjectHealth, Range<u64>); 2] =
    [(ObjectHealth::Partial, u64::MAX - 1..u64::MAX - 1), (ObjectHealth::Lost, u64::MAX..u64::MAX)];

impl From<Damage> for Vec<Range<u64>> {
    fn from(Damage { health, mut ranges }: Damage) -> Self {
        ranges.extend(HEALTH_ENCODINGS.into_iter().find(|entry| entry.0 == health).map(|entry| entry.1));
        ranges
    }
}

impl From<Vec<Range<u64>>> for Damage {
    fn from(mut ranges: Vec<Range<u64>>) -> Self {
        let entry =
            HEALTH_ENCODINGS.into_iter().find(|entry| ranges.pop_if(|last| *last == entry.1).is_some());
        Self { health: entry.map_or(ObjectHealth::Intact, |entry| entry.0), ranges }
    }
}

#[cfg(test)]
mod tests {
    use stripefs_consensus::{decode_value, encode_value};

    use super::*;

    #[test]
    fn each_health_is_stored_and_an_intact_object_has_the_encoding_of_version_4() {
        for ranges in [vec![], vec![0..1, 7..u64::MAX]] {
            for health in [ObjectHealth::Intact, ObjectHealth::Partial, ObjectHealth::Lost] {
                let damage = Damage { health, ranges: ranges.clone() };
                let bytes = encode_value(&damage);
                assert_eq!(bytes == encode_value(&ranges), health == ObjectHealth::Intact);
                assert_eq!(decode_value(&bytes), Ok(damage));
            }
        }
    }
}
