//! A condition variable on which one thread may poll before it sleeps.

use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Instant;

use parking_lot::{Condvar, MutexGuard};
use stripefs_runtime::polling::{begin_wait, end_wait};

const NO_POLLER: u8 = 0;
const POLLING: u8 = 1;
const NOTIFIED: u8 = 2;

#[derive(Default)]
pub struct PollingCondvar {
    sleepers: Condvar,
    /// Becomes `POLLING` and `NO_POLLER` only under the waiters' mutex, so no notification is lost.
    poller: AtomicU8,
}

impl PollingCondvar {
    fn change_poller(&self, old_state: u8, new_state: u8) -> bool {
        self.poller.compare_exchange(old_state, new_state, Ordering::SeqCst, Ordering::SeqCst).is_ok()
    }

    pub fn notify_one(&self) {
        if !self.change_poller(POLLING, NOTIFIED) {
            self.sleepers.notify_one();
        }
    }

    pub fn notify_all(&self) {
        self.change_poller(POLLING, NOTIFIED);
        self.sleepers.notify_all();
    }

    pub fn wait<T>(&self, guard: &mut MutexGuard<'_, T>) {
        let permit = begin_wait();
        if !permit
            .is_some_and(|permit| self.poll_notification(guard, |is_notified| permit.poll_until(is_notified)))
        {
            self.sleepers.wait(guard);
        }
        end_wait();
    }

    /// Runs `poll` without the lock, unless another thread polls. Returns whether this thread was notified.
    fn poll_notification<T>(
        &self,
        guard: &mut MutexGuard<'_, T>,
        poll: impl FnOnce(&dyn Fn() -> bool),
    ) -> bool {
        if !self.change_poller(NO_POLLER, POLLING) {
            return false;
        }
        MutexGuard::unlocked(guard, || poll(&|| self.poller.load(Ordering::SeqCst) == NOTIFIED));
        self.poller.swap(NO_POLLER, Ordering::SeqCst) == NOTIFIED
    }

    pub fn wait_until<T>(&self, guard: &mut MutexGuard<'_, T>, deadline: Instant) {
        self.sleepers.wait_until(guard, deadline);
    }
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;

    use super::*;

    #[test]
    fn a_poller_gets_a_notification_that_follows_its_last_check() {
        let (condvar, mutex) = (PollingCondvar::default(), Mutex::new(()));
        for notify in [PollingCondvar::notify_one, PollingCondvar::notify_all] {
            assert!(condvar.poll_notification(&mut mutex.lock(), |is_notified| {
                assert!(!is_notified());
                notify(&condvar);
            }));
            assert!(!condvar.poll_notification(&mut mutex.lock(), |is_notified| assert!(!is_notified())));
        }
    }

    #[test]
    fn a_second_waiter_neither_polls_nor_takes_the_notification() {
        let (condvar, mutex) = (PollingCondvar::default(), Mutex::new(()));
        assert!(condvar.poll_notification(&mut mutex.lock(), |is_notified| {
            condvar.notify_one();
            assert!(!condvar.poll_notification(&mut mutex.lock(), |_| panic!("two threads poll")));
            assert!(is_notified());
        }));
    }
}
