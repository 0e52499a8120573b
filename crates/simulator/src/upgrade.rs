//! Finalizes a cluster that has started at the previous release's version, during the faults of a round or after them.

use std::time::Duration;

use stripefs_client::Client;
use stripefs_consensus::View;
use stripefs_controller_state::get_cluster_version;
use stripefs_protocol::metadata::FinalizeUpgrade;

use crate::Violation;
use crate::cluster::Cluster;

const ATTEMPT_INTERVAL: Duration = Duration::from_millis(500);
const RELEASED_SCHEMAS: [&str; 2] =
    [include_str!("../../metadata/state.v5.schema"), include_str!("../../controller-state/state.v5.schema")];

/// A replica of the previous release writes no other table, so its state would differ.
pub(crate) fn check_tables(view: &dyn View) -> Result<(), Violation> {
    let is_released = |tag| RELEASED_SCHEMAS.iter().any(|schema| schema.contains(&format!("\ntable {tag} ")));
    let has_rows = |tag: u8| view.scan_range(&[tag]..&[tag + 1], 1).is_ok_and(|rows| !rows.is_empty());
    match (0..u8::MAX).find(|&tag| has_rows(tag) && !is_released(tag)) {
        Some(tag) => {
            Err(Violation::Divergence(format!("the new table {tag} has a row before the finalization")))
        }
        None => Ok(()),
    }
}

impl Cluster {
    pub fn is_finalized(&self) -> bool {
        get_cluster_version(&*self.consensus.get_view()).is_ok_and(|version| version.is_current())
    }

    /// Tries after `delay`, for as long as `is_permitted`.
    pub async fn finalize_upgrade(
        &self,
        client: &Client,
        delay: Duration,
        is_permitted: impl Fn() -> bool,
    ) -> Result<(), Violation> {
        let start_time = self.executor.get_time() + delay;
        while !self.is_finalized() && is_permitted() {
            check_tables(&*self.consensus.get_view())?;
            if self.executor.get_time() >= start_time {
                let result = client.get_administration().call(FinalizeUpgrade).await;
                let outcome =
                    if result.is_ok_and(|status| status.is_finalized()) { "Finalized" } else { "Blocked" };
                self.recorder.count_event("upgrade", format_args!("{outcome}"));
            }
            self.executor.sleep(ATTEMPT_INTERVAL).await;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use stripefs_consensus::{MemoryView, StateMachine, StoreError, Transaction};

    use super::*;

    struct KeyWriter;

    impl StateMachine for KeyWriter {
        fn apply_command(
            &self,
            transaction: &mut dyn Transaction,
            key: &[u8],
        ) -> Result<Vec<u8>, StoreError> {
            transaction.put_value(key.to_vec(), Vec::new());
            Ok(Vec::new())
        }
    }

    #[test]
    fn only_a_row_of_a_new_table_is_a_violation() {
        let mut view = MemoryView::default();
        view.apply_command(&KeyWriter, &[129, 1]).unwrap();
        assert_eq!(check_tables(&view), Ok(()));
        view.apply_command(&KeyWriter, &[250, 1]).unwrap();
        assert!(check_tables(&view).is_err());
    }
}
