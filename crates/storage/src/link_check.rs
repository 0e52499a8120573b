//! Finds a server that answers on its control connections, while those for its data fail, as after an MTU mismatch.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use parking_lot::Mutex;
use stripefs_layout::ReplicaId;
use stripefs_protocol::Frame;
use stripefs_protocol::metadata::{ChoosePeer, Problem, ReportProblems};
use stripefs_protocol::peer::{PeerBody, PeerMessage, PrimaryMessage};
use stripefs_protocol::storage::{ObjectAccess, ReadClock, StorageError, StorageRequest};
use stripefs_protocol::timing::SILENCE_TIMEOUT;
use stripefs_rpc::Lane;

use crate::driver::Driver;
use crate::node::Node;
use crate::target::Target;

/// An earlier failure is a reset, after which a new connection may work.
const MIN_FAILURE_DURATION: Duration = Duration::from_millis(SILENCE_TIMEOUT.as_millis() as u64 * 3 / 4);
/// Exceeds a jumbo frame.
const LARGE_CALL_BYTES: usize = 16 << 10;

/// The members to which a check is in flight.
#[derive(Default)]
pub(crate) struct LinkChecks(Mutex<BTreeSet<ReplicaId>>);

impl Driver {
    /// Sends a call with the probe of a member that is behind, on the same connection. A message is lost silently, whereas a
    /// call fails. It has no timeout while data flows, so a member that is only slow passes.
    pub fn check_data_link(&self, message: &PeerMessage) {
        let (primary, member, epoch) = (message.from, message.to, message.epoch);
        if !matches!(message.body, PeerBody::ToMember(PrimaryMessage::Probe { .. }))
            || !self.target.link_checks.0.lock().insert(member.replica)
        {
            return;
        }
        let (target, identity, lane) =
            (self.target.clone(), self.replica.get_state().identity, Lane::Data(self.id.0));
        self.target.node.runtime.spawn(async move {
            let (node, start_time) = (&target.node, target.node.runtime.get_boot_time());
            let mut result = node.transport.call(member.address, lane, ReadClock).await;
            let retry_delay = MIN_FAILURE_DURATION.saturating_sub(node.runtime.get_boot_time() - start_time);
            if result.is_err() && !retry_delay.is_zero() {
                node.runtime.sleep(retry_delay).await;
                result = node.transport.call(member.address, lane, ReadClock).await;
            }
            target.link_checks.0.lock().remove(&member.replica);
            if result.is_err() {
                let faults =
                    join(drops_packets_to_leader(node), drops_packets_to_peer(node, member.address)).await;
                let location = if faults.0 || faults.1 { primary } else { member };
                node.problems.add_report(identity, epoch, Problem::MemberUnreachable(location));
            }
        });
    }
}

/// Returns whether the metadata service answers a small call of this server, but not a large one.
async fn drops_packets_to_leader(node: &Node) -> bool {
    let is_answered = async |length, lane| {
        let call = ReportProblems { padding: vec![0; length], reports: Vec::new() };
        let reply = node.metadata.call_on_lane(lane, call, None);
        matches!(node.runtime.run_with_timeout(SILENCE_TIMEOUT / 4, reply).await, Ok(Ok(_)))
    };
    join(is_answered(0, Lane::Control), is_answered(LARGE_CALL_BYTES, Lane::Data(0))).await == (true, false)
}

/// Returns whether `member` answers a small call of this server, but a third storage server no large one.
async fn drops_packets_to_peer(node: &Node, member: SocketAddr) -> bool {
    let request = ChoosePeer { excluded_addresses: [node.options.address, member] };
    let replies =
        join(node.transport.call(member, Lane::Control, ReadClock), node.metadata.call(request, None));
    let Ok((Ok(_), Ok(Some(peer)))) = node.runtime.run_with_timeout(SILENCE_TIMEOUT / 4, replies).await
    else {
        return false;
    };
    let mut frame = Frame::encode(&StorageRequest::from(ReadClock));
    frame.attachments.push(vec![0; LARGE_CALL_BYTES].into());
    // The call may need a new connection.
    let reply = node.transport.call_frame(peer, Lane::Data(0), frame);
    !matches!(node.runtime.run_with_timeout(SILENCE_TIMEOUT / 2, reply).await, Ok(Ok(_)))
}

impl Target {
    /// Runs `fetch`, which gets the bytes of a client's read from other servers, and reports if that ends with a timeout.
    pub async fn monitor_fetch<T>(
        self: &Arc<Self>,
        ObjectAccess { replica, epoch, .. }: ObjectAccess,
        fetch: impl Future<Output = Result<T, StorageError>>,
    ) -> Result<T, StorageError> {
        let start_time = self.node.runtime.get_boot_time();
        let result = fetch.await;
        if matches!(result, Err(StorageError::NotReady))
            && self.node.runtime.get_boot_time() - start_time >= MIN_FAILURE_DURATION
        {
            self.run_action(replica, None, move |driver| {
                let Ok(driver) = driver else { return };
                let state = driver.replica.get_state();
                driver.target.node.problems.add_report(state.identity, epoch, Problem::SourcesUnreachable);
            });
        }
        result
    }
}
