//! A run that combines policies, the trash, imports, moves of the tier and metadata restores. It makes one call at a
//! time, so its model is exact, and fails if a file disappears or changes without a reason.

mod files;

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fmt::Arguments;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use stripefs_layout::MIB;
use stripefs_local::{ClusterOptions, LocalCluster, NodeKind, NodeName};

use self::files::ModelFile;
use crate::administrator::get_launcher;
use crate::history::get_unix_time;

const SERVER_COUNT: usize = 5;
const PURGED_TREE: &str = "scratch";
const SPARED_TREE: &str = "project";
const PURGE_AGE: Duration = Duration::from_secs(4);
/// A purge adds the lag of an access time to its age, and a mount keeps a file open for 10 s.
const PHASE_DURATION: Duration = Duration::from_secs(12);
const CALL_INTERVAL: Duration = Duration::from_millis(150);
const PURGE_TIMEOUT: Duration = Duration::from_secs(180);

/// Run policies, the trash, imports, moves of the tier and metadata restores on a local cluster, and check that no file is lost
#[derive(clap::Args)]
pub struct LifecycleArguments {
    /// Each ends with a metadata restore, and takes about 40 s
    #[arg(long, default_value_t = 6)]
    rounds: u32,
    /// Selects the calls, but not their timing
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// A new directory for the cluster and its logs; it is kept on failure
    directory: PathBuf,
}

struct Run<'a> {
    cluster: &'a LocalCluster,
    mount_point: PathBuf,
    tier_directory: PathBuf,
    random: SmallRng,
    /// By their inode numbers.
    files: BTreeMap<u64, ModelFile>,
    has_purge: bool,
    event_counts: BTreeMap<&'static str, u32>,
}

type ToolArguments<'a> = &'a [&'a dyn AsRef<OsStr>];

impl Run<'_> {
    fn log_step(&self, step: Arguments) {
        eprintln!("{:.3} {step}", get_unix_time());
    }

    fn count_event(&mut self, name: &'static str) {
        *self.event_counts.entry(name).or_default() += 1;
    }

    fn try_tool(&self, arguments: ToolArguments) -> Result<(Command, Output)> {
        let mut command = Command::new(get_launcher()?.executable);
        command.args(arguments).arg("--cluster").arg(self.cluster.get_directory());
        self.log_step(format_args!("{command:?}"));
        let output = command.output()?;
        Ok((command, output))
    }

    /// Returns the output of a `stripefs` command that has succeeded.
    fn run_tool(&self, arguments: ToolArguments) -> Result<String> {
        let (command, Output { status, stdout, stderr }) = self.try_tool(arguments)?;
        let (stdout, stderr) = (String::from_utf8_lossy(&stdout), String::from_utf8_lossy(&stderr));
        ensure!(status.success(), "{command:?} ended with {status}:\n{stdout}{stderr}");
        Ok(stdout.into())
    }

    fn add_policy(&self, action: &str, tree: &str, options: &[&str]) -> Result<()> {
        let (directory, age) = (self.mount_point.join(tree), format!("--age={}s", PURGE_AGE.as_secs()));
        let mut arguments: Vec<&dyn AsRef<OsStr>> =
            vec![&"policy", &"add", &action, &action, &directory, &age, &"--interval=1s"];
        arguments.extend(options.iter().map(|option| option as &dyn AsRef<OsStr>));
        self.run_tool(&arguments).map(drop)
    }

    fn make_calls(&mut self, duration: Duration) -> Result<()> {
        let start_time = Instant::now();
        while start_time.elapsed() < duration {
            self.make_random_call()?;
            thread::sleep(CALL_INTERVAL);
            self.check_names()?;
        }
        Ok(())
    }

    /// Makes no call until the purge takes a file, so that the others are close to their age.
    fn wait_for_purge(&mut self) -> Result<()> {
        let (start_time, path) = (Instant::now(), self.mount_point.join(PURGED_TREE).join("idle"));
        fs::write(&path, "")?;
        while fs::exists(&path)? {
            ensure!(
                start_time.elapsed() < PURGE_TIMEOUT,
                "the purge has not taken {path:?} within {PURGE_TIMEOUT:?}"
            );
            thread::sleep(CALL_INTERVAL);
            self.check_names()?;
        }
        self.count_event("purges");
        Ok(())
    }

    fn move_tier(&mut self, round: u32) -> Result<()> {
        let directory = self.cluster.get_directory().join(format!("tier-{round}"));
        fs::rename(&self.tier_directory, &directory)?;
        self.run_tool(&[&"tier", &"configure", &directory])?;
        self.tier_directory = directory;
        self.count_event("tier moves");
        Ok(())
    }

    /// Destroys the metadata, and restores it without `absent_servers`. Returns when the restored cluster was started.
    fn restore_metadata(&mut self, backup: &Path, absent_servers: &[usize]) -> Result<Instant> {
        let cluster = self.cluster;
        let (replicas, mounts) =
            (cluster.list_nodes(NodeKind::Metadata)?, cluster.list_nodes(NodeKind::Mount)?);
        cluster.kill_nodes(&[&mounts[..], &replicas, &cluster.list_nodes(NodeKind::Storage)?].concat())?;
        for directory in replicas.iter().map(|&replica| cluster.get_data_directory(replica)) {
            fs::remove_dir_all(&directory).and_then(|()| fs::create_dir(&directory))?;
        }
        (0..SERVER_COUNT)
            .filter(|index| !absent_servers.contains(index))
            .try_for_each(|index| cluster.start_node(NodeName::for_storage(index)))?;
        let lost = Vec::from_iter(absent_servers.iter().map(|index| format!("--lost=storage-{index}")));
        let mut arguments: Vec<&dyn AsRef<OsStr>> =
            vec![&"metadata", &"restore", &backup, &"--tier", &self.tier_directory];
        arguments.extend(lost.iter().map(|option| option as &dyn AsRef<OsStr>));
        let (command, output) = self.try_tool(&arguments)?;
        ensure!(matches!(output.status.code(), Some(0 | 3)), "{command:?} has failed: {output:?}");
        let start_time = Instant::now();
        for nodes in [replicas, mounts] {
            nodes.iter().try_for_each(|&node| cluster.start_node(node))?;
            nodes.iter().try_for_each(|&node| cluster.wait_until_ready(node))?;
        }
        self.count_event("metadata restores");
        Ok(start_time)
    }

    /// Creates a coded file, and returns the servers without which a restore cannot find its shards.
    fn create_file_and_list_servers(&mut self) -> Result<Vec<usize>> {
        let path = self.create_file(false, 16 * MIB as usize)?;
        let layout: serde_json::Value =
            serde_json::from_str(&self.run_tool(&[&"getstripe", &"--json", &path])?)?;
        let replicas = layout["components"][0]["objects"][0]["replicas"].as_array();
        let servers =
            replicas.into_iter().flatten().map(|replica| Some(replica["server"].as_u64()? as usize));
        servers.collect::<Option<_>>().with_context(|| format!("a replica has no server in {layout}"))
    }

    /// Every second round removes the purge after its backup, and first restores without two servers.
    fn run_round(&mut self, round: u32) -> Result<()> {
        let (backup, is_repeated) =
            (self.cluster.get_directory().join(format!("backup-{round}")), round % 2 == 1);
        self.make_calls(PHASE_DURATION)?;
        self.wait_for_purge()?;
        self.run_tool(&[&"metadata", &"backup", &backup])?;
        self.move_tier(round)?;
        self.make_calls(PHASE_DURATION / 3)?;
        if is_repeated {
            self.run_tool(&[&"policy", &"remove", &"purge"])?;
            self.check_names()?;
            self.has_purge = false;
            let absent_servers = self.create_file_and_list_servers()?;
            self.restore_metadata(&backup, &absent_servers)?;
            // The operator follows the advice of `fsck`, and the servers have time to delete.
            self.try_tool(&[&"wait", &"--timeout=10"])?;
            self.try_tool(&[&"fsck", &"--repair"])?;
            thread::sleep(PURGE_AGE);
        }
        let start_time = self.restore_metadata(&backup, &[])?;
        self.adopt_restored_names(start_time)?;
        for name in ["archive", "release"].into_iter().chain(self.has_purge.then_some("purge")) {
            self.run_tool(&[&"policy", &"run", &name])?;
        }
        self.check_names()?;
        self.verify_contents()?;
        if is_repeated {
            self.make_calls(PHASE_DURATION * 2)?;
            self.run_tool(&[&"policy", &"run", &"purge"])?;
            self.has_purge = true;
        }
        self.check_names()
    }

    fn run_rounds(&mut self, round_count: u32) -> Result<()> {
        self.cluster.start()?;
        fs::create_dir(&self.tier_directory)?;
        self.run_tool(&[&"tier", &"configure", &self.tier_directory])?;
        for directory in [PURGED_TREE, SPARED_TREE].map(|tree| self.mount_point.join(tree)) {
            fs::create_dir(&directory)?;
            self.run_tool(&[&"setstripe", &"-c1", &"--data-count=2", &"--parity-count=1", &directory])?;
        }
        self.add_policy("purge", PURGED_TREE, &[])?;
        self.add_policy("archive", "", &[])?;
        self.add_policy("release", "", &["--high=0", "--low=0"])?;
        (0..round_count)
            .try_for_each(|round| self.run_round(round).with_context(|| format!("round {round}")))?;
        self.event_counts.iter().for_each(|(name, count)| println!("{name}: {count}"));
        Ok(())
    }
}

impl LifecycleArguments {
    pub fn run_command(self) -> Result<()> {
        fs::create_dir(&self.directory).with_context(|| format!("cannot create {:?}", self.directory))?;
        let options =
            ClusterOptions { server_count: SERVER_COUNT, mount_count: 1, ..ClusterOptions::default() };
        let cluster = &LocalCluster::create(&self.directory, get_launcher()?, &options)?;
        let mut run = Run {
            cluster,
            mount_point: cluster.get_mount_point(0),
            tier_directory: cluster.get_directory().join("tier"),
            random: SmallRng::seed_from_u64(self.seed),
            files: BTreeMap::new(),
            has_purge: true,
            event_counts: BTreeMap::new(),
        };
        let result = run.run_rounds(self.rounds);
        result.and(cluster.stop()).and_then(|()| cluster.delete())
    }
}
