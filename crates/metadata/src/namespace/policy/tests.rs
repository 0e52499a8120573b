use std::time::Duration;

use stripefs_consensus::MemoryView;
use stripefs_layout::{BootTime, ClusterVersion};
use stripefs_protocol::CapabilityKey;

use super::*;
use crate::state::{Change, Command};
use crate::{MetadataStateMachine, RootDirectory};

fn build_time(seconds: u64) -> Timestamp {
    Timestamp::default() + Duration::from_secs(seconds)
}

fn apply_change(view: &mut MemoryView, seconds: u64, change: Change) {
    let command = Command { term: 1, time: build_time(seconds), change };
    view.apply_command(
        &MetadataStateMachine,
        &command.encode_command(ClusterVersion::CURRENT, BootTime(seconds * 1_000_000_000)).unwrap(),
    )
    .unwrap();
}

#[test]
fn a_step_back_of_the_clock_during_a_purge_selects_no_recent_file() {
    let (mut view, name) = (MemoryView::default(), Name::from(&b"file"[..]));
    let build_id = |number| RequestId { client: ClientId(1), number, watermark: 0 };
    let begin_term = Change::BeginTerm { root: RootDirectory::default(), new_key: CapabilityKey([1; 32]) };
    apply_change(&mut view, 0, begin_term);
    let rule = PolicyRule {
        directory: FileId::ROOT,
        action: PolicyAction::Purge,
        age_seconds: 4,
        interval_seconds: 1,
        uid: None,
        size: None,
        name_pattern: None,
        pool: None,
    };
    let request = AddPolicy { id: build_id(0), name: "purge".into(), rule };
    apply_change(&mut view, 0, Change::AddPolicy(Box::new(request)));
    let request = Create {
        id: build_id(1),
        user: ROOT_USER.clone(),
        parent: FileId::ROOT,
        name: name.clone(),
        mode: 0o644.into(),
        new_file: NewFile::Regular { striping: None },
        open: None,
    };
    apply_change(&mut view, 10, Change::Create(request));
    let file = find_entry(&view, FileId::ROOT, &name).unwrap().unwrap().file;

    let identity =
        RunIdentity { name: "purge".into(), creation_time: build_time(0), start_time: build_time(70) };
    for (seconds, is_purge_expected) in [(11, false), (70, true)] {
        let batch = vec![(FileId::ROOT, name.clone(), file)];
        apply_change(&mut view, seconds, Change::PurgeFiles(identity.clone(), batch));
        let is_purged = find_entry(&view, FileId::ROOT, &name).unwrap().is_none();
        assert_eq!(is_purged, is_purge_expected, "at {seconds} s");
    }
}
