//! A copy's manifest, and the text envelope that it shares with an archive's marker.

use bytes::Bytes;
use percent_encoding::{AsciiSet, CONTROLS, percent_decode_str, percent_encode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stripefs_layout::{ArchiveCopyId, FileId, MAX_FILE_SIZE, Timestamp};
use stripefs_protocol::archive::{
    ArchiveCopy, ArchiveError, ChunkRun, CopyLabel, FileDescription, ManifestUpdate,
};
use stripefs_protocol::compute_checksum;

use crate::{MAX_CHUNK_SIZE, Result};

const MAGIC: &str = "stripefs-archive";
/// Version 2 has added only optional fields.
const FORMAT_VERSION: u32 = 2;
/// Bytes above 127 are always escaped.
const ESCAPED_PATH_BYTES: &AsciiSet = &CONTROLS.add(b'%');

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Manifest {
    pub copy: ArchiveCopy,
    pub description: FileDescription,
    /// Format version 1 lacks it.
    pub label: Option<CopyLabel>,
    /// In ascending order. A chunk in no run is a hole.
    pub chunks: Vec<ChunkRun>,
}

#[derive(Serialize, Deserialize)]
struct StoredManifest {
    path: String,
    file: FileId,
    uid: u32,
    gid: u32,
    mode: u16,
    modification_time: Timestamp,
    archive_time: Timestamp,
    size: u64,
    chunk_size: u32,
    label: Option<CopyLabel>,
    chunks: Vec<ChunkRun>,
}

pub fn create_corruption_error(key: &str, reason: impl ToString) -> ArchiveError {
    ArchiveError::Corrupt { key: key.into(), reason: reason.to_string() }
}

fn compute_document_checksum(key: &str, body: &str) -> String {
    format!("{:08x}", compute_checksum([key, body].concat().as_bytes()))
}

pub fn encode_document(key: &str, value: &impl Serialize) -> Bytes {
    let body = serde_json::to_string(value).expect("documents contain only encodable values") + "\n";
    format!("{MAGIC} {FORMAT_VERSION} {}\n{body}", compute_document_checksum(key, &body)).into()
}

pub fn decode_document<T: DeserializeOwned>(key: &str, document: &[u8]) -> Result<T> {
    let parse_header = || {
        let (version, rest) = document
            .strip_prefix(MAGIC.as_bytes())?
            .strip_prefix(b" ")?
            .utf8_chunks()
            .next()?
            .valid()
            .split_once(' ')?;
        Some((version.parse().ok()?, rest.split_once('\n')?))
    };
    match parse_header() {
        None => Err(create_corruption_error(key, "its header is malformed")),
        Some((1..=FORMAT_VERSION, (checksum, body))) if checksum == compute_document_checksum(key, body) => {
            serde_json::from_str(body).map_err(|error| create_corruption_error(key, error))
        }
        Some((1..=FORMAT_VERSION, _)) => Err(create_corruption_error(key, "it does not match its checksum")),
        Some((version, _)) => Err(ArchiveError::UnknownVersion { key: key.into(), version }),
    }
}

impl Manifest {
    pub(crate) fn encode_manifest(self, key: &str) -> Bytes {
        let Self { copy: ArchiveCopy { size, chunk_size, .. }, description, label, chunks } = self;
        let FileDescription { file, path, uid, gid, mode, modification_time, archive_time } = description;
        let path = percent_encode(&path, ESCAPED_PATH_BYTES).to_string();
        let stored = StoredManifest {
            path,
            file,
            uid,
            gid,
            mode,
            modification_time,
            archive_time,
            size,
            chunk_size,
            label,
            chunks,
        };
        encode_document(key, &stored)
    }

    pub(crate) fn decode_manifest(key: &str, id: ArchiveCopyId, document: &[u8]) -> Result<Self> {
        let StoredManifest {
            path,
            file,
            uid,
            gid,
            mode,
            modification_time,
            archive_time,
            size,
            chunk_size,
            label,
            chunks,
        } = decode_document(key, document)?;
        let path = percent_decode_str(&path).collect();
        let description = FileDescription { file, path, uid, gid, mode, modification_time, archive_time };
        let manifest = Self { copy: ArchiveCopy { id, size, chunk_size }, description, label, chunks };
        if !manifest.is_valid() {
            return Err(create_corruption_error(key, "size, chunk_size, label or chunks is out of range"));
        }
        Ok(manifest)
    }

    /// Differs from the size of the copy after a truncate of the released file.
    pub fn get_file_size(&self) -> u64 {
        self.label.as_ref().map_or(self.copy.size, |label| label.size)
    }

    pub(crate) fn apply_update(&mut self, update: ManifestUpdate) {
        let description = &mut self.description;
        (description.uid, description.gid, description.mode) = (update.uid, update.gid, update.mode);
        if let Some(archived_as) = update.archived_as {
            (description.path, description.archive_time) = archived_as;
        }
        let generation = self.label.as_ref().map(|label| label.generation);
        if let Some(label) = update.label.filter(|label| Some(label.generation) >= generation) {
            if (label.size, label.valid_length) == (self.copy.size, self.copy.size) {
                description.modification_time = label.modification_time;
            }
            self.label = Some(label);
        }
    }

    fn is_valid(&self) -> bool {
        let ArchiveCopy { size, chunk_size, .. } = self.copy;
        let end = self.chunks.iter().try_fold(0, |previous_end, run| {
            let has_valid_table = run.table.is_none_or(|table| {
                (1..=table.data_length).contains(&table.extent_count) && table.data_length <= chunk_size
            });
            run.first.checked_add(run.count).filter(|_| has_valid_table && run.first >= previous_end)
        });
        let has_valid_label = self.label.as_ref().is_none_or(|label| {
            label.size <= MAX_FILE_SIZE
                && label.valid_length <= size.min(label.size)
                && label.striping.validate().is_ok()
        });
        size <= MAX_FILE_SIZE
            && has_valid_label
            && (1..=MAX_CHUNK_SIZE).contains(&chunk_size)
            && end.is_some_and(|end| end <= size.div_ceil(chunk_size.into()))
    }
}
