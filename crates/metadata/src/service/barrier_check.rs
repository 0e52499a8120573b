//! Delays or refuses a truncate or time change before its proposal, while it could not take effect.

use stripefs_controller::BarrierCause;
use stripefs_protocol::metadata::SetAttributes;

use super::Leader;
use crate::failure::Result;
use crate::namespace::{check_changes, get_inode};
use crate::state::replies::has_reply;

impl Leader {
    pub(super) async fn check_barrier(&self, request: &SetAttributes) -> Result<()> {
        let cause =
            request.changes.size.map_or(BarrierCause::TimeChange, |size| BarrierCause::Truncate { size });
        let Err(error) = self.controller.check_barrier(request.file, cause) else { return Ok(()) };
        // A repeated or invalid request starts no barrier, and gets the answer of its command.
        let request = request.clone();
        let starts_barrier = self.read_state(move |view| {
            Ok(!has_reply(view, request.id)?
                && check_changes(&get_inode(view, request.file)?, &request).is_ok())
        });
        if starts_barrier.await? { Err(error.into()) } else { Ok(()) }
    }
}
