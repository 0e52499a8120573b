//! The attributes that a write changes.

use stripefs_layout::Timestamp;

use super::Attributes;
use crate::storage::StatResponse;

#[derive(Clone, Copy, Debug)]
pub struct FileTotals {
    pub size: u64,
    pub stored_bytes: u64,
    pub modification_time: Timestamp,
    pub change_time: Timestamp,
}

impl From<&Attributes> for FileTotals {
    fn from(&Attributes { size, stored_bytes, modification_time, change_time, .. }: &Attributes) -> Self {
        Self { size, stored_bytes, modification_time, change_time }
    }
}

/// Returns a file's data. Its objects hold `stored_bytes`, of which `written_bytes` lie past the end of a backing with
/// `backed_bytes`. Other writes count as overwrites. Once the objects count the backing's data themselves, `backed_bytes` is
/// zero and the result is exact.
pub fn estimate_stored_bytes(stored_bytes: u64, written_bytes: u64, backed_bytes: u64, size: u64) -> u64 {
    // A copy that imports extents before it knows the backing's end counts them as written, and never subtracts them.
    let written_bytes = written_bytes.min(stored_bytes);
    backed_bytes.saturating_add(written_bytes).min(size).max(backed_bytes).max(stored_bytes)
}

impl FileTotals {
    /// Raises the lower bounds of a layout by what all of its objects report.
    ///
    /// Setting the modification time clears those of the objects, so any that they have is of a later write.
    pub fn include_objects<'a>(mut self, stats: impl IntoIterator<Item = &'a StatResponse>) -> Self {
        let (mut stored_bytes, mut written_bytes, mut write_time) = (0u64, 0u64, None);
        for stat in stats {
            self.size = self.size.max(stat.attributes.size);
            stored_bytes = stored_bytes.saturating_add(stat.stored_bytes);
            written_bytes = written_bytes.saturating_add(stat.written_bytes);
            write_time = write_time.max(stat.attributes.modification_time);
        }
        if let Some(time) = write_time {
            (self.modification_time, self.change_time) = (time, self.change_time.max(time));
        }
        Self {
            stored_bytes: estimate_stored_bytes(stored_bytes, written_bytes, self.stored_bytes, self.size),
            ..self
        }
    }

    /// A seal after `attributes` were read may have moved a later change time into these totals.
    pub fn complete_attributes(self, attributes: Attributes) -> Attributes {
        let Self { size, stored_bytes, modification_time, change_time } = self;
        let change_time = change_time.max(attributes.change_time);
        Attributes { size, stored_bytes, modification_time, change_time, is_exact: true, ..attributes }
    }
}
