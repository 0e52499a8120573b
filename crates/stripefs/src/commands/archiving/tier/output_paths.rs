//! Gives each extracted file a path of its own. Files that were renamed after their upload can share a path with
//! each other, or with a directory.

use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

use stripefs_layout::ArchiveCopyId;

const MAX_NAME_LENGTH: usize = 255;

/// One name in one directory of the archived paths.
#[derive(Default)]
struct Entry {
    is_taken: bool,
    /// The name that its directory has in the output.
    directory_name: Option<OsString>,
}

#[derive(Default)]
pub struct OutputPaths {
    /// By the index of the parent's entry, and the name.
    indexes: HashMap<(Option<usize>, OsString), usize>,
    entries: Vec<Entry>,
}

impl OutputPaths {
    /// No substitute name will be one in `paths`.
    pub fn new<'a>(paths: impl Iterator<Item = &'a Path>) -> Self {
        let mut output = Self::default();
        for path in paths {
            _ = path.iter().fold(None, |parent, name| Some(output.find_or_add_entry(parent, name)));
        }
        output
    }

    fn find_or_add_entry(&mut self, parent: Option<usize>, name: &OsStr) -> usize {
        *self.indexes.entry((parent, name.into())).or_insert_with(|| {
            self.entries.push(Entry::default());
            self.entries.len() - 1
        })
    }

    /// Returns `name` the first time, and then `NAME.copy-ID`.
    fn claim_name(&mut self, parent: Option<usize>, name: &OsStr, copy: ArchiveCopyId) -> OsString {
        let (mut claimed, mut suffix) = (name.to_owned(), format!(".copy-{copy}"));
        let index = self.find_or_add_entry(parent, name);
        if std::mem::replace(&mut self.entries[index].is_taken, true) {
            let mut attempt_count = 0;
            while self.indexes.contains_key(&(parent, claimed.clone())) {
                let max_length = name.len().min(MAX_NAME_LENGTH - suffix.len());
                let length = name.to_str().map_or(max_length, |name| name.floor_char_boundary(max_length));
                claimed = OsString::from_vec([&name.as_bytes()[..length], suffix.as_bytes()].concat());
                attempt_count += 1;
                suffix = format!(".copy-{copy}.{attempt_count}");
            }
            self.find_or_add_entry(parent, &claimed);
        }
        claimed
    }

    /// The first file or directory to ask for a name gets it, so call this for the last archived copy first.
    pub fn assign_path(&mut self, path: &Path, copy: ArchiveCopyId) -> PathBuf {
        let (mut output, mut parent, mut names) = (PathBuf::new(), None, path.iter());
        let file_name = names.next_back();
        for name in names {
            let index = self.find_or_add_entry(parent, name);
            if self.entries[index].directory_name.is_none() {
                self.entries[index].directory_name = Some(self.claim_name(parent, name, copy));
            }
            output.extend(&self.entries[index].directory_name);
            parent = Some(index);
        }
        output.extend(file_name.map(|name| self.claim_name(parent, name, copy)));
        output
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn colliding_files_and_directories_get_unused_names_of_a_valid_length() {
        let (long_name, shortened) = ("n".repeat(255), "n".repeat(248) + ".copy-9");
        let cases = [
            ("out/a/x", "out/a/x"),
            ("out/a", "out/a.copy-1.1"),
            ("out/a.copy-1", "out/a.copy-1"),
            ("out/b", "out/b"),
            ("out/b/x", "out/b.copy-4/x"),
            ("out/b/y", "out/b.copy-4/y"),
            ("out/b", "out/b.copy-6"),
            ("out/a/x", "out/a/x.copy-7"),
            (&long_name, &long_name),
            (&long_name, &shortened),
        ];
        let mut paths = OutputPaths::new(cases.iter().map(|(path, _)| Path::new(path)));
        for (copy, (path, expected)) in (0..).zip(cases) {
            assert_eq!(paths.assign_path(Path::new(path), ArchiveCopyId(copy)), Path::new(expected));
        }
    }
}
