//! The byte stream inside TLS. Integers are big-endian.
//!
//! The accepting side sends `WIRE_VERSION: u32`, and the connecting side answers with its own. Then each
//! packet is `kind: u8, id: u64, header_size: u32, attachment_count: u32`, one `u32` size per attachment,
//! the header, and the attachments.

use std::io::{self, IoSlice};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use stripefs_protocol::{Frame, WIRE_VERSION};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::Role;

use super::usage::Counter;

pub const MAX_HEADER_SIZE: usize = 16 << 20;
/// The limit for replies, and for what servers and administrators send.
pub const MAX_FRAME_SIZE: usize = 160 << 20;
/// The limit for what [`Role::Client`] sends.
pub const MAX_CLIENT_FRAME_SIZE: usize = 65 << 20;
const MAX_ATTACHMENT_COUNT: usize = 1 << 20;
const PREFIX_SIZE: usize = 17;
/// How much is encrypted before a write to the socket. It fits the level 2 cache.
pub(super) const WRITE_BATCH_SIZE: usize = 256 << 10;
/// Smaller parts of a frame are copied together, which keeps the list of slices short.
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
}

const KINDS: [Kind; 6] =
    [Kind::Call, Kind::Message, Kind::Reply, Kind::Abandoned, Kind::Refusal, Kind::Keepalive];

#[derive(Debug)]
pub(super) struct Packet {
    pub kind: Kind,
    pub id: u64,
    pub frame: Frame,
}

pub(super) fn create_protocol_error(reason: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason.into())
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

pub(super) async fn write_version(stream: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
    stream.write_u32(WIRE_VERSION).await?;
    stream.flush().await
}

pub(super) fn check_version(version: u32) -> io::Result<()> {
    if version != WIRE_VERSION {
        let reason = format!("the peer uses wire version {version}, and this node uses {WIRE_VERSION}");
        return Err(io::Error::new(io::ErrorKind::Unsupported, reason));
    }
    Ok(())
}

pub(super) async fn read_packet(
    stream: &mut (impl AsyncRead + Unpin),
    size_limit: usize,
) -> io::Result<Packet> {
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
    let sizes = size_table.chunks_exact(size_of::<u32>()).map(|mut size| size.get_u32() as usize);
    check_limit("frame size", header_size + sizes.clone().sum::<usize>(), size_limit)?;

    let header = read_bytes(stream, header_size).await?;
    let mut attachments = Vec::with_capacity(attachment_count);
    for size in sizes {
        attachments.push(read_bytes(stream, size).await?);
    }
    Counter::ReceivedMessages.add_count(1);
    Ok(Packet { kind, id, frame: Frame { header, attachments } })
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

/// Writes `packets`, which passed [`check_frame`], with few TLS records and system calls.
pub(super) async fn write_packets(
    stream: &mut (impl AsyncWrite + Unpin),
    packets: impl IntoIterator<Item = Packet>,
) -> io::Result<()> {
    let mut batch = Batch::default();
    for Packet { kind, id, frame } in packets {
        Counter::SentMessages.add_count(1);
        batch.copied.put_u8(kind as u8);
        batch.copied.put_u64(id);
        batch.copied.put_u32(frame.header.len() as u32);
        batch.copied.put_u32(frame.attachments.len() as u32);
        for attachment in &frame.attachments {
            batch.copied.put_u32(attachment.len() as u32);
        }
        for part in std::iter::once(frame.header).chain(frame.attachments) {
            batch.append_part(part);
            if batch.parts_size + batch.copied.len() >= WRITE_BATCH_SIZE {
                batch.write_to(stream).await?;
            }
        }
    }
    batch.write_to(stream).await?;
    stream.flush().await
}

/// The bytes to write: `parts`, then `copied`.
#[derive(Default)]
struct Batch {
    parts: Vec<Bytes>,
    parts_size: usize,
    copied: BytesMut,
}

impl Batch {
    fn append_part(&mut self, part: Bytes) {
        if part.len() < MIN_UNCOPIED_SIZE {
            self.copied.extend_from_slice(&part);
        } else {
            self.parts_size += self.copied.len() + part.len();
            self.parts.extend([self.copied.split().freeze(), part]);
        }
    }

    async fn write_to(&mut self, stream: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        let parts = self.parts.iter().map(|part| &part[..]).chain([&self.copied[..]]);
        let mut slices: Vec<_> = parts.filter(|part| !part.is_empty()).map(IoSlice::new).collect();
        let mut unwritten = &mut slices[..];
        while !unwritten.is_empty() {
            match stream.write_vectored(unwritten).await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                length => IoSlice::advance_slices(&mut unwritten, length),
            }
        }
        self.parts.clear();
        self.parts_size = 0;
        self.copied.clear();
        Ok(())
    }
}
