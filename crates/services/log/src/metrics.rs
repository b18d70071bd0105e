//! What a broker counts for `/metrics`.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;
use weir_kafka::ErrorCode;

const WAIT_BUCKETS: [f64; 11] = [0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0];

/// A broker's counts. Clones share them. A request that is relayed counts only where its client sent it.
#[derive(Clone, Debug)]
pub struct Metrics {
    waits: Histogram,
    throttled_seconds: Counter<f64, AtomicU64>,
    batches: Counter,
    errors: Family<[(&'static str, String); 1], Counter>,
    connections: Gauge,
}

impl Default for Metrics {
    fn default() -> Metrics {
        let (throttled_seconds, batches, errors, connections) = Default::default();
        let metrics = Metrics { waits: Histogram::new(WAIT_BUCKETS), throttled_seconds, batches, errors, connections };
        // A rate misses the first errors of a series that begins with them.
        for code in [
            ErrorCode::NotEnoughReplicas,
            ErrorCode::RequestTimedOut,
            ErrorCode::InvalidRecord,
            ErrorCode::InvalidTimestamp,
            ErrorCode::MessageTooLarge,
            ErrorCode::CorruptMessage,
            ErrorCode::TopicAuthorizationFailed,
        ] {
            metrics.add_errors(code, 0);
        }
        metrics
    }
}

impl Metrics {
    /// Gives them their names.
    pub fn registry(&self) -> Registry {
        let (mut registry, all) = (Registry::default(), self.clone());
        registry.register("weir_produce_seconds", "From a produce request to its answer", all.waits);
        registry.register(
            "weir_produce_throttled_seconds",
            "The part of that which was backpressure",
            all.throttled_seconds,
        );
        registry.register("weir_produce_batches", "Batches that producers have sent", all.batches);
        registry.register("weir_produce_errors", "Those that got an error", all.errors);
        registry.register("weir_kafka_connections", "Open connections, with the cluster's own", all.connections);
        registry
    }

    pub(crate) fn note_wait(&self, wait: Duration, throttled: Duration) {
        self.waits.observe(wait.as_secs_f64());
        self.throttled_seconds.inc_by(throttled.as_secs_f64());
    }

    pub(crate) fn note_batch(&self, error: Option<ErrorCode>) {
        self.batches.inc();
        error.into_iter().for_each(|code| self.add_errors(code, 1));
    }

    /// Counts a connection for as long as the result lives.
    pub(crate) fn connection(&self) -> impl Drop + use<> {
        self.connections.inc();
        Open(self.connections.clone())
    }

    fn add_errors(&self, code: ErrorCode, count: u64) {
        self.errors.get_or_create(&[("error", format!("{code:?}"))]).inc_by(count);
    }
}

struct Open(Gauge);

impl Drop for Open {
    fn drop(&mut self) {
        self.0.dec();
    }
}
