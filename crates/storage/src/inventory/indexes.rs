//! Lists the fragments that shards have and that objects reference, so that a restore can compare them.

use std::collections::{BTreeMap, VecDeque};

use stripefs_engine::{MappedRange, ReplicaInfo, Store, StoreError};
use stripefs_layout::{FileId, MAX_FILE_SIZE, ObjectId, ReplicaId, Sequence, ShardId};
use stripefs_protocol::coding::{Content, FragmentKey, SHARED_OWNER};
use stripefs_protocol::history::{Entry, Extent};
use stripefs_protocol::inventory::{CodedExtent, ExtentVersion, FragmentDigest, IndexContent, IndexPage};
use stripefs_protocol::storage::StoredReplica;
use stripefs_replication::ReplicaState;

/// The index rows of one read. A part ends with the read that reaches this many, so that it fits in a request even
/// if each reference has 256 fragments.
const ROWS_PER_READ: usize = 1024;

enum Position {
    Shard {
        shard: ShardId,
        last_key: Option<FragmentKey>,
    },
    Object {
        object: ObjectId,
        offset: u64,
        is_complete: bool,
        /// The tail's extents and those below its fills, until the first read.
        tail_extents: Vec<MappedRange>,
    },
}

pub(super) struct IndexReader {
    file: FileId,
    replica: ReplicaId,
    page_count: u64,
    /// `None` at the end.
    position: Option<Position>,
}

impl IndexReader {
    fn new(stored: &StoredReplica, position: Position) -> Self {
        Self { file: stored.identity.file, replica: stored.replica, page_count: 0, position: Some(position) }
    }

    pub fn for_shard(stored: &StoredReplica, shard: ShardId) -> Self {
        Self::new(stored, Position::Shard { shard, last_key: None })
    }

    /// Returns `None` if the replica has nothing to list.
    pub fn for_object(
        store: &dyn Store,
        stored: &StoredReplica,
        info: &ReplicaInfo,
        state: &ReplicaState,
    ) -> Result<Option<Self>, StoreError> {
        let mut tail_extents = Vec::new();
        for Extent { sequence, is_fill, range, data } in state.tail.iter().filter_map(Entry::get_extent) {
            let is_tombstone = data.is_none();
            let reference = if let Some(Content::Reference(slice)) = data { Some(slice) } else { None };
            if is_fill && reference.is_some() {
                tail_extents.extend(store.map_range(stored.replica, range.clone(), usize::MAX)?.0);
            }
            tail_extents.push(MappedRange { range, sequence, is_tombstone, is_fill, reference });
        }
        let (object, is_complete) = (stored.identity.object, state.is_complete());
        let is_coded = info.coded_bytes > 0 || tail_extents.iter().any(|extent| extent.reference.is_some());
        Ok((is_coded || !is_complete)
            .then(|| Self::new(stored, Position::Object { object, offset: 0, is_complete, tail_extents })))
    }

    /// Returns the next contents by their owner, and the number of rows that were read.
    fn read_contents(
        &mut self,
        store: &dyn Store,
    ) -> Result<(Vec<(ObjectId, IndexContent)>, usize), StoreError> {
        match self.position.take() {
            None => Ok((Vec::new(), 0)),
            Some(Position::Shard { shard, last_key }) => {
                let fragments = store.list_fragments(self.replica, None, last_key, ROWS_PER_READ)?;
                self.position =
                    fragments.last().map(|last| Position::Shard { shard, last_key: Some(last.key) });
                let contents =
                    fragments.chunk_by(|left, right| left.key.object == right.key.object).map(|run| {
                        let digests = run.iter().map(|fragment| FragmentDigest::new(shard, fragment.key));
                        (run[0].key.object, IndexContent::Fragments(digests.collect()))
                    });
                Ok((contents.collect(), fragments.len()))
            }
            Some(Position::Object { object, offset, is_complete, tail_extents }) => {
                let (extents, offset) =
                    store.map_range(self.replica, offset..MAX_FILE_SIZE, ROWS_PER_READ)?;
                let mut contents = describe_references(object, tail_extents.iter().chain(&extents));
                let overwrites = tail_extents.iter().chain(extents.iter().filter(|_| !is_complete));
                let overwrites = Vec::from_iter(overwrites.filter(|extent| !extent.is_fill).map(get_version));
                contents.extend(
                    (!overwrites.is_empty()).then_some((SHARED_OWNER, IndexContent::Overwrites(overwrites))),
                );
                self.position = (offset < MAX_FILE_SIZE).then(|| Position::Object {
                    object,
                    offset,
                    is_complete,
                    tail_extents: Vec::new(),
                });
                Ok((contents, tail_extents.len() + extents.len()))
            }
        }
    }
}

fn get_version(extent: &MappedRange) -> ExtentVersion {
    let sequence = if extent.is_fill { Sequence::default() } else { extent.sequence };
    ExtentVersion { range: extent.range.clone(), sequence }
}

/// Returns the references among the extents of `object`, by the owner of their fragments.
fn describe_references<'a>(
    object: ObjectId,
    extents: impl Iterator<Item = &'a MappedRange>,
) -> Vec<(ObjectId, IndexContent)> {
    let mut by_owner = BTreeMap::<_, Vec<_>>::new();
    for extent in extents {
        let Some(reference) = extent.reference.as_ref().map(|slice| &slice.reference) else { continue };
        let fragments = reference
            .list_fragments(object)
            .map(|(key, placement)| FragmentDigest::new(placement.shard, key));
        by_owner.entry(if reference.is_shared { SHARED_OWNER } else { object }).or_default().push(
            CodedExtent {
                version: get_version(extent),
                data_count: reference.data_count,
                fragments: fragments.collect(),
            },
        );
    }
    by_owner.into_iter().map(|(owner, extents)| (owner, IndexContent::References(extents))).collect()
}

/// Returns the pages of one part, and removes the readers that have ended.
pub(super) fn read_index_pages(
    store: &dyn Store,
    readers: &mut VecDeque<IndexReader>,
) -> Result<Vec<IndexPage>, StoreError> {
    let (mut pages, mut total_row_count) = (Vec::new(), 0);
    while let Some(reader) = readers.front_mut().filter(|_| total_row_count < ROWS_PER_READ) {
        let (contents, row_count) = reader.read_contents(store)?;
        total_row_count += row_count;
        for (owner, content) in contents {
            let IndexReader { file, replica, page_count: number, .. } = *reader;
            pages.push(IndexPage { file, owner, replica, number, content });
            reader.page_count += 1;
        }
        if reader.position.is_none() {
            readers.pop_front();
        }
    }
    Ok(pages)
}
