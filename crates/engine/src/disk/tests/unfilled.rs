//! Extents that only count the data of an object's backing.

use stripefs_layout::{Component, ObjectId};
use stripefs_protocol::VersionSet;
use stripefs_protocol::history::Extent;

use super::*;

fn import_extent(store: &dyn Store, extent: &Extent) {
    let record = Record::Import { extents: vec![extent.clone()], versions: VersionSet::default() };
    apply_change(store, REPLICA, Change::Apply(record)).unwrap();
}

fn create_mark() -> Extent {
    Extent { sequence: Sequence(3), is_fill: true, range: 0..100, data: None }
}

#[test]
fn an_unfilled_extent_counts_but_hides_no_earlier_or_later_extent() {
    let fill = Extent {
        sequence: Sequence(1),
        is_fill: true,
        range: 10..30,
        data: Some(create_payload(1, 20).into()),
    };
    let punch = Extent { sequence: Sequence(2), is_fill: false, range: 50..90, data: None };
    let mark = create_mark();
    for extents in [[&mark, &fill, &punch], [&fill, &punch, &mark]] {
        let disk = Arc::<SimulatedDisk>::default();
        let store = open_without_maintenance(&disk).unwrap();
        let component = Component { range: 0..1000, stripe_size: 1000, objects: vec![ObjectId(1)] };
        let identity = ObjectIdentity { stripe: component.get_stripe(0), ..ObjectIdentity::default() };
        apply_change(&store, REPLICA, Change::Create(identity)).unwrap();
        extents.into_iter().for_each(|extent| import_extent(&store, extent));
        reclaim_all_space(&store);
        drop(store);
        let store = open_without_maintenance(&disk).unwrap();
        let info = store.get_replica_info(REPLICA).unwrap();
        assert_eq!((info.owned_bytes, info.get_filled_bytes(), info.coded_bytes), (60, 20, 0));
        let (runs, _) = store.map_range(REPLICA, 0..u64::MAX, usize::MAX).unwrap();
        assert_eq!(Vec::from_iter(runs.into_iter().map(|run| run.range)), [10..30, 50..90]);
        let (copied, _) = store
            .read_extents(REPLICA, &VersionSet::from_sequence(mark.sequence), 0..u64::MAX, u64::MAX)
            .unwrap();
        assert_eq!(Vec::from_iter(copied.into_iter().map(|extent| extent.range)), [0..10, 30..50, 90..100]);
    }
}
