//! Measures plain TCP between the parts' machines, without TLS, checksums or disks.
//!
//! In the second phase each receiver also forwards its input to the next one, as a primary does.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use stripefs_layout::MIB;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::task::JoinSet;

use crate::part::{Part, Workspace};
use crate::statistics::STALL_LIMIT;
use crate::workload::generate_block;

const CONNECTIONS_PER_MACHINE: u64 = 4;
const BLOCK_SIZE: u64 = MIB / 4;
const RECEIVE_CALL: &str = "receive";

/// The run's seed keeps out other senders. `copy_count` says how many receivers get the data.
async fn connect_to_receiver(address: SocketAddr, seed: u64, copy_count: u8) -> Result<TcpStream> {
    let mut stream =
        TcpStream::connect(address).await.with_context(|| format!("cannot connect to {address}"))?;
    stream.write_all(&[&seed.to_be_bytes()[..], &[copy_count]].concat()).await?;
    Ok(stream)
}

/// Returns once the last receiver has all the data.
async fn finish_stream(mut stream: TcpStream) -> Result<()> {
    stream.shutdown().await?;
    stream.read_u8().await.map(drop).context("the receiver closed the connection early")
}

async fn receive_blocks(workspace: Workspace, mut stream: TcpStream, successor: SocketAddr) -> Result<()> {
    ensure!(tokio::time::timeout(STALL_LIMIT, stream.read_u64()).await?? == workspace.seed, "unknown sender");
    let mut next_stream = match stream.read_u8().await? {
        0 | 1 => None,
        _ => Some(connect_to_receiver(successor, workspace.seed, 1).await?),
    };
    let (mut block, expected) = (vec![0; BLOCK_SIZE as usize], generate_block(workspace.seed, BLOCK_SIZE));
    while stream.peek(&mut [0]).await? > 0 {
        match &mut next_stream {
            Some(next_stream) => {
                stream.read_exact(&mut block).await?;
                next_stream.write_all(&block).await?;
            }
            None => {
                let read = async { stream.read_exact(&mut block).await };
                workspace
                    .recorder
                    .time_call(RECEIVE_CALL, BLOCK_SIZE, read)
                    .await
                    .context("cannot receive")?;
                ensure!(block == expected, "a received block has wrong bytes");
            }
        }
    }
    if let Some(next_stream) = next_stream {
        finish_stream(next_stream).await?;
    }
    Ok(stream.write_u8(0).await?)
}

/// A failure closes the connection early, which its sender reports.
async fn serve_connections(workspace: Workspace, listener: TcpListener, successor: SocketAddr) {
    let mut connections = JoinSet::new();
    while let Ok((stream, _)) = listener.accept().await {
        connections.spawn(receive_blocks(workspace.clone(), stream, successor));
        while connections.try_join_next().is_some() {}
    }
}

async fn send_blocks(seed: u64, address: SocketAddr, copy_count: u8, end_time: Instant) -> Result<()> {
    let (mut stream, block) =
        (connect_to_receiver(address, seed, copy_count).await?, generate_block(seed, BLOCK_SIZE));
    while Instant::now() < end_time {
        stream.write_all(&block).await?;
    }
    finish_stream(stream).await
}

/// Listens on the address through which this machine reaches the metadata service.
async fn bind_listener(part: &Part) -> Result<TcpListener> {
    let peer = *part.client_options.metadata_addresses.first().context("metadata_addresses is empty")?;
    let any_address: SocketAddr =
        if peer.is_ipv4() { (Ipv4Addr::UNSPECIFIED, 0).into() } else { (Ipv6Addr::UNSPECIFIED, 0).into() };
    // Connecting a UDP socket selects a route, and sends nothing.
    let socket = UdpSocket::bind(any_address).await?;
    socket.connect(peer).await?;
    let address = SocketAddr::new(socket.local_addr()?.ip(), part.settings.port.unwrap_or(0));
    TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))
}

pub async fn run_network(part: &mut Part) -> Result<()> {
    let receiver_count = part.settings.receiver_count.unwrap_or(part.count);
    let sender_count = part.count - part.settings.receiver_count.unwrap_or(0);
    let receiver_index = part.index.checked_sub(part.count - receiver_count);
    let listener = if receiver_index.is_some() { Some(bind_listener(part).await?) } else { None };
    let address = listener.as_ref().map(TcpListener::local_addr).transpose()?;
    let addresses: Vec<_> = part.exchange_values(address).await?.into_iter().flatten().collect();
    let get_address = |index: u64| addresses[(index % receiver_count) as usize];
    let mut server = JoinSet::new();
    if let Some((listener, index)) = listener.zip(receiver_index) {
        server.spawn(serve_connections(part.workspace.clone(), listener, get_address(index + 1)));
    }
    part.end_phase("prepare").await?;

    let connection_count = CONNECTIONS_PER_MACHINE * sender_count.max(receiver_count);
    let own_index = part.index;
    let receivers =
        (0..connection_count).filter(|index| index * sender_count / connection_count == own_index);
    let own_address = address.filter(|_| receiver_count > 1);
    let receivers: Vec<_> = receivers
        .map(|index| get_address(index + u64::from(Some(get_address(index)) == own_address)))
        .collect();
    for (phase, copy_count) in [("one copy", 1), ("two copies", 2)] {
        let end_time = Instant::now() + part.get_duration();
        let send = |workspace: Workspace, &address| async move {
            let result = send_blocks(workspace.seed, address, copy_count, end_time).await;
            result.inspect_err(|error| workspace.recorder.record_error("send", error)).ok()
        };
        part.run_tasks(&receivers, send).await?;
        let bandwidth = part.end_phase(phase).await?.compute_bandwidth(RECEIVE_CALL);
        part.add_figure(format!("{}_bytes_per_second", phase.replace(' ', "_")), bandwidth);
    }
    Ok(())
}
