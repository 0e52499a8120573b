//! The space that the trash takes, and gives up.

use super::*;
use crate::trash::{ALICE, BOB, create_shared_directory, list_names, run_archive_actions, write_file};

/// The pool offers 384 MiB with both copies, so the trash takes up to 9.6 MiB of data.
async fn start_setup() -> (Setup, FileId) {
    let setup = Setup::start([128; 4]).await;
    let (_, shared) = create_shared_directory(&setup.cluster).await;
    (setup, shared)
}

async fn remove_new_file(setup: &Setup, user: &User, name: &str, size_mib: u64) {
    let path = format!("/shared/{name}");
    write_file(&setup.client, user, &path, 1, size_mib * MIB / UNIT).await;
    setup.client.remove_path(user, &path).await.unwrap();
    setup.cluster.wait_until_quiescent().await;
}

#[tokio::test(start_paused = true)]
async fn rotating_checkpoints_evict_only_their_owners_trash() {
    let (setup, shared) = start_setup().await;
    let available_bytes = setup.get_available_bytes().await;
    remove_new_file(&setup, BOB, "thesis", 1).await;
    for index in 0..6 {
        remove_new_file(&setup, ALICE, &format!("checkpoint-{index}"), 4).await;
    }
    remove_new_file(&setup, ALICE, "above-the-limit", 10).await;
    assert_eq!(list_names(&setup.client, ROOT, shared).await, ["thesis", "checkpoint-4", "checkpoint-5"]);
    assert_eq!(setup.list_stored_bytes().iter().sum::<u64>(), 2 * 9 * MIB);
    assert_eq!(setup.get_available_bytes().await, available_bytes);
}

#[tokio::test(start_paused = true)]
async fn the_trash_leaves_a_filling_pool_before_any_refusal() {
    let (setup, shared) = start_setup().await;
    let available_bytes = setup.get_available_bytes().await;
    for index in 0..9 {
        remove_new_file(&setup, ALICE, &format!("file-{index}"), 1).await;
    }
    assert_eq!(list_names(&setup.client, ROOT, shared).await.len(), 9);
    let file = setup.create_file("large", 4, &[]).await;
    assert!(write_until_full(&file).await >= available_bytes);
    assert!(list_names(&setup.client, ROOT, shared).await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn the_trash_yields_to_a_file_whose_own_servers_are_full() {
    let (setup, shared) = start_setup().await;
    setup.set_capacities([16, 16, 512, 512]).await;
    let striping = Striping {
        placement: Placement { servers: vec![ServerId(0), ServerId(1)], ..Placement::default() },
        ..Striping::new(UNIT, StripeCount::AtMost(1))
    };
    setup.client.set_striping(ROOT, shared, Some(striping)).await.unwrap();
    remove_new_file(&setup, ALICE, "old", 8).await;
    assert_eq!(list_names(&setup.client, ROOT, shared).await, ["old"]);
    let file = setup.create_file("new", 1, &[0, 1]).await;
    write_records(&file, 12 * MIB).await.unwrap();
    assert_records(&file, 12 * MIB).await;
}

#[tokio::test(start_paused = true)]
async fn a_drain_moves_the_trash_and_waits_if_it_has_no_destination() {
    let (setup, shared) = start_setup().await;
    let striping = Striping::new(UNIT, StripeCount::AtMost(4));
    setup.client.set_striping(ROOT, shared, Some(striping)).await.unwrap();
    remove_new_file(&setup, ALICE, "file", 1).await;
    let drain_servers = async |servers: &[u32]| {
        setup.drain_servers(servers).await;
        let is_empty = async || servers.iter().all(|&server| setup.list_stored_bytes()[server as usize] == 0);
        wait_until("the servers are empty", is_empty).await;
    };
    drain_servers(&[1]).await;
    assert_eq!(list_names(&setup.client, ROOT, shared).await, ["file"]);
    setup.drain_servers(&[2, 3]).await;
    sleep_seconds(60).await;
    let entries = crate::trash::list_entries(&setup.client, ROOT, shared).await;
    assert_eq!(entries.len(), 1);
    let status = setup.client.get_administration().get_status().await.unwrap();
    assert!(format!("{:?}", status.servers).contains("in the trash"), "{:?}", status.servers);
    setup.client.discard_trash(ROOT, vec![entries[0].file]).await.unwrap();
    wait_until("the servers are empty", async || setup.list_stored_bytes()[2..] == [0, 0]).await;
}

#[tokio::test(start_paused = true)]
async fn a_drain_just_after_failures_of_links_keeps_the_trash() {
    let (setup, shared) = start_setup().await;
    let striping = Striping {
        placement: Placement { servers: vec![ServerId(0), ServerId(1)], ..Placement::default() },
        ..Striping::new(UNIT, StripeCount::AtMost(1))
    };
    setup.client.set_striping(ROOT, shared, Some(striping)).await.unwrap();
    remove_new_file(&setup, ALICE, "file", 1).await;
    // Their writes show that server 1 reaches neither of the drain's destinations.
    let files = [setup.create_file("first", 1, &[1, 2]).await, setup.create_file("second", 1, &[1, 3]).await];
    let write_files =
        || futures::future::try_join_all(files.iter().map(|file| file.write_at(0, create_data(1, 1))));
    write_files().await.unwrap();
    let links = &setup.cluster.server_links;
    *links[1].blocked_data_addresses.lock() = vec![get_address(3), get_address(4)];
    links[2..].iter().for_each(|link| *link.blocked_data_addresses.lock() = vec![get_address(2)]);
    write_files().await.unwrap();
    links.iter().for_each(|link| link.blocked_data_addresses.lock().clear());
    setup.drain_servers(&[0]).await;
    wait_until("the server is empty", async || setup.list_stored_bytes()[0] == 0).await;
    assert_eq!(list_names(&setup.client, ROOT, shared).await, ["file"]);
}

#[tokio::test(start_paused = true)]
async fn a_drain_whose_destinations_are_down_keeps_the_trash() {
    let (setup, shared) = start_setup().await;
    let striping = Striping::new(UNIT, StripeCount::AtMost(4));
    setup.client.set_striping(ROOT, shared, Some(striping)).await.unwrap();
    remove_new_file(&setup, ALICE, "file", 1).await;
    let reconnections = [3, 4].map(|host| setup.cluster.disconnect_server(get_address(host)));
    sleep_seconds(5).await;
    setup.drain_servers(&[0]).await;
    sleep_seconds(10).await;
    reconnections.into_iter().for_each(|reconnect| reconnect());
    wait_until("the server is empty", async || setup.list_stored_bytes()[0] == 0).await;
    assert_eq!(list_names(&setup.client, ROOT, shared).await, ["file"]);
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_cannot_fit_evicts_nothing() {
    let (setup, shared) = start_setup().await;
    let striping = Striping::new(UNIT, StripeCount::AtMost(4));
    setup.client.set_striping(ROOT, shared, Some(striping)).await.unwrap();
    let file = write_file(&setup.client, ALICE, "/shared/released", 1, 100 * MIB / UNIT).await;
    run_archive_actions(&setup.client, file, &[ArchiveAction::Archive, ArchiveAction::Release]).await;
    setup.cluster.wait_until_quiescent().await;
    write_file(&setup.client, ALICE, "/shared/kept", 1, 110 * MIB / UNIT).await;
    remove_new_file(&setup, BOB, "earlier", 1).await;
    setup.client.start_restore(file, None).await.unwrap();
    sleep_seconds(30).await;
    write_file(&setup.client, BOB, "/shared/later", 1, 1).await;
    setup.client.remove_path(BOB, "/shared/later").await.unwrap();
    sleep_seconds(30).await;
    assert_eq!(list_names(&setup.client, ROOT, shared).await, ["earlier", "later"]);
}

#[tokio::test(start_paused = true)]
async fn a_restore_takes_the_space_of_the_trash() {
    let (setup, shared) = start_setup().await;
    let striping = Striping::new(UNIT, StripeCount::AtMost(4));
    setup.client.set_striping(ROOT, shared, Some(striping)).await.unwrap();
    let file = write_file(&setup.client, ALICE, "/shared/released", 1, 100 * MIB / UNIT).await;
    run_archive_actions(&setup.client, file, &[ArchiveAction::Archive, ArchiveAction::Release]).await;
    setup.cluster.wait_until_quiescent().await;
    write_file(&setup.client, ALICE, "/shared/kept", 1, 86 * MIB / UNIT).await;
    for index in 0..8 {
        remove_new_file(&setup, BOB, &index.to_string(), 1).await;
    }
    setup.client.start_restore(file, None).await.unwrap();
    setup.cluster.wait_until_quiescent().await;
    assert!(setup.list_stored_bytes().iter().sum::<u64>() >= 2 * 186 * MIB);
    // The limit then leaves the trash a quarter of the 6 MiB that are free.
    assert_eq!(list_names(&setup.client, ROOT, shared).await, ["7"]);
}

/// The trash has 8 MiB on each of the small servers 0 and 1, and older files on the others.
async fn start_with_small_targets() -> (Setup, FileId) {
    let (setup, shared) = start_setup().await;
    setup.set_capacities([16, 16, 1024, 1024]).await;
    for (servers, names) in [([2, 3], ["elsewhere-0", "elsewhere-1"]), ([0, 1], ["old", "new"])] {
        let placement = Placement { servers: servers.map(ServerId).into(), ..Placement::default() };
        let striping = Striping { placement, ..Striping::new(UNIT, StripeCount::AtMost(1)) };
        setup.client.set_striping(ROOT, shared, Some(striping)).await.unwrap();
        for name in names {
            remove_new_file(&setup, ALICE, name, 4).await;
        }
    }
    (setup, shared)
}

#[tokio::test(start_paused = true)]
async fn a_migration_evicts_only_the_files_that_make_it_fit() {
    for (size_mib, expected_names) in
        [(9, &["elsewhere-0", "elsewhere-1", "new"][..]), (20, &["elsewhere-0", "elsewhere-1", "old", "new"])]
    {
        let (setup, shared) = start_with_small_targets().await;
        let file = setup.create_file("file", 1, &[2, 3]).await;
        write_records(&file, size_mib * MIB).await.unwrap();
        file.close().await.unwrap();
        setup.cluster.wait_until_quiescent().await;
        let placement = Placement { servers: vec![ServerId(0), ServerId(1)], ..Placement::default() };
        let id =
            setup.client.get_administration().start_migration(file.get_id(), placement, None).await.unwrap();
        assert_eq!(setup.wait_for_migration(id).await == MigrationPhase::Finished, size_mib == 9);
        assert_eq!(list_names(&setup.client, ROOT, shared).await, expected_names);
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_that_is_removed_in_an_outage_is_charged_its_size() {
    let (setup, shared) = start_setup().await;
    let file =
        setup.client.open_path(ALICE, "/shared/large", &OpenOptions::for_creating(0o644)).await.unwrap();
    write_records(&file, 40 * MIB).await.unwrap();
    setup.client.unlink_file(ALICE, shared, b"large").await.unwrap();
    file.close().await.unwrap();
    let reconnections = [1, 2, 3, 4].map(|host| setup.cluster.disconnect_server(get_address(host)));
    sleep_seconds(10).await;
    reconnections.into_iter().for_each(|reconnect| reconnect());
    wait_until("the file is deleted", async || setup.list_stored_bytes() == [0; 4]).await;
}

#[tokio::test(start_paused = true)]
async fn removed_attributes_leave_the_trash_before_they_fill_the_metadata_disk() {
    let (setup, shared) = start_setup().await;
    let client = &setup.client;
    remove_new_file(&setup, BOB, "thesis", 1).await;
    // Each removal takes 120 KiB. Less free space evicts nothing by itself, and permits 32 MiB more.
    for (free_mib, removal_count, expected_count) in
        [(1024, 400, 400), (0, 0, 400), (64, 0, 400), (64, 400, 673)]
    {
        setup.cluster.consensus.set_free_bytes(0, free_mib * MIB);
        for _ in 0..removal_count {
            let file =
                client.create_path(ALICE, "/shared/temporary", 0o700, NewFile::Directory).await.unwrap().file;
            for name in [&b"user.first"[..], b"user.second"] {
                let change = ExtendedAttributeChange::Set(create_data(1, 60 << 10));
                client.set_extended_attribute(ALICE, file, name, change).await.unwrap();
            }
            client.remove_path(ALICE, "/shared/temporary").await.unwrap();
        }
        sleep_seconds(3).await;
        let (mut query, mut file_count) = (TrashQuery::default(), 0);
        loop {
            let page = client.list_trash(ALICE, shared, query).await.unwrap();
            (query.after, file_count) = (page.next, file_count + page.entries.len());
            if query.after.is_none() {
                break;
            }
        }
        assert_eq!(file_count, expected_count, "with {free_mib} MiB free");
    }
    let page = client.list_trash(BOB, shared, TrashQuery::default()).await.unwrap();
    assert_eq!(page.entries.len(), 1);
}
