//! Recognizes appends.
//!
//! The kernel sends an `RWF_APPEND` write as a plain write at its cached size. That is the true end unless another
//! mount extends the file at the same time, so for a write at that size the mount reads the flag from the caller.

use fuser::Errno;
use stripefs_client::{Bytes, File};

use super::Result;
use super::position::IS_BUFFERED_IO_SYNCHRONOUS;
use crate::convert::to_errno;
use crate::inspection::{AsynchronousInterfaces, Origin, Transfer, WriteCall};
use crate::kernel_inode::{PendingWrite, WritePosition};
use crate::request::Caller;

/// Where a direct write belongs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Placement {
    AtOffset,
    AtEnd,
    /// A write at the kernel's size, whose flags are unknown.
    Ambiguous,
}

/// `has_append_flag` tells whether the descriptor has `O_APPEND`, and `is_direct` whether it has `O_DIRECT`.
pub(super) async fn find_placement(
    caller: &Caller,
    transfer: Transfer,
    write: &mut PendingWrite<'_>,
    has_append_flag: bool,
    is_direct: bool,
) -> Result<Placement> {
    let is_uncertain = write.verify_position().await;
    if write.position == WritePosition::Inside && !has_append_flag && !is_uncertain {
        return Ok(Placement::AtOffset);
    }
    // Boxed to keep the future of a parallel write small.
    Box::pin(async {
        let thread = caller.get_thread();
        // The thread of an asynchronous write with `RWF_NOAPPEND` is in a later call by now, which may be an append.
        if write.position == WritePosition::Inside
            && (thread.find_interfaces().await.unwrap_or_default() != AsynchronousInterfaces::default() || thread.has_exited())
        {
            return Ok(Placement::AtOffset);
        }
        let call = thread.find_write_call(transfer, !is_direct && *IS_BUFFERED_IO_SYNCHRONOUS).await;
        let appends = call.map(|call| {
            call.flags & libc::RWF_APPEND != 0 || has_append_flag && call.flags & libc::RWF_NOAPPEND == 0
        });
        if appends == Some(false) && write.position != WritePosition::Inflated {
            let is_ambiguous = call == Some(WriteCall::RETURNED) && write.may_be_overtaken_append();
            return Ok(if is_ambiguous { Placement::Ambiguous } else { Placement::AtOffset });
        }
        // The offset is that of an inflated size only by the program's choice.
        if appends == Some(false) && thread.find_origin(transfer).await == Some(Origin::Call { uses_position: false }) {
            return Err(Errno::EFBIG);
        }
        let is_append = appends.unwrap_or(has_append_flag);
        let is_past_end = matches!(write.position, WritePosition::PastEnd | WritePosition::Inflated);
        let is_partial = call.map_or(has_append_flag && is_past_end, |call| call.has_parallel_requests);
        if is_append {
            write.record_append(is_partial);
        }
        let is_at_end = write.wait_for_predecessors(is_partial).await? || write.position == WritePosition::AtEnd;
        match (appends, write.position) {
            (Some(_), _) | (_, WritePosition::Inflated) => Ok(Placement::AtEnd),
            _ if is_at_end => Ok(if is_append { Placement::AtEnd } else { Placement::Ambiguous }),
            _ if is_append => {
                tracing::warn!(file = %transfer.file, transfer.offset, "refused a write that may have RWF_NOAPPEND: its call cannot be read");
                Err(Errno::EOPNOTSUPP)
            }
            _ => Ok(Placement::AtOffset),
        }
    })
    .await
}

/// Writes `data` and returns true if `offset` is the end of the file, where both meanings agree. Returns false if
/// the range is a hole, where an append precedes the concurrent write that has made it one.
///
/// It fails if the write, were it an append, would overwrite another mount's concurrent write.
pub(super) async fn try_ambiguous_write(file: &File, offset: u64, data: &Bytes) -> Result<bool> {
    if file.append_data_at(offset, data.clone()).await.map_err(to_errno)? {
        return Ok(true);
    }
    if file.seek_data(offset).await.map_err(to_errno)?.is_none_or(|start| start >= offset + data.len() as u64)
    {
        return Ok(false);
    }
    tracing::warn!(file = %file.get_id(), offset, "refused a write that may have RWF_APPEND: its call cannot be read");
    Err(Errno::EAGAIN)
}
