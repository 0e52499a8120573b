//! The holder's side of the page leases under which a mount's kernel keeps a file's size and pages.
//!
//! This crate decides what may be cached and until when. The client sends the requests, and the mount implements
//! [`PageCache`]. `docs/internals/leases.md` describes the protocol.

mod cache;
mod holders;
mod state;
mod watch;

pub use cache::{PageCache, PageRecall};
pub use holders::{Holder, LeaseHolders, Renewer};
pub use state::{LeaseState, ObjectReplies, SubscriptionPlan, get_deadline};
