//! What administrators see of a running cluster: health checks, metrics, logs and load reports.

mod cluster_events;
mod cluster_metrics;
pub mod drains;
pub mod flash;
pub mod health;
pub mod http;
pub mod logging;
pub mod metrics;
pub mod node_metrics;
mod process;
pub mod scrape;
pub mod scrub;
pub mod servers;
#[cfg(any(test, feature = "testing"))]
pub mod testing;

pub use cluster_events::log_cluster_events;
pub use process::send_node_reports;
