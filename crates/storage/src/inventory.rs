//! Stores each file's label with its replicas, and tells a restore of the metadata what the targets hold.

use std::sync::Arc;

use bytes::Bytes;
use stripefs_engine::{Change, Store, StoreError};
use stripefs_protocol::Frame;
use stripefs_protocol::history::Mutation;
use stripefs_protocol::inventory::{
    FileLabel, InventoryContent, InventoryEntry, ObjectInventory, ReportInventory,
};
use stripefs_protocol::metadata::MetadataError;
use stripefs_protocol::peer::{PeerBody, PeerMessage, PrimaryMessage};
use stripefs_protocol::storage::StoredReplica;
use stripefs_rpc::{CallError, MetadataClient};
use stripefs_runtime::Runtime;

use crate::driver::Driver;

/// Keeps a page below the size limit of a request, even with the labels of the widest files.
const ENTRIES_PER_PAGE: usize = 512;

#[derive(Debug, thiserror::Error)]
pub(crate) enum InventoryError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Call(#[from] CallError<MetadataError>),
}

impl Driver {
    /// The store keeps the order of a replica's changes, so no later record is durable without the label.
    pub fn store_label(&mut self, label: FileLabel) {
        // A copy does not keep the frame's buffer in memory.
        if self.label.merge_label(FileLabel { content: Bytes::copy_from_slice(&label.content), ..label }) {
            self.target.store.submit_change(self.id, Change::Label(self.label.clone()), Box::new(drop));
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

fn describe_replica(store: &dyn Store, stored: StoredReplica) -> Result<InventoryEntry, StoreError> {
    let StoredReplica { replica, identity, stored_bytes } = stored;
    let content = match store.get_shard_info(replica) {
        Err(StoreError::MissingReplica(_)) => {
            let state = store.load_replica(replica)?;
            let (mut attributes, mut covered) = (state.committed.attributes.clone(), state.covered.clone());
            state.tail.iter().for_each(|entry| attributes.apply_entry(entry));
            covered.insert_range(state.committed.sequence.get_next()..state.get_last_sequence().get_next());
            let members =
                state.write_set.iter().map(|member| (member.location.replica, member.location.target));
            InventoryContent::Object(Box::new(ObjectInventory {
                object: identity.object,
                label: store.get_replica_info(replica)?.file_label,
                fenced_epoch: state.fenced_epoch,
                activated_epoch: state.activated_epoch,
                write_set: members.collect(),
                committed: state.get_committed_prefix(),
                last_sequence: state.get_last_sequence(),
                covered,
                is_complete: state.is_complete(),
                generation: attributes.generation,
                modification_time: attributes.modification_time,
                needs_backing: !attributes.backed_range.is_empty(),
            }))
        }
        result => InventoryContent::Shard(result?.identity.shard),
    };
    Ok(InventoryEntry { file: identity.file, replica, stored_bytes, content })
}

pub(crate) async fn send_inventory(
    runtime: &Runtime,
    metadata: &MetadataClient,
    incarnation: u64,
    stores: &[Arc<dyn Store>],
) -> Result<(), InventoryError> {
    tracing::info!("the metadata is being restored; listing all replicas");
    for store in stores {
        let (disk, mut after) = (store.get_identity().disk, None);
        loop {
            let store = store.clone();
            let read_page = move || -> Result<Vec<_>, _> {
                let replicas = store.list_replicas(after, ENTRIES_PER_PAGE)?;
                replicas.into_iter().map(|stored| describe_replica(&*store, stored)).collect()
            };
            let entries = runtime.run_blocking(read_page).await?;
            let Some(last) = entries.last() else { break };
            after = Some(last.replica);
            let page = Some((disk, Frame::encode(&entries).header));
            metadata.call(ReportInventory { incarnation, page }, None).await?;
        }
    }
    Ok(metadata.call(ReportInventory { incarnation, page: None }, None).await?)
}
