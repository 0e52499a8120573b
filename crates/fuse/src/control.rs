//! Queries and changes of a path's striping and archive state through its mount, so that a user needs no credential.
//!
//! They are virtual extended attributes, which `listxattr` omits. The mount checks the caller's identity as
//! for any other call.
//!
//! | Attribute | `getxattr` | `setxattr` |
//! |---|---|---|
//! | `system.stripefs.identity.N` | page `N` of a [`FileIdentity`] | |
//! | `system.stripefs.striping.N` | page `N` of a [`StripingReport`] | an `Option<Striping>`, with `N` = 0 |
//! | `system.stripefs.archive.N` | page `N` of an `Option<ArchiveState>` | starts a restore, with an `Option<u64>` as its bandwidth limit |
//! | `system.stripefs.refusal.N` | page `N` of an `Option<String>`: why the user's last striping was refused | |
//! | `system.stripefs.quota.N` | page `N` of a [`QuotaReport`] | |
//! | `system.stripefs.job.ID` | the [`JobReport`] of the caller's part of a Slurm job, without pages | |
//! | `system.stripefs.find.HEX` | the [`FoundEntry`] list for the filter and cursor that `HEX` encodes, without pages | |
//! | `system.stripefs.search.HEX` | the same with a [`FilterExtension`] | |
//! | `system.stripefs.trash.HEX` | the [`TrashPage`] for the query that `HEX` encodes, without pages | |
//! | `system.stripefs.removals.HEX` | the same as a [`RemovalPage`] | |
//! | `system.stripefs.undelete.0` | | the files to recover in this directory, with their names |
//! | `system.stripefs.discard.0` | | the files to delete from the trash |
//! | `system.stripefs.empty.0` | | the same, with the service time of their listing |
//!
//! Each value is a format version byte and then postcard data. A report can exceed the kernel's limit of
//! 64 KiB, so it is read in pages that each carry the length and the checksum of the whole.

use std::io;
use std::path::{Path, PathBuf};

use fuser::Errno;
use rustix::fs::XattrFlags;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stripefs_client::{Bytes, FileId, Striping, StripingReport};
use stripefs_layout::StripingError;
use stripefs_protocol::compute_checksum;
use stripefs_protocol::metadata::{
    ArchiveState, FileFilter, FilterExtension, FoundEntry, JobReport, MAX_NAME_LENGTH, Name, QuotaReport,
    RemovalPage, SearchCursor, TrashPage, TrashQuery,
};

/// Changes with the encoding of any type in a value.
const FORMAT_VERSION: u8 = 4;
const IDENTITY_PREFIX: &str = "system.stripefs.identity.";
const STRIPING_PREFIX: &str = "system.stripefs.striping.";
const ARCHIVE_PREFIX: &str = "system.stripefs.archive.";
const REFUSAL_PREFIX: &str = "system.stripefs.refusal.";
const QUOTA_PREFIX: &str = "system.stripefs.quota.";
const JOB_PREFIX: &str = "system.stripefs.job.";
const FIND_PREFIX: &str = "system.stripefs.find.";
const SEARCH_PREFIX: &str = "system.stripefs.search.";
const TRASH_PREFIX: &str = "system.stripefs.trash.";
const REMOVALS_PREFIX: &str = "system.stripefs.removals.";
const EMPTY_PREFIX: &str = "system.stripefs.empty.";
const UNDELETE_PREFIX: &str = "system.stripefs.undelete.";
const DISCARD_PREFIX: &str = "system.stripefs.discard.";
/// The mount answers these two without any server. The first has [`crate::MountOptions::format_fixed_options`] as text.
pub(crate) const OPTIONS_ATTRIBUTE: &[u8] = b"system.stripefs.options";
/// It is empty, and its request waits for the deferred pages.
pub(crate) const SYNC_ATTRIBUTE: &[u8] = b"system.stripefs.sync";
/// The kernel's `XATTR_SIZE_MAX`.
const MAX_VALUE_SIZE: usize = 65_536;
const PAGE_DATA_SIZE: usize = MAX_VALUE_SIZE - 64;
/// How often a read starts over because the report changed between two pages.
const MAX_READ_ATTEMPT_COUNT: usize = 100;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileIdentity {
    pub file: FileId,
    /// As in the mount's credential.
    pub cluster_id: String,
}

#[derive(Debug, thiserror::Error)]
pub enum ControlError {
    #[error("{0:?} is not in a stripefs mount")]
    NotStripefs(PathBuf),
    #[error(
        "the mount of {0:?} runs another version of stripefs, whose control format is not {FORMAT_VERSION}"
    )]
    UnknownFormat(PathBuf),
    #[error("the layout of {0:?} changed during each of {MAX_READ_ATTEMPT_COUNT} attempts to read it")]
    Unstable(PathBuf),
    #[error("the mount runs an earlier release, which lacks this feature; upgrade it, or use stripefs:/PATH")]
    OutdatedMount,
    #[error(transparent)]
    Striping(#[from] StripingError),
    #[error("the cluster refuses the striping: {0}")]
    Refused(String),
    #[error(
        "the filter has too many conditions or server ranges for a search through a mount; use stripefs:/PATH"
    )]
    FilterTooLarge,
    #[error("{path:?}: {error}")]
    Io { path: PathBuf, error: io::Error },
}

/// Returns the ID of the file at `path`, and the cluster that it belongs to. Symbolic links are followed.
pub fn get_file_identity(path: &Path) -> Result<FileIdentity, ControlError> {
    read_value(path, |page_index| read_attribute(path, &format!("{IDENTITY_PREFIX}{page_index}")))
}

/// Returns the options that a remount cannot change. A worker of version 4 answers with `EOPNOTSUPP`.
pub fn get_fixed_options(mount_point: &Path) -> io::Result<String> {
    let mut value = [0; 256];
    let length = rustix::fs::getxattr(mount_point, OPTIONS_ATTRIBUTE, &mut value[..])?;
    Ok(String::from_utf8_lossy(&value[..length]).into_owned())
}

/// Returns once the mount has stored all pages that the kernel has written back, for which `umount(2)` does not wait.
pub fn wait_for_stored_pages(mount_point: &Path) -> io::Result<()> {
    Ok(rustix::fs::getxattr(mount_point, SYNC_ATTRIBUTE, &mut [0; 1][..]).map(drop)?)
}

/// Returns a file's layout, or a directory's default for new files.
pub fn get_striping(path: &Path) -> Result<StripingReport, ControlError> {
    read_value(path, |page_index| read_attribute(path, &format!("{STRIPING_PREFIX}{page_index}")))
}

/// Sets a directory's default for new files, or the striping of a file that was never written. `None`
/// restores the cluster's default.
pub fn set_striping(path: &Path, striping: Option<&Striping>) -> Result<(), ControlError> {
    striping.map(Striping::validate).transpose()?;
    let result = write_value(path, STRIPING_PREFIX, &striping);
    if matches!(&result, Err(ControlError::Io { error, .. }) if error.kind() == io::ErrorKind::InvalidInput)
        && let Ok(Some(reason)) =
            read_value(path, |page_index| read_attribute(path, &format!("{REFUSAL_PREFIX}{page_index}")))
    {
        return Err(ControlError::Refused(reason));
    }
    result
}

/// Returns `None` for a directory.
pub fn get_archive_state(path: &Path) -> Result<Option<ArchiveState>, ControlError> {
    read_value(path, |page_index| read_attribute(path, &format!("{ARCHIVE_PREFIX}{page_index}")))
}

/// Starts to restore a released file that the caller may read. `bandwidth_limit` is in bytes per second.
pub fn start_restore(path: &Path, bandwidth_limit: Option<u64>) -> Result<(), ControlError> {
    write_value(path, ARCHIVE_PREFIX, &bandwidth_limit)
}

/// Returns the quotas that limit the caller at `path`.
pub fn get_quotas(path: &Path) -> Result<QuotaReport, ControlError> {
    read_value(path, |page_index| read_attribute(path, &format!("{QUOTA_PREFIX}{page_index}")))
}

/// Returns what the caller's processes have done in the Slurm job `job`, in the cluster of `path`. Root sees all users.
pub fn get_job(path: &Path, job: u32) -> Result<JobReport, ControlError> {
    get_file_identity(path)?;
    match read_attribute(path, &format!("{JOB_PREFIX}{job}")) {
        Err(ControlError::NotStripefs(_)) => Ok(None),
        result => result.map(|value| decode_value(&value)),
    }?
    .ok_or_else(|| ControlError::UnknownFormat(path.into()))
}

pub(crate) fn encode_job(report: &JobReport) -> Result<Bytes, Errno> {
    encode_value(report).map(Bytes::from).map_err(|_| Errno::EIO)
}

/// Returns one page of a search in the tree at `path`.
pub fn find_files(
    path: &Path,
    filter: &FileFilter,
    extension: &FilterExtension,
    cursor: Option<SearchCursor>,
) -> Result<Vec<FoundEntry>, ControlError> {
    let build_name = |cursor| match *extension == FilterExtension::default() {
        true => encode_query(FIND_PREFIX, &(filter, cursor)),
        false => encode_query(SEARCH_PREFIX, &(filter, extension, cursor)),
    };
    // A search must not fail after its first page.
    let longest_cursor = SearchCursor { directory: FileId(u64::MAX), after: u64::MAX, last: u64::MAX };
    let name =
        build_name(Some(longest_cursor)).and(build_name(cursor)).ok_or(ControlError::FilterTooLarge)?;
    decode_value(&read_new_attribute(path, &name)?).ok_or_else(|| ControlError::UnknownFormat(path.into()))
}

/// Returns one page of the trash of the directory `path`.
pub fn list_trash(path: &Path, query: TrashQuery) -> Result<TrashPage, ControlError> {
    query_trash(path, TRASH_PREFIX, query)
}

/// Like [`list_trash`], with what the mount knows of each removal.
pub fn list_removals(path: &Path, query: TrashQuery) -> Result<RemovalPage, ControlError> {
    match query_trash(path, REMOVALS_PREFIX, query) {
        Err(ControlError::OutdatedMount) => list_trash(path, query).map(Into::into),
        result => result,
    }
}

fn query_trash<T: DeserializeOwned>(path: &Path, prefix: &str, query: TrashQuery) -> Result<T, ControlError> {
    let to_format_error = || ControlError::UnknownFormat(path.into());
    let name = encode_query(prefix, &query).ok_or_else(to_format_error)?;
    decode_value(&read_new_attribute(path, &name)?).ok_or_else(to_format_error)
}

/// Gives each file of the trash of the directory `path` the name beside it, or else changes nothing.
pub fn undelete_files(path: &Path, entries: &[(FileId, Name)]) -> Result<(), ControlError> {
    write_value(path, UNDELETE_PREFIX, &entries)
}

/// Deletes those of `files` from the trash that the caller owns, unless they were removed again after the service time
/// `listing_time`. `path` selects the mount.
pub fn discard_listed_trash(
    path: &Path,
    files: &[FileId],
    listing_time: std::time::Duration,
) -> Result<(), ControlError> {
    match write_value(path, EMPTY_PREFIX, &(files, listing_time)) {
        // A mount of the previous release lacks the attribute.
        Err(ControlError::Io { error, .. }) if error.raw_os_error() == Some(libc::EOPNOTSUPP) => {
            write_value(path, DISCARD_PREFIX, &files)
        }
        result => result,
    }
}

/// Returns the name of the attribute that answers `query`, unless it would be too long.
fn encode_query(prefix: &str, query: &impl Serialize) -> Option<String> {
    let digits = String::from_iter(encode_value(query).ok()?.iter().map(|byte| format!("{byte:02x}")));
    Some(format!("{prefix}{digits}")).filter(|name| name.len() <= MAX_NAME_LENGTH)
}

fn decode_query<T: DeserializeOwned>(digits: &str) -> Option<T> {
    let parse_byte = |index| u8::from_str_radix(digits.get(index..index + 2)?, 16).ok();
    decode_value(&(0..digits.len()).step_by(2).map(parse_byte).collect::<Option<Vec<_>>>()?)
}

/// Reads an attribute that the mounts of the previous release lack.
fn read_new_attribute(path: &Path, name: &str) -> Result<Vec<u8>, ControlError> {
    read_attribute(path, name).map_err(|error| match error {
        ControlError::NotStripefs(path) if get_file_identity(&path).is_ok() => ControlError::OutdatedMount,
        error => error,
    })
}

fn write_value(path: &Path, prefix: &str, value: &impl Serialize) -> Result<(), ControlError> {
    // Some other file systems would store the attribute.
    get_file_identity(path)?;
    let to_error = |error| ControlError::Io { path: path.into(), error };
    let value = encode_value(value).map_err(|error| to_error(io::Error::other(error)))?;
    rustix::fs::setxattr(path, format!("{prefix}0"), &value, XattrFlags::empty())
        .map_err(|errno| to_error(errno.into()))
}

fn read_attribute(path: &Path, name: &str) -> Result<Vec<u8>, ControlError> {
    let mut value = Vec::with_capacity(MAX_VALUE_SIZE);
    match rustix::fs::getxattr(path, name, rustix::buffer::spare_capacity(&mut value)) {
        Ok(_) => Ok(value),
        Err(rustix::io::Errno::OPNOTSUPP | rustix::io::Errno::NODATA) => {
            Err(ControlError::NotStripefs(path.into()))
        }
        Err(errno) => Err(ControlError::Io { path: path.into(), error: errno.into() }),
    }
}

fn read_value<T: DeserializeOwned>(
    path: &Path,
    mut read_page: impl FnMut(usize) -> Result<Vec<u8>, ControlError>,
) -> Result<T, ControlError> {
    let to_format_error = || ControlError::UnknownFormat(path.into());
    for _ in 0..MAX_READ_ATTEMPT_COUNT {
        let mut content = Vec::new();
        for page_index in 0.. {
            let value = read_page(page_index)?;
            let page: Page = decode_value(&value).ok_or_else(to_format_error)?;
            content.extend_from_slice(page.data);
            if page.data.is_empty() || content.len() >= page.total_length {
                if content.len() == page.total_length && compute_checksum(&content) == page.total_checksum {
                    return postcard::from_bytes(&content).map_err(|_| to_format_error());
                }
                break;
            }
        }
    }
    Err(ControlError::Unstable(path.into()))
}

#[derive(Serialize, Deserialize)]
struct Page<'a> {
    total_length: usize,
    total_checksum: u32,
    data: &'a [u8],
}

fn encode_value(value: &impl Serialize) -> postcard::Result<Vec<u8>> {
    postcard::to_extend(value, vec![FORMAT_VERSION])
}

fn decode_value<'a, T: Deserialize<'a>>(value: &'a [u8]) -> Option<T> {
    postcard::from_bytes(value.strip_prefix(&[FORMAT_VERSION])?).ok()
}

pub(crate) enum VirtualAttribute {
    Identity { page_index: usize },
    Striping { page_index: usize },
    Archive { page_index: usize },
    Refusal { page_index: usize },
    Quota { page_index: usize },
    Job(u32),
    Find { filter: FileFilter, extension: FilterExtension, cursor: Option<SearchCursor> },
    Trash(TrashQuery),
    Undelete,
    Discard,
    Removals(TrashQuery),
    Empty,
}

impl VirtualAttribute {
    pub(crate) fn parse(name: &[u8]) -> Option<Self> {
        let name = str::from_utf8(name).ok()?;
        let parse_index = |prefix| name.strip_prefix(prefix)?.parse().ok();
        parse_index(IDENTITY_PREFIX)
            .map(|page_index| Self::Identity { page_index })
            .or_else(|| parse_index(STRIPING_PREFIX).map(|page_index| Self::Striping { page_index }))
            .or_else(|| parse_index(ARCHIVE_PREFIX).map(|page_index| Self::Archive { page_index }))
            .or_else(|| parse_index(REFUSAL_PREFIX).map(|page_index| Self::Refusal { page_index }))
            .or_else(|| parse_index(QUOTA_PREFIX).map(|page_index| Self::Quota { page_index }))
            .or_else(|| name.strip_prefix(JOB_PREFIX)?.parse().ok().map(Self::Job))
            .or_else(|| parse_index(UNDELETE_PREFIX).map(|_| Self::Undelete))
            .or_else(|| parse_index(DISCARD_PREFIX).map(|_| Self::Discard))
            .or_else(|| parse_index(EMPTY_PREFIX).map(|_| Self::Empty))
            .or_else(|| decode_query(name.strip_prefix(REMOVALS_PREFIX)?).map(Self::Removals))
            .or_else(|| decode_query(name.strip_prefix(TRASH_PREFIX)?).map(Self::Trash))
            .or_else(|| {
                decode_query(name.strip_prefix(FIND_PREFIX)?).map(|(filter, cursor)| Self::Find {
                    filter,
                    extension: FilterExtension::default(),
                    cursor,
                })
            })
            .or_else(|| {
                let (filter, extension, cursor) = decode_query(name.strip_prefix(SEARCH_PREFIX)?)?;
                Some(Self::Find { filter, extension, cursor })
            })
    }
}

/// A page past the end has no data.
pub(crate) fn encode_page(value: &impl Serialize, page_index: usize) -> Result<Bytes, Errno> {
    let content = postcard::to_stdvec(value).map_err(|_| Errno::EIO)?;
    let page = Page {
        total_length: content.len(),
        total_checksum: compute_checksum(&content),
        data: content.chunks(PAGE_DATA_SIZE).nth(page_index).unwrap_or_default(),
    };
    encode_value(&page).map(Bytes::from).map_err(|_| Errno::EIO)
}

/// Encodes a reply that has no pages.
pub(crate) fn encode_reply(reply: &impl Serialize) -> Result<Bytes, Errno> {
    encode_value(reply).map(Bytes::from).map_err(|_| Errno::EIO)
}

pub(crate) fn decode_argument<T: DeserializeOwned>(value: &[u8]) -> Result<T, Errno> {
    decode_value(value).ok_or(Errno::EINVAL)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_value_that_changes_between_pages_is_read_again() {
        let [old, new] = [1u8, 2].map(|byte| vec![byte; 3 * MAX_VALUE_SIZE]);
        let mut read_count = 0;
        let value: Vec<u8> = read_value(Path::new("file"), |page_index| {
            read_count += 1;
            let page = encode_page(if read_count <= 2 { &old } else { &new }, page_index).unwrap();
            assert!(page.len() <= MAX_VALUE_SIZE);
            Ok(page.into())
        })
        .unwrap();
        assert!(value == new);
        assert_eq!(read_count, 8);
    }

    #[test]
    fn values_keep_their_encoding() {
        stripefs_schema::Schema::default()
            .add_root::<FileIdentity>("identity")
            .add_root::<StripingReport>("striping")
            .add_root::<Option<ArchiveState>>("archive state")
            .add_root::<(FileFilter, Option<SearchCursor>)>("search")
            .add_root::<Vec<FoundEntry>>("search result")
            .add_root::<QuotaReport>("quotas")
            .add_root::<JobReport>("job")
            .add_root::<TrashQuery>("trash query")
            .add_root::<TrashPage>("trash page")
            .add_root::<FilterExtension>("search extension")
            .add_root::<RemovalPage>("removal page")
            .assert_matches_file(concat!(env!("CARGO_MANIFEST_DIR"), "/control.schema"));
    }

    #[test]
    fn unknown_format_version_is_refused() {
        let result = read_value::<FileIdentity>(Path::new("file"), |_| Ok(vec![FORMAT_VERSION + 1, 0, 0, 0]));
        assert!(matches!(result, Err(ControlError::UnknownFormat(_))));
        assert_eq!(decode_argument::<Option<Striping>>(&[FORMAT_VERSION + 1, 0]), Err(Errno::EINVAL));
        assert_eq!(decode_argument::<Option<Striping>>(&[FORMAT_VERSION, 0]), Ok(None));
    }

    #[test]
    fn path_on_another_file_system_is_named() {
        assert!(matches!(get_striping(Path::new("/proc")), Err(ControlError::NotStripefs(_))));
    }
}
