//! The messages between a supervisor and its worker, which may be of a later release. Variants may only be appended.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::path::PathBuf;

use anyhow::{Context, Result};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags, recvmsg, sendmsg,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stripefs_fuse::{KernelFeatures, Predecessor};
use tokio::io::Interest;
use tokio::net::UnixDatagram;

const MAX_MESSAGE_SIZE: usize = 64 << 10;
const ANCILLARY_SIZE: usize = rustix::cmsg_space!(ScmRights(4));

/// What a later change of the configuration file must not change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MountDescription {
    /// The bytes of the canonical path.
    pub mount_point: Vec<u8>,
    pub options: String,
    pub cluster_id: String,
    /// `None` until the file system is mounted.
    pub features: Option<KernelFeatures>,
}

impl MountDescription {
    pub fn get_mount_point(&self) -> PathBuf {
        <std::ffi::OsString as std::os::unix::ffi::OsStringExt>::from_vec(self.mount_point.clone()).into()
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum SupervisorMessage {
    /// Carries the shared memory. The previous worker may still be running.
    Prepare {
        mount: MountDescription,
        checks_credential: bool,
    },
    /// Carries the request device, the notification device and the two directory sockets.
    Start {
        features: KernelFeatures,
        predecessor: Predecessor,
        device_number: (u32, u32),
    },
    Drain,
    /// Close the session and exit, although files are still open.
    Stop,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WorkerMessage {
    Prepared,
    Started,
    /// Follows `Started` if the predecessor's requests are to be aborted.
    Fenced,
    Drained,
    /// The worker exits with this error.
    Failed(String),
}

pub struct Channel(UnixDatagram);

impl Channel {
    pub fn new(socket: OwnedFd) -> io::Result<Self> {
        let socket = std::os::unix::net::UnixDatagram::from(socket);
        socket.set_nonblocking(true)?;
        UnixDatagram::from_std(socket).map(Self)
    }

    /// It does not wait, because few messages are ever unread.
    pub fn send_message(&self, message: &impl Serialize, descriptors: &[BorrowedFd]) -> Result<()> {
        let mut space = [MaybeUninit::uninit(); ANCILLARY_SIZE];
        let mut ancillary = SendAncillaryBuffer::new(&mut space);
        ancillary.push(SendAncillaryMessage::ScmRights(descriptors));
        let data = postcard::to_stdvec(message)?;
        sendmsg(&self.0, &[IoSlice::new(&data)], &mut ancillary, SendFlags::NOSIGNAL)?;
        Ok(())
    }

    /// Dropping the call loses no message.
    pub async fn receive_message<T: DeserializeOwned>(&self) -> Result<(T, Vec<OwnedFd>)> {
        let (data, descriptors) = self.0.async_io(Interest::READABLE, || self.receive_datagram()).await?;
        Ok((
            postcard::from_bytes(&data).context("unknown message between supervisor and worker")?,
            descriptors,
        ))
    }

    /// Returns the last message of a process that has exited.
    pub fn take_last_message<T: DeserializeOwned>(&self) -> Option<T> {
        let (data, _) = std::iter::from_fn(|| self.receive_datagram().ok()).last()?;
        postcard::from_bytes(&data).ok()
    }

    fn receive_datagram(&self) -> io::Result<(Vec<u8>, Vec<OwnedFd>)> {
        let (mut data, mut space) = (vec![0; MAX_MESSAGE_SIZE], [MaybeUninit::uninit(); ANCILLARY_SIZE]);
        let mut ancillary = RecvAncillaryBuffer::new(&mut space);
        let length =
            recvmsg(&self.0, &mut [IoSliceMut::new(&mut data)], &mut ancillary, RecvFlags::CMSG_CLOEXEC)?
                .bytes;
        data.truncate(length);
        let descriptors = ancillary.drain().flat_map(|message| match message {
            RecvAncillaryMessage::ScmRights(descriptors) => descriptors.collect(),
            _ => Vec::new(),
        });
        Ok((data, descriptors.collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_keep_their_encoding() {
        stripefs_schema::Schema::default()
            .add_root::<SupervisorMessage>("to the worker")
            .add_root::<WorkerMessage>("to the supervisor")
            .assert_matches_file(concat!(env!("CARGO_MANIFEST_DIR"), "/supervisor.schema"));
    }
}
