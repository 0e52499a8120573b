//! Drops the kernel's pages while no write-back can complete: without a running worker, and during a truncate.
//!
//! An invalidation then stops at the first dirty or locked page, and does not tell which that is. So each range that
//! stays blocked is divided, until every such page has a thread of its own. That thread keeps the page locked and
//! unmapped, so an access through a mapping waits.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::thread::{self, Scope, ScopedJoinHandle};
use std::time::Duration;

use stripefs_client::FileId;
use stripefs_handover::Observer;
use stripefs_layout::MAX_FILE_SIZE;

use crate::kernel_inode::PageState;

/// `FUSE_NOTIFY_INVAL_INODE`.
const INVALIDATION_CODE: i32 = 2;
/// The size of `fuse_out_header` and `fuse_notify_inval_inode_out`.
const MESSAGE_SIZE: u32 = 40;
/// At most 13 divisions lead from a whole file to one page, well within `PAGE_LEASE_MARGIN`.
const DIVISION_INTERVAL: Duration = Duration::from_millis(10);
const PART_COUNT: u64 = 16;
/// The threads that start with a [`FileQueue`]. They compete with those of the worker.
const MIN_QUEUE_THREAD_COUNT: usize = 64;
/// Bounds the threads for parts, so that the mount can still start processes.
const MAX_THREAD_COUNT: usize = 1024;

fn invalidate_range(device: BorrowedFd, file: FileId, range: Range<u64>) {
    // The request ID is 0.
    let fields = [0, file.0, range.start, range.end - range.start].map(u64::to_ne_bytes);
    let message =
        [&MESSAGE_SIZE.to_ne_bytes(), &INVALIDATION_CODE.to_ne_bytes(), fields.as_flattened()].concat();
    // It fails only if the kernel has no such inode, or the connection has ended.
    _ = rustix::io::write(device, &message);
}

/// Returns no part of a single page. The parts of a whole file grow geometrically, so a small file needs few divisions.
fn divide_blocked_range(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let (length, page_size) = (range.end - range.start, rustix::param::page_size() as u64);
    let get_part = move |start: u64| {
        let size = match length {
            MAX_FILE_SIZE => start * (PART_COUNT - 1),
            _ => (length / PART_COUNT).next_power_of_two(),
        };
        (start < range.end && length > page_size).then(|| start..range.end.min(start + size.max(page_size)))
    };
    std::iter::successors(get_part(range.start), move |part| get_part(part.end))
}

/// Files whose pages several threads drop in turn. Starting a thread takes longer than an invalidation.
struct FileQueue<'a> {
    files: &'a [FileId],
    next_index: AtomicUsize,
    is_finished: Vec<AtomicBool>,
}

impl<'a> FileQueue<'a> {
    fn new(files: &'a [FileId]) -> Self {
        let is_finished = files.iter().map(|_| AtomicBool::new(false)).collect();
        Self { files, next_index: AtomicUsize::new(0), is_finished }
    }

    /// Returns the files that block a thread, once each file has had one. Threads are added only while none advances, so
    /// a lack of CPU time does not start one for each file.
    fn invalidate_files<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        invalidate_file: impl Fn(FileId) + Copy + Send + 'scope,
    ) -> Vec<FileId> {
        let run_queue = move || {
            while let index = self.next_index.fetch_add(1, SeqCst)
                && index < self.files.len()
            {
                invalidate_file(self.files[index]);
                self.is_finished[index].store(true, SeqCst);
            }
        };
        let (mut thread_count, mut last_index) = (0, 0);
        while let index = self.next_index.load(SeqCst)
            && index < self.files.len()
        {
            if std::mem::replace(&mut last_index, index) == index {
                for _ in 0..thread_count
                    .clamp(MIN_QUEUE_THREAD_COUNT, MAX_THREAD_COUNT)
                    .min(self.files.len() - index)
                {
                    thread_count +=
                        usize::from(thread::Builder::new().spawn_scoped(scope, run_queue).is_ok());
                }
            }
            thread::sleep(DIVISION_INTERVAL);
        }
        let files = self.files.iter().zip(&self.is_finished);
        files.filter(|(_, is_finished)| !is_finished.load(SeqCst)).map(|(file, _)| *file).collect()
    }
}

/// Returns once all pages of `files` are dropped. It calls `on_division_end` once each remaining page has its thread.
pub(crate) fn invalidate_around_blocked_pages(
    device: BorrowedFd,
    files: &[FileId],
    on_division_end: impl FnOnce(),
) {
    let divide_range = |(file, range)| divide_blocked_range(range).map(move |part| (file, part));
    let file_queue = FileQueue::new(files);
    thread::scope(|scope| {
        let blocked_files =
            file_queue.invalidate_files(scope, move |file| invalidate_range(device, file, 0..MAX_FILE_SIZE));
        let mut queue = VecDeque::from_iter(
            blocked_files.into_iter().map(|file| (file, 0..MAX_FILE_SIZE)).flat_map(divide_range),
        );
        // Each has its range until that is divided.
        let mut threads: Vec<(ScopedJoinHandle<()>, Option<_>)> = Vec::new();
        while !queue.is_empty() {
            for (file, range) in
                Vec::from_iter(queue.drain(..queue.len().min(MAX_THREAD_COUNT - threads.len())))
            {
                let part = (file, range.clone());
                match thread::Builder::new()
                    .spawn_scoped(scope, move || invalidate_range(device, file, range))
                {
                    Ok(thread) => threads.push((thread, Some(part))),
                    Err(_) => queue.push_back(part),
                }
                // This frees the stacks of finished threads.
                threads.retain(|(thread, _)| !thread.is_finished());
            }
            thread::sleep(DIVISION_INTERVAL);
            threads.retain(|(thread, _)| !thread.is_finished());
            queue.extend(threads.iter_mut().filter_map(|(_, part)| part.take()).flat_map(divide_range));
        }
        on_division_end();
    });
}

pub(crate) fn list_cached_files(memory: &Observer) -> io::Result<Vec<FileId>> {
    let states = memory.read_values::<PageState>(PageState::MAX_ENCODED_LENGTH)?;
    Ok(Vec::from_iter(BTreeSet::from_iter(states.iter().filter_map(PageState::find_cached_file))))
}

/// Returns once the pages of each file in `memory` are dropped.
pub fn drop_abandoned_pages(memory: &Observer, device: BorrowedFd) -> io::Result<()> {
    invalidate_around_blocked_pages(device, &list_cached_files(memory)?, || {});
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::{Mutex, RwLock};

    use super::*;

    #[test]
    fn many_files_share_threads_and_blocked_ones_delay_no_other() {
        let files = Vec::from_iter((0..20_000).map(FileId));
        let (queue, page_lock, thread_ids) =
            (FileQueue::new(&files), RwLock::new(()), Mutex::new(Vec::new()));
        let is_blocked = |file: &FileId| file.0.is_multiple_of(100);
        let invalidate_file = |file| {
            thread_ids.lock().unwrap().push(thread::current().id());
            drop(is_blocked(&file).then(|| page_lock.read()));
        };
        let blocked_files = thread::scope(|scope| {
            let _guard = page_lock.write();
            queue.invalidate_files(scope, invalidate_file)
        });
        assert_eq!(blocked_files.into_iter().filter(is_blocked).count(), 200);
        let thread_ids = thread_ids.into_inner().unwrap();
        assert_eq!(thread_ids.len(), files.len());
        assert!(std::collections::HashSet::<_>::from_iter(thread_ids).len() < files.len() / 4);
    }

    #[test]
    fn number_of_divisions_grows_with_the_offset_of_the_blocked_page() {
        let page_size = rustix::param::page_size() as u64;
        for (offset, max_division_count) in [(0, 1), (100 * page_size, 3), (MAX_FILE_SIZE - page_size, 13)] {
            let find_part =
                |range: &Range<u64>| divide_blocked_range(range.clone()).find(|part| part.contains(&offset));
            let ranges = Vec::from_iter(std::iter::successors(Some(0..MAX_FILE_SIZE), find_part).skip(1));
            assert_eq!(ranges.last(), Some(&(offset..offset + page_size)));
            assert!(ranges.len() <= max_division_count, "offset={offset}: {ranges:?}");
        }
    }
}
