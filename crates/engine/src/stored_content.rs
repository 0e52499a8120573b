//! The engine's form of [`Content`].

use std::convert::Infallible;
use std::fmt;
use std::marker::PhantomData;
use std::ops::Range;

use serde::de::{DeserializeOwned, Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use stripefs_protocol::Payload;
use stripefs_protocol::coding::{Content, ReferenceSlice};
use stripefs_protocol::history::Data;
use stripefs_replication::Record;

/// `B` holds or locates bytes. A reference is small, so it stays in the log's operations and in the index.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum StoredContent<B> {
    Bytes(B),
    Reference(ReferenceSlice),
}

impl From<Content> for StoredContent<Payload> {
    fn from(content: Content) -> Self {
        match content {
            Content::Bytes(payload) => Self::Bytes(payload),
            Content::Reference(slice) => Self::Reference(slice),
        }
    }
}

pub(crate) fn convert_record(record: Record) -> Record<StoredContent<Payload>> {
    let Ok(record) = record.map_data(|content| Ok::<_, Infallible>(content.into()));
    record
}

/// Converts a shard's record, which has no references.
pub(crate) fn wrap_bytes<B>(record: Record<B>) -> Record<StoredContent<B>> {
    let Ok(record) = record.map_data(|bytes| Ok::<_, Infallible>(StoredContent::Bytes(bytes)));
    record
}

impl<B: Data> Data for StoredContent<B> {
    fn get_length(&self) -> u64 {
        match self {
            Self::Bytes(bytes) => bytes.get_length(),
            Self::Reference(slice) => slice.get_length(),
        }
    }
}

impl<B> StoredContent<B> {
    pub fn map_bytes<T>(self, convert: impl FnOnce(B) -> T) -> StoredContent<T> {
        match self {
            Self::Bytes(bytes) => StoredContent::Bytes(convert(bytes)),
            Self::Reference(slice) => StoredContent::Reference(slice),
        }
    }

    pub fn get_bytes(&self) -> Option<&B> {
        match self {
            Self::Bytes(bytes) => Some(bytes),
            Self::Reference(_) => None,
        }
    }

    /// Returns the part `offsets` of a reference.
    pub fn select_slice(&self, offsets: Range<u64>) -> Option<ReferenceSlice> {
        match self {
            Self::Bytes(_) => None,
            Self::Reference(slice) => Some(slice.select_part(offsets)),
        }
    }
}

/// Format version 1 has only bytes, and no variant index. So bytes are encoded as they are, and a reference follows
/// a value that describes no bytes.
pub(crate) trait EncodedBytes: PartialEq + Serialize + DeserializeOwned {
    const REFERENCE_MARKER: Self;
}

/// The length of a blob in the log.
impl EncodedBytes for u64 {
    const REFERENCE_MARKER: Self = u64::MAX;
}

impl<B: EncodedBytes> Serialize for StoredContent<B> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Bytes(bytes) => bytes.serialize(serializer),
            Self::Reference(slice) => (B::REFERENCE_MARKER, slice).serialize(serializer),
        }
    }
}

struct ContentVisitor<B>(PhantomData<B>);

impl<'de, B: EncodedBytes> Visitor<'de> for ContentVisitor<B> {
    type Value = StoredContent<B>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("bytes, or a marker and a reference")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Self::Value, A::Error> {
        let bytes: B = elements.next_element()?.ok_or_else(|| A::Error::invalid_length(0, &self))?;
        if bytes != B::REFERENCE_MARKER {
            return Ok(StoredContent::Bytes(bytes));
        }
        let slice = elements.next_element()?.ok_or_else(|| A::Error::invalid_length(1, &self))?;
        Ok(StoredContent::Reference(slice))
    }
}

impl<'de, B: EncodedBytes> Deserialize<'de> for StoredContent<B> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, ContentVisitor(PhantomData))
    }
}
