//! Finds the parts of a read's buffer that are shared mappings of a mount's files.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::ops::Range;

use stripefs_layout::intersect_ranges;

use super::buffers::{Buffer, read_vector};
use super::system_call::SystemCall;
use super::{Device, SLEEP_TIMEOUT, Thread, Transfer, get_identity, run_blocking};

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

/// Returns the addresses of a line of `/proc/PID/maps`, and its device if the mapping is shared and writable.
fn parse_mapping(line: &[u8]) -> Option<(Range<u64>, Option<Device>)> {
    let mut fields = line.split(|byte| *byte == b' ').map(|field| str::from_utf8(field).ok());
    let parse_pair = |field: &str, separator| {
        let (first, second) = field.split_once::<char>(separator)?;
        u64::from_str_radix(first, 16).ok().zip(u64::from_str_radix(second, 16).ok())
    };
    let (start, end) = parse_pair(fields.next()??, '-')?;
    let is_shared_writable = matches!(fields.next()??.as_bytes(), [_, b'w', _, b's']);
    let (major, minor) = parse_pair(fields.nth(1)??, ':')?;
    Some((start..end, is_shared_writable.then_some((major as u32, minor as u32))))
}

impl Thread {
    /// Returns the address of each part of the reply to `transfer` that goes to a shared mapping of a file on `device`,
    /// with its indices in that reply. Returns `None` unless the thread is in a synchronous read of the file.
    pub(crate) async fn list_mapped_buffers(
        self,
        device: Device,
        transfer: Transfer,
    ) -> Option<Vec<(u64, Range<usize>)>> {
        let SystemCall::Read { descriptor, arguments, .. } = SystemCall::read(self, SLEEP_TIMEOUT).await?
        else {
            return None;
        };
        let ReadArguments { buffer, is_vectored, offset } = arguments?;
        run_blocking(move || {
            let buffers =
                if is_vectored { read_vector(self, buffer, libc::UIO_MAXIOV as u64)? } else { vec![buffer] };
            let end = buffers.iter().map(|buffer| buffer.address.saturating_add(buffer.length)).max()?;
            let mappings = self.list_shared_mappings(device, end)?;
            if mappings.is_empty()
                || get_identity(&self.find_path(&format!("fd/{descriptor}"))?).ok()?
                    != (device, transfer.file)
            {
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

    /// Returns the shared, writable mappings of files on `device` that start below `end_address`. It blocks.
    fn list_shared_mappings(self, device: Device, end_address: u64) -> Option<Vec<Range<u64>>> {
        let lines = BufReader::new(File::open(self.find_path("maps")?).ok()?).split(b'\n');
        let mappings = lines
            .map_while(|line| parse_mapping(&line.ok()?))
            .take_while(|(range, _)| range.start < end_address);
        Some(
            mappings
                .filter(|(_, mapped_device)| *mapped_device == Some(device))
                .map(|(range, _)| range)
                .collect(),
        )
    }
}
