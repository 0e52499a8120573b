//! Checks cached lookups and attributes.
//!
//! One writer changes a directory, so its states form a sequence. Each query must return the answer of a state
//! that is no older than any change or answer that preceded it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use stripefs_client::{
    AttributeChanges, Attributes, Client, Error, ExtendedAttributeChange, FileError, FileId, FileKind,
    NewFile, RenameMode, User,
};

use crate::Violation;
use crate::platform::Time;
use crate::workload::{ROOT_USER, Workload};

const NAMES: [&[u8]; 6] = [b"a", b"b", b"c", b"d", b"e", b"f"];
const ATTRIBUTE_NAME: &[u8] = b"security.selinux";
const READER: User = User { uid: 1, gid: 1, supplementary_groups: Vec::new() };
/// Spans the time after a change during which the leader grants no lease.
const CHANGE_INTERVAL_MILLISECONDS: std::ops::Range<f64> = 1.0..3000.0;
/// The leader remembers a replaced file for 5 s. The rest allows for its clock's rate and its maintenance interval.
const REPLACED_FILE_RETENTION: Duration = Duration::from_secs(6);

/// A file, which its group ID identifies.
type Group = u32;

#[derive(Clone, Default)]
struct State {
    entries: BTreeMap<&'static [u8], Group>,
    owners: BTreeMap<Group, u32>,
    labelled_files: Vec<Group>,
    /// The files from which a rename has taken a name, each with the end of its retention once that rename has returned.
    replaced_files: BTreeMap<Group, Option<Time>>,
    is_private: bool,
}

#[derive(Clone, Copy, Debug)]
enum Query {
    Lookup {
        name: &'static [u8],
        is_root: bool,
    },
    Attributes(Group),
    Label(Group),
    /// Lookups that follow it lease the whole page.
    Listing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Answer {
    File {
        group: Group,
        owner: u32,
        link_count: usize,
    },
    Label,
    /// Whether each of `NAMES` is listed.
    Names([bool; NAMES.len()]),
    Refusal(FileError),
}

impl State {
    fn describe_file(&self, group: Group) -> Answer {
        match self.entries.values().filter(|other| **other == group).count() {
            0 => Answer::Refusal(FileError::StaleHandle),
            link_count => Answer::File { group, owner: self.owners[&group], link_count },
        }
    }

    fn permits_answer(&self, query: Query, answer: Answer, start: Time) -> bool {
        let expected = self.answer_query(query);
        // The leader briefly remembers the last attributes of a replaced file, for a call that has looked it up.
        let is_remembered = matches!(query, Query::Attributes(group) if self.replaced_files.get(&group).is_some_and(|end| end.is_none_or(|end| start <= end))
            && answer == Answer::File { group, owner: self.owners[&group], link_count: 0 });
        answer == expected || is_remembered && expected == Answer::Refusal(FileError::StaleHandle)
    }

    fn answer_query(&self, query: Query) -> Answer {
        match query {
            Query::Lookup { is_root: false, .. } if self.is_private => {
                Answer::Refusal(FileError::AccessDenied)
            }
            Query::Lookup { name, .. } => self
                .entries
                .get(name)
                .map_or(Answer::Refusal(FileError::NotFound), |group| self.describe_file(*group)),
            Query::Attributes(group) => self.describe_file(group),
            Query::Listing => Answer::Names(NAMES.map(|name| self.entries.contains_key(name))),
            Query::Label(group) => match self.describe_file(group) {
                Answer::File { .. } if self.labelled_files.contains(&group) => Answer::Label,
                Answer::File { .. } => Answer::Refusal(FileError::NoAttribute),
                refusal => refusal,
            },
        }
    }
}

#[derive(Default)]
struct History {
    /// The last one may not be in effect yet.
    states: Vec<State>,
    /// The index of the newest state that a call has returned or established.
    known_index: usize,
    files: BTreeMap<Group, FileId>,
}

pub(crate) struct TestDirectory {
    id: FileId,
    history: Mutex<History>,
}

impl TestDirectory {
    pub async fn create(client: &Client) -> Result<Arc<Self>, Error> {
        let id = client
            .create_entry(&ROOT_USER, FileId::ROOT, b"directory", 0o755, NewFile::Directory)
            .await?
            .file;
        Ok(Arc::new(Self {
            id,
            history: Mutex::new(History { states: vec![State::default()], ..History::default() }),
        }))
    }

    /// `client` must wait forever, so that each change has a known result. It reads too, so that it has
    /// leases to suspend.
    pub async fn run_writer(&self, workload: &Workload, client: &Client) -> Result<(), Violation> {
        let read = self.run_reader(workload, client).map(Ok);
        futures::future::try_join(self.run_changes(workload, client), read).await.map(drop)
    }

    async fn run_changes(&self, workload: &Workload, client: &Client) -> Result<(), Violation> {
        while !workload.is_stopping.load(Relaxed) {
            let result =
                workload.limit_duration("ChangeDirectory", self.id, self.change_directory(workload, client));
            result.await.map_err(|error| {
                Violation::UnexpectedError(format!("a change of the directory: {error:?}"))
            })?;
            self.end_change(workload.cluster.executor.get_time());
            if workload.cluster.get_random().draw_bool(0.7) {
                workload.cluster.sleep_randomly(CHANGE_INTERVAL_MILLISECONDS).await;
            }
        }
        Ok(())
    }

    fn end_change(&self, now: Time) {
        let mut history = self.history.lock();
        let index = history.states.len() - 1;
        history.known_index = index;
        for end in history.states[index].replaced_files.values_mut() {
            end.get_or_insert(now + REPLACED_FILE_RETENTION);
        }
    }

    /// Adds the next state, and returns its index.
    fn begin_change(&self, change: impl FnOnce(&mut State, u32)) -> u32 {
        let states = &mut self.history.lock().states;
        let (mut state, index) = (states[states.len() - 1].clone(), states.len() as u32);
        change(&mut state, index);
        tracing::info!("the directory changes to state {index}");
        states.push(state);
        index
    }

    async fn change_directory(&self, workload: &Workload, client: &Client) -> Result<(), Error> {
        let (random, user) = (workload.cluster.get_random(), &ROOT_USER);
        let (name, other_name) = (*random.choose_item(&NAMES), *random.choose_item(&NAMES));
        let state = self.history.lock().states.last().cloned().unwrap_or_default();
        let Some(&group) = state.entries.get(name) else {
            let group = self.begin_change(|state, group| {
                state.entries.insert(name, group);
                state.owners.insert(group, 0);
            });
            let fifo = NewFile::Special { kind: FileKind::Fifo, device: 0 };
            let created = client
                .create_entry(&User { gid: group, ..ROOT_USER.clone() }, self.id, name, 0o644, fifo)
                .await?;
            self.history.lock().files.insert(group, created.file);
            return Ok(());
        };
        let (file, other_group) = (self.history.lock().files[&group], state.entries.get(other_name).copied());
        match random.draw_number(0..8) {
            0 | 6 | 7 => {
                self.begin_change(|state, _| _ = state.entries.remove(name));
                client.unlink_file(user, self.id, name).await
            }
            1 if other_group != Some(group) => {
                self.begin_change(|state, _| {
                    state.entries.remove(name);
                    state
                        .replaced_files
                        .extend(state.entries.insert(other_name, group).map(|group| (group, None)));
                });
                client.rename_entry(user, self.id, name, self.id, other_name, RenameMode::Replace).await
            }
            2 if other_group.is_none() => {
                self.begin_change(|state, _| _ = state.entries.insert(other_name, group));
                client.create_link(user, file, self.id, other_name).await.map(drop)
            }
            3 => {
                self.begin_change(|state, _| state.is_private = !state.is_private);
                let changes = AttributeChanges {
                    mode: Some(if state.is_private { 0o755 } else { 0o700 }),
                    ..Default::default()
                };
                client.set_attributes(user, self.id, changes, false).await.map(drop)
            }
            4 => {
                self.begin_change(|state, _| state.labelled_files.push(group));
                client
                    .set_extended_attribute(
                        user,
                        file,
                        ATTRIBUTE_NAME,
                        ExtendedAttributeChange::Set("label".into()),
                    )
                    .await
            }
            _ => {
                let owner = self.begin_change(|state, owner| _ = state.owners.insert(group, owner));
                let changes = AttributeChanges { uid: Some(owner), ..Default::default() };
                client.set_attributes(user, file, changes, false).await.map(drop)
            }
        }
    }

    pub async fn run_reader(&self, workload: &Workload, client: &Client) {
        let random = workload.cluster.get_random();
        while !workload.is_stopping.load(Relaxed) {
            let recent_files: Vec<_> =
                self.history.lock().files.keys().rev().take(NAMES.len()).copied().collect();
            let name = *random.choose_item(&NAMES);
            let query = match random.draw_number(0..4) {
                _ if random.draw_bool(0.1) => Query::Listing,
                0 if !recent_files.is_empty() => Query::Attributes(*random.choose_item(&recent_files)),
                1 if !recent_files.is_empty() => Query::Label(*random.choose_item(&recent_files)),
                _ => Query::Lookup { name, is_root: random.draw_bool(0.7) },
            };
            let start = (self.history.lock().known_index, workload.cluster.executor.get_time());
            let result = match workload
                .limit_duration("QueryDirectory", self.id, self.send_query(client, query))
                .await
            {
                Ok(answer) => self.check_answer(query, answer, start),
                Err(Error::File(error)) => self.check_answer(query, Answer::Refusal(error), start),
                Err(Error::Unreachable { .. }) if !workload.is_single_fault.load(Relaxed) => Ok(()),
                Err(error) => Err(Violation::UnexpectedError(format!("{query:?}: {error:?}"))),
            };
            result.unwrap_or_else(|violation| workload.cluster.recorder.report_violation(violation));
            workload.cluster.sleep_randomly(0.5..150.0).await;
        }
    }

    async fn send_query(&self, client: &Client, query: Query) -> Result<Answer, Error> {
        let get_file = |group| self.history.lock().files[&group];
        let Attributes { gid, uid, link_count, .. } = match query {
            Query::Lookup { name, is_root: true } => client.look_up_name(&ROOT_USER, self.id, name).await?,
            Query::Lookup { name, is_root: false } => client.look_up_name(&READER, self.id, name).await?,
            Query::Attributes(group) => client.get_attributes(get_file(group)).await?,
            Query::Listing => {
                let entries = client.list_directory(&ROOT_USER, self.id, false).await?;
                return Ok(Answer::Names(NAMES.map(|name| entries.iter().any(|entry| entry.name.0 == name))));
            }
            Query::Label(group) => {
                let names = client.list_extended_attributes(&ROOT_USER, get_file(group)).await?;
                return Ok(if names.is_empty() {
                    Answer::Refusal(FileError::NoAttribute)
                } else {
                    Answer::Label
                });
            }
        };
        Ok(Answer::File { group: gid, owner: uid, link_count: link_count as usize })
    }

    fn check_answer(
        &self,
        query: Query,
        answer: Answer,
        (first_index, start): (usize, Time),
    ) -> Result<(), Violation> {
        let mut history = self.history.lock();
        let index = (first_index..history.states.len())
            .find(|&index| history.states[index].permits_answer(query, answer, start));
        let index = index.ok_or_else(|| {
            Violation::StaleMetadata(format!(
                "{query:?} returned {answer:?}, which fits no state from {first_index} on"
            ))
        })?;
        history.known_index = history.known_index.max(index);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replaced_file_has_attributes_only_until_its_retention_ends() {
        let permits_attributes = |end_seconds: Option<u64>, start_seconds| {
            let replaced_files = [(1, end_seconds.map(Time::from_secs))].into();
            let state = State { owners: [(1, 0)].into(), replaced_files, ..State::default() };
            let answer = Answer::File { group: 1, owner: 0, link_count: 0 };
            state.permits_answer(Query::Attributes(1), answer, Time::from_secs(start_seconds))
        };
        assert!(permits_attributes(None, 100) && permits_attributes(Some(6), 6));
        assert!(!permits_attributes(Some(6), 7));
    }
}
