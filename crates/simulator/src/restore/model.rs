//! What a file must contain after a restore, and what the restore may report about it.

use stripefs_layout::FileId;
use stripefs_metadata::restore::FileOutcome;

#[derive(Clone, Default)]
pub(super) struct ModelFile {
    pub id: FileId,
    pub name: String,
    /// After the last change that has returned.
    pub content: Vec<u8>,
    /// After the running change, which may take effect in part.
    pub pending_content: Option<Vec<u8>>,
    /// Before each truncate that only the metadata has stored, because the file had no objects.
    pub earlier_contents: Vec<Vec<u8>>,
    /// A write has returned, so some server or the tier has stored the file.
    pub is_written: bool,
    /// Set before the unlink is sent.
    pub is_unlinked: bool,
    /// A restore has listed it. The next ones may be unable to prove that it is current.
    pub was_doubtful: bool,
    /// It may have continued from an older content, or has changed since it was listed. A restore that lists it may
    /// select either history.
    pub has_two_histories: bool,
}

/// What a restore was told to be missing.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Loss {
    pub server_count: usize,
    pub has_lost_tier: bool,
}

impl Loss {
    pub fn exceeds_redundancy(self) -> bool {
        self.server_count > 1 || self.has_lost_tier
    }
}

pub(super) fn is_intact(outcome: FileOutcome) -> bool {
    matches!(outcome, FileOutcome::Unchanged | FileOutcome::Rebuilt)
}

impl ModelFile {
    /// `outcome` is `None` if the restore has not reported the file.
    pub fn check_outcome(
        &self,
        outcome: Option<FileOutcome>,
        is_in_backup: bool,
        loss: Loss,
    ) -> Result<(), String> {
        let is_permitted = self.is_unlinked
            || match outcome {
                None => !is_in_backup && (!self.is_written || loss.exceeds_redundancy()),
                Some(FileOutcome::Unchanged | FileOutcome::Rebuilt) => true,
                Some(FileOutcome::Deleted) => false,
                Some(FileOutcome::Outdated) if self.was_doubtful => true,
                // The first write can allocate objects that no server has created yet.
                Some(FileOutcome::Outdated | FileOutcome::Damaged)
                    if !self.is_written && self.pending_content.is_some() =>
                {
                    true
                }
                Some(FileOutcome::Outdated | FileOutcome::Damaged) => loss.exceeds_redundancy(),
            };
        if is_permitted { Ok(()) } else { Err(format!("file {} is {outcome:?} after {loss:?}", self.id)) }
    }

    /// Continues from `content`, which a restore has selected.
    pub fn settle_content(&mut self, content: Vec<u8>) {
        self.has_two_histories |= self.was_doubtful;
        let previous_content = std::mem::replace(&mut self.content, content);
        // A restore of the same backup finds the same state, unless an object has stored this one.
        if self.pending_content.take().is_some() && !self.is_written {
            self.earlier_contents.push(previous_content);
        }
    }

    /// For a file that was reported as intact, and for a listed one with one history if nothing is lost.
    pub fn check_content(&self, actual: &[u8]) -> Result<(), String> {
        let (old, new) = (&self.content, self.pending_content.as_ref().unwrap_or(&self.content));
        let get_byte = |content: &[u8], offset: usize| content.get(offset).copied().unwrap_or(0);
        let is_wrong =
            |offset: &usize| ![old, new].iter().any(|content| get_byte(content, *offset) == actual[*offset]);
        let wrong_offset = (0..actual.len()).find(is_wrong);
        let has_valid_size = (old.len().min(new.len())..=old.len().max(new.len())).contains(&actual.len());
        if (has_valid_size && wrong_offset.is_none())
            || self.earlier_contents.iter().any(|earlier| earlier == actual)
        {
            return Ok(());
        }
        Err(format!(
            "file {} has {} bytes instead of {} or {}, and its first wrong offset is {wrong_offset:?}",
            self.id,
            actual.len(),
            old.len(),
            new.len()
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_file() -> ModelFile {
        ModelFile { content: vec![1, 1], is_written: true, ..ModelFile::default() }
    }

    #[test]
    fn only_a_running_change_may_be_incomplete() {
        let mut file = create_file();
        for (actual, is_valid) in [(&[1, 1][..], true), (&[1], false), (&[1, 2], false), (&[1, 1, 0], false)]
        {
            assert_eq!(file.check_content(actual).is_ok(), is_valid, "{actual:?}");
        }
        file.pending_content = Some(vec![1, 2, 2]);
        for (actual, is_valid) in [(&[1, 2][..], true), (&[1, 1, 2], true), (&[2, 2], false), (&[1], false)] {
            assert_eq!(file.check_content(actual).is_ok(), is_valid, "{actual:?}");
        }
    }

    #[test]
    fn only_a_loss_beyond_the_redundancy_excuses_a_listed_file_and_none_excuses_a_deleted_one() {
        for server_count in 0..3 {
            let loss = Loss { server_count, has_lost_tier: false };
            let is_permitted = |outcome| create_file().check_outcome(outcome, true, loss).is_ok();
            assert_eq!(is_permitted(Some(FileOutcome::Damaged)), server_count == 2);
            assert!(!is_permitted(Some(FileOutcome::Deleted)) && !is_permitted(None));
        }
    }
}
