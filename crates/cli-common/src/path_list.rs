//! The files that a command works on: arguments, lists and directory trees.

use std::ffi::OsString;
use std::fs;
use std::io::{self, Read};
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures::{Stream, StreamExt, stream};
use stripefs_client::{FileKind, get_current_user};
use stripefs_layout::FileId;
use stripefs_terminal::output::{escape_path, print_diagnostic};

use super::location::{CONCURRENT_PATH_COUNT, FileAccess, Location};

const UTF8_BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";

#[derive(Args)]
pub struct PathArguments {
    /// Also read paths from this file, one per line; - is standard input
    #[arg(long, alias = "filelist", value_name = "FILE")]
    files_from: Option<PathBuf>,
    /// Listed paths end with NUL, as from `find -print0`; without --files-from, read standard input
    #[arg(short = '0', long)]
    null: bool,
    /// A file or a directory tree: a path under a mount, or stripefs:/PATH
    #[arg(value_name = "PATH", required_unless_present_any = ["files_from", "null"])]
    paths: Vec<Location>,
}

/// Splits a list. Lines may have a byte order mark, any line end and blank lines; spaces are part of a path.
fn parse_list(list: &[u8], is_null_terminated: bool) -> Result<Vec<Location>> {
    let is_utf16 = list.starts_with(b"\xff\xfe") || list.starts_with(b"\xfe\xff");
    ensure!(!is_utf16, "the list is in UTF-16; save it as UTF-8");
    let paths: Vec<_> = if is_null_terminated {
        list.split(|&byte| byte == 0).filter(|path| !path.is_empty()).collect()
    } else {
        ensure!(
            !list.contains(&0),
            "the list contains NUL; pass -0 if that ends its paths, or save it as UTF-8"
        );
        let lines = list.split(|byte| b"\r\n".contains(byte));
        let lines = lines.map(|line| line.strip_prefix(UTF8_BYTE_ORDER_MARK).unwrap_or(line));
        lines.filter(|line| !line.trim_ascii().is_empty()).collect()
    };
    Ok(paths.into_iter().map(|path| OsString::from_vec(path.into()).into()).collect())
}

impl PathArguments {
    pub fn read_locations(&self) -> Result<Vec<Location>> {
        let mut locations = self.paths.clone();
        if let Some(path) = self.files_from.clone().or(self.null.then(|| "-".into())) {
            let read_list = || {
                let mut list = Vec::new();
                match path.to_str() {
                    Some("-") => io::stdin().read_to_end(&mut list)?,
                    _ => fs::File::open(&path)?.read_to_end(&mut list)?,
                };
                parse_list(&list, self.null)
            };
            locations
                .extend(read_list().with_context(|| format!("cannot read the list {}", escape_path(&path)))?);
            if locations.is_empty() {
                print_diagnostic(format_args!("stripefs: the list {} names no path", escape_path(&path)));
            }
        }
        Ok(locations)
    }
}

/// A location with its ID and kind.
type Entry = (Location, Result<(FileId, FileKind)>);

async fn look_up_entry(access: &FileAccess, location: &Location) -> Result<(FileId, FileKind)> {
    let file = access.get_file_id(location).await?;
    Ok((file, access.get_client().await?.get_attributes(file).await?.kind))
}

/// Returns the children in descending order of their names. Symbolic links are not followed.
async fn list_children(access: &FileAccess, location: &Location, directory: FileId) -> Result<Vec<Entry>> {
    let mut entries =
        access.get_client().await?.list_directory(&get_current_user(), directory, false).await?;
    entries.retain(|entry| matches!(entry.kind, FileKind::Regular | FileKind::Directory));
    entries.sort_by(|first, second| second.name.0.cmp(&first.name.0));
    let get_child =
        |name: &[u8]| location.get_argument().join(OsString::from_vec(name.into())).into_os_string().into();
    Ok(entries.iter().map(|entry| (get_child(&entry.name.0), Ok((entry.file, entry.kind)))).collect())
}

/// Yields each regular file of `locations` and their trees once, and each location that cannot be read.
pub fn walk_files(
    access: &FileAccess,
    locations: Vec<Location>,
) -> impl Stream<Item = (Location, Result<FileId>)> {
    let lookups = stream::iter(locations).map(async |location| {
        let mut entry = look_up_entry(access, &location).await;
        let path = location.get_argument().into_os_string().into_vec();
        if path.trim_ascii() != path {
            entry = entry.context("the path starts or ends with white space");
        }
        (location, entry)
    });
    let roots = Box::pin(lookups.buffered(CONCURRENT_PATH_COUNT));
    let state = (roots, Vec::<Entry>::new(), std::collections::HashSet::new());
    stream::unfold(state, async |(mut roots, mut stack, mut seen)| {
        loop {
            let (location, entry) = match stack.pop() {
                Some(entry) => entry,
                None => roots.next().await?,
            };
            let result = match entry {
                Ok((file, _)) if !seen.insert(file) => continue,
                Ok((directory, FileKind::Directory)) => {
                    match list_children(access, &location, directory).await {
                        Ok(children) => {
                            stack.extend(children);
                            continue;
                        }
                        Err(error) => Err(error),
                    }
                }
                Ok((file, FileKind::Regular)) => Ok(file),
                Ok(_) => Err(anyhow::anyhow!("not a regular file or a directory")),
                Err(error) => Err(error),
            };
            return Some(((location, result), (roots, stack, seen)));
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_paths(list: &[u8], is_null_terminated: bool) -> Result<Vec<String>> {
        Ok(parse_list(list, is_null_terminated)?.iter().map(Location::format_argument).collect())
    }

    #[test]
    fn lists_are_read_as_editors_save_them() {
        let lists: [&[u8]; 4] =
            [b"a\nb c\n", b"a\r\nb c", b"\xef\xbb\xbfa\r\n\r\n \t\r\nb c\r\n\r\n", b"a\rb c\r"];
        for list in lists {
            assert_eq!(parse_paths(list, false).unwrap(), ["a", "b c"], "{list:?}");
        }
        assert_eq!(parse_paths(b"a\r\n\0 \xff\0", true).unwrap(), [r"a\r\n", r" \xff"]);
        assert!(parse_paths(b"a\0b\0", false).unwrap_err().to_string().contains("pass -0"));
        assert!(parse_paths(b"\xff\xfea\0\n\0", true).unwrap_err().to_string().contains("UTF-16"));
    }
}
