//! Delivers the completions of one log batch to each replica at once, so that it commits and acknowledges once.

use std::cell::RefCell;
use std::sync::Weak;

use parking_lot::Mutex;
use stripefs_engine::StoreError;
use stripefs_rpc::batch_sends;

use crate::io_class::RecordLoad;
use crate::target::SlotState;

pub(crate) struct FinishedRecord {
    pub slot: Weak<Mutex<SlotState>>,
    pub result: Result<RecordLoad, StoreError>,
}

thread_local! {
    /// `Some` within [`batch_completions`].
    static FINISHED: RefCell<Option<Vec<FinishedRecord>>> = const { RefCell::new(None) };
}

/// Runs `work`, which calls completions of a store, and then delivers those with one system call per connection.
pub fn batch_completions(work: &mut dyn FnMut()) {
    batch_sends(|| {
        FINISHED.set(Some(Vec::new()));
        work();
        let records = FINISHED.take().unwrap_or_default();
        records.chunk_by(|left, right| left.slot.ptr_eq(&right.slot)).for_each(deliver_records);
    });
}

pub(crate) fn finish_record(record: FinishedRecord) {
    let mut record = Some(record);
    FINISHED.with_borrow_mut(|batch| batch.iter_mut().for_each(|batch| batch.extend(record.take())));
    batch_sends(|| deliver_records(record.as_slice()));
}

/// `records` belong to one replica.
fn deliver_records(records: &[FinishedRecord]) {
    let Some(slot) = records.first().and_then(|record| record.slot.upgrade()) else { return };
    let mut state = slot.lock();
    let SlotState::Loaded(driver) = &mut *state else { return };
    driver.handle_durable_records(records.iter().map_while(|record| record.result.as_ref().ok().copied()));
    if let Some(error) = records.iter().find_map(|record| record.result.as_ref().err()) {
        let (target, replica) = (driver.target.clone(), driver.id);
        tracing::error!(target = %target.id, %replica, %error, "cannot store a record");
        target.remove_slot(replica, &mut state);
    }
}
