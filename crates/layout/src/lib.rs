//! Identifiers, file layouts and stripe arithmetic.
//!
//! A [`Layout`] maps each byte of a file to one object. Objects store bytes at their *file* offset, so
//! an object is a sparse copy of the file that holds only its own stripe units.

mod ids;
mod layout;
mod ranges;
mod restriping;
mod stripe;
mod striping;
mod time;

pub use ids::*;
pub use layout::{Component, Layout, Piece};
pub use ranges::*;
pub use restriping::ComponentChange;
pub use stripe::Stripe;
pub use striping::*;
pub use time::{BootTime, Timestamp};

#[macro_export]
macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::OnceLock<Option<usize>> = std::sync::OnceLock::new();
        VALUE.get_or_init(|| std::env::var($name).ok().map(|v| v.parse().unwrap())).unwrap_or($default)
    }};
}
pub fn probe(index: usize, since: Timestamp) {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
    static SUMS: [(AtomicU64, AtomicU64); 16] = [const { (AtomicU64::new(0), AtomicU64::new(0)) }; 16];
    if knob!("K_PROBE", 0) == 0 { return; }
    let elapsed = std::time::SystemTime::now().duration_since(since.into()).unwrap_or_default().as_micros() as u64;
    let sum = SUMS[index].1.fetch_add(elapsed, Relaxed);
    let n = knob!("K_PROBE", 0) as u64;
    if SUMS[index].0.fetch_add(1, Relaxed) % n == n - 1 {
        SUMS[index].1.store(0, Relaxed);
        eprintln!("PROBE {index} {}", sum / n);
    }
}
