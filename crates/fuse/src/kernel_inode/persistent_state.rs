//! Keeps the parts of a [`CacheState`] that the next worker needs in the handover store.

use std::ops::{Deref, DerefMut};
use std::time::Instant;

use parking_lot::{Mutex, MutexGuard};
use stripefs_client::FileId;
use stripefs_handover::{Persistent, Record, Store};

use super::state::{AppendRecord, CacheState, ReplyRecord};

/// A record with its value.
struct Slot<T>(Option<(Record<T>, T)>);

impl<T: Persistent + PartialEq> Slot<T> {
    fn set_value(&mut self, store: &Store, value: Option<T>) {
        match (&mut self.0, value) {
            (Some((_, old_value)), Some(value)) if *old_value == value => {}
            (Some((record, old_value)), Some(value)) => {
                record.update(&value);
                *old_value = value;
            }
            (slot, value) => *slot = value.map(|value| (store.insert(&value), value)),
        }
    }
}

struct Contents {
    state: CacheState,
    file: FileId,
    store: Store,
    append_record: Slot<AppendRecord>,
    reply_record: Slot<ReplyRecord>,
}

pub(super) struct PersistentState(Mutex<Contents>);

impl PersistentState {
    pub(super) fn new(state: CacheState, file: FileId, store: Store) -> Self {
        Self(Mutex::new(Contents { state, file, store, append_record: Slot(None), reply_record: Slot(None) }))
    }

    pub(super) fn lock(&self) -> StateGuard<'_> {
        StateGuard { contents: self.0.lock(), is_changed: false }
    }

    pub(super) fn restore_append_offsets(&self, record: Record<AppendRecord>, value: AppendRecord) {
        let mut contents = self.0.lock();
        contents.state.restore_append_offsets(value);
        contents.append_record = Slot(Some((record, value)));
    }

    pub(super) fn restore_reply(&self, record: Record<ReplyRecord>, value: ReplyRecord) {
        let mut contents = self.0.lock();
        contents.state.restore_reply(value, Instant::now());
        contents.reply_record = Slot(Some((record, value)));
    }
}

/// Updates the records when it is dropped.
pub(super) struct StateGuard<'a> {
    contents: MutexGuard<'a, Contents>,
    is_changed: bool,
}

impl Deref for StateGuard<'_> {
    type Target = CacheState;

    fn deref(&self) -> &CacheState {
        &self.contents.state
    }
}

impl DerefMut for StateGuard<'_> {
    fn deref_mut(&mut self) -> &mut CacheState {
        self.is_changed = true;
        &mut self.contents.state
    }
}

impl Drop for StateGuard<'_> {
    fn drop(&mut self) {
        if self.is_changed {
            let Contents { state, file, store, append_record, reply_record } = &mut *self.contents;
            append_record.set_value(store, state.get_append_record(*file));
            reply_record.set_value(store, state.get_reply_record(*file));
        }
    }
}
