//! Converts a pool's bytes on targets to the file data that they hold.

use stripefs_controller_state::record::rebalance::scale_bytes;
use stripefs_layout::{DEFAULT_COPY_COUNT, Geometry};

/// How a pool stores new files that request nothing else.
#[derive(Clone, Copy, Debug, Default)]
pub struct PoolCoding {
    pub geometry: Option<Geometry>,
    /// The free bytes that whole groups can fill. The rest is in too few failure domains.
    codable_bytes: u64,
}

impl PoolCoding {
    /// `domain_bytes` has the free bytes of each failure domain.
    pub fn new(geometry: Option<Geometry>, mut domain_bytes: Vec<u64>) -> Self {
        let shard_count = geometry.map_or(0, Geometry::get_shard_count);
        domain_bytes.sort_by(|first, second| second.cmp(first));
        // The largest domains hold one shard each, and the others share the remaining shards.
        let limits = (0..shard_count).map(|large_count| {
            let small_bytes = domain_bytes.iter().skip(large_count).copied().fold(0, u64::saturating_add);
            scale_bytes(small_bytes, shard_count as u64, (shard_count - large_count) as u64)
        });
        Self { geometry, codable_bytes: limits.min().unwrap_or(0) }
    }

    pub fn get_copy_count(&self) -> u8 {
        self.geometry.map_or(0, |geometry| geometry.parity_count + 1).max(DEFAULT_COPY_COUNT)
    }

    /// Returns the data of large writes that `stored_bytes` of targets hold.
    pub fn convert_capacity(&self, stored_bytes: u64) -> u64 {
        match self.geometry {
            Some(geometry) => {
                scale_bytes(stored_bytes, geometry.data_count.into(), geometry.get_fragment_count() as u64)
            }
            None => stored_bytes / u64::from(self.get_copy_count()),
        }
    }

    /// Returns the data of large writes that fits in `free_bytes` of the pool.
    pub fn convert_free_bytes(&self, free_bytes: u64) -> u64 {
        let coded_bytes = free_bytes.min(self.codable_bytes);
        self.convert_capacity(coded_bytes) + (free_bytes - coded_bytes) / u64::from(self.get_copy_count())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn space_in_too_few_domains_is_offered_at_the_copy_count() {
        let geometry = Some(Geometry { data_count: 4, parity_count: 1 });
        let convert = |geometry, domain_bytes: &[u64]| {
            PoolCoding::new(geometry, domain_bytes.to_vec()).convert_free_bytes(domain_bytes.iter().sum())
        };
        assert_eq!(convert(None, &[100; 6]), 300);
        assert_eq!(convert(geometry, &[100; 6]), 480);
        assert_eq!(convert(geometry, &[100, 100, 100, 100, 100, 50, 50]), 480);
        assert_eq!(convert(geometry, &[100, 100, 100, 400, 400, 400]), 480 + 450);
    }
}
