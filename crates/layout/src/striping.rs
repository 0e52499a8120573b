//! The striping that a user requests with `setstripe`, and its limits.

use serde::{Deserialize, Serialize};

use crate::{Coding, Geometry, MAX_DATA_COUNT, MAX_PARITY_COUNT, ServerId};

pub const KIB: u64 = 1 << 10;
pub const MIB: u64 = 1 << 20;
pub const GIB: u64 = 1 << 30;

/// The largest file size, which is also the end of a layout's last component. The mount uses larger
/// offsets internally.
pub const MAX_FILE_SIZE: u64 = 1 << 60;
pub const STRIPE_SIZE_ALIGNMENT: u64 = 64 * KIB;
/// A write within one stripe unit is one atomic record, so this also bounds a request.
pub const MAX_STRIPE_SIZE: u64 = 64 * MIB;
pub const MAX_STRIPE_COUNT: u32 = 2000;
pub const MAX_COMPONENT_COUNT: usize = 16;
pub const MAX_COPY_COUNT: u8 = 8;
pub const DEFAULT_STRIPE_SIZE: u64 = 4 * MIB;
pub const DEFAULT_COPY_COUNT: u8 = 2;
pub const DEFAULT_WIDE_STRIPE_COUNT: u32 = 32;

/// How many objects a component has. Placement lowers it to the number of usable targets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum StripeCount {
    AtMost(u32),
    All,
}

impl StripeCount {
    pub fn get_limit(self) -> u32 {
        if let Self::AtMost(count) = self { count } else { MAX_STRIPE_COUNT }
    }
}

/// The striping of the bytes between the previous component's `end` and this `end`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ComponentStriping {
    pub end: u64,
    pub stripe_size: u64,
    pub stripe_count: StripeCount,
}

/// Restricts where objects are placed. The default allows every server.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Placement {
    pub pool: Option<String>,
    /// The allowed servers; empty allows all.
    pub servers: Vec<ServerId>,
    /// The server of the first stripe's primary.
    pub first_server: Option<ServerId>,
}

/// A file's requested striping, or a directory's default for new files.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "StoredStriping", into = "StoredStriping")]
pub struct Striping {
    pub components: Vec<ComponentStriping>,
    /// The copies of data that is not coded, and of the references to data that is.
    pub copy_count: u8,
    pub placement: Placement,
    pub coding: Coding,
}

#[derive(Serialize, Deserialize)]
struct StoredStriping {
    components: Vec<ComponentStriping>,
    copy_count: u8,
    pool: Option<String>,
    servers: Vec<ServerId>,
    ending: StoredEnding,
}

/// Version 1 ended with an `Option<ServerId>`, which has the encoding of the first two variants.
#[derive(Serialize, Deserialize)]
enum StoredEnding {
    AnyServer,
    FirstServer(ServerId),
    WithCoding(Option<ServerId>, Coding),
}

impl From<Striping> for StoredStriping {
    fn from(Striping { components, copy_count, placement, coding }: Striping) -> Self {
        let Placement { pool, servers, first_server } = placement;
        let ending = match coding {
            Coding::Automatic => first_server.map_or(StoredEnding::AnyServer, StoredEnding::FirstServer),
            _ => StoredEnding::WithCoding(first_server, coding),
        };
        Self { components, copy_count, pool, servers, ending }
    }
}

impl From<StoredStriping> for Striping {
    fn from(StoredStriping { components, copy_count, pool, servers, ending }: StoredStriping) -> Self {
        let (first_server, coding) = match ending {
            StoredEnding::AnyServer => (None, Coding::Automatic),
            StoredEnding::FirstServer(server) => (Some(server), Coding::Automatic),
            StoredEnding::WithCoding(first_server, coding) => (first_server, coding),
        };
        Self { components, copy_count, placement: Placement { pool, servers, first_server }, coding }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum StripingError {
    #[error("component count {0} is outside 1..={MAX_COMPONENT_COUNT}")]
    ComponentCount(usize),
    #[error("stripe size {0} is not a multiple of 64 KiB between 64 KiB and 64 MiB")]
    StripeSize(u64),
    #[error("stripe count {0} is outside 1..={MAX_STRIPE_COUNT}")]
    StripeCount(u32),
    #[error("component end {end} is not greater than the component's start {start}")]
    ComponentOrder { start: u64, end: u64 },
    #[error("component end {end} is not a multiple of stripe size {stripe_size}")]
    ComponentAlignment { end: u64, stripe_size: u64 },
    #[error("the last component ends at {0}; it must extend to the end of the file (-E eof)")]
    LastComponentEnd(u64),
    #[error("copy count {0} is outside 2..={MAX_COPY_COUNT}")]
    CopyCount(u8),
    #[error(
        "code {0} needs a data count in 2..={MAX_DATA_COUNT} and a parity count in 1..={MAX_PARITY_COUNT}"
    )]
    Geometry(Geometry),
    #[error(
        "code {geometry} needs more copies of its references than it has parities, but the copy count is {copy_count}"
    )]
    TooFewCopies { geometry: Geometry, copy_count: u8 },
}

impl Default for Striping {
    /// Keeps a small file on one object and spreads the rest of a large one.
    fn default() -> Self {
        let mut striping = Self::new(DEFAULT_STRIPE_SIZE, StripeCount::AtMost(DEFAULT_WIDE_STRIPE_COUNT));
        let first = ComponentStriping {
            end: DEFAULT_STRIPE_SIZE,
            stripe_size: DEFAULT_STRIPE_SIZE,
            stripe_count: StripeCount::AtMost(1),
        };
        striping.components.insert(0, first);
        striping
    }
}

impl Striping {
    /// Returns a striping with one component.
    pub fn new(stripe_size: u64, stripe_count: StripeCount) -> Self {
        Self {
            components: vec![ComponentStriping { end: MAX_FILE_SIZE, stripe_size, stripe_count }],
            copy_count: DEFAULT_COPY_COUNT,
            placement: Placement::default(),
            coding: Coding::Automatic,
        }
    }

    /// A copy count other than the default asks for whole copies, unless a code is named too.
    pub fn get_coding(&self) -> Coding {
        match self.coding {
            Coding::Automatic if self.copy_count != DEFAULT_COPY_COUNT => Coding::Disabled,
            coding => coding,
        }
    }

    pub fn validate(&self) -> Result<(), StripingError> {
        if !(1..=MAX_COMPONENT_COUNT).contains(&self.components.len()) {
            return Err(StripingError::ComponentCount(self.components.len()));
        }
        if !(DEFAULT_COPY_COUNT..=MAX_COPY_COUNT).contains(&self.copy_count) {
            return Err(StripingError::CopyCount(self.copy_count));
        }
        if let Coding::Fixed(geometry @ Geometry { data_count, parity_count }) = self.coding {
            if !(2..=MAX_DATA_COUNT).contains(&data_count) || !(1..=MAX_PARITY_COUNT).contains(&parity_count)
            {
                return Err(StripingError::Geometry(geometry));
            } else if self.copy_count <= parity_count {
                return Err(StripingError::TooFewCopies { geometry, copy_count: self.copy_count });
            }
        }
        let mut start = 0;
        for &ComponentStriping { end, stripe_size, stripe_count } in &self.components {
            if !(1..=MAX_STRIPE_SIZE).contains(&stripe_size) || stripe_size % STRIPE_SIZE_ALIGNMENT != 0 {
                return Err(StripingError::StripeSize(stripe_size));
            }
            if let StripeCount::AtMost(count) = stripe_count
                && !(1..=MAX_STRIPE_COUNT).contains(&count)
            {
                return Err(StripingError::StripeCount(count));
            }
            if end <= start {
                return Err(StripingError::ComponentOrder { start, end });
            }
            if end != MAX_FILE_SIZE && end % stripe_size != 0 {
                return Err(StripingError::ComponentAlignment { end, stripe_size });
            }
            start = end;
        }
        if start == MAX_FILE_SIZE { Ok(()) } else { Err(StripingError::LastComponentEnd(start)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn validation_names_the_bad_value() {
        assert_eq!(Striping::default().validate(), Ok(()));
        let validate = |size, count| Striping::new(size, StripeCount::AtMost(count)).validate();
        assert_eq!(validate(0, 1), Err(StripingError::StripeSize(0)));
        assert_eq!(validate(100_000, 1), Err(StripingError::StripeSize(100_000)));
        assert_eq!(validate(MIB, 0), Err(StripingError::StripeCount(0)));
        let validate_code = |data_count, parity_count| {
            let geometry = Geometry { data_count, parity_count };
            (Striping { coding: Coding::Fixed(geometry), ..Striping::default() }.validate(), geometry)
        };
        assert_eq!(validate_code(4, 1).0, Ok(()));
        let (result, geometry) = validate_code(1, 1);
        assert_eq!(result, Err(StripingError::Geometry(geometry)));
        let (result, geometry) = validate_code(8, 2);
        assert_eq!(result, Err(StripingError::TooFewCopies { geometry, copy_count: 2 }));
        let mut striping = Striping::default();
        striping.components.pop();
        assert_eq!(striping.validate(), Err(StripingError::LastComponentEnd(4 * MIB)));
    }
}
