//! `stripefs fsck`.

use std::collections::BTreeSet;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::{fs, thread};

use serde_json::Value;
use stripefs_engine::{Change, DiskOptions, DiskStore, Store};
use stripefs_layout::ReplicaId;
use stripefs_local::NodeName;
use stripefs_node::configuration::Configuration;
use stripefs_rpc::{Listener, MetadataClient, TlsTransport};
use stripefs_runtime::Runtime;
use stripefs_storage::{StorageOptions, StorageServer};

use crate::fixture::{CommandRunner, TestCluster, assert_contains, wait_until};
use crate::workload::{KIB, MIB, assert_content, generate_data};

/// Returns the exit status, the findings and the totals.
fn run_fsck(cluster: &TestCluster, flags: &str) -> (i32, Vec<Value>, Value) {
    let output = cluster.build_command(&format!("fsck --json {flags}")).output().unwrap();
    let lines = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
    let mut findings: Vec<Value> = lines.map(Result::unwrap).collect();
    let totals = findings.pop().unwrap_or_else(|| panic!("{output:?}"));
    (output.status.code().unwrap(), findings, totals)
}

fn apply_changes(store: &DiskStore, changes: impl IntoIterator<Item = (ReplicaId, Change)>) {
    let (sender, receiver) = mpsc::channel();
    for (replica, change) in changes {
        let sender = sender.clone();
        store.submit_change(replica, change, Box::new(move |result| sender.send(result).unwrap()));
    }
    drop(sender);
    receiver.into_iter().for_each(Result::unwrap);
}

/// Runs the stopped `node` in this process, so that the test can change its disk while it serves.
async fn serve_disk(cluster: &TestCluster, node: NodeName, store: Arc<DiskStore>) {
    let configuration = Configuration::load(&cluster.get_node_directory(node)).unwrap();
    let credential = configuration.load_credential().unwrap();
    let runtime = Runtime::from_tokio(tokio::runtime::Handle::current());
    let (transport, address) =
        (TlsTransport::new(&credential), cluster.get_address(node).unwrap().parse().unwrap());
    let listener = Listener::bind(address, &credential).unwrap();
    let addresses = configuration.resolve_metadata_addresses().unwrap();
    let metadata = MetadataClient::new(runtime.clone(), transport.clone(), addresses);
    let options =
        StorageOptions { failure_domain: node.to_string(), ..StorageOptions::new(node.to_string(), address) };
    let server = StorageServer::start(runtime, transport, metadata, options, vec![store]).await.unwrap();
    tokio::spawn(listener.serve(server));
}

#[test]
fn planted_faults_are_reported_and_repaired() {
    // More than one page of a target's listing.
    const ORPHAN_COUNT: u64 = 5000;
    let (cluster, node) = (TestCluster::start(2, 1), NodeName::for_storage(0));
    let contents = ["first", "second"].map(|name| cluster.create_striped_file(name, "-c 2 -S 64K", MIB));
    // Until then the controller contacts the objects, and would find the fault by itself.
    cluster.wait_until_quiescent();
    let (status, findings, totals) = run_fsck(&cluster, "");
    assert_eq!((status, findings.len()), (0, 0));
    assert_eq!(
        (&totals["referenced_replica_count"], &totals["stored_replica_count"]),
        (&8.into(), &8.into())
    );

    cluster.kill_node(node).unwrap();
    let (status, findings, _) = run_fsck(&cluster, "");
    assert_eq!((status, &findings[0]["kind"], &findings[0]["server"]), (4, &"unchecked".into(), &0.into()));
    assert_eq!(run_fsck(&cluster, "storage-1").0, 0);

    let store = DiskStore::open(cluster.get_data_directory(node).join("0"), DiskOptions::default()).unwrap();
    let replicas = store.list_replicas(None, 10).unwrap();
    let create_orphan = |replica| (replica, Change::Create(replicas[3].identity));
    // The IDs of the other server's replicas.
    let mut foreign_ids =
        (1..).map(ReplicaId).filter(|&id| replicas.iter().all(|stored| stored.replica != id));
    apply_changes(&store, foreign_ids.next().map(create_orphan));
    let tokio = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    tokio.block_on(serve_disk(&cluster, node, store.clone()));
    wait_until("the search that follows a registration has ended", || store.get_usage().replica_count == 4);

    apply_changes(&store, [(replicas[0].replica, Change::Delete)]);
    let unallocated_ids = (1..ORPHAN_COUNT).map(|index| ReplicaId(1_000_000 + index));
    apply_changes(&store, unallocated_ids.clone().chain(foreign_ids.next()).map(create_orphan));
    let (status, findings, totals) = run_fsck(&cluster, "");
    assert_eq!(
        (status, &totals["missing_count"], &totals["orphaned_count"]),
        (3, &1.into(), &ORPHAN_COUNT.into())
    );
    let summarize =
        |finding: &Value| format!("{} {} {}", finding["kind"], finding["path"], finding["server"]);
    assert_eq!(
        findings.iter().map(summarize).collect::<BTreeSet<_>>(),
        [r#""missing" "/first" 0"#.to_owned(), r#""orphaned" "/second" 0"#.to_owned()].into()
    );
    let text = String::from_utf8(cluster.build_command("fsck").output().unwrap().stdout).unwrap();
    assert_contains(&text, &format!("missing: replica {} of object", replicas[0].replica));

    // The cluster deletes no replica whose ID it has not allocated.
    apply_changes(&store, unallocated_ids.map(|replica| (replica, Change::Delete)));
    assert_eq!(run_fsck(&cluster, "--repair").0, 3);
    wait_until("the repair has ended", || {
        let (status, _, totals) = run_fsck(&cluster, "");
        status == 0 && totals["stored_replica_count"] == 8 && cluster.list_health_codes().is_empty()
    });
    cluster.run_command("mirror verify mnt/0");
    assert_content(&cluster.open_file(0, "first"), &contents[0]);
    assert_content(&cluster.open_file(0, "second"), &contents[1]);
}

#[test]
fn nothing_is_reported_while_files_are_created_moved_and_deleted() {
    const ROUND_COUNT: usize = 12;
    let cluster = TestCluster::start(4, 1);
    cluster.create_striped_file("moved", "-c 2 -S 64K", 256 * KIB);
    let is_running = AtomicBool::new(true);
    thread::scope(|scope| {
        for writer in 0..4 {
            let (cluster, is_running) = (&cluster, &is_running);
            scope.spawn(move || {
                let (data, moved) = (generate_data(writer, 4 * KIB), cluster.open_file(0, "moved"));
                for index in (0..).take_while(|_| is_running.load(Ordering::Relaxed)) {
                    let get_path = |index: u64| cluster.get_path(0, format!("file-{writer}-{}", index % 8));
                    fs::write(get_path(index), &data).unwrap();
                    let _ = fs::remove_file(get_path(index + 1));
                    moved.write_all_at(&data, writer * 64 * KIB as u64).unwrap();
                }
            });
        }
        let mover = scope.spawn(|| {
            for round in 0..ROUND_COUNT {
                cluster.run_command(
                    ["migrate mnt/0/moved", "migrate -c 3 mnt/0/moved", "migrate -c 2 mnt/0/moved"]
                        [round % 3],
                );
            }
        });
        let mut reports = Vec::new();
        while !mover.is_finished() || reports.len() < 100 {
            reports.push(run_fsck(&cluster, ""));
        }
        is_running.store(false, Ordering::Relaxed);
        assert_eq!(reports.iter().find(|(status, findings, _)| *status != 0 || !findings.is_empty()), None);
        let counts: BTreeSet<_> =
            reports.iter().map(|report| report.2["stored_replica_count"].as_u64()).collect();
        assert!(counts.len() > 1, "the replicas did not change during the checks");
    });
}
