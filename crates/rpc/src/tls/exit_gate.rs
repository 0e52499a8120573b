//! Keeps handshakes from running while the process exits.
//!
//! `exit` frees AWS-LC's seed generator, after which a thread's first use of random numbers aborts the process.
//! AWS-LC can be built without that generator, but a library cannot choose that for the program that uses it.

use std::io;
use std::sync::Once;
use std::time::Duration;

use parking_lot::{RwLock, RwLockReadGuard};

/// After `fork`, the thread that holds the gate does not exist.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

static GATE: RwLock<()> = RwLock::new(());

/// Runs before the destructors of libraries.
extern "C" fn close_gate() {
    std::mem::forget(GATE.try_write_for(CLOSE_TIMEOUT));
}

/// Delays `exit` until the result is dropped. Fails once `exit` has begun.
pub(super) fn enter_gate() -> io::Result<RwLockReadGuard<'static, ()>> {
    static REGISTRATION: Once = Once::new();
    // SAFETY: `close_gate` may run on any thread at any time.
    REGISTRATION.call_once(|| _ = unsafe { libc::atexit(close_gate) });
    GATE.try_read().ok_or_else(|| io::Error::other("the process is exiting"))
}
