//! The methods that answer requests. A read is linearizable if its caller has confirmed the leadership first.

mod administration;
pub(crate) mod layout;
pub(crate) mod scheduling;
mod server;
