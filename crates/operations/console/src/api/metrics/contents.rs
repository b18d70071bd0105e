//! What the cluster holds: its topics, their consumers, and its tables.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, timeout, timeout_at};
use weir_catalog::jobs::JobId;
use weir_catalog::ledger::{DIRECTORY, FloorRule, TableSize};
use weir_cluster::{tables, topics};

use super::Sheet;
use crate::Bridge;
use crate::api::tables::shown_names;

/// A scrape must end well within Prometheus's ten seconds, whatever is down.
const PATIENCE: Duration = Duration::from_secs(2);

pub(super) async fn measure(bridge: &Bridge) -> Sheet {
    let mut sheet = Sheet::default();
    let listing = timeout(PATIENCE, bridge.ask(async |site| topics::list(&site).await));
    let (listing, tables) = tokio::join!(listing, measure_all_tables(bridge));
    if let Ok(Ok(Ok(listing))) = listing {
        let sizes = listing.sizes().map(|(topic, bytes)| (topic, bytes as f64));
        sheet.metric("weir_topic_bytes", "One replica of a topic.").by("topic", sizes);
        let lags = sheet.metric("weir_consumer_lag_records", "The records after a group's committed offsets.");
        listing.lags().for_each(|(group, topic, lag)| lags.add(&[("group", group), ("topic", topic)], lag as f64));
    }
    let mut describe = |name, help, figure: fn(&TableSize, Option<FloorRule>) -> Option<f64>| {
        let figures = tables.iter().filter_map(|(table, (size, rule))| Some((table, figure(size, *rule)?)));
        sheet.metric(name, help).by("table", figures);
    };
    describe("weir_table_rows", "The rows in a table's files.", |size, _| Some(size.rows as f64));
    describe("weir_table_bytes", "One replica of its merged files.", |size, _| Some(size.bytes as f64));
    describe("weir_table_floor_timestamp_seconds", "Its floor.", |_, rule| Some(rule?.floor?.seconds as f64));
    describe("weir_table_floor_rising", "Whether its rows go on expiring.", |_, rule| Some(rule?.is_rising.into()));
    sheet
}

type Figures = BTreeMap<String, (TableSize, Option<FloorRule>)>;

/// An added job's tables have its schema in their names. A job that cannot be measured in time is left out.
async fn measure_all_tables(bridge: &Bridge) -> Figures {
    let deadline = Instant::now() + PATIENCE;
    let added = timeout_at(deadline, bridge.ask(async |site| tables::schemas(&site).await)).await;
    let added = added.into_iter().flatten().flatten().flatten().map(|(id, schema)| (id, format!("{schema}.")));
    let measure = async |(id, prefix): (JobId, String)| {
        let tables = timeout_at(deadline, measure_tables(bridge, id)).await.ok().flatten().unwrap_or_default();
        tables.into_iter().map(move |(name, figures)| (format!("{prefix}{name}"), figures))
    };
    join_all(added.chain([(JobId::FIRST, String::new())]).map(measure)).await.into_iter().flatten().collect()
}

/// By the names that queries use. The table of a view that is gone has only its stored name, and no floor to watch.
async fn measure_tables(bridge: &Bridge, id: JobId) -> Option<Figures> {
    let ask = bridge.ask(async move |site| {
        tables::check_version(&site).await?;
        tokio::try_join!(tables::sizes(site.job(id)), tables::rules(site.job(id)))
    });
    let (mut sizes, rules) = ask.await.ok()?.ok()?;
    let has_views = sizes.remove(DIRECTORY).is_some();
    let names = if has_views { shown_names(bridge, id).await.ok()? } else { BTreeMap::new() };
    let mut tables = BTreeMap::new();
    // A view hides a table of its name.
    for (stored, size) in
        sizes.into_iter().filter(|(it, _)| names.contains_key(it) || names.values().all(|name| name != it))
    {
        let rule = rules.get(&stored).copied().filter(|_| !has_views || names.contains_key(&stored));
        tables.insert(names.get(&stored).cloned().unwrap_or(stored), (size, rule));
    }
    Some(tables)
}
