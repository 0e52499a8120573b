//! Builds a large state with the service's own commands, in parallel and without the Raft log.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, ensure};
use serde_json::json;
use stripefs::local::{ClusterOptions, Launcher, LocalCluster, NodeName};
use stripefs_client::get_current_user;
use stripefs_consensus::{StateImport, StoreError, Transaction};
use stripefs_layout::{ClientId, FileId, Timestamp};
use stripefs_metadata::RootDirectory;
use stripefs_metadata::synthetic::{self, Totals};
use stripefs_protocol::CapabilityKey;
use stripefs_protocol::metadata::{Create, NewFile, RequestId};

use crate::population::{PROJECT_FILE_COUNT, Population, SERVER_COUNT, SUBDIRECTORY_COUNT, hash_number};

/// Creates a stopped cluster of three metadata replicas that share their table files
#[derive(clap::Args)]
pub struct Load {
    directory: PathBuf,
    /// Rounded up to a multiple of 100,000
    #[arg(long, default_value_t = 100_000_000)]
    file_count: u64,
    /// One file in this many has 33 objects, and the others have one
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u64).range(1..))]
    large_file_interval: u64,
    #[arg(long, default_value_t = 6)]
    thread_count: usize,
}

fn convert_error(error: impl std::fmt::Display) -> StoreError {
    StoreError(error.to_string())
}

/// Files are created 0.3 s apart on average.
fn get_creation_time(number: u64) -> Timestamp {
    let offset = Duration::from_nanos(number * 300_000_000 + hash_number(number) % 300_000_000);
    (SystemTime::UNIX_EPOCH + Duration::from_secs(1_700_000_000) + offset).into()
}

fn create_file(
    transaction: &mut dyn Transaction,
    parent: FileId,
    name: &str,
    new_file: NewFile,
    now: Timestamp,
) -> Result<FileId, StoreError> {
    thread_local!(static USER: stripefs_protocol::metadata::User = get_current_user());
    let id = RequestId { client: ClientId(0), number: 0, watermark: 0 };
    let (user, name) = (USER.with(Clone::clone), name.as_bytes().into());
    let request = Create { id, user, parent, name, mode: 0o755, new_file, open: None };
    synthetic::create_file(transaction, &request, now).map_err(convert_error)
}

/// Returns a bound on the epochs, objects and replicas of the projects before `project`.
fn count_preceding_ids(population: &Population, project: u64) -> u64 {
    let large_file_count = PROJECT_FILE_COUNT / population.large_file_interval + 1;
    u64::from(SERVER_COUNT) + project * (2 * PROJECT_FILE_COUNT + 64 * large_file_count)
}

fn load_base(transaction: &mut dyn Transaction, population: &Population) -> Result<(), StoreError> {
    let (root, now) = (RootDirectory { mode: 0o777, ..RootDirectory::default() }, get_creation_time(0));
    synthetic::create_root(transaction, root, CapabilityKey(rand::random()), now).map_err(convert_error)?;
    for index in 0..SERVER_COUNT {
        synthetic::register_server(transaction, population.build_registration(index))
            .map_err(convert_error)?;
    }
    (0..population.project_count).try_for_each(|project| {
        create_file(transaction, FileId::ROOT, &format!("project-{project}"), NewFile::Directory, now)
            .map(drop)
    })
}

fn load_project(
    transaction: &mut dyn Transaction,
    population: &Population,
    project: u64,
) -> Result<(), StoreError> {
    synthetic::set_last_file(transaction, population.get_preceding_file(project))?;
    synthetic::skip_ids(transaction, count_preceding_ids(population, project))?;
    let first_number = project * PROJECT_FILE_COUNT;
    for index in 0..SUBDIRECTORY_COUNT {
        let (parent, now) = (population.get_project_directory(project), get_creation_time(first_number));
        create_file(transaction, parent, &format!("run-{index}"), NewFile::Directory, now)?;
    }
    for number in first_number..first_number + PROJECT_FILE_COUNT {
        let (description, now) = (population.describe_file(number), get_creation_time(number));
        let new_file = NewFile::Regular { striping: None };
        let file = create_file(transaction, description.parent, &description.name, new_file, now)?;
        let (components, write_time) = (population.place_file(number), get_creation_time(number + 1));
        synthetic::write_file(transaction, file, description.size, components, write_time)
            .map_err(convert_error)?;
    }
    Ok(())
}

/// Copies a replica's `state`. Tables never change, so they are linked. Returns the size in bytes.
fn copy_state(source: &Path, destination: &Path) -> Result<u64> {
    fs::create_dir(destination)?;
    let mut size = 0;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let copy = destination.join(entry.file_name());
        size += if entry.file_type()?.is_dir() {
            copy_state(&entry.path(), &copy)?
        } else if source.ends_with("tables") {
            fs::hard_link(entry.path(), copy)?;
            entry.metadata()?.len()
        } else {
            fs::copy(entry.path(), copy)?
        };
    }
    Ok(size)
}

impl Load {
    pub fn run_scenario(self, launcher: Launcher) -> Result<()> {
        ensure!(
            self.file_count > 0 && self.thread_count > 0,
            "--file-count and --thread-count must be positive"
        );
        let start_time = Instant::now();
        let options = ClusterOptions { server_count: 2, mount_count: 0, ..ClusterOptions::default() };
        let cluster = LocalCluster::create(&self.directory, launcher, &options)?;
        let population = Population {
            project_count: self.file_count.div_ceil(PROJECT_FILE_COUNT),
            large_file_interval: self.large_file_interval,
            server_address: cluster.get_address(NodeName::for_storage(0))?.parse()?,
        };
        let get_directory = |index| cluster.get_data_directory(NodeName::for_metadata(index));
        let mut import = StateImport::open(&get_directory(0))?;
        import.import_rows(|transaction| load_base(transaction, &population))?;
        import.refresh_base()?;
        let (next_project, totals) = (AtomicU64::new(0), Mutex::new(Totals::default()));
        let load_projects = || loop {
            let project = next_project.fetch_add(1, Ordering::Relaxed);
            if project >= population.project_count {
                return Ok::<_, StoreError>(());
            }
            import.import_rows(|transaction| {
                load_project(transaction, &population, project)?;
                totals.lock().map_err(convert_error)?.add_state(transaction)
            })?;
            if (project + 1).is_multiple_of(50) {
                eprintln!("{} files after {:.0?}", (project + 1) * PROJECT_FILE_COUNT, start_time.elapsed());
            }
        };
        std::thread::scope(|scope| {
            let threads: Vec<_> = (0..self.thread_count).map(|_| scope.spawn(load_projects)).collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("a loader thread does not panic"))
        })?;
        let totals = totals.into_inner().map_err(convert_error)?;
        import.import_rows(|transaction| {
            synthetic::set_last_file(transaction, population.get_preceding_file(population.project_count))?;
            synthetic::skip_ids(transaction, count_preceding_ids(&population, population.project_count))?;
            totals.store_totals(transaction)
        })?;
        import.finish_import()?;
        let mut state_bytes = 0;
        for index in 1..options.metadata_replica_count {
            let destination = get_directory(index).join("state");
            fs::remove_dir_all(&destination)?;
            state_bytes = copy_state(&get_directory(0).join("state"), &destination)?;
        }
        population.save(&self.directory)?;
        let report = json!({
            "file_count": population.get_file_count(),
            "object_count": totals.object_count,
            "state_bytes": state_bytes,
            "load_s": start_time.elapsed().as_secs(),
        });
        println!("{report}");
        Ok(())
    }
}
