//! The erasure code that a user requests for a file's large writes.

use std::fmt;

use serde::{Deserialize, Serialize};

pub const MAX_DATA_COUNT: u8 = 32;
pub const MAX_PARITY_COUNT: u8 = 4;

/// A systematic Reed-Solomon code. Any `data_count` of a codeword's fragments give its data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Geometry {
    pub data_count: u8,
    pub parity_count: u8,
}

impl Geometry {
    pub fn get_fragment_count(self) -> usize {
        usize::from(self.data_count) + usize::from(self.parity_count)
    }

    /// A group has one spare shard, which gives writers a choice and takes a late fragment.
    pub fn get_shard_count(self) -> usize {
        self.get_fragment_count() + 1
    }
}

impl fmt::Display for Geometry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}+{}", self.data_count, self.parity_count)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Coding {
    /// The pool's size decides.
    #[default]
    Automatic,
    /// Every write is stored as whole copies.
    Disabled,
    Fixed(Geometry),
}
