//! The width of a file with the default striping follows its writers.

use stripefs_client::*;
use stripefs_metadata::MetadataOptions;

use super::{CodedFile, FRAGMENT_LENGTH, create_pattern};
use crate::fixture::*;

async fn create_file(server_count: u8, inline_length: u64) -> CodedFile {
    let mut options = MetadataOptions::default();
    let coding = &mut options.controller.coding;
    (coding.min_fragment_length, coding.inline_length) = (FRAGMENT_LENGTH as u32, inline_length);
    let width = &mut coding.width;
    (width.stripe_size, width.stripe_count, width.object_length, width.narrow_length) =
        (UNIT, 8, 3 * UNIT, 16 * UNIT);
    let components = width.list_default_components();
    let cluster = Cluster::start_sized(server_count, options, |_, _| {}).await;
    let (client, link) = cluster.start_client(WaitPolicy::Timeout);
    let striping = Some(Striping { components, ..Striping::default() });
    let options = OpenOptions { striping, ..OpenOptions::for_creating(0o644) };
    let file = client.open_path(ROOT, "/file", &options).await.unwrap().into();
    CodedFile { cluster, client, link, file }
}

/// Returns the object count and the group count after the write.
async fn append_units(setup: &CodedFile, content: &mut Vec<u8>, unit_count: u64) -> (usize, usize) {
    let data = create_pattern(content.len() as u64, unit_count * UNIT);
    setup.file.write_at(content.len() as u64, data.clone()).await.unwrap();
    content.extend(data);
    let grant = setup.get_grant().await;
    (grant.routes.len(), grant.groups.len())
}

#[tokio::test(start_paused = true)]
async fn a_file_with_one_writer_stays_narrow_until_it_is_large() {
    let (setup, mut content) = (create_file(8, 0).await, Vec::new());
    assert_eq!(append_units(&setup, &mut content, 4).await, (1, 1));
    assert_eq!(append_units(&setup, &mut content, 12).await, (2, 1));
    assert_eq!(append_units(&setup, &mut content, 1).await, (10, 4));
    setup.assert_content(&content).await;
}

#[tokio::test(start_paused = true)]
async fn a_small_file_gets_a_group_only_with_its_second_large_write() {
    let (setup, mut content) = (create_file(8, 4 * UNIT).await, Vec::new());
    assert_eq!(append_units(&setup, &mut content, 2).await, (1, 0));
    assert_eq!(append_units(&setup, &mut content, 1).await, (1, 1));
    setup.assert_content(&content).await;
}

#[tokio::test(start_paused = true)]
async fn ranks_on_one_mount_widen_a_file_after_its_header() {
    let (setup, mut content) = (create_file(60, 0).await, b"header".to_vec());
    setup.file.write_at(0, Bytes::from(content.clone())).await.unwrap();
    let mut handles = Vec::new();
    for (rank_count, expected_group_count) in [(2, 1), (64, 5)] {
        while handles.len() + 1 < rank_count {
            handles.push(setup.client.open_file(ROOT, setup.file.get_id(), 6).await.unwrap());
        }
        assert_eq!(append_units(&setup, &mut content, 2).await, (9, expected_group_count));
    }
    setup.assert_content(&content).await;
}
