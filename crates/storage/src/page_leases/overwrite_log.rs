//! The writes and punches that a replica has confirmed as the primary. A late write-back must not replace them, and a
//! comparison of bytes misses those that have left the content as it was.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use stripefs_layout::{BootTime, ClientId, intersect_ranges};
use stripefs_protocol::page_lease::{ListOverwrites, Overwrite};

const MAX_ENTRY_COUNT: usize = 1024;
/// How long an idle replica stays in memory for a holder that has not acknowledged a recall.
const RETENTION_DURATION: Duration = Duration::from_secs(3600);

struct Entry {
    client: ClientId,
    range: Range<u64>,
    time: BootTime,
    has_unacknowledged_recall: bool,
}

#[derive(Default)]
pub(crate) struct OverwriteLog {
    entries: VecDeque<Entry>,
    retention_end: BootTime,
}

impl OverwriteLog {
    pub fn record_overwrite(
        &mut self,
        client: ClientId,
        range: Range<u64>,
        has_unacknowledged_recall: bool,
        now: BootTime,
    ) {
        if self.entries.len() == MAX_ENTRY_COUNT {
            self.entries.pop_front();
        }
        self.entries.push_back(Entry { client, range, time: now, has_unacknowledged_recall });
        if has_unacknowledged_recall {
            self.retention_end = now + RETENTION_DURATION;
        }
    }

    pub fn can_unload(&self, now: BootTime) -> bool {
        self.retention_end <= now
    }

    pub fn list_overwrites(&self, call: &ListOverwrites, now: BootTime) -> Vec<Overwrite> {
        let convert_entry = |entry: &Entry| Overwrite {
            range: intersect_ranges(&entry.range, &call.range),
            age: now - entry.time,
            has_unacknowledged_recall: entry.has_unacknowledged_recall,
        };
        let overwrites = self.entries.iter().filter(|entry| entry.client != call.client).map(convert_entry);
        overwrites.filter(|overwrite| !overwrite.range.is_empty()).collect()
    }
}
