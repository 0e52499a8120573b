//! Erasure-coded files: the choice of their codes, and checkpoints of large records.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, ensure};
use rand::RngExt;
use stripefs_layout::{Coding, Geometry, KIB, MIB, StripeCount, Striping};
use stripefs_protocol::metadata::{GetStriping, ServerState, StripingReport};

use super::shared_files::{write_checkpoint_pass, write_ranks};
use super::worker::{TestFile, Worker};
use crate::administrator::Administrator;

const MIN_DATA_COUNT: u8 = 2;
const MAX_DATA_COUNT: u8 = 8;
/// Aligned and unaligned ones, so that the second pass overwrites some codewords in part.
const RECORD_SIZES: [u64; 5] = [MIB, MIB, MIB - 16, 600 * KIB, 3 * MIB + 16];
/// So many ranks on one mount share codewords for records of these sizes.
const RANKS_PER_MOUNT: usize = 32;
const SMALL_RECORD_SIZES: [u64; 2] = [47_008, 100_000];

/// The codes that the workload's files may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Protection {
    /// Every file survives this many lost disks.
    pub parity_count: u8,
    /// `None` if the cluster is not known to have the failure domains for a code.
    max_data_count: Option<u8>,
}

impl Protection {
    pub fn fetch(administrator: Option<&Administrator>, parity_count: u8) -> Result<Self> {
        let Some(administrator) = administrator else {
            return Ok(Self { parity_count, max_data_count: None });
        };
        let mut servers = administrator.get_status()?.servers;
        servers.retain(|server| server.state != ServerState::Removed);
        Self::new(
            BTreeSet::from_iter(servers.iter().map(|server| &server.failure_domain)).len(),
            parity_count,
        )
    }

    /// A codeword must still fit once `parity_count` domains are lost and another is drained.
    fn new(domain_count: usize, parity_count: u8) -> Result<Self> {
        ensure!(
            domain_count > parity_count.into(),
            "--parity-count {parity_count} needs more failure domains than the cluster's {domain_count}"
        );
        let data_count = domain_count.saturating_sub(2 * usize::from(parity_count) + 1);
        let data_count = data_count.clamp(MIN_DATA_COUNT.into(), MAX_DATA_COUNT.into()) as u8;
        let has_spare = domain_count > usize::from(data_count + parity_count);
        Ok(Self { parity_count, max_data_count: has_spare.then_some(data_count) })
    }

    pub fn get_copy_count(self) -> u8 {
        self.parity_count + 1
    }

    /// Returns `striping` with the widest code, or with the default one if that has enough parity.
    pub fn protect_striping(self, striping: Striping) -> Striping {
        let coding =
            if self.parity_count == 1 { Coding::Automatic } else { self.build_coding(self.max_data_count) };
        Striping { copy_count: self.get_copy_count(), coding, ..striping }
    }

    fn build_coding(self, data_count: Option<u8>) -> Coding {
        let build_geometry = |data_count| Geometry { data_count, parity_count: self.parity_count };
        data_count.map(build_geometry).map_or(Coding::Disabled, Coding::Fixed)
    }
}

impl Worker<'_> {
    /// Returns the default code, an explicit one, or with `copies_probability` none.
    pub fn choose_coding(&mut self, copies_probability: f64) -> Coding {
        let protection = self.workload.protection;
        if self.random.random_bool(copies_probability) {
            Coding::Disabled
        } else if self.random.random() {
            protection.protect_striping(Striping::default()).coding
        } else {
            let draw_data_count = |max_count| self.random.random_range(MIN_DATA_COUNT..=max_count);
            protection.build_coding(protection.max_data_count.map(draw_data_count))
        }
    }
}

/// Writes one checkpoint after another, each over all servers. The previous one is verified again before its removal,
/// and the first at the end of the run, so that faults and drains also meet sealed files.
pub fn write_coded_checkpoints(worker: &mut Worker) {
    let mut kept_files = Vec::new();
    while worker.workload.is_running() {
        let striping =
            if worker.random.random() { Striping::default() } else { Striping::new(MIB, StripeCount::All) };
        let striping = worker.workload.protection.protect_striping(striping);
        let striping = Striping { coding: worker.choose_coding(0.0), ..striping };
        let file = worker.create_striped_file("coded-checkpoint", striping);
        // At most one pass, so that each file has large records too.
        let small_pass = worker.random.random_range(0..3);
        for pass in 0..2 {
            let record_size = RECORD_SIZES[worker.random.random_range(0..RECORD_SIZES.len())];
            let (was_draining, drain_count) =
                (is_draining(worker), worker.workload.drain_count.load(Relaxed));
            worker.workload.coded_pass_count.fetch_add(1, Relaxed);
            if pass == small_pass {
                let record_size = worker.choose_item(&SMALL_RECORD_SIZES);
                write_ranks(worker, &file, record_size, RANKS_PER_MOUNT);
                worker.report_progress("checkpoints of concurrent small records");
                continue;
            }
            write_checkpoint_pass(worker, &file, record_size);
            let code = find_geometry(worker, &file).map_or("no code".into(), |geometry| geometry.to_string());
            let has_drain_begun = worker.workload.drain_count.load(Relaxed) > drain_count;
            let suffix =
                if was_draining || has_drain_begun || is_draining(worker) { " beside a drain" } else { "" };
            worker.report_progress(&format!("large checkpoints with {code}{suffix}"));
        }
        kept_files.push(file);
        if kept_files.len() > 2 {
            let previous = kept_files.remove(1);
            let rate_limit = worker.rate_limit.take();
            worker.read_whole_file(&previous);
            worker.rate_limit = rate_limit;
            worker.remove_file(&previous);
        }
    }
    kept_files.iter().for_each(|file| worker.read_whole_file(file));
}

fn is_draining(worker: &Worker) -> bool {
    let status =
        worker.workload.administrator.as_ref().and_then(|administrator| administrator.get_status().ok());
    status.is_some_and(|status| status.servers.iter().any(|server| server.state == ServerState::Draining))
}

/// Returns the code of the file's first coding group.
fn find_geometry(worker: &Worker, file: &TestFile) -> Option<Geometry> {
    let file = worker.workload.live_files.lock().get(&file.number)?.id;
    match worker.workload.administrator.as_ref()?.call(GetStriping { file }).ok()? {
        StripingReport::File { groups, .. } => groups.first().map(|group| group.geometry),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn codes_leave_domains_for_losses_and_a_drain() {
        let get_data_count =
            |domain_count, parity_count| Protection::new(domain_count, parity_count).unwrap().max_data_count;
        assert_eq!([3, 4, 6, 100].map(|count| get_data_count(count, 1)), [None, Some(2), Some(3), Some(8)]);
        assert_eq!([4, 8, 12].map(|count| get_data_count(count, 2)), [None, Some(3), Some(7)]);
        assert!(Protection::new(2, 2).is_err());
    }
}
