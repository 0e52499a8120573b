//! `stripefs quota`.

use std::time::Duration;

use anyhow::{Context, Result};
use clap::{ArgGroup, Args, Subcommand};
use serde_json::json;
use stripefs_cli_common::connection::{ClusterSelector, retry_query};
use stripefs_cli_common::location::{FileAccess, Location};
use stripefs_cli_common::owner::{parse_group, parse_user};
use stripefs_client::Administration;
use stripefs_protocol::metadata::{ListQuotas, QuotaReport, QuotaStatus, QuotaSubject, SetQuota};
use stripefs_terminal::output::{escape_text, format_table, print_diagnostic, print_json, print_line};
use stripefs_terminal::size::{format_size, parse_size};

const COUNT_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A count that takes more polls is announced.
const SILENT_POLL_COUNT: usize = 5;

#[derive(Args)]
#[group(id = "subject", multiple = false)]
pub struct SubjectArguments {
    /// A directory tree: a path under a mount, or stripefs:/PATH
    #[arg(value_name = "DIR")]
    directory: Option<Location>,
    /// The files that this user owns, by name or ID
    #[arg(short, long, value_parser = parse_user)]
    user: Option<u32>,
    /// The files of this group, by name or ID
    #[arg(short, long, value_parser = parse_group)]
    group: Option<u32>,
}

#[derive(Subcommand)]
pub enum QuotaCommand {
    /// Limit a directory tree, a user or a group, and wait until the existing files are counted
    #[command(
        mut_group("subject", |group| group.required(true)),
        group = ArgGroup::new("limits").required(true).multiple(true),
        after_help = "Examples:
  stripefs quota set --bytes 50T --files 1000000 /mnt/scratch/climate
  stripefs quota set --bytes 2T --user 1001
  stripefs quota set --bytes 0 --files 0 --group 2001"
    )]
    Set {
        /// The limit on data, without copies and parities; 0 removes it
        #[arg(long, value_name = "SIZE", group = "limits", value_parser = parse_size)]
        bytes: Option<u64>,
        /// The limit on files of all types, including directories; 0 removes it
        #[arg(long, value_name = "COUNT", group = "limits")]
        files: Option<u64>,
        #[command(flatten)]
        subject: SubjectArguments,
    },
    /// Show usage and limits: all of them, those of a user or group, or those that apply to the caller in DIR
    #[command(after_help = "Examples:
  stripefs quota show
  stripefs quota show --user 1001
  stripefs quota show /mnt/scratch/climate")]
    Show {
        /// Print JSON
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        subject: SubjectArguments,
    },
}

impl SubjectArguments {
    async fn resolve_subject(
        &self,
        selector: &ClusterSelector,
    ) -> Result<(Administration, Option<QuotaSubject>)> {
        let access = FileAccess::new(selector, self.directory.as_slice());
        access.get_selector().check_administrator()?;
        let subject = match &self.directory {
            Some(location) => Some(QuotaSubject::Tree(
                access.get_file_id(location).await.with_context(|| location.format_argument())?,
            )),
            None => self.user.map(QuotaSubject::User).or(self.group.map(QuotaSubject::Group)),
        };
        Ok((access.get_client().await?.get_administration(), subject))
    }
}

/// Returns the subject's type, its ID, and its name or path.
fn describe_subject(quota: &QuotaStatus) -> (&'static str, u64, Option<Vec<u8>>) {
    match quota.subject {
        QuotaSubject::Tree(directory) => {
            ("directory", directory.0, quota.path.as_ref().map(|path| path.0.to_vec()))
        }
        QuotaSubject::User(uid) => (
            "user",
            uid.into(),
            uzers::get_user_by_uid(uid).map(|user| user.name().as_encoded_bytes().into()),
        ),
        QuotaSubject::Group(gid) => (
            "group",
            gid.into(),
            uzers::get_group_by_gid(gid).map(|group| group.name().as_encoded_bytes().into()),
        ),
    }
}

fn convert_to_json(quota: &QuotaStatus) -> serde_json::Value {
    let (kind, id, name) = describe_subject(quota);
    json!({
        "type": kind,
        "id": id,
        "name": name.as_deref().map(String::from_utf8_lossy),
        "used_bytes": quota.used_bytes,
        "limit_bytes": quota.limit_bytes,
        "file_count": quota.file_count,
        "limit_file_count": quota.limit_file_count,
    })
}

fn print_report(report: &QuotaReport) -> Result<()> {
    if report.quotas.is_empty() {
        return print_line("no quota is set");
    } else if report.is_counting {
        print_diagnostic("stripefs: the usage is incomplete, because existing files are still being counted");
    }
    let format_row = |quota: &QuotaStatus| {
        let (kind, id, name) = describe_subject(quota);
        [
            kind.into(),
            name.map_or_else(|| id.to_string(), escape_text),
            format_size(quota.used_bytes),
            quota.limit_bytes.map_or_else(|| "-".into(), format_size),
            quota.file_count.to_string(),
            quota.limit_file_count.map_or_else(|| "-".into(), |count| count.to_string()),
        ]
    };
    print_line(format_table(
        ["TYPE", "NAME", "USED", "LIMIT", "FILES", "FILE_LIMIT"],
        report.quotas.iter().map(format_row),
    ))
}

async fn wait_for_count(administration: &Administration, subject: QuotaSubject) -> Result<QuotaReport> {
    let mut poll_count = 0;
    loop {
        let report =
            retry_query(async || administration.call(ListQuotas { subject: Some(subject) }).await).await?;
        if !report.is_counting {
            return Ok(report);
        } else if poll_count == SILENT_POLL_COUNT {
            print_diagnostic(
                "stripefs: the quota is set; counting the existing files, which continues after Ctrl-C",
            );
        }
        poll_count += 1;
        tokio::time::sleep(COUNT_POLL_INTERVAL).await;
    }
}

impl QuotaCommand {
    pub async fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        match self {
            Self::Set { bytes: limit_bytes, files: limit_file_count, subject } => {
                let (administration, subject) = subject.resolve_subject(selector).await?;
                let subject = subject.context("pass DIR, --user or --group")?;
                let build_call = |id| SetQuota { id, subject, limit_bytes, limit_file_count };
                administration.call_with_id(build_call).await.context("cannot set the quota")?;
                print_report(&wait_for_count(&administration, subject).await?)
            }
            Self::Show { json, subject } => {
                let report = if let Some(location) = &subject.directory {
                    let access = FileAccess::new(selector, subject.directory.as_slice());
                    access.get_quotas(location).await.with_context(|| location.format_argument())?
                } else {
                    let (administration, subject) = subject.resolve_subject(selector).await?;
                    administration.call(ListQuotas { subject }).await?
                };
                if !json {
                    return print_report(&report);
                }
                let quotas = Vec::from_iter(report.quotas.iter().map(convert_to_json));
                print_json(&json!({ "quotas": quotas, "is_counting": report.is_counting }))
            }
        }
    }
}
