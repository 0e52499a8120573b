//! Identifiers, file layouts and stripe arithmetic.
//!
//! A [`Layout`] maps each byte of a file to one object. Objects store bytes at their *file* offset, so
//! an object is a sparse copy of the file that holds only its own stripe units.

mod coding;
mod ids;
mod layout;
mod ranges;
mod restriping;
mod stripe;
mod striping;
mod time;
mod version;

pub use coding::*;
pub use ids::*;
pub use layout::{Component, Layout, Piece};
pub use ranges::*;
pub use restriping::{ComponentChange, StripingChange};
pub use stripe::Stripe;
pub use striping::*;
pub use time::{BootTime, Timestamp};
pub use version::ClusterVersion;
