//! The layout of the index's file, and its conversion from format version 1.

use rand::SeedableRng;
use rand::rngs::StdRng;
use redb::StorageBackend;

use super::corruption::create_store;
use super::simulated_disk::Event;
use super::workload::read_contents;
use super::*;
use crate::disk::index::INDEX_NAME;
use crate::disk::index::pages::{ChecksummedPages, PAGE_BYTES, compute_page_checksum};

fn open_pages(disk: &Arc<SimulatedDisk>) -> ChecksummedPages {
    ChecksummedPages::new(disk.open_directory().create_file(INDEX_NAME).unwrap())
}

#[test]
fn destroying_every_sector_of_an_interrupted_flush_costs_no_other_page() {
    const PAGE_COUNT: usize = 2100;
    let disk = Arc::<SimulatedDisk>::default();
    let (pages, content) = (open_pages(&disk), create_payload(1, PAGE_COUNT * PAGE_BYTES).data);
    pages.set_len(content.len() as u64).unwrap();
    assert_eq!(pages.len().unwrap(), content.len() as u64);
    pages.write(PAGE_BYTES as u64, &content[PAGE_BYTES..]).unwrap();
    pages.sync_data().unwrap();

    let rewritten_pages = [5, 1020, 1021, PAGE_COUNT - 1];
    disk.lock_state().events = Some(Vec::new());
    for page_index in rewritten_pages {
        pages.write((page_index * PAGE_BYTES) as u64, &[1; PAGE_BYTES]).unwrap();
    }
    pages.sync_data().unwrap();
    let events = disk.lock_state().events.take().unwrap();
    for event in events {
        if let Event::Write { inode, offset, bytes } = event {
            let (start, end) = (offset / 4096 * 4096, (offset + bytes.len()).next_multiple_of(4096));
            disk.lock_state().image.apply_event(&Event::Write {
                inode,
                offset: start,
                bytes: vec![0xff; end - start],
            });
        }
    }
    let (pages, mut page) = (open_pages(&disk), [0; PAGE_BYTES]);
    for (page_index, expected) in content.chunks(PAGE_BYTES).enumerate().skip(1) {
        let is_intact =
            pages.read((page_index * PAGE_BYTES) as u64, &mut page).map(|()| page == expected).ok();
        assert_eq!(is_intact, (!rewritten_pages.contains(&page_index)).then_some(true), "page {page_index}");
    }
}

#[test]
fn a_write_after_a_failed_read_of_checksum_tables_costs_no_other_page() {
    // Two flushes leave the newest table in the first copy.
    for unreadable_length in [PAGE_BYTES, 2 * PAGE_BYTES] {
        let disk = Arc::<SimulatedDisk>::default();
        let write_page = |pages: &ChecksummedPages, index: u8| {
            pages.write(u64::from(index) * PAGE_BYTES as u64, &[index; PAGE_BYTES])
        };
        let pages = open_pages(&disk);
        for index in 1..=2 {
            write_page(&pages, index).and_then(|()| pages.sync_data()).unwrap();
        }
        disk.lock_state().unreadable_range = Some((INDEX_NAME.into(), 0..unreadable_length));
        let pages = open_pages(&disk);
        let result = write_page(&pages, 3);
        disk.lock_state().unreadable_range = None;
        _ = result.and_then(|()| pages.sync_data());
        let mut page = [0; PAGE_BYTES];
        open_pages(&disk).read(2 * PAGE_BYTES as u64, &mut page).unwrap();
        assert_eq!(page, [2; PAGE_BYTES]);
    }
}

fn write_version_1_index(disk: &Arc<SimulatedDisk>) {
    let (pages, mut content) = (open_pages(disk), Vec::new());
    for page_index in 0..pages.len().unwrap() / PAGE_BYTES as u64 {
        let mut page = [0; PAGE_BYTES];
        if pages.read(page_index * PAGE_BYTES as u64, &mut page).is_ok() {
            content.extend([&page[..], &compute_page_checksum(page_index, &page)].concat());
        } else {
            content.extend([0; PAGE_BYTES + 4]);
        }
    }
    let file = disk.open_directory().create_file(INDEX_NAME).unwrap();
    file.set_length(0).unwrap();
    file.write_bytes(0, &content).unwrap();
    file.flush_data().unwrap();
}

#[test]
fn a_crash_at_any_point_of_the_conversion_from_version_1_loses_nothing() {
    let (disk, store) = create_store(20);
    let expected = read_contents(&store).unwrap();
    drop(store);
    write_version_1_index(&disk);
    let mut image = disk.lock_state().image.clone();
    disk.lock_state().events = Some(Vec::new());
    drop(open_without_maintenance(&disk).unwrap());
    assert_eq!(disk.lock_state().image.list_files(INDEX_NAME).len(), 1);

    let (events, mut random) = (disk.lock_state().events.take().unwrap(), StdRng::seed_from_u64(0));
    for (index, event) in events.iter().enumerate() {
        image.apply_event(event);
        for crashed in [image.clone(), image.lose_power(&mut random, 0.0), image.lose_power(&mut random, 0.5)]
        {
            let store = open_without_maintenance(&SimulatedDisk::from_image(crashed)).unwrap();
            assert_eq!(read_contents(&store).unwrap(), expected, "event {index}");
        }
    }
}
