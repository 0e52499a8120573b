//! A retried request takes effect once.

use stripefs_consensus::LeaderChange;
use stripefs_layout::ClientId;
use stripefs_protocol::AccessMode;
use stripefs_protocol::metadata::*;
use tokio::time::sleep;

use crate::fixture::*;

fn count_rows(fixture: &Fixture) -> usize {
    fixture.cluster.get_view().scan_range(&[0][..]..&[255][..], usize::MAX).unwrap().len()
}

#[tokio::test(start_paused = true)]
async fn a_create_that_commits_during_a_leader_change_returns_its_file_and_a_grant() {
    let fixture = Fixture::start();
    let open = Some((fixture.open_session(1).await, AccessMode::ReadWrite));
    let request = Create { open, ..fixture.build_create(ROOT, "file", NewFile::Regular { striping: None }) };
    fixture.cluster.set_commit_latency(SECOND / 10);
    let first_attempt = fixture.call(request.clone());
    sleep(SECOND / 20).await;
    fixture
        .cluster
        .set_leader(Some(1), LeaderChange { commit_pending_proposals: true, ..Default::default() });
    assert!(matches!(first_attempt.await, Err(MetadataError::NotLeader { .. })));

    let file = fixture.look_up_name(ROOT, "file").await.unwrap().file;
    let created = fixture.call(request).await.unwrap();
    assert_eq!((created.attributes.file, created.grant.unwrap().capability.file), (file, file));
}

#[tokio::test(start_paused = true)]
async fn a_delayed_duplicate_repeats_its_first_result() {
    let fixture = Fixture::start();
    let refused = fixture.build_unlink(ROOT, "file");
    assert_refused(fixture.call(refused.clone()).await, FileError::NotFound);
    fixture.create_file(ROOT, "file").await;
    assert_refused(fixture.call(refused).await, FileError::NotFound);

    let applied = fixture.build_unlink(ROOT, "file");
    fixture.call(applied.clone()).await.unwrap();
    let file = fixture.create_file(ROOT, "file").await;
    fixture.call(applied.clone()).await.unwrap();
    for _ in 0..101 {
        assert!(fixture.call(fixture.build_unlink(ROOT, "missing")).await.is_err());
    }
    assert!(fixture.call(applied).await.unwrap_err().to_string().contains("below its watermark"));
    assert_eq!(fixture.look_up_name(ROOT, "file").await.unwrap().file, file);
}

#[tokio::test(start_paused = true)]
async fn removal_of_an_expected_directory_fails_while_that_has_another_name() {
    let fixture = Fixture::start();
    let moved = fixture.create_directory(ROOT, "moved").await;
    let source = fixture.create_directory(ROOT, "source").await;
    let target = fixture.create_directory(ROOT, "target").await;
    let build_rename = || Rename {
        id: fixture.allocate_id(),
        user: build_user(0),
        old_parent: ROOT,
        old_name: build_name("source"),
        new_parent: ROOT,
        new_name: build_name("target"),
        mode: RenameMode::Replace,
    };
    assert_refused(fixture.call(ReplaceDirectory(build_rename(), moved)).await, FileError::StaleHandle);
    let refused =
        RemoveDirectory(Unlink { is_directory: true, ..fixture.build_unlink(ROOT, "target") }, moved);
    assert_refused(fixture.call(refused.clone()).await, FileError::StaleHandle);

    let removal = Unlink { is_directory: true, ..fixture.build_unlink(ROOT, "moved") };
    fixture.call(RemoveDirectory(removal, moved)).await.unwrap();
    assert_refused(fixture.call(refused).await, FileError::StaleHandle);
    assert_eq!(fixture.look_up_name(ROOT, "target").await.unwrap().file, target);
    fixture.call(ReplaceDirectory(build_rename(), moved)).await.unwrap();
    assert_eq!(fixture.look_up_name(ROOT, "target").await.unwrap().file, source);
}

#[tokio::test(start_paused = true)]
async fn replies_above_a_watermark_are_bounded() {
    let fixture = Fixture::start();
    let send_request = |number, watermark| {
        let id = RequestId { client: ClientId(2), number, watermark };
        fixture.call(Unlink { id, ..fixture.build_unlink(ROOT, "missing") })
    };
    assert_refused(send_request(0, 0).await, FileError::NotFound);
    let initial_row_count = count_rows(&fixture);
    for number in 2..4098 {
        assert_refused(send_request(number, 1).await, FileError::NotFound);
    }
    assert!(matches!(send_request(4098, 1).await, Err(MetadataError::Unavailable(_))));
    assert_refused(send_request(1, 1).await, FileError::NotFound);
    assert_refused(send_request(4098, 4098).await, FileError::NotFound);
    assert_eq!(count_rows(&fixture), initial_row_count);
}
