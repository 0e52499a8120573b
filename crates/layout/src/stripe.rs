//! The file offsets that one object owns.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::layout::compute_rotation;
use crate::{Component, Layout, ObjectId, intersect_ranges};

/// One object's share of a component.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stripe {
    start: u64,
    end: u64,
    stripe_size: u64,
    index: u16,
    count: u16,
}

impl Component {
    /// Returns the share of `self.objects[index]`.
    pub fn get_stripe(&self, index: usize) -> Stripe {
        Stripe::new(self, index as u16, self.objects.len() as u16)
    }
}

impl Layout {
    pub fn find_stripe(&self, object: ObjectId) -> Option<Stripe> {
        self.components
            .iter()
            .find_map(|component| Some(component.get_stripe(component.objects.binary_search(&object).ok()?)))
    }
}

impl Stripe {
    /// Returns the share of object `index`, once `component` has `count` objects.
    pub fn new(component: &Component, index: u16, count: u16) -> Self {
        let Range { start, end } = component.range;
        Self { start, end, stripe_size: component.stripe_size, index, count }
    }

    /// Returns the mean share of the component's stripes in the first `size` bytes of the file.
    pub fn estimate_owned_bytes(&self, size: u64) -> u64 {
        size.min(self.end).saturating_sub(self.start) / u64::from(self.count.max(1))
    }

    /// Returns the stripe that owns the whole component, and into how many stripes the component is divided.
    pub fn get_whole_component(&self) -> (Self, usize) {
        (Self { index: 0, count: 1, ..*self }, self.count.into())
    }

    /// Rounds `offset` down to a multiple of the stripe size.
    pub fn get_unit_start(&self, offset: u64) -> u64 {
        offset - offset.checked_rem(self.stripe_size).unwrap_or(0)
    }

    pub fn count_owned_bytes(&self, range: Range<u64>) -> u64 {
        self.list_owned_ranges(range).map(|part| part.end - part.start).sum()
    }

    /// Returns the first contiguous part of `range` that belongs to this stripe.
    pub fn find_owned_range(&self, range: Range<u64>) -> Option<Range<u64>> {
        let mut range = intersect_ranges(&range, &(self.start..self.end));
        if self.count != 1 {
            let (first_unit, count) = (self.start.checked_div(self.stripe_size)?, u64::from(self.count));
            let position = range.start / self.stripe_size - first_unit;
            let locate_unit = |row: u64| {
                let column = (u64::from(self.index) + count - compute_rotation(row, count)) % count;
                row.checked_mul(count)?.checked_add(column)
            };
            let row = position.checked_div(count)?;
            let owned = locate_unit(row).filter(|&owned| owned >= position);
            let owned = owned.or_else(|| locate_unit(row.checked_add(1)?))?;
            let start = first_unit.checked_add(owned)?.checked_mul(self.stripe_size)?;
            range = intersect_ranges(&range, &(start..start.saturating_add(self.stripe_size)));
        }
        Some(range).filter(|range| !range.is_empty())
    }

    /// Returns the parts of `range` that belong to this stripe, in ascending order.
    pub fn list_owned_ranges(&self, range: Range<u64>) -> impl Iterator<Item = Range<u64>> + '_ {
        std::iter::successors(self.find_owned_range(range.clone()), move |previous| {
            self.find_owned_range(previous.end..range.end)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stripe_owns_one_unit_of_each_row() {
        let mut component =
            Component { range: 10..75, stripe_size: 10, objects: [1, 2, 3].map(ObjectId).to_vec() };
        let owned: Vec<_> = component.get_stripe(1).list_owned_ranges(25..1000).collect();
        assert_eq!(owned, [25..30, 40..50, 70..75]);
        assert_eq!(component.get_stripe(1).find_owned_range(50..70), None);
        component.objects.truncate(1);
        assert_eq!(component.get_stripe(0).find_owned_range(0..1000), Some(10..75));
    }

    fn create_layout(object_count: u64) -> Layout {
        let objects = (0..object_count).map(ObjectId).collect();
        Layout { components: vec![Component { range: 30..u64::MAX, stripe_size: 10, objects }] }
    }

    #[test]
    fn stripes_own_exactly_the_pieces_that_the_layout_gives_their_objects() {
        for object_count in [2, 3, 8, 33] {
            let layout = create_layout(object_count);
            for range in [30..4000, 777..1205, u64::MAX - 2000..u64::MAX] {
                for object in layout.list_objects() {
                    let pieces =
                        layout.split_range(range.clone()).filter(|piece| piece.object == Some(object));
                    let expected: Vec<_> = pieces.map(|piece| piece.range).collect();
                    let stripe = layout.find_stripe(object).unwrap();
                    assert_eq!(stripe.list_owned_ranges(range.clone()).collect::<Vec<_>>(), expected);
                }
            }
        }
    }

    #[test]
    fn equally_spaced_writers_spread_over_the_objects() {
        let layout = create_layout(8);
        for unit_count in 1..=1024 {
            let mut writer_counts = [0; 8];
            for rank in 0..64 {
                let unit = layout.get_unit(30 + 10 * unit_count * rank).unwrap();
                writer_counts[unit.object.unwrap().0 as usize] += 1;
            }
            assert!(writer_counts.iter().all(|&count| count <= 24), "{unit_count} units: {writer_counts:?}");
        }
    }

    #[test]
    fn the_rotation_of_stored_files_never_changes() {
        assert_eq!([0, 1, 2, 3, 4, 5].map(|row| compute_rotation(row, 32)), [0, 24, 27, 21, 15, 24]);
    }
}
