//! Finds the parts of a read's buffer that are shared mappings of a mount's files.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use stripefs_layout::intersect_ranges;

use super::buffers::{Buffer, read_vector};
use super::system_call::SystemCall;
use super::{Device, Thread, Transfer, get_identity, run_blocking};

/// Bounds the cache's size, and the time in which a thread ID must not be reused.
const CACHE_LIFETIME: Duration = Duration::from_millis(100);

/// A thread that keeps running has submitted an asynchronous read. The wait continues for one that gets no processor.
const CALL_TIMEOUT: Duration = Duration::from_millis(1);

/// The shared mappings of threads. Each `mmap` drops its file's pages, so they stay complete until a page is filled.
struct MappingCache {
    fill_number: u64,
    creation_time: Instant,
    mappings: BTreeMap<u32, Vec<Range<u64>>>,
}

static MAPPING_CACHE: Mutex<Option<MappingCache>> = Mutex::new(None);

fn access_cache<T>(fill_number: u64, access: impl FnOnce(&mut BTreeMap<u32, Vec<Range<u64>>>) -> T) -> T {
    let mut cache = MAPPING_CACHE.lock();
    cache.take_if(|cache| cache.fill_number != fill_number || cache.creation_time.elapsed() > CACHE_LIFETIME);
    let create_cache =
        || MappingCache { fill_number, creation_time: Instant::now(), mappings: BTreeMap::new() };
    access(&mut cache.get_or_insert_with(create_cache).mappings)
}

/// The arguments of a synchronous read.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct ReadArguments {
    /// The array of buffers, if `is_vectored`.
    buffer: Buffer,
    is_vectored: bool,
    /// `None` stands for the file position, which changes only when the call returns.
    offset: Option<u64>,
}

impl ReadArguments {
    /// Returns `None` unless the call `number` has the mount's own ABI.
    pub(super) fn decode_call(
        number: libc::c_long,
        [_, address, length, offset, ..]: [u64; 6],
    ) -> Option<Self> {
        let (is_vectored, has_offset) = match number {
            libc::SYS_read => (false, false),
            libc::SYS_pread64 => (false, true),
            libc::SYS_readv => (true, false),
            libc::SYS_preadv | libc::SYS_preadv2 => (true, offset != u64::MAX),
            _ => return None,
        };
        Some(Self { buffer: Buffer { address, length }, is_vectored, offset: has_offset.then_some(offset) })
    }
}

/// Returns the addresses of a line of `/proc/PID/maps`, and its device if the mapping is shared.
fn parse_mapping(line: &[u8]) -> Option<(Range<u64>, Option<Device>)> {
    let mut fields = line.split(|byte| *byte == b' ').map(|field| str::from_utf8(field).ok());
    let parse_pair = |field: &str, separator| {
        let (first, second) = field.split_once::<char>(separator)?;
        u64::from_str_radix(first, 16).ok().zip(u64::from_str_radix(second, 16).ok())
    };
    let (start, end) = parse_pair(fields.next()??, '-')?;
    let is_shared = fields.next()??.ends_with('s');
    let (major, minor) = parse_pair(fields.nth(1)??, ':')?;
    Some((start..end, is_shared.then_some((major as u32, minor as u32))))
}

impl Thread {
    /// Returns the address of each part of the reply to `transfer` that goes to a shared mapping of a file on `device`,
    /// with its indices in that reply. Returns `None` unless the thread is in a synchronous read of the file.
    /// `fill_number` changes with each page read of a writable mapping.
    pub(crate) async fn list_mapped_buffers(
        self,
        device: Device,
        transfer: Transfer,
        fill_number: u64,
    ) -> Option<Vec<(u64, Range<usize>)>> {
        let mappings = match access_cache(fill_number, |cache| cache.get(&self.0).cloned()) {
            Some(mappings) => mappings,
            None => {
                let mappings = run_blocking(move || self.list_shared_mappings(device)).await?;
                access_cache(fill_number, |cache| cache.insert(self.0, mappings.clone()));
                mappings
            }
        };
        if mappings.is_empty() {
            return Some(Vec::new());
        }
        let SystemCall::Read { descriptor, arguments, .. } = SystemCall::read(self, CALL_TIMEOUT).await?
        else {
            return None;
        };
        let ReadArguments { buffer, is_vectored, offset } = arguments?;
        let addresses = buffer.address..buffer.address.saturating_add(buffer.length);
        let is_outside = |mapping: &Range<u64>| intersect_ranges(mapping, &addresses).is_empty();
        if !is_vectored && mappings.iter().all(is_outside) {
            return Some(Vec::new());
        }
        run_blocking(move || {
            let buffers =
                if is_vectored { read_vector(self, buffer, libc::UIO_MAXIOV as u64)? } else { vec![buffer] };
            if get_identity(&self.find_path(&format!("fd/{descriptor}"))?).ok()? != (device, transfer.file) {
                return None;
            }
            let reply_range = transfer.offset..transfer.offset + transfer.length;
            let (mut offset, mut parts) = (offset.or_else(|| self.find_position(descriptor))?, Vec::new());
            for Buffer { address, length } in buffers {
                let range = intersect_ranges(&(offset..offset.checked_add(length)?), &reply_range);
                if !range.is_empty() {
                    let addresses = address.checked_add(range.start - offset)?
                        ..address.checked_add(range.end - offset)?;
                    let to_index =
                        |address| (range.start - transfer.offset + (address - addresses.start)) as usize;
                    let overlaps = mappings.iter().map(|mapping| intersect_ranges(mapping, &addresses));
                    parts.extend(
                        overlaps
                            .filter(|part| !part.is_empty())
                            .map(|part| (part.start, to_index(part.start)..to_index(part.end))),
                    );
                }
                offset += length;
            }
            Some(parts)
        })
        .await
    }

    /// Returns the shared mappings of files on `device`. It blocks.
    fn list_shared_mappings(self, device: Device) -> Option<Vec<Range<u64>>> {
        let text = std::fs::read(self.find_path("maps")?).ok()?;
        let mappings = text.split(|byte| *byte == b'\n').filter_map(parse_mapping);
        Some(mappings.filter_map(|(range, other)| (other == Some(device)).then_some(range)).collect())
    }
}
