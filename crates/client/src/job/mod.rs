//! The shares, limits and statistics of the jobs on this client.

mod report;
mod slurm;
mod state;
mod transport;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
pub use slurm::find_slurm_job;
pub use state::LimitCharge;
pub(crate) use state::{JobRecord, JobState};
use stripefs_flow::Flow;
use stripefs_handover::{Store, StoreError};
use stripefs_layout::{BootTime, ClientId, FileId};
use stripefs_protocol::metadata::JobOwner;
use tokio::sync::Notify;
pub(crate) use transport::JobTransport;

use crate::Account;
use crate::activity::WeakAccount;

#[derive(Default)]
pub(crate) struct JobTable {
    states: Mutex<BTreeMap<JobOwner, Arc<JobState>>>,
    next_series: AtomicU64,
    /// Set if the client can have a successor.
    store: OnceLock<Store>,
    /// By file, the handle that has last been opened or become active. A batch or a read-ahead has no single caller.
    file_accounts: RwLock<FxHashMap<u64, WeakAccount>>,
    /// Spares a client without jobs the lookups in `file_accounts`.
    has_shares: AtomicBool,
    /// An idle job has made a call, and must learn its limits.
    job_activated: Arc<Notify>,
    report_time: Mutex<BootTime>,
}

impl JobTable {
    /// Must precede the first state, so that the series of different clients differ.
    pub(crate) fn set_client(&self, client: ClientId) {
        self.next_series.store(client.0, Ordering::Relaxed);
    }

    /// Continues the predecessor's series, and keeps later ones in `store`.
    pub(crate) fn recover_states(&self, store: &Store, now: BootTime) -> Result<(), StoreError> {
        _ = self.store.set(store.clone());
        for (record, totals) in store.take_records::<JobRecord>()? {
            let owner = totals.owner;
            let activity_time =
                if totals.statistics == Default::default() { BootTime::default() } else { now };
            let user = self.get_user_state(owner);
            let state = JobState::new(totals, Some(record), activity_time, self.job_activated.clone(), user);
            self.states.lock().insert(owner, Arc::new(state));
        }
        Ok(())
    }

    /// Returns `None` if `owner` has no job.
    fn get_user_state(&self, owner: JobOwner) -> Option<Arc<JobState>> {
        owner.job.map(|_| self.get_state(JobOwner { job: None, ..owner }))
    }

    pub(crate) fn get_state(&self, owner: JobOwner) -> Arc<JobState> {
        let user = self.get_user_state(owner);
        let create_state = || {
            let series = self.next_series.fetch_add(1, Ordering::Relaxed);
            let totals = JobRecord { owner, series, statistics: Default::default() };
            let record = owner.job.and(self.store.get()).map(|store| store.insert(&totals));
            Arc::new(JobState::new(totals, record, BootTime::default(), self.job_activated.clone(), user))
        };
        self.states.lock().entry(owner).or_insert_with(create_state).clone()
    }

    pub(crate) fn set_file_account(&self, file: FileId, account: &Account) {
        self.file_accounts.write().insert(file.0, account.downgrade());
    }

    /// Returns `flow` with the job that uses its file.
    pub(crate) fn assign_job(&self, flow: Flow) -> Flow {
        if !self.has_shares.load(Ordering::Relaxed) {
            return flow;
        }
        let account = self.file_accounts.read().get(&flow.file).and_then(WeakAccount::upgrade);
        flow.with_job(account.and_then(|account| account.get_job_state().get_share()))
    }
}
