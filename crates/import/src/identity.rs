//! Tells the source of an import from another file system whose root has the same inode number.

use std::time::{SystemTime, UNIX_EPOCH};

use stripefs_client::{Bytes, Error};
use stripefs_protocol::import::ImportId;
use stripefs_protocol::metadata::{
    ExtendedAttributeChange, FileError, GetExtendedAttribute, SetExtendedAttribute,
};

use crate::{ImportError, Importer, ROOT_USER};

/// Of the directory that holds the unpublished tree, which the publication deletes.
const BIRTH_TIME_ATTRIBUTE: &[u8] = b"trusted.source_birth_time";

fn encode_time(time: Option<SystemTime>) -> Option<Bytes> {
    Some(time?.duration_since(UNIX_EPOCH).ok()?.as_nanos().to_string().into())
}

impl Importer {
    pub(crate) async fn check_birth_time(
        &self,
        import: ImportId,
        birth_time: Option<SystemTime>,
    ) -> Result<(), ImportError> {
        let Some(value) = encode_time(birth_time) else { return Ok(()) };
        let request =
            GetExtendedAttribute { user: ROOT_USER, file: import, name: BIRTH_TIME_ATTRIBUTE.into() };
        match self.administration.call(request).await {
            Ok(stored_value) if stored_value != value => Err(ImportError::OtherSource(import)),
            Ok(_) | Err(Error::File(FileError::NoAttribute)) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    pub(crate) async fn store_birth_time(
        &self,
        import: ImportId,
        birth_time: Option<SystemTime>,
    ) -> Result<(), ImportError> {
        let Some(change) = encode_time(birth_time).map(ExtendedAttributeChange::Set) else { return Ok(()) };
        let name = BIRTH_TIME_ATTRIBUTE.into();
        let build_request = |id| SetExtendedAttribute { id, user: ROOT_USER, file: import, name, change };
        Ok(self.administration.call_with_id(build_request).await.map(drop)?)
    }
}
