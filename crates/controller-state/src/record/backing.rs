//! The record of where a backed file's unfilled bytes are.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use stripefs_layout::{ArchiveCopyId, Generation, Layout, ObjectId, Sequence};

use super::{FileRecord, ObjectRecord, RunningMigration};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SourceRecord {
    /// The file's frozen objects. See [`stripefs_protocol::backing::FrozenLayout`].
    Objects {
        layout: Layout,
        overflow: Option<(ObjectId, Range<u64>)>,
    },
    Archive(ArchiveCopyId),
    Import(Box<stripefs_protocol::import::SourceFile>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackingRecord {
    pub source: SourceRecord,
    /// The file's size at the swap, lowered by each truncate.
    pub length: u64,
    /// The data in the source, until the objects count it themselves. It is zero from then on.
    pub stored_bytes: u64,
    /// The fill. Its `swap_generation` made the objects backed. It is not the file's `migration`, so a drain
    /// moves replicas meanwhile.
    pub migration: Option<RunningMigration>,
}

/// Marks an object that has left the layout. It takes part in failover, repair and drain as before, and
/// commits each generation without its effects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Freeze {
    /// The first generation without the object.
    pub generation: Generation,
    /// No later version changes a byte.
    pub sequence: Sequence,
}

impl FileRecord {
    /// Returns the objects of the layout.
    pub fn list_current_objects(&self) -> impl Iterator<Item = &ObjectRecord> {
        self.objects.iter().filter(|object| object.freeze.is_none())
    }

    /// Returns the generation that replaced the frozen objects, if there are any.
    pub fn get_freeze_generation(&self) -> Option<Generation> {
        self.objects.iter().find_map(|object| object.freeze).map(|freeze| freeze.generation)
    }

    pub fn get_fill(&self) -> Option<&RunningMigration> {
        self.backing.as_ref()?.migration.as_ref()
    }

    /// Returns whether objects are being filled, or wait to be freed.
    pub fn has_backing_work(&self) -> bool {
        self.get_fill().is_some() || self.get_freeze_generation().is_some()
    }

    /// Returns the data that the objects hold after the fill, as far as the record knows.
    pub fn estimate_fill_bytes(&self) -> u64 {
        match self.get_backed_bytes() {
            0 => self.backing.as_ref().map_or(0, |backing| self.stored_bytes.min(backing.length)),
            backed_bytes => backed_bytes,
        }
    }

    /// Returns the data in the backing that the objects do not count yet.
    pub fn get_backed_bytes(&self) -> u64 {
        self.backing.as_ref().map_or(0, |backing| backing.stored_bytes.min(backing.length))
    }
}
