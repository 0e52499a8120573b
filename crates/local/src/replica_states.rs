//! Checks that all metadata replicas have derived the same state from the log, whichever release each one runs.
//!
//! A replica keeps its recent changes only in its log. If this build replayed that, it would replace the results of
//! the replica's own code. So each replica first has to write a checkpoint, and only later entries are replayed.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::{Context, Result, anyhow, bail, ensure};
use rustix::fs::{XattrFlags, fsetxattr};
use stripefs_consensus::{StoredReplica, View, read_row_page};
use stripefs_metadata::MetadataStateMachine;

use super::{LocalCluster, NodeKind};

/// Exceeds the changes after which a replica writes a checkpoint.
const FILLER_SIZE: usize = 56 << 20;
const FILLER_VALUE_SIZE: usize = 60 << 10;
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

/// A value that a state holds only if it includes all changes before [`LocalCluster::start_metadata_checkpoints`].
pub struct CheckpointMarker {
    value: Vec<u8>,
    path: PathBuf,
}

impl CheckpointMarker {
    pub fn remove_file(self) -> io::Result<()> {
        fs::remove_file(self.path)
    }
}

impl LocalCluster {
    /// Changes so much metadata under `directory`, which is in a mount, that every replica writes a checkpoint.
    pub fn start_metadata_checkpoints(&self, directory: &Path) -> Result<CheckpointMarker> {
        let number: u64 = rand::random();
        let (path, value) =
            (directory.join(format!("filler-{number}")), number.to_le_bytes().repeat(FILLER_VALUE_SIZE / 8));
        let file = File::create_new(&path).with_context(|| format!("cannot create {path:?}"))?;
        for _ in 0..FILLER_SIZE / value.len() {
            fsetxattr(&file, "user.filler", &value, XattrFlags::empty())?;
        }
        Ok(CheckpointMarker { value, path })
    }

    /// Returns the number of rows, in which all replicas agree. It pauses all of them while it copies their disks.
    pub fn compare_metadata_states(&self, marker: &CheckpointMarker) -> Result<usize> {
        let deadline = Instant::now() + CHECKPOINT_TIMEOUT;
        loop {
            let copies = tempfile::tempdir_in(&self.directory)?;
            let replicas = open_replicas(&self.copy_metadata_disks(copies.path())?)?;
            let mut has_all_checkpoints = true;
            for (_, replica) in &replicas {
                has_all_checkpoints &=
                    read_rows(&*replica.get_view())?.values().any(|row| row.ends_with(&marker.value));
            }
            // A follower that lags may lack the entries up to another's checkpoint.
            let result = if has_all_checkpoints {
                align_replicas(&replicas)
            } else {
                Err(anyhow!("a replica has written no checkpoint"))
            };
            match result {
                Ok(()) => return compare_replicas(&replicas),
                Err(error) if Instant::now() > deadline => {
                    return Err(error.context(format!("timeout after {CHECKPOINT_TIMEOUT:?}")));
                }
                Err(_) => thread::sleep(POLL_INTERVAL),
            }
        }
    }

    fn copy_metadata_disks(&self, output_directory: &Path) -> Result<Vec<PathBuf>> {
        let nodes = self.list_nodes(NodeKind::Metadata)?;
        nodes.iter().try_for_each(|&node| self.pause_node(node))?;
        let copy_disk = |&node| {
            let path = output_directory.join(format!("{node}"));
            copy_tree(&self.get_data_directory(node), &path).map(|()| path)
        };
        let paths: io::Result<_> = nodes.iter().map(copy_disk).collect();
        nodes.iter().try_for_each(|&node| self.resume_node(node))?;
        Ok(paths?)
    }
}

/// Starts no process, which would have to close inherited files in a mount while the replicas are paused.
fn copy_tree(source: &Path, destination: &Path) -> io::Result<()> {
    if !source.is_dir() {
        return fs::copy(source, destination).map(drop);
    }
    fs::create_dir(destination)?;
    for entry in fs::read_dir(source)? {
        let name = entry?.file_name();
        copy_tree(&source.join(&name), &destination.join(&name))?;
    }
    Ok(())
}

fn open_replicas(directories: &[PathBuf]) -> Result<Vec<(String, StoredReplica)>> {
    let open_replica = |path: &PathBuf| {
        let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        Ok((name, StoredReplica::open(path).with_context(|| format!("cannot open {path:?}"))?))
    };
    directories.iter().map(open_replica).collect()
}

/// Brings all replicas to the log index of the latest checkpoint.
fn align_replicas(replicas: &[(String, StoredReplica)]) -> Result<()> {
    let applied_count = replicas.iter().map(|(_, replica)| replica.get_applied_count()).max().unwrap_or(0);
    replicas.iter().try_for_each(|(name, replica)| {
        replica
            .replay_log(&MetadataStateMachine, applied_count)
            .with_context(|| format!("cannot replay {name}"))
    })
}

fn read_rows(view: &dyn View) -> Result<Rows> {
    let mut rows = Rows::new();
    loop {
        let last_key = rows.keys().next_back().map_or(&[][..], Vec::as_slice);
        let page = read_row_page(last_key, |range, limit| view.scan_range(range, limit))?;
        if page.is_empty() {
            return Ok(rows);
        }
        rows.extend(page.into_iter().map(|(key, value)| (key.to_vec(), value.to_vec())));
    }
}

fn compare_replicas(replicas: &[(String, StoredReplica)]) -> Result<usize> {
    let [(first_name, first_replica), others @ ..] = replicas else { bail!("there is no replica") };
    let first_rows = read_rows(&*first_replica.get_view())?;
    for (name, replica) in others {
        let rows = read_rows(&*replica.get_view())?;
        let key = first_rows.keys().chain(rows.keys()).find(|key| first_rows.get(*key) != rows.get(*key));
        let get_value = |rows: &Rows| rows.get(key?).cloned();
        ensure!(
            key.is_none(),
            "after {} log entries, the key {key:?} has the value {:?} on {first_name}, but {:?} on {name}",
            replica.get_applied_count(),
            get_value(&first_rows),
            get_value(&rows)
        );
    }
    Ok(first_rows.len())
}

#[cfg(test)]
mod tests {
    use stripefs_consensus::{StateBuilder, StoreError};

    use super::*;

    /// Compares replicas whose checkpoints have the given keys and values.
    fn compare_checkpoints(states: &[&[(u8, u8)]]) -> Result<usize> {
        let directory = tempfile::tempdir().unwrap();
        let write_replica = |(index, rows): (usize, &&[(u8, u8)])| {
            let path = directory.path().join(format!("meta-{index}"));
            fs::create_dir(&path).unwrap();
            let builder = StateBuilder::create(&path).unwrap();
            let result = builder.update_rows(|transaction| {
                rows.iter().for_each(|&(key, value)| transaction.put_value(vec![key], vec![value]));
                Ok::<_, StoreError>(())
            });
            result.and_then(|()| builder.found_cluster(([127, 0, 0, 1], 1).into(), &[], 1)).unwrap();
            path
        };
        let replicas = open_replicas(&Vec::from_iter(states.iter().enumerate().map(write_replica))).unwrap();
        align_replicas(&replicas).unwrap();
        compare_replicas(&replicas)
    }

    #[test]
    fn a_changed_missing_or_additional_row_is_found() {
        let rows: &[_] = &[(0, 4), (7, 1)];
        assert_eq!(compare_checkpoints(&[rows, rows, rows]).unwrap(), 2);
        for other_rows in [&[(0, 5), (7, 1)][..], &[(0, 4)], &[(0, 4), (7, 1), (8, 1)]] {
            let error = compare_checkpoints(&[rows, rows, other_rows]).unwrap_err().to_string();
            assert!(error.ends_with("on meta-2"), "{error}");
        }
    }
}
