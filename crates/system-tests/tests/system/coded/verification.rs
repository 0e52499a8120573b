//! The scrub, `fsck` and `mirror verify` follow references, and the damage that they find is repaired.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_client::{Placement, StripingChange};
use stripefs_engine::{Change, FragmentWriter, ShardChange, Store};
use stripefs_protocol::Payload;
use stripefs_protocol::coding::{FragmentKey, ShardRoute};
use stripefs_protocol::metadata::{
    CheckCursor, CheckTarget, InconsistencyKind, ListReferringPrimaries, ReplicaOwner,
};
use stripefs_protocol::storage::{Operation, StorageRequest};
use stripefs_protocol::verification::{
    CodewordDefect, SharedCodewordSearch, VerificationDepth, VerifyCodewords,
};
use stripefs_rpc::{Lane, Transport};

use super::{CodedFile, FRAGMENT_LENGTH, create_pattern};
use crate::fixture::*;

#[derive(Clone, Copy, Debug)]
enum Damage {
    Deleted,
    Corrupt,
    /// The fragment passes its block checksums, and differs from its reference.
    Replaced,
}

const DAMAGES: [Damage; 3] = [Damage::Deleted, Damage::Corrupt, Damage::Replaced];

fn create_wrong_fragment(length: u64) -> Payload {
    Payload::new(create_pattern(99, length))
}

impl CodedFile {
    /// Returns the fragment `index` of the codeword in stripe unit `unit`.
    async fn find_fragment(&self, unit: usize, index: usize) -> (ShardRoute, FragmentKey) {
        let (_, object, slice) = self.list_references().await.remove(unit);
        let (key, placement) = slice.reference.list_fragments(object).nth(index).unwrap();
        (self.get_shard(placement.shard).await, key)
    }

    fn read_stored_fragment(&self, (route, key): &(ShardRoute, FragmentKey)) -> Option<Payload> {
        self.get_disk(route).read_fragment(route.location.replica, *key, 0..u32::MAX).ok()
    }

    fn apply_store_change(&self, route: &ShardRoute, change: Change) {
        self.get_disk(route).submit_change(route.location.replica, change, Box::new(Result::unwrap));
        self.get_disk(route).flush_changes(usize::MAX);
    }

    fn inject_damage(&self, &(ref route, key): &(ShardRoute, FragmentKey), damage: Damage) {
        let (disk, replica) = (self.get_disk(route), route.location.replica);
        let change = match damage {
            Damage::Deleted => ShardChange::Delete(vec![key]),
            Damage::Replaced => {
                let offsets = disk.locate_fragment(replica, key).unwrap().unwrap();
                let data = create_wrong_fragment(offsets.end - offsets.start);
                ShardChange::Put { key, writer: FragmentWriter::Sync, data }
            }
            Damage::Corrupt => {
                return assert!(
                    disk.corrupt_range(replica, disk.locate_fragment(replica, key).unwrap().unwrap())
                );
            }
        };
        self.apply_store_change(route, Change::Shard(change));
    }

    /// Returns the checked bytes, and each defect with its stripe unit.
    pub(super) async fn verify_codewords(&self) -> (u64, BTreeSet<(u64, CodewordDefect)>) {
        let (mut checked_bytes, mut defects, file) = (0, BTreeSet::new(), self.file.get_id());
        for route in self.get_grant().await.routes {
            let mut next_offset = Some(0);
            while let Some(offset) = next_offset {
                let request =
                    VerifyCodewords { file, object: route.object, offset, depth: VerificationDepth::Content };
                let check = self.client.get_administration().call(request).await.unwrap().unwrap();
                defects.extend(check.defects.into_iter().map(|(range, defect)| (range.start / UNIT, defect)));
                (checked_bytes, next_offset) = (checked_bytes + check.checked_bytes, check.next_offset);
            }
        }
        (checked_bytes, defects)
    }

    async fn check_targets(&self, repairs: bool) -> Vec<(InconsistencyKind, ReplicaOwner)> {
        let mut findings = Vec::new();
        for target in BTreeSet::from_iter(self.list_shards().await.iter().map(|route| route.location.target))
        {
            let mut next = Some(CheckCursor::START);
            while let Some(cursor) = next {
                let page =
                    self.client.get_administration().call(CheckTarget { target, cursor, repairs }).await;
                let page = page.unwrap().unwrap();
                findings.extend(page.inconsistencies.iter().map(|finding| (finding.kind, finding.owner)));
                next = page.next;
            }
        }
        findings
    }
}

#[tokio::test(start_paused = true)]
async fn a_verification_reports_and_repairs_each_kind_of_damage_to_data_or_parity() {
    let test = CodedFile::start(6, 1).await;
    let data = test.write_units(1, 6).await;
    for (damage, index) in DAMAGES.into_iter().flat_map(|damage| [(damage, 1), (damage, 4)]) {
        let fragment = test.find_fragment(2, index).await;
        let expected = test.read_stored_fragment(&fragment);
        test.inject_damage(&fragment, damage);
        let defect = (2, CodewordDefect::MissingFragment(fragment.0.shard));
        assert_eq!(test.verify_codewords().await, (6 * UNIT, [defect].into()), "{damage:?}");
        sleep_seconds(5).await;
        assert_eq!(test.read_stored_fragment(&fragment), expected, "{damage:?}");
        assert_eq!(test.verify_codewords().await, (6 * UNIT, [].into()));
    }
    test.assert_content(&data).await;
}

#[tokio::test(start_paused = true)]
async fn a_verification_reports_a_corrupt_fragment_that_the_page_cache_hides() {
    let test = CodedFile::start(6, 1).await;
    test.write_units(1, 3).await;
    let fragment = test.find_fragment(2, 1).await;
    test.get_disk(&fragment.0).set_corrupt_data_cached(true);
    test.inject_damage(&fragment, Damage::Corrupt);
    assert_eq!(
        test.verify_codewords().await.1,
        [(2, CodewordDefect::MissingFragment(fragment.0.shard))].into()
    );
}

#[tokio::test(start_paused = true)]
async fn the_scrub_repairs_parity_that_nothing_reads() {
    let test = CodedFile::start(6, 1).await;
    test.write_units(1, 3).await;
    test.file.close().await.unwrap();
    // The sweep at the seal would find the deleted fragment.
    sleep_seconds(600).await;
    let mut originals = Vec::new();
    for (unit, damage) in DAMAGES.into_iter().enumerate() {
        let fragment = test.find_fragment(unit, 4).await;
        originals.push((fragment.clone(), test.read_stored_fragment(&fragment)));
        test.inject_damage(&fragment, damage);
    }
    sleep_seconds(2900).await;
    assert!(originals.iter().all(|(fragment, expected)| test.read_stored_fragment(fragment) != *expected));
    sleep_seconds(200).await;
    assert!(originals.iter().all(|(fragment, expected)| test.read_stored_fragment(fragment) == *expected));
}

#[tokio::test(start_paused = true)]
async fn a_shared_codeword_whose_first_byte_is_overwritten_is_found_once_and_scrubbed() {
    let test = CodedFile::start_with_groups().await;
    test.write_records(1000).await;
    let references = test.list_references().await;
    let first_slices =
        references.iter().filter(|(.., slice)| slice.reference.is_shared && slice.range.start == 0);
    let (offset, _, slice) = first_slices.max_by_key(|(.., slice)| slice.reference.length).unwrap();
    test.file.punch_hole(*offset..offset + 1).await.unwrap();
    test.file.close().await.unwrap();
    sleep_seconds(600).await;

    let mut search = SharedCodewordSearch::new(test.file.get_id());
    while let Some(page) = test.client.get_administration().call(search.get_next_request()).await.unwrap() {
        search.add_page(page);
    }
    let [request] = Vec::from_iter(search.into_verifications()).try_into().unwrap();
    let read_count = Arc::new(Mutex::new(0));
    for link in &test.cluster.server_links {
        let read_count = read_count.clone();
        link.set_interceptor(move |request| {
            *read_count.lock() +=
                usize::from(matches!(request, Request::Storage(StorageRequest::ReadFragment(_))));
            Fault::None
        });
    }
    assert_eq!(test.client.get_administration().call(request).await.unwrap().unwrap().defects, []);
    assert_eq!(*read_count.lock(), slice.reference.fragments.len());

    let (key, placement) = slice.reference.list_fragments(references[0].1).last().unwrap();
    let fragment = (test.get_shard(placement.shard).await, key);
    let expected = test.read_stored_fragment(&fragment);
    test.inject_damage(&fragment, Damage::Replaced);
    sleep_seconds(3100).await;
    assert!(
        test.read_stored_fragment(&fragment) == expected,
        "the scrub has not replaced the parity fragment"
    );
}

#[tokio::test(start_paused = true)]
async fn a_read_of_a_corrupt_fragment_starts_its_repair() {
    let test = CodedFile::start(6, 1).await;
    let data = test.write_units(1, 3).await;
    let fragment = test.find_fragment(1, 0).await;
    let expected = test.read_stored_fragment(&fragment);
    test.inject_damage(&fragment, Damage::Corrupt);
    test.assert_content(&data).await;
    sleep_seconds(10).await;
    assert_eq!(test.read_stored_fragment(&fragment), expected);
    assert_eq!(test.check_targets(false).await, []);
}

#[tokio::test(start_paused = true)]
async fn the_pass_over_all_files_leads_fsck_to_a_missing_fragment() {
    let test = CodedFile::start(6, 1).await;
    test.write_units(1, 6).await;
    let fragment = test.find_fragment(4, 2).await;
    test.inject_damage(&fragment, Damage::Deleted);
    let administration = test.client.get_administration();
    let page = administration.call(ListReferringPrimaries { after: None }).await.unwrap();
    let mut findings = Vec::new();
    for (target, cursor) in page.primaries {
        let checked =
            administration.call(CheckTarget { target, cursor, repairs: false }).await.unwrap().unwrap();
        findings.extend(checked.inconsistencies.iter().map(|finding| (finding.kind, finding.owner)));
    }
    assert_eq!(findings, [(InconsistencyKind::Incomplete, ReplicaOwner::Shard(Some(fragment.0.shard)))]);
    assert_eq!(page.next, Some(test.file.get_id()));
    let last_page = administration.call(ListReferringPrimaries { after: page.next }).await.unwrap();
    assert_eq!((last_page.primaries, last_page.next), (Vec::new(), None));
}

#[tokio::test(start_paused = true)]
async fn fsck_finds_a_missing_fragment_or_shard_and_repairs_it_on_request() {
    let test = CodedFile::start(6, 1).await;
    test.write_units(1, 6).await;
    assert_eq!(test.check_targets(false).await, []);
    let fragment = test.find_fragment(4, 2).await;
    let owner = ReplicaOwner::Shard(Some(fragment.0.shard));
    for (kind, change) in [
        (InconsistencyKind::Incomplete, Change::Shard(ShardChange::Delete(vec![fragment.1]))),
        (InconsistencyKind::Missing, Change::Delete),
    ] {
        test.apply_store_change(&fragment.0, change);
        for repairs in [false, true] {
            let findings = test.check_targets(repairs).await;
            assert!(findings.iter().all(|finding| finding.1 == owner), "{findings:?}");
            assert!(findings.contains(&(kind, owner)) || (repairs && !findings.is_empty()), "{findings:?}");
            sleep_seconds(5).await;
        }
        assert_eq!(test.check_targets(false).await, []);
        assert_eq!(test.verify_codewords().await, (6 * UNIT, [].into()));
    }
}

#[tokio::test(start_paused = true)]
async fn an_undecodable_codeword_is_recorded_as_lost_and_the_others_are_repaired() {
    let test = CodedFile::start(6, 1).await;
    let data = test.write_units(1, 6).await;
    let (first, second) = (test.find_fragment(0, 0).await, test.find_fragment(0, 1).await);
    test.apply_store_change(&first.0, Change::Delete);
    test.inject_damage(&second, Damage::Deleted);
    test.verify_codewords().await;
    sleep_seconds(20).await;
    let missing = [first, second].map(|(route, _)| (0, CodewordDefect::MissingFragment(route.shard)));
    assert_eq!(
        test.verify_codewords().await.1,
        [missing[0], missing[1], (0, CodewordDefect::Undecodable)].into()
    );
    assert!(test.get_grant().await.routes.iter().any(|route| route.is_damaged));
    assert!(!test.file.read_at(0, 1).await.unwrap_err().is_retryable());
    assert_eq!(test.file.read_at(UNIT, usize::MAX).await, Ok(data.slice(UNIT as usize..)));
}

#[tokio::test(start_paused = true)]
async fn parity_that_a_client_has_miscomputed_is_found_and_rewritten() {
    let test = CodedFile::start(6, 1).await;
    test.write_units(1, 1).await;
    let (data, captured) = (create_pattern(2, UNIT), Arc::new(Mutex::new(None)));
    let slot = captured.clone();
    test.link.set_interceptor(move |request| match request {
        Request::Storage(StorageRequest::Mutate(write)) => {
            *slot.lock() = Some(write.clone());
            Fault::Delay(std::time::Duration::from_millis(200))
        }
        _ => Fault::None,
    });
    // The delayed original then counts as a duplicate.
    let send_altered_write = async {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        let mut write = captured.lock().take().unwrap();
        test.link.clear_interceptor();
        let Operation::WriteReference { slice, .. } = &mut write.operation else {
            panic!("expected a reference")
        };
        Arc::make_mut(&mut slice.reference).fragments[4].checksum =
            create_wrong_fragment(FRAGMENT_LENGTH).checksum;
        let (key, placement) =
            slice.reference.list_fragments(test.list_references().await[0].1).last().unwrap();
        test.inject_damage(&(test.get_shard(placement.shard).await, key), Damage::Replaced);
        let routes = test.get_grant().await.routes;
        let route = routes.iter().find(|route| route.object == key.object).unwrap();
        (test.link.clone() as Arc<dyn Transport>)
            .call(route.primary.address, Lane::Control, write)
            .await
            .unwrap();
    };
    tokio::join!(test.file.write_at(0, data.clone()), send_altered_write).0.unwrap();
    assert_eq!(test.verify_codewords().await, (UNIT, [(0, CodewordDefect::WrongParity)].into()));
    sleep_seconds(60).await;
    assert_eq!(test.verify_codewords().await, (UNIT, [].into()));
    test.assert_content(&data).await;
}

#[tokio::test(start_paused = true)]
async fn a_codeword_that_is_freed_during_its_verification_is_no_defect() {
    let test = CodedFile::start(6, 1).await;
    test.write_units(1, 1).await;
    let fragment = test.find_fragment(0, 0).await;
    for link in &test.cluster.server_links {
        link.set_interceptor(|request| match request {
            Request::Storage(StorageRequest::ReadFragment(_)) => {
                Fault::Delay(std::time::Duration::from_millis(400))
            }
            _ => Fault::None,
        });
    }
    let overwrite = async {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        test.write_units(2, 1).await;
        test.inject_damage(&fragment, Damage::Deleted);
    };
    assert_eq!(tokio::join!(test.verify_codewords(), overwrite).0, (UNIT, [].into()));
}

#[tokio::test(start_paused = true)]
async fn verifications_and_syncs_continue_after_a_full_page_of_references() {
    const HOLE_COUNT: u64 = 2100;
    let test = CodedFile::start(6, 1).await;
    let mut expected = test.write_units(1, 6).await.to_vec();
    let references = test.list_references().await;
    let last_unit = references.iter().rposition(|(_, object, _)| *object == references[0].1).unwrap();
    let fragment = test.find_fragment(last_unit, 0).await;
    for offset in (0..HOLE_COUNT).map(|index| 2 * index) {
        test.file.punch_hole(offset..offset + 1).await.unwrap();
        expected[offset as usize] = 0;
    }
    test.inject_damage(&fragment, Damage::Deleted);
    let finding = (InconsistencyKind::Incomplete, ReplicaOwner::Shard(Some(fragment.0.shard)));
    assert_eq!(test.check_targets(true).await, [finding]);
    sleep_seconds(5).await;
    assert_eq!(test.verify_codewords().await, (6 * UNIT - HOLE_COUNT, [].into()));
    test.assert_content(&expected).await;
}

#[tokio::test(start_paused = true)]
async fn fsck_checks_every_target_while_a_restripe_creates_objects() {
    let test = CodedFile::start(6, 1).await;
    test.write_units(1, 6).await;
    for duration in &test.cluster.change_durations {
        *duration.lock() = Duration::from_millis(50);
    }
    let change =
        StripingChange { coding: Some(super::fills::create_coding(3, 1)), ..StripingChange::default() };
    let administration = test.client.get_administration();
    administration.start_conversion(test.file.get_id(), change, Placement::default(), None).await.unwrap();
    // `check_targets` fetches the layout, which waits for the new objects.
    for target in (0..6).cycle().take(600).map(stripefs_layout::TargetId) {
        let mut next = Some(CheckCursor::START);
        while let Some(cursor) = next {
            let page = administration.call(CheckTarget { target, cursor, repairs: false }).await;
            let page = page.unwrap().unwrap();
            assert!(page.inconsistencies.is_empty(), "{page:?}");
            next = page.next;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_verification_reports_damage_whose_repair_starts_before_it_has_ended() {
    let test = CodedFile::start(6, 1).await;
    test.write_units(1, 6).await;
    // A shard reports no damage soon after a sync.
    sleep_seconds(120).await;
    let fragment = test.find_fragment(2, 1).await;
    test.inject_damage(&fragment, Damage::Corrupt);
    for link in &test.cluster.server_links {
        link.set_interceptor(|request| match request {
            Request::Storage(StorageRequest::RestoreFragment(_)) => Fault::Delay(Duration::from_secs(5)),
            _ => Fault::None,
        });
    }
    let defect = (2, CodewordDefect::MissingFragment(fragment.0.shard));
    assert_eq!(test.verify_codewords().await, (6 * UNIT, [defect].into()));
}
