//! `stripefs import`.

use std::ffi::OsString;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use serde_json::json;
use stripefs_cli_common::connection::{ClusterSelector, retry_query};
use stripefs_cli_common::location::{FileAccess, Location};
use stripefs_client::Administration;
use stripefs_import::{ImportError, Importer, PassReport, PathList};
use stripefs_layout::FileId;
use stripefs_protocol::import::{
    ImportId, ImportStatus, ImportTotals, ListImports, PublishImport, PublishRestoredImport, RemoveImport,
};
use stripefs_protocol::metadata::{ListQuotas, Name, QuotaSubject};
use stripefs_runtime::Runtime;
use stripefs_source_tree::PosixTree;
use stripefs_terminal::output::{
    ProgressUnit, create_progress_bar, escape_path, escape_text, format_duration, format_table,
    print_diagnostic, print_json, print_line,
};
use stripefs_terminal::size::format_size;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Lustre's times have whole seconds. After this delay, a write gives a file other times than the last pass has seen.
const TIME_GRANULARITY: Duration = Duration::from_millis(1100);

/// Make a tree of another file system usable once its names are in, and copy its data in the background
///
/// Every storage server needs SOURCE at the same path, and nothing may change it until the import has finished.
/// Repeat the command to resume it. Once DESTINATION exists, a repetition copies no later change of SOURCE, and fails
/// if it finds one. Ctrl-C during the fill stops only the wait.
#[derive(Args)]
#[command(after_help = "Examples:
  stripefs import --prepare /lustre/project /mnt/scratch/project
  stripefs import /lustre/project /mnt/scratch/project
  stripefs import --status")]
pub struct ImportArguments {
    /// A directory
    #[arg(required_unless_present_any = ["status", "remove", "publish"], requires = "destination")]
    source: Option<PathBuf>,
    /// The new directory: a path under a mount, or stripefs:/PATH
    destination: Option<OsString>,
    /// Only read the names, while SOURCE is still in use, so that a later run takes just the differences
    #[arg(long, requires = "source")]
    prepare: bool,
    /// Return once DESTINATION is usable
    #[arg(long, requires = "source", conflicts_with = "prepare")]
    detach: bool,
    /// List the imports, and what still needs their sources
    #[arg(long, conflicts_with = "source")]
    status: bool,
    /// Print one line of JSON for each import
    #[arg(long, requires = "status")]
    json: bool,
    /// Delete a prepared import, or forget a finished one
    #[arg(long, value_name = "ID", conflicts_with_all = ["source", "status"])]
    remove: Option<u64>,
    /// Create DESTINATION without reading SOURCE, if a metadata restore has made an import prepared again
    #[arg(long, value_name = "ID", conflicts_with_all = ["source", "status", "remove"])]
    publish: Option<u64>,
}

/// Returns the directory and the name of `destination`.
fn split_destination(destination: OsString) -> Result<(Location, Name)> {
    let location = Location::from(destination);
    let (Location::Mounted(path) | Location::InCluster(path)) = &location;
    let name = path
        .file_name()
        .with_context(|| format!("{} must name a new directory", location.format_argument()))?;
    let parent = Path::new(".").join(path).with_file_name("");
    let parent = match location {
        Location::Mounted(_) => Location::Mounted(parent),
        Location::InCluster(_) => Location::InCluster(parent),
    };
    Ok((parent, name.as_bytes().into()))
}

fn format_state(status: &ImportStatus) -> &'static str {
    match status.published {
        None => "prepared",
        Some(_) if status.is_finished() => "finished",
        Some(_) => "filling",
    }
}

fn print_failures(status: &ImportStatus) {
    for (file, path, reason) in &status.failures {
        let path = path.as_ref().map_or_else(|| format!("the unlinked file {file}"), escape_text);
        print_diagnostic(format_args!("stripefs: {path}: {}", escape_text(reason)));
    }
}

async fn print_imports(administration: &Administration, prints_json: bool) -> Result<()> {
    let imports = administration.call(ListImports).await?;
    if prints_json {
        let convert_path = |path: &[u8]| String::from_utf8_lossy(path).into_owned();
        return imports.iter().try_for_each(|status| {
            let failures = status.failures.iter().map(|(file, path, reason)| {
                json!({"file": file, "path": path.as_deref().map(convert_path), "reason": reason})
            });
            print_json(&json!({
                "id": status.pass.import,
                "source": convert_path(&status.source),
                "destination": status.destination.as_deref().map(convert_path),
                "state": format_state(status),
                "remaining_file_count": status.remaining.file_count,
                "remaining_bytes": status.remaining.bytes,
                "failures": Vec::from_iter(failures),
            }))
        });
    }
    let rows = imports.iter().map(|status| {
        [
            status.pass.import.to_string(),
            escape_text(&status.source),
            status.destination.as_ref().map_or_else(|| "-".into(), escape_text),
            format_state(status).into(),
            status.remaining.file_count.to_string(),
            format_size(status.remaining.bytes),
        ]
    });
    print_line(format_table(["ID", "SOURCE", "DESTINATION", "STATE", "FILES LEFT", "SIZE LEFT"], rows))?;
    imports.iter().for_each(print_failures);
    Ok(())
}

fn print_paths(list: &PathList) {
    for (path, reason) in &list.first_paths {
        print_diagnostic(format_args!("stripefs: {}: {reason}", escape_path(path)));
    }
}

/// Repeats `walk_source` after an outage of the metadata service.
async fn read_names(
    importer: &Importer,
    walk_source: impl AsyncFn() -> Result<PassReport, ImportError>,
) -> Result<PassReport> {
    let progress = create_progress_bar("reading names", ProgressUnit::Percent, 0);
    let pass = retry_query(async || match walk_source().await {
        Err(ImportError::Cluster(error)) => Err(error),
        result => Ok(result),
    });
    let mut pass = std::pin::pin!(pass);
    let report = loop {
        if let Ok(result) = tokio::time::timeout(POLL_INTERVAL, &mut pass).await {
            break result??;
        }
        progress.set_message(format!("{} names", importer.get_report().name_count));
    };
    drop(progress);
    for (name, count) in &report.skipped_attributes {
        print_diagnostic(format_args!(
            "stripefs: skipped the unsupported extended attribute {name:?} of {count} files"
        ));
    }
    print_paths(&report.written_paths);
    print_paths(&report.failures);
    Ok(report)
}

async fn run_pass(importer: &Importer, status: &ImportStatus) -> Result<PassReport> {
    let start_time = Instant::now();
    let report = read_names(importer, async || importer.run_pass(status.pass).await).await?;
    let PassReport { name_count, changed_count, .. } = report;
    print_line(format_args!(
        "read {name_count} names in {}, with {changed_count} differences",
        format_duration(start_time.elapsed())
    ))?;
    Ok(report)
}

/// Until the end of the count, writes in the published tree escape the quotas of the directories above it.
async fn wait_for_quotas(administration: &Administration) -> Result<()> {
    while retry_query(async || administration.call(ListQuotas { subject: Some(QuotaSubject::User(0)) }).await)
        .await?
        .is_counting
    {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

async fn wait_for_fills(administration: &Administration, import: ImportId) -> Result<ImportTotals> {
    let progress = create_progress_bar("filling", ProgressUnit::Bytes, 0);
    loop {
        let imports = retry_query(async || administration.call(ListImports).await).await?;
        let status =
            imports.iter().find(|status| status.pass.import == import).context("the import was removed")?;
        let (total, remaining) = (status.published.unwrap_or_default(), status.remaining);
        if status.is_finished() {
            return Ok(total);
        } else if !status.failures.is_empty() {
            drop(progress);
            print_failures(status);
            bail!(
                "{} files still need the source; the fills continue, and retry the failed ones",
                remaining.file_count
            );
        }
        progress.set_length(total.bytes);
        progress.set_position(total.bytes.saturating_sub(remaining.bytes));
        progress.set_message(format!("{} files left", remaining.file_count));
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

impl ImportArguments {
    async fn run_without_source(&self, administration: &Administration) -> Result<()> {
        let Some(import) = self.remove.or(self.publish).map(FileId) else {
            return print_imports(administration, self.json).await;
        };
        let imports = administration.call(ListImports).await?;
        let status = imports.iter().find(|status| status.pass.import == import);
        let status = status.with_context(|| format!("import {import} does not exist"))?;
        if self.publish.is_some() {
            retry_query(async || administration.call(PublishRestoredImport { import }).await).await?;
            wait_for_quotas(administration).await?;
            return print_line(format_args!(
                "published import {import} with the names of the metadata backup; `stripefs import --status` shows what still needs {}",
                escape_text(&status.source)
            ));
        }
        while !retry_query(async || administration.call(RemoveImport { import }).await).await? {}
        Ok(())
    }

    pub async fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        let Some((source, destination)) = self.source.as_ref().zip(self.destination.clone()) else {
            return self.run_without_source(&selector.connect_administration().await?).await;
        };
        let source = source.canonicalize().with_context(|| escape_path(source))?;
        let destination_text = escape_path(Path::new(&destination));
        let (parent, name) = split_destination(destination)?;
        let access = FileAccess::new(selector, std::slice::from_ref(&parent));
        let parent = access.get_file_id(&parent).await.with_context(|| parent.format_argument())?;
        let administration = access.get_selector().connect_administration().await?;
        let (runtime, root) =
            (Runtime::from_tokio(tokio::runtime::Handle::current()), source.into_os_string().into_vec());
        let importer = Importer::new(runtime, administration.clone(), Arc::new(PosixTree), root.into());
        let status = importer
            .begin_pass(parent, name.clone())
            .await
            .with_context(|| format!("cannot import to {destination_text}"))?;
        let import = status.pass.import;
        let waits_for_fills = !self.detach && !self.prepare;
        let report = if status.published.is_none() {
            let report = run_pass(&importer, &status).await?;
            if self.prepare {
                return print_line(format_args!(
                    "prepared import {import}; stop all changes of the source, and repeat the command without --prepare"
                ));
            }
            ensure!(
                report.failures.count == 0,
                "{} names could not be read, so import {import} stays unpublished; repeat the command",
                report.failures.count
            );
            tokio::time::sleep(TIME_GRANULARITY).await;
            retry_query(async || administration.call(PublishImport { pass: status.pass }).await).await?;
            report
        } else {
            let compare = async || importer.compare_destination(parent, name.clone()).await;
            let report = read_names(&importer, compare).await?;
            if report.failures.count > 0 {
                print_failures(&status);
                bail!(
                    "import {import} was published earlier, and copies no later change: {destination_text} lacks {} names of the source, or their current state; `stripefs import --status` shows its fills, and a new import needs a destination that does not exist",
                    report.failures.count
                );
            }
            report
        };
        wait_for_quotas(&administration).await?;
        print_line(format_args!("{destination_text} is usable (import {import})"))?;
        if !waits_for_fills {
            return Ok(());
        }
        let (total, source) = (wait_for_fills(&administration, import).await?, escape_text(&status.source));
        let advice = match report.written_paths.count {
            0 => format!("take a metadata backup, and then {source} can be retired"),
            count => format!(
                "{count} names differ from {source}, because programs may have written them in the destination"
            ),
        };
        print_line(format_args!(
            "filled {} files with {}; {advice}",
            total.file_count,
            format_size(total.bytes)
        ))
    }
}
