//! The directory of a run, which root must reach with and without root squash: part 0 has an administrator's
//! credential, while the mounts and the other parts have a client's.

use std::path::Path;

use stripefs_client::{AttributeChanges, Client, Error, FileError, RenameMode, Result, get_current_user};

/// Only the run's directory keeps other users out, because the owners of its content vary with the credential.
pub const INNER_DIRECTORY_MODE: u16 = 0o777;
pub const FILE_MODE: u16 = 0o666;
const SQUASHED_UID: u32 = 65_534;

/// Creates `directory` unless another part has. The rename keeps other parts from seeing its first owner.
pub async fn create_run_directory(client: &Client, directory: &Path) -> Result<()> {
    let file_system = client.get_file_system();
    let temporary_path = directory.with_added_extension(format!("{:08x}", rand::random::<u32>()));
    let attributes = file_system.create_directory(&temporary_path, 0o700).await?;
    if attributes.uid == 0 {
        let changes = AttributeChanges { uid: Some(SQUASHED_UID), ..AttributeChanges::default() };
        client.set_attributes(&get_current_user(), attributes.file, changes, false).await?;
    }
    match file_system.rename_entry(&temporary_path, directory, RenameMode::NoReplace).await {
        Err(Error::File(FileError::AlreadyExists)) => file_system.remove_entry(&temporary_path).await,
        result => result,
    }
}
