//! Mutants of the files on disk. Reading one gives an error or the original data.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc;

use bytes::Bytes;
use stripefs_archive::{Archive, Manifest, open_tier};
use stripefs_consensus::ReplicatedStore;
use stripefs_engine::{Change, DiskOptions, DiskStore, Store};
use stripefs_fuzz::Mutator;
use stripefs_layout::{ArchiveCopyId, Epoch, ReplicaId, Sequence, Version};
use stripefs_protocol::Payload;
use stripefs_protocol::archive::{ArchiveCopy, ArchiveId, TierLocation};
use stripefs_protocol::history::{Entry, Mutation};
use stripefs_replication::Record;
use stripefs_rpc::{Authority, Credential, Role};

use crate::{list_failing_seeds, raft_fixture};

const RECORD_SIZE: u64 = 300;
/// The part of a file that is mutated. The rest of a preallocated file is unused.
const MAX_MUTATED_SIZE: u64 = 4 << 20;

fn list_files(path: &Path) -> Vec<PathBuf> {
    let Ok(entries) = fs::read_dir(path) else { return vec![path.into()] };
    let mut files: Vec<_> = entries.flat_map(|entry| list_files(&entry.unwrap().path())).collect();
    files.sort();
    files
}

fn mutate_one_file(directory: &Path, seed: u64) {
    use std::io::Read;
    use std::os::unix::fs::FileExt;
    let (mut mutator, mut files) = (Mutator::new(seed), list_files(directory));
    files.retain(|path| fs::metadata(path).unwrap().len() > 0);
    let file =
        fs::File::options().read(true).write(true).open(&files[mutator.choose_index(files.len())]).unwrap();
    let mut content = Vec::new();
    (&file).take(MAX_MUTATED_SIZE).read_to_end(&mut content).unwrap();
    let mutant = mutator.mutate_bytes(&content);
    file.write_all_at(&mutant, 0).unwrap();
    if mutant.len() < content.len() {
        file.set_len(mutant.len() as u64).unwrap();
    }
}

fn create_record(index: u64) -> Bytes {
    vec![index as u8 + 1; RECORD_SIZE as usize].into()
}

#[test]
fn mutated_target_gives_an_error_or_the_written_data() {
    const REPLICA: ReplicaId = ReplicaId(1);
    let failing_seeds = list_failing_seeds(30, false, async |seed| {
        let directory = tempfile::tempdir().unwrap();
        let store = DiskStore::open(directory.path(), DiskOptions::default()).unwrap();
        let append_record = |index| {
            let mutation = Mutation::Write {
                offset: index * RECORD_SIZE,
                data: Payload::new(create_record(index)).into(),
            };
            let version = Version { epoch: Epoch(1), sequence: Sequence(index + 1) };
            Change::Apply(Record::Append(Entry {
                version,
                write_id: None,
                modification_time: None,
                mutation,
            }))
        };
        for change in std::iter::once(Change::Create(Default::default())).chain((0..5).map(append_record)) {
            let (sender, receiver) = mpsc::channel();
            store.submit_change(REPLICA, change, Box::new(move |result| drop(sender.send(result))));
            receiver.recv().unwrap().unwrap();
        }
        store.commit_entries(REPLICA, Sequence(4));
        drop(store);

        mutate_one_file(directory.path(), seed);
        let Ok(store) = DiskStore::open(directory.path(), DiskOptions::default()) else { return };
        drop((store.list_replicas(None, 10), store.load_replica(REPLICA)));
        if let Ok(output) = store.read_range(REPLICA, 0..4 * RECORD_SIZE) {
            // Without its last checkpoint the store has not committed the records yet.
            let expected: Vec<u8> = (0..4).flat_map(create_record).collect();
            assert!(expected.starts_with(&output.data.data), "the data differs");
        }
    });
    assert_eq!(failing_seeds, [0; 0]);
}

#[test]
fn mutated_archive_copy_gives_an_error_or_the_written_data() {
    let failing_seeds = list_failing_seeds(100, false, async |seed| {
        let directory = tempfile::tempdir().unwrap();
        let location = TierLocation::Directory { path: directory.path().into() };
        let archive = Archive::new(open_tier(&location).unwrap(), ArchiveId(1));
        let copy = ArchiveCopy { id: ArchiveCopyId(1), size: 50_000, chunk_size: 1 << 20 };
        let (parts, mut chunks) = (vec![(0, create_record(0)), (40_000, create_record(1))], Vec::new());
        archive.write_marker().await.unwrap();
        archive.write_chunk(copy, 0, parts).await.unwrap().append_to(&mut chunks);
        archive
            .write_manifest(Manifest { copy, description: Default::default(), label: None, chunks })
            .await
            .unwrap();
        let read_copy = async || archive.open_copy(copy.id).await?.read_data(0..copy.size).await;
        let expected = read_copy().await.unwrap();

        mutate_one_file(directory.path(), seed);
        drop(archive.check_marker().await);
        assert!(read_copy().await.ok().is_none_or(|parts| parts == expected), "the data differs");
    });
    assert_eq!(failing_seeds, [0; 0]);
}

#[test]
fn mutated_metadata_replica_is_refused_or_starts() {
    let failing_seeds = list_failing_seeds(4, false, async |seed| {
        let mut cluster = raft_fixture::Cluster::start(1).await;
        cluster.commit_command("key=value").await;
        cluster.stores[&0].shutdown().await;
        cluster.crash_replicas([0]).await;
        mutate_one_file(&cluster.get_directory(0), seed);
        drop(cluster.open_store(0).await.map(|store| store.list_replicas()));
    });
    assert_eq!(failing_seeds, [0; 0]);
}

#[test]
fn error_for_a_mutated_credential_does_not_quote_its_key() {
    let failing_seeds = list_failing_seeds(200, false, async |seed| {
        let directory = tempfile::tempdir().unwrap();
        let (path, authority) = (directory.path().join("secret"), Authority::generate().unwrap());
        let is_authority = seed % 2 == 0;
        if is_authority {
            authority.save(&path)
        } else {
            authority.issue_credential(Role::Client, "node").unwrap().save(&path)
        }
        .unwrap();
        let text = fs::read_to_string(&path).unwrap();
        let key_line = text.lines().skip_while(|line| !line.contains("BEGIN PRIVATE KEY")).nth(2).unwrap();
        mutate_one_file(directory.path(), seed);
        let error = if is_authority { Authority::load(&path).err() } else { Credential::load(&path).err() };
        assert!(error.is_none_or(|error| !error.to_string().contains(&key_line[..16])));
    });
    assert_eq!(failing_seeds, [0; 0]);
}
