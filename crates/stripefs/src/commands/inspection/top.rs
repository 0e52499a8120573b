//! `stripefs top`.

use std::collections::BTreeMap;

use anyhow::Result;
use clap::{Args, ValueEnum};
use console::Term;
use serde_json::{Value, json};
use stripefs_cli_common::connection::ClusterSelector;
use stripefs_cli_common::named_file::NamedFile;
use stripefs_client::Administration;
use stripefs_layout::{FileId, SessionId};
use stripefs_protocol::metadata::{
    Activity, ActivityGroup, ActivityGrouping, ActivityOrder, ActivitySummary, DelayPart, GetActivity,
    GetSlowCalls, ListClients, REPORT_INTERVAL, SlowCall,
};
use stripefs_terminal::output::{escape_text, format_table, print_json, print_line};
use stripefs_terminal::size::format_size;

use super::client::format_client;

const DEFAULT_ROW_COUNT: u16 = 20;
/// Two lines of totals, the table's header, and the cursor's line.
const OTHER_LINE_COUNT: u16 = 4;
const SLOW_CALL_COUNT: u16 = 5;
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Grouping {
    Client,
    User,
    File,
    /// Slurm job
    Job,
}

#[derive(Clone, Copy, ValueEnum)]
enum Order {
    /// Bytes read and written
    Bytes,
    /// Reads, writes and metadata calls
    Calls,
}

/// Show the busiest clients, users, files or Slurm jobs, and the slowest calls; on a terminal it refreshes until Ctrl-C
#[derive(Args)]
#[command(after_help = "Examples:
  stripefs top job
  stripefs top user --sort calls
  stripefs top file --once -n 5
  stripefs top --json")]
pub struct TopArguments {
    #[arg(value_name = "BY", default_value = "client")]
    grouping: Grouping,
    #[arg(long, value_name = "KEY", default_value = "bytes")]
    sort: Order,
    /// The number of rows [default: what fits the terminal, or else 20]
    #[arg(short = 'n', long, value_name = "COUNT")]
    limit: Option<u16>,
    /// Print one table and exit, as without a terminal
    #[arg(long)]
    once: bool,
    /// Print JSON once
    #[arg(long)]
    json: bool,
}

/// The names of groups by their ID: a client's host and mount point, a user's name, or a file's path.
type Names = BTreeMap<u64, Vec<u8>>;

fn find_user_name(uid: u32) -> Option<Vec<u8>> {
    uzers::get_user_by_uid(uid).map(|user| user.name().as_encoded_bytes().to_vec())
}

pub fn convert_rate(rate: &Activity) -> Value {
    json!({
        "read_bytes_per_second": rate.read_bytes,
        "written_bytes_per_second": rate.written_bytes,
        "reads_per_second": rate.read_count,
        "writes_per_second": rate.write_count,
        "metadata_calls_per_second": rate.metadata_count,
    })
}

pub fn format_rate(rate: &Activity) -> String {
    let (read, written) = (format_size(rate.read_bytes), format_size(rate.written_bytes));
    format!("read {read}/s, write {written}/s, {} metadata calls/s", rate.metadata_count)
}

async fn fetch_client_names(
    administration: &Administration,
    sessions: Vec<SessionId>,
) -> stripefs_client::Result<Names> {
    let clients = administration.call(ListClients { sessions: Some(sessions) }).await?;
    Ok(clients.iter().map(|client| (client.session.0, format_client(&client.description).into())).collect())
}

#[derive(Default)]
struct SlowCalls {
    calls: Vec<(SessionId, SlowCall)>,
    client_names: Names,
}

impl SlowCalls {
    async fn fetch_slowest(administration: &Administration) -> stripefs_client::Result<Self> {
        let calls = administration.call(GetSlowCalls { limit: SLOW_CALL_COUNT }).await?;
        let sessions = calls.iter().map(|(session, _)| *session).collect();
        Ok(Self { calls, client_names: fetch_client_names(administration, sessions).await? })
    }

    /// Returns what follows the main table.
    fn format_section(&self) -> String {
        if self.calls.is_empty() {
            return String::new();
        }
        let format_row = |(session, call): &(SessionId, SlowCall)| {
            [
                format!("{}{:.1}", if call.is_waiting { ">" } else { "" }, call.duration.as_secs_f64()),
                escape_text(&call.name),
                call.file.map_or_else(|| "-".into(), |file| file.0.to_string()),
                self.client_names.get(&session.0).map_or_else(|| "(ended)".into(), escape_text),
                escape_text(call.format_parts()),
            ]
        };
        let table =
            format_table(["SECONDS", "CALL", "INODE", "CLIENT", "CAUSE"], self.calls.iter().map(format_row));
        format!("\nslowest calls of the last {} s:\n{table}", GetSlowCalls::MAX_AGE.as_secs())
    }

    fn convert_calls(&self) -> Value {
        let convert_part = |DelayPart { cause, server, duration }: &DelayPart| json!({ "cause": cause.to_string(), "server": server, "seconds": duration.as_secs_f64() });
        let convert_call = |(session, call): &(SessionId, SlowCall)| {
            json!({
                "session": session.0,
                "client": self.client_names.get(&session.0).map(|name| String::from_utf8_lossy(name)),
                "call": call.name,
                "inode": call.file.map(|file| file.0),
                "seconds": call.duration.as_secs_f64(),
                "is_waiting": call.is_waiting,
                "parts": Vec::from_iter(call.parts.iter().map(convert_part)),
            })
        };
        self.calls.iter().map(convert_call).collect()
    }
}

impl TopArguments {
    async fn fetch_summary(
        &self,
        administration: &Administration,
        default_limit: u16,
    ) -> stripefs_client::Result<(ActivitySummary, Names)> {
        let grouping = match self.grouping {
            Grouping::Client => ActivityGrouping::Client,
            Grouping::User => ActivityGrouping::User,
            Grouping::File => ActivityGrouping::File,
            Grouping::Job => ActivityGrouping::Job,
        };
        let order = match self.sort {
            Order::Bytes => ActivityOrder::Bytes,
            Order::Calls => ActivityOrder::Calls,
        };
        let limit = self.limit.unwrap_or(default_limit);
        let summary = administration.call(GetActivity { grouping, order, limit }).await?;
        let ids = summary.groups.iter().filter_map(|group| group.id);
        let names = match self.grouping {
            Grouping::Client => fetch_client_names(administration, ids.map(SessionId).collect()).await?,
            Grouping::User => ids.filter_map(|id| Some((id, find_user_name(id.try_into().ok()?)?))).collect(),
            Grouping::File => {
                let files = NamedFile::look_up_all(administration, ids.map(FileId).collect()).await?;
                files.into_iter().filter_map(|named| Some((named.file.0, named.path?.into()))).collect()
            }
            Grouping::Job => Names::new(),
        };
        Ok((summary, names))
    }

    fn format_summary(&self, summary: &ActivitySummary, names: &Names) -> String {
        let (id_header, name_header, unattributed_name) = match self.grouping {
            Grouping::Client => ("SESSION", "CLIENT", ""),
            Grouping::User => ("UID", "", "(other users)"),
            Grouping::File => ("INODE", "PATH", "(metadata calls and other files)"),
            Grouping::Job => ("JOB", "", "(no job)"),
        };
        let format_row = |&ActivityGroup { id, uid, client_count, rate }: &ActivityGroup| {
            let format_user = |uid| find_user_name(uid).map_or_else(|| uid.to_string(), escape_text);
            let name = match (id, self.grouping) {
                (None, _) => unattributed_name.into(),
                (Some(id), Grouping::Client) => names.get(&id).map_or_else(|| "(ended)".into(), escape_text),
                (Some(id), Grouping::File) => names.get(&id).map_or_else(|| "(unlinked)".into(), escape_text),
                (Some(_), Grouping::User | Grouping::Job) => String::new(),
            };
            [
                id.map_or_else(|| "-".into(), |id| id.to_string()),
                uid.map_or_else(|| "-".into(), format_user),
                format_size(rate.read_bytes),
                format_size(rate.written_bytes),
                rate.read_count.to_string(),
                rate.write_count.to_string(),
                rate.metadata_count.to_string(),
                client_count.to_string(),
                name,
            ]
        };
        let header =
            [id_header, "USER", "READ/S", "WRITE/S", "READS/S", "WRITES/S", "META/S", "CLIENTS", name_header];
        format!(
            "total: {}\nactive clients: {}; {} of {} rows\n{}",
            format_rate(&summary.total_rate),
            summary.active_client_count,
            summary.groups.len(),
            summary.group_count,
            format_table(header, summary.groups.iter().map(format_row))
        )
    }

    async fn refresh_terminal(&self, administration: &Administration, terminal: &Term) -> Result<()> {
        loop {
            let (height, width) = terminal.size();
            let fetch_text = async {
                let section = SlowCalls::fetch_slowest(administration).await?.format_section();
                let row_count =
                    height.saturating_sub(OTHER_LINE_COUNT + section.matches('\n').count() as u16);
                let (summary, names) = self.fetch_summary(administration, row_count).await?;
                Ok::<_, stripefs_client::Error>(self.format_summary(&summary, &names) + &section)
            };
            let text = match fetch_text.await {
                Ok(text) => text,
                Err(error) if error.is_retryable() => format!("{}; retrying", escape_text(error.to_string())),
                Err(error) => return Err(error.into()),
            };
            let lines: Vec<_> =
                text.lines().map(|line| console::truncate_str(line, width.into(), "…")).collect();
            print_line(format_args!("{CLEAR_SCREEN}{}", lines.join("\n")))?;
            tokio::time::sleep(REPORT_INTERVAL).await;
        }
    }

    pub async fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        let (administration, terminal) = (selector.connect_administration().await?, Term::stdout());
        if terminal.is_term() && !self.once && !self.json {
            return self.refresh_terminal(&administration, &terminal).await;
        }
        let (summary, names) = self.fetch_summary(&administration, DEFAULT_ROW_COUNT).await?;
        let slow_calls = SlowCalls::fetch_slowest(&administration).await?;
        if !self.json {
            return print_line(self.format_summary(&summary, &names) + &slow_calls.format_section());
        }
        let convert_group = |group: &ActivityGroup| {
            json!({
                "id": group.id,
                "name": group.id.and_then(|id| names.get(&id)).map(|name| String::from_utf8_lossy(name)),
                "uid": group.uid,
                "client_count": group.client_count,
                "rate": convert_rate(&group.rate),
            })
        };
        print_json(&json!({
            "total_rate": convert_rate(&summary.total_rate),
            "active_client_count": summary.active_client_count,
            "row_count": summary.group_count,
            "rows": summary.groups.iter().map(convert_group).collect::<Vec<_>>(),
            "slow_calls": slow_calls.convert_calls(),
        }))
    }
}
