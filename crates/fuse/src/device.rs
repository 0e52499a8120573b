//! Serves a connection that another process has mounted and initialized.
//!
//! fuser starts every session with the kernel's `INIT` request, which the kernel sends only once. So a session
//! first reads from a socket on which that request is repeated, and the device then takes the socket's place.

use std::io;
use std::mem::ManuallyDrop;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use fuser::{Config, Filesystem, InitFlags, KernelConfig, Request, Session};
use rustix::io::{DupFlags, retry_on_intr};
use rustix::net::sockopt::{Timeout, set_socket_timeout};
use rustix::net::{AddressFamily, SocketFlags, SocketType, socketpair};
use serde::{Deserialize, Serialize};

use crate::dispatch::{ACL_FLAGS, configure_kernel};

const INIT_OPCODE: u32 = 26;
/// The protocol version that has introduced `FOPEN_PARALLEL_DIRECT_WRITES`.
const PARALLEL_WRITES_VERSION: (u32, u32) = (7, 38);
/// It affects only the reply to the repeated `INIT`, which the kernel never sees.
const MAX_READAHEAD: u32 = 128 << 10;
/// The offsets of `flags` and `flags2` in the reply to `INIT`.
const REPLY_FLAG_OFFSETS: [usize; 2] = [28, 48];
/// Holds the reply to any request that is repeated on the socket.
const MAX_REPLY_SIZE: usize = 256;
/// A session thread that waits on the socket reads again after this time, and so finds the device.
const SOCKET_READ_TIMEOUT: Duration = Duration::from_millis(1);

/// What the kernel offered when the file system was mounted, and what was agreed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KernelFeatures {
    version: (u32, u32),
    offered_flags: u64,
    negotiated_flags: u64,
}

impl KernelFeatures {
    /// Returns whether the kernel can repeat the requests that a dead worker has read (Linux 6.9).
    pub fn can_resend(&self) -> bool {
        self.offered_flags & InitFlags::FUSE_HAS_RESEND.bits() != 0
    }

    /// Describes each feature that the kernel lacks, and its effect.
    pub fn list_missing_features(&self) -> Vec<&'static str> {
        let allows_mappings = self.offered_flags & InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP.bits() != 0;
        let features = [
            // No flag announces this one, and a backport need not raise the version.
            (
                self.version >= PARALLEL_WRITES_VERSION,
                "parallel writes (Linux 6.2), unless they are backported: writes to one file run one at a time",
            ),
            (allows_mappings, "shared mappings of direct handles (Linux 6.6): MAP_SHARED fails with ENODEV"),
            (
                self.can_resend(),
                "resending of requests (Linux 6.9): a crash of the worker fails the calls in flight",
            ),
        ];
        features
            .into_iter()
            .filter(|(is_present, _)| !is_present)
            .map(|(_, description)| description)
            .collect()
    }

    /// Fails if this build would negotiate other flags, which only a new mount can change.
    pub fn check_compatibility(&self, config: &Config) -> io::Result<()> {
        let flags = SocketSession::new(Negotiator::default(), self, config)?.negotiated_flags;
        // On a mount from before ACLs, only the metadata service checks them. Its read-ahead stays asynchronous.
        if flags != (self.negotiated_flags | ACL_FLAGS.bits()) & !InitFlags::FUSE_ASYNC_READ.bits() {
            let old_flags = self.negotiated_flags;
            let reason =
                format!("this build needs the FUSE flags {flags:#x}, but the mount has {old_flags:#x}");
            return Err(io::Error::other(reason));
        }
        Ok(())
    }
}

/// A file system that only answers `INIT`.
#[derive(Clone, Default)]
pub(crate) struct Negotiator(Arc<OnceLock<KernelFeatures>>);

impl Negotiator {
    /// Follows `INIT`. `hidden_flags` are treated as if the kernel lacked them.
    pub(crate) fn get_features(
        &self,
        config: &Config,
        hidden_flags: InitFlags,
    ) -> io::Result<KernelFeatures> {
        let mut features = *self.0.get().ok_or(io::ErrorKind::NotConnected)?;
        features.offered_flags &= !hidden_flags.bits();
        features.negotiated_flags = SocketSession::new(Self::default(), &features, config)?.negotiated_flags;
        Ok(features)
    }
}

impl Filesystem for Negotiator {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let (version, offered_flags) = (config.kernel_abi(), config.capabilities().bits());
        self.0.get_or_init(|| KernelFeatures {
            version: (version.0, version.1),
            offered_flags,
            negotiated_flags: 0,
        });
        configure_kernel(config)
    }
}

/// The fields of `fuse_in_header` that identify a request and its caller.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RequestHeader {
    pub(crate) id: u64,
    pub(crate) node: u64,
    pub(crate) uid: u32,
    pub(crate) gid: u32,
    pub(crate) thread_id: u32,
}

impl RequestHeader {
    /// Returns the request as the kernel sends it.
    pub(crate) fn encode_request(&self, opcode: u32, arguments: &[u8]) -> Vec<u8> {
        const HEADER_SIZE: usize = 40;
        [
            [(HEADER_SIZE + arguments.len()) as u32, opcode].map(u32::to_ne_bytes).as_flattened(),
            [self.id, self.node].map(u64::to_ne_bytes).as_flattened(),
            [self.uid, self.gid, self.thread_id, 0].map(u32::to_ne_bytes).as_flattened(),
            arguments,
        ]
        .concat()
    }
}

/// Returns a descriptor of the same connection, with its own list of the requests that were read from it.
/// Closing it fails those.
pub(crate) fn clone_device(device: BorrowedFd) -> io::Result<OwnedFd> {
    const CLONE_REQUEST: libc::Ioctl = libc::_IOR::<u32>(229, 0);
    let clone = std::fs::File::options().read(true).write(true).open(crate::mount::DEVICE_PATH)?;
    let source = device.as_raw_fd() as u32;
    // SAFETY: the request reads one `u32`.
    match unsafe { libc::ioctl(clone.as_raw_fd(), CLONE_REQUEST, &raw const source) } {
        0 => Ok(clone.into()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// An initialized session that still uses the socket.
pub(crate) struct SocketSession<F: Filesystem> {
    pub(crate) session: Session<F>,
    pub(crate) socket: SessionSocket,
    negotiated_flags: u64,
}

pub(crate) struct SessionSocket {
    /// The session's descriptor.
    session_number: RawFd,
    /// The end that stands for the kernel.
    peer: OwnedFd,
    /// A copy of the session's end.
    session_end: OwnedFd,
}

impl<F: Filesystem> SocketSession<F> {
    pub(crate) fn new(file_system: F, features: &KernelFeatures, config: &Config) -> io::Result<Self> {
        let (session_end, peer) =
            socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        set_socket_timeout(&session_end, Timeout::Recv, Some(SOCKET_READ_TIMEOUT))?;
        let KernelFeatures { version: (major, minor), offered_flags: flags, .. } = *features;
        // Without it, the upper half of the flags is ignored.
        let flags = flags | InitFlags::FUSE_INIT_EXT.bits();
        let mut arguments = [0; 16];
        arguments[..5].copy_from_slice(&[major, minor, MAX_READAHEAD, flags as u32, (flags >> 32) as u32]);
        let request = RequestHeader::default()
            .encode_request(INIT_OPCODE, arguments.map(u32::to_ne_bytes).as_flattened());
        rustix::io::write(&peer, &request)?;
        let session = Session::from_fd(file_system, session_end.try_clone()?, config.acl, config.clone())?;
        let mut reply = [0; MAX_REPLY_SIZE];
        rustix::io::read(&peer, &mut reply)?;
        let [low_flags, high_flags] = REPLY_FLAG_OFFSETS
            .map(|offset| u64::from(u32::from_ne_bytes(std::array::from_fn(|index| reply[offset + index]))));
        let socket = SessionSocket { session_number: session.as_fd().as_raw_fd(), peer, session_end };
        Ok(Self { session, socket, negotiated_flags: low_flags | high_flags << 32 })
    }
}

impl SessionSocket {
    /// Makes the session use `device`. Before that, the running session reads `requests`, which an earlier worker
    /// has read from `device` and not answered.
    pub(crate) fn switch_to_device(self, device: BorrowedFd, requests: &[Vec<u8>]) -> io::Result<()> {
        let Self { session_number, peer, session_end } = self;
        let (peer_copy, device_copy) = (peer.try_clone()?, device.try_clone_to_owned()?);
        let forward_replies = move || {
            let mut reply = [0; MAX_REPLY_SIZE];
            while let Ok(length @ 1..) = retry_on_intr(|| rustix::io::read(&peer_copy, &mut reply)) {
                if let Err(error) = rustix::io::write(&device_copy, &reply[..length]) {
                    tracing::warn!(%error, "cannot answer a request that an earlier worker has read");
                }
            }
        };
        if !requests.is_empty() {
            std::thread::Builder::new().name("fuse-replies".into()).spawn(forward_replies)?;
        }
        for request in requests {
            retry_on_intr(|| rustix::io::write(&peer, request))?;
        }
        while rustix::io::ioctl_fionread(&session_end)? > 0 {
            std::thread::sleep(SOCKET_READ_TIMEOUT);
        }
        // SAFETY: the session or its notifier keeps the descriptor open, and `ManuallyDrop` does not close it.
        let mut descriptor = ManuallyDrop::new(unsafe { OwnedFd::from_raw_fd(session_number) });
        rustix::io::dup3(device, &mut descriptor, DupFlags::CLOEXEC)?;
        // Closing the peer would end the session's threads that still wait on the socket.
        std::mem::forget(peer);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The flags of protocol 7.33, which Linux 5.11 has.
    const OLD_KERNEL: KernelFeatures =
        KernelFeatures { version: (7, 33), offered_flags: (1 << 29) - 1, negotiated_flags: 0 };

    #[test]
    fn each_missing_feature_is_named() {
        assert_eq!(OLD_KERNEL.list_missing_features().len(), 3);
        let offered_flags = OLD_KERNEL.offered_flags | InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP.bits();
        let missing =
            KernelFeatures { version: (7, 39), offered_flags, ..OLD_KERNEL }.list_missing_features();
        assert!(matches!(missing[..], [description] if description.starts_with("resending")));
    }

    #[test]
    fn a_worker_accepts_only_the_flags_that_it_would_negotiate() {
        let config = crate::MountOptions::default().build_session_config();
        let negotiator = Negotiator(Arc::new(OLD_KERNEL.into()));
        let mut features = negotiator.get_features(&config, InitFlags::empty()).unwrap();
        features.check_compatibility(&config).unwrap();
        assert_eq!(features.negotiated_flags & InitFlags::FUSE_ASYNC_READ.bits(), 0);
        features.negotiated_flags &= !ACL_FLAGS.bits();
        features.negotiated_flags |= InitFlags::FUSE_ASYNC_READ.bits();
        features.check_compatibility(&config).unwrap();
        features.negotiated_flags ^= InitFlags::FUSE_POSIX_LOCKS.bits();
        assert!(features.check_compatibility(&config).unwrap_err().to_string().contains("FUSE flags"));
    }
}
