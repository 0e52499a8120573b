//! The byte stream inside TLS. Integers are big-endian.
//!
//! The accepting side sends the oldest and the newest wire version that it supports, as two `u16`, and the
//! connecting side answers with its own. Both use the newest common one, so that a later release can serve this one.
//!
//! Each packet is `kind: u8, id: u64, header_size: u32, attachment_count: u32, send_time: u32`, one `u32` size per
//! attachment, the header, and the attachments. `send_time` is in milliseconds. That of a reply is the call's plus the
//! time that the server has held the call, so the caller can compute the time in the network.

use std::io;
use std::sync::{Arc, OnceLock};

use bytes::{Buf, BufMut, Bytes};
use stripefs_protocol::{Frame, WIRE_VERSION};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::transit::get_milliseconds;
use super::usage::Counter;
use crate::Role;

pub const MAX_HEADER_SIZE: usize = 16 << 20;
/// The limit for replies, and for what servers and administrators send.
pub const MAX_FRAME_SIZE: usize = 160 << 20;
/// The limit for what [`Role::Client`] sends.
pub const MAX_CLIENT_FRAME_SIZE: usize = 65 << 20;
const MAX_ATTACHMENT_COUNT: usize = 1 << 20;
const PREFIX_SIZE: usize = 21;
/// Holds most packets without file data.
const INITIAL_COPY_CAPACITY: usize = 512;
/// Smaller parts of a frame are copied together, so that they share a TLS record.
const MIN_UNCOPIED_SIZE: usize = 8 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    Call = 0,
    Message = 1,
    Reply = 2,
    /// The service dropped the responder of call `id`.
    Abandoned = 3,
    /// The reply to call `id` exceeds a limit, which the header states.
    Refusal = 4,
    /// `id` is the number of messages received on this connection.
    Keepalive = 5,
    /// A call for which no keepalives are sent.
    Poll = 6,
    /// A message that the service does not get, so it only asks for a keepalive.
    Ping = 7,
}

const KINDS: [Kind; 8] = [
    Kind::Call,
    Kind::Message,
    Kind::Reply,
    Kind::Abandoned,
    Kind::Refusal,
    Kind::Keepalive,
    Kind::Poll,
    Kind::Ping,
];

#[derive(Debug)]
pub(super) struct Packet {
    pub kind: Kind,
    pub id: u64,
    pub frame: Frame,
    /// Added to the clock for the packet's `send_time`.
    pub time_offset: u32,
    /// Gets the packet's `send_time`.
    pub send_time_cell: Option<Arc<OnceLock<u32>>>,
}

impl Packet {
    pub fn new(kind: Kind, id: u64, frame: Frame) -> Self {
        Self { kind, id, frame, time_offset: 0, send_time_cell: None }
    }
}

pub(super) fn create_protocol_error(reason: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason.into())
}

pub(super) fn convert_tls_error(error: rustls::Error) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}

pub(super) fn get_request_limit(role: Role) -> usize {
    if role == Role::Client { MAX_CLIENT_FRAME_SIZE } else { MAX_FRAME_SIZE }
}

fn check_limit(quantity: &str, value: usize, limit: usize) -> io::Result<()> {
    if value > limit {
        return Err(create_protocol_error(format!("the {quantity} {value} exceeds the limit of {limit}")));
    }
    Ok(())
}

pub(super) fn check_frame(frame: &Frame, size_limit: usize) -> io::Result<()> {
    check_limit("header size", frame.header.len(), MAX_HEADER_SIZE)?;
    check_limit("attachment count", frame.attachments.len(), MAX_ATTACHMENT_COUNT)?;
    check_limit("frame size", frame.get_size(), size_limit)
}

pub(super) fn encode_version_range(oldest: u16, newest: u16) -> u32 {
    u32::from(oldest) << 16 | u32::from(newest)
}

pub(super) async fn write_version(stream: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
    stream.write_u32(encode_version_range(WIRE_VERSION, WIRE_VERSION)).await?;
    stream.flush().await
}

pub(super) fn check_version(encoded_range: u32) -> io::Result<()> {
    let (oldest, newest) = ((encoded_range >> 16) as u16, encoded_range as u16);
    if !(oldest..=newest).contains(&WIRE_VERSION) {
        let reason =
            format!("the peer supports wire version {oldest} to {newest}, and this node only {WIRE_VERSION}");
        return Err(io::Error::new(io::ErrorKind::Unsupported, reason));
    }
    Ok(())
}

#[cfg(test)]
pub(super) async fn read_packet(
    stream: &mut (impl AsyncRead + Unpin),
    size_limit: usize,
) -> io::Result<Packet> {
    read_prefix(stream, size_limit).await?.read_frame(stream).await
}

/// What precedes a packet's frame.
pub(super) struct Prefix {
    pub kind: Kind,
    id: u64,
    header_size: usize,
    size_table: Bytes,
    pub attached_size: usize,
    pub send_time: u32,
}

fn list_sizes(size_table: &[u8]) -> impl ExactSizeIterator<Item = usize> {
    size_table.chunks_exact(size_of::<u32>()).map(|mut size| size.get_u32() as usize)
}

pub(super) async fn read_prefix(
    stream: &mut (impl AsyncRead + Unpin),
    size_limit: usize,
) -> io::Result<Prefix> {
    let mut prefix = [0; PREFIX_SIZE];
    stream.read_exact(&mut prefix).await?;
    let mut prefix = &prefix[..];
    let (kind, id) = (prefix.get_u8(), prefix.get_u64());
    let (header_size, attachment_count) = (prefix.get_u32() as usize, prefix.get_u32() as usize);
    let kind = *KINDS
        .get(usize::from(kind))
        .ok_or_else(|| create_protocol_error(format!("unknown packet kind {kind}")))?;
    check_limit("header size", header_size, MAX_HEADER_SIZE)?;
    check_limit("attachment count", attachment_count, MAX_ATTACHMENT_COUNT)?;

    let size_table = read_bytes(stream, attachment_count * size_of::<u32>()).await?;
    let attached_size = list_sizes(&size_table).sum();
    check_limit("frame size", header_size + attached_size, size_limit)?;
    Ok(Prefix { kind, id, header_size, size_table, attached_size, send_time: prefix.get_u32() })
}

impl Prefix {
    pub fn get_frame_size(&self) -> usize {
        self.header_size + self.attached_size
    }

    pub async fn read_frame(self, stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Packet> {
        let (header, sizes) = (read_bytes(stream, self.header_size).await?, list_sizes(&self.size_table));
        let mut attachments = Vec::with_capacity(sizes.len());
        for size in sizes {
            attachments.push(read_bytes(stream, size).await?);
        }
        Counter::ReceivedMessages.add_count(1);
        Ok(Packet::new(self.kind, self.id, Frame { header, attachments }))
    }
}

/// Returns a buffer of exactly `size` bytes, so that a small payload never keeps a large one allocated.
async fn read_bytes(stream: &mut (impl AsyncRead + Unpin), size: usize) -> io::Result<Bytes> {
    let mut buffer = Vec::with_capacity(size).limit(size);
    while buffer.has_remaining_mut() {
        if stream.read_buf(&mut buffer).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(buffer.into_inner().into())
}

/// Writes `packets`, which passed [`check_frame`], with few TLS records.
pub(super) async fn write_packets(
    stream: &mut (impl AsyncWrite + Unpin),
    packets: impl IntoIterator<Item = Packet>,
) -> io::Result<()> {
    let mut copied = Vec::with_capacity(INITIAL_COPY_CAPACITY);
    let send_time = get_milliseconds() as u32;
    for Packet { kind, id, frame, time_offset, send_time_cell } in packets {
        send_time_cell.inspect(|cell| _ = cell.set(send_time));
        Counter::SentMessages.add_count(1);
        copied.put_u8(kind as u8);
        copied.put_u64(id);
        copied.put_u32(frame.header.len() as u32);
        copied.put_u32(frame.attachments.len() as u32);
        copied.put_u32(send_time.wrapping_add(time_offset));
        for attachment in &frame.attachments {
            copied.put_u32(attachment.len() as u32);
        }
        for part in std::iter::once(frame.header).chain(frame.attachments) {
            let is_copied = part.len() < MIN_UNCOPIED_SIZE;
            if is_copied {
                copied.extend_from_slice(&part);
            }
            if !is_copied || copied.len() >= MIN_UNCOPIED_SIZE {
                stream.write_all(&copied).await?;
                copied.clear();
            }
            if !is_copied {
                stream.write_all(&part).await?;
            }
        }
    }
    stream.write_all(&copied).await?;
    stream.flush().await
}
