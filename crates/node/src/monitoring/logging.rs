//! A node's log: one line per event, without control characters, and at a bounded rate per statement.

use std::collections::HashMap;
use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use parking_lot::Mutex;
use stripefs_terminal::output::escape_control_characters;
use tracing::callsite::Identifier;
use tracing::level_filters::LevelFilter;
use tracing::{Event, Level, Metadata, Subscriber};
use tracing_subscriber::fmt::MakeWriter;
use tracing_subscriber::layer::{Context, SubscriberExt};
use tracing_subscriber::{EnvFilter, Layer};

use crate::configuration::{LogFormat, ProcessSettings};

/// The libraries report routine events at the info level.
const DEFAULT_LOG_FILTER: &str = "warn,stripefs=info";
/// Enough for one line about each server of a large cluster.
const BURST_EVENT_COUNT: u64 = 500;
/// After its burst, a statement logs this many events per [`REFILL_INTERVAL`].
const REFILL_EVENT_COUNT: u64 = 10;
const REFILL_INTERVAL: Duration = Duration::from_secs(10);
const COUNTED_LEVELS: [(Level, &str); 3] =
    [(Level::ERROR, "error"), (Level::WARN, "warn"), (Level::INFO, "info")];

struct Statement {
    metadata: &'static Metadata<'static>,
    used_count: u64,
    suppressed_count: u64,
}

#[derive(Default)]
pub struct LogCounters {
    /// By [`COUNTED_LEVELS`].
    event_counts: [AtomicU64; 3],
    statements: Mutex<HashMap<Identifier, Statement>>,
}

impl LogCounters {
    pub(super) fn list_counts(&self) -> [(&'static str, u64); 3] {
        std::array::from_fn(|index| {
            (COUNTED_LEVELS[index].1, self.event_counts[index].load(Ordering::Relaxed))
        })
    }

    /// Debug and trace events are not limited, because whoever enables them needs all.
    fn admit_event(&self, metadata: &'static Metadata<'static>) -> bool {
        let Some(index) = COUNTED_LEVELS.iter().position(|(level, _)| level == metadata.level()) else {
            return true;
        };
        self.event_counts[index].fetch_add(1, Ordering::Relaxed);
        let mut statements = self.statements.lock();
        let statement = statements.entry(metadata.callsite()).or_insert(Statement {
            metadata,
            used_count: 0,
            suppressed_count: 0,
        });
        let is_admitted = statement.used_count < BURST_EVENT_COUNT;
        *(if is_admitted { &mut statement.used_count } else { &mut statement.suppressed_count }) += 1;
        is_admitted
    }

    fn refill_statements(&self) {
        let mut suppressed = Vec::new();
        for statement in self.statements.lock().values_mut() {
            statement.used_count = statement.used_count.saturating_sub(REFILL_EVENT_COUNT);
            suppressed.push((statement.metadata, std::mem::take(&mut statement.suppressed_count)));
        }
        for (metadata, count) in suppressed.into_iter().filter(|(_, count)| *count > 0) {
            tracing::warn!(
                count,
                module = metadata.target(),
                line = metadata.line(),
                "suppressed log events"
            );
        }
    }

    /// Runs until it is dropped.
    pub async fn run_refills(self: Arc<Self>) {
        loop {
            tokio::time::sleep(REFILL_INTERVAL).await;
            self.refill_statements();
        }
    }
}

struct RateLimit(Arc<LogCounters>);

impl<S: Subscriber> Layer<S> for RateLimit {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        self.0.admit_event(event.metadata())
    }
}

/// Gets each event in one write. An error's text can quote a name, which must not start a line or control a terminal.
struct EscapingWriter<W>(W);

impl<W: Write> Write for EscapingWriter<W> {
    fn write(&mut self, event: &[u8]) -> io::Result<usize> {
        let line =
            escape_control_characters(&String::from_utf8_lossy(event.strip_suffix(b"\n").unwrap_or(event)));
        self.0.write_all((line + "\n").as_bytes()).map(|()| event.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

pub fn parse_log_filter(text: &str) -> Result<EnvFilter> {
    // `EnvFilter` would take a misspelled level for a module, and log nothing else, not even errors.
    for item in text.split(',').filter(|item| !item.contains('=')) {
        ensure!(
            item.parse::<LevelFilter>().is_ok(),
            "{item:?} is neither MODULE=LEVEL nor one of off, error, warn, info, debug and trace"
        );
    }
    EnvFilter::try_new(text).with_context(|| format!("{text:?}"))
}

fn build_subscriber(
    settings: &ProcessSettings,
    counters: Arc<LogCounters>,
    writer: impl for<'a> MakeWriter<'a> + Send + Sync + 'static,
) -> Result<impl Subscriber + Send + Sync> {
    let text = settings.log_filter.as_deref().unwrap_or(DEFAULT_LOG_FILTER);
    let filter = parse_log_filter(text).context("invalid log filter")?;
    // Reporting a failed write with `eprintln!` would panic when the log's disk is full.
    let output = tracing_subscriber::fmt::layer().with_writer(writer).log_internal_errors(false);
    let output = match settings.log_format.unwrap_or_default() {
        LogFormat::Text => output.with_ansi(false).boxed(),
        LogFormat::Json => output.json().flatten_event(true).boxed(),
    };
    Ok(tracing_subscriber::registry().with(output).with(RateLimit(counters)).with(filter))
}

/// The caller must run [`LogCounters::run_refills`].
pub fn start_logging(settings: &ProcessSettings) -> Result<Arc<LogCounters>> {
    let counters = Arc::<LogCounters>::default();
    let subscriber = build_subscriber(settings, counters.clone(), || EscapingWriter(io::stderr()))?;
    tracing_subscriber::util::SubscriberInitExt::try_init(subscriber)?;
    Ok(counters)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn capture_log(log_format: LogFormat, log_events: impl FnOnce(&LogCounters)) -> String {
        let (file, counters) = (tempfile::NamedTempFile::new().unwrap(), Arc::<LogCounters>::default());
        let settings = ProcessSettings { log_format: Some(log_format), ..ProcessSettings::default() };
        let output = Arc::new(file.reopen().unwrap());
        let subscriber =
            build_subscriber(&settings, counters.clone(), move || EscapingWriter(output.clone()));
        tracing::subscriber::with_default(subscriber.unwrap(), || log_events(&counters));
        std::fs::read_to_string(file).unwrap()
    }

    #[test]
    fn a_name_cannot_forge_a_line_or_control_a_terminal() {
        let name = "a\nERROR forged\r\x1b[2J\u{9b}\u{202e}<b>";
        for format in [LogFormat::Text, LogFormat::Json] {
            let log = capture_log(format, |_| tracing::warn!(%name, "cannot open {name}"));
            let line = log.strip_suffix('\n').unwrap();
            assert!(
                line.is_ascii() && !line.contains(char::is_control) && line.contains("forged"),
                "{line:?}"
            );
            if format == LogFormat::Json {
                assert_eq!(serde_json::from_str::<serde_json::Value>(line).unwrap()["name"], name);
            }
        }
    }

    #[test]
    fn a_flood_is_summarized_and_hides_no_other_statement() {
        let log = capture_log(LogFormat::Text, |counters| {
            for _ in 0..2 {
                (0..10_000).for_each(|index| tracing::warn!(index, "frequent"));
                tracing::error!("rare");
                counters.refill_statements();
            }
            assert_eq!(counters.list_counts()[..2], [("error", 2), ("warn", 20_002)]);
        });
        assert_eq!([log.matches("frequent").count(), log.matches("rare").count()], [510, 2]);
        assert!(log.contains("count=9500") && log.contains("count=9990"), "{log}");
    }
}
