//! The sent form of a read's slices. Small overwrites split one write into many, which share its reference here.

use std::sync::Arc;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::coding::{Reference, ReferenceSlice};

/// A mount's largest request has this many if every second byte is overwritten. They take 96 MiB when decoded.
const MAX_SLICE_COUNT: usize = 4 << 20;
/// Below the transport's limit for a header.
const MAX_ENCODED_BYTES: u64 = 15 << 20;

#[derive(Serialize, Deserialize)]
struct SliceGroup {
    reference: Arc<Reference>,
    /// The file offset of the codeword's first byte, modulo 2^64.
    origin: u64,
    /// For each slice, the bytes of the codeword between the previous slice and it, and its length.
    parts: Vec<(u32, u32)>,
}

fn group_slices(slices: &[(u64, ReferenceSlice)]) -> impl Iterator<Item = &[(u64, ReferenceSlice)]> {
    slices.chunk_by(|(offset, slice), (next_offset, next)| {
        slice.find_gap(*offset, next, *next_offset).is_some()
    })
}

fn encode_group(slices: &[(u64, ReferenceSlice)]) -> SliceGroup {
    let ((offset, first), mut end) = (&slices[0], 0);
    let encode_part = |(_, slice): &(u64, ReferenceSlice)| {
        (slice.range.start - std::mem::replace(&mut end, slice.range.end), slice.range.len() as u32)
    };
    SliceGroup {
        reference: first.reference.clone(),
        origin: offset.wrapping_sub(first.range.start.into()),
        parts: slices.iter().map(encode_part).collect(),
    }
}

/// Fails if one reply cannot carry `slices`.
pub fn check_slice_limits(slices: &[(u64, ReferenceSlice)]) -> Result<(), String> {
    let (count, advice) = (slices.len(), "read a smaller range, or run `migrate --repack`");
    if count > MAX_SLICE_COUNT {
        return Err(format!("the range has {count} coded extents, the limit is {MAX_SLICE_COUNT}; {advice}"));
    }
    let get_size =
        |group| postcard::serialize_with_flavor(&encode_group(group), postcard::ser_flavors::Size::default());
    match group_slices(slices).map(|group| get_size(group).unwrap_or(0) as u64).sum() {
        ..=MAX_ENCODED_BYTES => Ok(()),
        size => Err(format!(
            "the range has {size} bytes of references, the limit is {MAX_ENCODED_BYTES}; {advice}"
        )),
    }
}

pub(crate) fn serialize<S: Serializer>(
    slices: &[(u64, ReferenceSlice)],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    Vec::from_iter(group_slices(slices).map(encode_group)).serialize(serializer)
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<(u64, ReferenceSlice)>, D::Error> {
    let groups = Vec::<SliceGroup>::deserialize(deserializer)?;
    let count = groups.iter().map(|group| group.parts.len()).sum();
    if count > MAX_SLICE_COUNT {
        return Err(D::Error::custom("a read has too many slices"));
    }
    let mut slices = Vec::with_capacity(count);
    for SliceGroup { reference, origin, parts } in groups {
        let mut end = 0_u32;
        for (gap, length) in parts {
            let sum = end.checked_add(gap).and_then(|start| start.checked_add(length));
            end = sum.ok_or_else(|| D::Error::custom("a slice ends after 4 GiB"))?;
            let range = end - length..end;
            slices.push((
                origin.wrapping_add(range.start.into()),
                ReferenceSlice { reference: reference.clone(), range },
            ));
        }
    }
    Ok(slices)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Frame;
    use crate::storage::ReadResponse;

    /// Returns every second byte, of one write or of as many writes.
    fn create_slices(count: u32, is_one_write: bool) -> Vec<(u64, ReferenceSlice)> {
        let reference = Arc::new(Reference {
            codeword: Default::default(),
            is_shared: true,
            data_count: 2,
            length: u32::MAX,
            fragments: Vec::new(),
        });
        let create_slice = |index| {
            let start = if is_one_write { 5 + 2 * index } else { 5 };
            (2 * u64::from(index), ReferenceSlice { reference: reference.clone(), range: start..start + 1 })
        };
        (0..count).map(create_slice).collect()
    }

    #[test]
    fn slices_round_trip() {
        for references in [true, false].map(|is_one_write| create_slices(100, is_one_write)) {
            let response = ReadResponse { data: Default::default(), references, size: 0 };
            assert_eq!(
                Frame::encode(&response).decode::<ReadResponse>().unwrap().references,
                response.references
            );
        }
    }

    #[test]
    fn only_slices_that_no_reply_can_carry_are_refused() {
        assert_eq!(check_slice_limits(&create_slices(1 << 20, true)), Ok(()));
        assert!(check_slice_limits(&create_slices(1 << 20, false)).unwrap_err().contains("smaller range"));
    }
}
