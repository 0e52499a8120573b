//! `df`, `top`, `client`, the metrics, the logs and the status page's server.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::{Child, Command, Stdio};

use serde_json::{Value, json};
use stripefs_client::{Client, ClientDescription};
use stripefs_layout::ClientId;
use stripefs_local::NodeName;
use stripefs_node::configuration::Configuration;
use stripefs_protocol::metadata::{ListNodes, OpenSession};

use crate::fixture::{CommandRunner, *};

const HOSTILE_NAME: &str = "<b>a\nb\x1b[2J\u{9b}";
const ESCAPED_NAME: &str = r"/<b>a\nb\u{1b}[2J\u{9b}";
const ALERTS: &str = include_str!("../../../../packaging/monitoring/alerts.yml");
const DASHBOARD: &str = include_str!("../../../../packaging/monitoring/dashboard.json");
const MANUAL: &str = include_str!("../../../../docs/operator/monitoring.md");

struct ChildGuard(Child);

impl Drop for ChildGuard {
    fn drop(&mut self) {
        drop((self.0.kill(), self.0.wait()));
    }
}

/// Returns the whole response.
fn send_http_request(address: SocketAddr, request_line: &str, host: &str) -> String {
    let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    stream.write_all(format!("{request_line} HTTP/1.1\r\nHost: {host}\r\n\r\n").as_bytes()).unwrap();
    stream.read_to_string(&mut response).unwrap();
    response
}

fn scrape_node(cluster: &TestCluster, node: NodeName) -> String {
    send_http_request(cluster.get_metrics_address(node).unwrap().unwrap(), "GET /metrics", "localhost")
}

/// The leader's metrics are among those of any node.
fn scrape_nodes(cluster: &TestCluster) -> String {
    let nodes =
        list_all_nodes(cluster).into_iter().filter(|&node| cluster.find_process_id(node).unwrap().is_some());
    nodes.map(|node| scrape_node(cluster, node)).collect()
}

fn sum_series(metrics: &str, series: &str) -> f64 {
    metrics.lines().filter_map(|line| line.strip_prefix(series)?.trim().parse::<f64>().ok()).sum()
}

fn list_metric_names(text: &str) -> BTreeSet<&str> {
    let words = text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    words.filter(|word| word.starts_with("stripefs_") || word.starts_with("process_")).collect()
}

fn read_metadata_logs(cluster: &TestCluster) -> String {
    (0..3)
        .map(|index| fs::read_to_string(cluster.get_log_path(NodeName::for_metadata(index))).unwrap())
        .collect()
}

#[test]
fn the_nodes_export_what_the_alerts_the_dashboard_and_the_manual_name() {
    let cluster = TestCluster::start(3, 1);
    fs::write(cluster.get_path(0, HOSTILE_NAME), vec![1; 300_000]).unwrap();
    assert_eq!(fs::read(cluster.get_path(0, HOSTILE_NAME)).unwrap().len(), 300_000);
    let metrics = scrape_nodes(&cluster);
    assert!(sum_series(&metrics, r#"stripefs_storage_bytes_total{operation="read"}"#) >= 300_000.0);
    assert!(sum_series(&metrics, r#"stripefs_mount_bytes_total{operation="read"}"#) >= 300_000.0);
    assert_eq!(sum_series(&metrics, r#"stripefs_mount_bytes_total{operation="write"}"#), 300_000.0);
    assert_eq!(sum_series(&metrics, r#"stripefs_storage_bytes_total{operation="write"}"#), 600_000.0);
    assert_eq!(sum_series(&metrics, "stripefs_metadata_leader"), 1.0);
    assert_eq!(sum_series(&metrics, "stripefs_ready"), 7.0);
    assert!(sum_series(&metrics, r#"stripefs_network_bytes_total{direction="received"}"#) > 600_000.0);
    assert!(sum_series(&metrics, r#"stripefs_network_bytes_total{direction="sent"}"#) > 600_000.0);
    assert!(sum_series(&metrics, r#"stripefs_network_messages_total{direction="sent"}"#) > 0.0);
    assert!(sum_series(&metrics, "stripefs_network_connections") > 0.0);

    let exported = list_metric_names(&metrics);
    for text in [ALERTS, DASHBOARD, MANUAL] {
        let named = list_metric_names(text);
        assert!(named.len() > 5);
        assert_eq!(Vec::from_iter(named.difference(&exported)), [&""; 0], "these are not exported");
    }
    let families = metrics.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.split(' ').next());
    families.for_each(|name| assert_contains(MANUAL, &format!("`{name}")));
    let codes = metrics.lines().filter_map(|line| line.strip_prefix("stripefs_health_check_failing{code=\""));
    let codes: Vec<_> = codes.filter_map(|rest| rest.split('"').next()).collect();
    assert!(codes.len() >= 12);
    for code in codes {
        assert_contains(ALERTS, &format!("{{code=\"{code}\"}}"));
        assert_contains(MANUAL, &format!("| `{code}` |"));
    }

    let server = NodeName::for_storage(1);
    cluster.kill_node(server).unwrap();
    wait_until("the log has the code", || {
        read_metadata_logs(&cluster).contains(r#"fails code="SERVER_DOWN" summary="storage-1""#)
    });
    let metrics = scrape_nodes(&cluster);
    assert_contains(&metrics, "stripefs_health_check_failing{code=\"SERVER_DOWN\",level=\"warning\"} 1\n");
    assert_contains(&metrics, "stripefs_server_up{pool=\"\",server=\"storage-1\"} 0\n");
    cluster.start_node(server).unwrap();
    wait_until("the log has the recovery", || {
        read_metadata_logs(&cluster).contains(r#"passes again code="SERVER_DOWN""#)
    });
}

#[test]
fn nodes_that_share_a_metrics_ip_address_take_different_ports() {
    let cluster = TestCluster::start(2, 0);
    let ip = cluster.get_metrics_address(NodeName::for_storage(0)).unwrap().unwrap().ip();
    for node in [0, 1].map(NodeName::for_storage) {
        let directory = cluster.get_node_directory(node);
        let mut configuration = Configuration::read(&directory).unwrap();
        configuration.process.metrics_address = Some(ip.to_string().parse().unwrap());
        configuration.save(&directory).unwrap();
        cluster.kill_node(node).unwrap();
        cluster.start_node(node).unwrap();
        cluster.wait_until_ready(node).unwrap();
    }
    let find_address = |index| {
        let log = fs::read_to_string(cluster.get_log_path(NodeName::for_storage(index))).unwrap();
        log.rsplit_once("serving metrics address=")
            .unwrap()
            .1
            .lines()
            .next()
            .unwrap()
            .parse::<SocketAddr>()
            .unwrap()
    };
    for index in [0, 1] {
        assert!(find_address(index).ip() == ip && (9750..9760).contains(&find_address(index).port()));
        let metrics = send_http_request(find_address(index), "GET /metrics", "localhost");
        assert_contains(&metrics, &format!("stripefs_target_healthy{{target=\"{index}\"}} 1"));
    }
}

#[test]
fn top_attributes_writes_to_their_client_user_file_and_job() {
    let cluster = TestCluster::start(2, 2);
    let path = cluster.get_path(1, HOSTILE_NAME);
    let script =
        r#"while dd if=/dev/zero of="$0" bs=64K count=16 conv=notrunc status=none; do sleep 0.05; done"#;
    let mut writer = Command::new("sh");
    let _writer =
        ChildGuard(writer.args(["-c", script]).arg(&path).env("SLURM_JOB_ID", "4242").spawn().unwrap());
    let find_top_row = |grouping: &str| {
        let mut row = Value::Null;
        wait_until("top shows the writes", || {
            row = cluster.query_json(&format!("top {grouping}"))["rows"].get(0).cloned().unwrap_or_default();
            row["rate"]["written_bytes_per_second"].as_u64() > Some(0) && !row["id"].is_null()
        });
        row
    };
    assert_eq!(find_top_row("job")["id"], 4242);
    assert_eq!(find_top_row("user")["id"], rustix::process::geteuid().as_raw());
    assert_eq!(find_top_row("file")["name"], format!("/{HOSTILE_NAME}"));
    assert!(
        find_top_row("client")["name"]
            .as_str()
            .unwrap()
            .ends_with(&format!(":{}", cluster.get_mount_point(1).display()))
    );
    wait_until("the table has the file", || cluster.run_command("top file").contains(ESCAPED_NAME));
    assert!(!cluster.run_command("top file --json").trim_end().contains(char::is_control));
    wait_until("status has the rate", || {
        cluster.query_json("status")["throughput"]["writes_per_second"].as_u64() > Some(0)
    });
}

#[test]
fn a_call_that_waits_for_paused_servers_appears_in_the_log_and_in_top() {
    let cluster = TestCluster::start(2, 1);
    let mut file = cluster.open_file(0, "file");
    file.write_all(b"first").unwrap();
    let servers = [0, 1].map(NodeName::for_storage);
    servers.iter().for_each(|&server| cluster.pause_node(server).unwrap());
    let writer = std::thread::spawn(move || file.write_all(b"second"));
    wait_until("the log has the call", || {
        let log = fs::read_to_string(cluster.get_log_path(NodeName::for_mount(0))).unwrap();
        log.lines().any(|line| line.contains("slow call: write has waited") && line.contains("(storage-"))
    });
    wait_until("top has the call", || {
        let is_expected =
            |line: &str| ["write", "/mnt/0", "(storage-"].iter().all(|part| line.contains(part));
        cluster.run_command("top").lines().any(is_expected)
    });
    servers.iter().for_each(|&server| cluster.resume_node(server).unwrap());
    writer.join().unwrap().unwrap();
}

#[test]
fn an_evicted_mount_refuses_writes_through_its_locked_handles_and_keeps_working() {
    let cluster = TestCluster::start(2, 2);
    wait_until("the idle mounts are listed", || {
        cluster.query_json("client list").as_array().unwrap().len() == 2
    });
    let (mut holder, other) = (cluster.open_file(0, HOSTILE_NAME), cluster.open_file(1, HOSTILE_NAME));
    holder.lock().unwrap();
    let output = cluster.build_command("client locks --json").arg(cluster.get_path(1, HOSTILE_NAME)).output();
    let locks: Vec<Value> = serde_json::from_str(&expect_success(output.unwrap())).unwrap();
    let kinds: Vec<_> = locks.iter().map(|lock| json!([lock["type"], lock["mode"]])).collect();
    assert_eq!(
        kinds,
        [json!(["flock", "exclusive"]), json!(["layout", "write"]), json!(["layout", "write"])]
    );
    let session = &locks[0]["session"];
    let table = cluster.run_command(&format!("client locks --client {session}"));
    assert_eq!((table.lines().count(), table.matches(ESCAPED_NAME).count()), (3, 2), "{table}");
    assert_contains(
        &cluster.run_failing_command("client evict 999"),
        "no client has the session ID or host name \"999\"",
    );

    assert_contains(&cluster.run_command(&format!("client evict {session}")), "/mnt/0");
    assert_eq!(cluster.query_json(&format!("client list {session}"))[0]["state"], "evicted");
    wait_until("the handle reports the loss", || {
        holder.write_all(b"x").is_err_and(|error| error.raw_os_error() == Some(libc::EIO))
    });
    assert!(other.try_lock().is_err(), "the lock must outlast the evicted client's lease");
    fs::write(cluster.get_path(0, "later"), "data").unwrap();
    assert_eq!(fs::read(cluster.get_path(1, "later")).unwrap(), b"data");
    assert_contains(&read_metadata_logs(&cluster), &format!("evicted a client session={session}"));
}

#[tokio::test(flavor = "multi_thread")]
async fn host_names_stay_text_and_every_server_reports_its_process() {
    let cluster = TestCluster::start(2, 0);
    let administration =
        Client::connect(&cluster.get_client_options().unwrap()).await.unwrap().get_administration();
    let name = format!("/{HOSTILE_NAME}");
    let description = ClientDescription { host_name: name.clone(), mount_point: Some(name.clone()), pid: 1 };
    let session = administration.call(OpenSession { client: ClientId(1), description }).await.unwrap();
    assert_eq!(cluster.query_json("client list")[0]["host_name"], name);
    let outputs =
        [cluster.run_command("client list"), cluster.run_command(&format!("client evict {session}"))];
    for output in outputs.into_iter().chain([read_metadata_logs(&cluster)]) {
        assert!(output.matches(ESCAPED_NAME).count() >= 2, "{output}");
        assert!(!output.replace('\n', "").contains(char::is_control), "{output:?}");
    }

    wait_until("all five nodes have reported", || {
        let runtime = tokio::runtime::Handle::current();
        let nodes = tokio::task::block_in_place(|| runtime.block_on(administration.call(ListNodes))).unwrap();
        let processes = nodes.iter().map(|node| node.latest.process);
        processes.filter(|process| process.resident_bytes > 0 && !process.cpu_time.is_zero()).count() == 5
    });
}

#[test]
fn df_sums_a_pool_and_counts_no_space_of_a_server_that_is_down() {
    let cluster = TestCluster::start(2, 1);
    cluster.run_command("server add --count 2 --pool flash --capacity 1G");
    cluster.run_command("setstripe -p flash mnt/0/file");
    fs::write(cluster.get_path(0, "file"), vec![1; 1 << 20]).unwrap();
    wait_until("both copies are counted", || {
        cluster.query_json("df -p flash")["total"]["stored_bytes"] == 2 << 20
    });
    let find_total = |arguments| {
        let output = cluster.run_command(arguments);
        let line = output.lines().find(|line| line.contains("total")).unwrap();
        line.split_whitespace().skip(4).collect::<Vec<_>>().join(" ")
    };
    assert_contains(&find_total("df -p flash"), "2097152 2048 ");
    assert_contains(&find_total("df -h -p flash"), "2 GiB 2 MiB ");
    assert_eq!(find_total("df -i"), "2");
    assert_contains(&cluster.run_failing_command("df -p tape"), "no storage server is in pool \"tape\"");

    cluster.kill_node(NodeName::for_storage(3)).unwrap();
    wait_until("the server is down", || cluster.query_json("df -p flash")["targets"][1]["state"] == "down");
    let report = cluster.query_json("df -p flash");
    assert_eq!(report["total"]["available_bytes"], report["targets"][0]["space"]["free_bytes"]);
}

#[test]
fn the_status_page_is_read_only_and_refuses_unknown_host_names() {
    let cluster = TestCluster::start(2, 0);
    let mut command = cluster.build_command("web --listen 127.0.0.1:0 --allow-host admin.example");
    let mut server = ChildGuard(command.stderr(Stdio::null()).spawn().unwrap());
    let line = BufReader::new(server.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let address = line.split('/').nth(2).unwrap().parse().unwrap();
    let cases = [
        ("GET /", "localhost:1", "200 OK"),
        ("GET /status.json?offset=100", "admin.example", r#""name":"storage-1""#),
        ("GET /status.json", "[::1]:9780", "content-security-policy: default-src 'self'"),
        ("GET /status.json", "other.example", "403 Forbidden"),
        ("GET /status.json?offset=x", "127.0.0.1", "400 Bad Request"),
        ("GET /../stripefs.toml", "127.0.0.1", "404 Not Found"),
        ("POST /status.json", "127.0.0.1", "405 Method Not Allowed"),
    ];
    for (request_line, host, expected) in cases {
        assert_contains(&send_http_request(address, request_line, host), expected);
    }
}

#[test]
fn status_and_the_metrics_show_the_scrub_period_and_the_oldest_unverified_data() {
    let (cluster, node) = (TestCluster::start(2, 0), NodeName::for_storage(0));
    let directory = cluster.get_node_directory(node);
    let mut configuration = Configuration::read(&directory).unwrap();
    configuration.server.scrub_period_days = 3.try_into().ok();
    configuration.save(&directory).unwrap();
    cluster.kill_node(node).unwrap();
    cluster.kill_node(NodeName::for_storage(1)).unwrap();
    cluster.start_node(node).unwrap();
    wait_until("status has the report of storage-0", || {
        let data = &cluster.query_json("status")["oldest_unverified_data"];
        data["server"] == "storage-0"
            && data["scrub_period_seconds"] == 3 * 86_400
            && data["age_seconds"].is_u64()
    });
    let metrics = scrape_node(&cluster, node);
    assert_contains(&metrics, "stripefs_storage_scrub_period_seconds 259200\n");
    assert_contains(&metrics, "stripefs_target_unverified_age_seconds{target=");
}
