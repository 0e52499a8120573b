//! `stripefs migration`.

use anyhow::{Result, bail};
use clap::Subcommand;
use serde_json::{Value, json};
use stripefs_client::Administration;
use stripefs_layout::MigrationId;
use stripefs_protocol::metadata::{CancelMigration, GetMigrations, MigrationPhase, MigrationReport};

use super::connection::ClusterSelector;
use super::status::NamedFile;
use crate::output::{format_table, print_json, print_line};
use crate::size::format_size;

#[derive(Subcommand)]
pub enum MigrationCommand {
    /// List unfinished migrations, or those with the given IDs
    List {
        #[arg(value_name = "ID")]
        ids: Vec<u64>,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Abort migrations; their files keep the old layout
    #[command(after_help = "Example:\n  stripefs migration cancel 12")]
    Cancel {
        #[arg(required = true, value_name = "ID")]
        ids: Vec<u64>,
    },
}

pub fn get_phase_name(phase: &MigrationPhase) -> &'static str {
    match phase {
        MigrationPhase::Queued => "queued",
        MigrationPhase::Copying => "copying",
        MigrationPhase::Mirroring => "mirroring",
        MigrationPhase::Activating => "activating",
        MigrationPhase::Filling => "filling",
        MigrationPhase::Finished => "finished",
        MigrationPhase::Aborted { .. } => "aborted",
    }
}

fn get_cause_name(report: &MigrationReport) -> String {
    format!("{:?}", report.priority).to_lowercase()
}

pub fn convert_to_json(report: &MigrationReport, path: Value) -> Value {
    json!({
        "id": report.id,
        "file": report.file,
        "path": path,
        "priority": get_cause_name(report),
        "phase": get_phase_name(&report.phase),
        "abort_reason": if let MigrationPhase::Aborted { reason } = &report.phase { Some(reason) } else { None },
        "copied_bytes": report.copied_bytes,
        "total_bytes": report.total_bytes,
        "old_generation": report.old_generation,
        "new_generation": report.new_generation,
    })
}

async fn print_migrations(administration: &Administration, ids: Vec<u64>, is_json: bool) -> Result<()> {
    let ids = ids.into_iter().map(MigrationId).collect();
    let reports = administration.call(GetMigrations { ids, waits: false }).await?;
    let files =
        NamedFile::look_up_all(administration, reports.iter().map(|report| report.file).collect()).await?;
    let rows = reports.iter().zip(files);
    if is_json {
        return print_json(
            &rows.map(|(report, file)| convert_to_json(report, file.get_json_path())).collect::<Vec<_>>(),
        );
    }
    let format_row = |(report, file): (&MigrationReport, NamedFile)| {
        let progress = format!("{} of {}", format_size(report.copied_bytes), format_size(report.total_bytes));
        [
            report.id.to_string(),
            get_cause_name(report),
            get_phase_name(&report.phase).into(),
            progress,
            file.format_path(),
        ]
    };
    print_line(format_table(["ID", "PRIORITY", "PHASE", "COPIED", "PATH"], rows.map(format_row)))
}

impl MigrationCommand {
    pub async fn run(self, selector: &ClusterSelector) -> Result<()> {
        let administration = selector.connect_client().await?.get_administration();
        match self {
            Self::List { ids, json } => print_migrations(&administration, ids, json).await,
            Self::Cancel { ids } => {
                let mut swapped_ids = Vec::new();
                for id in ids {
                    match administration.call(CancelMigration { id: MigrationId(id) }).await?.phase {
                        MigrationPhase::Aborted { .. } => print_line(format_args!("aborted migration {id}"))?,
                        _ => swapped_ids.push(id),
                    }
                }
                if !swapped_ids.is_empty() {
                    bail!("migrations {swapped_ids:?} have already swapped their layouts");
                }
                Ok(())
            }
        }
    }
}
