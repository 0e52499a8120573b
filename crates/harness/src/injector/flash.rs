//! Faults of a storage server's flash directory.

use std::path::PathBuf;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use stripefs_local::{LocalCluster, NodeName};

use super::{EXPOSURE_DURATION, FaultKind, Injector, empty_directory, restore_copies};
use crate::history::get_unix_time;

pub const FLASH_DIRECTORY_NAME: &str = "flash";
const MARKER_NAME: &str = "needs-flash";

pub fn find_flash_directory(cluster: &LocalCluster, node: NodeName) -> Option<PathBuf> {
    Some(cluster.get_node_directory(node).join(FLASH_DIRECTORY_NAME)).filter(|path| path.exists())
}

impl Injector<'_> {
    /// Without the power cut, the disk's page cache would still have all that the flash has lost.
    fn stop_abruptly(&self, node: NodeName) -> Result<()> {
        self.cluster.kill_node(node)?;
        self.cut_power(&[node])
    }

    fn list_markers(&self, node: NodeName) -> Result<Vec<PathBuf>> {
        let mut markers = Vec::new();
        for target in fs::read_dir(self.cluster.get_data_directory(node))? {
            markers.extend(Some(target?.path().join(MARKER_NAME)).filter(|marker| marker.exists()));
        }
        Ok(markers)
    }

    /// Follows the procedure in docs/operator/flash.md.
    fn accept_flash_loss(&self, node: NodeName) -> Result<()> {
        for marker in self.list_markers(node)? {
            let result = self.cluster.start_node(node).and_then(|()| self.cluster.wait_until_ready(node));
            ensure!(result.is_err(), "{node} has started without its flash");
            fs::remove_file(marker)?;
        }
        Ok(())
    }

    pub(super) fn run_flash_fault(&mut self, kind: FaultKind, node: NodeName) -> Result<()> {
        let directory = find_flash_directory(self.cluster, node).context("no flash directory")?;
        let start = get_unix_time();
        match kind {
            FaultKind::LoseFlash => {
                self.stop_abruptly(node)?;
                empty_directory(&directory)?;
                self.accept_flash_loss(node)?;
            }
            FaultKind::RollBackFlash => {
                let directories = [directory];
                self.save_copies(node, &directories)?;
                self.stop_abruptly(node)?;
                restore_copies(&directories)?;
                // The start succeeds only if the disk shows no flush after the copy.
                if self.cluster.start_node(node).and_then(|()| self.cluster.wait_until_ready(node)).is_ok() {
                    return self.record_fault(kind, &[node], start);
                }
                self.cluster.kill_node(node)?;
                self.list_markers(node)?.iter().try_for_each(fs::remove_file)?;
            }
            FaultKind::StallFlash => {
                self.flash_disks[&node].set_frozen(true)?;
                thread::sleep(EXPOSURE_DURATION);
                self.flash_disks[&node].set_frozen(false)?;
                return self.record_fault(kind, &[node], start);
            }
            FaultKind::FailFlash => {
                self.flash_disks[&node].shut_down()?;
                thread::sleep(EXPOSURE_DURATION);
                self.cluster.kill_node(node)?;
                self.flash_disks[&node].remount_image()?;
                self.cut_power(&[node])?;
            }
            _ => unreachable!("{kind:?} is no fault of flash"),
        }
        self.cluster.start_node(node)?;
        self.record_fault(kind, &[node], start)
    }
}
