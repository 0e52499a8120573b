//! The archive tier. `docs/operator/archive.md` describes it.
//!
//! An archive or release job is a queued migration that runs as one task (`job`, `upload`, `verification`). A
//! restore is the fill of backed objects, which the file's reconciler starts.

mod backups;
pub mod collection;
pub mod hung_servers;
pub mod job;
pub mod manifests;
pub mod requests;
pub mod tier;
pub mod unknown_copies;
mod upload;
mod verification;

use std::net::SocketAddr;
use std::pin::pin;
use std::time::Duration;

use stripefs_layout::ObjectId;
use stripefs_planning::cluster::ClusterMap;
use stripefs_protocol::Call;
use stripefs_protocol::archive::ArchiveError;
use stripefs_protocol::metadata::ServerState;
use stripefs_protocol::storage::StorageError;
use stripefs_rpc::{CallError, Lane};

use crate::Controller;
use crate::conditions::{Condition, OUTAGE_LIFETIME};

/// Above the timeout of the tier's own requests. A server that dies ends its calls much earlier.
const TIER_CALL_TIMEOUT: Duration = Duration::from_secs(600);
/// An unanswered call counts as an outage from then on, unless other calls succeed.
const SILENT_CALL_DURATION: Duration = Duration::from_secs(30);
const MAX_RELAY_COUNT: usize = 32;

/// Returns the servers through which the primary of `object` may read the tier. They are spread over all IDs, since
/// those that lack the tier were often added together.
pub(crate) fn list_relays(cluster: &ClusterMap, object: ObjectId) -> Vec<SocketAddr> {
    let servers = cluster.servers.values().filter(|server| server.record.state != ServerState::Removed);
    let step = servers.clone().count().div_ceil(MAX_RELAY_COUNT).max(1);
    servers.skip(object.0 as usize % step).step_by(step).map(|server| server.record.address).collect()
}

impl Controller {
    /// Returns the names and addresses of the storage servers that send heartbeats.
    fn list_live_servers(&self) -> Vec<(String, SocketAddr)> {
        let cluster = self.cluster.read();
        let servers = cluster.servers.values().filter(|server| {
            server.is_up && !cluster.is_suspect(server) && server.record.state != ServerState::Removed
        });
        servers.map(|server| (server.record.name.clone(), server.record.address)).collect()
    }

    /// Returns a random live server, which is `avoided` or hangs on the tier only if there is no other.
    fn choose_server(&self, avoided: Option<SocketAddr>) -> Option<SocketAddr> {
        let mut servers = self.list_live_servers();
        servers.retain(|(_, address)| Some(*address) != avoided);
        if !servers.iter().all(|&(_, address)| self.is_tier_hung(address)) {
            servers.retain(|&(_, address)| !self.is_tier_hung(address));
        }
        let index = (self.runtime.get_random() as usize).checked_rem(servers.len());
        index.map(|index| servers[index].1).or(avoided)
    }

    /// Sends the call that `build_call` builds from the revision of the tier's configuration.
    async fn call_tier<C: Call<Error = StorageError>>(
        &self,
        server: Option<SocketAddr>,
        build_call: impl FnOnce(u64) -> C,
    ) -> Result<C::Response, CallError<StorageError>> {
        let Some((address, tier)) = server.zip(self.get_tier()) else {
            return Err(CallError::Service(
                ArchiveError::Unavailable("no storage server is up".into()).into(),
            ));
        };
        let call = build_call(tier.revision);
        let mut reply = pin!(async {
            tokio::select! {
                biased;
                result = self.call_storage_with_timeout(address, Lane::Control, call, TIER_CALL_TIMEOUT) => result,
                () = self.wait_for_hung_tier(address, tier.revision) => {
                    let reason = format!("it does not answer the storage server at {address}");
                    Err(CallError::Service(ArchiveError::Unavailable(reason).into()))
                }
            }
        });
        let mut timeout = SILENT_CALL_DURATION;
        let result = loop {
            match self.runtime.run_with_timeout(timeout, &mut reply).await {
                Ok(result) => break result,
                Err(_) => self.record_tier_outage(&format!(
                    "the archive tier has not answered a request for {SILENT_CALL_DURATION:?}"
                )),
            }
            timeout = OUTAGE_LIFETIME / 2;
        };
        if let Err(CallError::Service(StorageError::Archive(error @ ArchiveError::Unavailable(_)))) = &result
        {
            self.record_tier_outage(&error.to_string());
        }
        if result.is_ok() {
            self.conditions.remove_condition(&Condition::TierOutage);
        }
        result
    }

    fn record_tier_outage(&self, reason: &str) {
        self.conditions.report_condition(Condition::TierOutage, reason.into(), self.runtime.get_boot_time());
    }
}
