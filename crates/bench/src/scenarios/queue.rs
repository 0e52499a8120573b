//! Queues many migrations at once, and compares the jobs' throughput with that before.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use stripefs_client::{FileId, OpenOptions, Placement};

use super::jobs::{CALL_PREFIX, Jobs};
use super::wait_for_migrations;
use crate::part::{FILE_CONCURRENCY, Part};

const SUBMISSION_CONCURRENCY: usize = 1024;
/// Lets the jobs open their files and connections before the baseline.
const WARM_UP_DIVISOR: u32 = 2;
const MIN_WARM_UP: Duration = Duration::from_secs(1);

fn get_file_name(index: u64) -> String {
    format!("migrated-{index}")
}

/// Returns the number of files whose layout was swapped.
async fn migrate_files(part: &Part, files: Vec<FileId>) -> Result<usize> {
    let administration = part.client.get_administration();
    let submissions =
        files.into_iter().map(|file| administration.start_migration(file, Placement::default(), None));
    let ids: Vec<_> = stream::iter(submissions).buffered(SUBMISSION_CONCURRENCY).try_collect().await?;
    let reports = wait_for_migrations(&administration, &ids).await?;
    Ok(reports.iter().filter(|report| report.new_generation.is_some()).count())
}

pub async fn run_queue(part: &mut Part) -> Result<()> {
    let (file_count, file_size) = (part.settings.file_count, part.settings.file_size);
    let create_file = async |index| {
        let name = get_file_name(index);
        Some(part.create_filled_file(&part.client, &name, None, (1, file_size)).await?.get_id())
    };
    let creations = stream::iter(part.get_share(part.index, file_count)).map(create_file);
    let files: Vec<_> = part.run_with_timeout(creations.buffer_unordered(FILE_CONCURRENCY).collect()).await?;
    let files = part.exchange_values(files).await?.into_iter().flatten().flatten().collect();

    let jobs = Jobs::start(part, part.settings.writer_count).await?;
    tokio::time::sleep(MIN_WARM_UP.max(part.get_duration() / WARM_UP_DIVISOR)).await;
    part.end_phase("warm up").await?;
    tokio::time::sleep(part.get_duration()).await;
    let baseline = part.end_phase("baseline").await?.compute_bandwidth(CALL_PREFIX);
    if part.is_coordinator() {
        let result = part.run_with_timeout(migrate_files(part, files)).await.flatten();
        part.add_figure("migrated_files", result.context("cannot migrate the files")? as f64);
    }
    let period = part.end_phase("migrate").await?;
    part.add_figure("migration_seconds", period.seconds);
    part.add_figure("job_throughput_percent", 100.0 * period.compute_bandwidth(CALL_PREFIX) / baseline);

    jobs.stop_and_verify(part).await?;
    let verify_file = async |index| {
        let file = part.open_file(&part.client, &get_file_name(index), &OpenOptions::for_reading()).await?;
        part.verify_block("verify", &file, (0, file_size), 0).await
    };
    let reads = stream::iter(part.get_share(part.get_verified_index(), file_count)).map(verify_file);
    part.run_with_timeout(reads.buffer_unordered(FILE_CONCURRENCY).count()).await?;
    part.end_phase("verify").await.map(drop)
}
