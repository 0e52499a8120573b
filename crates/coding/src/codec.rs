//! The code, which is a stored format: `docs/internals/storage-format.md` specifies it.

use std::sync::{Arc, LazyLock};

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustfs_erasure_codec::galois_8::ReedSolomon;
use stripefs_layout::Geometry;

/// Building a code inverts a matrix, and each caches the inverses that its decodes need.
static CODES: LazyLock<Mutex<FxHashMap<Geometry, Arc<ReedSolomon>>>> = LazyLock::new(Mutex::default);

fn get_code(geometry: Geometry) -> Option<Arc<ReedSolomon>> {
    let mut codes = CODES.lock();
    if let Some(code) = codes.get(&geometry) {
        return Some(code.clone());
    }
    let code = ReedSolomon::new(geometry.data_count.into(), geometry.parity_count.into()).ok()?;
    Some(codes.entry(geometry).or_insert(Arc::new(code)).clone())
}

/// Returns the data fragments and then the parity. Only a data fragment that needs padding is copied.
pub(crate) fn encode_fragments(data: &Bytes, geometry: Geometry) -> Option<Vec<Bytes>> {
    let code = get_code(geometry)?;
    let length = data.len().div_ceil(geometry.data_count.into());
    let slice_fragment = |index: usize| {
        let part = data.slice(data.len().min(index * length)..data.len().min((index + 1) * length));
        if part.len() == length {
            return part;
        }
        let mut padded = BytesMut::with_capacity(length);
        padded.extend_from_slice(&part);
        padded.resize(length, 0);
        padded.freeze()
    };
    let mut fragments: Vec<_> = (0..geometry.data_count.into()).map(slice_fragment).collect();
    let mut parity: Vec<_> = (0..geometry.parity_count).map(|_| vec![0; length]).collect();
    code.encode_sep(&fragments, &mut parity).ok()?;
    fragments.extend(parity.into_iter().map(Bytes::from));
    Some(fragments)
}

/// Returns every fragment, given the same byte range of at least `data_count` of them.
pub(crate) fn decode_fragments(fragments: Vec<Option<Bytes>>, geometry: Geometry) -> Option<Vec<Bytes>> {
    let mut fragments: Vec<_> = fragments.into_iter().map(|fragment| fragment.map(Vec::from)).collect();
    get_code(geometry)?.reconstruct(&mut fragments).ok()?;
    fragments.into_iter().map(|fragment| fragment.map(Bytes::from)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::create_data;

    const GEOMETRIES: [(u8, u8); 6] = [(2, 1), (3, 2), (4, 1), (7, 2), (8, 2), (32, 4)];

    #[test]
    fn parity_equals_that_of_an_independent_implementation() {
        for (data_count, parity_count) in GEOMETRIES {
            for length in [1, 63, 4097, 300_001] {
                let data = create_data(length);
                let fragments = encode_fragments(&data, Geometry { data_count, parity_count }).unwrap();
                assert_eq!(fragments.concat()[..length], data);
                let code =
                    reed_solomon_erasure::galois_8::ReedSolomon::new(data_count.into(), parity_count.into());
                assert_eq!(
                    code.unwrap().verify(&fragments),
                    Ok(true),
                    "{data_count}+{parity_count}, {length} bytes"
                );
            }
        }
    }

    /// With the Vandermonde rows (1, 0), (1, 1), (1, 2) and (1, 3), the parity rows are (3, 2) and (2, 3).
    #[test]
    fn parity_follows_the_documented_matrix() {
        let geometry = Geometry { data_count: 2, parity_count: 2 };
        let fragments = encode_fragments(&Bytes::from_static(&[1, 0, 0x80, 0, 1]), geometry).unwrap();
        assert_eq!(
            fragments[1..],
            [[0, 1, 0], [3, 2, 0x9d], [2, 3, 0x1d]].map(|bytes| Bytes::from(bytes.to_vec()))
        );
    }

    #[test]
    fn a_surplus_fragment_changes_no_other() {
        for (data_count, parity_count) in GEOMETRIES {
            let encode =
                |parity_count| encode_fragments(&create_data(4097), Geometry { data_count, parity_count });
            assert_eq!(
                encode(parity_count + 1).unwrap().split_last().unwrap().1,
                encode(parity_count).unwrap()
            );
        }
    }

    #[test]
    fn any_data_count_of_fragments_decode_and_fewer_do_not() {
        let geometry = Geometry { data_count: 5, parity_count: 2 };
        let fragments = encode_fragments(&create_data(10_003), geometry).unwrap();
        for mask in 0..1u32 << fragments.len() {
            let select =
                |(index, fragment): (usize, &Bytes)| (mask >> index & 1 == 1).then(|| fragment.slice(7..900));
            let decoded = decode_fragments(fragments.iter().enumerate().map(select).collect(), geometry);
            let expected = fragments.iter().map(|fragment| fragment.slice(7..900)).collect();
            assert_eq!(decoded, (mask.count_ones() >= 5).then_some(expected), "mask {mask:b}");
        }
    }
}
