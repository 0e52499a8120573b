//! No change takes effect after its caller, or its caller's lock, was released.

use std::sync::Arc;
use std::time::Duration;

use stripefs_client::*;
use stripefs_protocol::metadata::{MetadataRequest, NamespaceRequest};
use stripefs_protocol::storage::{Mutate, Operation, StorageRequest};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::fixture::*;

/// Longer than the lifetime of an attempt that is not extended.
const SLOW_LINK_DELAY: Duration = Duration::from_secs(10);

fn create_lock_request(kind: LockKind) -> LockRequest {
    LockRequest { owner: 1, pid: 1, family: LockFamily::Fcntl, kind, range: 0..u64::MAX }
}

/// Delays every mutation. The result is notified when an extension is sent whose deadline allows for that.
fn slow_down_mutations(link: &Link) -> Arc<Notify> {
    let (signal, mut send_time) = (Arc::new(Notify::new()), None);
    let sender = signal.clone();
    link.set_interceptor(move |request| match request {
        Request::Storage(StorageRequest::Mutate(_)) => {
            assert_eq!(send_time.replace(Instant::now()), None, "the data was sent twice");
            Fault::Delay(SLOW_LINK_DELAY)
        }
        Request::Storage(StorageRequest::ExtendDeadline(_)) => {
            if send_time.unwrap().elapsed() + Duration::from_secs(3) > SLOW_LINK_DELAY {
                sender.notify_one();
            }
            Fault::None
        }
        _ => Fault::None,
    });
    signal
}

/// Returns a client, its handle of a file with ten bytes of 1, its link, and another client's handle.
async fn open_twice(cluster: &Cluster) -> (Client, Arc<File>, Arc<Link>, Arc<File>) {
    let (client, link) = cluster.start_client(WaitPolicy::Forever);
    let file = open_striped(&client, 3).await;
    file.write_at(0, create_data(1, 10)).await.unwrap();
    (client, file, link, cluster.open_file().await.0)
}

async fn assert_next_write_survives(file: &File) {
    file.write_at(0, create_data(3, 10)).await.unwrap();
    sleep(3 * SLOW_LINK_DELAY).await;
    assert_eq!(read_runs(file).await, [(3, 10)]);
}

#[tokio::test(start_paused = true)]
async fn a_cancellation_waits_for_an_attempt_with_an_extended_lifetime() {
    let cluster = Cluster::start().await;
    let (client, file, link, other) = open_twice(&cluster).await;
    let last_attempt = slow_down_mutations(&link);
    let write = file.write_at(0, create_data(2, 10));
    assert_eq!(client.run_until_cancelled(write, last_attempt.notified()).await, None);
    assert_eq!(read_runs(&other).await, [(2, 10)], "the last attempt was expected to meet its deadline");
    assert_next_write_survives(&other).await;
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_attempt_expires_one_lifetime_after_its_last_extension() {
    let cluster = Cluster::start().await;
    let (client, file, link, other) = open_twice(&cluster).await;
    slow_down_mutations(&link);
    let (write, start_time) = (file.write_at(0, create_data(2, 10)), Instant::now());
    assert_eq!(client.run_until_cancelled(write, sleep_seconds(5)).await, None);
    assert_eq!(start_time.elapsed().as_secs(), 8);
    assert_next_write_survives(&other).await;
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_read_does_not_wait_for_another_calls_write() {
    let cluster = Cluster::start().await;
    let (client, file, link, _) = open_twice(&cluster).await;
    link.set_interceptor(|request| match request {
        Request::Storage(_) => Fault::Delay(SLOW_LINK_DELAY),
        Request::Metadata(_) => Fault::None,
    });
    assert!(timeout(Duration::from_millis(100), file.write_at(0, create_data(2, 10))).await.is_err());
    let start = Instant::now();
    assert_eq!(client.run_until_cancelled(file.read_at(0, 10), sleep_seconds(1)).await, None);
    assert_eq!(start.elapsed().as_secs(), 1);
}

#[tokio::test(start_paused = true)]
async fn releasing_a_lock_waits_for_a_write_that_was_dropped_or_is_in_flight() {
    for (closes_client, drops_write) in [(false, true), (true, true), (true, false)] {
        let cluster = Cluster::start().await;
        let (client, file, link, other) = open_twice(&cluster).await;
        file.set_lock(create_lock_request(LockKind::Exclusive)).await.unwrap();
        let last_attempt = slow_down_mutations(&link);
        let writer = file.clone();
        let write = tokio::spawn(async move { writer.write_at(0, create_data(2, 10)).await });
        last_attempt.notified().await;
        if drops_write {
            write.abort();
            assert!(write.await.is_err());
        }
        if closes_client {
            client.close().await.unwrap();
        } else {
            file.set_lock(create_lock_request(LockKind::Unlock)).await.unwrap();
        }
        other.set_lock(create_lock_request(LockKind::Exclusive)).await.unwrap();
        assert_next_write_survives(&other).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_truncate_erases_no_later_write() {
    let cluster = Cluster::start().await;
    let (client, file, link, other) = open_twice(&cluster).await;
    let mut faults = vec![Fault::Delay(SLOW_LINK_DELAY)];
    link.set_interceptor(move |request| {
        faults.pop_if(|_| is_attribute_change(request)).unwrap_or(Fault::None)
    });
    assert_eq!(client.run_until_cancelled(file.set_size(0), sleep_seconds(1)).await, None);
    assert_next_write_survives(&other).await;
}

#[tokio::test(start_paused = true)]
async fn a_truncate_that_starts_during_an_outage_can_be_cancelled() {
    let cluster = Cluster::start().await;
    let (client, file, link, other) = open_twice(&cluster).await;
    link.set_interceptor(|_| Fault::Refuse);
    sleep_seconds(4).await;
    assert_eq!(client.run_until_cancelled(file.set_size(0), sleep_seconds(10)).await, None);
    link.clear_interceptor();
    sleep_seconds(10).await;
    assert_eq!(read_runs(&other).await, [(1, 10)]);
}

#[tokio::test(start_paused = true)]
async fn a_failed_or_cancelled_metadata_change_takes_no_effect_later() {
    for wait_policy in [WaitPolicy::Timeout, WaitPolicy::Forever] {
        let cluster = Cluster::start().await;
        let ((client, link), (other, _)) =
            (cluster.start_client(wait_policy), cluster.start_client(WaitPolicy::Timeout));
        client.create_path(ROOT, "/directory", 0o755, NewFile::Directory).await.unwrap();
        // The outage begins as the change is sent, and the network delivers it later.
        let mut faults = vec![Fault::LoseReply(2 * SLOW_LINK_DELAY)];
        link.set_interceptor(move |_| faults.pop().unwrap_or(Fault::Refuse));
        let removal = client.remove_directory(ROOT, FileId::ROOT, b"directory");
        match client.run_until_cancelled(removal, sleep_seconds(7)).await {
            Some(result) => assert!(result.unwrap_err().is_retryable()),
            None => assert_eq!(wait_policy, WaitPolicy::Forever),
        }
        sleep(3 * SLOW_LINK_DELAY).await;
        other.stat_path(ROOT, "/directory").await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_cancellation_waits_for_the_deadline_of_a_metadata_change() {
    let cluster = Cluster::start().await;
    let ((client, link), (other, _)) =
        (cluster.start_client(WaitPolicy::Forever), cluster.start_client(WaitPolicy::Timeout));
    client.create_path(ROOT, "/directory", 0o755, NewFile::Directory).await.unwrap();
    link.set_interceptor(|_| Fault::Delay(Duration::from_secs(3)));
    let removal = client.remove_directory(ROOT, FileId::ROOT, b"directory");
    assert_eq!(client.run_until_cancelled(removal, sleep_seconds(1)).await, None);
    assert_eq!(other.stat_path(ROOT, "/directory").await, Err(FileError::NotFound.into()));
}

fn is_attribute_change(request: &Request) -> bool {
    matches!(request, Request::Metadata(MetadataRequest::Namespace(NamespaceRequest::SetAttributes(_))))
}

/// Cuts the link for `duration` as a change of attributes is sent. The network delivers that request after `delay`.
fn cut_link_at_attribute_change(link: &Link, duration: Duration, delay: Duration) {
    let mut cut_time = None::<Instant>;
    link.set_interceptor(move |request| match cut_time {
        None if is_attribute_change(request) => {
            cut_time = Some(Instant::now());
            Fault::LoseReply(delay)
        }
        Some(time) if time.elapsed() < duration => Fault::Refuse,
        _ => Fault::None,
    });
}

#[tokio::test(start_paused = true)]
async fn the_truncate_of_a_dead_client_expires_in_the_network() {
    let cluster = Cluster::start().await;
    let (_client, file, link, other) = open_twice(&cluster).await;
    cut_link_at_attribute_change(&link, Duration::MAX, SLOW_LINK_DELAY);
    assert!(timeout(Duration::from_millis(4500), file.set_size(0)).await.is_err());
    assert_next_write_survives(&other).await;
}

#[tokio::test(start_paused = true)]
async fn closing_the_client_completes_a_truncate_that_was_sent() {
    for drops_truncate in [true, false] {
        let cluster = Cluster::start().await;
        let (client, file, link, other) = open_twice(&cluster).await;
        cut_link_at_attribute_change(&link, Duration::from_secs(2), Duration::from_secs(3));
        let mut truncate = Box::pin(file.set_size(0));
        assert!(timeout(Duration::from_millis(100), &mut truncate).await.is_err());
        let _unpolled_truncate = (!drops_truncate).then_some(truncate);
        client.close().await.unwrap();
        assert_eq!(other.get_size().await, Ok(0));
        assert_next_write_survives(&other).await;
    }
}

#[tokio::test(start_paused = true)]
async fn closing_the_client_completes_an_append_across_stripe_units() {
    for drops_append in [true, false] {
        let cluster = Cluster::start().await;
        let (client, file, link, other) = open_twice(&cluster).await;
        let (sender, mut copies) = tokio::sync::mpsc::unbounded_channel();
        link.set_interceptor(move |request| {
            if let Request::Storage(StorageRequest::Mutate(Mutate {
                operation: Operation::CopyOverflow { .. },
                ..
            })) = request
            {
                _ = sender.send(());
            }
            Fault::None
        });
        let mut append = Box::pin(file.append_data(create_data(2, 32 * UNIT)));
        tokio::select! {
            _ = &mut append => panic!("the append ended before its first part was stored"),
            _ = copies.recv() => {}
        }
        let unpolled_append = (!drops_append).then_some(append);
        client.close().await.unwrap();
        assert_eq!(read_runs(&other).await, [(1, 10), (2, 32 * UNIT)]);
        if let Some(append) = unpolled_append {
            assert_eq!(append.await, Ok(10));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_unlock_waits_for_a_dropped_change_of_mode() {
    let cluster = Cluster::start().await;
    let (client, file, link, other) = open_twice(&cluster).await;
    let build_changes = |mode| AttributeChanges { mode: Some(mode), ..Default::default() };
    file.set_lock(create_lock_request(LockKind::Exclusive)).await.unwrap();
    link.set_interceptor(|request| match request {
        Request::Metadata(MetadataRequest::Namespace(_)) => Fault::Delay(Duration::from_secs(2)),
        _ => Fault::None,
    });
    // Without an older request in flight, the unlock's watermark would make the leader refuse the change.
    let mut older_change = Box::pin(client.remove_directory(ROOT, FileId::ROOT, b"directory"));
    assert!(timeout(Duration::from_millis(100), &mut older_change).await.is_err());
    let change = file.set_attributes(ROOT, build_changes(0o666));
    assert!(timeout(Duration::from_millis(100), change).await.is_err());
    file.set_lock(create_lock_request(LockKind::Unlock)).await.unwrap();
    other.set_attributes(ROOT, build_changes(0o600)).await.unwrap();
    sleep(SLOW_LINK_DELAY).await;
    assert_eq!(other.get_attributes().await.unwrap().mode, 0o600);
}

#[tokio::test(start_paused = true)]
async fn the_truncate_of_a_client_that_dies_in_a_metadata_outage_erases_no_later_write() {
    const COMMIT_LATENCY: Duration = Duration::from_millis(100);
    for (step_count, is_open_first) in (1..10).flat_map(|count| [(count, true), (count, false)]) {
        let cluster = Cluster::start().await;
        let ((file, link), (client, _)) =
            (cluster.open_file().await, cluster.start_client(WaitPolicy::Forever));
        file.write_at(0, create_data(1, 10)).await.unwrap();
        client.open_session().await.unwrap();
        let id = file.get_id();
        let writer = tokio::spawn(async move {
            sleep(if is_open_first { Duration::ZERO } else { COMMIT_LATENCY * 6 / 5 }).await;
            let other = client.open_file(ROOT, id, 6).await.unwrap();
            sleep_seconds(6).await;
            other.write_at(0, create_data(2, 10)).await.unwrap();
            other
        });
        sleep(COMMIT_LATENCY).await;
        cluster.consensus.set_commit_latency(COMMIT_LATENCY);
        _ = timeout(step_count * COMMIT_LATENCY / 2, file.set_size(0)).await;
        link.set_interceptor(|_| Fault::Refuse);
        let change =
            stripefs_consensus::LeaderChange { commit_pending_proposals: true, ..Default::default() };
        cluster.consensus.set_leader(None, change);
        sleep_seconds(10).await;
        cluster.consensus.set_leader(Some(0), change);
        let other = writer.await.unwrap();
        sleep_seconds(5).await;
        assert_eq!(
            read_runs(&other).await,
            [(2, 10)],
            "step_count={step_count} is_open_first={is_open_first}"
        );
    }
}

/// Delays the next mutation by less than the lifetime of its attempt.
fn delay_next_mutation(link: &Link) {
    let mut faults = vec![Fault::Delay(Duration::from_secs(2))];
    link.set_interceptor(move |request| {
        let is_mutation = matches!(request, Request::Storage(StorageRequest::Mutate(_)));
        faults.pop_if(|_| is_mutation).unwrap_or(Fault::None)
    });
}

#[tokio::test(start_paused = true)]
async fn run_until_cancelled_waits_for_a_write_that_its_call_has_dropped_earlier() {
    for (is_cancelled, is_nested) in [(true, false), (false, false), (true, true)] {
        let cluster = Cluster::start().await;
        let (client, file, link, other) = open_twice(&cluster).await;
        delay_next_mutation(&link);
        let call = async {
            let write = file.write_at(0, create_data(2, 10));
            assert!(timeout(Duration::from_millis(50), write).await.is_err());
            sleep_seconds(is_cancelled.into()).await;
        };
        let cancellation = sleep(Duration::from_millis(100));
        let result = match is_nested {
            true => {
                let inner_call = client.run_until_cancelled(call, std::future::pending());
                client.run_until_cancelled(inner_call, cancellation).await.flatten()
            }
            false => client.run_until_cancelled(call, cancellation).await,
        };
        assert_eq!(result.is_none(), is_cancelled);
        assert_next_write_survives(&other).await;
    }
}

/// Keeps the watermark of `client` below its later requests, so that the leader refuses none of them.
async fn start_endless_lock_wait(cluster: &Cluster, client: &Client) {
    let (holder, options) = (cluster.start_client(WaitPolicy::Forever).0, OpenOptions::for_creating(0o644));
    let held_file = holder.open_path(ROOT, "/other", &options).await.unwrap();
    held_file.set_lock(create_lock_request(LockKind::Exclusive)).await.unwrap();
    let file = client.open_path(ROOT, "/other", &options).await.unwrap();
    tokio::spawn(async move {
        _ = file.wait_for_lock(create_lock_request(LockKind::Exclusive), std::future::pending()).await;
        drop(held_file);
    });
    sleep(Duration::from_millis(50)).await;
}

#[tokio::test(start_paused = true)]
async fn a_dropped_lock_wait_is_not_granted_after_the_close() {
    let cluster = Cluster::start().await;
    let (client, file, _, other) = open_twice(&cluster).await;
    other.set_lock(create_lock_request(LockKind::Exclusive)).await.unwrap();
    start_endless_lock_wait(&cluster, &client).await;
    let wait = file.wait_for_lock(create_lock_request(LockKind::Exclusive), std::future::pending());
    assert!(timeout(Duration::from_millis(100), wait).await.is_err());
    timeout(Duration::from_millis(100), file.close()).await.expect("the close waits for an expiry").unwrap();
    other.set_lock(create_lock_request(LockKind::Unlock)).await.unwrap();
    sleep(SLOW_LINK_DELAY).await;
    assert_eq!(other.test_lock(create_lock_request(LockKind::Exclusive)).await, Ok(None));
}

#[tokio::test(start_paused = true)]
async fn a_dropped_unlock_does_not_release_the_next_lock_of_its_owner() {
    let cluster = Cluster::start().await;
    let (client, file, link, other) = open_twice(&cluster).await;
    file.set_lock(create_lock_request(LockKind::Exclusive)).await.unwrap();
    start_endless_lock_wait(&cluster, &client).await;
    link.set_interceptor(|_| Fault::Delay(Duration::from_millis(500)));
    let unlock = file.set_lock(create_lock_request(LockKind::Unlock));
    assert!(timeout(Duration::from_millis(1), unlock).await.is_err());
    link.clear_interceptor();
    file.set_lock(create_lock_request(LockKind::Exclusive)).await.unwrap();
    sleep(SLOW_LINK_DELAY).await;
    let result = other.set_lock(create_lock_request(LockKind::Exclusive)).await;
    assert_eq!(result, Err(FileError::WouldBlock.into()));
}

#[tokio::test(start_paused = true)]
async fn a_repeated_close_releases_the_locks_or_fails() {
    for closes_client in [true, false] {
        let cluster = Cluster::start().await;
        let (client, link) = cluster.start_client(WaitPolicy::Timeout);
        let (file, (other, _)) = (open_striped(&client, 3).await, cluster.open_file().await);
        file.set_lock(create_lock_request(LockKind::Exclusive)).await.unwrap();
        let close = || async { if closes_client { client.close().await } else { file.close().await } };
        link.set_interceptor(|_| Fault::Refuse);
        for _ in 0..2 {
            assert!(close().await.unwrap_err().is_retryable());
        }
        link.clear_interceptor();
        assert_eq!(tokio::join!(close(), close()), (Ok(()), Ok(())));
        other.set_lock(create_lock_request(LockKind::Exclusive)).await.unwrap();
        assert_eq!(close().await, Ok(()));
    }
}

/// Returns a client, its handle as an unprivileged user of a file with ten bytes of 1, its link, and root's handle.
async fn open_unprivileged(cluster: &Cluster) -> (Client, File, Arc<Link>, Arc<File>) {
    let ((client, link), (root_file, _)) =
        (cluster.start_client(WaitPolicy::Forever), cluster.open_file().await);
    set_mode(&root_file, 0o777).await;
    let user = User { uid: 1000, gid: 1000, supplementary_groups: Vec::new() };
    let file = client.open_file(&user, root_file.get_id(), 6).await.unwrap();
    file.write_at(0, create_data(1, 10)).await.unwrap();
    (client, file, link, root_file)
}

async fn set_mode(file: &File, mode: u16) {
    file.set_attributes(ROOT, AttributeChanges { mode: Some(mode), ..Default::default() }).await.unwrap();
}

fn delay_mutation_reply(request: &Request) -> Fault {
    match request {
        Request::Storage(StorageRequest::Mutate(_)) => Fault::DelayReply(Duration::from_millis(400)),
        _ => Fault::None,
    }
}

#[tokio::test(start_paused = true)]
async fn a_dropped_write_keeps_the_set_id_bit_of_a_later_chmod() {
    let cluster = Cluster::start().await;
    let (_client, file, link, root_file) = open_unprivileged(&cluster).await;
    link.set_interceptor(delay_mutation_reply);
    assert!(timeout(Duration::from_millis(200), file.write_at(0, create_data(2, 10))).await.is_err());
    assert_eq!(read_runs(&root_file).await, [(2, 10)]);
    set_mode(&root_file, 0o4777).await;
    sleep(SLOW_LINK_DELAY).await;
    assert_eq!(root_file.get_attributes().await.unwrap().mode, 0o4777);
}

#[tokio::test(start_paused = true)]
async fn a_change_that_finds_new_set_id_bits_clears_them_before_its_data_is_stored() {
    for is_append in [false, true] {
        let cluster = Cluster::start().await;
        let (client, file, link, root_file) = open_unprivileged(&cluster).await;
        // The change starts under the old layout, and its first request arrives after the chmod.
        let mut faults = vec![Fault::Delay(Duration::from_millis(300))];
        link.set_interceptor(move |request| {
            let is_mutation = matches!(request, Request::Storage(StorageRequest::Mutate(_)));
            faults.pop_if(|_| is_mutation).unwrap_or_else(|| delay_mutation_reply(request))
        });
        let change = async {
            match is_append {
                true => file.append_data(create_data(2, 10)).await.map(drop),
                false => file.write_at(10, create_data(2, 10)).await,
            }
        };
        let wait_for_data = async {
            sleep(Duration::from_millis(100)).await;
            set_mode(&root_file, 0o6777).await;
            assert_eq!(root_file.get_size().await, Ok(10));
            while root_file.get_size().await == Ok(10) {
                sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::select! {
            result = change => panic!("the change returned {result:?} before its drop"),
            () = wait_for_data => {}
        }
        client.close().await.unwrap();
        assert_eq!(read_runs(&root_file).await, [(1, 10), (2, 10)]);
        assert_eq!(root_file.get_attributes().await.unwrap().mode, 0o777, "is_append={is_append}");
    }
}
