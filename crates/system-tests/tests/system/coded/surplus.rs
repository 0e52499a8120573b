//! Writes that return before their slowest fragment, because a surplus one is durable instead.

use std::time::Duration;

use stripefs_client::*;
use stripefs_engine::{Change, ShardChange, Store};
use stripefs_layout::ServerId;
use stripefs_protocol::coding::{PutFragment, ReferenceSlice, ShardRoute};
use stripefs_protocol::defect::{CodingDefect, INJECTED_DEFECT};
use stripefs_protocol::metadata::{ServerState, SetServerState};
use stripefs_protocol::storage::StorageRequest;
use stripefs_protocol::verification::CodewordDefect;
use tokio::time::Instant;

use super::{CodedFile, FRAGMENT_LENGTH, create_pattern};
use crate::fixture::*;
use crate::worker::INFINITE_DELAY;

/// Below the delay of a hedge.
const STRAGGLER_DELAY: Duration = Duration::from_millis(40);
const CODEWORD_BYTES: u64 = 5 * FRAGMENT_LENGTH;
const SURPLUS_INDEX: usize = 5;

impl CodedFile {
    fn delay_fragments(&self, late_indexes: &'static [u8], delay: Duration) {
        self.link.set_interceptor(move |request| match request {
            Request::Storage(StorageRequest::PutFragment(PutFragment { key, .. }))
                if late_indexes.contains(&key.index) =>
            {
                Fault::Delay(delay)
            }
            _ => Fault::None,
        });
    }

    /// Returns a 4+1 file with one codeword, whose client has seen stragglers.
    async fn start_with_stragglers() -> Self {
        let test = Self::start(8, 1).await;
        test.delay_fragments(&[0], STRAGGLER_DELAY);
        for seed in 0..8 {
            test.write_units(seed, 1).await;
        }
        sleep_seconds(5).await;
        test
    }

    /// Overwrites the codeword by one whose first fragment never arrives.
    async fn write_with_missing_fragment(&self) -> (Bytes, ReferenceSlice) {
        self.delay_fragments(&[0], INFINITE_DELAY);
        let data = self.write_units(100, 1).await;
        sleep_seconds(5).await;
        let (_, _, slice) = self.list_references().await.remove(0);
        assert_eq!(self.list_stored_indexes().await, [1, 2, 3, 4, SURPLUS_INDEX]);
        (data, slice)
    }

    async fn list_stored_indexes(&self) -> Vec<usize> {
        let ((_, object, slice), mut indexes) = (self.list_references().await.remove(0), Vec::new());
        for (key, placement) in slice.reference.list_fragments(object) {
            let route = self.get_shard(placement.shard).await;
            let offsets = self.get_disk(&route).locate_fragment(route.location.replica, key).unwrap();
            indexes.extend(offsets.map(|_| usize::from(key.index)));
        }
        indexes
    }

    async fn drain_shard(&self, route: &ShardRoute) {
        let servers = vec![ServerId(self.get_server_index(route) as u32)];
        let call = SetServerState { servers, state: ServerState::Draining };
        self.client.get_administration().call(call).await.unwrap();
        let has_moved = async || {
            let current = self.get_shard(route.shard).await;
            current.location != route.location && current.sources.is_empty()
        };
        wait_until("the shard has moved", has_moved).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_passes_one_late_fragment_but_not_two_and_its_surplus_is_freed() {
    let test = CodedFile::start_with_stragglers().await;
    for (seed, late_indexes) in (20..).zip([&[0][..], &[4], &[5], &[0, 5], &[1, 2]]) {
        test.delay_fragments(late_indexes, STRAGGLER_DELAY);
        let (data, start_time) = (create_pattern(seed, UNIT), Instant::now());
        test.file.write_at(0, data.clone()).await.unwrap();
        assert_eq!(start_time.elapsed() < STRAGGLER_DELAY, late_indexes.len() == 1, "{late_indexes:?}");
        assert_eq!(test.file.read_at(0, UNIT as usize).await, Ok(data));
        sleep_seconds(5).await;
        assert_eq!(test.list_stored_indexes().await, [0, 1, 2, 3, 4]);
        assert_eq!(test.count_stored_bytes(), CODEWORD_BYTES);
    }
    assert_eq!(test.verify_codewords().await, (UNIT, [].into()));
}

#[tokio::test(start_paused = true)]
async fn a_codeword_without_its_late_fragment_survives_the_loss_of_any_other() {
    for index in 1..=SURPLUS_INDEX {
        let test = CodedFile::start_with_stragglers().await;
        let (data, slice) = test.write_with_missing_fragment().await;
        test.cluster
            .stop_server(test.get_shard(slice.reference.fragments[index].shard).await.location.address);
        test.assert_content(&data).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_verification_excuses_a_late_fragment_only_if_it_finds_the_surplus() {
    for is_reachable in [true, false] {
        let test = CodedFile::start_with_stragglers().await;
        let shard = test.write_with_missing_fragment().await.1.reference.fragments[SURPLUS_INDEX].shard;
        for link in test.cluster.server_links.iter().filter(|_| !is_reachable) {
            link.set_interceptor(|request| match request {
                Request::Storage(StorageRequest::LocateFragments(call))
                    if call.keys.iter().any(|key| usize::from(key.index) == SURPLUS_INDEX) =>
                {
                    Fault::Refuse
                }
                _ => Fault::None,
            });
        }
        let expected = (!is_reachable).then_some((0, CodewordDefect::UnreachableShard(shard)));
        assert_eq!(test.verify_codewords().await, (UNIT, expected.into_iter().collect()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_sync_that_ignores_the_late_fragment_loses_redundancy() {
    let test = CodedFile::start_with_stragglers().await;
    let shard = test.write_with_missing_fragment().await.1.reference.fragments[SURPLUS_INDEX].shard;
    INJECTED_DEFECT.set(Some(CodingDefect::DeleteNeededSurplus));
    test.drain_shard(&test.get_shard(shard).await).await;
    assert_eq!(test.list_stored_indexes().await, [1, 2, 3, 4]);
}

#[tokio::test(start_paused = true)]
async fn a_needed_surplus_moves_with_its_shard_until_a_sweep_decodes_the_late_fragment() {
    let test = CodedFile::start_with_stragglers().await;
    let (data, slice) = test.write_with_missing_fragment().await;
    test.drain_shard(&test.get_shard(slice.reference.fragments[SURPLUS_INDEX].shard).await).await;
    assert_eq!(test.list_stored_indexes().await, [1, 2, 3, 4, SURPLUS_INDEX]);
    test.file.close().await.unwrap();
    sleep_seconds(300).await;
    assert_eq!(test.list_stored_indexes().await[..5], [0, 1, 2, 3, 4]);
    test.assert_content(&data).await;
}

#[tokio::test(start_paused = true)]
async fn a_freed_surplus_does_not_return_and_a_sweep_deletes_one_whose_free_was_lost() {
    for is_free_lost in [false, true] {
        let test = CodedFile::start_with_stragglers().await;
        test.link.set_interceptor(move |request| match request {
            Request::Storage(StorageRequest::FreeSurplusFragment(_)) if is_free_lost => Fault::Refuse,
            _ => Fault::None,
        });
        let data = test.write_units(100, 1).await;
        sleep_seconds(5).await;
        assert_eq!(test.list_stored_indexes().await.contains(&SURPLUS_INDEX), is_free_lost);
        if !is_free_lost {
            let shard = test.list_references().await[0].2.reference.fragments[SURPLUS_INDEX].shard;
            test.drain_shard(&test.get_shard(shard).await).await;
            assert_eq!(test.list_stored_indexes().await, [0, 1, 2, 3, 4]);
        }
        test.file.close().await.unwrap();
        sleep_seconds(300).await;
        assert_eq!(test.count_stored_bytes(), CODEWORD_BYTES);
        test.assert_content(&data).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_sync_that_cannot_ask_for_the_late_fragment_restores_the_surplus() {
    for is_source_silent in [false, true] {
        let test = CodedFile::start_with_stragglers().await;
        let (_, slice) = test.write_with_missing_fragment().await;
        let (_, object, _) = test.list_references().await.remove(0);
        let (key, placement) = slice.reference.list_fragments(object).nth(SURPLUS_INDEX).unwrap();
        let route = test.get_shard(placement.shard).await;
        if !is_source_silent {
            let change = Change::Shard(ShardChange::Delete(vec![key]));
            test.get_disk(&route).submit_change(route.location.replica, change, Box::new(Result::unwrap));
            test.get_disk(&route).flush_changes(usize::MAX);
        }
        for link in &test.cluster.server_links {
            link.set_interceptor(move |request| match request {
                Request::Storage(StorageRequest::LocateFragments(call))
                    if is_source_silent || call.keys.iter().any(|key| key.index == 0) =>
                {
                    Fault::Refuse
                }
                _ => Fault::None,
            });
        }
        test.drain_shard(&route).await;
        assert_eq!(test.list_stored_indexes().await, [1, 2, 3, 4, SURPLUS_INDEX], "{is_source_silent}");
    }
}
