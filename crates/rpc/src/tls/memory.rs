//! The credits that bound a listener's memory. A call holds them from its first bytes until its reply is written.
//!
//! A connection whose next call lacks credit is not read, so the excess stays with the peers, however many they are.

use std::sync::Arc;

use stripefs_flow::{Class, Credit, CreditPool, Flow, Window};
use stripefs_runtime::Runtime;

use crate::{Peer, Role};

/// The file data in the calls and replies of all clients. That of all servers has the same limit.
pub(super) const MAX_DATA_BYTES: u64 = 1 << 30;
const MAX_CONNECTION_BYTES: u64 = 256 << 20;
/// Covers a small reply, and limits a connection to 8,192 unanswered calls.
const CALL_OVERHEAD_BYTES: u64 = 32 << 10;

pub(super) struct ListenerMemory {
    runtime: Runtime,
    clients: Arc<CreditPool>,
    /// Separate, because the calls of clients wait for the calls and messages of servers.
    servers: Arc<CreditPool>,
}

impl ListenerMemory {
    pub fn new(runtime: Runtime, max_data_bytes: u64) -> Self {
        let create_pool = || CreditPool::new(runtime.clone(), Window::with_fixed_size(max_data_bytes));
        Self { clients: create_pool(), servers: create_pool(), runtime }
    }

    pub fn add_connection(&self, peer: &Peer) -> ConnectionMemory {
        ConnectionMemory {
            own: CreditPool::new(self.runtime.clone(), Window::with_fixed_size(MAX_CONNECTION_BYTES)),
            shared: if peer.role == Role::Server { &self.servers } else { &self.clients }.clone(),
            flow: Flow::for_client(peer.get_host_key(), 0),
        }
    }
}

pub(super) struct ConnectionMemory {
    own: Arc<CreditPool>,
    shared: Arc<CreditPool>,
    flow: Flow,
}

pub(super) struct CallCredit {
    own: Credit,
    shared: Option<Credit>,
}

impl ConnectionMemory {
    pub async fn admit_call(&self, frame_size: usize) -> CallCredit {
        let own = self
            .own
            .acquire_credit(Flow::new(Class::Application, 0), frame_size as u64 + CALL_OVERHEAD_BYTES);
        CallCredit { own: own.await, shared: None }
    }

    /// Waits until the call, or else its reply, may have `size` bytes of file data.
    pub async fn reserve_data(&self, credit: &mut CallCredit, size: u64) {
        if size > 0 {
            credit.cover_reply(size);
            credit.shared = Some(self.shared.acquire_credit(self.flow, size).await);
        }
    }

    pub fn get_held_bytes(&self) -> u64 {
        self.own.get_used_bytes()
    }

    /// Returns whether any connection waits for the memory that this one shares.
    pub fn is_exhausted(&self) -> bool {
        self.shared.has_waiters()
    }
}

impl CallCredit {
    pub fn into_data_credit(self) -> Option<Credit> {
        self.shared
    }

    pub fn get_size(&self) -> u64 {
        self.own.get_size()
    }

    /// Makes the connection's later calls wait for a reply of `size` bytes.
    pub fn cover_reply(&mut self, size: u64) {
        self.own.raise_size(size);
    }
}
