//! Names the job of each transfer, for the fair queues of this client and of the server.

use std::net::SocketAddr;
use std::sync::Arc;

use futures::future::BoxFuture;
use stripefs_protocol::Frame;
use stripefs_rpc::{Lane, RpcError, Transfer, Transport};

use crate::activity::Meter;

pub(crate) struct JobTransport {
    pub(crate) inner: Arc<dyn Transport>,
    pub(crate) meter: Arc<Meter>,
}

type Reply = BoxFuture<'static, Result<Frame, RpcError>>;

impl Transport for JobTransport {
    fn call_frame(&self, address: SocketAddr, lane: Lane, request: Frame) -> Reply {
        self.inner.call_frame(address, lane, request)
    }

    fn transfer_frame(&self, address: SocketAddr, transfer: Transfer, mut request: Frame) -> Reply {
        let flow = self.meter.jobs.assign_job(transfer.flow);
        flow.job.inspect(|share| request.append_trailer(share));
        self.inner.transfer_frame(address, Transfer { flow, ..transfer }, request)
    }

    fn send_frame(&self, address: SocketAddr, lane: Lane, message: Frame) {
        self.inner.send_frame(address, lane, message);
    }

    fn probe_port(&self, address: SocketAddr) -> BoxFuture<'static, bool> {
        self.inner.probe_port(address)
    }
}
