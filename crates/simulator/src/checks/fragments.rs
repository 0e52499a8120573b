//! Checks that every live reference has its fragments, that `status` reports a loss, and that no garbage remains.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use reed_solomon_erasure::galois_8::ReedSolomon;
use stripefs_client::Client;
use stripefs_engine::Store;
use stripefs_layout::{ObjectId, ShardId};
use stripefs_protocol::coding::{FragmentKey, FragmentPlacement, Reference};
use stripefs_protocol::compute_checksum;
use stripefs_protocol::metadata::ServerState;

use super::inventory::{CodedFile, StoredShard};
use crate::Violation;
use crate::cluster::Cluster;
use crate::platform::Host;

/// How long `status` may overlook a lost fragment after its server has registered again.
const REPORT_TIMEOUT: Duration = Duration::from_secs(3);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

impl CodedFile {
    fn list_holders(&self, shard: ShardId, key: FragmentKey) -> impl Iterator<Item = &StoredShard> {
        self.shards.get(&shard).into_iter().flatten().filter(move |stored| stored.keys.contains(&key))
    }

    /// Returns k + m, which excludes a surplus fragment.
    fn count_required_fragments(&self, reference: &Reference) -> usize {
        let parity_count = self.parity_counts.get(&reference.fragments[0].shard);
        parity_count.map_or(reference.fragments.len(), |count| usize::from(reference.data_count) + count)
    }

    /// Returns how many fragments of `reference` are on distinct servers for which `is_usable` holds.
    fn count_fragments(
        &self,
        object: ObjectId,
        reference: &Reference,
        is_usable: impl Fn(Host) -> bool,
    ) -> usize {
        let mut hosts = BTreeSet::new();
        let stored = reference.list_fragments(object).filter(|(key, placement)| {
            let mut holders = self.list_holders(placement.shard, *key).map(|stored| stored.disk.host);
            holders.any(|host| is_usable(host) && hosts.insert(host))
        });
        stored.count()
    }

    pub fn is_decodable(&self, is_usable: impl Fn(Host) -> bool) -> bool {
        self.references.iter().all(|((object, _), reference)| {
            self.count_fragments(*object, reference, &is_usable) >= reference.data_count.into()
        })
    }

    /// Like [`Self::check_fragment_counts`], but fragments may share a server.
    fn has_fragments(&self, lost_disk_count: usize) -> bool {
        self.references.iter().all(|((object, _), reference)| {
            let stored = reference
                .list_fragments(*object)
                .filter(|(key, placement)| self.list_holders(placement.shard, *key).next().is_some());
            let count = stored.count();
            count >= reference.data_count.into()
                && count + lost_disk_count >= self.count_required_fragments(reference)
        })
    }

    /// Fails if a live reference is not decodable, or lacks more than `lost_disk_count` fragments.
    pub fn check_fragment_counts(&self, lost_disk_count: usize) -> Result<(), String> {
        for ((object, _), reference) in &self.references {
            let count = self.count_fragments(*object, reference, |_| true);
            if count < reference.data_count.into()
                || count + lost_disk_count < self.count_required_fragments(reference)
            {
                let list_hosts = |(key, shard)| {
                    Vec::from_iter(self.list_holders(shard, key).map(|stored| stored.disk.host))
                };
                let keys = reference.list_fragments(*object).map(|(key, placement)| (key, placement.shard));
                return Err(format!(
                    "after {lost_disk_count} lost disks, object {object} of file {} has {reference:?} on {:?}",
                    self.id,
                    Vec::from_iter(keys.map(list_hosts))
                ));
            }
        }
        Ok(())
    }

    /// Reads every live fragment, and checks the parity with another implementation of the code than the product's.
    pub fn check_fragment_data(&self) -> Result<(), String> {
        for ((object, _), reference) in &self.references {
            let mut fragments = Vec::new();
            for (key, placement) in reference.list_fragments(*object) {
                if usize::from(key.index) >= self.count_required_fragments(reference)
                    && self.list_holders(placement.shard, key).next().is_none()
                {
                    continue;
                }
                let describe_problem = |problem| format!("{key:?} on shard {}: {problem}", placement.shard);
                let stored = self.list_holders(placement.shard, key).next();
                let stored = stored.ok_or_else(|| describe_problem("it is missing".to_owned()))?;
                let read = stored.disk.read_fragment(stored.replica, key, 0..u32::MAX);
                let data = read.map_err(|error| describe_problem(error.to_string()))?.data;
                if compute_checksum(&data) != placement.checksum {
                    return Err(describe_problem("its checksum differs from the reference's".to_owned()));
                }
                fragments.push(data);
            }
            let data_count = usize::from(reference.data_count);
            let code = ReedSolomon::new(data_count, fragments.len() - data_count);
            if code.and_then(|code| code.verify(&fragments)) != Ok(true) {
                return Err(format!("the parity of {reference:?} does not match its data"));
            }
        }
        Ok(())
    }

    /// Fails if the live codewords code over 10% more than their live bytes.
    pub fn check_packing(&self) -> Result<(), String> {
        // Several objects list a shared codeword.
        let codewords = BTreeSet::from_iter(
            self.references.values().map(|reference| (reference.codeword, reference.length)),
        );
        let coded_bytes: u64 = codewords.iter().map(|(_, length)| u64::from(*length)).sum();
        if coded_bytes > self.live_bytes + self.live_bytes / 10 {
            return Err(format!(
                "file {} codes {coded_bytes} bytes for {} live ones",
                self.id, self.live_bytes
            ));
        }
        Ok(())
    }

    /// Fails if a shard holds a fragment that no live reference places on it.
    pub fn check_garbage(&self) -> Result<(), String> {
        if self.has_unsettled_object {
            return Err(format!("an object of file {} has uncommitted entries", self.id));
        }
        let fragments =
            self.references.iter().flat_map(|((object, _), reference)| reference.list_fragments(*object));
        let live: BTreeSet<_> = fragments.map(|(key, placement)| (placement.shard, key)).collect();
        for (shard, locations) in &self.shards {
            let mut keys = locations.iter().flat_map(|stored| &stored.keys);
            if let Some(key) = keys.find(|key| !live.contains(&(*shard, **key))) {
                return Err(format!("shard {shard} of file {} holds the garbage {key:?}", self.id));
            }
        }
        Ok(())
    }
}

/// Compares the references with the disks several times a second, during faults too. Returns the first violation.
pub(crate) async fn monitor_fragments(cluster: &Cluster, client: &Client) -> Violation {
    let mut unreported_since = None;
    loop {
        cluster.sleep_randomly(100.0..1000.0).await;
        // An old metadata state lists outdated locations.
        let files =
            if cluster.is_metadata_old.load(Relaxed) { Vec::new() } else { cluster.list_coded_files() };
        if files.iter().flat_map(|file| file.references.values()).any(|reference| reference.is_shared) {
            cluster.recorder.count_event("fragment check", "with shared codewords");
        }
        let has_late_fragment = |file: &CodedFile| {
            file.references.iter().any(|((object, _), reference)| {
                let is_stored = |(key, placement): (_, FragmentPlacement)| {
                    file.list_holders(placement.shard, key).next().is_some()
                };
                let stored: Vec<_> = reference.list_fragments(*object).map(is_stored).collect();
                stored.get(file.count_required_fragments(reference)) == Some(&true) && stored.contains(&false)
            })
        };
        if files.iter().any(has_late_fragment) {
            cluster.recorder.count_event("fragment check", "with a surplus in place of a regular fragment");
        }
        let check_files =
            |lost_count| files.iter().try_for_each(|file| file.check_fragment_counts(lost_count));
        let Err(loss) = check_files(0) else {
            unreported_since = None;
            continue;
        };
        let lost_disk_count = cluster.lost_disk_count.load(Relaxed);
        // An omitted disk occupies no failure domain, so another shard may have moved to its server before it returns.
        let is_permitted = cluster.has_omitted_disk.load(Relaxed)
            && files.iter().all(|file| file.has_fragments(lost_disk_count.into()));
        if !is_permitted && let Err(reason) = check_files(lost_disk_count.into()) {
            return Violation::LostFragments(reason);
        }
        cluster.recorder.count_event("degraded codeword after lost disks:", lost_disk_count);
        let now = cluster.executor.get_time();
        if !reports_full_redundancy(cluster, client).await {
            unreported_since = None;
        } else if now - *unreported_since.get_or_insert(now) > REPORT_TIMEOUT {
            return Violation::WrongStatus(format!(
                "nothing is degraded for {REPORT_TIMEOUT:?}, although {loss}"
            ));
        }
    }
}

async fn reports_full_redundancy(cluster: &Cluster, client: &Client) -> bool {
    if !(0..cluster.storage_count).all(|index| cluster.serving_hosts.lock().contains(&Host::Storage(index))) {
        return false;
    }
    let administration = client.get_administration();
    let Ok(Ok(status)) = cluster.require_progress("", STATUS_TIMEOUT, administration.get_status()).await
    else {
        return false;
    };
    let data = &status.data;
    data.degraded_object_count == 0
        && !data.are_counts_outdated
        && data.suspension.is_none()
        && status.servers.iter().all(|server| server.is_up || server.state == ServerState::Removed)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use bytes::Bytes;
    use stripefs_engine::{Change, FragmentWriter, MemoryStore, ShardChange};
    use stripefs_layout::{Generation, ReplicaId};
    use stripefs_protocol::Payload;

    use super::*;
    use crate::checks::inventory::load_shard;
    use crate::platform::Disk;

    /// A 2+2 codeword of the bytes 1 and 0.
    const FRAGMENTS: [u8; 4] = [1, 0, 3, 2];

    /// Returns a file with one reference, whose fragment `index` is on shard `index` of server `server_indexes[index]`.
    fn create_file(fragments: [u8; 4], server_indexes: [usize; 4]) -> CodedFile {
        let (mut file, mut placements) = (CodedFile::default(), Vec::new());
        for (index, (byte, server_index)) in (0..).zip(fragments.into_iter().zip(server_indexes)) {
            let disk = Disk::new(MemoryStore::new(0), Host::Storage(server_index), Arc::default());
            let (shard, data) = (ShardId(u64::from(index)), Payload::new(Bytes::from(vec![byte])));
            placements.push(FragmentPlacement { shard, stamp: Generation(0), checksum: data.checksum });
            let key = FragmentKey { index, ..FragmentKey::default() };
            for change in [
                ShardChange::Create(Default::default()),
                ShardChange::Put { key, writer: FragmentWriter::Sync, data },
            ] {
                disk.submit_change(ReplicaId(1), Change::Shard(change), Box::new(Result::unwrap));
            }
            disk.store.flush_changes(2);
            file.shards.insert(shard, Vec::from_iter(load_shard(ReplicaId(1), &[disk])));
        }
        let reference = Reference {
            codeword: Default::default(),
            is_shared: false,
            data_count: 2,
            length: 2,
            fragments: placements,
        };
        file.references.insert(Default::default(), Arc::new(reference));
        file
    }

    #[test]
    fn each_missing_fragment_needs_a_lost_disk_and_no_loss_excuses_an_undecodable_reference() {
        let mut file = create_file(FRAGMENTS, [0, 1, 2, 3]);
        for missing_count in 0..=3 {
            for lost_disk_count in 0..=3 {
                let is_permitted = missing_count <= lost_disk_count.min(2);
                assert_eq!(file.check_fragment_counts(lost_disk_count).is_ok(), is_permitted);
            }
            assert_eq!(file.is_decodable(|host| host != Host::Storage(3)), missing_count <= 1);
            assert_eq!(file.check_fragment_data().is_ok(), missing_count == 0);
            file.shards.pop_first();
        }
    }

    #[test]
    fn two_fragments_on_one_server_count_as_one() {
        let file = create_file(FRAGMENTS, [0, 1, 2, 2]);
        assert!(file.check_fragment_counts(0).is_err() && file.check_fragment_counts(1).is_ok());
    }

    #[test]
    fn wrong_parity_and_corrupt_fragments_are_found() {
        assert!(
            create_file([1, 0, 3, 3], [0, 1, 2, 3]).check_fragment_data().unwrap_err().contains("parity")
        );
        let file = create_file(FRAGMENTS, [0, 1, 2, 3]);
        file.shards[&ShardId(2)][0].disk.store.corrupt_range(ReplicaId(1), 0..1);
        assert!(file.check_fragment_data().unwrap_err().contains("checksum"));
    }

    #[test]
    fn a_partly_overwritten_codeword_is_not_packed() {
        let check_packing =
            |live_bytes| CodedFile { live_bytes, ..create_file(FRAGMENTS, [0, 1, 2, 3]) }.check_packing();
        assert!(check_packing(2).is_ok() && check_packing(1).is_err());
    }

    #[test]
    fn a_fragment_without_a_reference_is_garbage() {
        let mut file = create_file(FRAGMENTS, [0, 1, 2, 3]);
        assert_eq!(file.check_garbage(), Ok(()));
        file.references.clear();
        assert!(file.check_garbage().unwrap_err().contains("garbage"));
    }
}
