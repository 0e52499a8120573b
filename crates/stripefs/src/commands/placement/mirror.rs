//! `stripefs mirror`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::{Args, Subcommand};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use stripefs_cli_common::connection::{ClusterSelector, retry_query};
use stripefs_cli_common::location::{FailureCounter, FileAccess, Location};
use stripefs_cli_common::path_list::{PathArguments, walk_files};
use stripefs_client::{Administration, Client};
use stripefs_layout::{DEFAULT_COPY_COUNT, FileId};
use stripefs_protocol::metadata::{
    Comparison, Discrepancy, ObjectReport, ReplicaReport, ReplicaRole, SetCopyCount, StripingReport,
    VerifyReplica,
};
use stripefs_protocol::verification::{
    CodewordDefect, SharedCodewordSearch, VerificationDepth, VerifyCodewords,
};
use stripefs_terminal::output::{join_items, print_diagnostic, print_json, print_line};
use stripefs_terminal::size::format_size;

const CONCURRENT_FILE_COUNT: usize = 32;
const CONCURRENT_OBJECT_COUNT: usize = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// After this many polls, a command that still waits says so.
const QUIET_POLL_COUNT: u32 = 100;
/// A verification starts again if a migration or a failover replaces a replica meanwhile.
const MAX_ATTEMPT_COUNT: usize = 8;

#[derive(Args)]
pub struct CopyArguments {
    /// How many copies to add or drop
    #[arg(short = 'N', long, value_name = "COUNT", default_value = "1", value_parser = clap::value_parser!(u8).range(1..))]
    mirror_count: u8,
    #[command(flatten)]
    paths: PathArguments,
}

#[derive(Subcommand)]
pub enum MirrorCommand {
    /// Add copies in other failure domains, and wait until they are complete; Ctrl-C ends only the wait
    #[command(after_help = "Example:\n  stripefs mirror extend /mnt/scratch/results")]
    Extend(CopyArguments),
    /// Drop copies and free their space; two always remain
    #[command(after_help = "Example:\n  stripefs mirror split -N 2 /mnt/scratch/results")]
    Split(CopyArguments),
    /// Compare all copies, and all parity with its data, even while programs write, and fail if they differ
    #[command(after_help = "Example:\n  stripefs mirror verify /mnt/scratch/run7")]
    Verify {
        /// Print one line of JSON for each file
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        paths: PathArguments,
    },
}

/// Returns the copy count and the objects.
async fn fetch_objects(client: &Client, file: FileId) -> Result<(u8, Vec<ObjectReport>)> {
    match retry_query(async || client.get_striping(file).await).await? {
        StripingReport::File { copy_count, objects, .. } => Ok((copy_count, objects)),
        _ => bail!("not a regular file"),
    }
}

fn list_members(object: &ObjectReport) -> impl Iterator<Item = &ReplicaReport> {
    object
        .replicas
        .iter()
        .filter(|replica| matches!(replica.role, ReplicaRole::Primary | ReplicaRole::Backup))
}

fn count_complete_members(object: &ObjectReport) -> usize {
    list_members(object).filter(|member| member.is_complete).count()
}

async fn change_copy_count(client: &Client, location: &Location, file: FileId, change: i16) -> Result<()> {
    let (old_copy_count, _) = fetch_objects(client, file).await?;
    let copy_count = u8::try_from((i16::from(old_copy_count) + change).max(0)).unwrap_or(u8::MAX);
    ensure!(
        copy_count >= DEFAULT_COPY_COUNT,
        "it has {old_copy_count} copies, and {DEFAULT_COPY_COUNT} must remain"
    );
    client
        .get_administration()
        .call_with_id(|id| SetCopyCount { id, file, old_copy_count, copy_count })
        .await?;
    for poll_count in 1_u32.. {
        let (current_count, objects) = fetch_objects(client, file).await?;
        ensure!(current_count == copy_count, "another command has set the copy count to {current_count}");
        let is_done = |object: &&ObjectReport| {
            [object.replicas.len(), count_complete_members(object)] == [usize::from(copy_count); 2]
        };
        let remaining_count = objects.len() - objects.iter().filter(is_done).count();
        if remaining_count == 0 {
            break;
        } else if poll_count == QUIET_POLL_COUNT {
            let name = location.format_argument();
            print_diagnostic(format_args!(
                "stripefs: {name}: waiting for {remaining_count} objects to have {copy_count} complete copies"
            ));
        }
        tokio::time::sleep(POLL_INTERVAL.min(Duration::from_millis(5) * poll_count)).await;
    }
    print_line(format_args!("{}: {old_copy_count} -> {copy_count} copies", location.format_argument()))
}

#[derive(Default)]
struct Verification {
    equal_bytes: u64,
    skipped_bytes: u64,
    coded_bytes: u64,
    problems: Vec<String>,
    /// A replica left its write set before it was compared.
    is_outdated: bool,
}

async fn verify_object(
    client: &Client,
    file: FileId,
    object: &ObjectReport,
    depth: VerificationDepth,
) -> Result<Verification> {
    let (mut result, id, copy_count) = (Verification::default(), object.object, object.copy_count);
    let complete_count = count_complete_members(object);
    if complete_count < copy_count.into() {
        result.problems.push(format!("object {id} has {complete_count} of {copy_count} complete copies"));
    }
    let get_server = |id| {
        object.replicas.iter().find(|replica| replica.location.replica == id).map(|replica| replica.server)
    };
    for member in list_members(object).skip(1).filter(|member| member.is_complete) {
        let (mut offset, mut findings) = (0, BTreeMap::new());
        while offset < u64::MAX {
            let request = VerifyReplica { file, object: id, replica: member.location.replica, offset };
            let Some(Comparison { end, equal_bytes, skipped_bytes, discrepancy }) =
                client.get_administration().call(request).await?
            else {
                result.is_outdated = true;
                break;
            };
            result.equal_bytes += equal_bytes;
            result.skipped_bytes += skipped_bytes;
            offset = end;
            let (range, description) = match discrepancy {
                None => continue,
                Some(Discrepancy::Different(range)) => {
                    (range, format!("on server {} differ from the primary's", member.server))
                }
                Some(Discrepancy::Corrupt { replica, range }) => {
                    let server = get_server(replica).unwrap_or(member.server);
                    (range, format!("on server {server} do not match their checksum"))
                }
            };
            findings.entry(description).or_insert((range, 0_u64)).1 += 1;
        }
        result.problems.extend(findings.into_iter().map(|(description, (range, count))| match count {
            1 => format!("bytes {range:?} {description}"),
            _ => format!("{count} ranges {description}, the first at bytes {range:?}"),
        }));
    }
    let (mut next_offset, mut defects) = (Some(0), DefectSummary::default());
    while let Some(offset) = next_offset {
        let request = VerifyCodewords { file, object: id, offset, depth };
        let Some(check) = client.get_administration().call(request).await? else {
            result.is_outdated = true;
            break;
        };
        defects.add_defects(check.defects);
        result.coded_bytes += check.checked_bytes;
        next_offset = check.next_offset;
    }
    result.problems.extend(defects.describe_problems());
    Ok(result)
}

/// The first range and the count of each kind of defect, since a lost shard affects most codewords.
#[derive(Default)]
struct DefectSummary(BTreeMap<CodewordDefect, (Range<u64>, u64)>);

impl DefectSummary {
    fn add_defects(&mut self, defects: Vec<(Range<u64>, CodewordDefect)>) {
        for (range, defect) in defects {
            self.0.entry(defect).or_insert((range, 0)).1 += 1;
        }
    }

    fn describe_problems(self) -> impl Iterator<Item = String> {
        self.0.into_iter().map(|(defect, (range, count))| match count {
            1 => format!("bytes {range:?}: {defect}"),
            _ => format!("{count} codewords, the first at bytes {range:?}: {defect}"),
        })
    }
}

/// Verifies the shared codewords that [`VerificationDepth::ContentOnce`] has omitted.
async fn verify_shared_codewords(administration: &Administration, file: FileId) -> Result<Verification> {
    let (mut search, mut result, mut defects) =
        (SharedCodewordSearch::new(file), Verification::default(), DefectSummary::default());
    while let Some(page) = administration.call(search.get_next_request()).await? {
        search.add_page(page);
    }
    let checks = stream::iter(search.into_verifications()).map(|request| administration.call(request));
    let mut checks = checks.buffered(CONCURRENT_OBJECT_COUNT);
    while let Some(check) = checks.try_next().await? {
        result.is_outdated |= check.is_none();
        defects.add_defects(check.unwrap_or_default().defects);
    }
    result.problems.extend(defects.describe_problems());
    Ok(result)
}

async fn verify_file(client: &Client, location: &Location, file: FileId, is_json: bool) -> Result<()> {
    let administration = client.get_administration();
    let depth = VerificationDepth::ContentOnce;
    for _ in 0..MAX_ATTEMPT_COUNT {
        let (copy_count, objects) = fetch_objects(client, file).await?;
        let results = stream::iter(&objects).map(|object| verify_object(client, file, object, depth));
        let mut results: Vec<_> = results.buffered(CONCURRENT_OBJECT_COUNT).try_collect().await?;
        if results.iter().any(|result| result.coded_bytes > 0) {
            results.push(verify_shared_codewords(&administration, file).await?);
        }
        let mut problems: Vec<_> =
            results.iter().flat_map(|result| &result.problems).map(String::as_str).collect();
        if results.iter().any(|result| result.is_outdated) {
            if problems.is_empty() {
                continue;
            }
            problems.push("the rest was not compared, because its replicas moved");
        }
        let equal_bytes = results.iter().map(|result| result.equal_bytes).sum();
        let skipped_bytes = results.iter().map(|result| result.skipped_bytes).sum();
        let coded_bytes = results.iter().map(|result| result.coded_bytes).sum();
        if is_json {
            print_json(&json!({
                "path": location.get_argument().to_string_lossy(),
                "mirror_count": copy_count,
                "equal_bytes": equal_bytes,
                "skipped_bytes": skipped_bytes,
                "coded_bytes": coded_bytes,
                "problems": problems,
            }))?;
        } else if problems.is_empty() {
            let (name, equal, skipped) =
                (location.format_argument(), format_size(equal_bytes), format_size(skipped_bytes));
            let mut remark =
                if skipped_bytes > 0 { format!("; {skipped} were being written") } else { String::new() };
            if coded_bytes > 0 {
                remark += &format!("; verified the parity of {}", format_size(coded_bytes));
            }
            print_line(format_args!("{name}: {copy_count} copies agree, compared {equal}{remark}"))?;
        }
        ensure!(problems.is_empty(), "{}", join_items(problems, "; "));
        return Ok(());
    }
    bail!("its replicas moved during each of {MAX_ATTEMPT_COUNT} attempts")
}

impl MirrorCommand {
    async fn run_on_file(
        &self,
        access: &FileAccess,
        location: &Location,
        file: Result<FileId>,
    ) -> Result<()> {
        let (file, client) = (file?, access.get_client().await?);
        match self {
            Self::Extend(arguments) => {
                change_copy_count(client, location, file, arguments.mirror_count.into()).await
            }
            Self::Split(arguments) => {
                change_copy_count(client, location, file, -i16::from(arguments.mirror_count)).await
            }
            Self::Verify { json, .. } => verify_file(client, location, file, *json).await,
        }
    }

    pub async fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        let (Self::Extend(CopyArguments { paths, .. })
        | Self::Split(CopyArguments { paths, .. })
        | Self::Verify { paths, .. }) = &self;
        let locations = paths.read_locations()?;
        let access = FileAccess::new(selector, &locations);
        access.get_selector().check_administrator()?;
        let mut failures = FailureCounter::for_trees(&locations);
        let results = walk_files(&access, locations).map(async |(location, file)| {
            let result = self.run_on_file(&access, &location, file).await;
            (location, result)
        });
        let mut results = pin!(results.buffer_unordered(CONCURRENT_FILE_COUNT));
        while let Some((location, result)) = results.next().await {
            failures.record_result(&location, result)?;
        }
        failures.get_result()
    }
}
