//! Finds a member that answers on the control connection, while the connection for its data fails, as after an MTU mismatch.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use stripefs_layout::ReplicaId;
use stripefs_protocol::metadata::Problem;
use stripefs_protocol::peer::{PeerBody, PeerMessage, PrimaryMessage};
use stripefs_protocol::storage::ReadClock;
use stripefs_protocol::timing::SILENCE_TIMEOUT;
use stripefs_rpc::Lane;

use crate::driver::Driver;

/// The members to which a check is in flight.
#[derive(Default)]
pub(crate) struct LinkChecks(Mutex<BTreeSet<ReplicaId>>);

impl Driver {
    /// Sends a call with the probe of a member that is behind, on the same connection. A message is lost silently, whereas a
    /// call fails. It has no timeout while data flows, so a member that is only slow passes.
    pub fn check_data_link(&self, message: &PeerMessage) {
        let (member, epoch) = (message.to, message.epoch);
        if !matches!(message.body, PeerBody::ToMember(PrimaryMessage::Probe { .. }))
            || !self.target.link_checks.0.lock().insert(member.replica)
        {
            return;
        }
        let (target, identity, lane) =
            (self.target.clone(), self.replica.get_state().identity, Lane::Data(self.id.0));
        self.target.node.runtime.spawn(async move {
            let (node, start_time) = (&target.node, target.node.runtime.get_boot_time());
            let result = node.transport.call(member.address, lane, ReadClock).await;
            target.link_checks.0.lock().remove(&member.replica);
            // After a reset, a new connection may work.
            if result.is_err() && node.runtime.get_boot_time() - start_time >= SILENCE_TIMEOUT * 3 / 4 {
                node.problems.add_report(identity, epoch, Problem::MemberUnreachable(member));
            }
        });
    }
}
