//! The names of a local cluster's nodes.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Error, Result};
use stripefs_node::NodeKind;

fn get_prefix(kind: NodeKind) -> &'static str {
    match kind {
        NodeKind::Metadata => "meta-",
        NodeKind::Storage => "storage-",
        NodeKind::Mount => "mount-",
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
        write!(formatter, "{}{}", get_prefix(self.kind), self.index)
    }
}

impl FromStr for NodeName {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse =
            |kind: NodeKind| Some(Self { kind, index: text.strip_prefix(get_prefix(kind))?.parse().ok()? });
        let name = NodeKind::ALL.into_iter().find_map(parse);
        name.with_context(|| format!("node {text:?} is not meta-N, storage-N or mount-N"))
    }
}
