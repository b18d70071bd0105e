//! What a ledger node counts for `/metrics`.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;

use crate::error::SqlState;

const TIME_BUCKETS: [f64; 11] = [0.0001, 0.0003, 0.001, 0.003, 0.01, 0.03, 0.1, 0.3, 1.0, 10.0, 100.0];

/// A ledger node's counts. Clones share them.
#[derive(Clone, Debug)]
pub struct Metrics {
    pub(crate) query_seconds: Histogram,
    pub(crate) connections: Gauge,
    pub(crate) most_connections: Gauge,
    errors: Family<[(&'static str, String); 1], Counter>,
}

impl Default for Metrics {
    fn default() -> Metrics {
        let (connections, most_connections, errors) = Default::default();
        let metrics = Metrics { query_seconds: Histogram::new(TIME_BUCKETS), connections, most_connections, errors };
        // A rate misses the first errors of a series that begins with them.
        [SqlState::UNAVAILABLE, SqlState::UNREADABLE].into_iter().for_each(|state| metrics.add_errors(state, 0));
        metrics
    }
}

impl Metrics {
    /// Gives them their names.
    pub fn registry(&self) -> Registry {
        let (mut registry, all) = (Registry::default(), self.clone());
        registry.register("weir_query_seconds", "From a query to its last row", all.query_seconds);
        registry.register("weir_query_errors", "Statements that failed", all.errors);
        registry.register("weir_sql_connections", "Clients that are logged in", all.connections);
        registry.register("weir_sql_connections_limit", "How many there may be", all.most_connections);
        registry
    }

    pub(crate) fn add_errors(&self, state: SqlState, count: u64) {
        self.errors.get_or_create(&[("sqlstate", state.code().to_owned())]).inc_by(count);
    }
}
