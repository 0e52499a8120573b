//! One process of the demo's checkpoint. It writes or verifies every `rank_count`-th record.
//!
//! It prints one line per record: the call's duration in microseconds, and the number of wrong bytes.

use std::io;
use std::time::Instant;

use anyhow::Result;
use clap::Args;
use stripefs_bench::workload::{RecordFile, count_wrong_bytes, derive_seed, generate_block};
use stripefs_cli_common::connection::ClusterSelector;
use stripefs_cli_common::location::Location;
use stripefs_client::OpenOptions;
use stripefs_layout::MIB;
use stripefs_terminal::output::print_line;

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

impl RankArguments {
    pub async fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        let (checkpoint, client) = match &self.path {
            Location::Mounted(path) => (RecordFile::open_mounted(path)?, None),
            Location::InCluster(path) => {
                let client = selector.connect_client().await?;
                let file = client.get_file_system().open_file(path, &OpenOptions::for_writing()).await?;
                (RecordFile::Library(file), Some(client))
            }
        };
        let stop_request = std::thread::spawn(|| io::copy(&mut io::stdin(), &mut io::sink()));
        for pass in self.verify_pass.unwrap_or(0).. {
            for record_index in (self.rank..self.record_count).step_by(self.rank_count.max(1)) {
                let (offset, data) = (
                    record_index * RECORD_SIZE,
                    generate_block(derive_seed(&[pass, record_index]), RECORD_SIZE),
                );
                let start = Instant::now();
                let wrong_byte_count = match self.verify_pass {
                    Some(_) => count_wrong_bytes(&checkpoint.read_record(offset, RECORD_SIZE).await?, &data),
                    None => checkpoint.write_record(offset, data).await.map(|()| 0)?,
                };
                print_line(format_args!("{} {wrong_byte_count}", start.elapsed().as_micros()))?;
            }
            if self.verify_pass.is_some() || stop_request.is_finished() {
                break;
            }
        }
        checkpoint.sync_and_close().await?;
        if let Some(client) = client {
            client.close().await?;
        }
        Ok(())
    }
}
