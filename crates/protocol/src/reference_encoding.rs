//! The stored and sent form of a reference.

use std::borrow::Cow;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::coding::{self, CodewordId, FragmentPlacement};

/// Set in the data count of a shared codeword, so that the references of format version 2 decode unchanged.
const SHARED_FLAG: u8 = 0x80;
const _: () = assert!(stripefs_layout::MAX_DATA_COUNT < SHARED_FLAG);

#[derive(Serialize, Deserialize)]
struct Reference<'a> {
    codeword: CodewordId,
    data_count_and_flag: u8,
    length: u32,
    fragments: Cow<'a, [FragmentPlacement]>,
}

impl Serialize for coding::Reference {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let &Self { codeword, is_shared, data_count, length, ref fragments } = self;
        let data_count_and_flag = data_count | if is_shared { SHARED_FLAG } else { 0 };
        Reference { codeword, data_count_and_flag, length, fragments: fragments.into() }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for coding::Reference {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Reference { codeword, data_count_and_flag, length, fragments } =
            Reference::deserialize(deserializer)?;
        let (is_shared, data_count) =
            (data_count_and_flag & SHARED_FLAG != 0, data_count_and_flag & !SHARED_FLAG);
        Ok(Self { codeword, is_shared, data_count, length, fragments: fragments.into_owned() })
    }
}
