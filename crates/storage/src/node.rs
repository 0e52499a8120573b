//! What all targets of one server share.

use std::sync::Arc;

use stripefs_layout::Epoch;
use stripefs_protocol::Frame;
use stripefs_protocol::peer::{PeerBody, PeerMessage, PrimaryMessage};
use stripefs_protocol::storage::ServerClock;
use stripefs_rpc::{Lane, Transport};
use stripefs_runtime::Runtime;

use crate::StorageOptions;
use crate::controller_link::ProblemQueue;

pub(crate) struct Node {
    pub runtime: Runtime,
    pub transport: Arc<dyn Transport>,
    pub options: StorageOptions,
    pub registration: Epoch,
    pub problems: ProblemQueue,
}

impl Node {
    pub fn get_clock(&self) -> ServerClock {
        ServerClock { registration: self.registration, time: self.runtime.get_boot_time() }
    }

    pub fn send_message(&self, message: &PeerMessage) {
        let lane = match &message.body {
            // These must stay in order.
            PeerBody::ToMember(
                PrimaryMessage::Activate(_) | PrimaryMessage::Append { .. } | PrimaryMessage::Probe { .. },
            ) => Lane::Data(message.from.replica.0),
            _ => Lane::Control,
        };
        self.transport.send_frame(message.to.address, lane, Frame::encode(message));
    }
}
