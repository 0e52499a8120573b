//! `stripefs client`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Subcommand;
use serde_json::json;
use stripefs_cli_common::connection::{ClusterSelector, retry_query};
use stripefs_cli_common::location::{FileAccess, Location};
use stripefs_cli_common::named_file::NamedFile;
use stripefs_client::Administration;
use stripefs_layout::{FileId, SessionId};
use stripefs_protocol::AccessMode;
use stripefs_protocol::metadata::{
    ClientDescription, ClientStatus, EvictSession, ListClients, ListLocks, LockList, SessionState,
};
use stripefs_terminal::output::{escape_text, format_table, print_diagnostic, print_json, print_line};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Subcommand)]
pub enum ClientCommand {
    /// List the mounts and library clients that have a session
    List {
        /// Session IDs or host names [default: all]
        #[arg(value_name = "CLIENT")]
        clients: Vec<String>,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// List who holds fcntl and flock locks, and who has files open (layout locks)
    #[command(
        after_help = "Examples:\n  stripefs client locks /mnt/scratch/run.dat\n  stripefs client locks --client node17"
    )]
    Locks {
        /// Only the locks on this file
        #[arg(value_name = "PATH")]
        location: Option<Location>,
        /// Only the locks of this session ID or host name
        #[arg(long = "client", value_name = "CLIENT")]
        clients: Vec<String>,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// End sessions; their locks are released after about 36 s, when their last writes have timed out
    ///
    /// A session that ends without its client is listed as "retained" for a day, and keeps the files that it had
    /// open from being freed. Evicting it in that state releases them.
    #[command(after_help = "Examples:\n  stripefs client evict 42\n  stripefs client evict --wait node17")]
    Evict {
        /// Session IDs, or host names for all sessions of a host
        #[arg(required = true, value_name = "CLIENT")]
        clients: Vec<String>,
        /// Return when the locks are released
        #[arg(short, long)]
        wait: bool,
    },
}

/// The result is not escaped.
pub fn format_client(ClientDescription { host_name, mount_point, pid }: &ClientDescription) -> String {
    mount_point
        .as_ref()
        .map_or_else(|| format!("{host_name} (process {pid})"), |path| format!("{host_name}:{path}"))
}

fn format_variant(value: impl std::fmt::Debug) -> String {
    format!("{value:?}").to_lowercase()
}

/// Returns all clients if `names` is empty. A number is always a session ID, because clients choose their host name.
async fn select_clients(administration: &Administration, names: &[String]) -> Result<Vec<ClientStatus>> {
    let mut clients = administration.call(ListClients { sessions: None }).await?;
    let is_named = |client: &ClientStatus, name: &String| match name.parse() {
        Ok(id) => client.session == SessionId(id),
        Err(_) => client.description.host_name == *name,
    };
    for name in names {
        ensure!(
            clients.iter().any(|client| is_named(client, name)),
            "no client has the session ID or host name {name:?}"
        );
    }
    clients.retain(|client| names.is_empty() || names.iter().any(|name| is_named(client, name)));
    Ok(clients)
}

fn print_clients(clients: &[ClientStatus], is_json: bool) -> Result<()> {
    if is_json {
        let convert_client = |client: &ClientStatus| {
            json!({
                "session": client.session,
                "credential_name": client.credential_name,
                "host_name": client.description.host_name,
                "mount_point": client.description.mount_point,
                "pid": client.description.pid,
                "state": format_variant(client.state),
                "silence_seconds": client.silence.as_secs_f64(),
                "layout_lock_count": client.layout_lock_count,
                "locked_file_count": client.locked_file_count,
            })
        };
        return print_json(&clients.iter().map(convert_client).collect::<Vec<_>>());
    }
    let format_row = |client: &ClientStatus| {
        let state = match client.state {
            SessionState::Active | SessionState::Recovering | SessionState::Retained => {
                format_variant(client.state)
            }
            state => format!("{} (last lease {} s ago)", format_variant(state), client.silence.as_secs()),
        };
        [
            client.session.to_string(),
            escape_text(&client.description.host_name),
            client.description.pid.to_string(),
            state,
            client.layout_lock_count.to_string(),
            client.locked_file_count.to_string(),
            client.description.mount_point.as_ref().map_or_else(|| "(library)".into(), escape_text),
        ]
    };
    let header = ["SESSION", "HOST", "PID", "STATE", "OPEN-FILES", "LOCKED-FILES", "MOUNT-POINT"];
    print_line(format_table(header, clients.iter().map(format_row)))
}

/// A layout lock or a file lock.
struct LockRow {
    file: FileId,
    session: SessionId,
    kind: String,
    mode: String,
    pid: Option<u32>,
    range: Option<Range<u64>>,
    generation: Option<u64>,
}

fn convert_locks(locks: LockList) -> Vec<LockRow> {
    let file_locks = locks.file_locks.into_iter().map(|(file, lock)| LockRow {
        file,
        session: lock.session,
        kind: format_variant(lock.family),
        mode: format_variant(lock.kind),
        pid: Some(lock.pid),
        range: Some(lock.range),
        generation: None,
    });
    let layout_locks = locks.layout_locks.into_iter().map(|(file, session, lock)| LockRow {
        file,
        session,
        kind: "layout".into(),
        mode: if lock.mode == AccessMode::ReadWrite { "write" } else { "read" }.into(),
        pid: None,
        range: None,
        generation: Some(lock.generation.0),
    });
    let mut rows: Vec<_> = file_locks.chain(layout_locks).collect();
    rows.sort_by_key(|row| (row.pid.is_none(), row.file, row.session));
    rows
}

async fn print_locks(administration: &Administration, request: ListLocks, is_json: bool) -> Result<()> {
    let locks = administration.call(request).await?;
    if locks.is_truncated {
        let limit = ListLocks::MAX_LISTED_COUNT;
        print_diagnostic(format_args!(
            "stripefs: only {limit} locks of a kind are listed; name a path or a client"
        ));
    }
    let rows = convert_locks(locks);
    let files = BTreeSet::from_iter(rows.iter().map(|row| row.file)).into_iter().collect();
    let files = NamedFile::look_up_all(administration, files).await?;
    let files: BTreeMap<_, _> = files.into_iter().map(|file| (file.file, file)).collect();
    let clients = select_clients(administration, &[]).await?;
    let hosts: BTreeMap<_, _> =
        clients.iter().map(|client| (client.session, &client.description.host_name)).collect();
    if is_json {
        let convert_row = |row: &LockRow| {
            json!({
                "file": row.file,
                "path": files[&row.file].get_json_path(),
                "session": row.session,
                "host_name": hosts.get(&row.session),
                "type": row.kind,
                "mode": row.mode,
                "pid": row.pid,
                "start": row.range.as_ref().map(|range| range.start),
                "end": row.range.as_ref().map(|range| range.end).filter(|end| *end < u64::MAX),
                "generation": row.generation,
            })
        };
        return print_json(&rows.iter().map(convert_row).collect::<Vec<_>>());
    }
    let format_row = |row: &LockRow| {
        let scope = match &row.range {
            Some(Range { start, end: u64::MAX }) => format!("bytes {start}-eof"),
            Some(Range { start, end }) => format!("bytes {start}-{}", end - 1),
            None => format!("generation {}", row.generation.unwrap_or_default()),
        };
        [
            row.session.to_string(),
            hosts.get(&row.session).map_or_else(|| "-".into(), escape_text),
            row.pid.map_or_else(|| "-".into(), |pid| pid.to_string()),
            row.kind.clone(),
            row.mode.clone(),
            scope,
            files[&row.file].format_path(),
        ]
    };
    print_line(format_table(
        ["SESSION", "HOST", "PID", "TYPE", "MODE", "SCOPE", "PATH"],
        rows.iter().map(format_row),
    ))
}

async fn evict_clients(administration: &Administration, names: &[String], waits: bool) -> Result<()> {
    let clients = select_clients(administration, names).await?;
    for ClientStatus { session, description, state, locked_file_count, layout_lock_count, .. } in &clients {
        administration.call(EvictSession { session: *session }).await?;
        let client = escape_text(format_client(description));
        print_line(if *state == SessionState::Retained {
            format!("released the {layout_lock_count} open files of session {session} of {client}")
        } else {
            format!("evicted session {session} of {client}, which has locks on {locked_file_count} files")
        })?;
    }
    if clients.iter().all(|client| client.state == SessionState::Retained) {
        return Ok(());
    }
    if !waits {
        return print_line("the locks are released within about 36 s, when the last writes have timed out");
    }
    let request = ListClients { sessions: Some(clients.iter().map(|client| client.session).collect()) };
    while !retry_query(async || administration.call(request.clone()).await).await?.is_empty() {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    print_line("the locks are released")
}

impl ClientCommand {
    pub async fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        let location = if let Self::Locks { location, .. } = &self { location.as_slice() } else { &[] };
        let access = FileAccess::new(selector, location);
        access.get_selector().check_administrator()?;
        let administration = access.get_client().await?.get_administration();
        match self {
            Self::List { clients, json } => {
                print_clients(&select_clients(&administration, &clients).await?, json)
            }
            Self::Evict { clients, wait } => evict_clients(&administration, &clients, wait).await,
            Self::Locks { location, clients, json } => {
                let mut request = ListLocks { sessions: None, file: None };
                if !clients.is_empty() {
                    let clients = select_clients(&administration, &clients).await?;
                    request.sessions = Some(clients.iter().map(|client| client.session).collect());
                }
                if let Some(location) = location {
                    let file = access.get_file_id(&location).await;
                    request.file = Some(file.map_err(|error| error.context(location.format_argument()))?);
                }
                print_locks(&administration, request, json).await
            }
        }
    }
}
