//! The file offsets that one object owns.

use std::ops::Range;

use serde::{Deserialize, Serialize};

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

    pub fn count_owned_bytes(&self, range: Range<u64>) -> u64 {
        self.list_owned_ranges(range).map(|part| part.end - part.start).sum()
    }

    /// Returns the first contiguous part of `range` that belongs to this stripe.
    pub fn find_owned_range(&self, range: Range<u64>) -> Option<Range<u64>> {
        let mut range = intersect_ranges(&range, &(self.start..self.end));
        if self.count != 1 {
            let (unit_index, count) = (range.start.checked_div(self.stripe_size)?, u64::from(self.count));
            let stripe_index = (unit_index - self.start / self.stripe_size).checked_rem(count)?;
            let distance = (u64::from(self.index) + count - stripe_index) % count;
            let start = unit_index.checked_add(distance)?.checked_mul(self.stripe_size)?;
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
    fn a_stripe_owns_every_third_unit_of_its_component() {
        let mut component =
            Component { range: 10..85, stripe_size: 10, objects: [1, 2, 3].map(ObjectId).to_vec() };
        let owned: Vec<_> = component.get_stripe(1).list_owned_ranges(25..1000).collect();
        assert_eq!(owned, [25..30, 50..60, 80..85]);
        assert_eq!(component.get_stripe(1).find_owned_range(30..50), None);
        component.objects.truncate(1);
        assert_eq!(component.get_stripe(0).find_owned_range(0..1000), Some(10..85));
    }
}
