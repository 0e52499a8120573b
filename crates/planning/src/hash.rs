//! Pseudorandom choices that every leader repeats.

use stripefs_layout::TargetId;

/// The finalizer of SplitMix64.
pub fn hash_pair(seed: u64, value: u64) -> u64 {
    let mut bits = seed.wrapping_add(value.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

pub fn get_ring_position(target: TargetId) -> u64 {
    hash_pair(0, target.0.into())
}
