//! Keeps a client's codewords on a few of a wide file's groups.
//!
//! A client that chose among all groups would connect to every server, and reach each too rarely to know its load. See
//! `journal/time-at-full-size.md`.

/// Leaves a choice beside slow groups. A file with at most this many groups uses all of them alike.
const MIN_GROUP_COUNT: u64 = 4;
/// The window advances by one group after this many codewords, so that few clients still fill all shards evenly.
const CODEWORDS_PER_ADVANCE: u64 = 256;

#[derive(Default)]
pub(crate) struct GroupWindow {
    /// Counts codewords from a random start, so that the windows of different clients differ.
    position: Option<u64>,
}

impl GroupWindow {
    /// Returns the index of the first group to consider for the next codeword, or `None` without groups. The window has a
    /// further group for each of the client's `running_count` codewords.
    pub fn choose_index(&mut self, group_count: usize, running_count: u64, random: u64) -> Option<usize> {
        let (group_count, window_length) = (group_count as u64, MIN_GROUP_COUNT + running_count);
        if window_length >= group_count {
            return random.checked_rem(group_count).map(|index| index as usize);
        }
        let position = self.position.get_or_insert(random >> 32);
        *position += 1;
        Some(((*position / CODEWORDS_PER_ADVANCE + random % window_length) % group_count) as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_codewords(group_count: usize, running_count: u64, codeword_count: u64) -> Vec<u64> {
        let (mut window, mut counts) = (GroupWindow::default(), vec![0; group_count]);
        for random in 0..codeword_count {
            counts[window.choose_index(group_count, running_count, random).unwrap()] += 1;
        }
        counts
    }

    #[test]
    fn the_window_follows_the_running_codewords() {
        for (running_count, expected) in [(0, 4), (8, 12), (512, 36)] {
            let counts = count_codewords(36, running_count, 144);
            assert_eq!(counts.iter().filter(|&&count| count > 0).count(), expected);
        }
        assert_eq!(count_codewords(3, 0, 144), [48; 3]);
        assert_eq!(GroupWindow::default().choose_index(0, 0, 0), None);
    }

    #[test]
    fn one_writer_fills_all_groups_evenly() {
        assert_eq!(count_codewords(36, 0, 36 * CODEWORDS_PER_ADVANCE), [CODEWORDS_PER_ADVANCE; 36]);
    }
}
