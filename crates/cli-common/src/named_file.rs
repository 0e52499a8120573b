//! The paths of files that the cluster reports by ID.

use serde_json::{Value, json};
use stripefs_client::{Administration, Result};
use stripefs_layout::FileId;
use stripefs_protocol::metadata::GetPaths;
use stripefs_terminal::output::escape_text;

/// A file with one of its paths, unless it is unlinked.
pub struct NamedFile {
    pub file: FileId,
    pub path: Option<bytes::Bytes>,
}

impl NamedFile {
    pub async fn look_up_all(administration: &Administration, files: Vec<FileId>) -> Result<Vec<Self>> {
        let mut paths = Vec::new();
        for files in files.chunks(GetPaths::MAX_FILE_COUNT) {
            paths.extend(administration.call(GetPaths { files: files.to_vec() }).await?);
        }
        Ok(files.into_iter().zip(paths).map(|(file, path)| Self { file, path }).collect())
    }

    pub fn format_path(&self) -> String {
        self.path.as_ref().map_or_else(|| format!("(unlinked file {})", self.file), escape_text)
    }

    pub fn get_json_path(&self) -> Value {
        json!(self.path.as_deref().map(String::from_utf8_lossy))
    }
}
