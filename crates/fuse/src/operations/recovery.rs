//! Rebuilds the handles of the previous worker.

use std::sync::atomic::Ordering;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use stripefs_client::File;
use stripefs_handover::{Persistent, RecordKind, Store, StoreError};

use super::FileSystem;
use super::directory::DirectoryRecord;
use crate::handles::FileRecord;
use crate::kernel_inode::{AppendRecord, ReplyRecord, restore_pages};
use crate::ring_position::PositionRecord;

/// The latest worker that has maintained the records of replies and of exposed bytes.
#[derive(Serialize, Deserialize)]
struct LastWorker {
    /// The number of workers before it.
    index: u64,
}

impl Persistent for LastWorker {
    const KIND: RecordKind = RecordKind::LastWorker;
}

/// Returns false if a worker of 0.5.0 has run since, which neither updates nor deletes those records.
fn are_records_maintained(store: &Store) -> Result<bool, StoreError> {
    let index = store.get_header().worker_count.load(Ordering::SeqCst);
    Ok(store.take_records::<LastWorker>()?.iter().any(|(_, worker)| worker.index + 1 >= index))
}

impl FileSystem {
    /// Follows the deletion of the outdated records, which a successor would otherwise trust.
    pub(crate) fn record_worker(&self) {
        let index = self.store.get_header().worker_count.load(Ordering::SeqCst) - 1;
        std::mem::forget(self.store.insert(&LastWorker { index }));
    }

    /// Must precede the first request.
    pub(crate) fn restore_handles(&self) -> Result<(), StoreError> {
        let is_maintained = are_records_maintained(&self.store)?;
        let file_records = self.store.take_records::<FileRecord>()?;
        let directory_records = self.store.take_records::<DirectoryRecord>()?;
        let files = self.client.recover_state(&self.store)?.into_iter();
        let mut files: FxHashMap<_, _> =
            files.filter_map(|file| Some((file.get_handle_number().ok()?, file))).collect();
        self.store.get_header().readable_handle_count.store(0, Ordering::SeqCst);
        let page_leases = self.client.recover_page_leases(files.values().map(File::get_id));
        let mut inodes = FxHashMap::default();
        for file in files.values().map(File::get_id) {
            inodes.entry(file).or_insert_with(|| self.acquire_inode(file));
        }
        restore_pages(&self.store, &inodes, is_maintained)?;
        let file_handles = FxHashMap::from_iter(files.values().map(|file| (file.get_id(), file)));
        file_handles.into_iter().for_each(|(id, file)| inodes[&id].resume_recalls(file));
        for (record, value) in self.store.take_records::<AppendRecord>()? {
            if let Some(inode) = inodes.get(&value.file) {
                inode.restore_append_offsets(record, value);
            }
        }
        let mut answered_files = Vec::new();
        for (record, value) in self.store.take_records::<ReplyRecord>()?.into_iter().filter(|_| is_maintained)
        {
            let inode = self.acquire_inode(value.file);
            inode.restore_reply(record, value);
            self.inodes.lock().retain_inode(inode);
            answered_files.push(value.file);
        }
        inodes.values().for_each(|inode| inode.reset_kernel_cache());
        for (record, value) in file_records {
            if let Some(file) = files.remove(&value.client_handle) {
                self.register_file(file, record, &value, true);
            }
        }
        for (record, value) in self.store.take_records::<PositionRecord>()? {
            if let Ok(open_file) = self.files.get(fuser::FileHandle(value.handle)) {
                open_file.position.restore_state(record, value);
            }
        }
        inodes.values().for_each(|inode| inode.resume_pages());
        // The predecessor may have read their `FORGET`.
        answered_files.into_iter().for_each(|file| self.inodes.lock().release_inode(file));
        files.into_values().for_each(|file| self.close_orphaned_file(file));
        for (file, leases) in page_leases {
            let inode = self.acquire_inode(file);
            tokio::spawn(async move {
                inode.clone().run_queued_update().await;
                inode.answer_recovered_leases().await;
                drop(leases);
            });
        }
        for (record, value) in directory_records {
            self.insert_directory(record, value);
        }
        self.recent_lookups.lock().restore_records()?;
        self.restore_deferred_refusals()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kernel_inode::{DeferredFailure, DeferredPage, ExposedBytes, PageCopy, PageState};

    #[test]
    fn records_are_discarded_if_a_worker_has_not_maintained_them() {
        use std::os::fd::AsFd;

        use stripefs_handover::SharedMemory;
        for (worker_count, is_maintained) in [(1, true), (2, false)] {
            let memory = SharedMemory::create().unwrap();
            let open_memory = || SharedMemory::open(memory.as_fd().try_clone_to_owned().unwrap()).unwrap();
            let old_store = Store::recover(open_memory()).unwrap();
            std::mem::forget(old_store.insert(&LastWorker { index: 0 }));
            memory.get_header().worker_count.store(worker_count, Ordering::SeqCst);
            let store = Store::recover(open_memory()).unwrap();
            assert_eq!(are_records_maintained(&store).unwrap(), is_maintained);
        }
    }

    #[test]
    fn records_keep_their_encoding() {
        stripefs_schema::Schema::default()
            .add_root::<FileRecord>("OpenFile")
            .add_root::<DirectoryRecord>("OpenDirectory")
            .add_root::<PageCopy>("PageCopy")
            .add_root::<DeferredPage>("DeferredPage")
            .add_root::<DeferredFailure>("DeferredFailure")
            .add_root::<PageState>("PageState")
            .add_root::<crate::lock_waits::LockWait>("LockWait")
            .add_root::<AppendRecord>("AppendOffsets")
            .add_root::<PositionRecord>("RingPosition")
            .add_root::<super::super::RequestRecord>("UnfinishedRequest")
            .add_root::<super::super::refused_lookups::DeferredRefusal>("DeferredRefusal")
            .add_root::<ReplyRecord>("UnappliedReply")
            .add_root::<ExposedBytes>("ExposedBytes")
            .add_root::<super::super::recent_lookups::ThreadLookups>("ThreadLookups")
            .add_root::<LastWorker>("LastWorker")
            .add_root::<crate::kernel_inode::RefreshCall>("RefreshCall")
            .assert_matches_file(concat!(env!("CARGO_MANIFEST_DIR"), "/handover.schema"));
    }
}
