//! Ends a page lease at a coordinator, and tells the file's oldest object. If the coordinator stops, writers then wait
//! only until all of its holders have left, and not for the expiry of its subscriptions.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use stripefs_protocol::page_lease::*;
use stripefs_protocol::timing::PAGE_LEASE_DURATION;
use stripefs_rpc::Lane;
use tokio::sync::oneshot;

use super::OpenFile;

/// After this, the object is told although the coordinator has not answered.
const RELEASE_TIMEOUT: Duration = Duration::from_millis(100);

/// A holder that no longer relies on a coordinator.
pub(super) struct Departure {
    pub(super) holder: HolderId,
    /// `None` if the server has restarted, and the holder stays enrolled at its new process.
    pub(super) address: Option<SocketAddr>,
    /// From the last reply to a poll. Without one, the holder has sent no subscription.
    pub(super) enrollment: Option<(CoordinatorId, HolderDigest)>,
}

impl OpenFile {
    pub(super) async fn announce_departure(self: Arc<Self>, departure: Departure) {
        let (Departure { holder, address, enrollment }, runtime) = (departure, &self.context.runtime);
        let mut reply = None;
        if let Some(address) = address {
            let (context, (sender, receiver)) = (self.context.clone(), oneshot::channel());
            let call = ReleasePageLease { capability: self.get_view().capability, holder };
            runtime.spawn(async move { _ = sender.send(context.release_page_lease(address, call).await) });
            reply =
                runtime.run_with_timeout(RELEASE_TIMEOUT, receiver).await.ok().and_then(Result::ok).flatten();
        }
        let (coordinator, holders, counted_holder) = match (enrollment, reply) {
            (Some((id, holders)), _) if reply.is_none_or(|(other, _)| other != id) => {
                (id, holders, Some(holder))
            }
            (_, Some((id, holders))) => (id, holders, None),
            _ => return,
        };
        let build_call = |access| Unsubscribe { access, coordinator, holders, counted_holder };
        let unsubscribe = async {
            loop {
                let view = self.get_view();
                let Some(oldest) = view.objects.first() else { return };
                if self.query_object(&view, oldest.route.object, Lane::Control, build_call, |()| true).await
                    != Ok(None)
                {
                    return;
                }
            }
        };
        // The subscriptions have expired by then.
        _ = runtime.run_with_timeout(PAGE_LEASE_DURATION, unsubscribe).await;
    }
}
