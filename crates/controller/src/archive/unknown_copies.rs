//! Checks that the tier has no copy with an ID that the metadata has yet to allocate. An upload would overwrite it.

use std::sync::Arc;
use std::time::Duration;

use stripefs_controller_state::command::timeline::Witness;
use stripefs_controller_state::record::archive::ArchiveCounters;
use stripefs_flow::Backoff;
use stripefs_protocol::archive::ListCopies;
use stripefs_protocol::metadata::MetadataError;
use stripefs_protocol::timing::HEARTBEAT_INTERVAL;

use crate::Controller;
use crate::background::log_failure;

const RETRY_BACKOFF: Backoff = Backoff::new(HEARTBEAT_INTERVAL, Duration::from_secs(60));

/// Finds a rollback before any upload needs the answer. A tier that is configured later has no copies of its own.
pub async fn verify_tier_at_start(controller: Arc<Controller>) {
    let mut delay = RETRY_BACKOFF.min_delay;
    while controller.get_tier().is_some()
        && log_failure("verify the tier", controller.verify_tier().await).is_none()
    {
        controller.runtime.sleep(delay).await;
        delay = RETRY_BACKOFF.increase_delay(delay);
    }
}

impl Controller {
    /// Must succeed before a copy is allocated. It lists the tier once for each term and configuration.
    pub(super) async fn verify_tier(&self) -> Result<(), MetadataError> {
        let revision = self.get_tier().map(|tier| tier.revision);
        if revision == *self.verification.tier_revision.lock() {
            return Ok(());
        }
        let start = self.read_state(|view, _| ArchiveCounters::load(view))?.last_copy.get_next();
        let listing =
            self.call_tier(self.choose_server(None), |tier_revision| ListCopies { tier_revision, start });
        let copies = listing.await.map_err(|error| MetadataError::Unavailable(error.to_string()))?;
        if let Some(&copy) = copies.last() {
            self.check_witness(Witness::ArchiveCopy(copy)).await?;
        }
        *self.verification.tier_revision.lock() = revision;
        Ok(())
    }
}
