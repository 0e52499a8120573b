//! The servers of the groups of several files.

use std::collections::BTreeSet;

use futures::future::join_all;

use super::*;

#[tokio::test(start_paused = true)]
async fn files_that_are_written_at_the_same_time_share_no_target() {
    let CodedFile { cluster: _cluster, client, .. } = CodedFile::start(24, 1).await;
    let write_file = async |name: u32| {
        let coding = Coding::Fixed(Geometry { data_count: 4, parity_count: 1 });
        let striping = Some(Striping { coding, ..Striping::new(UNIT, StripeCount::AtMost(3)) });
        let options = OpenOptions { striping, ..OpenOptions::for_creating(0o644) };
        let handle = client.open_path(ROOT, format!("/{name}"), &options).await.unwrap();
        handle.write_at(0, create_pattern(0, UNIT)).await.unwrap();
        let (file, mode) = (handle.get_id(), AccessMode::Read);
        let call = GetLayout { session: None, file, mode, write_range: None, failures: Vec::new() };
        let groups = client.get_administration().call(call).await.unwrap().groups;
        let shards = groups.iter().flat_map(|group| &group.shards);
        (handle, BTreeSet::from_iter(shards.map(|route| route.location.target)))
    };
    let mut files = join_all((0..4).map(write_file)).await;
    assert_eq!(BTreeSet::from_iter(files.iter().flat_map(|(_, targets)| targets)).len(), 24);

    let (closed_file, idle_targets) = files.swap_remove(0);
    drop(closed_file);
    sleep_seconds(10).await;
    assert_eq!(write_file(4).await.1, idle_targets);
}

#[tokio::test(start_paused = true)]
async fn a_write_to_an_existing_object_does_not_wait_for_groups_in_a_metadata_outage() {
    let setup = CodedFile::start(6, 1).await;
    setup.file.write_at(0, create_data(1, 1)).await.unwrap();
    setup.link.set_interceptor(|request| match request {
        Request::Metadata(_) => Fault::Refuse,
        Request::Storage(_) => Fault::None,
    });
    let start_time = tokio::time::Instant::now();
    for index in 0..8 {
        setup.file.write_at(index * UNIT, create_data(2, UNIT)).await.unwrap();
    }
    assert!(start_time.elapsed().as_secs() < 4);
    sleep_seconds(10).await;
    setup.link.clear_interceptor();
    sleep_seconds(2).await;
    setup.assert_content(&create_data(2, 8 * UNIT)).await;
    setup.write_units(1, 8).await;
}
