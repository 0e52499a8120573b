//! Keeps writable pages from being filled between the recall before another client's overwrite and its commit.

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use stripefs_flow::Backoff;
use stripefs_protocol::Capability;
use stripefs_protocol::history::WriteId;
use stripefs_protocol::metadata::DelayCause;
use stripefs_protocol::page_lease::{CheckOverwrites, WithdrawOverwrite};
use stripefs_protocol::storage::StorageError;
use stripefs_protocol::timing::PAGE_LEASE_DURATION;
use stripefs_rpc::Lane;

use super::view::ObjectView;
use super::{LeaseHolder, OpenFile};
use crate::context::Context;
use crate::slow_calls::Wait;
use crate::{Error, Result};

const CHECK_BACKOFF: Backoff = Backoff::new(Duration::from_millis(1), Duration::from_millis(50));

impl OpenFile {
    /// Returns whether another client is overwriting a part of `range`.
    async fn check_overwrites(self: &Arc<Self>, range: Range<u64>, reserves_range: bool) -> Result<bool> {
        loop {
            let (view, client) = (self.get_view(), self.context.id);
            let checks = view.layout.split_range(range.clone()).filter_map(|piece| {
                let build_call = move |access| CheckOverwrites {
                    access,
                    client,
                    range: piece.range.clone(),
                    reserves_range,
                };
                Some(self.query_object(&view, piece.object?, Lane::Control, build_call, |_| true))
            });
            match try_join_all(Vec::from_iter(checks)).await {
                Ok(replies) if replies.contains(&None) => {}
                Ok(replies) => return Ok(replies.contains(&Some(true))),
                // A server of the previous release refuses the request.
                Err(Error::Storage { error: StorageError::InvalidRequest(_), .. }) => return Ok(false),
                Err(error) => return Err(error),
            }
        }
    }

    /// Returns once every overwrite of `range` has either committed, or will recall the range before it does. The
    /// recalls must not wait for the caller while the result of `park_read` exists.
    pub(crate) async fn wait_for_overwrites<G>(
        self: &Arc<Self>,
        holder: &Arc<LeaseHolder>,
        range: Range<u64>,
        mut park_read: impl FnMut() -> G,
    ) -> Result<()> {
        if !self.check_overwrites(range.clone(), false).await? {
            return Ok(());
        }
        let (_wait, runtime) = (Wait::begin(DelayCause::Lease), &self.context.runtime);
        let check_repeatedly = async {
            for check_count in 0.. {
                let parked_read = park_read();
                runtime.sleep(CHECK_BACKOFF.get_delay(check_count)).await;
                drop(parked_read);
                if !self.check_overwrites(range.clone(), true).await? {
                    break;
                }
            }
            Ok(())
        };
        let result = tokio::select! {
            biased;
            // Any that remain are repetitions of writes that cannot commit.
            result = runtime.run_with_timeout(PAGE_LEASE_DURATION, check_repeatedly) => result.ok(),
            () = holder.wait_for_blocked_recall() => None,
        };
        if result.is_none() {
            holder.extend_running_recalls(range.clone());
        }
        let file = self.clone();
        // The reservation expires if this fails.
        runtime.spawn(async move { _ = file.check_overwrites(range, false).await });
        result.unwrap_or(Ok(()))
    }
}

/// A primary's record of an overwrite that it has refused with `WritablePagesHeld`. Fills wait for its commit, so an
/// overwrite that fails or is cancelled withdraws it.
pub(super) struct Announcement<'a> {
    context: &'a Context,
    withdrawal: Option<Box<(SocketAddr, WithdrawOverwrite)>>,
}

impl<'a> Announcement<'a> {
    pub(super) fn new(context: &'a Context) -> Self {
        Self { context, withdrawal: None }
    }

    pub(super) fn is_known_to(&self, target: &ObjectView) -> bool {
        self.withdrawal
            .as_ref()
            .is_some_and(|withdrawal| withdrawal.1.access.replica == target.route.primary.replica)
    }

    pub(super) fn record_refusal(&mut self, target: &ObjectView, capability: Capability, id: WriteId) {
        let call = WithdrawOverwrite { access: target.create_access(capability), id };
        self.withdrawal = Some(Box::new((target.route.primary.address, call)));
    }

    pub(super) fn record_commit(&mut self) {
        self.withdrawal = None;
    }
}

impl Drop for Announcement<'_> {
    fn drop(&mut self) {
        let Some((address, call)) = self.withdrawal.take().map(|withdrawal| *withdrawal) else { return };
        let transport = self.context.transport.clone();
        // The record expires if this fails.
        self.context.runtime.spawn(async move { _ = transport.call(address, Lane::Control, call).await });
    }
}
