//! `stripefs web`. The page's files are in `crates/stripefs/web`.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use clap::Args;
use hyper::http::request::Parts;
use hyper::http::uri::Authority;
use hyper::{StatusCode, header};
use serde_json::{Value, json};
use stripefs_cli_common::connection::ClusterSelector;
use stripefs_cli_common::named_file::NamedFile;
use stripefs_client::Administration;
use stripefs_node::monitoring::drains::DrainSummary;
use stripefs_node::monitoring::health::{describe_metadata_outage, is_nearly_full};
use stripefs_node::monitoring::http::{Response, build_error_response, build_response, serve_http};
use stripefs_node::monitoring::servers::{Space, describe_slowness, get_state_name};
use stripefs_protocol::metadata::{
    DiskHealth, GetCapacity, ListMigrations, NodeStatus, ServerState, ServerStatus,
};
use stripefs_terminal::output::{escape_text, print_diagnostic, print_line};
use stripefs_terminal::signals::StopSignals;
use tokio::net::TcpListener;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use super::status::{Overview, convert_health};
use crate::commands::placement::migration::convert_to_json;

const MIGRATIONS_PER_PAGE: u16 = 100;
/// Any number of viewers cost the metadata leader one overview in this time.
const CACHE_LIFETIME: Duration = Duration::from_secs(1);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
const ASSETS: [(&str, &str, &str); 4] = [
    ("/", "text/html; charset=utf-8", include_str!("../../../web/index.html")),
    ("/page.css", "text/css; charset=utf-8", include_str!("../../../web/page.css")),
    ("/page.js", "text/javascript; charset=utf-8", include_str!("../../../web/page.js")),
    ("/icon.svg", "image/svg+xml", include_str!("../../../web/icon.svg")),
];

/// Serve a read-only status page until Ctrl-C
#[derive(Args)]
#[command(after_help = "Examples:\n  stripefs web\n  stripefs web --listen 127.0.0.1:8080")]
pub struct WebArguments {
    /// Whoever can connect sees the servers and the paths of migrating files, without a password
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:9780")]
    listen: SocketAddr,
    /// A host name under which browsers reach the page, other than localhost; may be repeated
    #[arg(long = "allow-host", value_name = "NAME")]
    allowed_hosts: Vec<String>,
}

struct Page {
    administration: Administration,
    allowed_hosts: Vec<String>,
    overview: Mutex<Option<(Instant, Value)>>,
    /// Keeps the name of a metadata replica that has stopped reporting.
    node_names: Mutex<BTreeMap<SocketAddr, String>>,
}

fn convert_server(server: &ServerStatus, node: Option<&&NodeStatus>) -> Value {
    let mut problems = Vec::from_iter(
        server.drain_blocker.as_ref().map(|reason| format!("drain blocked: {}", escape_text(reason))),
    );
    problems.extend(describe_slowness(server).map(|causes| format!("slow: {causes}")));
    problems.extend(server.targets.iter().filter_map(|target| {
        let problem = match target.health {
            DiskHealth::Failed => "has failed",
            DiskHealth::Stalled => "is stalled",
            DiskHealth::Healthy => is_nearly_full(target).then_some("is nearly full")?,
        };
        Some(format!("target {} {problem}", target.id))
    }));
    let (space, node) = (Space::sum_servers([server]), node.filter(|_| server.is_up));
    json!({
        "id": server.id,
        "name": escape_text(&server.name),
        "failure_domain": escape_text(&server.failure_domain),
        "pool": server.pool.as_ref().map(escape_text),
        "state": get_state_name(server),
        "is_up": server.is_up,
        "drain": DrainSummary::sum_servers([server]).map(|drain| drain.convert_to_json()),
        "problems": problems,
        "space": space,
        "used_percent": space.get_used_percent(),
        "read_bytes_per_second": node.map_or(0, |node| node.compute_rate(|traffic| traffic.read_bytes)),
        "written_bytes_per_second": node.map_or(0, |node| node.compute_rate(|traffic| traffic.written_bytes)),
        "copied_bytes_per_second": node.map_or(0, |node| node.compute_rate(|traffic| traffic.copied_bytes)),
    })
}

impl Page {
    /// Another site can make its own name resolve to loopback, and would then read the page from a user's browser.
    fn is_host_allowed(&self, request: &Parts) -> bool {
        let authority =
            request.headers.get(header::HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
        authority.is_some_and(|authority| {
            let mut names = self.allowed_hosts.iter().map(String::as_str).chain(["localhost"]);
            authority.host().trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
                || names.any(|name| name.eq_ignore_ascii_case(authority.host()))
        })
    }

    /// Returns the document of `status --json`, with one summary per server in place of its targets.
    async fn get_overview(&self) -> Result<Value> {
        let mut cache = self.overview.lock().await;
        if let Some((_, document)) = cache.as_ref().filter(|(time, _)| time.elapsed() < CACHE_LIFETIME) {
            return Ok(document.clone());
        }
        let overview = Overview::fetch(&self.administration).await?;
        let nodes: BTreeMap<_, _> = overview.nodes.iter().map(|node| (node.latest.server, node)).collect();
        let servers = overview.status.servers.iter().filter(|server| server.state != ServerState::Removed);
        let mut document = overview.convert_to_json();
        document["servers"] =
            servers.map(|server| convert_server(server, nodes.get(&Some(server.id)))).collect();
        document["usable_bytes"] = self.administration.call(GetCapacity).await?.available_bytes.into();
        let mut names = self.node_names.lock().await;
        names.extend(overview.nodes.iter().map(|node| (node.latest.address, escape_text(&node.latest.name))));
        for (index, replica) in overview.status.metadata_replicas.iter().enumerate() {
            let name = names.get(&replica.address).cloned().unwrap_or_else(|| replica.address.to_string());
            document["metadata_replicas"][index]["name"] = name.into();
        }
        document["data"]["damaged_files"] =
            overview.damaged_files.iter().map(NamedFile::format_path).collect();
        Ok(cache.insert((Instant::now(), document)).1.clone())
    }

    async fn build_document(&self, offset: u32) -> Result<Value> {
        let mut document = self.get_overview().await?;
        let reports = self.administration.call(ListMigrations { offset, limit: MIGRATIONS_PER_PAGE }).await?;
        let files = reports.iter().map(|report| report.file).collect();
        let files = NamedFile::look_up_all(&self.administration, files).await?;
        let rows = reports.iter().zip(files).map(|(report, file)| {
            let mut row = convert_to_json(report, file.format_path().into());
            row["wait_reason"] =
                json!(report.wait_reason.as_ref().map(|reason| escape_text(reason.to_string())));
            row
        });
        document["migration_page"] =
            json!({"offset": offset, "size": MIGRATIONS_PER_PAGE, "rows": rows.collect::<Vec<_>>()});
        Ok(document)
    }

    async fn answer_status_request(&self, query: Option<&str>) -> Response {
        let Some(offset) = query.map_or(Some(0), |query| query.strip_prefix("offset=")?.parse().ok()) else {
            return build_error_response(StatusCode::BAD_REQUEST, "the query must be offset=NUMBER");
        };
        let result = timeout(ANSWER_TIMEOUT, self.build_document(offset)).await;
        let (status, document) = match result {
            Ok(Ok(document)) => (StatusCode::OK, document),
            Ok(Err(error)) if !error.downcast_ref().is_some_and(stripefs_client::Error::is_retryable) => {
                return build_error_response(StatusCode::BAD_GATEWAY, error);
            }
            _ => {
                let check = describe_metadata_outage(format!(
                    "no metadata leader answered within {ANSWER_TIMEOUT:?}"
                ));
                (StatusCode::SERVICE_UNAVAILABLE, json!({"health": convert_health(&[check])}))
            }
        };
        build_response(status, "application/json", document.to_string())
    }

    async fn answer_request(self: Arc<Self>, request: Parts) -> Response {
        if !self.is_host_allowed(&request) {
            return build_error_response(
                StatusCode::FORBIDDEN,
                "this host name needs `stripefs web --allow-host NAME`",
            );
        }
        match ASSETS.iter().find(|(path, ..)| *path == request.uri.path()) {
            Some((_, content_type, text)) => build_response(StatusCode::OK, content_type, Bytes::from(*text)),
            None if request.uri.path() == "/status.json" => {
                self.answer_status_request(request.uri.query()).await
            }
            None => build_error_response(StatusCode::NOT_FOUND, "the page is at /"),
        }
    }
}

impl WebArguments {
    pub async fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        let administration = selector.connect_administration().await?;
        let mut signals = StopSignals::install()?;
        let listener = TcpListener::bind(self.listen).await.with_context(|| {
            format!("cannot listen on {}; choose another address with --listen", self.listen)
        })?;
        if !self.listen.ip().is_loopback() {
            print_diagnostic("stripefs: the page has no password, and other machines can reach it");
        }
        print_line(format_args!("the status page is at http://{}/", listener.local_addr()?))?;
        let page = Arc::new(Page {
            administration,
            allowed_hosts: self.allowed_hosts,
            overview: Mutex::default(),
            node_names: Mutex::default(),
        });
        tokio::select! {
            () = serve_http(listener, move |request| page.clone().answer_request(request)) => {}
            () = signals.wait_for_signal() => {}
        }
        Ok(())
    }
}
