//! The encoding of what the controller stores.

use stripefs_consensus::Table;
use stripefs_schema::Schema;

use crate::command::Command;
use crate::record::tables;

#[test]
fn commands_and_rows_keep_their_encoding() {
    fn add_table<K, V: serde::de::DeserializeOwned>(schema: &mut Schema, table: Table<K, V>) {
        schema.add_root::<V>(format_args!("{table:?}"));
    }
    let mut schema = Schema::default();
    schema.add_root::<Command>("command").add_root::<crate::record::LayoutSummary>("file label on a target");
    macro_rules! add_tables {
        ($($table:ident)*) => { [$(add_table(&mut schema, tables::$table)),*].len() };
    }
    let table_count = add_tables! {
        TARGET_OUTAGES
        DRAIN_SIZES COUNTERS FILES PENDING_FILES DAMAGED_FILES SERVERS TARGETS TARGET_REPLICAS TARGET_COUNTS
        RETIRED_REPLICAS MIGRATIONS QUEUED_MIGRATIONS RUNNING_MIGRATIONS ENDED_MIGRATIONS REVOKED_NAMES
        REBALANCE_STATUS REBALANCE_QUOTAS TIER ARCHIVE_COPIES RETIRED_COPIES ARCHIVE_COUNTERS UPLOADED_CHUNKS
        UNREFERENCED_COPIES FILE_UNREFERENCED_COPIES MANIFEST_CHANGE_COUNT PENDING_MANIFESTS MANIFEST_BACKFILL_CURSOR
        FAILED_RESTORES FREED_OBJECTS FREED_OBJECT_TIMES TARGET_LINEAGES TIMELINES LAST_MARK ROLLBACK_REASON
        SEAL_ENDS ABSENT_HOLDERS
        SKIPPED_IDS LAST_RETAINED_REPLICA SAVED_HISTORIES SAVED_HISTORY_PARTS LAST_RETAINED_COPY RESTORED_BACKUPS
        RESTORE_ANCESTRY PROVEN_SIZES RESTORE_BOUNDS LAST_BACKUP ABANDONED_COPIES HAS_ABANDONED_TIER
        IMPORTED_FILES IMPORT_PROGRESS
    };
    assert_eq!(
        table_count,
        include_str!("record/tables.rs").matches("Table::new(").count(),
        "a table is not listed"
    );
    schema.assert_matches_file(concat!(env!("CARGO_MANIFEST_DIR"), "/state.schema"));
}
