//! The space that the trash takes, and gives up.

use super::*;
use crate::trash::{ALICE, BOB, create_shared_directory, list_names, write_file};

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
async fn a_drain_moves_the_trash_only_if_it_has_a_destination() {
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
    drain_servers(&[2, 3]).await;
    assert!(list_names(&setup.client, ROOT, shared).await.is_empty());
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
