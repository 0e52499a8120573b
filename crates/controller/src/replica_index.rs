//! Looks up a page of a target's stored replicas in `TARGET_REPLICAS`.

use stripefs_consensus::{StoreError, View};
use stripefs_controller_state::record::tables::TARGET_REPLICAS;
use stripefs_layout::{FileId, ReplicaId, TargetId};

const MIN_SCAN_LENGTH: usize = 4;

/// Returns those of `keys` that no record references, in ascending order.
///
/// Replicas with adjacent IDs mostly have adjacent rows, so one scan replaces many lookups. The rows of migrated files
/// are scattered, so a scan's length follows the number of keys that the previous one has covered.
pub(crate) fn list_unreferenced_replicas(
    view: &dyn View,
    target: TargetId,
    mut keys: Vec<(FileId, ReplicaId)>,
) -> Result<Vec<(FileId, ReplicaId)>, StoreError> {
    keys.sort_unstable();
    let (mut unreferenced, mut remaining, mut scan_length) = (Vec::new(), &keys[..], MIN_SCAN_LENGTH);
    while let Some((&first, rest)) = remaining.split_first() {
        if TARGET_REPLICAS.get_row(view, &(target, first))?.is_none() {
            unreferenced.push(first);
        }
        let rows = TARGET_REPLICAS.scan_rows(view, &target, Some(&(target, first)), scan_length)?;
        let last_key = rows.get(scan_length - 1).map(|&((_, key), ())| key);
        let covered;
        (covered, remaining) =
            rest.split_at(rest.partition_point(|&key| last_key.is_none_or(|last| key <= last)));
        let is_absent = |&&key: &&_| key != first && rows.binary_search(&((target, key), ())).is_err();
        unreferenced.extend(covered.iter().filter(is_absent));
        scan_length = (2 * covered.len()).min(remaining.len()).max(MIN_SCAN_LENGTH);
    }
    Ok(unreferenced)
}

#[cfg(test)]
mod tests {
    use stripefs_consensus::MemoryView;

    use super::*;

    const TARGET: TargetId = TargetId(1);
    const ROW_COUNT: u64 = 20_000;

    #[test]
    fn dense_and_scattered_keys_give_the_result_of_single_lookups() {
        let get_key = |number| (FileId(number / 2), ReplicaId(number));
        let is_referenced = |number: &u64| *number < ROW_COUNT && !number.is_multiple_of(7);
        let mut view = MemoryView::default();
        let insertion = view.update_rows(|transaction| {
            for number in 0..2 * ROW_COUNT {
                let target = if is_referenced(&number) { TARGET } else { TargetId(2) };
                TARGET_REPLICAS.put_row(transaction, &(target, get_key(number)), &());
            }
            Ok::<_, StoreError>(())
        });
        insertion.unwrap();
        for (start, step) in [(0, 1), (ROW_COUNT - 500, 1), (3, 2), (0, 23)] {
            let numbers = (0..1000).map(|index| start + index * step);
            let expected =
                Vec::from_iter(numbers.clone().filter(|number| !is_referenced(number)).map(get_key));
            assert_eq!(
                list_unreferenced_replicas(&view, TARGET, numbers.rev().map(get_key).collect()).unwrap(),
                expected
            );
        }
    }
}
