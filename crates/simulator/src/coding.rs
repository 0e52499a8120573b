//! Which files are erasure-coded, and how.

use stripefs_client::{AccessMode, Client, Error, File, FileId};
use stripefs_controller_state::record::tables::MIGRATIONS;
use stripefs_controller_state::record::{MigrationKind, MigrationRecord};
use stripefs_layout::{Coding, Geometry, Striping};
use stripefs_planning::groups::CodingPolicy;
use stripefs_planning::width::WidthPolicy;
use stripefs_protocol::metadata::{MetadataError, MigrationPhase};

use crate::cluster::Cluster;
use crate::history::{CELL_SIZE, STRIPE_SIZE};
use crate::platform::Random;
use crate::workload::ROOT_USER;

/// The workload's files reach every step of it.
pub(crate) const WIDTH_POLICY: WidthPolicy = WidthPolicy {
    stripe_size: STRIPE_SIZE,
    stripe_count: 3,
    object_length: 2 * STRIPE_SIZE,
    narrow_length: 6 * STRIPE_SIZE,
};

/// With the largest fragments, writes of one cell stay inline among the codewords.
pub(crate) fn draw_coding_policy(random: &Random) -> CodingPolicy {
    CodingPolicy {
        codes_by_default: true,
        min_fragment_length: CELL_SIZE as u32 / random.choose_item(&[1, 2, 8]),
        inline_length: *random.choose_item(&[0, STRIPE_SIZE / 4, 4 * STRIPE_SIZE]),
        width: WIDTH_POLICY,
    }
}

impl Cluster {
    /// Returns the automatic repacks that have left the queue, the oldest first.
    pub fn list_started_repacks(&self) -> Vec<MigrationRecord> {
        let rows = MIGRATIONS.scan_rows(&*self.consensus.get_view(), &(), None, usize::MAX);
        let reports = rows.expect("a state in memory is readable").into_iter().map(|(_, report)| report);
        let is_started = |report: &MigrationRecord| report.phase != MigrationPhase::Queued;
        reports
            .filter(|report| matches!(report.intent.kind, MigrationKind::Repack { .. }))
            .filter(is_started)
            .collect()
    }

    /// With the default `min_copies`, a file of whole copies may take writes on the two disks that are then lost.
    pub fn needs_explicit_codes(&self) -> bool {
        self.controller_options.min_copies <= self.max_lost_disk_count
    }

    /// Returns `striping` with the least change that survives `max_lost_disk_count` lost disks.
    pub fn protect_striping(&self, striping: Striping) -> Striping {
        let coding = if self.needs_explicit_codes() { self.draw_protection().0 } else { striping.coding };
        Striping { coding, copy_count: self.max_lost_disk_count + 1, ..striping }
    }

    /// Returns a coding and a copy count that survive `max_lost_disk_count` lost disks.
    pub fn draw_protection(&self) -> (Coding, u8) {
        let random = self.get_random();
        if self.needs_explicit_codes() {
            // A drain or repair would convert a wider code to whole copies.
            let data_count = random.draw_number(2..=self.storage_count as u8 - 4);
            return (Coding::Fixed(Geometry { data_count, parity_count: 2 }), 3);
        }
        // Drains and faults need spare servers.
        let has_two_parities = self.storage_count > 4 && random.draw_bool(0.2);
        let parity_count = if has_two_parities { 2 } else { self.max_lost_disk_count };
        // The widest codes leave no domain for a spare shard, a repair or a drain.
        let data_count = random.draw_number(2..=self.storage_count as u8 - parity_count);
        let explicit = Coding::Fixed(Geometry { data_count, parity_count });
        let coding = random.choose_weighted(&[(Coding::Automatic, 3), (Coding::Disabled, 2), (explicit, 4)]);
        (coding, parity_count + 1)
    }

    /// Creates a file with a random coding, and draws again if a drain has left too few failure domains for it.
    /// Also returns its copy count.
    pub async fn create_protected_file(
        &self,
        client: &Client,
        name: &str,
        mut striping: Striping,
        mode: AccessMode,
    ) -> Result<(File, u8), Error> {
        loop {
            (striping.coding, striping.copy_count) = self.draw_protection();
            let creation = client.create_file(
                &ROOT_USER,
                FileId::ROOT,
                name.as_bytes(),
                0o666,
                Some(striping.clone()),
                mode,
            );
            match creation.await {
                Err(Error::Metadata(MetadataError::InvalidRequest(reason)))
                    if matches!(striping.coding, Coding::Fixed(_)) && reason.contains("failure domains") => {}
                result => return Ok((result?.0, striping.copy_count)),
            }
        }
    }
}
