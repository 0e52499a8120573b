//! The mutations of an object, and the state that follows from them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use stripefs_layout::{ClientId, Epoch, Generation, Sequence, Timestamp, Version};

use crate::Payload;
use crate::coding::Content;
use crate::object::GenerationChange;
pub use crate::placeholder::Placeholder;

/// A replica that misses more epochs with writes than this cannot validate its tail, and copies it again.
const MAX_EPOCH_START_COUNT: usize = 64;
/// Beyond this, an object forgets the writes of its least recent client that is not pinned.
const MAX_WRITER_COUNT: usize = 16_384;
/// The clients with the oldest writes are never forgotten. So until an object has this many, a write needs no
/// `prior_sequence`.
const PINNED_WRITER_COUNT: usize = MAX_WRITER_COUNT / 2;
/// An appender that is delayed by more overflows than this must map the object to learn that its own was copied.
const MAX_COPIED_OVERFLOW_COUNT: usize = 8;
/// Beyond this, consecutive truncates count as one, unless an appender needs to tell them apart.
const MAX_TRUNCATE_COUNT: usize = 16;

/// File data in memory ([`Content`]), or its location on disk.
pub trait Data {
    fn get_length(&self) -> u64;
}

impl Data for Payload {
    fn get_length(&self) -> u64 {
        self.data.len() as u64
    }
}

/// Makes a retried mutation take effect once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WriteId {
    pub client: ClientId,
    /// Increases with each mutation of the client, and is the same in every attempt.
    pub number: u64,
    /// The client retries no mutation of this object with a lower number.
    pub watermark: u64,
}

/// All offsets are file offsets.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Mutation<D = Content> {
    Write {
        offset: u64,
        data: D,
    },
    /// A write at the end of the file. Bytes after `unit_end` are stored but do not count toward the
    /// size: they are the overflow, which a client copies to the objects that own those offsets.
    Append {
        offset: u64,
        data: D,
        unit_end: u64,
    },
    /// One stripe unit's part of another object's overflow.
    CopyOverflow {
        offset: u64,
        data: D,
    },
    Punch {
        range: Range<u64>,
    },
    Extend {
        size: u64,
    },
    ChangeGeneration(GenerationChange),
    /// Bytes from the backing. Any other mutation of them wins, whether it is earlier or later.
    Fill {
        offset: u64,
        data: D,
    },
    /// Every byte before `end` that has data in the backing is filled or overwritten.
    AdvanceFill {
        end: u64,
    },
    Placeholder(Placeholder),
    /// The backing has data in `ranges`. This only makes those bytes count before they are filled.
    MarkUnfilled {
        ranges: Vec<Range<u64>>,
    },
}

/// What a mutation does to the bytes of an object.
pub enum Effect<'a, D> {
    Store { offset: u64, data: &'a D },
    Erase(Range<u64>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry<D = Content> {
    pub version: Version,
    pub write_id: Option<WriteId>,
    pub modification_time: Option<Timestamp>,
    pub mutation: Mutation<D>,
}

impl<D: Data> Mutation<D> {
    pub fn get_effect(&self) -> Option<Effect<'_, D>> {
        match self {
            Self::Write { offset, data }
            | Self::Fill { offset, data }
            | Self::Append { offset, data, .. }
            | Self::CopyOverflow { offset, data } => Some(Effect::Store { offset: *offset, data }),
            Self::Punch { range } => Some(Effect::Erase(range.clone())),
            Self::Extend { .. }
            | Self::AdvanceFill { .. }
            | Self::Placeholder(_)
            | Self::MarkUnfilled { .. } => None,
            Self::ChangeGeneration(change) => {
                change.truncate_offset.map(|offset| Effect::Erase(offset..u64::MAX))
            }
        }
    }

    /// Returns where the effect starts, or 0 without one.
    pub fn get_offset(&self) -> u64 {
        match self {
            Self::Placeholder(placeholder) => placeholder.get_mutation().get_offset(),
            _ => self.get_effect().map_or(0, |effect| effect.get_range().start),
        }
    }

    pub fn get_data(&self) -> Option<&D> {
        match self.get_effect()? {
            Effect::Store { data, .. } => Some(data),
            Effect::Erase(_) => None,
        }
    }
}

impl<D: Data> Effect<'_, D> {
    pub fn get_range(&self) -> Range<u64> {
        match self {
            Self::Store { offset, data } => *offset..offset.saturating_add(data.get_length()),
            Self::Erase(range) => range.clone(),
        }
    }
}

impl<D> Entry<D> {
    /// Converts between data in memory and its location on disk.
    pub fn map_data<T, E>(self, convert: impl FnOnce(D) -> Result<T, E>) -> Result<Entry<T>, E> {
        let mutation = match self.mutation {
            Mutation::Write { offset, data } => Mutation::Write { offset, data: convert(data)? },
            Mutation::Append { offset, data, unit_end } => {
                Mutation::Append { offset, data: convert(data)?, unit_end }
            }
            Mutation::CopyOverflow { offset, data } => {
                Mutation::CopyOverflow { offset, data: convert(data)? }
            }
            Mutation::Punch { range } => Mutation::Punch { range },
            Mutation::Extend { size } => Mutation::Extend { size },
            Mutation::Fill { offset, data } => Mutation::Fill { offset, data: convert(data)? },
            Mutation::AdvanceFill { end } => Mutation::AdvanceFill { end },
            Mutation::ChangeGeneration(change) => Mutation::ChangeGeneration(change),
            Mutation::Placeholder(placeholder) => Mutation::Placeholder(placeholder),
            Mutation::MarkUnfilled { ranges } => Mutation::MarkUnfilled { ranges },
        };
        let Self { version, write_id, modification_time, .. } = self;
        Ok(Entry { version, write_id, modification_time, mutation })
    }
}

/// The first version of each recent epoch that assigned any, in ascending order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EpochStarts(Vec<Version>);

impl EpochStarts {
    /// Returns the epoch that assigned `sequence`, which must not be past the end of the history.
    pub fn get_epoch(&self, sequence: Sequence) -> Option<Epoch> {
        self.0.iter().rev().find(|start| start.sequence <= sequence).map(|start| start.epoch)
    }

    /// Extends the history by `version`.
    pub fn record_version(&mut self, version: Version) {
        if self.0.last().is_none_or(|last| last.epoch < version.epoch) {
            self.0.push(version);
            self.0.drain(..self.0.len().saturating_sub(MAX_EPOCH_START_COUNT));
        }
    }
}

/// The start of an object's history that can never change. Any replica may report it to any other.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CommittedPrefix {
    pub last: Sequence,
    pub epoch_starts: EpochStarts,
}

impl CommittedPrefix {
    pub fn contains(&self, version: Version) -> bool {
        version.sequence <= self.last && self.epoch_starts.get_epoch(version.sequence) == Some(version.epoch)
    }

    /// Returns whether the two have different versions at one sequence. That takes an epoch that has continued from a
    /// rolled-back disk.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        let last = self.last.min(other.last);
        self.epoch_starts
            .get_epoch(last)
            .zip(other.epoch_starts.get_epoch(last))
            .is_some_and(|(own, other)| own != other)
    }
}

/// The attributes that an object contributes to its file's.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ObjectAttributes {
    /// Requests with a lower generation are refused.
    pub generation: Generation,
    /// A lower bound of the file's size.
    pub size: u64,
    pub modification_time: Option<Timestamp>,
    /// Within this range, a byte without an extent is in the backing rather than a hole.
    pub backed_range: Range<u64>,
    /// The end of the last append to this object, overflow included.
    pub append_end: u64,
    /// The overflows that were last copied to this object.
    pub copied_overflows: Vec<Range<u64>>,
    /// The generation and offset of each truncate after which none had a lower offset, in ascending order.
    pub truncates: Vec<(Generation, u64)>,
}

impl ObjectAttributes {
    pub fn apply_entry<D: Data>(&mut self, entry: &Entry<D>) {
        self.apply_mutation(&entry.mutation);
        self.modification_time = self.modification_time.max(entry.modification_time);
    }

    fn apply_mutation<D: Data>(&mut self, mutation: &Mutation<D>) {
        let end = mutation.get_effect().map_or(0, |effect| effect.get_range().end);
        match mutation {
            Mutation::Placeholder(placeholder) => self.apply_mutation(&placeholder.get_mutation()),
            Mutation::Write { .. } => self.size = self.size.max(end),
            Mutation::Append { unit_end, .. } => {
                self.size = self.size.max(end.min(*unit_end));
                self.append_end = end;
            }
            Mutation::CopyOverflow { offset, .. } => {
                (self.size, self.append_end) = (self.size.max(end), self.append_end.max(end));
                self.copied_overflows.push(*offset..end);
                self.copied_overflows
                    .drain(..self.copied_overflows.len().saturating_sub(MAX_COPIED_OVERFLOW_COUNT));
            }
            Mutation::Punch { .. } | Mutation::Fill { .. } | Mutation::MarkUnfilled { .. } => {}
            Mutation::AdvanceFill { end } => self.backed_range.start = self.backed_range.start.max(*end),
            Mutation::Extend { size } => self.size = self.size.max(*size),
            Mutation::ChangeGeneration(change) => {
                self.generation = change.generation;
                if let Some(length) = change.backing_length {
                    (self.backed_range, self.size) = (0..length, self.size.max(length));
                }
                if let Some(offset) = change.truncate_offset {
                    self.apply_truncate(offset);
                }
                self.modification_time.take_if(|_| change.clears_modification_time);
            }
        }
    }

    /// Returns the offset from which truncates after `generation` have discarded bytes, or `u64::MAX`. It is
    /// exact for the generation of a running append to this object, and otherwise a lower bound.
    pub fn get_truncate_offset_since(&self, generation: Generation) -> u64 {
        self.truncates.iter().find(|truncate| truncate.0 > generation).map_or(u64::MAX, |truncate| truncate.1)
    }

    fn apply_truncate(&mut self, offset: u64) {
        self.backed_range.end = self.backed_range.end.min(offset);
        (self.size, self.append_end) = (self.size.min(offset), self.append_end.min(offset));
        self.copied_overflows.retain_mut(|range| {
            range.end = range.end.min(offset);
            !range.is_empty()
        });
        self.truncates.retain(|truncate| truncate.1 < offset);
        self.truncates.push((self.generation, offset));
    }
}

/// A mutation that has a version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AppliedWrite {
    pub number: u64,
    pub sequence: Sequence,
    /// Where its effect starts. A retried append needs it.
    pub offset: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct WriterRecord {
    watermark: u64,
    writes: Vec<AppliedWrite>,
}

pub enum WriteStatus {
    Unknown,
    Applied(AppliedWrite),
    /// The client has stopped waiting for this write, so the request is a delayed duplicate.
    Obsolete,
}

/// The mutations that clients may still retry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WriteTable(BTreeMap<ClientId, WriterRecord>);

impl WriteTable {
    pub fn count_writers(&self) -> usize {
        self.0.len()
    }

    /// Returns whether a client other than `client` may have made a mutation after `sequence`.
    pub fn has_other_writer_after(&self, client: ClientId, sequence: Sequence) -> bool {
        self.0.iter().any(|(other, writer)| {
            *other != client && writer.writes.last().is_none_or(|write| write.sequence > sequence)
        })
    }

    /// Returns whether the table may have forgotten a mutation after `sequence`.
    pub fn may_have_forgotten(&self, sequence: Sequence) -> bool {
        let is_later =
            |writer: &&WriterRecord| writer.writes.last().is_some_and(|write| write.sequence > sequence);
        self.0.len() >= MAX_WRITER_COUNT
            && self.0.values().filter(is_later).count() >= MAX_WRITER_COUNT - PINNED_WRITER_COUNT
    }

    /// Returns whether a write that follows `pending_count` further entries would never be forgotten.
    pub fn can_pin_write(&self, pending_count: usize) -> bool {
        self.0.len() + pending_count < PINNED_WRITER_COUNT
    }

    pub fn get_status(&self, id: WriteId) -> WriteStatus {
        let Some(writer) = self.0.get(&id.client) else { return WriteStatus::Unknown };
        match writer.writes.iter().find(|write| write.number == id.number) {
            Some(write) => WriteStatus::Applied(*write),
            None if id.number < writer.watermark => WriteStatus::Obsolete,
            None => WriteStatus::Unknown,
        }
    }

    pub fn apply_entry<D: Data>(&mut self, entry: &Entry<D>) {
        let Some(id) = entry.write_id else { return };
        let writer = self.0.entry(id.client).or_default();
        if id.watermark > writer.watermark {
            writer.watermark = id.watermark;
            writer.writes.retain(|write| write.number >= id.watermark);
        }
        let offset = entry.mutation.get_offset();
        writer.writes.push(AppliedWrite { number: id.number, sequence: entry.version.sequence, offset });
        if self.0.len() > MAX_WRITER_COUNT {
            let get_sequence = |write: Option<&AppliedWrite>| write.map(|write| write.sequence);
            let mut writers: Vec<_> = self.0.iter().collect();
            writers.select_nth_unstable_by_key(PINNED_WRITER_COUNT, |(_, writer)| {
                get_sequence(writer.writes.first())
            });
            let unpinned = writers[PINNED_WRITER_COUNT..].iter().copied();
            if let Some((&client, _)) = unpinned.min_by_key(|(_, writer)| get_sequence(writer.writes.last()))
            {
                self.0.remove(&client);
            }
        }
    }
}

/// Everything that follows from a prefix of the history, apart from the file data.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ObjectState {
    pub sequence: Sequence,
    pub attributes: ObjectAttributes,
    pub writes: WriteTable,
}

impl ObjectState {
    pub fn apply_entry<D: Data>(&mut self, entry: &Entry<D>) {
        self.sequence = entry.version.sequence;
        self.attributes.apply_entry(entry);
        self.writes.apply_entry(entry);
        if let Mutation::ChangeGeneration(_) = entry.mutation {
            self.merge_truncates();
        }
    }

    fn merge_truncates(&mut self) {
        let ObjectAttributes { append_end, truncates, .. } = &mut self.attributes;
        if truncates.len() <= MAX_TRUNCATE_COUNT {
            return;
        }
        let writes = self.writes.0.values().flat_map(|writer| &writer.writes);
        let append_offsets: BTreeSet<_> =
            writes.map(|write| write.offset).filter(|offset| offset < append_end).collect();
        let mut index = 0;
        while index + MAX_TRUNCATE_COUNT < truncates.len() {
            // An append between two truncates that the second has not discarded starts between their offsets.
            // It stays in the write table until its overflow is copied.
            if append_offsets
                .range(truncates[index].1..)
                .next()
                .is_some_and(|start| *start < truncates[index + 1].1)
            {
                index += 1;
            } else {
                truncates[index].0 = truncates.remove(index + 1).0;
            }
        }
    }
}

/// Bytes that one committed mutation left in an object. For each byte, the highest [`ExtentKind`] wins, and
/// within it the highest sequence.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Extent<D = Content> {
    pub sequence: Sequence,
    pub is_fill: bool,
    pub range: Range<u64>,
    /// `None` is a tombstone, which reads as zeros, or with `is_fill` an [`ExtentKind::Unfilled`].
    pub data: Option<D>,
}

/// In ascending order of precedence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ExtentKind {
    /// Data that is only in the backing. It counts toward the file's bytes, but reads and maps ignore it.
    Unfilled,
    Fill,
    /// A write or a tombstone.
    Change,
}

impl ExtentKind {
    pub fn new(is_fill: bool, has_data: bool) -> Self {
        match (is_fill, has_data) {
            (true, false) => Self::Unfilled,
            (true, true) => Self::Fill,
            (false, _) => Self::Change,
        }
    }
}

impl<D> Extent<D> {
    pub fn get_precedence(&self) -> (ExtentKind, Sequence) {
        (ExtentKind::new(self.is_fill, self.data.is_some()), self.sequence)
    }
}

impl<D: Data + Clone> Entry<D> {
    /// Returns [`Self::get_extent`], or the unfilled extents.
    pub fn list_extents(&self) -> impl Iterator<Item = Extent<D>> {
        let ranges = if let Mutation::MarkUnfilled { ranges } = &self.mutation { &ranges[..] } else { &[] };
        let create_extent =
            |range| Extent { sequence: self.version.sequence, is_fill: true, range, data: None };
        ranges.iter().cloned().map(create_extent).chain(self.get_extent())
    }

    pub fn get_extent(&self) -> Option<Extent<D>> {
        let range = self.mutation.get_effect()?.get_range();
        let is_fill = matches!(self.mutation, Mutation::Fill { .. });
        Some(Extent {
            sequence: self.version.sequence,
            is_fill,
            range,
            data: self.mutation.get_data().cloned(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_watermark_bounds_the_write_table_and_refuses_what_it_forgot() {
        let create_id =
            |number: u64| WriteId { client: ClientId(1), number, watermark: number.saturating_sub(2) };
        let mut table = WriteTable::default();
        for number in 1..=1000 {
            table.apply_entry(&Entry::<Content> {
                version: Version { epoch: Epoch(1), sequence: Sequence(number) },
                write_id: Some(create_id(number)),
                modification_time: None,
                mutation: Mutation::Punch { range: number..number + 1 },
            });
        }
        assert_eq!(table.0[&ClientId(1)].writes.len(), 3);
        assert!(matches!(table.get_status(create_id(997)), WriteStatus::Obsolete));
        assert!(matches!(
            table.get_status(create_id(998)),
            WriteStatus::Applied(AppliedWrite { offset: 998, .. })
        ));
        assert!(matches!(table.get_status(create_id(1001)), WriteStatus::Unknown));
    }
}
