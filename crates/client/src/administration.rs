//! Requests that need an administrator credential.

use stripefs_layout::{ClusterVersion, ComponentChange, FileId, MigrationId, Placement, StripingChange};
use stripefs_protocol::Call;
use stripefs_protocol::metadata::{
    ClientDescription, ClusterStatus, EvictSession, GetClusterVersion, GetStatus, ListClients, MetadataError,
    RequestId, SessionState, StartMigration,
};

use crate::{Client, Result};

/// The calls that need an administrator's credential.
#[derive(Clone)]
pub struct Administration(Client);

impl Client {
    /// Returns the calls that need an administrator's credential.
    pub fn get_administration(&self) -> Administration {
        Administration(self.clone())
    }
}

impl Administration {
    /// Releases the files that are retained for the ended sessions of each client that `is_dead`, so that the unlinked ones
    /// are freed.
    #[doc(hidden)]
    pub async fn evict_retained_sessions(&self, is_dead: impl Fn(&ClientDescription) -> bool) -> Result<()> {
        for client in self.call(ListClients { sessions: None }).await? {
            if client.state == SessionState::Retained && is_dead(&client.description) {
                self.call(EvictSession { session: client.session }).await?;
            }
        }
        Ok(())
    }

    /// Sends a request that has no [`RequestId`], and repeats it until the leader answers.
    #[doc(hidden)]
    pub async fn call<C: Call<Error = MetadataError>>(&self, call: C) -> Result<C::Response> {
        self.0.context.call_metadata(call).await
    }

    /// Like [`Self::call`], for the request that `build_call` builds from a new [`RequestId`].
    #[doc(hidden)]
    pub async fn call_with_id<C: Call<Error = MetadataError>>(
        &self,
        build_call: impl FnOnce(RequestId) -> C,
    ) -> Result<C::Response> {
        self.0.context.change_metadata(build_call).await
    }

    /// Returns the committed version.
    #[doc(hidden)]
    pub async fn fetch_cluster_version(&self) -> Result<ClusterVersion> {
        self.call(GetClusterVersion).await
    }

    /// Returns the state of all servers, metadata replicas and data.
    pub async fn get_status(&self) -> Result<ClusterStatus> {
        self.call(GetStatus).await
    }

    /// Queues a migration of `file`. `bandwidth_limit` is in bytes per second.
    pub async fn start_migration(
        &self,
        file: FileId,
        placement: Placement,
        bandwidth_limit: Option<u64>,
    ) -> Result<MigrationId> {
        self.call_with_id(|id| StartMigration { id, file, placement, restriping: None, bandwidth_limit })
            .await
    }

    /// Queues a migration that gives `file` new objects with the striping of `changes`.
    pub async fn start_restripe(
        &self,
        file: FileId,
        changes: Vec<ComponentChange>,
        placement: Placement,
        bandwidth_limit: Option<u64>,
    ) -> Result<MigrationId> {
        self.start_conversion(file, changes.into(), placement, bandwidth_limit).await
    }

    /// Queues a restripe that may also change the code or the copy count of `file`.
    pub async fn start_conversion(
        &self,
        file: FileId,
        change: StripingChange,
        placement: Placement,
        bandwidth_limit: Option<u64>,
    ) -> Result<MigrationId> {
        self.call_with_id(|id| StartMigration {
            id,
            file,
            placement,
            restriping: Some(change),
            bandwidth_limit,
        })
        .await
    }
}
