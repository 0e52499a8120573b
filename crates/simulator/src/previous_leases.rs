//! Makes a node keep its page leases as beside the previous release, so that both protocols meet in one cluster.

use std::net::SocketAddr;
use std::sync::Arc;

use futures::future::BoxFuture;
use stripefs_protocol::Frame;
use stripefs_protocol::storage::{StorageError, StorageRequest};
use stripefs_rpc::{Lane, RpcError, Transfer, Transport};

/// Refuses the channels and links that its node opens to storage servers.
pub(crate) struct ChannelRefusingTransport {
    pub(crate) inner: Arc<dyn Transport>,
    pub(crate) metadata_addresses: Vec<SocketAddr>,
}

impl Transport for ChannelRefusingTransport {
    fn call_frame(
        &self,
        address: SocketAddr,
        lane: Lane,
        request: Frame,
    ) -> BoxFuture<'static, Result<Frame, RpcError>> {
        if lane == Lane::Control
            && !self.metadata_addresses.contains(&address)
            && let Ok(
                StorageRequest::PollChannel(_)
                | StorageRequest::RenewWatches(_)
                | StorageRequest::CheckOverwrites(_),
            ) = request.clone().decode()
        {
            let reply: Result<(), _> = Err(StorageError::InvalidRequest("unknown request".into()));
            return Box::pin(std::future::ready(Ok(Frame::encode(&reply))));
        }
        self.inner.call_frame(address, lane, request)
    }

    fn transfer_frame(
        &self,
        address: SocketAddr,
        transfer: Transfer,
        request: Frame,
    ) -> BoxFuture<'static, Result<Frame, RpcError>> {
        self.inner.transfer_frame(address, transfer, request)
    }

    fn send_frame(&self, address: SocketAddr, lane: Lane, message: Frame) {
        self.inner.send_frame(address, lane, message)
    }

    fn probe_port(&self, address: SocketAddr) -> BoxFuture<'static, bool> {
        self.inner.probe_port(address)
    }

    fn find_peer_name(&self, address: SocketAddr) -> Option<Arc<str>> {
        self.inner.find_peer_name(address)
    }
}
