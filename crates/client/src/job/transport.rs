//! Names the job of each transfer, for the fair queues of this client and of the server. It also tells the server
//! when this client's writes wait for long.

use std::net::SocketAddr;
use std::sync::Arc;

use futures::future::BoxFuture;
use stripefs_flow::TARGET_QUEUE_AGE;
use stripefs_layout::ClientId;
use stripefs_protocol::Frame;
use stripefs_protocol::metadata::{JobShare, JobSubject};
use stripefs_rpc::{Lane, RpcError, Transfer, Transport};

use crate::activity::Meter;

pub(crate) struct JobTransport {
    pub(crate) inner: Arc<dyn Transport>,
    pub(crate) meter: Arc<Meter>,
    pub(crate) client: ClientId,
}

type Reply = BoxFuture<'static, Result<Frame, RpcError>>;

impl Transport for JobTransport {
    fn call_frame(&self, address: SocketAddr, lane: Lane, request: Frame) -> Reply {
        self.inner.call_frame(address, lane, request)
    }

    fn transfer_frame(&self, address: SocketAddr, transfer: Transfer, mut request: Frame) -> Reply {
        let flow = self.meter.jobs.assign_job(transfer.flow);
        if transfer.queue_age >= TARGET_QUEUE_AGE {
            // The second trailer needs a first one. A client without a job counts as a job of its own anyway.
            let subject = JobSubject::Job(self.client.0 as u32);
            request
                .append_trailer(&flow.job.unwrap_or(JobShare { subject, weight: JobShare::DEFAULT_WEIGHT }));
            request.append_trailer(&transfer.queue_age);
        } else if let Some(share) = flow.job {
            request.append_trailer(&share);
        }
        self.inner.transfer_frame(address, Transfer { flow, ..transfer }, request)
    }

    fn send_frame(&self, address: SocketAddr, lane: Lane, message: Frame) {
        self.inner.send_frame(address, lane, message);
    }

    fn probe_port(&self, address: SocketAddr) -> BoxFuture<'static, bool> {
        self.inner.probe_port(address)
    }
}
