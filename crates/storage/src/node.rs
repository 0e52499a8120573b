//! What all targets of one server share.

use std::sync::Arc;

use parking_lot::Mutex;
use stripefs_coding::ShardClient;
use stripefs_flow::{CreditPool, Flow};
use stripefs_layout::{BootTime, Epoch};
use stripefs_protocol::Frame;
use stripefs_protocol::inventory::FileLabel;
use stripefs_protocol::page_lease::{PeerEnvelope, SubscriptionHandover};
use stripefs_protocol::peer::{PeerBody, PeerMessage, PrimaryMessage};
use stripefs_protocol::storage::ServerClock;
use stripefs_rpc::{Lane, MetadataClient, Transport};
use stripefs_runtime::Runtime;

use crate::StorageOptions;
use crate::archive::ArchiveCache;
use crate::backing::{FetchWindow, ImportLimits};
use crate::controller_link::ProblemQueue;
use crate::io_class::{Direction, Link, count_attached_bytes};
use crate::node_meter::SenderTable;
use crate::page_leases::Coordinators;
use crate::read_only_lease::ReadOnlyLease;
use crate::registration::SeenMetadata;
use crate::space::FullTargets;

pub(crate) struct Node {
    pub runtime: Runtime,
    pub transport: Arc<dyn Transport>,
    pub metadata: MetadataClient,
    pub link: Link,
    pub senders: Mutex<SenderTable>,
    pub shard_client: ShardClient,
    pub options: StorageOptions,
    pub registration: Epoch,
    pub read_only_lease: ReadOnlyLease,
    pub seen_metadata: SeenMetadata,
    pub version_link: crate::version::VersionLink,
    pub start_time: BootTime,
    pub coordinators: Arc<Coordinators>,
    pub problems: ProblemQueue,
    pub full_targets: FullTargets,
    pub archive: ArchiveCache,
    /// For the reads of uploads, which the primaries serve as a program's.
    pub upload_credits: Arc<CreditPool>,
    pub tier_window: Arc<FetchWindow>,
    pub import_limits: ImportLimits,
}

/// Returns whether `message` must stay in order with the file data that its primary sends.
pub(crate) fn is_ordered(message: &PeerMessage) -> bool {
    use PrimaryMessage::{Activate, Append, Probe};
    matches!(message.body, PeerBody::ToMember(Activate(_) | Append { .. } | Probe { .. }))
}

impl Node {
    pub fn get_clock(&self) -> ServerClock {
        ServerClock { registration: self.registration, time: self.runtime.get_boot_time() }
    }

    pub fn send_message(
        &self,
        message: PeerMessage,
        handover: SubscriptionHandover,
        label: Option<FileLabel>,
    ) {
        let lane = if is_ordered(&message) { Lane::Data(message.from.replica.0) } else { Lane::Control };
        let flow = Flow::for_client(0, message.from.replica.0);
        let (address, frame) =
            (message.to.address, Frame::encode(&PeerEnvelope { message, handover, label }));
        if lane == Lane::Control {
            return self.transport.send_frame(address, lane, frame);
        }
        let (transport, size) = (self.transport.clone(), count_attached_bytes(&frame));
        let send = move || transport.send_frame(address, lane, frame);
        self.link.queue_transfer(Direction::Send, flow, size, send);
    }
}
