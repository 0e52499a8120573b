//! The Prometheus endpoint of a node. Each scrape reads the node's own counters, so no series outlives its subject.

use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use futures::future::BoxFuture;
use hyper::StatusCode;
use prometheus::TEXT_FORMAT;
use tokio::net::TcpListener;

use super::http::{Response, build_error_response, build_response, serve_http};
use super::logging::LogCounters;
use super::node_metrics::add_process_metrics;
use super::scrape::Scrape;
use crate::configuration::MetricsAddress;
use crate::kind::NodeKind;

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
