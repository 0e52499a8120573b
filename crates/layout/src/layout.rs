//! The mapping from file offsets to objects.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{ObjectId, Striping};

/// Returns the index of the object that has the first unit of `row`, which is 0 for row 0.
///
/// Without it, ranks whose regions are a multiple of a row apart would all use one object at a time. The hash is
/// part of the storage format.
pub(crate) fn compute_rotation(row: u64, object_count: u64) -> u64 {
    const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
    let product = row.wrapping_mul(MULTIPLIER);
    ((product ^ (product >> 32)).wrapping_mul(MULTIPLIER) >> 32) % object_count
}

/// A byte range of a file, striped over `objects`. Each row of `objects.len()` units goes round-robin to all of
/// them, and starts at an object that depends on the row's number.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Component {
    pub range: Range<u64>,
    pub stripe_size: u64,
    /// Empty until the first write to `range` allocates the component.
    pub objects: Vec<ObjectId>,
}

/// Adjacent components that cover `0..MAX_FILE_SIZE`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Layout {
    pub components: Vec<Component>,
}

/// A byte range within one stripe unit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    /// `None` in a component that is not allocated.
    pub object: Option<ObjectId>,
    pub range: Range<u64>,
}

impl Component {
    /// Returns the whole stripe unit that contains `offset`. Units are aligned to file offsets.
    fn get_unit(&self, offset: u64) -> Option<Piece> {
        let unit_index = offset.checked_div(self.stripe_size)?;
        let start = unit_index * self.stripe_size;
        let (position, count) = (unit_index - self.range.start / self.stripe_size, self.objects.len() as u64);
        let stripe_index =
            position.checked_div(count).map(|row| (position % count + compute_rotation(row, count)) % count);
        Some(Piece {
            object: stripe_index.map(|index| self.objects[index as usize]),
            range: start.max(self.range.start)..start.saturating_add(self.stripe_size).min(self.range.end),
        })
    }
}

impl Layout {
    /// Returns a layout in which no component is allocated.
    pub fn new(striping: &Striping) -> Self {
        let mut start = 0;
        let components = striping.components.iter().map(|component| {
            let range = std::mem::replace(&mut start, component.end)..component.end;
            Component { range, stripe_size: component.stripe_size, objects: Vec::new() }
        });
        Self { components: components.collect() }
    }

    /// Returns the whole stripe unit that contains `offset`, or `None` past the last component.
    pub fn get_unit(&self, offset: u64) -> Option<Piece> {
        self.components.iter().find(|component| component.range.contains(&offset))?.get_unit(offset)
    }

    /// Splits `range` at stripe unit boundaries, in ascending order.
    pub fn split_range(&self, mut range: Range<u64>) -> impl Iterator<Item = Piece> + '_ {
        std::iter::from_fn(move || {
            let unit = self.get_unit(range.start).filter(|_| !range.is_empty())?;
            let end = unit.range.end.min(range.end);
            Some(Piece { object: unit.object, range: std::mem::replace(&mut range.start, end)..end })
        })
    }

    pub fn list_objects(&self) -> impl Iterator<Item = ObjectId> + '_ {
        self.components.iter().flat_map(|component| component.objects.iter().copied())
    }

    /// Returns the components that share a byte with `range`.
    pub fn list_components(&self, range: Range<u64>) -> impl Iterator<Item = &Component> + '_ {
        self.components.iter().filter(move |component| {
            component.range.start.max(range.start) < component.range.end.min(range.end)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MAX_FILE_SIZE, MIB};

    #[test]
    fn ranges_split_at_units_and_components() {
        let mut layout = Layout::new(&Striping::default());
        layout.components[1].objects = vec![ObjectId(7), ObjectId(8)];
        let pieces: Vec<_> =
            layout.split_range(MIB..13 * MIB).map(|piece| (piece.object, piece.range)).collect();
        let expected = [
            (None, MIB..4 * MIB),
            (Some(ObjectId(7)), 4 * MIB..8 * MIB),
            (Some(ObjectId(8)), 8 * MIB..12 * MIB),
            (Some(ObjectId(7)), 12 * MIB..13 * MIB),
        ];
        assert_eq!(pieces, expected);
        assert_eq!(layout.split_range(5..5).count(), 0);
        assert_eq!(layout.get_unit(MAX_FILE_SIZE), None);
    }
}
