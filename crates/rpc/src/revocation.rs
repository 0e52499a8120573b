//! Refuses the requests of revoked credentials, on new and on open connections.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::RwLock;
use stripefs_flow::Credit;
use stripefs_protocol::Frame;
use stripefs_protocol::metadata::{ListAppliedRevocations, ListRevokedNames};
use stripefs_protocol::timing::UNREACHABLE_TIMEOUT;

use crate::{Lane, MetadataClient, Peer, Responder, Service, TlsTransport, Transport};

/// Gives `transport` the list on which a majority of `addresses` agrees, or else every name that one of them lists.
/// A revoked server at one address can therefore not hide its revocation. Returns whether a majority agrees.
pub(crate) async fn fetch_revoked_names(
    transport: Arc<TlsTransport>,
    addresses: BTreeSet<SocketAddr>,
) -> bool {
    let caller: Arc<dyn Transport> = transport.clone();
    let call_replica = |&address| {
        tokio::time::timeout(
            UNREACHABLE_TIMEOUT / 2,
            caller.call(address, Lane::Control, ListAppliedRevocations),
        )
    };
    let mut replies: FuturesUnordered<_> = addresses.iter().map(call_replica).collect();
    let mut lists = Vec::new();
    while let Some(reply) = replies.next().await {
        let Ok(Ok(names)) = reply else { continue };
        if lists.iter().filter(|list| **list == names).count() >= addresses.len() / 2 {
            transport.set_revoked_names(&names);
            return true;
        }
        lists.push(names);
    }
    let names: BTreeSet<_> = lists.into_iter().flatten().collect();
    if !names.is_empty() {
        transport.set_revoked_names(&names);
    }
    false
}

/// Keeps `transport` from sending to revoked servers, for as long as `is_needed` holds. Runs on tokio.
pub async fn follow_revoked_servers(
    client: MetadataClient,
    transport: Arc<TlsTransport>,
    is_needed: impl Fn() -> bool,
) {
    let (mut has_majority, mut known_digest) = (false, None);
    loop {
        client.wait_for_membership_query().await;
        if !is_needed() {
            return;
        }
        // A revoked server that was the only one to answer at the start may be posing as the leader.
        if !has_majority {
            has_majority =
                fetch_revoked_names(transport.clone(), client.get_addresses().into_iter().collect()).await;
            known_digest = None;
        }
        if let Some(names) = client.query_membership(ListRevokedNames, &mut known_digest).await {
            transport.set_revoked_names(&names);
        }
    }
}

/// Passes on the frames of all peers whose name is not revoked.
pub struct RevocationFilter {
    service: Arc<dyn Service>,
    /// The error reply of `service`'s protocol.
    refusal: Frame,
    names: RwLock<BTreeSet<String>>,
    /// Spares each request the lock in a cluster that has revoked nothing.
    has_names: AtomicBool,
}

impl RevocationFilter {
    pub fn new(service: Arc<dyn Service>, refusal: Frame) -> Arc<Self> {
        Arc::new(Self { service, refusal, names: RwLock::default(), has_names: AtomicBool::new(false) })
    }

    pub fn set_revoked_names(&self, names: BTreeSet<String>) {
        if *self.names.read() != names {
            tracing::info!(count = names.len(), "the revoked credentials have changed");
            let has_names = !names.is_empty();
            *self.names.write() = names;
            self.has_names.store(has_names, Ordering::Release);
        }
    }

    fn is_revoked(&self, peer: &Peer) -> bool {
        self.has_names.load(Ordering::Acquire) && self.names.read().contains(&*peer.name)
    }
}

impl Service for RevocationFilter {
    fn handle_call(self: Arc<Self>, peer: &Peer, request: Frame, responder: Responder) {
        if self.is_revoked(peer) {
            responder.respond_with_frame(self.refusal.clone());
        } else {
            self.service.clone().handle_call(peer, request, responder);
        }
    }

    fn estimate_reply_size(&self, request: &Frame) -> u64 {
        self.service.estimate_reply_size(request)
    }

    fn record_transit_delay(&self, peer: &Peer, delay: Duration) {
        self.service.record_transit_delay(peer, delay);
    }

    fn handle_data_message(self: Arc<Self>, peer: &Peer, message: Frame, credit: Credit) {
        if !self.is_revoked(peer) {
            self.service.clone().handle_data_message(peer, message, credit);
        }
    }

    fn handle_message(self: Arc<Self>, peer: &Peer, message: Frame) {
        if !self.is_revoked(peer) {
            self.service.clone().handle_message(peer, message);
        }
    }
}
