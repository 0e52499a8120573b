//! The arguments that name a tier.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use stripefs_archive::KeyFile;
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
    /// A TOML file of mode 0600 with access_key_id and secret_access_key, and session_token if they are temporary
    #[arg(long, value_name = "FILE", requires = "endpoint")]
    keys: Option<PathBuf>,
}

fn is_name(text: &str) -> bool {
    !matches!(text, "" | "." | "..")
        && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
}

pub fn load_keys(path: &Path) -> Result<AccessKeys> {
    KeyFile::load_file(path)?.into_fixed_keys().context("it has a session_token, so it needs --tier")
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
        self.build_location(false)
    }

    /// With `leaves_keys_in_file`, or if they are temporary, whoever opens the tier reads the file.
    pub fn build_location(&self, leaves_keys_in_file: bool) -> Result<TierLocation> {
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
        let (endpoint, region, bucket, prefix) =
            (parse_endpoint(endpoint)?, self.region.clone(), bucket.into(), prefix.into());
        let key_file = (!leaves_keys_in_file).then(|| KeyFile::load_file(keys)).transpose();
        let key_file = key_file.with_context(|| format!("cannot use --keys {keys:?}"))?;
        Ok(match key_file.and_then(KeyFile::into_fixed_keys) {
            Some(keys) => TierLocation::S3 { endpoint, region, bucket, prefix, keys },
            None => TierLocation::S3WithKeyFile {
                endpoint,
                region,
                bucket,
                prefix,
                key_path: std::path::absolute(keys)?,
            },
        })
    }
}
