//! Policies and moves of the tier between two restores.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use stripefs_client::{Client, Error, FileId};
use stripefs_protocol::archive::TierLocation;
use stripefs_protocol::metadata::{AddPolicy, ConfigureTier, MetadataError, PolicyAction};

use crate::Violation;
use crate::cluster::Cluster;
use crate::platform::Host;
use crate::workload::purge::{PurgeModel, build_rule, resume_policy};

/// They apply to all files, and must change no content.
const TIER_POLICIES: [(&str, PolicyAction); 2] = [
    ("archive", PolicyAction::Archive),
    ("release", PolicyAction::Release { high_percent: 0, low_percent: 0 }),
];
const TIER_POLICY_AGE: Duration = Duration::from_secs(4);

pub(super) struct Policies {
    cluster: Arc<Cluster>,
    purge: PurgeModel,
}

impl Policies {
    /// Must precede the first backup.
    pub async fn create(cluster: &Arc<Cluster>, client: &Client) -> Result<Arc<Self>, Error> {
        for (name, action) in TIER_POLICIES {
            let rule = build_rule(FileId::ROOT, action, TIER_POLICY_AGE);
            client.get_administration().call_with_id(|id| AddPolicy { id, name: name.into(), rule }).await?;
        }
        Ok(Arc::new(Self { cluster: cluster.clone(), purge: PurgeModel::create(cluster, client).await? }))
    }

    /// Every location is the same tier in memory.
    async fn move_tier(&self, client: &Client) -> Result<(), Error> {
        let path = format!("/tier-{:x}", self.cluster.get_random().draw_number(0..u64::MAX)).into();
        let request = ConfigureTier { location: TierLocation::Directory { path }, abandons_copies: false };
        let result = client.get_administration().call(request).await;
        self.cluster.recorder.count_event("tier moved:", result.is_ok());
        match result {
            // A storage server is down.
            Err(Error::Metadata(MetadataError::InvalidRequest(_))) => Ok(()),
            result => result,
        }
    }

    async fn run_steps(&self, client: &Client) -> Result<Infallible, Error> {
        loop {
            self.purge.run_step(client).await?;
            match self.cluster.get_random().draw_number(0..12) {
                0 => self.purge.remove_rule(client).await?,
                1 | 2 => self.move_tier(client).await?,
                _ => {}
            }
        }
    }

    /// Runs until the administrator's host crashes. `restore_time` is the start of the preceding restore.
    pub fn start_steps(self: &Arc<Self>, client: &Arc<Client>, restore_time: Option<Duration>) {
        let (policies, client) = (self.clone(), client.clone());
        self.cluster.get_process(Host::Administrator).spawn_task(async move {
            let steps = async {
                if let Some(restore_time) = restore_time {
                    policies.purge.resume_after_restore(&client, restore_time).await?;
                    for (name, _) in TIER_POLICIES {
                        resume_policy(&client, name).await?;
                    }
                }
                policies.run_steps(&client).await
            };
            let Err(error) = steps.await;
            let description = format!("a call beside the policies: {error:?}");
            policies.cluster.recorder.report_violation(Violation::UnexpectedError(description));
        });
    }
}
