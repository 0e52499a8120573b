//! Computes the checksums of a write and of its data fragments in one pass.

use bytes::Bytes;
use stripefs_protocol::coding::CodingGroup;
use stripefs_protocol::{Payload, compute_checksum};

use crate::get_data_count;

/// That of CRC-32C. The highest bit of a polynomial is its constant term.
const GENERATOR_POLYNOMIAL: u32 = 0x82f6_3b78;
const ONE: u32 = 1 << 31;

fn multiply_polynomials(left: u32, mut right: u32) -> u32 {
    let mut product = 0;
    for power in 0..u32::BITS {
        product ^= right * (left << power >> 31);
        right = (right >> 1) ^ (GENERATOR_POLYNOMIAL * (right & 1));
    }
    product
}

/// Returns the factor by which `length` more bytes multiply the checksum of the bytes before them.
fn compute_shift(length: usize) -> u32 {
    let (mut shift, mut factor) = (ONE, ONE >> u8::BITS);
    for bit in 0..usize::BITS - length.leading_zeros() {
        if length >> bit & 1 == 1 {
            shift = multiply_polynomials(shift, factor);
        }
        factor = multiply_polynomials(factor, factor);
    }
    shift
}

/// The checksums of the data fragments that a write is expected to have.
#[derive(Default)]
pub struct FragmentChecksums {
    fragment_length: usize,
    /// Omits a fragment that needs padding.
    checksums: Vec<u32>,
}

impl FragmentChecksums {
    /// Also returns `data` with its own checksum.
    pub fn compute(data: Bytes, groups: &[CodingGroup]) -> (Self, Payload) {
        match groups.iter().filter_map(|group| get_data_count(group, data.len())).max() {
            Some(data_count) => Self::compute_for_count(data, data_count),
            None => (Self::default(), Payload::new(data)),
        }
    }

    fn compute_for_count(data: Bytes, data_count: usize) -> (Self, Payload) {
        let fragment_length = data.len().div_ceil(data_count).max(1);
        let fragments = data.chunks_exact(fragment_length);
        let (rest, shift) = (fragments.remainder(), compute_shift(fragment_length));
        let checksums: Vec<_> = fragments.map(compute_checksum).collect();
        let checksum = checksums.iter().fold(0, |sum, checksum| multiply_polynomials(sum, shift) ^ checksum);
        let checksum = multiply_polynomials(checksum, compute_shift(rest.len())) ^ compute_checksum(rest);
        (Self { fragment_length, checksums }, Payload { data, checksum, is_damaged: false })
    }

    /// `data` is the fragment at `index` of the same write, in any geometry.
    pub(crate) fn create_payload(&self, data_count: usize, index: usize, data: Bytes) -> Payload {
        match self.checksums.get(index).filter(|_| index < data_count && data.len() == self.fragment_length) {
            Some(&checksum) => Payload { data, checksum, is_damaged: false },
            None => Payload::new(data),
        }
    }
}

#[cfg(test)]
mod tests {
    use stripefs_layout::Geometry;

    use super::*;
    use crate::codec::encode_fragments;
    use crate::tests::create_data;

    #[test]
    fn derived_checksums_are_correct_in_the_expected_geometry_and_in_any_other() {
        for length in [1, 5, 63, 4096, 300_001, (1 << 20) - 16] {
            for expected_count in [2, 3, 4, 8, 32] {
                let (checksums, payload) =
                    FragmentChecksums::compute_for_count(create_data(length), expected_count);
                assert!(payload.is_intact(), "{length} bytes in {expected_count} fragments");
                for data_count in [2, 4, 7] {
                    let fragments = encode_fragments(&payload.data, Geometry { data_count, parity_count: 2 });
                    for (index, data) in fragments.unwrap().into_iter().enumerate() {
                        let fragment = checksums.create_payload(data_count.into(), index, data);
                        assert!(fragment.is_intact(), "{length} bytes, fragment {index} of {data_count}");
                    }
                }
            }
        }
    }

    #[test]
    fn a_fragment_that_changes_after_the_first_pass_is_not_intact() {
        let (checksums, payload) = FragmentChecksums::compute_for_count(create_data(4096), 4);
        let mut fragment = payload.data[..1024].to_vec();
        fragment[7] ^= 1;
        assert!(!checksums.create_payload(4, 0, fragment.into()).is_intact());
    }
}
