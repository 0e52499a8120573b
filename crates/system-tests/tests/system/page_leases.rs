//! No mount caches a page or a size that a returned change has replaced, and few messages achieve that.

mod idle_leases;
mod running_overwrites;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use stripefs_client::*;
use stripefs_protocol::metadata::{LayoutRequest, MetadataRequest, SessionRequest};
use stripefs_protocol::storage::{Mutate, Operation, StorageRequest};
use stripefs_protocol::timing::{PAGE_LEASE_DURATION, PAGE_LEASE_MARGIN, SILENCE_TIMEOUT, STALL_LIMIT};
use tokio::time::{Instant, sleep};

use crate::fixture::*;

const INVALIDATION_TIME: Duration = Duration::from_millis(5);
/// Far below the time that a change waits for an unresponsive holder.
const PROMPT_REPLY_TIME: Duration = Duration::from_millis(250);

/// The first page of a file, and its size.
#[derive(Default)]
struct Content {
    page: Option<Bytes>,
    /// A store at offset 0 that is not written back.
    dirty_bytes: Option<Bytes>,
    size: u64,
    loss_time: Option<Instant>,
    /// The kernel sends no write-back meanwhile.
    is_truncating: bool,
}

struct Kernel {
    file: Arc<File>,
    content: Arc<Mutex<Content>>,
}

impl PageCache for Kernel {
    fn invalidate(&self, recall: PageRecall) -> BoxFuture<'static, ()> {
        let (file, content) = (self.file.clone(), self.content.clone());
        Box::pin(async move {
            sleep(INVALIDATION_TIME).await;
            if recall.ranges.iter().any(|range| range.start < UNIT) {
                let dirty_bytes = content.lock().dirty_bytes.take();
                if let Some(data) = dirty_bytes {
                    while content.lock().is_truncating {
                        sleep(INVALIDATION_TIME).await;
                    }
                    file.write_back(
                        0,
                        data.clone(),
                        Vec::from_iter(Some(0..data.len())),
                        None,
                        Duration::ZERO,
                    )
                    .await
                    .unwrap();
                }
                content.lock().page = None;
            }
            let mut content = content.lock();
            let known_size = if recall.truncate_offset.is_some() { 0 } else { content.size };
            content.size = known_size.max(recall.size.unwrap_or_default());
            content.loss_time = content.loss_time.or(recall.is_lost.then(Instant::now));
        })
    }
}

struct Mount {
    client: Client,
    link: Arc<Link>,
    file: Arc<File>,
    lease: PageLease,
    content: Arc<Mutex<Content>>,
}

impl Mount {
    async fn start(cluster: &Cluster) -> Self {
        let (client, link) = cluster.start_mount();
        Self::start_on(client, link).await
    }

    /// Starts mounts until one has drawn `coordinator`. The others release their leases.
    async fn start_at_coordinator(cluster: &Cluster, coordinator: SocketAddr) -> Self {
        loop {
            let mount = Self::start(cluster).await;
            if find_coordinator(&mount).await == coordinator {
                return mount;
            }
        }
    }

    /// Like a mount of the previous release, for the next five seconds at least.
    async fn start_without_channel(cluster: &Cluster) -> Self {
        let (client, link) = cluster.start_mount();
        link.set_interceptor(|request| match request {
            Request::Metadata(MetadataRequest::Layout(LayoutRequest::ListCoordinators(_))) => {
                Fault::UnknownRequest
            }
            _ => Fault::None,
        });
        Self::start_on(client, link).await
    }

    async fn start_on(client: Client, link: Arc<Link>) -> Self {
        client.open_session().await.unwrap();
        sleep(PROMPT_REPLY_TIME).await;
        let (file, content) = (open_striped(&client, 3).await, Arc::<Mutex<Content>>::default());
        let kernel = Kernel { file: file.clone(), content: content.clone() };
        let lease = file.create_page_lease(Arc::new(kernel)).unwrap();
        lease.acquire(PageLeaseLevel::Size).await.unwrap();
        let size = lease.get_size().await.unwrap();
        content.lock().size = size;
        Self { client, link, file, lease, content }
    }

    /// Returns the first page, from the cache if it is there.
    async fn read_page(&self, level: PageLeaseLevel) -> Vec<(u8, u64)> {
        if self.content.lock().page.is_none() {
            let page = self.lease.read_pages(&self.file, level, 0, UNIT as usize, || ()).await.unwrap();
            self.content.lock().page = Some(page);
        }
        list_runs(self.content.lock().page.as_ref().unwrap())
    }

    fn get_size(&self) -> u64 {
        self.content.lock().size
    }
}

/// Returns the number of requests for which `is_counted` is true, from now on.
fn count_requests(link: &Link, is_counted: fn(&Request) -> bool) -> Arc<AtomicUsize> {
    let count = Arc::new(AtomicUsize::new(0));
    let counter = count.clone();
    link.set_interceptor(move |request| {
        counter.fetch_add(is_counted(request).into(), Relaxed);
        Fault::None
    });
    count
}

fn is_lease_request(request: &Request) -> bool {
    use StorageRequest::{PollChannel, PollRecalls, PublishChange, Subscribe};
    matches!(
        request,
        Request::Storage(Subscribe(_) | PollRecalls(_) | PollChannel(_) | PublishChange(_))
            | Request::Metadata(MetadataRequest::Session(
                SessionRequest::AcquirePageLease(_) | SessionRequest::WaitForPageRecalls(_)
            ))
    )
}

async fn start_restripe(administrator: &Client, file: &File) {
    let change = ComponentChange {
        end: stripefs_layout::MAX_FILE_SIZE,
        stripe_size: Some(2 * UNIT),
        stripe_count: None,
    };
    let administration = administrator.get_administration();
    administration.start_restripe(file.get_id(), vec![change], Placement::default(), None).await.unwrap();
}

async fn measure_duration(call: impl Future<Output = Result<()>>) -> Duration {
    let start = Instant::now();
    call.await.unwrap();
    start.elapsed()
}

/// Returns a library client's handle of a file with ten bytes of 1, its link, and a mount that has cached them.
async fn start_writer_and_mount(cluster: &Cluster) -> (Arc<File>, Arc<Link>, Mount) {
    let (writer, link) = cluster.open_file().await;
    writer.write_at(0, create_data(1, 10)).await.unwrap();
    let mount = Mount::start(cluster).await;
    assert_eq!(mount.read_page(PageLeaseLevel::Pages).await, [(1, 10)]);
    (writer, link, mount)
}

#[tokio::test(start_paused = true)]
async fn a_file_that_no_other_client_uses_needs_no_lease_request() {
    let cluster = Cluster::start().await;
    let mount = Mount::start(&cluster).await;
    let request_count = count_requests(&mount.link, is_lease_request);
    for index in 0..10 {
        mount.file.write_at(index * UNIT, create_data(1, UNIT)).await.unwrap();
        assert_eq!(mount.read_page(PageLeaseLevel::WritablePages).await, [(1, UNIT)]);
        sleep_seconds(1).await;
    }
    mount.file.set_size(UNIT).await.unwrap();
    assert_eq!((request_count.load(Relaxed), mount.content.lock().loss_time), (0, None));
}

#[tokio::test(start_paused = true)]
async fn every_kind_of_change_is_recalled_before_it_returns() {
    let cluster = Cluster::start().await;
    let (mount, (writer, _)) = (Mount::start(&cluster).await, cluster.open_file().await);
    let check = async |expected: &[(u8, u64)], size| {
        assert_eq!((&mount.read_page(PageLeaseLevel::Pages).await[..], mount.get_size()), (expected, size));
    };
    check(&[], 0).await;
    let start = Instant::now();
    writer.set_size(4).await.unwrap();
    check(&[(0, 4)], 4).await;
    writer.write_at(0, create_data(1, 10)).await.unwrap();
    check(&[(1, 10)], 10).await;
    writer.append_data(create_data(2, UNIT)).await.unwrap();
    check(&[(1, 10), (2, UNIT - 10)], UNIT + 10).await;
    writer.punch_hole(0..10).await.unwrap();
    check(&[(0, 10), (2, UNIT - 10)], UNIT + 10).await;
    writer.allocate_range(0..5 * UNIT, true).await.unwrap();
    check(&[(0, 10), (2, UNIT - 10)], 5 * UNIT).await;
    writer.set_size(12).await.unwrap();
    check(&[(0, 10), (2, 2)], 12).await;
    assert!(start.elapsed() < 2 * PROMPT_REPLY_TIME, "{:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn an_older_store_is_written_back_before_a_write() {
    for is_at_coordinator in [false, true] {
        let cluster = Cluster::start().await;
        let mount = Mount::start(&cluster).await;
        mount.file.write_at(0, create_data(1, 4)).await.unwrap();
        if is_at_coordinator {
            cluster.open_file().await.0.write_at(0, create_data(1, 4)).await.unwrap();
        }
        mount.read_page(PageLeaseLevel::WritablePages).await;
        mount.content.lock().dirty_bytes = Some(create_data(2, 2));
        let (writer, _) = cluster.open_file().await;
        assert!(measure_duration(writer.write_at(1, create_data(3, 2))).await < PROMPT_REPLY_TIME);
        assert_eq!(read_runs(&writer).await, [(2, 1), (3, 2), (1, 1)]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_back_waits_for_no_other_mount_but_a_sync_does() {
    let cluster = Cluster::start().await;
    let (_writer, _, reader) = start_writer_and_mount(&cluster).await;
    let mount = Mount::start(&cluster).await;
    reader.link.set_interceptor(|_| Fault::Refuse);
    let write_back = mount.file.write_back(0, create_data(2, 20), vec![5..8, 8..20], None, Duration::ZERO);
    assert!(measure_duration(write_back).await < PROMPT_REPLY_TIME);
    assert!(reader.content.lock().page.is_some());
    mount.file.sync_data().await.unwrap();
    assert!(reader.content.lock().page.is_none());
    assert_eq!(read_runs(&mount.file).await, [(1, 5), (2, 5)], "a write-back does not extend the file");
}

#[tokio::test(start_paused = true)]
async fn scattered_bytes_take_one_write_that_keeps_a_concurrent_change() {
    let cluster = Cluster::start().await;
    let (mount, (writer, _)) = (Mount::start(&cluster).await, cluster.open_file().await);
    writer.set_size(UNIT).await.unwrap();
    let write_count = Arc::new(AtomicUsize::new(0));
    let counter = write_count.clone();
    mount.link.set_interceptor(move |request| match request {
        Request::Storage(StorageRequest::Mutate(Mutate {
            operation: Operation::WriteBack { .. }, ..
        })) => {
            counter.fetch_add(1, Relaxed);
            Fault::Delay(Duration::from_millis(500))
        }
        _ => Fault::None,
    });
    let runs = (0..1000).map(|index| 2 * index..2 * index + 1).collect();
    let write_between_runs = async {
        sleep(PROMPT_REPLY_TIME).await;
        writer.write_at(1, create_data(3, 1)).await
    };
    tokio::try_join!(
        mount.file.write_back(0, create_data(2, UNIT), runs, None, Duration::ZERO),
        write_between_runs
    )
    .unwrap();
    let mut expected = [2, 0].repeat(1000);
    expected[1] = 3;
    assert_eq!(writer.read_at(0, 2000).await.unwrap(), expected);
    assert_eq!(write_count.load(Relaxed), 2, "one conflict and one repetition");
}

#[tokio::test(start_paused = true)]
async fn new_generations_do_not_split_a_merged_write_back() {
    let cluster = Cluster::start().await;
    let (mount, (other, _)) = (Mount::start(&cluster).await, cluster.open_file().await);
    mount.file.write_at(0, create_data(1, UNIT)).await.unwrap();
    let write_count = Arc::new(AtomicUsize::new(0));
    let counter = write_count.clone();
    mount.link.set_interceptor(move |request| match request {
        Request::Storage(StorageRequest::Mutate(Mutate {
            operation: Operation::WriteBack { .. }, ..
        })) if counter.fetch_add(1, Relaxed) < 2 => {
            let other = other.clone();
            let changes = AttributeChanges { modification_time: Some(TimeChange::Now), ..Default::default() };
            tokio::spawn(async move { other.set_attributes(ROOT, changes).await });
            Fault::Delay(2 * PROMPT_REPLY_TIME)
        }
        _ => Fault::None,
    });
    let runs = Vec::from_iter((0..UNIT as usize).step_by(8).map(|offset| offset..offset + 1));
    mount.file.write_back(0, create_data(2, UNIT), runs, None, Duration::ZERO).await.unwrap();
    assert_eq!(write_count.load(Relaxed), 3, "two refusals and one write");
}

#[tokio::test(start_paused = true)]
async fn frequent_generations_do_not_starve_a_merged_write_back() {
    for delay in [2, 20, 100].map(Duration::from_millis) {
        let cluster = Cluster::start().await;
        let (mount, (other, _)) = (Mount::start(&cluster).await, cluster.open_file().await);
        mount.file.write_at(0, create_data(1, UNIT)).await.unwrap();
        let write_count = Arc::new(AtomicUsize::new(0));
        let counter = write_count.clone();
        mount.link.set_interceptor(move |request| {
            let Request::Storage(request) = request else { return Fault::None };
            counter.fetch_add(matches!(request, StorageRequest::Mutate(_)).into(), Relaxed);
            Fault::Delay(delay)
        });
        let touch_repeatedly = async {
            loop {
                let changes =
                    AttributeChanges { modification_time: Some(TimeChange::Now), ..Default::default() };
                other.set_attributes(ROOT, changes).await.unwrap();
            }
        };
        let runs = Vec::from_iter((0..UNIT as usize).step_by(8).map(|offset| offset..offset + 1));
        let write_back_repeatedly = async {
            for value in 2..12 {
                let write_back =
                    mount.file.write_back(0, create_data(value, UNIT), runs.clone(), None, Duration::ZERO);
                tokio::time::timeout(STALL_LIMIT, write_back).await.expect("the write-back stalls").unwrap();
                assert!(write_count.swap(0, Relaxed) <= 20, "delay {delay:?}: the write-back was split");
                assert_eq!(other.read_at(0, 9).await.unwrap(), [value, 1, 1, 1, 1, 1, 1, 1, value][..]);
            }
        };
        tokio::select! {
            () = write_back_repeatedly => {}
            never = touch_repeatedly => never,
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_is_cut_off_invalidates_before_the_writer_stops_waiting() {
    for is_at_coordinator in [false, true] {
        let cluster = Cluster::start().await;
        let mount = Mount::start(&cluster).await;
        let (writer, _) = cluster.open_file().await;
        if is_at_coordinator {
            writer.write_at(0, create_data(1, 10)).await.unwrap();
        }
        mount.read_page(PageLeaseLevel::WritablePages).await;
        mount.link.set_interceptor(|_| Fault::Refuse);
        let timeout = mount.client.get_page_lease_timeout().unwrap();
        let duration = measure_duration(writer.write_at(0, create_data(2, 20))).await;
        assert!(
            (timeout + PAGE_LEASE_MARGIN..PAGE_LEASE_DURATION + PROMPT_REPLY_TIME).contains(&duration),
            "{duration:?}"
        );
        assert!(mount.content.lock().loss_time.unwrap().elapsed() >= PAGE_LEASE_MARGIN - INVALIDATION_TIME);
        assert!(measure_duration(writer.write_at(0, create_data(3, 30))).await < PROMPT_REPLY_TIME);
        mount.link.clear_interceptor();
        sleep_seconds(2).await;
        assert_eq!((mount.get_size(), mount.read_page(PageLeaseLevel::Pages).await), (30, vec![(3, 30)]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_session_does_not_revive_the_lease_of_a_deleted_file() {
    let cluster = Cluster::start().await;
    let mount = Mount::start(&cluster).await;
    mount.link.set_interceptor(|_| Fault::Refuse);
    let (writer, _) = cluster.start_client(WaitPolicy::Forever);
    open_striped(&writer, 3).await.write_at(0, create_data(1, 10)).await.unwrap();
    writer.remove_path(ROOT, "/file").await.unwrap();
    // The expiry of the mount's session, and then its eviction, permit the deletion.
    sleep_seconds(55).await;
    writer.get_administration().evict_retained_sessions(|_| true).await.unwrap();
    sleep_seconds(5).await;
    mount.link.clear_interceptor();
    sleep_seconds(10).await;
    let result = mount.lease.get_size().await;
    assert!(result.is_err(), "the size from before the write is served: {result:?}");
}

#[tokio::test(start_paused = true)]
async fn a_released_lease_delays_no_writer_and_can_be_acquired_again() {
    let cluster = Cluster::start().await;
    let (writer, _, mount) = start_writer_and_mount(&cluster).await;
    mount.lease.release();
    sleep(INVALIDATION_TIME).await;
    mount.link.set_interceptor(|_| Fault::Refuse);
    assert!(measure_duration(writer.write_at(0, create_data(2, 10))).await < PROMPT_REPLY_TIME);
    mount.link.clear_interceptor();
    mount.lease.acquire(PageLeaseLevel::Size).await.unwrap();
    writer.write_at(10, create_data(2, 10)).await.unwrap();
    assert_eq!(mount.get_size(), 20);
}

#[tokio::test(start_paused = true)]
async fn the_renewal_after_an_expiry_wakes_a_pending_acquire() {
    let is_renewal = |request: &Request| {
        matches!(request, Request::Metadata(MetadataRequest::Session(SessionRequest::PollSession(_))))
    };
    let cluster = Cluster::start().await;
    let mount = Mount::start(&cluster).await;
    mount.file.write_at(0, create_data(1, 10)).await.unwrap();
    mount.lease.release();
    // The first renewal returns after its own deadline. No storage server can substitute for the leader.
    let renewal_count = Arc::new(AtomicUsize::new(0));
    let counter = renewal_count.clone();
    mount.link.set_interceptor(move |request| match request {
        Request::Storage(_) => Fault::Refuse,
        _ if is_renewal(request) && counter.fetch_add(1, Relaxed) == 0 => {
            Fault::DelayReply(PAGE_LEASE_DURATION)
        }
        _ => Fault::None,
    });
    sleep(PAGE_LEASE_DURATION).await;
    let acquire = mount.lease.acquire(PageLeaseLevel::Size);
    tokio::time::timeout(2 * PAGE_LEASE_DURATION, acquire).await.unwrap().unwrap();
    assert_eq!(renewal_count.load(Relaxed), 2, "the reply to the second renewal must end the wait");
}

/// A lock update that crosses a grant voids its lease, and the leader asks for that update again.
#[tokio::test(start_paused = true)]
async fn lease_requests_and_lock_updates_stop_crossing() {
    let cluster = Cluster::start().await;
    for offset in (0..60).map(Duration::from_millis) {
        let (client, link) = cluster.start_mount();
        link.set_interceptor(|_| Fault::DelayReply(Duration::from_millis(30)));
        let file = open_striped(&client, 3).await;
        sleep(offset).await;
        let kernel = Kernel { file: file.clone(), content: Arc::default() };
        let lease = file.create_page_lease(Arc::new(kernel)).unwrap();
        let result = tokio::time::timeout(PAGE_LEASE_DURATION, lease.acquire(PageLeaseLevel::Size)).await;
        assert_eq!(result, Ok(Ok(())), "the acquire began {offset:?} after the open");
    }
}

#[tokio::test(start_paused = true)]
async fn a_change_whose_writer_dies_after_the_commit_is_recalled() {
    let cluster = Cluster::start().await;
    let (writer, link, mount) = start_writer_and_mount(&cluster).await;
    link.set_interceptor(|request| if is_lease_request(request) { Fault::Refuse } else { Fault::None });
    tokio::time::timeout(Duration::from_secs(1), writer.write_at(0, create_data(2, 10))).await.unwrap_err();
    assert_eq!(mount.read_page(PageLeaseLevel::Pages).await, [(2, 10)]);
}

#[tokio::test(start_paused = true)]
async fn a_change_that_only_its_writer_recalls_leaves_stale_pages() {
    for (defect, expected_value) in [(None, 2), (Some(stripefs_storage::PageLeaseDefect::SkipChangeLog), 1)] {
        let cluster =
            Cluster::start_with(Default::default(), |_, options| options.page_lease_defect = defect).await;
        let (writer, link, mount) = start_writer_and_mount(&cluster).await;
        link.set_interceptor(|request| if is_lease_request(request) { Fault::Refuse } else { Fault::None });
        tokio::time::timeout(Duration::from_secs(1), writer.write_at(0, create_data(2, 10)))
            .await
            .unwrap_err();
        link.set_interceptor(|_| Fault::Refuse);
        tokio::time::sleep(2 * stripefs_protocol::timing::PAGE_LEASE_DURATION).await;
        assert_eq!(mount.read_page(PageLeaseLevel::Pages).await, [(expected_value, 10)]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_that_is_recognized_as_a_duplicate_after_a_truncate_publishes_the_real_size() {
    for is_committed_before_truncate in [true, false] {
        let cluster = Cluster::start().await;
        let (writer, link, mount) = start_writer_and_mount(&cluster).await;
        let (other, _) = cluster.open_file().await;
        let mut loses_reply = is_committed_before_truncate;
        link.set_interceptor(move |request| match request {
            Request::Storage(StorageRequest::Mutate(_)) if std::mem::take(&mut loses_reply) => {
                Fault::LoseReply(Duration::ZERO)
            }
            Request::Storage(StorageRequest::Mutate(_)) => Fault::Refuse,
            _ => Fault::None,
        });
        let truncate = async {
            sleep(PROMPT_REPLY_TIME).await;
            other.set_size(5).await.unwrap();
            // The writer's next attempt has the generation of the truncate.
            assert_eq!(writer.read_at(0, 100).await.unwrap().len(), 5);
            link.clear_interceptor();
        };
        tokio::join!(writer.write_at(0, create_data(2, 100)), truncate).0.unwrap();
        assert_eq!(mount.get_size(), if is_committed_before_truncate { 5 } else { 100 });
        other.write_at(0, create_data(3, 50)).await.unwrap();
        assert_eq!(mount.get_size(), if is_committed_before_truncate { 50 } else { 100 });
    }
}

#[tokio::test(start_paused = true)]
async fn leases_outlast_a_metadata_outage() {
    for is_sealed in [false, true] {
        let cluster = Cluster::start().await;
        let (writer, link, mount) = start_writer_and_mount(&cluster).await;
        if is_sealed {
            // The mount's own handle is writable too.
            let reader = mount.client.open_file(ROOT, writer.get_id(), 4).await.unwrap();
            writer.close().await.and(mount.file.close().await).unwrap();
            sleep_seconds(60).await;
            mount.content.lock().page =
                Some(mount.lease.read_pages(&reader, PageLeaseLevel::Pages, 0, 10, || ()).await.unwrap());
            let request_count = count_requests(&mount.link, is_lease_request);
            sleep_seconds(5).await;
            assert_eq!(request_count.load(Relaxed), 0, "the leader protects a sealed file");
        }
        for link in [&link, &mount.link] {
            link.set_interceptor(|request| {
                if let Request::Metadata(_) = request { Fault::Refuse } else { Fault::None }
            });
        }
        sleep_seconds(20).await;
        if is_sealed {
            assert!(mount.content.lock().page.is_some());
        } else {
            assert!(measure_duration(writer.write_at(0, create_data(2, 20))).await < PROMPT_REPLY_TIME);
            assert_eq!((mount.get_size(), mount.read_page(PageLeaseLevel::Pages).await), (20, vec![(2, 20)]));
        }
        assert_eq!(mount.content.lock().loss_time, None);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restripe_loses_no_recall_and_waits_for_no_expiry() {
    let cluster = Cluster::start().await;
    let (writer, _, mount) = start_writer_and_mount(&cluster).await;
    let (administrator, _) = cluster.start_client(WaitPolicy::Timeout);
    let generation = writer.get_generation();
    start_restripe(&administrator, &writer).await;
    for value in 11..=250 {
        let size = u64::from(value);
        assert!(measure_duration(writer.write_at(0, create_data(value, size))).await < PROMPT_REPLY_TIME);
        assert_eq!(
            (mount.get_size(), mount.read_page(PageLeaseLevel::Pages).await),
            (size, vec![(value, size)])
        );
    }
    assert!(writer.get_generation().0 >= generation.0 + 2, "the restripe was expected to swap and finish");
}

#[tokio::test(start_paused = true)]
async fn the_extending_writes_of_many_mounts_share_their_recalls() {
    const MOUNT_COUNT: u64 = 32;
    const RANKS_PER_MOUNT: u64 = 4;
    const WRITES_PER_RANK: u64 = 20;
    const RECORD_SIZE: u64 = 1024;
    let cluster = Cluster::start().await;
    let mut mounts = Vec::new();
    for _ in 0..MOUNT_COUNT {
        mounts.push(Mount::start(&cluster).await);
    }
    let is_poll = |request: &Request| matches!(request, Request::Storage(StorageRequest::PollRecalls(_)));
    let poll_counts: Vec<_> = mounts.iter().map(|mount| count_requests(&mount.link, is_poll)).collect();
    let rank_count = MOUNT_COUNT * RANKS_PER_MOUNT;
    let run_rank = async |rank: u64| {
        for index in 0..WRITES_PER_RANK {
            let offset = (index * rank_count + rank) * RECORD_SIZE;
            let file = &mounts[(rank % MOUNT_COUNT) as usize].file;
            file.write_at(offset, create_data(1, RECORD_SIZE)).await.unwrap();
            let mut others = mounts.iter().filter(|mount| !Arc::ptr_eq(&mount.file, file));
            assert!(others.all(|mount| mount.get_size() >= offset + RECORD_SIZE));
        }
    };
    join_all((0..rank_count).map(run_rank)).await;
    let poll_count: usize = poll_counts.iter().map(|count| count.load(Relaxed)).sum();
    assert!((poll_count as u64) < rank_count * WRITES_PER_RANK, "{poll_count} polls");
}

#[tokio::test(start_paused = true)]
async fn a_holder_without_a_session_hears_of_a_write_after_a_restripe() {
    let cluster = Cluster::start().await;
    let (writer, _, mount) = start_writer_and_mount(&cluster).await;
    mount.link.set_interceptor(
        |request| if let Request::Metadata(_) = request { Fault::Refuse } else { Fault::None },
    );
    sleep_seconds(60).await;
    assert!(mount.content.lock().page.is_some());
    let (administrator, _) = cluster.start_client(WaitPolicy::Timeout);
    start_restripe(&administrator, &writer).await;
    // Long enough to fill the new objects, and to free the old ones if only layout locks kept them.
    sleep(Duration::from_millis(1500)).await;
    writer.write_at(0, create_data(2, 10)).await.unwrap();
    assert!(mount.content.lock().page.is_none());
}

#[tokio::test(start_paused = true)]
async fn an_append_publishes_the_overflow_that_a_restripe_has_completed() {
    let cluster = Cluster::start().await;
    let (appender, link, mount) = start_writer_and_mount(&cluster).await;
    let (administrator, _) = cluster.start_client(WaitPolicy::Timeout);
    // The mount could otherwise learn the size from its own requests.
    mount.link.set_interceptor(|request| match request {
        Request::Storage(StorageRequest::Subscribe(_)) => Fault::DelayReply(3 * PROMPT_REPLY_TIME),
        _ => Fault::None,
    });
    link.set_interceptor(|request| match request {
        Request::Storage(StorageRequest::Mutate(Mutate {
            operation: Operation::CopyOverflow { .. },
            ..
        })) => Fault::Delay(PROMPT_REPLY_TIME),
        _ => Fault::None,
    });
    let restripe = async {
        sleep(PROMPT_REPLY_TIME / 5).await;
        start_restripe(&administrator, &appender).await;
    };
    assert_eq!(tokio::join!(appender.append_data(create_data(2, UNIT)), restripe).0, Ok(10));
    assert_eq!(mount.get_size(), UNIT + 10);
}

#[tokio::test(start_paused = true)]
async fn a_punch_past_the_end_recalls_the_pages_that_a_running_truncate_has_removed() {
    let cluster = Cluster::start().await;
    let (truncater, link, mount) = start_writer_and_mount(&cluster).await;
    let (puncher, _) = cluster.open_file().await;
    // The mount could otherwise learn of the truncate from its own requests.
    mount.link.set_interceptor(|request| match request {
        Request::Storage(StorageRequest::Subscribe(_)) => Fault::Delay(PROMPT_REPLY_TIME),
        _ => Fault::None,
    });
    link.set_interceptor(|request| match request {
        Request::Storage(StorageRequest::PublishChange(_)) => Fault::Delay(Duration::from_secs(1)),
        _ => Fault::None,
    });
    let truncate = tokio::spawn(async move { truncater.set_size(0).await });
    while !puncher.read_at(0, 10).await.unwrap().is_empty() {}
    puncher.punch_hole(0..10).await.unwrap();
    assert_eq!(mount.content.lock().page, None);
    truncate.await.unwrap().unwrap();
}

async fn find_coordinator(mount: &Mount) -> SocketAddr {
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    mount.link.set_interceptor(move |request| {
        if let Request::Storage(StorageRequest::Subscribe(call)) = request {
            _ = sender.send(call.subscriber.coordinator.address);
        }
        Fault::None
    });
    // All leases of a client have one coordinator.
    let lease =
        mount.file.create_page_lease(Arc::new(Kernel { file: mount.file.clone(), content: Arc::default() }));
    let lease = lease.unwrap();
    lease.acquire(PageLeaseLevel::Size).await.unwrap();
    lease.release();
    sleep(4 * INVALIDATION_TIME).await;
    mount.link.clear_interceptor();
    receiver.recv().await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_stopped_coordinator_delays_writers_only_until_its_holders_have_left() {
    for offset in [0, UNIT, 2 * UNIT] {
        let cluster = Cluster::start().await;
        let (writer, _, mount) = start_writer_and_mount(&cluster).await;
        let coordinator = find_coordinator(&mount).await;
        let size_holder = Mount::start_at_coordinator(&cluster, coordinator).await;
        let closed_mount = Mount::start_at_coordinator(&cluster, coordinator).await;
        mount.lease.acquire(PageLeaseLevel::WritablePages).await.unwrap();
        sleep_seconds(5).await;
        closed_mount.lease.release();
        sleep(4 * INVALIDATION_TIME).await;
        closed_mount.link.set_interceptor(|_| Fault::Refuse);
        cluster.stop_server(coordinator);
        let duration = measure_duration(writer.write_at(offset, create_data(2, 20))).await;
        assert!(duration < SILENCE_TIMEOUT + 2 * PROMPT_REPLY_TIME, "offset {offset}: {duration:?}");
        assert_eq!((mount.get_size(), size_holder.get_size()), (offset + 20, offset + 20));
        assert!(offset > 0 || mount.content.lock().page.is_none());
        assert_eq!((mount.content.lock().loss_time, size_holder.content.lock().loss_time), (None, None));
    }
}

#[tokio::test(start_paused = true)]
async fn a_writer_waits_for_a_holder_that_is_cut_off_with_its_coordinator() {
    for lease_age in [0, 5] {
        let cluster = Cluster::start().await;
        let (writer, _, mount) = start_writer_and_mount(&cluster).await;
        let coordinator = find_coordinator(&mount).await;
        let size_holder = Mount::start_at_coordinator(&cluster, coordinator).await;
        // An older holder relies on shared subscriptions.
        sleep_seconds(lease_age).await;
        cluster.stop_server(coordinator);
        size_holder.link.set_interceptor(|_| Fault::Refuse);
        writer.write_at(0, create_data(2, 20)).await.unwrap();
        assert!(size_holder.content.lock().loss_time.is_some(), "the lease was {lease_age} s old");
    }
}

#[tokio::test(start_paused = true)]
async fn a_delayed_poll_does_not_revive_an_expired_holder() {
    let cluster = Cluster::start().await;
    let (writer, _, mount) = start_writer_and_mount(&cluster).await;
    let closed_mount = Mount::start(&cluster).await;
    sleep_seconds(1).await;
    closed_mount.link.set_interceptor(|request| match request {
        Request::Storage(StorageRequest::PollRecalls(_) | StorageRequest::PollChannel(_)) => {
            Fault::Delay(Duration::from_secs(6))
        }
        _ => Fault::None,
    });
    sleep_seconds(1).await;
    closed_mount.lease.release();
    sleep_seconds(6).await;
    assert!(measure_duration(writer.write_at(0, create_data(2, 20))).await < PROMPT_REPLY_TIME);
    assert_eq!(mount.get_size(), 20);
}

/// Another thread can release a lease while its task runs. The interceptor runs within that task.
#[tokio::test(start_paused = true)]
async fn a_release_during_a_poll_ends_the_task_of_the_lease() {
    let cluster = Cluster::start().await;
    let (writer, _) = cluster.open_file().await;
    writer.write_at(0, create_data(1, 10)).await.unwrap();
    // Without a channel, the task sends its polls by itself.
    let Mount { link, lease, file: _file, .. } = Mount::start_without_channel(&cluster).await;
    lease.acquire(PageLeaseLevel::Pages).await.unwrap();
    let lease = Arc::new(lease);
    let mut unreleased_lease = Some(lease.clone());
    link.set_interceptor(move |request| {
        if let Request::Storage(StorageRequest::PollRecalls(_)) = request
            && let Some(lease) = unreleased_lease.take()
        {
            // A higher level ends the poll, so the task continues without a wait.
            assert!(futures::FutureExt::now_or_never(lease.acquire(PageLeaseLevel::WritablePages)).is_none());
            lease.release();
        }
        Fault::None
    });
    sleep_seconds(1).await;
    assert_eq!(Arc::strong_count(&lease), 1, "the lease was released");
    assert!(measure_duration(lease.acquire(PageLeaseLevel::Size)).await < PROMPT_REPLY_TIME);
}

#[tokio::test(start_paused = true)]
async fn a_failure_near_the_end_of_a_dead_holders_lease_does_not_extend_a_call() {
    const SECOND_FAILURE_DELAY: Duration = Duration::from_millis(2800);
    // Whether the first holder is at a coordinator, the call is a truncate, and the second failure is of a mount.
    for case in [
        (false, false, false),
        (true, false, false),
        (false, false, true),
        (true, false, true),
        (false, true, true),
    ] {
        let (is_at_coordinator, truncates, fails_mount) = case;
        let cluster = Cluster::start().await;
        let first = Mount::start(&cluster).await;
        first.file.write_at(0, create_data(1, 10)).await.unwrap();
        if is_at_coordinator {
            cluster.open_file().await.0.write_at(0, create_data(1, 10)).await.unwrap();
        }
        first.read_page(PageLeaseLevel::WritablePages).await;
        first.link.set_interceptor(|_| Fault::Refuse);
        let start_time = Instant::now();
        let (second, (writer, _)) = (Mount::start(&cluster).await, cluster.open_file().await);
        second.read_page(PageLeaseLevel::Pages).await;
        let change = async {
            if truncates { writer.set_size(5).await } else { writer.write_at(0, create_data(2, 20)).await }
                .unwrap();
            start_time.elapsed()
        };
        let inject_failure = async {
            tokio::time::sleep_until(start_time + SECOND_FAILURE_DELAY).await;
            if fails_mount {
                second.link.set_interceptor(|_| Fault::Refuse);
            } else {
                cluster.change_durations.iter().for_each(|duration| *duration.lock() = 2 * SILENCE_TIMEOUT);
            }
        };
        let (duration, ()) = tokio::join!(change, inject_failure);
        // One coordinator recalls in rounds, so its second holder hears of the commit only after the first has expired.
        let commit_time = if is_at_coordinator && fails_mount { SILENCE_TIMEOUT } else { Duration::ZERO };
        assert!(duration < commit_time + PAGE_LEASE_DURATION + PROMPT_REPLY_TIME, "{case:?}: {duration:?}");
        assert!(first.content.lock().loss_time.is_some() && second.content.lock().page.is_none(), "{case:?}");
    }
}

/// The holder is silent for `delay`, which is shorter or longer than its lease and the primary's fence.
#[tokio::test(start_paused = true)]
async fn a_late_write_back_keeps_a_later_write_and_reports_the_discarded_store() {
    for (is_at_coordinator, delay) in [(false, 0), (true, 0), (false, 20), (true, 20)] {
        let cluster = Cluster::start().await;
        let mount = Mount::start(&cluster).await;
        mount.file.write_at(0, create_data(1, 8)).await.unwrap();
        let (writer, _) = cluster.open_file().await;
        if is_at_coordinator {
            writer.write_at(0, create_data(1, 8)).await.unwrap();
        }
        mount.read_page(PageLeaseLevel::WritablePages).await;
        let origin = PageOrigin {
            data: create_data(1, 8),
            loss_count: mount.file.get_page_loss_count(),
            ages: Vec::new(),
        };
        mount.link.set_interceptor(|_| Fault::Refuse);
        let write_back = async {
            sleep(SILENCE_TIMEOUT + PROMPT_REPLY_TIME + Duration::from_secs(delay)).await;
            mount.link.clear_interceptor();
            mount.file.write_back(0, create_data(2, 8), vec![0..2, 4..6], Some(origin), Duration::ZERO).await
        };
        // The first byte of the write equals the original one.
        let results = tokio::join!(writer.write_at(0, Bytes::from_static(&[1, 3])), write_back);
        assert_eq!(writer.read_at(0, 8).await.unwrap(), [1, 3, 1, 1, 2, 2, 1, 1][..]);
        assert_eq!(results, (Ok(()), Err(Error::StoresOverwritten(writer.get_id()))));
    }
}

/// The write starts before or after the end of the lease, and the holder returns before or after the primary's fence.
#[tokio::test(start_paused = true)]
async fn a_late_write_back_keeps_a_later_write_of_the_original_bytes() {
    for (is_at_coordinator, punches) in [(false, false), (true, false), (true, true)] {
        for (write_delay, silence_duration) in [(0, 2), (0, 20), (6, 8)] {
            let cluster = Cluster::start().await;
            let mount = Mount::start(&cluster).await;
            let original = create_data(0, 8);
            mount.file.write_at(0, original.clone()).await.unwrap();
            let (writer, _) = cluster.open_file().await;
            if is_at_coordinator {
                writer.write_at(0, original.clone()).await.unwrap();
            }
            mount.read_page(PageLeaseLevel::WritablePages).await;
            let (fill_time, loss_count) = (Instant::now(), mount.file.get_page_loss_count());
            mount.link.set_interceptor(|_| Fault::Refuse);
            let overwrite = async {
                sleep_seconds(write_delay).await;
                if punches {
                    writer.punch_hole(0..2).await
                } else {
                    writer.write_at(0, original.slice(..2)).await
                }
            };
            let write_back = async {
                sleep_seconds(silence_duration).await;
                mount.link.clear_interceptor();
                let age = fill_time.elapsed();
                let ages = vec![PageAge { range: 0..8, content_age: age, lease_age: age }];
                let origin = PageOrigin { data: original.clone(), loss_count, ages };
                mount
                    .file
                    .write_back(0, create_data(2, 8), vec![0..2, 4..6], Some(origin), Duration::ZERO)
                    .await
            };
            let results = tokio::join!(overwrite, write_back);
            let case = (is_at_coordinator, punches, write_delay, silence_duration);
            assert_eq!(writer.read_at(0, 8).await.unwrap(), [0, 0, 0, 0, 2, 2, 0, 0][..], "{case:?}");
            assert_eq!(results, (Ok(()), Err(Error::StoresOverwritten(writer.get_id()))), "{case:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn scattered_bytes_in_a_copied_overflow_take_one_write() {
    let cluster = Cluster::start().await;
    let mount = Mount::start(&cluster).await;
    mount.file.append_data(create_data(1, UNIT + 2000)).await.unwrap();
    let write_count = count_requests(
        &mount.link,
        |request| matches!(request, Request::Storage(StorageRequest::Mutate(call)) if call.operation.is_uncompared_write_back()),
    );
    let runs = (0..1000).map(|index| 2 * index..2 * index + 1).collect();
    mount.file.write_back(UNIT, create_data(2, 2000), runs, None, Duration::ZERO).await.unwrap();
    assert_eq!(mount.file.read_at(UNIT, 2000).await.unwrap(), [2, 1].repeat(1000));
    assert_eq!(write_count.load(Relaxed), 1);
    // A hole may be an uncopied overflow, so these runs are not merged.
    mount.file.punch_hole(UNIT..UNIT + 2000).await.unwrap();
    let runs = (0..100).map(|index| 2 * index..2 * index + 1).collect();
    mount.file.write_back(UNIT, create_data(3, 200), runs, None, Duration::ZERO).await.unwrap();
    assert_eq!(mount.file.read_at(UNIT, 200).await.unwrap(), [3, 0].repeat(100));
    assert_eq!(write_count.load(Relaxed), 101);
}

#[tokio::test(start_paused = true)]
async fn a_cancellation_waits_for_the_recall_of_a_committed_change() {
    for appends in [false, true] {
        let cluster = Cluster::start().await;
        let (_writer, _, mount) = start_writer_and_mount(&cluster).await;
        let writer = Mount::start(&cluster).await;
        mount.read_page(PageLeaseLevel::Pages).await;
        // The poll that is held would deliver the recall.
        mount.link.set_interceptor(|_| Fault::Refuse);
        sleep(2 * PROMPT_REPLY_TIME).await;
        let data = create_data(2, UNIT);
        let change = async {
            if appends {
                writer.file.append_data(data).await.map(drop)
            } else {
                writer.file.write_at(0, data).await
            }
        };
        assert_eq!(writer.client.run_until_cancelled(change, sleep(PROMPT_REPLY_TIME)).await, None);
        assert!(mount.content.lock().page.is_none(), "the page is cached after the cancellation");
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_epoch_recalls_no_page_that_nobody_has_changed() {
    let cluster = Cluster::start().await;
    let (writer, _, mount) = start_writer_and_mount(&cluster).await;
    writer.write_at(2 * UNIT, create_data(2, 10)).await.unwrap();
    sleep_seconds(2).await;
    mount.read_page(PageLeaseLevel::Pages).await;
    let generation = mount.file.get_generation();
    writer.set_size(3 * UNIT).await.unwrap();
    sleep_seconds(2).await;
    assert!(mount.file.get_generation() > generation && mount.content.lock().page.is_some());
}

#[tokio::test(start_paused = true)]
async fn concurrent_late_write_backs_do_not_evict_each_others_watches() {
    const COUNT: usize = 2000;
    let cluster = Cluster::start().await;
    let mount = Mount::start(&cluster).await;
    mount.file.write_at(0, create_data(1, COUNT as u64)).await.unwrap();
    let watch_count = count_requests(&mount.link, |request| {
        matches!(
            request,
            Request::Storage(StorageRequest::Mutate(Mutate { operation: Operation::WatchRange { .. }, .. }))
        )
    });
    let write_back = |offset| {
        let origin = PageOrigin { data: create_data(1, 1), loss_count: None, ages: Vec::new() };
        mount.file.write_back(
            offset,
            create_data(2, 1),
            Vec::from_iter(Some(0..1)),
            Some(origin),
            Duration::ZERO,
        )
    };
    futures::future::try_join_all((0..COUNT as u64).map(write_back)).await.unwrap();
    assert_eq!((read_runs(&mount.file).await, watch_count.load(Relaxed)), (vec![(2, COUNT as u64)], COUNT));
}

#[tokio::test(start_paused = true)]
async fn a_truncate_does_not_wait_for_the_recall_that_it_blocks() {
    let cluster = Cluster::start().await;
    let (writer, _, reader) = start_writer_and_mount(&cluster).await;
    let mount = Mount::start(&cluster).await;
    mount.read_page(PageLeaseLevel::WritablePages).await;
    mount.content.lock().dirty_bytes = Some(create_data(2, 2));
    mount.content.lock().is_truncating = true;
    let truncate = async {
        sleep(PROMPT_REPLY_TIME).await;
        assert!(measure_duration(mount.file.set_size(20)).await < PROMPT_REPLY_TIME);
        assert_eq!(reader.get_size(), 20);
        sleep(PROMPT_REPLY_TIME).await;
        mount.content.lock().is_truncating = false;
    };
    tokio::join!(writer.write_at(1, create_data(3, 1)), truncate).0.unwrap();
    assert_eq!(
        read_runs(&writer).await,
        [(2, 1), (3, 1), (1, 8), (0, 10)],
        "the write must wait for the store"
    );
}

#[tokio::test(start_paused = true)]
async fn a_holder_learns_of_a_stalled_append_that_the_leader_has_completed() {
    const RECORD_LENGTH: u64 = 4 * UNIT + 5;
    let cluster = Cluster::start().await;
    let (appender, link) = cluster.open_file().await;
    appender.append_data(create_data(1, 1)).await.unwrap();
    let mount = Mount::start(&cluster).await;
    link.set_interceptor(|request| match request {
        Request::Storage(StorageRequest::Mutate(stripefs_protocol::storage::Mutate {
            operation: stripefs_protocol::storage::Operation::CopyOverflow { .. },
            ..
        })) => Fault::Refuse,
        _ => Fault::None,
    });
    let append = appender.append_data(create_data(2, RECORD_LENGTH));
    assert!(tokio::time::timeout(Duration::from_millis(500), append).await.is_err());
    link.set_interceptor(|_| Fault::Refuse);
    assert_eq!(cluster.open_file().await.0.get_size().await, Ok(1 + RECORD_LENGTH));
    sleep(PAGE_LEASE_DURATION).await;
    assert_eq!(mount.get_size(), 1 + RECORD_LENGTH);
    assert_eq!(mount.lease.get_size().await, Ok(1 + RECORD_LENGTH));
}

#[tokio::test(start_paused = true)]
async fn a_truncate_to_the_same_size_publishes_another_clients_running_extension() {
    let cluster = Cluster::start().await;
    let ((writer, link), (truncator, _)) = (cluster.open_file().await, cluster.open_file().await);
    writer.write_at(0, create_data(1, 10)).await.unwrap();
    truncator.write_at(0, create_data(1, 1)).await.unwrap();
    let mount = Mount::start(&cluster).await;
    link.set_interceptor(|request| match request {
        Request::Storage(StorageRequest::PublishChange(_)) => Fault::Refuse,
        _ => Fault::None,
    });
    let truncate = async {
        sleep(INVALIDATION_TIME).await;
        assert_eq!(mount.get_size(), 10);
        assert!(truncator.truncate_to_same_size(20).await);
        assert_eq!(mount.get_size(), 20);
    };
    tokio::join!(writer.write_at(10, create_data(2, 10)), truncate).0.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_truncate_to_the_same_size_waits_for_no_recall_of_a_write_back() {
    let cluster = Cluster::start().await;
    let [mount, other] = [Mount::start(&cluster).await, Mount::start(&cluster).await];
    mount.file.write_at(0, create_data(1, 10)).await.unwrap();
    other.read_page(PageLeaseLevel::WritablePages).await;
    other.content.lock().dirty_bytes = Some(create_data(2, 2));
    other.content.lock().is_truncating = true;
    let changes = Vec::from_iter(Some(0..1));
    mount.file.write_back(5, create_data(3, 1), changes, None, Duration::ZERO).await.unwrap();
    let start_time = Instant::now();
    assert!(mount.file.truncate_to_same_size(10).await);
    assert!(start_time.elapsed() < PROMPT_REPLY_TIME);
}
