//! Configures the tier.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use stripefs_controller_state::command::Command;
use stripefs_controller_state::command::tier::SetTier;
use stripefs_controller_state::record::archive::{ArchiveCounters, TierRecord};
use stripefs_controller_state::record::tables::{ABANDONED_COPIES, ARCHIVE_COPIES, HAS_ABANDONED_TIER, TIER};
use stripefs_protocol::Call;
use stripefs_protocol::archive::{
    AbandonedCopies, ArchiveId, ProbeReplacementTier, ProbeTier, TierConfiguration, TierLocation,
};
use stripefs_protocol::metadata::{ConfigureTier, MetadataError};
use stripefs_protocol::storage::StorageError;
use stripefs_rpc::{CallError, Lane};

use crate::Controller;

/// Nothing is known yet about the latency of a new location. One that refuses a request fails at once.
const PROBE_TIMEOUT: Duration = Duration::from_secs(60);
const MIN_DEFAULT_TIER_DELAY: Duration = Duration::from_millis(50);
const MAX_DEFAULT_TIER_DELAY: Duration = Duration::from_secs(2);

/// Makes the default tier the cluster's, as soon as storage servers are up.
pub async fn apply_default_tier(controller: Arc<Controller>) {
    let Some(location) = &controller.options.default_tier else { return };
    let is_outdated = |record: &TierRecord| record.is_default && record.configuration.location != *location;
    let mut delay = MIN_DEFAULT_TIER_DELAY;
    while controller.tier.lock().as_ref().is_none_or(is_outdated) {
        let request = ConfigureTier { location: location.clone(), abandons_copies: false };
        if let Err(error) = controller.change_tier(request, true).await {
            tracing::debug!(%error, "cannot use the default archive tier");
            controller.runtime.sleep(delay).await;
            delay = (delay * 5 / 4).min(MAX_DEFAULT_TIER_DELAY);
        }
    }
}

fn check_location(location: &TierLocation) -> Result<(), MetadataError> {
    let reason = match location {
        TierLocation::Directory { path, .. } | TierLocation::S3WithKeyFile { key_path: path, .. }
            if !path.is_absolute() =>
        {
            format!("{path:?} is not absolute")
        }
        TierLocation::S3 { keys, .. }
            if keys.access_key_id.is_empty() || keys.secret_access_key.is_empty() =>
        {
            "access_key_id or secret_access_key is empty".into()
        }
        _ => return Ok(()),
    };
    Err(MetadataError::InvalidRequest(reason))
}

impl Controller {
    pub(crate) fn get_tier(&self) -> Option<TierConfiguration> {
        Some(self.tier.lock().as_ref()?.configuration.clone())
    }

    pub async fn configure_tier(&self, request: ConfigureTier) -> Result<(), MetadataError> {
        self.run_until_stopped(self.change_tier(request, false)).await?
    }

    async fn change_tier(&self, request: ConfigureTier, is_default: bool) -> Result<(), MetadataError> {
        let ConfigureTier { location, abandons_copies } = request;
        check_location(&location)?;
        let (previous, has_copies) = self.read_state(|view, _| {
            Ok((TIER.get_row(view, &())?, !ARCHIVE_COPIES.scan_rows(view, &(), None, 1)?.is_empty()))
        })?;
        if is_default && previous.as_ref().is_some_and(|record| !record.is_default) {
            return Err(MetadataError::Unavailable("an administrator has configured the tier".into()));
        }
        // Nothing shows that another location has the copies of this one, if it may be one that was abandoned.
        let previous_checksum =
            previous.as_ref().map(|record| record.configuration.location.compute_checksum());
        let may_lack_copies = abandons_copies
            || ((!has_copies || previous_checksum != Some(location.compute_checksum()))
                && self.read_state(|view, _| HAS_ABANDONED_TIER.get_row(view, &()))?.is_some());
        let generate_id =
            || ArchiveId(u128::from(self.runtime.get_random()) << 64 | u128::from(self.runtime.get_random()));
        let (revision, archive) = previous.as_ref().map_or_else(
            || (1, generate_id()),
            |TierRecord { configuration, .. }| (configuration.revision + 1, configuration.archive),
        );
        let configuration = TierConfiguration { revision, archive, location };
        let servers = self.list_live_servers();
        let first = servers.first().ok_or(MetadataError::Unavailable("no storage server is up".into()))?;
        let writes_marker = abandons_copies || !has_copies;
        let create_probe = |writes_marker| ProbeTier { tier: configuration.clone(), writes_marker };
        if may_lack_copies {
            if !writes_marker {
                self.probe_server(first, &configuration.location, create_probe(false)).await?;
            }
            let last_copy = self.read_state(|view, _| ArchiveCounters::load(view))?.last_copy;
            let abandoned = AbandonedCopies { tier_revision: revision, last_copy };
            let call = ProbeReplacementTier { tier: configuration.clone(), abandoned };
            self.probe_server(first, &configuration.location, call).await?;
        } else if writes_marker {
            self.probe_server(first, &configuration.location, create_probe(true)).await?;
        }
        // This also shows that a directory is the same one on all of them.
        try_join_all(
            servers
                .iter()
                .map(|server| self.probe_server(server, &configuration.location, create_probe(false))),
        )
        .await?;
        let _guard = self.tier_load.change_lock.write().await;
        if let Some(previous) = previous.filter(|_| {
            !abandons_copies && previous_checksum != Some(configuration.location.compute_checksum())
        }) {
            self.check_moved_copies(&servers, &previous.configuration, &configuration).await?;
        }
        let requires_no_copies = writes_marker && !abandons_copies;
        let record = TierRecord { configuration, is_default };
        let command = SetTier { record: record.clone(), requires_no_copies };
        let create_command = if abandons_copies { Command::AbandonCopies } else { Command::SetTier };
        self.propose_command(&create_command(Box::new(command))).await?;
        *self.tier.lock() = Some(record);
        if has_copies {
            self.tier_load.change.notify_one();
        }
        Ok(())
    }

    pub(super) async fn invalidate_abandoned_copies(&self) -> Result<(), MetadataError> {
        while self.read_state(|view, _| ABANDONED_COPIES.get_row(view, &()))?.is_some() {
            self.propose_command(&Command::InvalidateAbandonedCopies).await?;
        }
        Ok(())
    }

    /// `resource` names what `call` checks.
    pub(crate) async fn probe_server<C: Call<Error = StorageError>>(
        &self,
        (name, address): &(String, std::net::SocketAddr),
        resource: &(impl std::fmt::Display + Sync),
        call: C,
    ) -> Result<C::Response, MetadataError> {
        let reply = self.transport.call(*address, Lane::Control, call);
        let reason = match self.runtime.run_with_timeout(PROBE_TIMEOUT, reply).await {
            Ok(Ok(response)) => return Ok(response),
            Ok(Err(CallError::Rpc(error))) => return Err(MetadataError::Unavailable(error.to_string())),
            Ok(Err(error)) => error.to_string(),
            Err(error) => error.to_string(),
        };
        Err(MetadataError::InvalidRequest(format!("storage server {name:?} cannot use {resource}: {reason}")))
    }
}
