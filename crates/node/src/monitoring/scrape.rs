//! The metrics of one scrape.

use prometheus::core::Collector;
use prometheus::{CounterVec, GaugeVec, Opts, Registry, TextEncoder};
use stripefs_terminal::output::escape_text;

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
