//! The files that bind a run of a target to its directory on flash, and the start after a crash.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stripefs_protocol::metadata::DiskLabel;

use super::journal::{Journal, replay_journal};
use crate::disk::files::{Directory, File, SystemDirectory};
use crate::disk::index::Checkpoint;
use crate::disk::label::{LABEL_NAME, LabelFile};
use crate::disk::{OpenError, slot_file};

/// An empty file on the disk. While it exists, confirmed changes may be on flash only.
pub const MARKER_NAME: &str = "needs-flash";
pub const JOURNAL_NAME: &str = "journal";
const IDENTITY_NAME: &str = "identity";
const FILE_NAMES: [&str; 3] = [IDENTITY_NAME, LABEL_NAME, JOURNAL_NAME];
/// The size of `label` and `identity` together.
const SLOT_FILE_BYTES: u64 = 16 << 10;
/// A larger journal stays unused, because it never holds more than the disk writes in `MAX_BACKLOG_DURATION`.
const MAX_JOURNAL_BYTES: u64 = 256 << 20;

/// A target's part of a flash device.
#[derive(Clone, Debug)]
pub struct FlashOptions {
    /// Must exist. Each target creates a subdirectory that is named after its disk ID.
    pub directory: PathBuf,
    /// At least [`Self::MIN_CAPACITY_BYTES`].
    pub capacity_bytes: u64,
}

impl FlashOptions {
    pub const MIN_CAPACITY_BYTES: u64 = 1 << 20;
}

type DirectoryOpener = Box<dyn Fn(u128) -> io::Result<Arc<dyn Directory>> + Send + Sync>;

pub struct FlashDevice {
    /// Gets the disk ID.
    pub open_directory: DirectoryOpener,
    pub capacity_bytes: u64,
}

impl From<FlashOptions> for FlashDevice {
    fn from(FlashOptions { directory, capacity_bytes }: FlashOptions) -> Self {
        let open_directory = move |disk: u128| {
            // A missing directory is never created, since its device may not be mounted.
            let opened = std::fs::read_dir(&directory)
                .map_err(OpenError::from)
                .and_then(|_| SystemDirectory::lock_path(&directory.join(format!("{disk:032x}"))));
            match opened {
                Ok(opened) => Ok(Arc::new(opened) as _),
                Err(error) => Err(io::Error::other(format!("cannot open {directory:?}: {error}"))),
            }
        };
        Self { open_directory: Box::new(open_directory), capacity_bytes }
    }
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Identity {
    disk: u128,
    /// Differs for each start of the target, so no journal of another start is replayed.
    nonce: u64,
    journal_bytes: u64,
}

/// The open files on flash.
pub struct Binding {
    pub journal: Journal,
    label_file: Arc<dyn File>,
    directory: Arc<dyn Directory>,
}

fn remove_files(directory: &dyn Directory) {
    // The next binding overwrites what remains.
    FILE_NAMES.iter().for_each(|name| drop(directory.remove_file(name)));
}

impl Binding {
    /// The disk must have no marker.
    pub fn create_files(device: &FlashDevice, disk: u128, nonce: u64) -> io::Result<Self> {
        let directory = (device.open_directory)(disk)?;
        let create_files = || {
            let max_bytes = (device.capacity_bytes - SLOT_FILE_BYTES).min(MAX_JOURNAL_BYTES);
            let journal = Journal::format_file(directory.create_file(JOURNAL_NAME)?, nonce, max_bytes)?;
            let identity = Identity { disk, nonce, journal_bytes: journal.capacity_bytes };
            slot_file::write_value(&*slot_file::create_file(&*directory, IDENTITY_NAME)?, &identity)?;
            let label_file = slot_file::create_file(&*directory, LABEL_NAME)?;
            Ok(Self { journal, label_file, directory: directory.clone() })
        };
        create_files().inspect_err(|_| remove_files(&*directory))
    }

    /// Fails if a file was deleted. Its writes and flushes still succeed, but no start would find them.
    pub fn check_files(&self) -> io::Result<()> {
        FILE_NAMES.iter().try_for_each(|name| {
            let file = self.directory.open_file(name)?;
            file.map(drop).ok_or_else(|| io::Error::other(format!("the file {name:?} was deleted")))
        })
    }

    pub fn write_label(&self, label: &DiskLabel) -> io::Result<()> {
        slot_file::write_value(&*self.label_file, label)?;
        self.check_files()
    }

    /// The disk must have no marker.
    pub fn remove_files(self) {
        remove_files(&*self.directory);
    }
}

pub fn create_marker(disk: &dyn Directory) -> io::Result<()> {
    disk.create_file(MARKER_NAME)?;
    disk.flush_names()
}

pub fn remove_marker(disk: &dyn Directory) -> io::Result<()> {
    disk.remove_file(MARKER_NAME)?;
    disk.flush_names()
}

/// Returns the journal and the label of the start that `nonce` identifies.
fn open_bound_files(
    device: Option<&FlashDevice>,
    disk: u128,
    nonce: u64,
) -> io::Result<(Arc<dyn File>, Option<DiskLabel>)> {
    let device = device.ok_or_else(|| io::Error::other("server.flash_directory is not set"))?;
    let directory = (device.open_directory)(disk)?;
    let open_file = |name| {
        directory.open_file(name)?.ok_or_else(|| io::Error::other(format!("{disk:032x}/{name} is missing")))
    };
    let journal = open_file(JOURNAL_NAME)?;
    let expected = Identity { disk, nonce, journal_bytes: journal.get_length()? };
    if slot_file::read_value(&*open_file(IDENTITY_NAME)?) != Some(expected) {
        let message =
            format!("{disk:032x}/{JOURNAL_NAME} is damaged, or belongs to another start of the target");
        return Err(io::Error::other(message));
    }
    Ok((journal, slot_file::read_value(&*open_file(LABEL_NAME)?)))
}

/// Moves to the disk what the last start left on flash. Without that flash, the target does not open: it may only be
/// unmounted, and a start with a new nonce would discard confirmed changes for good.
pub fn recover_from_flash(
    device: Option<&FlashDevice>,
    directory: &dyn Directory,
    disk: u128,
    checkpoint: &Checkpoint,
) -> Result<(), OpenError> {
    if directory.open_file(MARKER_NAME)?.is_some() {
        let (journal, label) =
            open_bound_files(device, disk, checkpoint.nonce).map_err(OpenError::MissingFlash)?;
        if let Some(replayed_bytes) = replay_journal(&*journal, directory, checkpoint)? {
            if let Some(label) = label {
                LabelFile::open(directory)?.write_label(label)?;
            }
            tracing::info!(disk, replayed_bytes, "replayed the journal on flash");
        } else {
            tracing::warn!(
                disk,
                "the disk is older than its journal on flash, and starts as a rolled-back disk"
            );
        }
    }
    // Also if it is absent, because its removal may not be durable yet.
    Ok(remove_marker(directory)?)
}
