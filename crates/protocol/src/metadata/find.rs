//! Searches of directory trees.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use stripefs_layout::{FileId, ServerId};

use super::{FileKind, Name, User};

/// A file matches if it meets every condition that is set.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileFilter {
    pub kind: Option<FileKind>,
    pub uid: Option<u32>,
    pub size: Option<RangeInclusive<u64>>,
    /// Since the Unix epoch.
    pub modification_seconds: Option<RangeInclusive<i64>>,
    /// A server in one of these ranges has a replica or a shard of the file.
    pub servers: Vec<RangeInclusive<ServerId>>,
}

impl FileFilter {
    pub fn has_size_or_time(&self) -> bool {
        self.size.is_some() || self.modification_seconds.is_some()
    }

    pub fn matches_size_and_time(&self, size: u64, modification_seconds: i64) -> bool {
        self.size.as_ref().is_none_or(|range| range.contains(&size))
            && self.modification_seconds.as_ref().is_none_or(|range| range.contains(&modification_seconds))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ArchiveCondition {
    /// It has no copy.
    Unarchived,
    /// Its copy is current, and its data is on the servers too.
    Archived,
    /// It has changed since its copy was made, and is not released.
    Dirty,
    Released,
}

/// The conditions that version 5 adds to a [`FileFilter`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FilterExtension {
    /// Since the Unix epoch.
    pub access_seconds: Option<RangeInclusive<i64>>,
    pub change_seconds: Option<RangeInclusive<i64>>,
    /// A server of this pool has a replica or a shard of the file.
    pub pool: Option<String>,
    pub archive: Option<ArchiveCondition>,
}

impl FilterExtension {
    pub fn matches_change_time(&self, seconds: i64) -> bool {
        self.change_seconds.as_ref().is_none_or(|range| range.contains(&seconds))
    }
}

/// Returns whether `byte` matches the first element of `pattern`, which is no `*`, and the elements after it.
fn match_element(pattern: &[u8], byte: u8) -> Option<(bool, &[u8])> {
    match pattern {
        [b'?', rest @ ..] => return Some((true, rest)),
        [b'\\', literal, rest @ ..] => return Some((*literal == byte, rest)),
        [b'[', class @ ..] => {
            let is_negated = matches!(class.first(), Some(b'!' | b'^'));
            let class = &class[usize::from(is_negated)..];
            // A `]` in the first position is a member.
            if let Some(index) = class.iter().skip(1).position(|&member| member == b']') {
                let (mut members, mut is_member) = (&class[..=index], false);
                while let [first, b'-', last, rest @ ..] | [first @ last, rest @ ..] = members {
                    (is_member, members) = (is_member || (*first..=*last).contains(&byte), rest);
                }
                return Some((is_member != is_negated, &class[index + 2..]));
            }
        }
        _ => {}
    }
    pattern.split_first().map(|(&literal, rest)| (literal == byte, rest))
}

/// Returns whether `name` matches a shell pattern with `*`, `?`, `[...]` and `\`, byte by byte.
pub fn matches_pattern(mut pattern: &[u8], mut name: &[u8]) -> bool {
    // What follows the last `*`, and the part of the name that it has not taken.
    let mut fallback = None;
    while let Some((&byte, name_rest)) = name.split_first() {
        if let [b'*', rest @ ..] = pattern {
            (pattern, fallback) = (rest, Some((rest, name)));
        } else if let Some((true, rest)) = match_element(pattern, byte) {
            (pattern, name) = (rest, name_rest);
        } else if let Some((rest, [_, untaken @ ..])) = fallback {
            (pattern, name, fallback) = (rest, untaken, Some((rest, untaken)));
        } else {
            return false;
        }
    }
    pattern.iter().all(|&element| element == b'*')
}

/// The entries of `directory` whose cookie is above `after` and at most `last`, and their trees.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SearchCursor {
    pub directory: FileId,
    pub after: u64,
    pub last: u64,
}

impl SearchCursor {
    pub fn for_directory(directory: FileId) -> Self {
        Self { directory, after: 0, last: i64::MAX as u64 }
    }

    /// Cookies are hashes, so the halves have about equally many entries.
    pub fn split_range(self) -> [Self; 2] {
        let middle = self.after.midpoint(self.last);
        [Self { last: middle, ..self }, Self { after: middle, ..self }]
    }
}

/// Searches a bounded part of what `user` may list in the tree of `root`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindFiles {
    pub user: User,
    pub root: FileId,
    /// `None` starts with `root` itself. A directory that has left the tree gives no entries.
    pub cursor: Option<SearchCursor>,
    pub filter: FileFilter,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindFilesExtended(pub FindFiles, pub FilterExtension);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SubtreeStatus {
    Complete,
    AccessDenied,
    /// The cursors of a reply are disjoint, so their searches can run in parallel.
    Incomplete(SearchCursor),
}

/// A reply lists, in preorder, the matches, the directories that are not complete, and the ancestors of both.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FoundEntry {
    /// 0 for the file at which the request started, whose `name` is empty.
    pub depth: u8,
    pub name: Name,
    pub file: FileId,
    /// `None` if it depends on the size or time of a file with writers. The client library resolves that.
    pub is_match: Option<bool>,
    pub subtree: SubtreeStatus,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patterns_match_as_in_a_shell() {
        for (pattern, matching, other) in [
            ("*.nc", ".a.nc.nc", "a.nc4"),
            ("a*b*c", "abxbc", "abxb"),
            ("?*", "x", ""),
            ("r[0-9x]", "rx", "r-"),
            ("[!a-c]", "d", "b"),
            ("[]a]", "]", "b"),
            ("[a-]", "-", "b"),
            ("a[", "a[", "a"),
            ("\\*", "*", "a"),
        ] {
            let results = [matching, other].map(|name| matches_pattern(pattern.as_bytes(), name.as_bytes()));
            assert_eq!(results, [true, false], "{pattern}");
        }
    }
}
