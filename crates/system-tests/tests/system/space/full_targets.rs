//! What a target stores once it is full.

use super::*;

#[tokio::test(start_paused = true)]
async fn idle_files_do_not_each_write_once_more_to_a_full_backup() {
    let setup = Setup::start([4, 256]).await;
    let mut files = Vec::new();
    for index in 0..64 {
        let placement = Placement { first_server: Some(ServerId(1)), ..Placement::default() };
        let striping = Some(Striping { placement, ..Striping::new(UNIT, StripeCount::AtMost(1)) });
        let options = OpenOptions { striping, ..OpenOptions::for_creating(0o644) };
        files.push(setup.client.open_path(ROOT, &format!("/file-{index}"), &options).await.unwrap());
        files[index].write_at(0, create_data(1, 1)).await.unwrap();
    }
    for file in &files {
        if let Err(error) = write_records(file, RECORD_BYTES).await {
            assert_eq!(error.get_errno(), libc::ENOSPC, "{error}");
        }
        // A disk in memory counts a write from its commit, which follows with the next tick.
        tokio::time::sleep(Duration::from_millis(110)).await;
    }
    let stored_bytes = setup.list_stored_bytes()[0];
    assert!((4 * MIB..=4 * MIB + 2 * RECORD_BYTES).contains(&stored_bytes), "{stored_bytes}");
}

#[tokio::test(start_paused = true)]
async fn a_full_target_refuses_punches_that_free_no_space_until_it_has_space_again() {
    let setup = Setup::start([4, 256]).await;
    let file = setup.create_file("file", 1, &[]).await;
    file.write_at(16 * MIB, create_data(1, 1)).await.unwrap();
    write_until_full(&file).await;
    let mut punch_count = 0;
    let error = loop {
        let offset = 8 * MIB + 2 * punch_count;
        match file.punch_hole(offset..offset + 1).await {
            Ok(()) => punch_count += 1,
            Err(error) => break error,
        }
        assert!(punch_count < 5000, "no punch was refused");
    };
    assert_eq!(error.get_errno(), libc::ENOSPC, "{error}");
    assert!(punch_count >= 4096, "{punch_count}");

    // The target stays full after a punch that frees data.
    setup.set_capacities([2, 256]).await;
    file.punch_hole(MIB..MIB + 4096).await.unwrap();
    assert_eq!(file.punch_hole(MIB..MIB + 4096).await.unwrap_err().get_errno(), libc::ENOSPC);

    setup.set_capacities([8, 256]).await;
    file.punch_hole(0..1).await.unwrap();
}
