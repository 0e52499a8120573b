//! What a leader keeps in memory about sessions. None of it does I/O, and a new leader rebuilds all of it.

mod jobs;
mod layout_locks;
mod leases;
mod lock_waiters;
mod reports;
mod table;

pub(crate) use jobs::JobTable;
pub(crate) use leases::{Exemption, LeaseTable};
pub(crate) use lock_waiters::{LockWaiters, WaiterId};
pub(crate) use reports::{ReportTable, summarize_activity};
pub(crate) use table::{SessionTable, WriteAccess};
