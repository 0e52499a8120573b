//! The files that bind a run of a target to its directory on flash, and the start after a crash.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stripefs_protocol::metadata::DiskLabel;

use super::journal::{Journal, replay_journal};
use crate::disk::damage::DamageLog;
use crate::disk::files::{Directory, File, SystemDirectory};
use crate::disk::index::Checkpoint;
use crate::disk::label::{LABEL_NAME, LabelFile};
use crate::disk::log::recovery::replay_log;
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

/// A target's part of a flash device. It raised one writer of a modelled hard disk from 26 to about 900 small writes a
/// second. It is off by default, because it needs a device whose loss rolls back all of the server's targets. Turn it on
/// for hard disks. See `journal/flash.md`.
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

/// Fails if the flash directory is not on its device.
pub type MountCheck = Arc<dyn Fn() -> io::Result<()> + Send + Sync>;

pub struct FlashDevice {
    /// Precedes each new journal. A start replays the old one wherever it finds it.
    pub check_mount: MountCheck,
    /// Gets the disk ID.
    pub open_directory: DirectoryOpener,
    pub capacity_bytes: u64,
}

impl FlashDevice {
    pub fn new(FlashOptions { directory, capacity_bytes }: FlashOptions, check_mount: MountCheck) -> Self {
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
        Self { check_mount, open_directory: Box::new(open_directory), capacity_bytes }
    }
}

/// What a start must find after the replay.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Counters {
    /// The last batch that the journal has confirmed. The log cannot end before it.
    confirmed: u64,
    /// The last batch whose flush has started on either device. The disk cannot have flushed a later one.
    started: u64,
}

#[derive(Serialize, Deserialize)]
struct Identity {
    disk: u128,
    /// Differs for each start of the target, so no journal of another start is replayed.
    nonce: u64,
    journal_bytes: u64,
    counters: Counters,
}

/// The open files on flash.
pub struct Binding {
    pub journal: Journal,
    identity: Identity,
    identity_file: Arc<dyn File>,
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
        (device.check_mount)()?;
        let directory = (device.open_directory)(disk)?;
        let create_files = || {
            let max_bytes = (device.capacity_bytes - SLOT_FILE_BYTES).min(MAX_JOURNAL_BYTES);
            let journal = Journal::format_file(directory.create_file(JOURNAL_NAME)?, nonce, max_bytes)?;
            let identity = Identity {
                disk,
                nonce,
                journal_bytes: journal.capacity_bytes,
                counters: Counters::default(),
            };
            let identity_file = slot_file::create_file(&*directory, IDENTITY_NAME)?;
            let label_file = slot_file::create_file(&*directory, LABEL_NAME)?;
            Ok(Self { journal, identity, identity_file, label_file, directory: directory.clone() })
        };
        create_files().inspect_err(|_| remove_files(&*directory))
    }

    /// Fails if a file is no longer at its path. Its writes and flushes still succeed, but no start would find them.
    fn check_files(&self) -> io::Result<()> {
        self.directory.check_path()?;
        FILE_NAMES.iter().try_for_each(|name| {
            let file = self.directory.open_file(name)?;
            file.map(drop).ok_or_else(|| io::Error::other(format!("the file {name:?} was deleted")))
        })
    }

    /// Records that the flush of the batch `counter` has started. If `is_journaled`, its records must be flushed.
    pub fn write_counter(&mut self, counter: u64, is_journaled: bool) -> io::Result<()> {
        let counters = &mut self.identity.counters;
        counters.started = counter;
        if is_journaled {
            counters.confirmed = counter;
        }
        slot_file::write_value(&*self.identity_file, &self.identity)?;
        self.check_files()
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

/// Returns `false` if the next start of the target in `directory` is known to need no flash.
pub fn needs_flash(directory: &Path) -> bool {
    directory.join(MARKER_NAME).try_exists().unwrap_or(true)
}

pub fn create_marker(disk: &dyn Directory) -> io::Result<()> {
    disk.create_file(MARKER_NAME)?;
    disk.flush_names()
}

pub fn remove_marker(disk: &dyn Directory) -> io::Result<()> {
    disk.remove_file(MARKER_NAME)?;
    disk.flush_names()
}

/// Returns the journal, the counters and the label of the start that `nonce` identifies.
fn open_bound_files(
    device: Option<&FlashDevice>,
    disk: u128,
    nonce: u64,
) -> io::Result<(Arc<dyn File>, Counters, DiskLabel)> {
    let device = device.ok_or_else(|| io::Error::other("server.flash_directory is not set"))?;
    let directory = (device.open_directory)(disk)?;
    let open_file = |name| {
        directory.open_file(name)?.ok_or_else(|| io::Error::other(format!("{disk:032x}/{name} is missing")))
    };
    let journal = open_file(JOURNAL_NAME)?;
    let expected = (disk, nonce, journal.get_length()?);
    let identity = slot_file::read_value::<Identity>(&*open_file(IDENTITY_NAME)?)
        .filter(|identity| (identity.disk, identity.nonce, identity.journal_bytes) == expected)
        .ok_or_else(|| {
            io::Error::other(format!(
                "{disk:032x}/{JOURNAL_NAME} is damaged, or belongs to another start of the target"
            ))
        })?;
    let label = slot_file::read_value(&*open_file(LABEL_NAME)?)
        .ok_or_else(|| io::Error::other(format!("{disk:032x}/{LABEL_NAME} is damaged")))?;
    Ok((journal, identity.counters, label))
}

/// Fails unless a power loss of intact devices can have left `counters` beside the log in `directory`.
fn check_counters(
    directory: &dyn Directory,
    checkpoint: &Checkpoint,
    counters: Counters,
) -> Result<(), OpenError> {
    let end = replay_log(directory, &DamageLog::default(), checkpoint, |_| Ok(()))?;
    let Counters { confirmed, started } = counters;
    let message = if end.counter < confirmed {
        format!(
            "the journal has confirmed batch {confirmed}, but batch {} is damaged or missing",
            end.counter + 1
        )
    } else if end.durable_counter > started {
        format!(
            "the journal is an older copy: it ends at batch {started}, and the disk has flushed batch {}",
            end.durable_counter
        )
    } else {
        return Ok(());
    };
    Err(OpenError::MissingFlash(io::Error::other(message)))
}

/// Moves to the disk what the last start left on flash. If that flash is absent, damaged or of another age, the target does
/// not open: the same may have happened to all copies, and a start with a new nonce would discard confirmed changes for good.
pub fn recover_from_flash(
    device: Option<&FlashDevice>,
    directory: &dyn Directory,
    disk: u128,
    checkpoint: &Checkpoint,
) -> Result<(), OpenError> {
    if directory.open_file(MARKER_NAME)?.is_some() {
        let (journal, counters, label) =
            open_bound_files(device, disk, checkpoint.nonce).map_err(OpenError::MissingFlash)?;
        let replayed_bytes = replay_journal(&*journal, directory, checkpoint)?;
        check_counters(directory, checkpoint, counters)?;
        LabelFile::open(directory)?.write_label(label)?;
        tracing::info!(disk, replayed_bytes, "replayed the journal on flash");
    }
    // Also if it is absent, because its removal may not be durable yet.
    Ok(remove_marker(directory)?)
}
