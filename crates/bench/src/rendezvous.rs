//! Lets the parts of a run exchange values, through one file in the file system under test.
//!
//! Each part appends one line of JSON per step, and reads the file until it has every part's line.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use stripefs_client::{Client, File, OpenOptions, StripeCount, Striping};
use stripefs_layout::{MAX_STRIPE_SIZE, MIB};
use stripefs_terminal::output::{escape_text, join_items};

use crate::run_directory::FILE_MODE;

const FORMAT_VERSION: u32 = 1;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A part polls at intervals of its waiting time divided by this, so a long wait adds little load.
const POLL_INTERVAL_DIVISOR: u32 = 20;
const MAX_LISTED_INDEX_COUNT: usize = 16;

#[derive(Serialize, Deserialize)]
struct Line<B> {
    version: u32,
    index: u64,
    body: B,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Body {
    Step { number: u64, value: Value },
    Abort { reason: String },
}

/// Another part has failed, and has told all others.
#[derive(Debug, thiserror::Error)]
#[error("part {index} failed: {reason}")]
pub struct RemoteFailure {
    index: u64,
    reason: String,
}

pub struct Rendezvous {
    file: File,
    index: u64,
    count: u64,
    timeout: Duration,
    step_number: u64,
    read_offset: u64,
    partial_line: Vec<u8>,
    /// By step number, then by index.
    values: BTreeMap<u64, BTreeMap<u64, Value>>,
}

impl Rendezvous {
    pub async fn open(
        client: &Client,
        path: &Path,
        index: u64,
        count: u64,
        timeout: Duration,
    ) -> Result<Self> {
        let striping = Some(Striping::new(MAX_STRIPE_SIZE, StripeCount::AtMost(1)));
        let options = OpenOptions { striping, ..OpenOptions::for_creating(FILE_MODE) };
        let file = client.get_file_system().open_file(path, &options).await?;
        let (partial_line, values) = Default::default();
        Ok(Self { file, index, count, timeout, step_number: 0, read_offset: 0, partial_line, values })
    }

    async fn append_line(&self, body: Body) -> Result<()> {
        let mut line = serde_json::to_vec(&Line { version: FORMAT_VERSION, index: self.index, body })?;
        line.push(b'\n');
        self.file.append_data(line.into()).await?;
        Ok(())
    }

    /// Makes the next exchange of every other part fail.
    pub async fn abort_run(&self, reason: String) -> Result<()> {
        tokio::time::timeout(self.timeout, self.append_line(Body::Abort { reason })).await?
    }

    fn parse_line(&mut self, line: &[u8]) -> Result<()> {
        let Line { version, index, body } = serde_json::from_slice::<Line<Value>>(line)?;
        ensure!(version == FORMAT_VERSION, "part {index} uses version {version}; expected {FORMAT_VERSION}");
        match serde_json::from_value(body)? {
            Body::Abort { reason } => bail!(RemoteFailure { index, reason: escape_text(reason) }),
            Body::Step { number, value } => {
                ensure!(index < self.count, "part {index} has joined, but --count is {}", self.count);
                let previous = self.values.entry(number).or_default().insert(index, value);
                ensure!(
                    previous.is_none(),
                    "two parts have index {index}, or an earlier run used this --name"
                );
            }
        }
        Ok(())
    }

    async fn wait_for_step(&mut self) -> Result<()> {
        let start_time = Instant::now();
        loop {
            let data = self.file.read_at(self.read_offset, MIB as usize).await?;
            self.read_offset += data.len() as u64;
            for piece in data.split_inclusive(|&byte| byte == b'\n') {
                self.partial_line.extend_from_slice(piece);
                if piece.ends_with(b"\n") {
                    let line = std::mem::take(&mut self.partial_line);
                    self.parse_line(&line)?;
                }
            }
            if data.len() == MIB as usize {
                continue;
            }
            if self.values.entry(self.step_number).or_default().len() as u64 == self.count {
                return Ok(());
            }
            let interval = start_time.elapsed() / POLL_INTERVAL_DIVISOR;
            tokio::time::sleep(interval.clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)).await;
        }
    }

    /// Returns every part's value, by index, once all parts have made this call.
    pub async fn exchange_values<T: Serialize + DeserializeOwned>(&mut self, value: T) -> Result<Vec<T>> {
        let (body, timeout) =
            (Body::Step { number: self.step_number, value: serde_json::to_value(value)? }, self.timeout);
        let exchange = async {
            self.append_line(body).await?;
            self.wait_for_step().await
        };
        let result = tokio::time::timeout(timeout, exchange).await;
        let values = self.values.remove(&self.step_number).unwrap_or_default();
        self.step_number += 1;
        result.with_context(|| {
            let missing = (0..self.count).filter(|index| !values.contains_key(index));
            let missing = join_items(missing.take(MAX_LISTED_INDEX_COUNT), ", ");
            format!("these parts did not arrive within --timeout {}: {missing}", timeout.as_secs())
        })??;
        Ok(values.into_values().map(serde_json::from_value).collect::<Result<_, _>>()?)
    }
}
