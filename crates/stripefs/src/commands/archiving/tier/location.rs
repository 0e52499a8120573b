//! The arguments that name a tier.

use std::fs::File;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use stripefs_protocol::archive::{AccessKeys, TierLocation};
use url::Url;

#[derive(Args)]
pub struct TierArguments {
    /// A directory that all storage servers share, or s3://BUCKET/PREFIX
    #[arg(value_name = "TIER")]
    pub tier: String,
    /// The URL of the S3 service
    #[arg(long, value_name = "URL", requires = "keys")]
    endpoint: Option<String>,
    /// The S3 region
    #[arg(long, value_name = "NAME", default_value = "us-east-1")]
    region: String,
    /// A TOML file of mode 0600 with access_key_id and secret_access_key
    #[arg(long, value_name = "FILE", requires = "endpoint")]
    keys: Option<PathBuf>,
}

fn is_token(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_graphic())
}

fn is_name(text: &str) -> bool {
    !matches!(text, "" | "." | "..")
        && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
}

pub fn load_keys(path: &Path) -> Result<AccessKeys> {
    let file = File::open(path)?;
    let mode = file.metadata()?.permissions().mode() & 0o777;
    ensure!(mode & 0o077 == 0, "its mode is {mode:04o}, which lets other users read it; expected 0600");
    // The parser's message would quote the file.
    toml::from_str(&io::read_to_string(file)?)
        .ok()
        .filter(|keys: &AccessKeys| is_token(&keys.access_key_id) && is_token(&keys.secret_access_key))
        .ok_or_else(|| anyhow!("expected the lines access_key_id = \"...\" and secret_access_key = \"...\""))
}

/// An error does not repeat `endpoint`, which may contain a password.
fn parse_endpoint(endpoint: &str) -> Result<String> {
    let url = Url::parse(endpoint).context("--endpoint is not a URL")?;
    let origin = url.origin().ascii_serialization();
    ensure!(
        matches!(url.scheme(), "http" | "https") && url.as_str().strip_suffix('/') == Some(&origin),
        "--endpoint must be https://HOST[:PORT] or http://HOST[:PORT], without a user or a path"
    );
    Ok(origin)
}

impl TierArguments {
    /// Returns the arguments of a second tier. An S3 tier inherits the settings that are `None`.
    pub fn derive_arguments(
        &self,
        tier: String,
        endpoint: Option<String>,
        region: Option<String>,
        keys: Option<PathBuf>,
    ) -> Self {
        let endpoint = endpoint.or(self.endpoint.clone().filter(|_| tier.starts_with("s3://")));
        Self {
            tier,
            endpoint,
            region: region.unwrap_or(self.region.clone()),
            keys: keys.or(self.keys.clone()),
        }
    }

    pub fn load_location(&self) -> Result<TierLocation> {
        let Some(path) = self.tier.strip_prefix("s3://") else {
            ensure!(!self.tier.contains("://"), "TIER has an unknown scheme; expected s3:// or a directory");
            ensure!(self.endpoint.is_none(), "--endpoint needs a TIER that starts with s3://");
            return Ok(TierLocation::Directory { path: std::path::absolute(&self.tier)? });
        };
        let (endpoint, keys) = self
            .endpoint
            .as_ref()
            .zip(self.keys.as_ref())
            .context("an S3 tier needs --endpoint and --keys")?;
        let path = path.trim_end_matches('/');
        ensure!(
            path.split('/').all(is_name) && is_name(&self.region),
            "the bucket, each part of the prefix and --region may have only letters, digits, '-', '_' and '.'"
        );
        let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
        Ok(TierLocation::S3 {
            endpoint: parse_endpoint(endpoint)?,
            region: self.region.clone(),
            bucket: bucket.into(),
            prefix: prefix.into(),
            keys: load_keys(keys).with_context(|| format!("cannot use --keys {keys:?}"))?,
        })
    }
}
