//! Follows the membership of the metadata service, so that a node still finds it after its replicas are replaced.

use std::fs;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use stripefs_protocol::metadata::ListMetadataAddresses;

use crate::MetadataClient;

const HEADER: &str = "stripefs metadata addresses version 1";

/// Keeps the members' addresses across restarts of a node, one on each line after a header.
#[derive(Clone, Debug)]
pub struct AddressFile(pub PathBuf);

impl AddressFile {
    /// Returns no address if the file does not exist.
    pub fn load_addresses(&self) -> io::Result<Vec<SocketAddr>> {
        let text = match fs::read_to_string(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            result => result?,
        };
        let mut lines = text.lines();
        if lines.next() != Some(HEADER) {
            return Err(io::Error::other(format!("expected the first line {HEADER:?}")));
        }
        let parse_line =
            |line: &str| line.parse().map_err(|error| io::Error::other(format!("{line:?}: {error}")));
        lines.map(parse_line).collect()
    }

    /// Replaces the file atomically, unless it already lists `addresses`.
    pub fn save_addresses(&self, addresses: &[SocketAddr]) -> io::Result<()> {
        if self.load_addresses().is_ok_and(|saved| saved == addresses) {
            return Ok(());
        }
        let mut file = tempfile::NamedTempFile::new_in(self.0.parent().unwrap_or(Path::new(".")))?;
        writeln!(file, "{HEADER}")?;
        addresses.iter().try_for_each(|address| writeln!(file, "{address}"))?;
        file.as_file().set_permissions(fs::Permissions::from_mode(0o644))?;
        file.as_file().sync_all()?;
        file.persist(&self.0)?;
        Ok(())
    }
}

/// Adds each new member to `client` and records the members in `file`, for as long as `is_needed` holds.
///
/// `file` is written only once the members differ from the addresses with which `client` started.
/// Runs on tokio.
pub async fn follow_membership(
    client: MetadataClient,
    file: Option<AddressFile>,
    is_needed: impl Fn() -> bool,
) {
    let mut recorded = client.get_addresses();
    recorded.sort();
    let mut known_digest = None;
    while is_needed() {
        let interval = client.wait_for_membership_query();
        if let Some(members) = client.query_membership(ListMetadataAddresses, &mut known_digest).await
            && members != recorded
        {
            client.add_addresses(members.iter().copied());
            recorded.clone_from(&members);
            if let Some(file) = file.clone() {
                tokio::task::spawn_blocking(move || {
                    if let Err(error) = file.save_addresses(&members) {
                        tracing::warn!(path = ?file.0, %error, ?members, "cannot record the metadata addresses");
                    }
                });
            }
        }
        interval.await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn addresses_round_trip_and_an_unknown_version_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let file = AddressFile(directory.path().join("addresses"));
        assert_eq!(file.load_addresses().unwrap(), []);
        let addresses = ["127.0.0.1:1", "[::1]:2"].map(|address| address.parse().unwrap());
        file.save_addresses(&addresses).unwrap();
        assert_eq!(file.load_addresses().unwrap(), addresses);
        fs::write(&file.0, HEADER.replace('1', "2")).unwrap();
        assert!(file.load_addresses().unwrap_err().to_string().contains("version 1"));
    }
}
