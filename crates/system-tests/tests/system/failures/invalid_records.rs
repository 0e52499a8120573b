//! A stored file record that the leader cannot plan with.

use std::convert::Infallible;

use stripefs_client::*;
use stripefs_controller_state::record::FileRecord;
use stripefs_controller_state::record::tables::{FILES, PENDING_FILES};
use stripefs_layout::TargetId;

use crate::fixture::*;
use crate::trash::{read_file, write_file};

#[tokio::test(start_paused = true)]
async fn an_invalid_record_is_reported_fails_only_its_file_and_can_be_deleted() {
    let cases: [(fn(&mut FileRecord), _); 2] = [
        (|record| record.objects[0].write_set.members.clear(), "has no primary"),
        (|record| record.objects[0].replicas[0].target = TargetId(999), "target 999 does not exist"),
    ];
    for (corrupt_record, expected_reason) in cases {
        let cluster = Cluster::start().await;
        let client = cluster.start_client(WaitPolicy::Forever).0;
        let file = write_file(&client, ROOT, "/invalid", 1, 1).await;
        write_file(&client, ROOT, "/valid", 2, 1).await;
        sleep_seconds(60).await;
        cluster.consensus.set_leader(None, Default::default());
        let mut state = cluster.consensus.take_snapshot();
        _ = state.update_rows(|transaction| {
            let mut record = FILES.get_row(transaction, &file).unwrap().unwrap();
            corrupt_record(&mut record);
            FILES.put_row(transaction, &file, &record);
            PENDING_FILES.put_row(transaction, &file, &());
            Ok::<_, Infallible>(())
        });
        cluster.consensus.replace_state(state);
        cluster.restart_metadata();
        cluster.stop_server(get_address(1));

        let client = cluster.start_client(WaitPolicy::Forever).0;
        let read = async {
            client.open_path(ROOT, "/invalid", &OpenOptions::for_reading()).await?.read_at(0, 1).await
        };
        let error = read.await.unwrap_err();
        assert!(error.to_string().contains(expected_reason), "{error}");
        assert_eq!(read_file(&client, "/valid").await, [(2, UNIT)]);
        let administration = client.get_administration();
        let get_blocker = async || administration.get_status().await.unwrap().data.repair_blocker;
        wait_until("the status names the defect", async || {
            get_blocker().await.is_some_and(|reason| reason.contains(expected_reason))
        })
        .await;

        client.remove_path(ROOT, "/invalid").await.unwrap();
        sleep_seconds(5).await;
        empty_trash(&client).await;
        wait_until("the record is deleted", async || {
            FILES.get_row(&*cluster.consensus.get_view(), &file).unwrap().is_none()
        })
        .await;
    }
}
