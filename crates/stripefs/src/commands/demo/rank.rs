//! One process of the demo's checkpoint. It writes or verifies every `rank_count`-th record.
//!
//! It prints one line per record: the call's duration in microseconds, and the number of wrong bytes.

use std::fs;
use std::io;
use std::os::unix::fs::FileExt;
use std::time::Instant;

use anyhow::Result;
use bytes::Bytes;
use clap::Args;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stripefs_client::{Client, OpenOptions, get_current_user};
use stripefs_layout::MIB;

use crate::commands::connection::ClusterSelector;
use crate::commands::location::Location;
use crate::output::print_line;

pub const RECORD_SIZE: u64 = MIB;

#[derive(Args)]
pub struct RankArguments {
    path: Location,
    rank: u64,
    rank_count: usize,
    record_count: u64,
    /// Verify that the records hold this pass. Without it, write passes until standard input closes
    #[arg(long)]
    verify_pass: Option<u64>,
}

enum Checkpoint {
    Mounted(fs::File),
    Library(Client, stripefs_client::File),
}

impl Checkpoint {
    async fn open(selector: &ClusterSelector, location: &Location) -> Result<Self> {
        Ok(match location {
            Location::Mounted(path) => Self::Mounted(fs::File::options().read(true).write(true).open(path)?),
            Location::InCluster(path) => {
                let client = selector.connect_client().await?;
                let file = client.open_path(&get_current_user(), path, &OpenOptions::for_writing()).await?;
                Self::Library(client, file)
            }
        })
    }

    async fn write_record(&self, offset: u64, data: Bytes) -> Result<()> {
        match self {
            Self::Mounted(file) => file.write_all_at(&data, offset)?,
            Self::Library(_, file) => file.write_at(offset, data).await?,
        }
        Ok(())
    }

    /// Returns fewer bytes at the end of the file.
    async fn read_record(&self, offset: u64) -> Result<Bytes> {
        match self {
            Self::Mounted(file) => {
                let mut data = vec![0; RECORD_SIZE as usize];
                let length = file.read_at(&mut data, offset)?;
                Ok(Bytes::from(data).slice(..length))
            }
            Self::Library(_, file) => Ok(file.read_at(offset, RECORD_SIZE as usize).await?),
        }
    }

    async fn sync_and_close(self) -> Result<()> {
        match self {
            Self::Mounted(file) => file.sync_all()?,
            Self::Library(client, file) => {
                file.sync().await?;
                file.close().await?;
                client.close().await?;
            }
        }
        Ok(())
    }
}

fn generate_record(pass: u64, record_index: u64) -> Bytes {
    let mut data = vec![0; RECORD_SIZE as usize];
    SmallRng::seed_from_u64(pass << 40 | record_index).fill_bytes(&mut data);
    data.into()
}

fn count_wrong_bytes(actual: &[u8], expected: &[u8]) -> usize {
    let different_count = actual.iter().zip(expected).filter(|(actual, expected)| actual != expected).count();
    different_count + actual.len().abs_diff(expected.len())
}

impl RankArguments {
    pub async fn run(self, selector: &ClusterSelector) -> Result<()> {
        let checkpoint = Checkpoint::open(selector, &self.path).await?;
        let stop_request = std::thread::spawn(|| io::copy(&mut io::stdin(), &mut io::sink()));
        for pass in self.verify_pass.unwrap_or(0).. {
            for record_index in (self.rank..self.record_count).step_by(self.rank_count.max(1)) {
                let (offset, data) = (record_index * RECORD_SIZE, generate_record(pass, record_index));
                let start = Instant::now();
                let wrong_byte_count = match self.verify_pass {
                    Some(_) => count_wrong_bytes(&checkpoint.read_record(offset).await?, &data),
                    None => checkpoint.write_record(offset, data).await.map(|()| 0)?,
                };
                print_line(format_args!("{} {wrong_byte_count}", start.elapsed().as_micros()))?;
            }
            if self.verify_pass.is_some() || stop_request.is_finished() {
                break;
            }
        }
        checkpoint.sync_and_close().await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stale_misplaced_and_short_records_count_as_wrong() {
        let expected = generate_record(1, 1);
        assert_eq!(count_wrong_bytes(&generate_record(1, 1), &expected), 0);
        for actual in [generate_record(0, 1), generate_record(1, 2)] {
            assert!(count_wrong_bytes(&actual, &expected) > expected.len() / 2);
        }
        assert_eq!(count_wrong_bytes(&expected[..expected.len() - 3], &expected), 3);
    }
}
