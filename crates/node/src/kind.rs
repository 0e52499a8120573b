//! The kinds of nodes.

/// In the order in which nodes start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum NodeKind {
    Metadata,
    Storage,
    Mount,
}

impl NodeKind {
    pub const ALL: [Self; 3] = [Self::Metadata, Self::Storage, Self::Mount];
}
