//! A client that is killed and replaced like a mount's worker.

use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use stripefs_client::*;
use stripefs_handover::{SharedMemory, Store};
use stripefs_protocol::storage::StorageRequest;

use crate::fixture::*;

const CALL_ID: u64 = 1;
pub const INFINITE_DELAY: Duration = Duration::from_secs(1_000_000);

pub struct Worker {
    memory: SharedMemory,
    pub client: Client,
    pub link: Arc<Link>,
    pub file: Arc<File>,
}

fn recover_files(client: &Client, memory: &SharedMemory) -> Vec<File> {
    let memory = SharedMemory::open(memory.as_fd().try_clone_to_owned().unwrap()).unwrap();
    let store = Store::recover(memory).unwrap();
    let files = client.recover_state(&store).unwrap();
    store.finish_recovery();
    client.resume_session();
    files
}

impl Worker {
    /// Starts the first worker, which opens `/file`.
    pub async fn start(cluster: &Cluster) -> Self {
        let (memory, (client, link)) = (SharedMemory::create().unwrap(), cluster.start_mount());
        recover_files(&client, &memory);
        Self { memory, file: open_striped(&client, 3).await, client, link }
    }

    /// Applies `faults` to the next mutations. Later ones never arrive.
    pub fn inject_faults(&self, mut faults: impl Iterator<Item = Fault> + Send + 'static) {
        self.link.set_interceptor(move |request| match request {
            Request::Storage(StorageRequest::Mutate(_)) => {
                faults.next().unwrap_or(Fault::Delay(INFINITE_DELAY))
            }
            _ => Fault::None,
        });
    }

    /// Cuts the worker off 300 ms into `call`. Like SIGKILL, it runs no destructor.
    pub async fn kill_during<T>(&self, call: impl AsyncFnOnce(&File) -> T) {
        let mut call = Box::pin(self.client.open_journal(CALL_ID, false).record_call(call(&self.file)));
        let result = tokio::time::timeout(Duration::from_millis(300), &mut call).await;
        assert!(result.is_err(), "the call must still run when its worker is killed");
        self.link.set_interceptor(|_| Fault::Refuse);
        std::mem::forget((call, self.file.clone(), self.client.clone()));
        // A renewal in flight would still update the session's record.
        tokio::time::sleep(Duration::from_millis(1100)).await;
    }

    pub fn replace(self, cluster: &Cluster) -> Self {
        let (client, link) = cluster.start_mount();
        let file = Arc::new(recover_files(&client, &self.memory).remove(0));
        Self { memory: self.memory, client, link, file }
    }

    pub async fn repeat_call<T>(&self, call: impl AsyncFnOnce(&File) -> T) -> T {
        self.client.open_journal(CALL_ID, true).record_call(call(&self.file)).await
    }
}
