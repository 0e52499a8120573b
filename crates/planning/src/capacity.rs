//! Converts a pool's bytes on targets to the file data that they hold.

use stripefs_controller_state::record::compute_coded_size;
use stripefs_controller_state::record::rebalance::scale_bytes;
use stripefs_layout::{DEFAULT_COPY_COUNT, Geometry};

/// A rebuild by repacks needs one part in this many for the targets' margins, and for writers that exceed the limit.
const REPACK_SPACE_DIVISOR: u64 = 16;

fn sum_bytes(sizes: &[u64]) -> u64 {
    sizes.iter().copied().fold(0, u64::saturating_add)
}

/// Returns the bytes that fit in failure domains of the descending `sizes`, in units with equal parts in `width` of them.
fn count_fillable_bytes(sizes: &[u64], width: usize) -> u64 {
    // The largest domains hold one part each, and the others share the remaining parts.
    let limits = (0..width).map(|large_count| {
        let small_bytes = sum_bytes(sizes.get(large_count..).unwrap_or_default());
        scale_bytes(small_bytes, width as u64, (width - large_count) as u64)
    });
    limits.min().unwrap_or(0)
}

/// The default code of a pool with all of its failure domains, and the code of those files after the loss of one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RebuildCodes {
    pub original: Geometry,
    pub rebuilt: Geometry,
}

/// Returns the stored bytes that the other failure domains can hold after the loss of the largest. `sizes` descend, and
/// are at least two.
pub fn compute_pool_limit(sizes: &[u64], codes: Option<RebuildCodes>) -> u64 {
    // A further domain, however small, must not lower what the two largest offer without it.
    let uncoded_limit = sum_bytes(&sizes[1..]).max(sizes[1].saturating_mul(2));
    let Some(RebuildCodes { original, rebuilt }) = codes else { return uncoded_limit };
    let mut rebuilt_bytes = count_fillable_bytes(&sizes[1..], rebuilt.get_fragment_count());
    if rebuilt != original {
        rebuilt_bytes -= rebuilt_bytes / REPACK_SPACE_DIVISOR;
    }
    let data_bytes = PoolCoding::new(Some(rebuilt), Vec::new()).convert_capacity(rebuilt_bytes);
    // Nor must it lower what the pool offers with whole copies, by giving it a code.
    let coding = PoolCoding::new(Some(original), sizes.to_vec());
    let min_limit = coding.count_stored_bytes(uncoded_limit / u64::from(coding.get_copy_count()));
    compute_coded_size(original, data_bytes).max(min_limit).min(uncoded_limit)
}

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
        domain_bytes.sort_by(|first, second| second.cmp(first));
        let shard_count = geometry.map_or(0, Geometry::get_shard_count);
        Self { geometry, codable_bytes: count_fillable_bytes(&domain_bytes, shard_count) }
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

    /// The inverse of [`Self::convert_free_bytes`].
    fn count_stored_bytes(&self, data_bytes: u64) -> u64 {
        let coded_bytes = data_bytes.min(self.convert_capacity(self.codable_bytes));
        let shard_bytes = self.geometry.map_or(0, |geometry| compute_coded_size(geometry, coded_bytes));
        shard_bytes.saturating_add((data_bytes - coded_bytes).saturating_mul(self.get_copy_count().into()))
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
    fn the_limit_fits_in_the_remaining_domains_with_the_code_of_the_rebuild() {
        let compute_limit = |sizes: &[u64], data_count| {
            let original = Geometry { data_count: 4, parity_count: 1 };
            compute_pool_limit(
                sizes,
                Some(RebuildCodes { original, rebuilt: Geometry { data_count, ..original } }),
            )
        };
        assert_eq!(compute_limit(&[100; 7], 4), 600);
        assert_eq!(compute_limit(&[100; 6], 3), 438);
        assert_eq!(compute_limit(&[300, 300, 100, 100, 100, 100, 100, 100], 4), 750);
        assert_eq!(compute_limit(&[1000, 1000, 4, 4, 4, 4], 3), 1985, "as much data as in two copies");
    }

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
