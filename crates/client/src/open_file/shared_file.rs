//! Connects open files to the session and the cache, which know them only as a [`SharedFile`].

use std::any::Any;
use std::sync::Arc;

use stripefs_layout::{FileId, Generation};
use stripefs_protocol::metadata::{LayoutGrant, User};

use super::{OpenFile, ReadSource};
use crate::Result;
use crate::context::Context;
use crate::session::{LayoutLockTable, SharedFile};

impl SharedFile for OpenFile {
    fn get_id(&self) -> FileId {
        self.id
    }

    fn notify_revocation(self: Arc<Self>, generation: Generation) {
        self.handle_revocation(generation);
    }

    fn notify_first_writer(&self) {
        self.end_allowance();
    }

    fn notify_lease_change(&self) {
        self.update_page_lease();
    }
}

fn downcast_file(file: Arc<dyn SharedFile>) -> Arc<OpenFile> {
    (file as Arc<dyn Any + Send + Sync>).downcast().expect("only OpenFile implements SharedFile")
}

impl LayoutLockTable {
    pub(crate) fn get_file(&self, file: FileId) -> Option<Arc<OpenFile>> {
        self.get_shared_file(file).map(downcast_file)
    }
}

impl Context {
    pub(crate) fn find_open_file(&self, file: FileId) -> Option<Arc<OpenFile>> {
        self.sessions.layout_locks.lock().get_file(file)
    }
}

impl OpenFile {
    /// See [`Context::open_for_reading`].
    pub(crate) async fn open_for_reading(
        context: &Arc<Context>,
        user: &User,
        file: FileId,
        mask: u8,
    ) -> Result<Arc<Self>> {
        let attach_file = |grant: LayoutGrant, ticket, lease_number: Option<u64>| {
            let generation = grant.capability.generation;
            let create_source = |(lease_number, location)| ReadSource { lease_number, generation, location };
            let read_source = lease_number.zip(grant.read_source).map(create_source);
            let open_file = Self::attach(context, grant, ticket);
            open_file.set_read_source(read_source);
            open_file as Arc<dyn SharedFile>
        };
        context.open_for_reading(user, file, mask, attach_file).await.map(downcast_file)
    }
}
