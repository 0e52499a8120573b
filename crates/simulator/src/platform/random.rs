//! The one source of randomness in a run.

use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

pub(crate) struct Random(Mutex<Xoshiro256PlusPlus>);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(Mutex::new(Xoshiro256PlusPlus::seed_from_u64(seed)))
    }

    pub fn draw_number<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.0.lock().random_range(range)
    }

    pub fn draw_bool(&self, probability: f64) -> bool {
        probability > 0.0 && self.0.lock().random_bool(probability)
    }

    /// Draws on a logarithmic scale, so that short and long durations are both common.
    pub fn draw_duration(&self, milliseconds: Range<f64>) -> Duration {
        Duration::from_secs_f64(self.draw_number(milliseconds.start.ln()..milliseconds.end.ln()).exp() / 1e3)
    }

    pub fn choose_item<'a, T>(&self, items: &'a [T]) -> &'a T {
        items.choose(&mut *self.0.lock()).expect("items is not empty")
    }

    pub fn choose_weighted<T: Copy>(&self, items: &[(T, u32)]) -> T {
        items.choose_weighted(&mut *self.0.lock(), |item| item.1).expect("some weight is positive").0
    }

    /// Disables some items at random. A run with few kinds of events explores their interaction deeply.
    pub fn choose_subset<T: Copy>(&self, items: &[(T, u32)]) -> Vec<(T, u32)> {
        let required_index = self.draw_number(0..items.len());
        let selected =
            items.iter().enumerate().filter(|(index, _)| *index == required_index || self.draw_bool(0.6));
        selected.map(|(_, item)| *item).collect()
    }
}
