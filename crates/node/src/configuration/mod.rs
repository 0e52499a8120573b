//! The TOML configuration file, which has the same keys for every kind of node and for administrators.

mod address;
mod bandwidth;
mod metrics_address;
mod settings;

use std::fs;
use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

pub use address::{resolve_address, validate_address};
use anyhow::{Context, Result, ensure};
pub use bandwidth::Bandwidth;
pub use metrics_address::MetricsAddress;
use serde::{Deserialize, Serialize};
use settings::is_default;
pub use settings::{LogFormat, MetadataSettings, MountSettings, ProcessSettings, ServerSettings};
use stripefs_client::ClientOptions;
use stripefs_engine::FlashOptions;
use stripefs_rpc::{AddressFile, Credential};
use stripefs_terminal::output::print_diagnostic;

use crate::monitoring::logging::parse_log_filter;

pub const CONFIGURATION_FILE_NAME: &str = "stripefs.toml";
pub const ADDRESS_FILE_NAME: &str = "metadata-addresses";
pub const DEFAULT_METADATA_PORT: u16 = 7400;
pub const DEFAULT_SERVER_PORT: u16 = 7401;
const FORMAT_VERSION: u32 = 1;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Configuration {
    #[serde(default = "get_format_version")]
    version: u32,
    /// The `HOST:PORT` of each metadata replica.
    pub metadata_addresses: Vec<String>,
    pub credential: PathBuf,
    #[serde(default, skip_serializing_if = "is_default")]
    pub process: ProcessSettings,
    #[serde(default, skip_serializing_if = "is_default")]
    pub metadata: MetadataSettings,
    #[serde(default, skip_serializing_if = "is_default")]
    pub server: ServerSettings,
    #[serde(default, skip_serializing_if = "is_default")]
    pub mount: MountSettings,
    /// The directory of the file, in which a node also keeps what it learns.
    #[serde(skip)]
    directory: PathBuf,
}

fn get_format_version() -> u32 {
    FORMAT_VERSION
}

impl Configuration {
    pub fn new(metadata_addresses: Vec<String>, credential: impl Into<PathBuf>) -> Self {
        Self {
            version: FORMAT_VERSION,
            metadata_addresses,
            credential: credential.into(),
            process: ProcessSettings::default(),
            metadata: MetadataSettings::default(),
            server: ServerSettings::default(),
            mount: MountSettings::default(),
            directory: PathBuf::new(),
        }
    }

    /// Reads `path`, or `stripefs.toml` in it, and makes the paths in the file absolute.
    pub fn load(path: &Path) -> Result<Self> {
        let file = std::path::absolute(get_file_path(path))?;
        let mut configuration = Self::read_file(&file)?;
        configuration.directory = file.with_file_name("");
        configuration.resolve_paths(&file.with_file_name(""))?;
        Ok(configuration)
    }

    /// Makes the relative paths, which start at `base`, absolute.
    pub fn resolve_paths(&mut self, base: &Path) -> Result<()> {
        let Self { credential, process, metadata, server, mount, .. } = self;
        let optional_paths = [
            &mut process.pid_file,
            &mut metadata.directory,
            &mut metadata.default_tier,
            &mut server.flash_directory,
            &mut mount.mount_point,
        ];
        for path in optional_paths.into_iter().flatten().chain(&mut server.targets).chain([credential]) {
            *path = std::path::absolute(base.join(&path))?.components().collect();
        }
        Ok(())
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub fn has_same_settings(&self, other: &Self) -> bool {
        *self == Self { directory: self.directory.clone(), ..other.clone() }
    }

    /// Reads `path`, or `stripefs.toml` in it, and leaves relative paths as they are.
    pub fn read(path: &Path) -> Result<Self> {
        Self::read_file(&get_file_path(path))
    }

    fn read_file(file: &Path) -> Result<Self> {
        let text = fs::read_to_string(file).with_context(|| format!("cannot read configuration {file:?}"))?;
        Self::parse(&text).with_context(|| format!("invalid configuration {file:?}"))
    }

    fn parse(text: &str) -> Result<Self> {
        // Checked first, because a later version may have keys that this one does not know.
        if let Some(version) = text.parse::<toml::Table>()?.get("version") {
            let is_supported = version.as_integer() == Some(FORMAT_VERSION.into());
            ensure!(is_supported, "version = {version} is not supported; expected {FORMAT_VERSION}");
        }
        let configuration: Self = toml::from_str(text)?;
        configuration.validate_settings()?;
        Ok(configuration)
    }

    /// Checks the values that their types do not restrict. An error starts with the key.
    pub fn validate_settings(&self) -> Result<()> {
        let Self { metadata_addresses, process, metadata, server, mount, .. } = self;
        ensure!(!metadata_addresses.is_empty(), "metadata_addresses is empty");
        let addresses = [
            ("metadata_addresses", metadata_addresses.as_slice()),
            ("metadata.address", metadata.address.as_slice()),
            ("server.address", server.address.as_slice()),
        ];
        for (key, values) in addresses {
            values.iter().try_for_each(|address| validate_address(address)).context(key)?;
        }
        let labels = [
            ("server.name", &server.name),
            ("server.failure_domain", &server.failure_domain),
            ("server.pool", &server.pool),
        ];
        for (key, label) in labels.into_iter().filter_map(|(key, label)| Some((key, label.as_ref()?))) {
            // "rack3 " beside "rack3" would put both copies in one rack.
            ensure!(
                (1..=255).contains(&label.len()) && label.trim() == label,
                "{key}: {label:?} must have 1 to 255 bytes, and no white space at its ends"
            );
        }
        let paths = [
            ("credential", std::slice::from_ref(&self.credential)),
            ("metadata.directory", metadata.directory.as_slice()),
            ("metadata.default_tier", metadata.default_tier.as_slice()),
            ("server.targets", &server.targets),
            ("server.flash_directory", server.flash_directory.as_slice()),
            ("mount.mount_point", mount.mount_point.as_slice()),
        ];
        for (key, values) in paths {
            for (index, path) in values.iter().enumerate() {
                ensure!(!path.as_os_str().is_empty(), "{key}: a path is empty");
                ensure!(!values[..index].contains(path), "{key}: {path:?} is listed twice");
            }
        }
        ensure!(server.capacity_bytes != Some(0), "server.capacity_bytes: the capacity must be above 0");
        if let Some(FlashOptions { directory, capacity_bytes }) = self.get_flash_options() {
            ensure!(
                capacity_bytes >= FlashOptions::MIN_CAPACITY_BYTES,
                "server.flash_capacity_bytes: each target gets {capacity_bytes} bytes; expected at least {}",
                FlashOptions::MIN_CAPACITY_BYTES
            );
            ensure!(
                server.targets.iter().all(|target| !directory.starts_with(target)),
                "server.flash_directory: {directory:?} is inside a target"
            );
        }
        if let Some(filter) = &process.log_filter {
            parse_log_filter(filter).context("process.log_filter")?;
        }
        mount.options.join(",").parse::<stripefs_fuse::MountOptions>().context("mount.options")?;
        Ok(())
    }

    /// Returns each target's equal part of the flash device.
    pub fn get_flash_options(&self) -> Option<FlashOptions> {
        let target_count = self.server.targets.len().max(1) as u64;
        let capacity_bytes = self.server.flash_capacity_bytes.unwrap_or(u64::MAX) / target_count;
        Some(FlashOptions { directory: self.server.flash_directory.clone()?, capacity_bytes })
    }

    /// Atomically replaces `stripefs.toml` in `directory`. Refuses settings that could not be read again.
    pub fn save(&self, directory: &Path) -> Result<()> {
        self.validate_settings()?;
        write_file_atomically(&directory.join(CONFIGURATION_FILE_NAME), &toml::to_string(self)?)
    }

    pub fn load_credential(&self) -> Result<Credential> {
        Ok(Credential::load(&self.credential)?)
    }

    pub fn get_client_options(&self) -> Result<ClientOptions> {
        let options = ClientOptions::new(self.resolve_metadata_addresses()?, &self.credential);
        Ok(ClientOptions { address_file: Some(self.get_address_file()), ..options })
    }

    pub fn get_address_file(&self) -> AddressFile {
        AddressFile(self.directory.join(ADDRESS_FILE_NAME))
    }

    /// Gives `directory` the metadata addresses that were learned here, unless it has learned its own.
    pub fn copy_address_file(&self, directory: &Path) -> Result<()> {
        let (source, destination) = (self.get_address_file().0, directory.join(ADDRESS_FILE_NAME));
        if source.exists() && !destination.exists() {
            write_file_atomically(&destination, &fs::read_to_string(source)?)?;
        }
        Ok(())
    }

    /// Returns the configured addresses, and those learned from the cluster.
    ///
    /// Skips names that do not resolve, because a lost or replaced replica must not keep other nodes from starting.
    pub fn resolve_metadata_addresses(&self) -> Result<Vec<SocketAddr>> {
        let (mut addresses, mut errors) = (Vec::new(), Vec::new());
        for name in &self.metadata_addresses {
            match resolve_address(name) {
                Ok(address) => addresses.push(address),
                Err(error) => errors.push(format!("{error:#}")),
            }
        }
        let file = self.get_address_file();
        match file.load_addresses() {
            Ok(learned) => addresses.extend(learned),
            Err(error) => print_diagnostic(format_args!("stripefs: cannot read {:?}: {error}", file.0)),
        }
        addresses.sort();
        addresses.dedup();
        ensure!(!addresses.is_empty(), "none of metadata_addresses resolves: {}", errors.join("; "));
        errors.iter().for_each(|error| tracing::warn!(error, "skipping one of metadata_addresses"));
        Ok(addresses)
    }
}

/// Replaces `path` durably with a file that all users can read.
pub fn write_file_atomically(path: &Path, text: &str) -> Result<()> {
    let write = || -> Result<()> {
        let directory = std::path::absolute(path)?.with_file_name("");
        let mut file = tempfile::NamedTempFile::new_in(&directory)?;
        file.write_all(text.as_bytes())?;
        rustix::fs::fchmod(&file, 0o644.into())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        Ok(fs::File::open(directory)?.sync_all()?)
    };
    write().with_context(|| format!("cannot write {path:?}"))
}

fn get_file_path(path: &Path) -> PathBuf {
    if path.is_file() { path.to_owned() } else { path.join(CONFIGURATION_FILE_NAME) }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINIMAL: &str = "metadata_addresses = [\"localhost:7400\"]\ncredential = \"a.pem\"\n";

    #[test]
    fn byte_order_mark_and_crlf_are_accepted() {
        let text = format!("\u{feff}{MINIMAL}[server]\ntargets = [\"a\", \"/b\"]\n").replace('\n', "\r\n");
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join(CONFIGURATION_FILE_NAME), text).unwrap();
        let configuration = Configuration::load(directory.path()).unwrap();
        assert_eq!(configuration.server.targets, [directory.path().join("a"), "/b".into()]);
        assert_eq!(configuration.resolve_metadata_addresses().unwrap(), ["127.0.0.1:7400".parse().unwrap()]);
    }

    #[test]
    fn a_missing_file_is_named() {
        let directory = tempfile::tempdir().unwrap();
        let message = Configuration::load(&directory.path().join("absent")).unwrap_err().to_string();
        assert!(message.ends_with("/absent/stripefs.toml\""), "{message}");
    }

    #[test]
    fn sizes_and_rates_are_numbers_or_strings() {
        let parse_server = |keys| Configuration::parse(&format!("{MINIMAL}[server]\n{keys}")).unwrap().server;
        assert_eq!(
            parse_server("capacity_bytes = 2048\nbandwidth_limit = 500"),
            parse_server("capacity_bytes = \"2K\"\nbandwidth_limit = \"500M\"")
        );
    }

    #[test]
    fn errors_name_the_key_or_value() {
        let cases = [
            (format!("{MINIMAL}[server]\ntarget = []"), "unknown field `target`"),
            (format!("{MINIMAL}[process]\nthread_count = 0"), "thread_count = 0"),
            (format!("{MINIMAL}[process]\nlog_format = \"xml\""), "xml"),
            (format!("{MINIMAL}[process]\nlog_filter = \"warning\""), "process.log_filter: \"warning\""),
            (format!("version = 2\nnew_key = 1\n{MINIMAL}"), "version = 2 is not supported"),
            (MINIMAL.replace(":7400", ""), "metadata_addresses: address \"localhost\""),
            (format!("{MINIMAL}[server]\naddress = \"s0\""), "server.address: address \"s0\""),
            (
                format!("{MINIMAL}[server]\ntargets = [\"a\", \"a/\"]"),
                "server.targets: \"a/\" is listed twice",
            ),
            (format!("{MINIMAL}[server]\nfailure_domain = \"r1 \""), "server.failure_domain: \"r1 \""),
            (format!("{MINIMAL}[server]\ncapacity_bytes = \"1X\""), "size \"1X\""),
            (
                format!(
                    "{MINIMAL}[server]\ntargets = ['/a', '/b']\nflash_directory = '/f'\nflash_capacity_bytes = '1M'"
                ),
                "each target gets 524288 bytes",
            ),
            (format!("{MINIMAL}[server]\ntargets = ['/a']\nflash_directory = '/a/f'"), "is inside a target"),
            (
                format!("{MINIMAL}[mount]\noptions = [\"sotf\"]"),
                "mount.options: unknown mount option \"sotf\"",
            ),
            (MINIMAL.replace(":7400", ":7400,b:7400"), "is not HOST:PORT"),
            ("credential = \"a\"".to_owned(), "metadata_addresses"),
        ];
        for (text, expected) in cases {
            let message = format!("{:#}", Configuration::parse(&text).unwrap_err());
            assert!(message.contains(expected), "{message}");
        }
    }
}
