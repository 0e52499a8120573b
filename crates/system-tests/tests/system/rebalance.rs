//! The automatic relief of targets that are filling up.

use stripefs_client::*;
use stripefs_engine::Store;
use stripefs_layout::{Coding, MIB};
use stripefs_protocol::metadata::{ArchiveAction, GetRebalance, PlanRebalance, StartRebalance};

use crate::fixture::*;

async fn create_file(client: &Client, path: &str, pool: &str, size: u64) -> File {
    let placement = Placement { pool: Some(pool.into()), ..Placement::default() };
    let striping =
        Striping { placement, coding: Coding::Disabled, ..Striping::new(UNIT, StripeCount::AtMost(2)) };
    let options = OpenOptions { striping: Some(striping), ..OpenOptions::for_creating(0o644) };
    let file = client.open_path(ROOT, path, &options).await.unwrap();
    file.write_at(0, create_data(1, size)).await.unwrap();
    file.close().await.unwrap();
    file
}

#[tokio::test(start_paused = true)]
async fn a_full_target_is_relieved_while_a_rebalance_waits_for_another_migration() {
    let cluster = Cluster::start_sized(8, Default::default(), |host, options| {
        options.pool = Some(if host <= 4 { "flash" } else { "disk" }.into());
    });
    let cluster = cluster.await;
    let client = cluster.start_client(WaitPolicy::Timeout).0;
    let administration = client.get_administration();
    let connections = [3, 4].map(|host| cluster.disconnect_server(get_address(host)));
    sleep_seconds(3).await;
    let slow_file = create_file(&client, "/slow", "flash", 16 * MIB).await;
    connections.into_iter().for_each(|connect| connect());
    for index in 0..40 {
        create_file(&client, &format!("/{index}"), "disk", MIB).await;
    }
    sleep_seconds(3).await;
    administration
        .start_archive_action(slow_file.get_id(), ArchiveAction::Archive, Some(UNIT))
        .await
        .unwrap();
    let plan = PlanRebalance { pool: Some("flash".into()), threshold_percent: 0 };
    administration.call(StartRebalance(plan)).await.unwrap();
    sleep_seconds(3).await;

    let stored_bytes = cluster.disks[4].get_usage().stored_bytes;
    cluster.disks[4].set_capacity(stored_bytes * 100 / 95);
    sleep_seconds(30).await;
    assert!(administration.call(GetRebalance).await.unwrap().is_running);
    let remaining_percent = cluster.disks[4].get_usage().stored_bytes * 100 / stored_bytes;
    assert!((70..90).contains(&remaining_percent), "{remaining_percent}% remain");
}
