//! A change of an existing file's striping.

use serde::{Deserialize, Serialize};

use crate::{
    Coding, ComponentStriping, DEFAULT_COPY_COUNT, MAX_PARITY_COUNT, StripeCount, Striping, StripingError,
};

/// A new component. `None` keeps the value of the current component that holds the byte before `end`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ComponentChange {
    pub end: u64,
    pub stripe_size: Option<u64>,
    pub stripe_count: Option<StripeCount>,
}

/// What a restripe changes. `None` keeps the current value, so the default only rewrites the data.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StripingChange {
    pub components: Option<Vec<ComponentChange>>,
    pub coding: Option<Coding>,
    /// With a new `coding`, `None` is the lowest count that it permits.
    pub copy_count: Option<u8>,
}

impl From<Vec<ComponentChange>> for StripingChange {
    fn from(components: Vec<ComponentChange>) -> Self {
        Self { components: Some(components), ..Self::default() }
    }
}

impl Striping {
    pub fn apply_change(&self, change: &StripingChange) -> Result<Self, StripingError> {
        let min_copy_count = change.coding.map(|coding| match coding {
            Coding::Fixed(geometry) => geometry.parity_count.clamp(1, MAX_PARITY_COUNT) + 1,
            Coding::Automatic | Coding::Disabled => DEFAULT_COPY_COUNT,
        });
        let striping = Self {
            coding: change.coding.unwrap_or(self.coding),
            copy_count: change.copy_count.or(min_copy_count).unwrap_or(self.copy_count),
            ..self.clone()
        };
        match &change.components {
            Some(changes) => striping.change_components(changes),
            None => striping.validate().map(|()| striping),
        }
    }

    /// Returns this striping with its components replaced by `changes`.
    pub fn change_components(&self, changes: &[ComponentChange]) -> Result<Self, StripingError> {
        let components = changes.iter().filter_map(|change| {
            let current = self.components.iter().find(|current| current.end >= change.end);
            let current = current.or(self.components.last())?;
            Some(ComponentStriping {
                end: change.end,
                stripe_size: change.stripe_size.unwrap_or(current.stripe_size),
                stripe_count: change.stripe_count.unwrap_or(current.stripe_count),
            })
        });
        let striping = Self { components: components.collect(), ..self.clone() };
        striping.validate().map(|()| striping)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MAX_FILE_SIZE, MIB};

    #[test]
    fn a_new_coding_resets_the_copy_count_unless_one_is_given() {
        let current = Striping { copy_count: 4, ..Striping::default() };
        let get_copy_count = |coding, copy_count| {
            let change = StripingChange { components: None, coding, copy_count };
            current.apply_change(&change).map(|striping| striping.copy_count)
        };
        let geometry = crate::Geometry { data_count: 8, parity_count: 2 };
        assert_eq!(get_copy_count(None, None), Ok(4));
        assert_eq!(get_copy_count(Some(Coding::Automatic), None), Ok(2));
        assert_eq!(get_copy_count(Some(Coding::Fixed(geometry)), None), Ok(3));
        let error = StripingError::TooFewCopies { geometry, copy_count: 2 };
        assert_eq!(get_copy_count(Some(Coding::Fixed(geometry)), Some(2)), Err(error));
    }

    #[test]
    fn unspecified_values_come_from_the_component_at_the_same_offset() {
        let change = |end| ComponentChange { end, stripe_size: Some(MIB), stripe_count: None };
        let striping = Striping::default().change_components(&[change(MIB), change(MAX_FILE_SIZE)]).unwrap();
        let counts: Vec<_> = striping.components.iter().map(|component| component.stripe_count).collect();
        assert_eq!(counts, [StripeCount::AtMost(1), StripeCount::AtMost(32)]);
        assert!(striping.components.iter().all(|component| component.stripe_size == MIB));
        assert_eq!(striping.change_components(&[change(MIB)]), Err(StripingError::LastComponentEnd(MIB)));
    }
}
