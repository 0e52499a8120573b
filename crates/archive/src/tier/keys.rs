//! The keys of an S3 tier: fixed ones, or those in a file that something else renews.

use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use object_store::CredentialProvider;
use object_store::aws::AwsCredential;
use parking_lot::Mutex;
use serde::Deserialize;
use stripefs_protocol::archive::AccessKeys;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);
const MAX_FILE_SIZE: u64 = 64 << 10;
/// A running request may still use keys that were replaced.
const REDACTED_VERSION_COUNT: usize = 4;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyFile {
    pub access_key_id: String,
    pub secret_access_key: String,
    /// Only temporary keys have one.
    pub session_token: Option<String>,
}

impl KeyFile {
    /// No error quotes the file.
    pub fn load_file(path: &Path) -> io::Result<Self> {
        let metadata = std::fs::metadata(path)?;
        let mode = metadata.permissions().mode() & 0o777;
        if !metadata.is_file() || metadata.len() > MAX_FILE_SIZE {
            return Err(io::Error::other(format!(
                "expected a regular file of at most {MAX_FILE_SIZE} bytes"
            )));
        } else if mode & 0o077 != 0 {
            return Err(io::Error::other(format!(
                "its mode is {mode:04o}, which lets other users read it; expected 0600"
            )));
        }
        let is_token = |text: &String| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_graphic());
        let is_valid = |keys: &Self| {
            [&keys.access_key_id, &keys.secret_access_key]
                .into_iter()
                .chain(&keys.session_token)
                .all(is_token)
        };
        toml::from_str(&std::fs::read_to_string(path)?).ok().filter(is_valid).ok_or_else(|| {
            io::Error::other("expected the lines access_key_id = \"...\" and secret_access_key = \"...\", and optionally session_token = \"...\"")
        })
    }

    /// Returns `None` for temporary keys, which must stay in their file.
    pub fn into_fixed_keys(self) -> Option<AccessKeys> {
        let Self { access_key_id, secret_access_key, session_token } = self;
        session_token.is_none().then_some(AccessKeys { access_key_id, secret_access_key })
    }

    fn into_credential(self) -> Arc<AwsCredential> {
        Arc::new(AwsCredential {
            key_id: self.access_key_id,
            secret_key: self.secret_access_key,
            token: self.session_token,
        })
    }
}

pub(super) struct KeyProvider {
    path: Option<PathBuf>,
    /// The newest first. It is never empty.
    versions: Mutex<Vec<Arc<AwsCredential>>>,
    load_time: tokio::sync::Mutex<Instant>,
    load_error: Mutex<Option<String>>,
}

impl std::fmt::Debug for KeyProvider {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("KeyProvider(redacted)")
    }
}

fn load_key_file(path: &Path) -> Result<KeyFile, String> {
    KeyFile::load_file(path).map_err(|error| format!("cannot use the key file {path:?}: {error}"))
}

impl KeyProvider {
    fn new(path: Option<PathBuf>, keys: KeyFile) -> Self {
        let versions = Mutex::new(vec![keys.into_credential()]);
        Self { path, versions, load_time: Instant::now().into(), load_error: Mutex::default() }
    }

    pub fn from_keys(AccessKeys { access_key_id, secret_access_key }: AccessKeys) -> Self {
        Self::new(None, KeyFile { access_key_id, secret_access_key, session_token: None })
    }

    pub fn from_file(path: &Path) -> Result<Self, String> {
        Ok(Self::new(Some(path.into()), load_key_file(path)?))
    }

    /// Removes the keys, which an S3 server can repeat, and adds why they may be outdated.
    pub fn prepare_error_message(&self, mut message: String) -> String {
        for keys in self.versions.lock().iter() {
            for secret in keys.token.iter().chain([&keys.secret_key, &keys.key_id]) {
                message = message.replace(secret, "<redacted>");
            }
        }
        self.load_error.lock().iter().fold(message, |message, error| format!("{message}; {error}"))
    }

    /// Keeps the last keys while the file is missing or half written.
    async fn reload_keys(&self) {
        let Some(path) = self.path.clone() else { return };
        let mut load_time = self.load_time.lock().await;
        if load_time.elapsed() < RELOAD_INTERVAL {
            return;
        }
        let Ok(result) = tokio::task::spawn_blocking(move || load_key_file(&path)).await else { return };
        *load_time = Instant::now();
        *self.load_error.lock() = result.as_ref().err().cloned();
        let mut versions = self.versions.lock();
        if let Some(keys) = result.ok().map(KeyFile::into_credential).filter(|keys| *keys != versions[0]) {
            versions.insert(0, keys);
            versions.truncate(REDACTED_VERSION_COUNT);
        }
    }
}

#[async_trait::async_trait]
impl CredentialProvider for KeyProvider {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        self.reload_keys().await;
        Ok(self.versions.lock()[0].clone())
    }
}
