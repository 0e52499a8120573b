//! No writable page is filled between the recall before an overwrite and its commit, since a store of its stale value
//! would be lost.

use super::*;

const WRITE_DELAY: Duration = Duration::from_millis(500);

/// Applies `create_fault` to the attempts that follow their recall.
fn intercept_recalled_writes(link: &Link, create_fault: fn() -> Fault) {
    link.set_interceptor(move |request| match request {
        Request::Storage(StorageRequest::Mutate(call)) if call.page_ordering.has_recalled_pages => {
            create_fault()
        }
        _ => Fault::None,
    });
}

/// Returns a writer's handle of a file with ten bytes of 1, its link, and a mount that may store to them.
async fn start_writer_and_writable_mount(cluster: &Cluster) -> (Arc<File>, Arc<Link>, Mount) {
    let (writer, link, mount) = start_writer_and_mount(cluster).await;
    mount.lease.acquire(PageLeaseLevel::WritablePages).await.unwrap();
    (writer, link, mount)
}

#[tokio::test(start_paused = true)]
async fn only_the_fill_of_a_writable_page_in_its_range_waits_for_a_recalled_write() {
    let cluster = Cluster::start().await;
    let (writer, link, mount) = start_writer_and_writable_mount(&cluster).await;
    let reader = Mount::start(&cluster).await;
    intercept_recalled_writes(&link, || Fault::Delay(WRITE_DELAY));
    let write = tokio::spawn(async move { writer.write_at(0, create_data(2, 5)).await });
    sleep(WRITE_DELAY / 2).await;
    let start_time = Instant::now();
    assert_eq!(reader.read_page(PageLeaseLevel::Pages).await, [(1, 10)]);
    mount.lease.read_pages(&mount.file, PageLeaseLevel::WritablePages, 5, 5, || ()).await.unwrap();
    assert!(start_time.elapsed() < WRITE_DELAY / 4);
    assert_eq!(mount.read_page(PageLeaseLevel::WritablePages).await, [(2, 5), (1, 5)]);
    assert!(start_time.elapsed() < WRITE_DELAY);
    write.await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn overlapping_writers_do_not_starve_a_fill() {
    let cluster = Cluster::start().await;
    let (writer, link, mount) = start_writer_and_writable_mount(&cluster).await;
    intercept_recalled_writes(&link, || Fault::Delay(WRITE_DELAY));
    let write_count = Arc::new(AtomicUsize::new(0));
    for _ in 0..5 {
        let (writer, write_count) = (writer.clone(), write_count.clone());
        tokio::spawn(async move {
            while writer.write_at(0, create_data(2, 10)).await.is_ok() {
                write_count.fetch_add(1, Relaxed);
            }
        });
        sleep(WRITE_DELAY / 5).await;
    }
    let start_time = Instant::now();
    assert_eq!(mount.read_page(PageLeaseLevel::WritablePages).await, [(2, 10)]);
    assert!(start_time.elapsed() < WRITE_DELAY + PROMPT_REPLY_TIME, "{:?}", start_time.elapsed());
    sleep(WRITE_DELAY + PROMPT_REPLY_TIME).await;
    assert_eq!(write_count.load(Relaxed), 10, "the writers continue at once");
}

#[tokio::test(start_paused = true)]
async fn fills_that_wait_for_slow_writers_do_not_starve_another_write() {
    let cluster = Cluster::start().await;
    let (slow_writer, link, mount) = start_writer_and_writable_mount(&cluster).await;
    let (mount, (writer, _)) = (Arc::new(mount), cluster.open_file().await);
    intercept_recalled_writes(&link, || Fault::Delay(WRITE_DELAY));
    for offset in 0..5 {
        let (slow_writer, mount) = (slow_writer.clone(), mount.clone());
        tokio::spawn(async move { while slow_writer.write_at(offset, create_data(2, 1)).await.is_ok() {} });
        tokio::spawn(async move {
            let level = PageLeaseLevel::WritablePages;
            while mount.lease.read_pages(&mount.file, level, offset, 1, || ()).await.is_ok() {}
        });
        sleep(WRITE_DELAY / 5).await;
    }
    let write = tokio::time::timeout(WRITE_DELAY + PROMPT_REPLY_TIME, writer.write_at(0, create_data(3, 10)));
    write.await.expect("the write is starved").unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_is_cut_off_after_its_recall_delays_a_fill_by_one_lease() {
    let cluster = Cluster::start().await;
    let (writer, link, mount) = start_writer_and_writable_mount(&cluster).await;
    intercept_recalled_writes(&link, || Fault::Delay(Duration::from_secs(60)));
    tokio::spawn(async move { writer.write_at(0, create_data(2, 10)).await });
    sleep(PROMPT_REPLY_TIME).await;
    let start_time = Instant::now();
    assert_eq!(mount.read_page(PageLeaseLevel::WritablePages).await, [(1, 10)]);
    assert!(start_time.elapsed() < PAGE_LEASE_DURATION, "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_write_that_is_cancelled_after_its_recall_delays_no_fill() {
    let cluster = Cluster::start().await;
    let (writer, link, mount) = start_writer_and_writable_mount(&cluster).await;
    intercept_recalled_writes(&link, || Fault::Delay(Duration::from_secs(60)));
    tokio::time::timeout(PROMPT_REPLY_TIME, writer.write_at(0, create_data(2, 10))).await.unwrap_err();
    let start_time = Instant::now();
    assert_eq!(mount.read_page(PageLeaseLevel::WritablePages).await, [(1, 10)]);
    assert!(start_time.elapsed() < PROMPT_REPLY_TIME, "{:?}", start_time.elapsed());
}

/// The recall waits for the mount's truncate, and that for the locked page.
#[tokio::test(start_paused = true)]
async fn a_fill_waits_for_no_write_whose_recall_is_blocked() {
    let cluster = Cluster::start().await;
    let (writer, _, mount) = start_writer_and_writable_mount(&cluster).await;
    *mount.content.lock() =
        Content { dirty_bytes: Some(create_data(3, 1)), is_truncating: true, ..Content::default() };
    let fill_page = async {
        sleep(PROMPT_REPLY_TIME / 5).await;
        mount.read_page(PageLeaseLevel::WritablePages).await;
        mount.content.lock().is_truncating = false;
    };
    let (duration, ()) = tokio::join!(measure_duration(writer.write_at(0, create_data(2, 10))), fill_page);
    assert!(duration < PROMPT_REPLY_TIME, "{duration:?}");
    assert_eq!(read_runs(&writer).await, [(2, 10)]);
}

#[tokio::test(start_paused = true)]
async fn a_primary_of_the_previous_release_serves_writable_pages() {
    let cluster = Cluster::start().await;
    let (_writer, _, mount) = start_writer_and_writable_mount(&cluster).await;
    mount.link.set_interceptor(|request| match request {
        Request::Storage(StorageRequest::CheckOverwrites(_)) => Fault::UnknownRequest,
        _ => Fault::None,
    });
    mount.content.lock().page = None;
    assert_eq!(mount.read_page(PageLeaseLevel::WritablePages).await, [(1, 10)]);
}
