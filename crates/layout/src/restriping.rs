//! A change of an existing file's striping.

use serde::{Deserialize, Serialize};

use crate::{ComponentStriping, StripeCount, Striping, StripingError};

/// A new component. `None` keeps the value of the current component that holds the byte before `end`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ComponentChange {
    pub end: u64,
    pub stripe_size: Option<u64>,
    pub stripe_count: Option<StripeCount>,
}

impl Striping {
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
    fn unspecified_values_come_from_the_component_at_the_same_offset() {
        let change = |end| ComponentChange { end, stripe_size: Some(MIB), stripe_count: None };
        let striping = Striping::default().change_components(&[change(MIB), change(MAX_FILE_SIZE)]).unwrap();
        let counts: Vec<_> = striping.components.iter().map(|component| component.stripe_count).collect();
        assert_eq!(counts, [StripeCount::AtMost(1), StripeCount::AtMost(32)]);
        assert!(striping.components.iter().all(|component| component.stripe_size == MIB));
        assert_eq!(striping.change_components(&[change(MIB)]), Err(StripingError::LastComponentEnd(MIB)));
    }
}
