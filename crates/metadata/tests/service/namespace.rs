//! Namespace behaviour that the comparison with Linux does not reach.

use std::collections::BTreeSet;

use bytes::Bytes;
use stripefs_layout::{FileId, MAX_FILE_SIZE, MIB, StripeCount, Striping, Timestamp};
use stripefs_protocol::metadata::*;
use tokio::time::sleep;

use crate::fixture::*;

#[tokio::test(start_paused = true)]
async fn a_listing_returns_each_remaining_entry_once_while_the_directory_changes() {
    let fixture = Fixture::start();
    let mut expected = BTreeSet::new();
    for index in 0..500 {
        expected.insert(fixture.create_file(ROOT, &format!("old{index}")).await);
    }
    let (mut after, mut listed) = (0, Vec::new());
    loop {
        let user = build_user(1);
        let request = ReadDirectory {
            user,
            directory: ROOT,
            after,
            max_entry_count: 7,
            includes_attributes: false,
            permit: None,
        };
        let page = fixture.call(request).await.unwrap();
        assert!(page.entries.len() == 7 || page.is_last);
        for entry in page.entries {
            assert!(entry.cookie > after.max(2) && entry.cookie < 1 << 63);
            after = entry.cookie;
            listed.push(entry.file);
            // Recreating the listed name must not make it appear again.
            let name = str::from_utf8(&entry.name.0).unwrap();
            fixture.unlink_file(ROOT, name).await;
            fixture.create_file(ROOT, name).await;
        }
        if page.is_last {
            break;
        }
    }
    listed.sort();
    assert_eq!(listed, Vec::from_iter(expected));
}

#[tokio::test(start_paused = true)]
async fn names_are_validated_and_need_not_be_utf8() {
    let fixture = Fixture::start();
    let create_name = |name: &[u8]| {
        fixture.call(Create { name: name.into(), ..fixture.build_create(ROOT, "", NewFile::Directory) })
    };
    assert_refused(create_name(b"").await, FileError::NotFound);
    assert_refused(create_name(b"a/b").await, FileError::InvalidArgument);
    assert_refused(create_name(b"a\0").await, FileError::InvalidArgument);
    assert_refused(create_name(b"..").await, FileError::AlreadyExists);
    assert_refused(create_name(&[b'x'; 256]).await, FileError::NameTooLong);
    let outer = create_name(&[0xff; 255]).await.unwrap().attributes.file;
    let inner = fixture.create_directory(outer, "inner").await;
    assert_eq!(fixture.look_up_name(inner, "..").await.unwrap().file, outer);
    assert_eq!(fixture.look_up_name(ROOT, "..").await.unwrap().file, ROOT);
    let expected = Bytes::from([b"/", &[0xff; 255][..], b"/inner"].concat());
    assert_eq!(fixture.call(GetPaths { files: vec![inner] }).await.unwrap(), [Some(expected)]);
}

#[tokio::test(start_paused = true)]
async fn a_path_is_found_through_any_remaining_hard_link() {
    let fixture = Fixture::start();
    let directory = fixture.create_directory(ROOT, "directory").await;
    let file = fixture.create_file(ROOT, "first").await;
    fixture.link_file(file, ROOT, "second").await.unwrap();
    assert_eq!(fixture.link_file(file, directory, "third").await.unwrap().link_count, 3);
    fixture.unlink_file(ROOT, "first").await;
    fixture.unlink_file(ROOT, "second").await;
    let paths = fixture.call(GetPaths { files: vec![file, ROOT, FileId(99)] }).await.unwrap();
    assert_eq!(paths, [Some("/directory/third".into()), Some("/".into()), None]);
    fixture.unlink_file(directory, "third").await;
    assert_eq!(fixture.call(GetPaths { files: vec![file] }).await.unwrap(), [None]);
    assert_refused(fixture.link_file(file, ROOT, "revived").await, FileError::NotFound);
    sleep(SECOND).await;
    assert_eq!(fixture.call(GetCapacity).await.unwrap().file_count, 2);
}

#[tokio::test(start_paused = true)]
async fn changes_update_only_the_times_that_posix_names() {
    let (fixture, root) = (Fixture::start(), build_user(0));
    let file = fixture.create_file(ROOT, "file").await;
    let get_seconds = async |file| {
        let Attributes { access_time, modification_time, change_time, .. } =
            fixture.get_attributes(file).await.unwrap();
        [access_time, modification_time, change_time].map(|time| time.seconds)
    };
    sleep(SECOND).await;
    fixture.link_file(file, ROOT, "link").await.unwrap();
    assert_eq!([get_seconds(file).await, get_seconds(ROOT).await], [[0, 0, 1], [0, 1, 1]]);
    sleep(SECOND).await;
    let future_time = Timestamp { seconds: 1 << 33, nanoseconds: 123_456_789 };
    let changes =
        AttributeChanges { modification_time: Some(TimeChange::At(future_time)), ..Default::default() };
    assert_eq!(fixture.set_attributes(&root, file, changes).await.unwrap().modification_time, future_time);
    assert_eq!(get_seconds(file).await, [0, 1 << 33, 2]);
    sleep(SECOND).await;
    let build_truncate = |size| AttributeChanges { size: Some(size), ..Default::default() };
    assert_eq!(fixture.set_attributes(&root, file, build_truncate(5)).await.unwrap().size, 5);
    sleep(SECOND).await;
    assert!(fixture.set_attributes(&build_user(7), file, build_truncate(0)).await.is_err());
    assert_refused(
        fixture.set_attributes(&root, file, build_truncate(MAX_FILE_SIZE + 1)).await,
        FileError::FileTooLarge,
    );
    assert_eq!(get_seconds(file).await, [0, 3, 3]);
}

#[tokio::test(start_paused = true)]
async fn extended_attributes_follow_namespace_rules_and_limits() {
    use ExtendedAttributeChange::{Create, Remove, Replace, Set};
    let fixture = Fixture::start();
    let file = fixture.create_file(ROOT, "file").await;
    let change_attribute = |uid, name: &str, change| {
        let (id, user, name) = (fixture.allocate_id(), build_user(uid), build_name(name));
        fixture.call(SetExtendedAttribute { id, user, file, name, change })
    };
    let get_attribute = |uid, name| {
        fixture.call(GetExtendedAttribute { user: build_user(uid), file, name: build_name(name) })
    };
    for name in ["user.a", "trusted.a", "security.capability"] {
        assert_refused(change_attribute(0, name, Replace("x".into())).await, FileError::NoAttribute);
        change_attribute(0, name, Create("value".into())).await.unwrap();
        assert_refused(change_attribute(0, name, Create("x".into())).await, FileError::AlreadyExists);
        assert_eq!(get_attribute(0, name).await.unwrap(), "value");
    }
    assert_refused(change_attribute(5, "user.a", Remove).await, FileError::AccessDenied);
    assert_refused(change_attribute(5, "security.capability", Remove).await, FileError::NotPermitted);
    assert_refused(get_attribute(5, "trusted.a").await, FileError::NoAttribute);
    assert_refused(get_attribute(0, "system.nfs4_acl").await, FileError::Unsupported);

    let changes = AttributeChanges { uid: Some(5), ..Default::default() };
    fixture.set_attributes(&build_user(0), file, changes).await.unwrap();
    let names = fixture.call(ListExtendedAttributes { user: build_user(5), file }).await.unwrap();
    assert_eq!(names, [build_name("user.a")]);

    let build_value = |size| Set(vec![7; size].into());
    assert_refused(change_attribute(5, "user.b", build_value(65_537)).await, FileError::AttributeTooLarge);
    change_attribute(5, "user.b", build_value(65_536)).await.unwrap();
    assert_refused(change_attribute(5, "user.a", build_value(65_536)).await, FileError::NoSpace);
    assert_eq!(get_attribute(5, "user.a").await.unwrap(), "value");
    change_attribute(5, "user.b", Remove).await.unwrap();
    change_attribute(5, "user.a", build_value(65_536)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn new_files_inherit_the_striping_that_the_owner_set() {
    let fixture = Fixture::start();
    let expected = Striping::new(MIB, StripeCount::AtMost(3));
    let set_striping = |uid| {
        let (id, user) = (fixture.allocate_id(), build_user(uid));
        fixture.call(SetStriping { id, user, file: ROOT, striping: Some(expected.clone()) })
    };
    assert_refused(set_striping(5).await, FileError::NotPermitted);
    set_striping(0).await.unwrap();
    let directory = fixture.create_directory(ROOT, "directory").await;
    let report = fixture.call(GetStriping { file: directory }).await.unwrap();
    assert_eq!(report, StripingReport::Directory { striping: expected.clone(), is_set: true });
    let file = fixture.create_file(directory, "file").await;
    let report = fixture.call(GetStriping { file }).await.unwrap();
    assert!(matches!(report, StripingReport::File { striping, .. } if striping == expected));
}

#[tokio::test(start_paused = true)]
async fn a_reply_with_deep_paths_has_a_bounded_size() {
    let fixture = Fixture::start();
    let mut directory = ROOT;
    for _ in 0..40 {
        directory = fixture.create_directory(directory, &"d".repeat(255)).await;
    }
    let file = fixture.create_file(directory, "file").await;
    let paths = fixture.call(GetPaths { files: vec![file; 2048] }).await.unwrap();
    assert!(stripefs_protocol::Frame::encode(&paths).get_size() < stripefs_rpc::MAX_HEADER_SIZE);
    let path = paths[0].as_ref().unwrap();
    assert!(path.starts_with(b".../d") && path.ends_with(b"d/file"));
    let error = fixture.call(GetPaths { files: vec![file; 2049] }).await.unwrap_err();
    assert!(error.to_string().contains("file count 2049 exceeds the limit"), "{error}");
}
