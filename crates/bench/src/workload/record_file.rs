//! One writer's handle of a shared file.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::Result;
use bytes::Bytes;

/// Calls on a mounted file block their thread.
pub enum RecordFile {
    Mounted(fs::File),
    Library(stripefs_client::File),
}

impl RecordFile {
    pub fn open_mounted(path: &Path) -> Result<Self> {
        Ok(Self::Mounted(fs::File::options().read(true).write(true).open(path)?))
    }

    pub async fn write_record(&self, offset: u64, data: Bytes) -> Result<()> {
        match self {
            Self::Mounted(file) => file.write_all_at(&data, offset)?,
            Self::Library(file) => file.write_at(offset, data).await?,
        }
        Ok(())
    }

    /// Returns fewer bytes at the end of the file.
    pub async fn read_record(&self, offset: u64, size: u64) -> Result<Bytes> {
        match self {
            Self::Mounted(file) => {
                let mut data = vec![0; size as usize];
                let length = file.read_at(&mut data, offset)?;
                Ok(Bytes::from(data).slice(..length))
            }
            Self::Library(file) => Ok(file.read_at(offset, size as usize).await?),
        }
    }

    pub async fn sync_and_close(self) -> Result<()> {
        match self {
            Self::Mounted(file) => file.sync_all()?,
            Self::Library(file) => {
                file.sync_data().await?;
                file.close().await?;
            }
        }
        Ok(())
    }
}
