//! Passes frames to a service. A server with a CPU has a handshake and a task for each connection, as in production.

use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefs_rpc::{Lane, Role, Service};
use tokio::sync::{Semaphore, mpsc};

use super::cpu::HANDSHAKE_COST;
use super::{Host, Process};

/// As in the production listener, this many handshakes of clients start before the other ready tasks run.
const HANDSHAKE_BATCH_SIZE: u32 = 16;

pub(super) type Delivery = Box<dyn FnOnce(Arc<dyn Service>) + Send>;

#[derive(Clone)]
pub(super) struct Listener {
    pub process: Arc<Process>,
    inbox: mpsc::UnboundedSender<Delivery>,
    handshakes: Arc<Semaphore>,
}

impl Listener {
    pub fn start(process: &Arc<Process>, service: Arc<dyn Service>) -> Self {
        let (inbox, receiver) = mpsc::unbounded_channel();
        process.spawn_task(run_deliveries(receiver, service));
        let batch_size = HANDSHAKE_BATCH_SIZE.div_ceil(process.get_cpu().map_or(1, |cpu| cpu.cost_factor));
        Self { process: process.clone(), inbox, handshakes: Arc::new(Semaphore::new(batch_size as usize)) }
    }

    fn accept_connection(&self, role: Role) -> Self {
        let (inbox, receiver) = mpsc::unbounded_channel();
        let (process, handshakes) = (self.process.clone(), self.handshakes.clone());
        let _ = self.inbox.send(Box::new(move |service| {
            process.clone().spawn_task(async move {
                let permit = if role == Role::Server { None } else { Some(handshakes.acquire().await) };
                process.get_cpu().inspect(|cpu| cpu.charge_time(HANDSHAKE_COST));
                tokio::task::yield_now().await;
                drop(permit);
                run_deliveries(receiver, service).await;
            });
        }));
        Self { inbox, ..self.clone() }
    }
}

async fn run_deliveries(mut receiver: mpsc::UnboundedReceiver<Delivery>, service: Arc<dyn Service>) {
    while let Some(delivery) = receiver.recv().await {
        delivery(service.clone());
    }
}

/// One transport's connections to servers with a CPU.
#[derive(Clone, Default)]
pub(super) struct Connections(Arc<Mutex<FxHashMap<(Host, Lane), Listener>>>);

impl Connections {
    pub fn deliver_frame(&self, route: (Host, Host, Lane), listener: &Listener, delivery: Delivery) {
        if listener.process.get_cpu().is_none() {
            return drop(listener.inbox.send(delivery));
        }
        let ((source, server, lane), mut connections) = (route, self.0.lock());
        if connections.get(&(server, lane)).is_none_or(|connection| connection.process.has_crashed()) {
            connections.insert((server, lane), listener.accept_connection(source.get_role()));
        }
        let _ = connections[&(server, lane)].inbox.send(delivery);
    }

    /// The next frame on `lane` needs a new handshake.
    pub fn close_connection(&self, server: Host, lane: Lane) {
        self.0.lock().remove(&(server, lane));
    }
}
