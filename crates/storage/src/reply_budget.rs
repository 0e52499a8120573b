//! Limits the memory of the replies to reads, from the start of a read until its reply is sent.
//!
//! A client that stops receiving can hold the whole budget. So each connection may always have one more read.

use std::net::SocketAddr;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefs_flow::{Class, CreditPool, Flow, Window};
use stripefs_layout::{KIB, MIB};
use stripefs_rpc::{Peer, Responder};
use stripefs_runtime::Runtime;
use tokio::sync::Semaphore;

const BUDGET_BYTES: u64 = 1024 * MIB;
/// The transport counts this much for every call, and limits each connection.
const MAX_UNCOUNTED_BYTES: u64 = 32 * KIB;

struct CountedData {
    data: Bytes,
    _permit: Box<dyn Send>,
}

impl AsRef<[u8]> for CountedData {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

pub(crate) struct ReplyBudget {
    runtime: Runtime,
    bytes: Arc<CreditPool>,
    /// One permit for each connection that has a read waiting or beyond the budget.
    reserves: Mutex<FxHashMap<SocketAddr, Weak<Semaphore>>>,
}

/// Keeps `permit` until the transport drops the reply's data.
fn attach_permit(responder: Responder, permit: impl Send + Sync + 'static) -> Responder {
    Responder::new(move |mut reply| {
        if let Some(data) = reply.attachments.last_mut() {
            *data = Bytes::from_owner(CountedData { data: std::mem::take(data), _permit: Box::new(permit) });
        }
        responder.respond_with_frame(reply)
    })
}

impl ReplyBudget {
    pub fn new(runtime: Runtime) -> Self {
        Self {
            bytes: CreditPool::new(runtime.clone(), Window::with_fixed_size(BUDGET_BYTES)),
            runtime,
            reserves: Mutex::default(),
        }
    }

    /// Calls `start_read` once a reply of `size` bytes to `peer` may be created.
    pub fn admit_read(
        &self,
        peer: &Peer,
        size: u64,
        responder: Responder,
        start_read: impl FnOnce(Responder) + Send + 'static,
    ) {
        if size <= MAX_UNCOUNTED_BYTES {
            return start_read(responder);
        }
        if let Some(credit) = self.bytes.try_acquire_credit(Class::Application, size) {
            return start_read(attach_permit(responder, credit));
        }
        let (bytes, reserve) = (self.bytes.clone(), self.get_reserve(peer.address));
        let flow = Flow::for_client(peer.get_host_key(), 0);
        self.runtime.spawn(async move {
            start_read(tokio::select! {
                biased;
                permit = reserve.acquire_owned() => attach_permit(responder, permit),
                credit = bytes.acquire_credit(flow, size) => attach_permit(responder, credit),
            })
        });
    }

    fn get_reserve(&self, peer: SocketAddr) -> Arc<Semaphore> {
        let mut reserves = self.reserves.lock();
        reserves.get(&peer).and_then(Weak::upgrade).unwrap_or_else(|| {
            if reserves.len() == reserves.capacity() {
                reserves.retain(|_, reserve| reserve.strong_count() > 0);
            }
            let reserve = Arc::new(Semaphore::new(1));
            reserves.insert(peer, Arc::downgrade(&reserve));
            reserve
        })
    }
}

#[cfg(test)]
mod tests {
    use stripefs_protocol::Frame;

    use super::*;

    #[tokio::test]
    async fn unsent_replies_hold_the_budget_but_block_no_other_connection() {
        let budget = ReplyBudget::new(Runtime::from_tokio(tokio::runtime::Handle::current()));
        let unsent_replies = [(); 2].map(|()| Arc::new(Mutex::new(Vec::new())));
        let start_reads = |index: usize, count| {
            for _ in 0..count {
                let replies = unsent_replies[index].clone();
                let responder = Responder::new(move |reply| replies.lock().push(reply));
                let reply = Frame { attachments: vec![Bytes::from_static(b"data")], ..Frame::default() };
                let address = ([127, 0, 0, 1], index as u16).into();
                let peer = &Peer { role: stripefs_rpc::Role::Client, name: "test".into(), address };
                budget.admit_read(peer, BUDGET_BYTES / 4, responder, |next| next.respond_with_frame(reply));
            }
        };
        let count_replies = async || {
            tokio::task::yield_now().await;
            unsent_replies.each_ref().map(|replies| replies.lock().len())
        };
        start_reads(0, 7);
        start_reads(1, 2);
        assert_eq!(count_replies().await, [5, 1]);
        assert_eq!(unsent_replies[1].lock().pop().unwrap().attachments, [&b"data"[..]]);
        assert_eq!(count_replies().await, [5, 1]);
        unsent_replies[0].lock().clear();
        assert_eq!(count_replies().await, [2, 1]);
    }
}
