//! Pseudo-random blocks that a reader can regenerate from their seed.

use bytes::Bytes;

const WORD_SIZE: usize = size_of::<u64>();

fn mix_bits(value: u64) -> u64 {
    let product = value.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    product ^ (product >> 29)
}

/// Returns a seed that depends on every key and on their order.
pub fn derive_seed(keys: &[u64]) -> u64 {
    keys.iter().fold(1, |seed, key| mix_bits(mix_bits(seed).wrapping_add(*key)))
}

/// Blocks with different seeds differ in every aligned 8-byte word.
pub fn generate_block(seed: u64, size: u64) -> Bytes {
    let mut data = vec![0; (size as usize).next_multiple_of(WORD_SIZE)];
    for (word, index) in data.as_chunks_mut::<WORD_SIZE>().0.iter_mut().zip(0..) {
        *word = mix_bits(seed.wrapping_add(index)).to_le_bytes();
    }
    data.truncate(size as usize);
    data.into()
}

/// Missing and surplus bytes count as wrong.
pub fn count_wrong_bytes(actual: &[u8], expected: &[u8]) -> u64 {
    if actual == expected {
        return 0;
    }
    let different_count = actual.iter().zip(expected).filter(|(actual, expected)| actual != expected).count();
    (different_count + actual.len().abs_diff(expected.len())) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stale_misplaced_zeroed_and_short_blocks_count_as_wrong() {
        let generate_record = |pass, index| generate_block(derive_seed(&[pass, index]), 4099);
        let expected = generate_record(1, 2);
        assert_eq!(count_wrong_bytes(&generate_record(1, 2), &expected), 0);
        for actual in
            [generate_record(0, 2), generate_record(1, 3), generate_record(2, 1), vec![0; 4099].into()]
        {
            assert!(count_wrong_bytes(&actual, &expected) > 4000);
        }
        assert_eq!(count_wrong_bytes(&expected[..4096], &expected), 3);
    }
}
