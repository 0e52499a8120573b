//! Calls that race with another client's renames and truncates.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::future::join_all;
use stripefs_client::*;
use stripefs_protocol::metadata::{MetadataRequest, NamespaceRequest};
use tokio::time::{Instant, sleep};

use crate::fixture::*;

const STALE: Error = Error::File(FileError::StaleHandle);

/// Runs `call` 20 times through a slow link, while another client keeps renaming a `new_file` over `/name`.
/// Like the kernel, it repeats a call once after a stale handle.
async fn race_with_renames(new_file: NewFile, call: impl AsyncFn(&Client, FileId) -> Result<()>) {
    for has_cache in [false, true] {
        let cluster = Cluster::start().await;
        let ((reader, link), (renamer, _)) =
            (cluster.start_client(WaitPolicy::Timeout), cluster.start_client(WaitPolicy::Timeout));
        if has_cache {
            reader.enable_cache();
        }
        renamer.create_path(ROOT, "/name", 0o644, new_file.clone()).await.unwrap();
        link.set_interceptor(|_| Fault::Delay(Duration::from_millis(200)));
        let rename_forever = async {
            loop {
                renamer.create_path(ROOT, "/new", 0o644, new_file.clone()).await.unwrap();
                renamer.rename_path(ROOT, "/new", "/name", RenameMode::Replace).await.unwrap();
                sleep(Duration::from_millis(20)).await;
            }
        };
        let resolve_and_call =
            async || call(&reader, reader.look_up_name(ROOT, FileId::ROOT, b"name").await?.file).await;
        let calls = async {
            for _ in 0..20 {
                if resolve_and_call().await == Err(STALE) {
                    assert_eq!(resolve_and_call().await, Ok(()));
                }
            }
        };
        tokio::select! {
            () = calls => {}
            () = rename_forever => {}
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_that_renames_keep_replacing_can_be_opened() {
    race_with_renames(NewFile::Regular { striping: None }, async |client, file| {
        client.get_attributes(file).await?;
        client.open_file(ROOT, file, 4).await?.close().await
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_symbolic_link_that_renames_keep_replacing_can_be_read() {
    race_with_renames(NewFile::SymbolicLink { target: "target".into() }, async |client, file| {
        assert_eq!(client.get_attributes(file).await?.kind, FileKind::SymbolicLink);
        assert_eq!(client.read_link(file).await?, "target");
        Ok(())
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_removed_file_is_kept_only_briefly_and_only_after_a_stale_handle() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Timeout);
    for retention_seconds in [0, 5] {
        let new_file = NewFile::Regular { striping: None };
        let file = client.create_path(ROOT, "/name", 0o644, new_file).await.unwrap().file;
        client.remove_path(ROOT, "/name").await.unwrap();
        let start = Instant::now();
        while client.get_attributes(file).await != Err(STALE) {
            sleep(Duration::from_millis(100)).await;
        }
        assert_eq!(start.elapsed().as_secs(), retention_seconds);
    }
}

/// A truncate to `size`, or a query that returned it.
struct SizeCall {
    size: u64,
    start: Instant,
    end: Instant,
}

/// Checks the history of a register whose writes have distinct values. The calls with one value must take effect
/// together, so two values conflict if each has a call that ends before a call of the other starts.
fn find_conflicting_sizes(calls: &[SizeCall]) -> Option<(u64, u64)> {
    let mut spans = std::collections::BTreeMap::new();
    for call in calls {
        let (first_end, last_start) = spans.entry(call.size).or_insert((call.end, call.start));
        (*first_end, *last_start) = (call.end.min(*first_end), call.start.max(*last_start));
    }
    let mut pairs = spans.iter().flat_map(|left| spans.range(..left.0).map(move |right| (left, right)));
    let conflict = pairs.find(|((_, left), (_, right))| left.0 < right.1 && right.0 < left.1);
    conflict.map(|(left, right)| (*left.0, *right.0))
}

#[tokio::test(start_paused = true)]
async fn concurrent_truncates_and_size_queries_are_linearizable() {
    for (has_objects, has_cache) in [(false, false), (false, true), (true, false), (true, true)] {
        let cluster = &Cluster::start().await;
        let (calls, last_size) = (&RefCell::new(Vec::new()), &Cell::new(0));
        let file = cluster.open_file().await.0;
        if has_objects {
            file.write_at(0, create_data(1, 3 * UNIT)).await.unwrap();
        }
        join_all((0..4_u64).map(|client_index| async move {
            let (client, link) = cluster.start_client(WaitPolicy::Forever);
            if has_cache {
                client.enable_cache();
            }
            let (file, mut count) = (&open_striped(&client, 3).await, client_index);
            link.set_interceptor(move |_| {
                count += 1;
                Fault::Delay(Duration::from_millis(count * count % 13))
            });
            join_all((0..6_u64).map(|task_index| async move {
                for round in 0..40 {
                    // Multiplying by a prime spreads the distinct sizes over the stripes.
                    let (start, size) =
                        (Instant::now(), last_size.replace(last_size.get() + 1) * 7919 % 200_003);
                    file.set_size(size).await.unwrap();
                    calls.borrow_mut().push(SizeCall { size, start, end: Instant::now() });
                    for query_index in 0..4 {
                        let start = Instant::now();
                        let size = match query_index % 2 {
                            0 => file.get_attributes().await.unwrap().size,
                            _ => file.get_size().await.unwrap(),
                        };
                        calls.borrow_mut().push(SizeCall { size, start, end: Instant::now() });
                    }
                    // The long pauses let leases be granted.
                    sleep(Duration::from_millis((round * 31 + task_index * 7) % 50 + round % 8 / 7 * 1500))
                        .await;
                }
            }))
            .await;
        }))
        .await;
        let mut calls = calls.take();
        assert_eq!(find_conflicting_sizes(&calls), None);
        calls.push(SizeCall { size: calls[0].size, start: Instant::now(), end: Instant::now() });
        assert!(find_conflicting_sizes(&calls).is_some(), "the check must notice a stale size");
    }
}

/// A mount's `rename` does nothing if its two names are hard links.
#[tokio::test(start_paused = true)]
async fn names_between_which_a_linked_file_alternates_are_no_hard_links() {
    let cluster = Cluster::start().await;
    let ((client, link), (renamer, _)) =
        (cluster.start_client(WaitPolicy::Forever), cluster.start_client(WaitPolicy::Forever));
    let new_file = NewFile::Regular { striping: None };
    let file = renamer.create_path(ROOT, "/free", 0o644, new_file).await.unwrap().file;
    client.create_link(ROOT, file, FileId::ROOT, b"link").await.unwrap();
    let check_link = |name| client.are_hard_links(ROOT, [(FileId::ROOT, b"free"), (FileId::ROOT, name)]);
    assert_eq!(check_link(b"link").await, Ok(true));

    // The leader has the previous release. One rename follows each lookup, so the first three lookups find the file.
    let (start, delay) = (Instant::now(), Duration::from_millis(200));
    link.set_interceptor(move |request| match request {
        Request::Metadata(MetadataRequest::Namespace(NamespaceRequest::CompareEntries(_))) => {
            Fault::UnknownRequest
        }
        _ => Fault::Delay(delay),
    });
    let renames = async {
        for (index, old, new) in [(1, "/free", "/held"), (2, "/held", "/free"), (3, "/free", "/held")] {
            tokio::time::sleep_until(start + index * delay + delay / 2).await;
            renamer.rename_path(ROOT, old, new, RenameMode::Replace).await.unwrap();
        }
    };
    assert_eq!(tokio::join!(check_link(b"held"), renames).0, Err(Error::File(FileError::NotFound)));
}

#[tokio::test(start_paused = true)]
async fn renames_that_keep_the_change_time_make_no_hard_links() {
    let cluster = Cluster::start().await;
    let ((client, link), (renamer, _)) =
        (cluster.start_client(WaitPolicy::Forever), cluster.start_client(WaitPolicy::Forever));
    cluster.environment.set_wall_offset(30);
    let new_file = NewFile::Regular { striping: None };
    let file = renamer.create_path(ROOT, "/free", 0o644, new_file).await.unwrap().file;
    let change_time = client.create_link(ROOT, file, FileId::ROOT, b"link").await.unwrap().change_time;
    // The clock steps back, and returns to 1 s before that time.
    cluster.environment.set_wall_offset(0);
    sleep_seconds(29).await;

    let delay = Duration::from_millis(200);
    link.set_interceptor(move |_| Fault::Delay(delay));
    let rename = async {
        sleep(delay + delay / 2).await;
        renamer.rename_path(ROOT, "/free", "/held", RenameMode::Replace).await.unwrap();
        assert_eq!(renamer.get_attributes(file).await.unwrap().change_time, change_time);
    };
    let check = client.are_hard_links(ROOT, [(FileId::ROOT, b"free"), (FileId::ROOT, b"held")]);
    assert_eq!(tokio::join!(check, rename).0, Err(Error::File(FileError::NotFound)));
    assert_eq!(client.are_hard_links(ROOT, [(FileId::ROOT, b"held"), (FileId::ROOT, b".")]).await, Ok(false));
}
