//! Stores each file's label with its replicas, and tells a restore of the metadata what the targets hold.

mod indexes;

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use stripefs_engine::{Change, Store, StoreError};
use stripefs_layout::{ReplicaId, Sequence};
use stripefs_protocol::Frame;
use stripefs_protocol::history::Mutation;
use stripefs_protocol::inventory::{
    FileLabel, InventoryContent, InventoryEntry, InventoryPart, LearnedSettings, ObjectInventory,
    ReportInventory,
};
use stripefs_protocol::metadata::MetadataError;
use stripefs_protocol::object::ObjectConfiguration;
use stripefs_protocol::peer::{PeerBody, PeerMessage, PrimaryMessage};
use stripefs_protocol::storage::StoredReplica;
use stripefs_rpc::{CallError, MetadataClient};
use stripefs_runtime::Runtime;

use self::indexes::{IndexReader, read_index_pages};
use crate::driver::Driver;

/// Keeps a page below the size limit of a request, even with the labels of the widest files.
const ENTRIES_PER_PAGE: usize = 512;

impl Driver {
    /// The store keeps the order of a replica's changes, so no later record is durable without the label.
    pub fn store_label(&mut self, label: FileLabel) {
        // A copy does not keep the frame's buffer in memory.
        if self.label.merge_label(FileLabel { content: Bytes::copy_from_slice(&label.content), ..label }) {
            self.target.store.submit_change(self.id, Change::Label(self.label.clone()), Box::new(drop));
        }
    }

    /// Stores the label of a `Configure`. A change of the owner alone causes no message that would take it to the members.
    pub fn distribute_label(&mut self, label: FileLabel, configuration: &ObjectConfiguration) {
        let ((generation, _, change_time), (known_generation, _, known_change_time)) =
            (label.version, self.label.version);
        self.store_label(label);
        if let Some((primary, members)) = configuration.write_set.split_first()
            && generation == known_generation
            && change_time != known_change_time
            && configuration.epoch == self.replica.get_state().activated_epoch
        {
            for member in members {
                // This commits nothing.
                let body = PeerBody::ToMember(PrimaryMessage::Commit { committed: Sequence::default() });
                let message = PeerMessage {
                    from: primary.location,
                    to: member.location,
                    epoch: configuration.epoch,
                    body,
                };
                let handover = self.subscriptions.create_handover(&message, self.conditions.now);
                self.target.node.send_message(message, handover, Some(self.label.clone()));
            }
        }
    }

    /// Returns the label that the receiver of `message` must store first.
    pub fn select_label(&self, message: &PeerMessage) -> Option<FileLabel> {
        let changes_layout = match &message.body {
            PeerBody::ToMember(PrimaryMessage::Activate(_)) => true,
            PeerBody::ToMember(PrimaryMessage::Append { entry, .. }) => {
                matches!(entry.mutation, Mutation::ChangeGeneration(_))
            }
            _ => false,
        };
        changes_layout.then(|| self.label.clone())
    }
}

/// Also returns the reader of the replica's index, unless it has no coded data.
fn describe_replica(
    store: &dyn Store,
    stored: StoredReplica,
) -> Result<(InventoryEntry, Option<IndexReader>), StoreError> {
    let StoredReplica { replica, identity, stored_bytes } = stored;
    let (content, reader) = match store.get_shard_info(replica) {
        Err(StoreError::MissingReplica(_)) => {
            let state = store.load_replica(replica)?;
            let (mut attributes, mut covered) = (state.committed.attributes.clone(), state.covered.clone());
            state.tail.iter().for_each(|entry| attributes.apply_entry(entry));
            covered.insert_range(state.committed.sequence.get_next()..state.get_last_sequence().get_next());
            let members =
                state.write_set.iter().map(|member| (member.location.replica, member.location.target));
            let info = store.get_replica_info(replica)?;
            let reader = IndexReader::for_object(store, &stored, &info, &state)?;
            let inventory = Box::new(ObjectInventory {
                object: identity.object,
                label: info.file_label,
                fenced_epoch: state.fenced_epoch,
                activated_epoch: state.activated_epoch,
                write_set: members.collect(),
                committed: state.get_committed_prefix(),
                last_sequence: state.get_last_sequence(),
                covered,
                is_complete: state.is_complete(),
                generation: attributes.generation,
                size: attributes.size,
                modification_time: attributes.modification_time,
                needs_backing: !attributes.backed_range.is_empty(),
            });
            (InventoryContent::Object(inventory), reader)
        }
        result => {
            let shard = result?.identity.shard;
            (InventoryContent::Shard(shard), Some(IndexReader::for_shard(&stored, shard)))
        }
    };
    Ok((InventoryEntry { file: identity.file, replica, stored_bytes, content }, reader))
}

/// Lists one disk in parts.
struct DiskListing {
    store: Arc<dyn Store>,
    last_replica: Option<ReplicaId>,
    /// Of the replicas that were listed.
    index_readers: VecDeque<IndexReader>,
}

impl DiskListing {
    /// Returns `None` at the end of the disk.
    fn read_next_part(&mut self) -> Result<Option<InventoryPart>, StoreError> {
        let store = &*self.store;
        if !self.index_readers.is_empty() {
            return Ok(Some(InventoryPart::Indexes(read_index_pages(store, &mut self.index_readers)?)));
        }
        let mut entries = Vec::new();
        for stored in store.list_replicas(self.last_replica, ENTRIES_PER_PAGE)? {
            let (entry, reader) = describe_replica(store, stored)?;
            self.last_replica = Some(entry.replica);
            self.index_readers.extend(reader);
            entries.push(entry);
        }
        let disk = store.get_identity().disk;
        Ok((!entries.is_empty())
            .then(|| InventoryPart::Replicas { disk, entries: Frame::encode(&entries).header }))
    }
}

pub(crate) async fn send_inventory(
    runtime: &Runtime,
    metadata: &MetadataClient,
    incarnation: u64,
    stores: &[Arc<dyn Store>],
    settings: &LearnedSettings,
) -> Result<(), CallError<MetadataError>> {
    tracing::info!("the metadata is being restored; listing all replicas");
    let send_part = |part| metadata.call(ReportInventory { incarnation, part }, None);
    let version = stores.iter().map(|store| store.get_format_version()).max().unwrap_or_default();
    send_part(InventoryPart::Start(version)).await.inspect_err(|error| {
        if matches!(error, CallError::Service(MetadataError::InvalidRequest(_))) {
            tracing::error!(
                "`metadata restore` has an earlier release than this server; run it with this release"
            );
        }
    })?;
    for store in stores {
        let disk = store.get_identity().disk;
        let mut listing =
            DiskListing { store: store.clone(), last_replica: None, index_readers: VecDeque::new() };
        loop {
            let result;
            (result, listing) = runtime.run_blocking(move || (listing.read_next_part(), listing)).await;
            match result {
                Ok(Some(part)) => send_part(part).await?,
                Ok(None) => break,
                Err(error) => {
                    tracing::error!(disk = format!("{disk:032x}"), %error, "cannot list the replicas of a disk");
                    send_part(InventoryPart::Failure { disk, error: error.to_string() }).await?;
                    break;
                }
            }
        }
    }
    let hints = stores.iter().map(|store| store.get_label().restore_hints).collect();
    send_part(InventoryPart::End { hints, settings: settings.clone() }).await
}
