//! The names of a local cluster's nodes.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Error, Result};

/// In the order in which nodes start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum NodeKind {
    Metadata,
    Storage,
    Mount,
}

impl NodeKind {
    pub const ALL: [Self; 3] = [Self::Metadata, Self::Storage, Self::Mount];

    fn get_prefix(self) -> &'static str {
        match self {
            Self::Metadata => "meta-",
            Self::Storage => "storage-",
            Self::Mount => "mount-",
        }
    }
}

/// `meta-N`, `storage-N` or `mount-N`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeName {
    pub kind: NodeKind,
    pub index: usize,
}

impl NodeName {
    pub fn for_metadata(index: usize) -> Self {
        Self { kind: NodeKind::Metadata, index }
    }

    pub fn for_storage(index: usize) -> Self {
        Self { kind: NodeKind::Storage, index }
    }

    pub fn for_mount(index: usize) -> Self {
        Self { kind: NodeKind::Mount, index }
    }
}

impl fmt::Display for NodeName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}{}", self.kind.get_prefix(), self.index)
    }
}

impl FromStr for NodeName {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse =
            |kind: NodeKind| Some(Self { kind, index: text.strip_prefix(kind.get_prefix())?.parse().ok()? });
        let name = NodeKind::ALL.into_iter().find_map(parse);
        name.with_context(|| format!("node {text:?} is not meta-N, storage-N or mount-N"))
    }
}
