//! Stores copies in a directory tier, damages them, and reads them back.

use std::ops::Range;
use std::path::PathBuf;
use std::{fs, iter};

use bytes::Bytes;
use stripefs_archive::{Archive, BackupDirectory, Manifest, get_chunk_range, open_tier};
use stripefs_layout::{ArchiveCopyId, Generation, KIB, MAX_FILE_SIZE, Timestamp};
use stripefs_protocol::Payload;
use stripefs_protocol::archive::{
    ArchiveCopy, ArchiveError, ArchiveId, CopyLabel, FileDescription, ManifestUpdate, TierLocation,
};
use stripefs_protocol::backup::{BackupAction, BackupId, BackupManifest};
use tempfile::TempDir;

const CHUNK_SIZE: u64 = 256 * KIB;
const COPY_ID: ArchiveCopyId = ArchiveCopyId(5000);
const PATH: &[u8] = b"/run 7/\xff%41\n\"";

struct Fixture {
    directory: TempDir,
    archive: Archive,
}

fn generate_data(range: Range<u64>) -> Bytes {
    range.map(|offset| (offset.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8).collect()
}

fn intersect(first: &Range<u64>, second: &Range<u64>) -> Option<Range<u64>> {
    Some(first.start.max(second.start)..first.end.min(second.end)).filter(|range| !range.is_empty())
}

impl Fixture {
    async fn store_copy(size: u64, data_ranges: &[Range<u64>]) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let location = TierLocation::Directory { path: directory.path().into() };
        let archive = Archive::new(open_tier(&location).unwrap(), ArchiveId(0xabc));
        archive.write_marker().await.unwrap();
        let copy = ArchiveCopy { id: COPY_ID, size, chunk_size: CHUNK_SIZE as u32 };
        let indexes =
            data_ranges.iter().flat_map(|data| data.start / CHUNK_SIZE..data.end.div_ceil(CHUNK_SIZE));
        let mut chunks = Vec::new();
        for index in std::collections::BTreeSet::from_iter(indexes) {
            let parts = data_ranges.iter().filter_map(|data| intersect(data, &get_chunk_range(copy, index)));
            let parts = parts.map(|part| (part.start, generate_data(part))).collect();
            let chunk = archive.write_chunk(copy, index, parts).await.unwrap();
            archive.verify_chunk(copy, index, chunk.table).await.unwrap();
            chunk.append_to(&mut chunks);
        }
        let description = FileDescription { path: PATH.into(), ..FileDescription::default() };
        archive.write_manifest(Manifest { copy, description, label: None, chunks }).await.unwrap();
        Self { directory, archive }
    }

    async fn store_dense_copy() -> Self {
        Self::store_copy(3 * CHUNK_SIZE, &Vec::from_iter(iter::once(0..3 * CHUNK_SIZE))).await
    }

    fn get_key(&self, name: &str) -> String {
        format!("{}/1/{COPY_ID}/{name}", self.archive.get_id())
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(self.get_key(name))
    }

    fn change_object(&self, name: &str, change: impl FnOnce(&mut Vec<u8>)) {
        let mut data = fs::read(self.get_path(name)).unwrap();
        change(&mut data);
        fs::write(self.get_path(name), data).unwrap();
    }

    async fn read_data(&self, range: Range<u64>) -> Result<Vec<(u64, Bytes)>, ArchiveError> {
        self.archive.open_copy(COPY_ID).await?.read_data(range).await
    }

    async fn assert_corrupt(&self, range: Range<u64>, name: &str) {
        let result = self.read_data(range).await.map(drop);
        assert!(
            matches!(&result, Err(ArchiveError::Corrupt { key, .. }) if *key == self.get_key(name)),
            "{result:?}"
        );
    }
}

#[tokio::test]
async fn every_range_of_a_sparse_copy_has_exactly_its_data_and_holes() {
    let far = MAX_FILE_SIZE - 3 * CHUNK_SIZE;
    let data_ranges =
        [1..2, 3..70_000, 200_000..3 * CHUNK_SIZE + 5, 9 * CHUNK_SIZE - 1..9 * CHUNK_SIZE, far..far + 99];
    let fixture = Fixture::store_copy(MAX_FILE_SIZE, &data_ranges).await;
    let reader = fixture.archive.open_copy(COPY_ID).await.unwrap();
    assert_eq!(reader.get_manifest().description.path, PATH);
    let edges =
        data_ranges.iter().flat_map(|data| [data.start - 1, data.start + 1, data.end, data.end + 65_536]);
    let edges: Vec<_> = edges.chain([CHUNK_SIZE, MAX_FILE_SIZE]).collect();
    for range in edges.iter().flat_map(|&start| edges.iter().map(move |&end| start..end)) {
        let expected: Vec<_> = data_ranges.iter().filter_map(|data| intersect(data, &range)).collect();
        let mut read_ranges = Vec::new();
        for (offset, data) in reader.read_data(range.clone()).await.unwrap() {
            read_ranges.push(offset..offset + data.len() as u64);
            assert!(data == generate_data(offset..offset + data.len() as u64));
        }
        let (mut mapped_ranges, mut offset) = (Vec::new(), range.start);
        while offset < range.end {
            let (page, end) = reader.map_data(offset..range.end, 2).await.unwrap();
            assert!(end > offset && page.len() <= 2);
            mapped_ranges.extend(page);
            offset = end;
        }
        for mut ranges in [read_ranges, mapped_ranges] {
            ranges.dedup_by(|next, last| (last.end == next.start).then(|| last.end = next.end).is_some());
            assert_eq!(ranges, expected, "range {range:?}");
        }
    }
    let entries = fs::read_dir(fixture.get_path("")).unwrap();
    let stored_bytes: u64 = entries.map(|entry| entry.unwrap().metadata().unwrap().len()).sum();
    let data_bytes: u64 = data_ranges.iter().map(|data| data.end - data.start).sum();
    assert!(stored_bytes < data_bytes + 2 * KIB);
}

#[tokio::test]
async fn a_flipped_bit_fails_only_the_reads_of_its_block() {
    let fixture = Fixture::store_dense_copy().await;
    fixture.change_object("1", |data| data[70_000] ^= 4);
    let block_start = CHUNK_SIZE + 64 * KIB;
    fixture.assert_corrupt(block_start..block_start + 1, "1").await;
    fixture.read_data(0..block_start).await.unwrap();
    fixture.read_data(block_start + 64 * KIB..3 * CHUNK_SIZE).await.unwrap();
}

#[tokio::test]
async fn truncated_exchanged_and_missing_chunks_are_named() {
    let fixture = Fixture::store_dense_copy().await;
    fixture.archive.check_copy(COPY_ID).await.unwrap();
    fs::copy(fixture.get_path("0"), fixture.get_path("1")).unwrap();
    fixture.assert_corrupt(CHUNK_SIZE..CHUNK_SIZE + 1, "1").await;
    fixture.change_object("2", |data| data.truncate(100));
    fixture.assert_corrupt(2 * CHUNK_SIZE..2 * CHUNK_SIZE + 1, "2").await;
    fixture.assert_corrupt(3 * CHUNK_SIZE - 1..3 * CHUNK_SIZE, "2").await;
    assert!(matches!(fixture.archive.check_copy(COPY_ID).await, Err(ArchiveError::Corrupt { .. })));
    fs::remove_file(fixture.get_path("0")).unwrap();
    let expected = Err(ArchiveError::Missing { key: fixture.get_key("0") });
    assert_eq!(fixture.read_data(0..1).await.map(drop), expected);
    assert_eq!(fixture.archive.check_copy(COPY_ID).await, expected);
}

#[tokio::test]
async fn every_changed_byte_of_a_manifest_is_detected() {
    let fixture = Fixture::store_dense_copy().await;
    for index in 0..fs::read(fixture.get_path("manifest")).unwrap().len() {
        fixture.change_object("manifest", |data| data[index] ^= 2);
        let error = fixture.read_data(0..1).await.map(drop).unwrap_err();
        let is_version = index == "stripefs-archive ".len();
        assert_eq!(matches!(error, ArchiveError::UnknownVersion { version: 0, .. }), is_version, "{error}");
        assert!(error.to_string().contains(&fixture.get_key("manifest")));
        fixture.change_object("manifest", |data| data[index] ^= 2);
    }
}

#[tokio::test]
async fn an_unmounted_directory_is_unavailable_and_stays_empty() {
    let fixture = Fixture::store_dense_copy().await;
    fs::remove_dir_all(fixture.directory.path().join(fixture.archive.get_id().to_string())).unwrap();
    let copy = ArchiveCopy { id: COPY_ID, size: 1, chunk_size: 1 };
    let results = [
        fixture.read_data(0..1).await.map(drop),
        fixture.archive.write_chunk(copy, 0, vec![(0, "x".into())]).await.map(drop),
        fixture.archive.delete_copy(COPY_ID).await,
        fixture.archive.check_marker().await,
    ];
    assert!(results.iter().all(|result| matches!(result, Err(ArchiveError::Unavailable(_)))), "{results:?}");
    assert_eq!(fs::read_dir(fixture.directory.path()).unwrap().count(), 0);
}

#[tokio::test]
async fn a_deletion_also_removes_interrupted_writes() {
    let fixture = Fixture::store_dense_copy().await;
    fs::write(fixture.get_path("3#1"), "partial").unwrap();
    assert_eq!(fixture.archive.list_groups().await.unwrap(), [1]);
    assert_eq!(fixture.archive.list_copies(1).await.unwrap(), [COPY_ID]);
    for _ in 0..2 {
        fixture.archive.delete_copy(COPY_ID).await.unwrap();
    }
    assert_eq!(fixture.archive.list_copies(1).await.unwrap(), []);
    fixture.archive.check_marker().await.unwrap();
}

#[tokio::test]
async fn a_delayed_update_undoes_no_later_one_and_none_overwrites_the_manifest() {
    let fixture = Fixture::store_dense_copy().await;
    let manifest = fs::read(fixture.get_path("manifest")).unwrap();
    for (seconds, mode) in [(1, 0o640), (3, 0o600), (2, 0o644)] {
        let change_time = Timestamp { seconds, nanoseconds: 0 };
        let update = ManifestUpdate {
            change_time,
            uid: 1,
            gid: 1,
            mode,
            archived_as: None,
            label: None,
            version: Default::default(),
            path_version: Default::default(),
        };
        fixture.archive.update_manifest(COPY_ID, update).await.unwrap();
    }
    assert_eq!(
        fixture.archive.open_updated_copy(COPY_ID).await.unwrap().get_manifest().description.mode,
        0o600
    );
    assert_eq!(fs::read(fixture.get_path("manifest")).unwrap(), manifest);
    assert_eq!(fs::read_dir(fixture.get_path("updates")).unwrap().count(), 1);
}

#[tokio::test]
async fn a_later_update_wins_although_the_clock_has_gone_back() {
    let fixture = Fixture::store_dense_copy().await;
    for (count, seconds, mode, path) in
        [(1, 120, 0o664, "/old"), (2, 1, 0o600, "/new"), (1, 120, 0o664, "/old")]
    {
        let (change_time, version) = (Timestamp { seconds, nanoseconds: 0 }, (Default::default(), count));
        let archived_as = Some((path.into(), change_time));
        let update = ManifestUpdate {
            change_time,
            uid: 1,
            gid: 1,
            mode,
            archived_as,
            label: None,
            version,
            path_version: version,
        };
        fixture.archive.update_manifest(COPY_ID, update).await.unwrap();
    }
    let description =
        fixture.archive.open_updated_copy(COPY_ID).await.unwrap().get_manifest().description.clone();
    assert_eq!((description.mode, description.path), (0o600, "/new".into()));
}

#[tokio::test]
async fn a_corrupt_update_is_an_error_until_an_update_with_all_fields_replaces_it() {
    let fixture = Fixture::store_dense_copy().await;
    let time = Timestamp { seconds: 1, nanoseconds: 0 };
    let build_update = |count| ManifestUpdate {
        change_time: time,
        uid: 1,
        gid: 1,
        mode: 0o600,
        archived_as: Some(("/new".into(), time)),
        label: Some(CopyLabel {
            generation: Generation(100),
            striping: Default::default(),
            size: 1,
            valid_length: 1,
            modification_time: time,
        }),
        version: (Default::default(), count),
        path_version: (Default::default(), count),
    };
    fixture.archive.update_manifest(COPY_ID, build_update(1)).await.unwrap();
    let directory = fs::read_dir(fixture.get_path("updates")).unwrap().next().unwrap().unwrap().path();
    fs::write(directory.join("update"), "corrupt").unwrap();
    // An interrupted write leaves this.
    fs::create_dir(fixture.get_path("updates/00000000")).unwrap();
    for update in [ManifestUpdate { archived_as: None, ..build_update(2) }, build_update(3)] {
        assert!(matches!(
            fixture.archive.open_updated_copy(COPY_ID).await,
            Err(ArchiveError::Corrupt { .. })
        ));
        fixture.archive.update_manifest(COPY_ID, update).await.unwrap();
    }
    assert_eq!(fixture.archive.open_updated_copy(COPY_ID).await.unwrap().get_manifest().get_file_size(), 1);
}

#[tokio::test]
async fn a_listing_has_a_replaced_directory_or_its_replacement() {
    let root = tempfile::tempdir().unwrap();
    let tier = open_tier(&TierLocation::Directory { path: root.path().to_str().unwrap().into() }).unwrap();
    let parent = root.path().join("updates");
    fs::create_dir_all(parent.join("0")).unwrap();
    let replacer = std::thread::spawn(move || {
        for index in 0..2000 {
            fs::create_dir(parent.join((index + 1).to_string())).unwrap();
            fs::remove_dir(parent.join(index.to_string())).unwrap();
        }
    });
    while !replacer.is_finished() {
        assert_ne!(tier.list_directory("updates").await, Ok(Vec::new()));
    }
    replacer.join().unwrap();
}

#[tokio::test]
async fn a_complete_backup_is_never_overwritten() {
    let root = tempfile::tempdir().unwrap();
    let tier = open_tier(&TierLocation::Directory { path: root.path().into() }).unwrap();
    let (directory, backup) = (BackupDirectory::new(tier, String::new()), BackupId(7));
    let build_actions = |content: &'static str| {
        let (rows, cluster_id) = (Payload::new(content.into()), "cluster".into());
        let manifest = BackupManifest {
            backup,
            cluster_id,
            part_checksums: vec![rows.checksum],
            metadata_addresses: Vec::new(),
        };
        [BackupAction::WritePart { backup, index: 0, rows }, BackupAction::WriteManifest(manifest)]
    };
    let [interrupted_part, _] = build_actions("interrupted");
    for action in iter::once(interrupted_part).chain(build_actions("first")).chain(build_actions("first")) {
        directory.apply_action(action).await.unwrap();
    }
    for action in build_actions("second") {
        let expected = ArchiveError::BackupExists { directory: backup.to_string() };
        assert_eq!(directory.apply_action(action).await, Err(expected));
    }
    let (_, stored) = directory.find_newest_backup().await.unwrap().unwrap();
    let checksum = stored.read_manifest().await.unwrap().unwrap().part_checksums[0];
    assert_eq!(stored.read_part(0, checksum).await.unwrap(), "first");
    assert_eq!(directory.find_highest_id("cluster").await, Ok(Some(backup)));
    assert_eq!(directory.find_highest_id("other").await, Ok(None));
}

#[tokio::test]
async fn a_directory_tier_follows_a_change_of_its_symbolic_link() {
    let root = tempfile::tempdir().unwrap();
    let path = root.path().join("link");
    let set_link = |name| {
        fs::create_dir(root.path().join(name)).unwrap();
        _ = fs::remove_file(&path);
        std::os::unix::fs::symlink(name, &path).unwrap();
    };
    set_link("old");
    let tier = open_tier(&TierLocation::Directory { path: path.clone() }).unwrap();
    set_link("new");
    tier.write_object("key", "content".into()).await.unwrap();
    assert_eq!(fs::read(root.path().join("new/key")).unwrap(), b"content");
    assert_eq!(tier.read_object("key", None).await, Ok(Some("content".into())));
}

#[tokio::test]
async fn two_clusters_cannot_claim_one_backup() {
    let root = tempfile::tempdir().unwrap();
    let tier = open_tier(&TierLocation::Directory { path: root.path().into() }).unwrap();
    let (directory, backup) = (BackupDirectory::new(tier, String::new()), BackupId(7));
    for _ in 0..2 {
        directory.claim_backup(backup, "first").await.unwrap();
    }
    let expected = ArchiveError::BackupExists { directory: backup.to_string() };
    assert_eq!(directory.claim_backup(backup, "second").await, Err(expected));
}
