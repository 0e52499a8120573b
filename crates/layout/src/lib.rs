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

pub use coding::*;
pub use ids::*;
pub use layout::{Component, Layout, Piece};
pub use ranges::*;
pub use restriping::{ComponentChange, StripingChange};
pub use stripe::Stripe;
pub use striping::*;
pub use time::{BootTime, Timestamp};

/// Returns the number in an environment variable, for comparing variants. It allocates nothing.
#[macro_export]
macro_rules! read_variant {
    ($name:literal, $default:expr) => {{
        unsafe extern "C" {
            fn getenv(name: *const std::ffi::c_char) -> *const std::ffi::c_char;
            fn atol(text: *const std::ffi::c_char) -> u64;
        }
        // SAFETY: both strings end with a zero.
        static VALUE: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| unsafe {
            let text = getenv(concat!($name, "\0").as_ptr().cast());
            if text.is_null() { $default } else { atol(text) }
        });
        *VALUE
    }};
}
