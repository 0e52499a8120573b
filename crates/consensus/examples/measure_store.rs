//! Measures three replicas in one process, over TLS on loopback.
//!
//! Usage: `measure_store FILE_COUNT [SAMPLE_COUNT]`. The replicas' directories go under `TMPDIR`.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use stripefs_consensus::{
    RaftOptions, RaftStore, ReplicatedStore, StateMachine, StoreError, Table, Transaction, decode_value,
    encode_value,
};
use stripefs_layout::MetadataNodeId;
use stripefs_protocol::Frame;
use stripefs_rpc::{Authority, Credential, Listener, Peer, Responder, Role, Service, TlsTransport};

/// The allocator of the `stripefs` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CONCURRENCY: usize = 1024;
const DIRECTORY_COUNT: u64 = 10_000;
const INODES: Table<u64, [u64; 20]> = Table::new(1);
const ENTRIES: Table<(u64, u64), u64> = Table::new(2);
const DIRECTORY_SIZES: Table<u64, u64> = Table::new(3);

fn hash_number(number: u64) -> u64 {
    let product = number.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (product ^ (product >> 29)).wrapping_mul(0xbf58_476d_1ce4_e5b9)
}

/// Half of the files go to four directories.
fn get_entry_key(file: u64) -> (u64, u64) {
    let name = hash_number(file);
    ((name >> 8) % if file.is_multiple_of(2) { 4 } else { DIRECTORY_COUNT }, name)
}

/// Creates a file with two reads and three writes.
struct FileCreator;

impl StateMachine for FileCreator {
    fn apply_command(
        &self,
        transaction: &mut dyn Transaction,
        command: &[u8],
    ) -> Result<Vec<u8>, StoreError> {
        let (file, inode) = decode_value(command)?;
        let key = get_entry_key(file);
        if ENTRIES.get_row(transaction, &key)?.is_none() {
            let size = DIRECTORY_SIZES.get_row(transaction, &key.0)?.unwrap_or(0);
            DIRECTORY_SIZES.put_row(transaction, &key.0, &(size + 1));
            ENTRIES.put_row(transaction, &key, &file);
            INODES.put_row(transaction, &file, &inode);
        }
        Ok(Vec::new())
    }
}

struct NoService;

impl Service for NoService {
    fn handle_call(self: Arc<Self>, _: &Peer, _: Frame, _: Responder) {}
    fn handle_message(self: Arc<Self>, _: &Peer, _: Frame) {}
}

struct Replica {
    store: Arc<RaftStore>,
    server: tokio::task::JoinHandle<()>,
    address: SocketAddr,
}

async fn start_replica(directory: &Path, listener: Listener, credential: &Credential) -> Result<Replica> {
    let store =
        RaftStore::start(RaftOptions::new(directory), Arc::new(FileCreator), TlsTransport::new(credential))
            .await?;
    let address = listener.get_address();
    Ok(Replica {
        server: tokio::spawn(listener.serve(store.create_service(Arc::new(NoService)))),
        store,
        address,
    })
}

async fn stop_replica(replica: Replica) -> SocketAddr {
    replica.server.abort();
    drop(replica.server.await);
    replica.address
}

async fn wait_for_leader(replicas: &[Replica]) -> usize {
    loop {
        if let Some(index) = replicas.iter().position(|replica| replica.store.get_leader_term().is_ok()) {
            return index;
        }
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

async fn measure_call<T, E: Into<anyhow::Error>>(
    call: impl Future<Output = Result<T, E>>,
) -> Result<Duration> {
    let start_time = Instant::now();
    call.await.map_err(Into::into)?;
    Ok(start_time.elapsed())
}

async fn create_file(store: &RaftStore, file: u64) -> Result<Duration> {
    let inode: [u64; 20] = std::array::from_fn(|index| hash_number(file + index as u64));
    measure_call(store.propose_command(encode_value(&(file, inode)))).await
}

async fn report_calls<F: Future<Output = Result<Duration>>>(
    name: &str,
    concurrency: usize,
    calls: impl Iterator<Item = F>,
) -> Result<u64> {
    let start_time = Instant::now();
    let mut times: Vec<_> = stream::iter(calls).buffer_unordered(concurrency).try_collect().await?;
    let elapsed = start_time.elapsed();
    times.sort_unstable();
    let [median, p99, maximum] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    let rate = times.len() as f64 / elapsed.as_secs_f64();
    println!(
        "{name}: {rate:.0}/s for {elapsed:.1?}, median {median:.2?}, p99 {p99:.2?}, maximum {maximum:.2?}"
    );
    Ok(times.len() as u64)
}

#[tokio::main]
async fn main() -> Result<()> {
    tracing_subscriber::fmt().with_env_filter(tracing_subscriber::EnvFilter::from_default_env()).init();
    let mut arguments = std::env::args().skip(1).map(|argument| argument.parse::<u64>());
    let load_count = arguments.next().context("usage: measure_store FILE_COUNT [SAMPLE_COUNT]")??;
    let sample_count = arguments.next().unwrap_or(Ok(2000))?;
    ensure!(load_count > 0 && sample_count > 0, "FILE_COUNT and SAMPLE_COUNT must be positive");
    let root = tempfile::tempdir()?;
    let credential = Authority::generate()?.issue_credential(Role::Server, "metadata")?;
    let listeners = [(); 3].map(|()| Listener::bind(([127, 0, 0, 1], 0).into(), &credential));
    let listeners: Vec<_> = listeners.into_iter().collect::<Result<_, _>>()?;
    let members: Vec<_> =
        (1..).map(MetadataNodeId).zip(listeners.iter().map(Listener::get_address)).collect();
    let mut replicas = Vec::new();
    for (listener, (node_id, _)) in listeners.into_iter().zip(&members) {
        let directory = root.path().join(node_id.to_string());
        RaftStore::format(&directory, *node_id, &members)?;
        replicas.push(start_replica(&directory, listener, &credential).await?);
    }
    let election_start = Instant::now();
    let leader_index = wait_for_leader(&replicas).await;
    println!("first election: {:.2?}", election_start.elapsed());
    let leader = replicas.swap_remove(leader_index);
    let store = &*leader.store;

    let mut file_count =
        report_calls("serial creates", 1, (0..sample_count).map(|file| create_file(store, file))).await?;
    let files = file_count..file_count + load_count;
    file_count +=
        report_calls("concurrent creates", CONCURRENCY, files.map(|file| create_file(store, file))).await?;
    let confirm = |_| measure_call(async { store.confirm_leadership().await });
    report_calls("serial confirmations", 1, (0..sample_count).map(confirm)).await?;
    report_calls("concurrent confirmations", CONCURRENCY, (0..100 * sample_count).map(confirm)).await?;
    let look_up = async |file| {
        ensure!(
            ENTRIES.get_row(&*store.get_view(), &get_entry_key(file))? == Some(file),
            "file {file} is missing"
        );
        Ok(())
    };
    report_calls(
        "lookups",
        1,
        (0..100 * sample_count).map(|index| measure_call(look_up(hash_number(index) % file_count))),
    )
    .await?;

    let address = stop_replica(replicas.remove(0)).await;
    replicas.push(
        start_replica(&root.path().join("empty"), Listener::bind(address, &credential)?, &credential).await?,
    );
    let node_id = replicas[1].store.get_node_id();
    let is_voter = || store.list_replicas().iter().any(|replica| replica.id == node_id && replica.is_voter);
    let files =
        (file_count..).take_while(|file| *file == file_count || !file.is_multiple_of(16) || !is_voter());
    file_count +=
        report_calls("creates until an empty replica votes", 16, files.map(|file| create_file(store, file)))
            .await?;
    file_count += report_calls(
        "creates afterwards",
        1,
        (file_count..file_count + 4).map(|file| create_file(store, file)),
    )
    .await?;

    let failure_time = Instant::now();
    stop_replica(leader).await;
    let successor = &replicas[wait_for_leader(&replicas).await].store;
    successor.confirm_leadership().await?;
    println!("failover: {:.2?}", failure_time.elapsed());
    let sizes = DIRECTORY_SIZES.scan_rows(&*successor.get_view(), &(), None, usize::MAX)?;
    let stored_count: u64 = sizes.iter().map(|(_, size)| size).sum();
    ensure!(stored_count == file_count, "the new leader has {stored_count} files, expected {file_count}");
    Ok(())
}
