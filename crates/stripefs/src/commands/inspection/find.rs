//! `stripefs find`.

use std::ffi::{OsStr, OsString};
use std::io::{ErrorKind, Write};
use std::ops::RangeInclusive;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, anyhow, bail};
use clap::Args;
use clap::builder::{OsStringValueParser, TypedValueParser};
use futures::StreamExt;
use futures::stream::FuturesOrdered;
use serde_json::json;
use stripefs_cli_common::connection::ClusterSelector;
use stripefs_cli_common::location::{FailureCounter, FileAccess, Location};
use stripefs_cli_common::owner::parse_user;
use stripefs_cli_common::server_list::ServerIds;
use stripefs_layout::Timestamp;
use stripefs_protocol::metadata::{
    ArchiveCondition, FileError, FileFilter, FileKind, FilterExtension, SubtreeStatus, check_pattern,
    matches_pattern,
};
use stripefs_terminal::output::{escape_control_characters, escape_path, print_bytes};
use stripefs_terminal::size::parse_size;

/// Bounds the threads of the metadata leader that one search occupies.
const CONCURRENT_PAGE_COUNT: usize = 8;
const DAY_SECONDS: i64 = 86_400;
const TIME_UNITS: [(char, i64); 6] =
    [('s', 1), ('m', 60), ('h', 3600), ('d', DAY_SECONDS), ('w', 7 * DAY_SECONDS), ('y', 365 * DAY_SECONDS)];

/// Search directory trees on the metadata service, and print the files that meet all conditions
#[derive(Args)]
#[command(after_help = "Examples:
  stripefs find /mnt/scratch --user 1001 --size +1G
  stripefs find /mnt/scratch --type f --atime +30 --ctime +30 --name '*.nc'
  stripefs find stripefs:/ --ost 4-7 --print0 | stripefs migrate -0")]
pub struct FindArguments {
    /// f regular file, d directory, l symbolic link, p FIFO, s socket, b block device, c character device
    #[arg(short = 't', long = "type", value_name = "TYPE", value_parser = parse_kind)]
    kind: Option<FileKind>,
    /// The owner's name or ID
    #[arg(short, long, alias = "uid", value_parser = parse_user)]
    user: Option<u32>,
    /// Larger than (+), smaller than (-), or rounded up to SIZE, in bytes unless it has a suffix
    #[arg(short, long, value_name = "[+-]SIZE", allow_hyphen_values = true, value_parser = parse_size_range)]
    size: Option<RangeInclusive<u64>>,
    /// Modified more than (+), less than (-), or exactly N whole days ago; or with a suffix s, m, h, d, w or y
    #[arg(short = 'M', long, value_name = "[+-]N", allow_hyphen_values = true, value_parser = parse_age_range)]
    mtime: Option<RangeInclusive<i64>>,
    /// Like --mtime, for the last read, which may be recorded up to a day early
    #[arg(short = 'A', long, value_name = "[+-]N", allow_hyphen_values = true, value_parser = parse_age_range)]
    atime: Option<RangeInclusive<i64>>,
    /// Like --mtime, for the last change of the data or the attributes
    #[arg(short = 'C', long, value_name = "[+-]N", allow_hyphen_values = true, value_parser = parse_age_range)]
    ctime: Option<RangeInclusive<i64>>,
    /// The last component of the path matches this shell pattern of *, ? and [...], without classes such as [:digit:]
    #[arg(short, long, value_name = "PATTERN", value_parser = build_pattern_parser())]
    name: Option<OsString>,
    /// Has a replica or a shard in this pool
    #[arg(short, long)]
    pool: Option<String>,
    /// unarchived, archived (with a current copy), dirty (changed since) or released
    #[arg(long, value_name = "STATE", value_parser = parse_archive_condition)]
    archive_state: Option<ArchiveCondition>,
    /// Has a replica or a shard on one of these servers, such as 1,4-7
    #[arg(short = 'O', long, value_name = "IDS")]
    ost: Option<ServerIds>,
    /// End each path with NUL, and escape nothing
    #[arg(short = '0', long)]
    print0: bool,
    /// Print one line of JSON for each file
    #[arg(long, conflicts_with = "print0")]
    json: bool,
    /// A path under a mount, or stripefs:/PATH; symbolic links below it are not followed
    #[arg(value_name = "DIR", required = true)]
    roots: Vec<Location>,
}

fn parse_kind(text: &str) -> Result<FileKind> {
    Ok(match text {
        "f" => FileKind::Regular,
        "d" => FileKind::Directory,
        "l" => FileKind::SymbolicLink,
        "p" => FileKind::Fifo,
        "s" => FileKind::Socket,
        "b" => FileKind::BlockDevice,
        "c" => FileKind::CharacterDevice,
        _ => bail!("expected f, d, l, p, s, b or c"),
    })
}

fn parse_archive_condition(text: &str) -> Result<ArchiveCondition> {
    Ok(match text {
        "unarchived" => ArchiveCondition::Unarchived,
        "archived" => ArchiveCondition::Archived,
        "dirty" => ArchiveCondition::Dirty,
        "released" => ArchiveCondition::Released,
        _ => bail!("expected unarchived, archived, dirty or released"),
    })
}

pub fn build_pattern_parser() -> impl TypedValueParser<Value = OsString> {
    OsStringValueParser::new().try_map(|pattern| check_pattern(pattern.as_bytes()).map(|()| pattern))
}

fn split_sign(text: &str) -> (&str, &str) {
    text.split_at(text.starts_with(['+', '-']).into())
}

pub fn parse_size_range(text: &str) -> Result<RangeInclusive<u64>> {
    let (sign, magnitude) = split_sign(text);
    let size = parse_size(magnitude)?;
    let suffix = magnitude.trim_start_matches(|character: char| !character.is_ascii_alphabetic());
    Ok(match sign {
        "+" => size.saturating_add(1)..=u64::MAX,
        "-" => 0..=size.checked_sub(1).context("no size is below 0")?,
        _ => size.saturating_sub(parse_size(&format!("1{suffix}"))? - 1)..=size,
    })
}

/// Returns the age and its unit in seconds.
fn parse_age_with_unit(magnitude: &str) -> Result<(i64, i64)> {
    let split_unit = |(suffix, seconds)| Some((magnitude.strip_suffix(suffix)?, seconds));
    let (count, unit) = TIME_UNITS.into_iter().find_map(split_unit).unwrap_or((magnitude, DAY_SECONDS));
    let count: u32 =
        count.parse().ok().context("expected a whole number with an optional suffix s, m, h, d, w or y")?;
    Ok((i64::from(count) * unit, unit))
}

/// Returns seconds. A number without a suffix counts days.
pub fn parse_age(text: &str) -> Result<i64> {
    Ok(parse_age_with_unit(text)?.0)
}

/// Returns `seconds` without rounding, in a form that [`parse_age`] accepts. The largest unit is a day.
pub fn format_age(seconds: u32) -> String {
    let seconds = i64::from(seconds);
    let is_divisor = |&(_, unit): &(char, i64)| unit <= DAY_SECONDS.min(seconds) && seconds % unit == 0;
    let (suffix, unit) = TIME_UNITS.into_iter().rfind(is_divisor).unwrap_or(TIME_UNITS[0]);
    format!("{}{suffix}", seconds / unit)
}

/// Returns the ages in seconds. As in `find`, an age is rounded down to whole units before the comparison.
fn parse_age_range(text: &str) -> Result<RangeInclusive<i64>> {
    let (sign, magnitude) = split_sign(text);
    let (age, unit) = parse_age_with_unit(magnitude)?;
    Ok(match sign {
        "+" => age + unit..=i64::MAX,
        "-" => i64::MIN..=age - 1,
        _ => age..=age + unit - 1,
    })
}

impl FindArguments {
    fn build_filter(&self) -> (FileFilter, FilterExtension) {
        let now = Timestamp::from(SystemTime::now()).seconds;
        let convert_ages =
            |ages: &RangeInclusive<i64>| now.saturating_sub(*ages.end())..=now.saturating_sub(*ages.start());
        let mut servers = self.ost.clone().unwrap_or_default().0;
        servers.sort_unstable();
        let runs = servers.chunk_by(|first, second| first.0 + 1 == second.0);
        let filter = FileFilter {
            kind: self.kind,
            uid: self.user,
            size: self.size.clone(),
            modification_seconds: self.mtime.as_ref().map(convert_ages),
            servers: runs.map(|run| run[0]..=run[run.len() - 1]).collect(),
        };
        let extension = FilterExtension {
            access_seconds: self.atime.as_ref().map(convert_ages),
            change_seconds: self.ctime.as_ref().map(convert_ages),
            pool: self.pool.clone(),
            archive: self.archive_state,
        };
        (filter, extension)
    }

    fn matches_name(&self, path: &Path) -> bool {
        let name = path.file_name().unwrap_or(path.as_os_str());
        self.name.as_ref().is_none_or(|pattern| matches_pattern(pattern.as_bytes(), name.as_bytes()))
    }

    fn write_path(&self, output: &mut Vec<u8>, path: &Path) -> std::io::Result<()> {
        if self.print0 {
            output.write_all(path.as_os_str().as_bytes())?;
            output.write_all(b"\0")
        } else if self.json {
            let line = json!({ "path": path.to_string_lossy() }).to_string();
            writeln!(output, "{}", escape_control_characters(&line))
        } else {
            writeln!(output, "{}", escape_path(path))
        }
    }

    /// A mount passes on only the error number of a refused filter.
    fn explain_error(&self, error: anyhow::Error) -> anyhow::Error {
        let is_refused = error
            .downcast_ref::<std::io::Error>()
            .is_some_and(|error| error.kind() == ErrorKind::InvalidInput);
        let pool = self.pool.as_ref().map(|pool| format!("is in pool {pool:?}"));
        let causes =
            Vec::from_iter(pool.into_iter().chain(self.ost.as_ref().map(|_| "has an ID of --ost".into())));
        if is_refused && !causes.is_empty() {
            anyhow!("no storage server {}", causes.join(", or none "))
        } else {
            error
        }
    }

    async fn search_tree(
        &self,
        access: &FileAccess,
        root: &Location,
        failures: &mut FailureCounter,
    ) -> Result<()> {
        let (filter, extension) = self.build_filter();
        let fetch_page = async |(path, cursor): (PathBuf, _)| {
            (path, access.find_files(root, filter.clone(), extension.clone(), cursor).await)
        };
        let (mut cursors, mut pages) = (vec![(root.get_argument(), None)], FuturesOrdered::new());
        loop {
            let first_index = cursors.len().saturating_sub(CONCURRENT_PAGE_COUNT - pages.len());
            pages.extend(cursors.drain(first_index..).map(&fetch_page));
            let Some((start_path, entries)) = pages.next().await else { return Ok(()) };
            let (mut ancestors, mut output) = (Vec::<PathBuf>::new(), Vec::new());
            for entry in entries.map_err(|error| self.explain_error(error))? {
                ancestors.truncate(entry.depth.into());
                let name = OsStr::from_bytes(&entry.name.0);
                let path = ancestors.last().map_or_else(|| start_path.clone(), |parent| parent.join(name));
                if entry.is_match == Some(true) && self.matches_name(&path) {
                    self.write_path(&mut output, &path)?;
                }
                match entry.subtree {
                    SubtreeStatus::Complete => {}
                    // Otherwise the pages of one large directory would run one at a time.
                    SubtreeStatus::Incomplete(cursor)
                        if cursors.len() + pages.len() + 1 < CONCURRENT_PAGE_COUNT =>
                    {
                        cursors.extend(cursor.split_range().map(|half| (path.clone(), Some(half))));
                    }
                    SubtreeStatus::Incomplete(cursor) => cursors.push((path.clone(), Some(cursor))),
                    SubtreeStatus::AccessDenied => {
                        let location = path.clone().into_os_string().into();
                        failures.record_result(&location, Err(FileError::AccessDenied.into()))?;
                    }
                }
                ancestors.push(path);
            }
            print_bytes(&output)?;
        }
    }

    pub async fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        let (access, mut failures) = (FileAccess::new(selector, &self.roots), FailureCounter::default());
        for root in &self.roots {
            let result = self.search_tree(&access, root, &mut failures).await;
            failures.record_result(root, result)?;
        }
        failures.get_result()
    }
}
