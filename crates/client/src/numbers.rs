//! The numbers and watermarks that make retried requests take effect once.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

/// The numbers of the requests that may still be retried at one object, or at the metadata service.
#[derive(Default)]
pub(crate) struct InFlightNumbers(Mutex<BTreeSet<u64>>);

/// Holds the watermark at or below `number` until it is dropped.
pub(crate) struct InFlightNumber {
    numbers: Arc<InFlightNumbers>,
    pub(crate) number: u64,
    /// The lowest number that was in flight when this one was allocated.
    pub(crate) watermark: u64,
}

impl InFlightNumbers {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    pub(crate) fn allocate_number(self: &Arc<Self>, counter: &AtomicU64) -> InFlightNumber {
        let mut numbers = self.0.lock();
        // Drawn under the lock, so that no watermark passes a number that is not inserted yet.
        let number = counter.fetch_add(1, Ordering::Relaxed) + 1;
        let watermark = numbers.first().copied().unwrap_or(number);
        numbers.insert(number);
        InFlightNumber { numbers: self.clone(), number, watermark }
    }
}

impl Drop for InFlightNumber {
    fn drop(&mut self) {
        self.numbers.0.lock().remove(&self.number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_watermark_is_the_lowest_number_in_flight() {
        let (numbers, counter) = (Arc::<InFlightNumbers>::default(), AtomicU64::new(0));
        let first = numbers.allocate_number(&counter);
        drop(numbers.allocate_number(&counter));
        let third = numbers.allocate_number(&counter);
        assert_eq!((third.number, third.watermark), (3, 1));
        drop(first);
        assert_eq!(numbers.allocate_number(&counter).watermark, 3);
        drop(third);
        assert_eq!(numbers.allocate_number(&counter).watermark, 5);
    }
}
