//! Idle leases cost no message of their own, and still hear of every change.

use stripefs_protocol::Frame;
use stripefs_rpc::{Peer, Responder, Service};
use stripefs_storage::PageLeaseDefect;

use super::*;

/// After this time a lease has a confirmed watch, and no subscription of its own is left.
const SETTLING_SECONDS: u64 = 8;

/// Counts all frames, and garbles the requests for which `is_known` is false.
struct FilteredService {
    service: Arc<dyn Service>,
    frame_count: Arc<AtomicUsize>,
    is_known: fn(&Frame) -> bool,
}

impl Service for FilteredService {
    fn handle_call(self: Arc<Self>, peer: &Peer, request: Frame, responder: Responder) {
        self.frame_count.fetch_add(1, Relaxed);
        let request = if (self.is_known)(&request) { request } else { Frame::encode(&u32::MAX) };
        self.service.clone().handle_call(peer, request, responder);
    }

    fn handle_message(self: Arc<Self>, peer: &Peer, message: Frame) {
        self.frame_count.fetch_add(1, Relaxed);
        self.service.clone().handle_message(peer, message);
    }
}

/// Returns the number of frames that all nodes receive from now on. They cannot decode a request unless `is_known`.
fn filter_frames(cluster: &Cluster, is_known: fn(&Frame) -> bool) -> Arc<AtomicUsize> {
    let frame_count = Arc::new(AtomicUsize::new(0));
    cluster.replace_services(|service| {
        Some(Arc::new(FilteredService { service, frame_count: frame_count.clone(), is_known }))
    });
    frame_count
}

#[derive(Default)]
struct LossCounter(AtomicUsize);

impl PageCache for LossCounter {
    fn invalidate(&self, recall: PageRecall) -> BoxFuture<'static, ()> {
        self.0.fetch_add(recall.is_lost.into(), Relaxed);
        Box::pin(async {})
    }
}

/// Returns the frames in 10 s while each of `mount_count` mounts holds `file_count` idle files, half of them unsealed.
async fn count_idle_frames(mount_count: usize, file_count: usize, is_known: fn(&Frame) -> bool) -> usize {
    const OBJECT_COUNT: u8 = 33;
    let cluster = Cluster::start_sized(OBJECT_COUNT, Default::default(), |_, _| {}).await;
    let frame_count = filter_frames(&cluster, is_known);
    let (writer, _) = cluster.start_client(WaitPolicy::Timeout);
    let striping = Some(Striping::new(UNIT, StripeCount::AtMost(OBJECT_COUNT.into())));
    let options = OpenOptions { striping, ..OpenOptions::for_creating(0o644) };
    let (mut ids, mut unsealed_files) = (Vec::new(), Vec::new());
    for index in 0..file_count {
        let file = writer.open_path(ROOT, &format!("/{index}"), &options).await.unwrap();
        file.write_at(0, create_data(1, 1)).await.unwrap();
        let Ok(StripingReport::File { objects, .. }) = writer.get_striping(file.get_id()).await else {
            panic!("file {index} has no layout")
        };
        assert_eq!(objects.len(), usize::from(OBJECT_COUNT));
        ids.push(file.get_id());
        unsealed_files.extend((index % 2 == 0).then_some(file));
    }
    sleep_seconds(60).await;
    let (cache, mut leases) = (Arc::<LossCounter>::default(), Vec::new());
    for _ in 0..mount_count {
        let (client, _) = cluster.start_mount();
        let open_file = async |(index, &id): (usize, &FileId)| {
            let file = client.open_file(ROOT, id, 4).await.unwrap();
            let lease = file.create_page_lease(cache.clone()).unwrap();
            let level = if index % 4 == 0 { PageLeaseLevel::Pages } else { PageLeaseLevel::Size };
            lease.acquire(level).await.unwrap();
            (client.clone(), file, lease)
        };
        leases.extend(join_all(ids.iter().enumerate().map(open_file)).await);
    }
    sleep_seconds(SETTLING_SECONDS).await;
    let start_count = frame_count.load(Relaxed);
    sleep_seconds(10).await;
    assert_eq!(cache.0.load(Relaxed), 0, "leases were lost");
    let idle_count = frame_count.load(Relaxed) - start_count;
    cluster.stop_all_nodes();
    idle_count
}

fn is_known_to_previous_release(request: &Frame) -> bool {
    !matches!(
        request.clone().decode(),
        Ok(StorageRequest::PollChannel(_)
            | StorageRequest::RenewWatches(_)
            | StorageRequest::CheckOverwrites(_))
    )
}

#[tokio::test(start_paused = true)]
async fn idle_traffic_does_not_grow_with_files_or_objects() {
    // Fewer mounts would use a random part of the coordinators, each of which has a link to every server.
    const MOUNT_COUNT: usize = 60;
    let single_count = count_idle_frames(MOUNT_COUNT, 1, |_| true).await;
    let many_count = count_idle_frames(MOUNT_COUNT, 100, |_| true).await;
    println!("{single_count} frames with one file, and {many_count} with 100");
    assert!(
        many_count * 4 <= single_count * 5,
        "{many_count} frames with 100 files, {single_count} with one"
    );
}

#[tokio::test(start_paused = true)]
async fn idle_traffic_grows_at_servers_of_the_previous_release() {
    let single_count = count_idle_frames(1, 1, is_known_to_previous_release).await;
    let many_count = count_idle_frames(1, 10, is_known_to_previous_release).await;
    assert!(many_count * 4 > single_count * 5, "{many_count} frames with 10 files, {single_count} with one");
}

/// The nodes know neither new request, only the channel, or both while one mount asks for no coordinators.
#[tokio::test(start_paused = true)]
async fn nodes_of_the_previous_release_stay_coherent() {
    let knows_only_channels: fn(&Frame) -> bool =
        |request| !matches!(request.clone().decode(), Ok(StorageRequest::RenewWatches(_)));
    for is_known in [is_known_to_previous_release, knows_only_channels, |_: &Frame| true] {
        let cluster = Cluster::start().await;
        filter_frames(&cluster, is_known);
        let (writer, _, mount) = start_writer_and_mount(&cluster).await;
        let previous_mount = Mount::start_without_channel(&cluster).await;
        for (value, file) in [(11, &writer), (12, &previous_mount.file), (13, &mount.file)] {
            sleep_seconds(SETTLING_SECONDS).await;
            let size = u64::from(value);
            assert!(measure_duration(file.write_at(0, create_data(value, size))).await < PROMPT_REPLY_TIME);
            for holder in
                [&mount, &previous_mount].into_iter().filter(|holder| !Arc::ptr_eq(&holder.file, file))
            {
                let page = holder.read_page(PageLeaseLevel::Pages).await;
                assert_eq!((holder.get_size(), page), (size, vec![(value, size)]));
                assert_eq!(holder.content.lock().loss_time, None);
            }
        }
    }
}

fn refuse_publications(link: &Link) {
    link.set_interceptor(|request| match request {
        Request::Storage(StorageRequest::PublishChange(_)) => Fault::Refuse,
        _ => Fault::None,
    });
}

#[tokio::test(start_paused = true)]
async fn a_watch_reports_a_change_that_its_writer_cannot_publish() {
    for (defect, expected_value) in [(None, 2), (Some(PageLeaseDefect::SkipChangeLog), 1)] {
        let cluster =
            Cluster::start_with(Default::default(), |_, options| options.page_lease_defect = defect).await;
        let (writer, link, mount) = start_writer_and_mount(&cluster).await;
        let size_holder = Mount::start(&cluster).await;
        sleep_seconds(SETTLING_SECONDS).await;
        let is_subscription =
            |request: &Request| matches!(request, Request::Storage(StorageRequest::Subscribe(_)));
        let subscription_count = count_requests(&mount.link, is_subscription);
        refuse_publications(&link);
        writer.write_at(0, create_data(2, 10)).await.unwrap();
        assert_eq!(mount.read_page(PageLeaseLevel::Pages).await, [(expected_value, 10)]);
        writer.write_at(2 * UNIT, create_data(2, 10)).await.unwrap();
        assert_eq!((mount.get_size(), size_holder.get_size()), (2 * UNIT + 10, 2 * UNIT + 10));
        assert_eq!((subscription_count.load(Relaxed), mount.content.lock().loss_time), (0, None));
    }
}

#[tokio::test(start_paused = true)]
async fn a_watch_ends_with_its_generation() {
    for (defect, is_stale) in [(None, false), (Some(PageLeaseDefect::SkipWatchGeneration), true)] {
        let cluster =
            Cluster::start_with(Default::default(), |_, options| options.page_lease_defect = defect).await;
        let (writer, link, mount) = start_writer_and_mount(&cluster).await;
        sleep_seconds(SETTLING_SECONDS).await;
        // The leader would tell the holder of the new generation.
        mount.link.set_interceptor(|request| match request {
            Request::Metadata(MetadataRequest::Layout(_)) | Request::Storage(_) => Fault::None,
            Request::Metadata(_) => Fault::Refuse,
        });
        sleep_seconds(2).await;
        refuse_publications(&link);
        writer.set_size(4).await.unwrap();
        assert_eq!(mount.get_size() == 10 && mount.content.lock().loss_time.is_none(), is_stale);
    }
}

async fn find_primary(mount: &Mount) -> SocketAddr {
    let Ok(StripingReport::File { objects, .. }) = mount.client.get_striping(mount.file.get_id()).await
    else {
        panic!("the file has no layout")
    };
    objects[0].replicas[0].location.address
}

#[tokio::test(start_paused = true)]
async fn a_primary_relays_the_changes_of_a_writer_that_cannot_reach_the_coordinator() {
    let cluster = Cluster::start().await;
    let (writer, link, mut mount) = start_writer_and_mount(&cluster).await;
    while find_coordinator(&mount).await == find_primary(&mount).await {
        mount = Mount::start(&cluster).await;
    }
    sleep_seconds(SETTLING_SECONDS).await;
    let coordinator = find_coordinator(&mount).await;
    *link.silent_address.lock() = Some(coordinator);
    for (size, limit) in [(20, SILENCE_TIMEOUT + PROMPT_REPLY_TIME), (30, PROMPT_REPLY_TIME)] {
        let duration = measure_duration(writer.write_at(0, create_data(2, size))).await;
        assert!(duration < limit, "the write of {size} bytes took {duration:?}");
        assert_eq!(mount.get_size(), size);
    }
}

/// Delays each call and its reply.
struct SlowLink(Arc<dyn Service>);

impl SlowLink {
    const DELAY: Duration = Duration::from_millis(150);
}

impl Service for SlowLink {
    fn handle_call(self: Arc<Self>, peer: &Peer, request: Frame, responder: Responder) {
        let (peer, (sender, receiver)) = (peer.clone(), tokio::sync::oneshot::channel());
        tokio::spawn(async move {
            sleep(Self::DELAY).await;
            self.0.clone().handle_call(&peer, request, Responder::new(move |reply| drop(sender.send(reply))));
            let Ok(reply) = receiver.await else { return };
            sleep(Self::DELAY).await;
            responder.respond_with_frame(reply);
        });
    }

    fn handle_message(self: Arc<Self>, peer: &Peer, message: Frame) {
        self.0.clone().handle_message(peer, message);
    }
}

/// Gives the servers for which `is_slow` is true a [`SlowLink`].
fn delay_servers(cluster: &Cluster, is_slow: impl Fn(SocketAddr) -> bool) {
    // The services are visited in the order of their addresses.
    let last_host = std::sync::atomic::AtomicU8::new(0);
    cluster.replace_services(|service| {
        let host = last_host.fetch_add(1, Relaxed) + 1;
        Some(if host <= SERVER_COUNT && is_slow(get_address(host)) {
            Arc::new(SlowLink(service))
        } else {
            service
        })
    });
}

#[tokio::test(start_paused = true)]
async fn a_holder_leaves_a_slow_coordinator() {
    let cluster = Cluster::start().await;
    let (writer, _, mut mount) = start_writer_and_mount(&cluster).await;
    while find_coordinator(&mount).await == find_primary(&mount).await {
        mount = Mount::start(&cluster).await;
    }
    let coordinator = find_coordinator(&mount).await;
    sleep_seconds(SETTLING_SECONDS).await;
    delay_servers(&cluster, |address| address == coordinator);
    sleep_seconds(3).await;
    let start_time = Instant::now();
    for size in 11..=40 {
        writer.write_at(size - 1, create_data(2, 1)).await.unwrap();
        assert_eq!(mount.get_size(), size);
    }
    assert!(start_time.elapsed() < PAGE_LEASE_DURATION, "the writes took {:?}", start_time.elapsed());
    assert_eq!(mount.content.lock().loss_time, None);
}

#[tokio::test(start_paused = true)]
async fn a_holder_keeps_its_coordinator_if_all_are_slow() {
    let cluster = Cluster::start().await;
    let (writer, _, mount) = start_writer_and_mount(&cluster).await;
    sleep_seconds(SETTLING_SECONDS).await;
    delay_servers(&cluster, |_| true);
    let is_release =
        |request: &Request| matches!(request, Request::Storage(StorageRequest::ReleasePageLease(_)));
    let release_count = count_requests(&mount.link, is_release);
    for offset in 10..40 {
        writer.write_at(offset, create_data(2, 1)).await.unwrap();
    }
    assert_eq!((release_count.load(Relaxed), mount.get_size()), (0, 40));
}

/// Answers coordinators, but hears nothing from the leader or the other replicas.
struct IsolatedPrimary(Arc<dyn Service>);

impl Service for IsolatedPrimary {
    fn handle_call(self: Arc<Self>, peer: &Peer, request: Frame, responder: Responder) {
        use StorageRequest::{PollChannel, RenewWatches};
        if let Ok(PollChannel(_) | RenewWatches(_)) = request.clone().decode() {
            self.0.clone().handle_call(peer, request, responder);
        }
    }

    fn handle_message(self: Arc<Self>, _: &Peer, _: Frame) {}
}

#[tokio::test(start_paused = true)]
async fn a_deposed_primary_extends_no_lease() {
    for (defect, expected_value) in [(None, 2), (Some(PageLeaseDefect::SkipWatchFence), 1)] {
        let cluster =
            Cluster::start_with(Default::default(), |_, options| options.page_lease_defect = defect).await;
        let (writer, link, mount) = start_writer_and_mount(&cluster).await;
        sleep_seconds(SETTLING_SECONDS).await;
        let primary = find_primary(&mount).await;
        let index = (1..=SERVER_COUNT).position(|host| get_address(host) == primary).unwrap();
        cluster.server_links[index].set_interceptor(|request| match request {
            Request::Metadata(_) => Fault::Refuse,
            Request::Storage(_) => Fault::None,
        });
        // The services are visited in the order of their addresses.
        let visit_count = AtomicUsize::new(0);
        cluster.replace_services(|service| match visit_count.fetch_add(1, Relaxed) == index {
            true => Some(Arc::new(IsolatedPrimary(service))),
            false => Some(service),
        });
        refuse_publications(&link);
        writer.write_at(0, create_data(2, 10)).await.unwrap();
        assert_eq!(mount.read_page(PageLeaseLevel::Pages).await, [(expected_value, 10)]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_holder_keeps_its_coordinator_and_its_pages_when_another_server_stops() {
    for host in 1..=SERVER_COUNT {
        let cluster = Cluster::start().await;
        let (_writer, _, mount) = start_writer_and_mount(&cluster).await;
        sleep_seconds(SETTLING_SECONDS).await;
        let is_coordinator = find_coordinator(&mount).await == get_address(host);
        let is_release =
            |request: &Request| matches!(request, Request::Storage(StorageRequest::ReleasePageLease(_)));
        let release_count = count_requests(&mount.link, is_release);
        cluster.stop_server(get_address(host));
        sleep_seconds(SETTLING_SECONDS).await;
        assert_eq!(release_count.load(Relaxed), usize::from(is_coordinator), "host {host}");
        assert_eq!(mount.content.lock().loss_time, None, "host {host}");
    }
}

#[tokio::test(start_paused = true)]
async fn holders_wait_for_the_next_leader() {
    const OUTAGE_DURATION: Duration = Duration::from_millis(900);
    let cluster = Cluster::start().await;
    let (writer, _) = cluster.open_file().await;
    writer.write_at(0, create_data(1, 10)).await.unwrap();
    writer.close().await.unwrap();
    sleep_seconds(60).await;
    let (cache, request_count, mut holders) =
        (Arc::<LossCounter>::default(), Arc::new(AtomicUsize::new(0)), Vec::new());
    for _ in 0..20 {
        let (client, link) = cluster.start_mount();
        client.open_session().await.unwrap();
        sleep(PROMPT_REPLY_TIME / 4).await;
        let file = client.open_file(ROOT, writer.get_id(), 4).await.unwrap();
        let lease = file.create_page_lease(cache.clone()).unwrap();
        lease.acquire(PageLeaseLevel::Pages).await.unwrap();
        holders.push((client, link, file, lease));
    }
    sleep_seconds(SETTLING_SECONDS).await;
    let outage_end = Instant::now() + OUTAGE_DURATION;
    for (_, link, ..) in &holders {
        let request_count = request_count.clone();
        link.set_interceptor(move |request| {
            request_count.fetch_add(matches!(request, Request::Storage(_)).into(), Relaxed);
            Fault::Delay(outage_end.saturating_duration_since(Instant::now()))
        });
    }
    sleep_seconds(SETTLING_SECONDS).await;
    assert_eq!((request_count.load(Relaxed), cache.0.load(Relaxed)), (0, 0));
}

/// Forty mounts write a file, close it and open it for reading. With `has_writer`, another client keeps it open. Returns
/// the number of those that subscribe, and the duration of the slowest open.
async fn read_after_writing(has_writer: bool) -> (usize, Duration) {
    let cluster = Cluster::start().await;
    let (writer, _) = cluster.open_file().await;
    let mounts = Vec::from_iter((0..40).map(|_| cluster.start_mount()));
    let mut files = Vec::new();
    for (offset, (client, _)) in (0..).zip(&mounts) {
        let file = open_striped(client, 3).await;
        file.write_at(offset, create_data(1, 1)).await.unwrap();
        files.push(file);
    }
    sleep_seconds(SETTLING_SECONDS).await;
    files.extend((!has_writer).then(|| writer.clone()));
    join_all(files.iter().map(|file| file.close())).await.into_iter().for_each(Result::unwrap);
    let read_file = async |(client, link): &(Client, Arc<Link>)| {
        let is_subscription =
            |request: &Request| matches!(request, Request::Storage(StorageRequest::Subscribe(_)));
        let (subscription_count, start_time) = (count_requests(link, is_subscription), Instant::now());
        let file = client.open_file(ROOT, writer.get_id(), 4).await.unwrap();
        let lease = file.create_page_lease(Arc::<LossCounter>::default()).unwrap();
        lease.acquire(PageLeaseLevel::Size).await.unwrap();
        assert_eq!(lease.get_size().await, Ok(40));
        (usize::from(subscription_count.load(Relaxed) > 0), start_time.elapsed())
    };
    let results = join_all(mounts.iter().map(read_file)).await;
    (results.iter().map(|result| result.0).sum(), results.iter().map(|result| result.1).max().unwrap())
}

#[tokio::test(start_paused = true)]
async fn most_readers_of_a_just_closed_file_contact_no_object() {
    let (subscriber_count, duration) = read_after_writing(false).await;
    assert!(
        subscriber_count <= 8 && duration < PROMPT_REPLY_TIME,
        "{subscriber_count} subscribers, {duration:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn readers_of_a_file_with_a_writer_wait_for_no_seal() {
    let (subscriber_count, duration) = read_after_writing(true).await;
    assert!(
        subscriber_count == 40 && duration < PROMPT_REPLY_TIME,
        "{subscriber_count} subscribers, {duration:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_thousand_leases_outlast_a_metadata_outage() {
    let cluster = Cluster::start().await;
    let (client, link) = cluster.start_mount();
    client.open_session().await.unwrap();
    sleep(PROMPT_REPLY_TIME).await;
    let (cache, mut leases) = (Arc::<LossCounter>::default(), Vec::new());
    for index in 0..1000 {
        let file =
            client.open_path(ROOT, &format!("/{index}"), &OpenOptions::for_creating(0o644)).await.unwrap();
        let lease = file.create_page_lease(cache.clone()).unwrap();
        lease.acquire(PageLeaseLevel::Size).await.unwrap();
        file.write_at(0, create_data(1, 1)).await.unwrap();
        leases.push((file, lease));
    }
    link.set_interceptor(
        |request| if let Request::Metadata(_) = request { Fault::Refuse } else { Fault::None },
    );
    sleep_seconds(SETTLING_SECONDS).await;
    cluster.restart_metadata();
    link.clear_interceptor();
    sleep_seconds(SETTLING_SECONDS).await;
    let request_count = count_requests(&link, |request| matches!(request, Request::Storage(_)));
    sleep_seconds(10).await;
    assert_eq!(cache.0.load(Relaxed), 0);
    assert!(client.get_page_lease_timeout() > Some(SILENCE_TIMEOUT));
    assert!(request_count.load(Relaxed) <= 21, "{request_count:?} requests in 10 s");
}
