//! Measures client -> primary -> backup over loopback TLS, without disks or checksums.
//!
//! Usage: `cargo run --release -p stripefs-rpc --example replication_throughput -- [servers] [connections]`

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use stripefs_protocol::Frame;
use stripefs_rpc::{
    Authority, Lane, Listener, Peer, Responder, Role, Service, TlsTransport, Transport, TransportOptions,
};

const CASE_DURATION: Duration = Duration::from_secs(2);

/// Forwards a call to `backup`, if there is one, before it replies.
struct Replica {
    backup: Option<(Arc<TlsTransport>, SocketAddr)>,
}

impl Service for Replica {
    fn handle_call(self: Arc<Self>, _: &Peer, request: Frame, responder: Responder) {
        let Some((transport, address)) = &self.backup else {
            return responder.respond_with_frame(Frame::encode(&request.get_size()));
        };
        let reply = transport.call_frame(*address, Lane::Data(request.header[0].into()), request);
        tokio::spawn(async move { reply.await.map(|reply| responder.respond_with_frame(reply)) });
    }

    fn handle_message(self: Arc<Self>, _: &Peer, _: Frame) {}
}

/// Returns the latency of each call.
async fn run_writer(
    transport: Arc<TlsTransport>,
    address: SocketAddr,
    key: u8,
    size: usize,
) -> Result<Vec<Duration>> {
    let request = Frame { header: vec![key; 100].into(), attachments: vec![Bytes::from(vec![key; size])] };
    let (start, mut latencies) = (Instant::now(), Vec::new());
    while start.elapsed() < CASE_DURATION {
        let call_start = Instant::now();
        let reply = transport.call_frame(address, Lane::Data(key.into()), request.clone()).await?;
        anyhow::ensure!(reply.decode::<usize>()? == request.get_size(), "the backup received another size");
        latencies.push(call_start.elapsed());
    }
    Ok(latencies)
}

/// Returns the CPU time of all threads.
fn get_cpu_seconds() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

#[tokio::main]
async fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let server_count: usize = arguments.next().map_or(Ok(4), |text| text.parse())?;
    let mut options = TransportOptions::default();
    if let Some(text) = arguments.next() {
        options.data_connection_count = text.parse()?;
    }
    let credential = Authority::generate()?.issue_credential(Role::Server, "benchmark")?;
    let start_replica = |backup| -> Result<SocketAddr> {
        let listener = Listener::bind("127.0.0.1:0".parse()?, &credential)?;
        let address = listener.get_address();
        tokio::spawn(listener.serve(Arc::new(Replica { backup })));
        Ok(address)
    };
    let primaries: Vec<_> = (0..server_count)
        .map(|_| {
            start_replica(Some((TlsTransport::with_options(&credential, options), start_replica(None)?)))
        })
        .collect::<Result<_>>()?;

    let transport = TlsTransport::with_options(&credential, options);
    for (size, writer_count) in [(1 << 20, 1), (1 << 20, 64), (47_008, 64), (47_008, 255), (4096, 1)] {
        let (start, cpu_start) = (Instant::now(), get_cpu_seconds());
        let writers = (0..writer_count).zip(primaries.iter().cycle());
        let writers =
            writers.map(|(key, address)| tokio::spawn(run_writer(transport.clone(), *address, key, size)));
        let mut latencies = Vec::new();
        for writer in writers.collect::<Vec<_>>() {
            latencies.extend(writer.await??);
        }
        latencies.sort();
        let gigabytes = (latencies.len() * size) as f64 / 1e9;
        println!(
            "{size:>8} B x {writer_count:>3} writers: {:5.2} GB/s, {:5.2} CPU s/GB, median {:.0?}, maximum {:.0?}",
            gigabytes / start.elapsed().as_secs_f64(),
            (get_cpu_seconds() - cpu_start) / gigabytes,
            latencies[latencies.len() / 2],
            latencies[latencies.len() - 1],
        );
    }
    Ok(())
}
