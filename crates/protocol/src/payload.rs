//! File data with its end-to-end checksum.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{deserialize_attachment, serialize_attachment};

/// Returns the CRC-32C of `data`.
pub fn compute_checksum(data: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(data)
}

/// File data and the checksum that its producer computed. It can be serialized only in a [`crate::Frame`].
#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Payload {
    #[serde(serialize_with = "serialize_attachment", deserialize_with = "deserialize_attachment")]
    pub data: Bytes,
    pub checksum: u32,
    /// A disk has lost the data of this entry of a tail, and `data` has only its length. A replica stores it as
    /// corrupt, so that it is repaired like any other range once it has committed.
    pub is_damaged: bool,
}

impl Payload {
    pub fn new(data: Bytes) -> Self {
        Self { checksum: compute_checksum(&data), data, is_damaged: false }
    }

    pub fn new_damaged(length: usize) -> Self {
        Self { is_damaged: true, ..Self::new(vec![0; length].into()) }
    }

    pub fn matches_checksum(&self) -> bool {
        compute_checksum(&self.data) == self.checksum
    }

    pub fn is_intact(&self) -> bool {
        !self.is_damaged && self.matches_checksum()
    }
}

/// Omits the bytes, so that file content never reaches a log.
impl fmt::Debug for Payload {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Payload(length={}, checksum={:08x})", self.data.len(), self.checksum)
    }
}
