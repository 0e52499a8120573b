//! The Prometheus endpoint of a node. Each scrape reads the node's own counters, so no series outlives its subject.

use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use futures::future::BoxFuture;
use hyper::StatusCode;
use prometheus::core::Collector;
use prometheus::{CounterVec, GaugeVec, Opts, Registry, TEXT_FORMAT, TextEncoder};
use serde::{Deserialize, Serialize};
use stripefs_terminal::output::escape_text;
use tokio::net::TcpListener;

use super::http::{Response, build_error_response, build_response, serve_http};
use super::logging::LogCounters;
use super::node_metrics::add_process_metrics;
use crate::kind::NodeKind;

/// The nodes of one kind that can share an IP address without a port.
const PORT_COUNT_PER_KIND: u16 = 10;

/// `IP:PORT`, or an IP address alone, with which each node takes the first free port of its kind.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged, expecting = "expected IP or IP:PORT, such as 0.0.0.0 or 10.0.0.5:9750")]
pub enum MetricsAddress {
    Socket(SocketAddr),
    Ip(IpAddr),
}

impl FromStr for MetricsAddress {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let address = text.parse().map(Self::Socket).or_else(|_| text.parse().map(Self::Ip));
        address.ok().with_context(|| format!("{text:?} is not IP or IP:PORT"))
    }
}

impl MetricsAddress {
    fn list_candidates(self, kind: NodeKind) -> Vec<SocketAddr> {
        let first_port = match kind {
            NodeKind::Metadata => 9740,
            NodeKind::Storage => 9750,
            NodeKind::Mount => 9760,
        };
        match self {
            Self::Socket(address) => vec![address],
            Self::Ip(ip) => {
                (first_port..first_port + PORT_COUNT_PER_KIND).map(|port| (ip, port).into()).collect()
            }
        }
    }
}

/// The metrics of one scrape.
#[derive(Clone, Default)]
pub struct Scrape(Registry);

impl Scrape {
    pub fn add_collector(&self, collector: impl Collector + 'static) {
        self.0.register(Box::new(collector)).expect("each metric is added once");
    }

    pub fn add_gauge(&self, name: &str, help: &str, value: u64) {
        self.add_gauges(name, help, [], [([""; 0], value)]);
    }

    pub fn add_gauges<const N: usize>(
        &self,
        name: &str,
        help: &str,
        labels: [&str; N],
        series: impl IntoIterator<Item = ([impl AsRef<str>; N], u64)>,
    ) {
        let gauges = GaugeVec::new(Opts::new(name, help), &labels).expect("the names are valid");
        for (values, value) in series {
            gauges.with_label_values(&values.map(|value| escape_text(value.as_ref()))).set(value as f64);
        }
        self.add_collector(gauges);
    }

    pub fn add_counter(&self, name: &str, help: &str, value: f64) {
        self.add_counters(name, help, [], [([], value)]);
    }

    pub fn add_counters<const N: usize>(
        &self,
        name: &str,
        help: &str,
        labels: [&str; N],
        series: impl IntoIterator<Item = ([&'static str; N], f64)>,
    ) {
        let counters = CounterVec::new(Opts::new(name, help), &labels).expect("the names are valid");
        series.into_iter().for_each(|(values, value)| counters.with_label_values(&values).inc_by(value));
        self.add_collector(counters);
    }

    pub fn encode_text(&self) -> prometheus::Result<String> {
        TextEncoder::new().encode_to_string(&self.0.gather())
    }
}

type Source = Box<dyn Fn(Scrape) -> BoxFuture<'static, ()> + Send + Sync>;

/// Exports only the process's metrics until the node has started.
pub struct MetricsEndpoint {
    kind: NodeKind,
    log_counters: Arc<LogCounters>,
    source: OnceLock<Source>,
}

impl MetricsEndpoint {
    /// Opens no port without an `address`.
    pub async fn start(
        address: Option<MetricsAddress>,
        kind: NodeKind,
        log_counters: Arc<LogCounters>,
    ) -> Result<Arc<Self>> {
        let endpoint = Arc::new(Self { kind, log_counters, source: OnceLock::new() });
        endpoint.listen(address).await?;
        Ok(endpoint)
    }

    /// Starts to answer scrapes at `address`, if there is one.
    pub async fn listen(self: &Arc<Self>, address: Option<MetricsAddress>) -> Result<()> {
        let Some(candidates) = address.map(|address| address.list_candidates(self.kind)) else {
            return Ok(());
        };
        let listener = TcpListener::bind(&candidates[..])
            .await
            .with_context(|| format!("cannot listen on metrics_address {candidates:?}"))?;
        tracing::info!(address = %listener.local_addr()?, "serving metrics");
        let served = self.clone();
        tokio::spawn(serve_http(listener, move |request| {
            let endpoint = served.clone();
            async move {
                match request.uri.path() {
                    "/metrics" => endpoint.answer_scrape().await,
                    _ => build_error_response(StatusCode::NOT_FOUND, "the metrics are at /metrics"),
                }
            }
        }));
        Ok(())
    }

    /// `add_metrics` adds those of the node's kind to each later scrape.
    pub fn set_source<F: Future<Output = ()> + Send + 'static>(
        &self,
        add_metrics: impl Fn(Scrape) -> F + Send + Sync + 'static,
    ) {
        self.source.get_or_init(|| Box::new(move |scrape| Box::pin(add_metrics(scrape))));
    }

    async fn answer_scrape(&self) -> Response {
        let scrape = Scrape::default();
        add_process_metrics(&scrape, self.kind, &self.log_counters).await;
        scrape.add_gauge(
            "stripefs_ready",
            "1 once the node has started.",
            self.source.get().is_some().into(),
        );
        if let Some(add_metrics) = self.source.get() {
            add_metrics(scrape.clone()).await;
        }
        match scrape.encode_text() {
            Ok(text) => build_response(StatusCode::OK, TEXT_FORMAT, text),
            Err(error) => build_error_response(StatusCode::INTERNAL_SERVER_ERROR, error),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn the_kinds_of_nodes_share_no_port() {
        let address: MetricsAddress = "127.0.0.1".parse().unwrap();
        let candidates: BTreeSet<_> =
            NodeKind::ALL.into_iter().flat_map(|kind| address.list_candidates(kind)).collect();
        assert_eq!(candidates.len(), 30);
        assert!("localhost".parse::<MetricsAddress>().is_err());
    }

    #[test]
    fn a_label_cannot_add_a_series_or_a_control_character() {
        let scrape = Scrape::default();
        scrape.add_gauges("example", "Help.", ["name"], [(["a\"} 1\nforged{x=\"\x1b[2J"], 7)]);
        let text = scrape.encode_text().unwrap();
        assert_eq!(text.lines().last(), Some(r#"example{name="a\"} 1\\nforged{x=\"\\u{1b}[2J"} 7"#));
    }
}
