//! The rules by which tables' rows expire.
//!
//! A ledger node says what the catalog calls each table, and counts the rows that would go.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, ensure};
use axum::Json;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use weir_catalog::jobs::JobId;
use weir_catalog::ledger::{ExpiryRefusal, FloorRule, Retain, TimeColumn, TimeUnit, is_bookkeeping};
use weir_clients::LedgerConnection;
use weir_cluster::tables;

use super::ledger::connect_to_ledger;
use super::sql::rows_of;
use crate::{Body, Bridge, FIRST_JOB, Failure, ForJob, Intended, Reply, Routes};

/// A command waits ten minutes for its answer.
const LONGEST_COUNT: Duration = Duration::from_secs(9 * 60);

pub(super) fn routes(routes: Routes) -> Routes {
    routes.read("/api/tables/floors", list).change("/api/tables/retain", retain).change("/api/tables/stop", stop)
}

/// Asks that a table keep its rows only for some time.
#[derive(Serialize, Deserialize)]
pub struct RetainRequest {
    /// A table or a materialized view.
    pub table: String,
    /// Its column of times.
    pub column: String,
    /// How far the floor is behind the log's time.
    pub keep_seconds: u64,
    /// Without it, nothing is changed.
    pub delete: bool,
}

/// What a [`RetainRequest`] does, or would do.
#[derive(Serialize, Deserialize)]
pub struct RetainOutcome {
    /// The new floor, in seconds since 1970.
    pub floor_seconds: i64,
    /// The floor that the table has, if that is higher, and so stays.
    pub higher_floor_seconds: Option<i64>,
    /// How many rows are below the new one.
    pub expiring_rows: u64,
    /// How many the table has.
    pub rows: u64,
}

/// A table's rule, as the API lists it by the table's name.
#[derive(Serialize, Deserialize)]
pub struct TableFloor {
    /// The column by which rows expire.
    pub column: String,
    /// As in [`RetainRequest`].
    pub keep_seconds: u64,
    /// The floor of the newest epoch, in seconds since 1970. There is none until an epoch has followed the command.
    pub floor_seconds: Option<i64>,
    /// False once it has been stopped, and after a restore.
    pub is_rising: bool,
}

#[derive(Deserialize)]
struct Named {
    table: String,
}

/// A table or a materialized view.
#[derive(Default)]
struct Table {
    stored_name: String,
    /// Each with how it holds times, if it can.
    columns: BTreeMap<String, Option<TimeColumn>>,
}

/// One job's tables in its newest epoch.
struct Tables {
    by_name: BTreeMap<String, Table>,
    /// It stays at that epoch.
    client: LedgerConnection,
    schema: String,
    /// Begins the names of the job's system tables.
    system: String,
}

impl Tables {
    async fn read(bridge: &Bridge, id: JobId) -> Result<Tables, Failure> {
        bridge.ask(async |site| tables::check_version(&site).await).await??;
        let (client, mut tables) = (connect_to_ledger(bridge, None).await?, BTreeMap::<_, Table>::new());
        let schema = match id.is_first() {
            true => FIRST_JOB.to_owned(),
            false => bridge.ask(async move |site| tables::schema_of(&site, id).await).await??,
        };
        let system = if id.is_first() { "weir.".to_owned() } else { format!("\"{schema}\".weir_") };
        let columns = "table_name, column_name, stored_table, time_column";
        let sql = format!("BEGIN; SELECT {columns} FROM {system}stored_columns");
        for [name, column, stored_name, time] in rows_of(&client, &sql).await? {
            let table = tables.entry(name.unwrap_or_default()).or_default();
            let time = time.map(|time| serde_json::from_str(&time)).transpose().context("cannot read a column")?;
            table.columns.insert(column.unwrap_or_default(), time);
            table.stored_name = stored_name.unwrap_or_default();
        }
        Ok(Tables { by_name: tables, client, schema, system })
    }

    fn get(&self, name: &str) -> Result<&Table> {
        self.by_name.get(name).ok_or_else(|| match name {
            _ if name.starts_with("log.") => anyhow!("`{name}` is a topic, whose records go by its `retention`"),
            _ if name.ends_with("_changes") => anyhow!("`{name}` lists changes, which go by `kept_changes`"),
            _ => anyhow!("there is no table `{name}`. There are: {}", list_of(self.by_name.keys())),
        })
    }

    async fn number(&self, sql: &str) -> Result<Option<i64>> {
        let rows =
            rows_of(&self.client, &format!("SET statement_timeout = {}; {sql}", LONGEST_COUNT.as_millis())).await?;
        Ok(rows.into_iter().find_map(|[number]| number).map(|number| number.parse()).transpose()?)
    }

    /// The floor, and the rows that are below it.
    async fn count(&self, request: &RetainRequest, unit: TimeUnit, floor_seconds: i64) -> Result<RetainOutcome> {
        // Both names are known to the ledger.
        let [table, column] = [&request.table, &request.column].map(|name| name.replace('"', "\"\""));
        let (name, Tables { schema, system, .. }) = (request.table.replace('\'', "''"), self);
        let old =
            self.number(&format!("SELECT floor_seconds FROM {system}table_floors WHERE table_name = '{name}'")).await?;
        let count = async |what: &str, condition: &str| -> Result<u64> {
            let sql = format!("SELECT count({what}) FROM \"{schema}\".\"{table}\" {condition}");
            Ok(self.number(&sql).await?.unwrap_or(0) as u64)
        };
        let show = |seconds| humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(seconds as u64));
        let as_bound = |seconds: i64| match unit {
            TimeUnit::Microseconds => format!("'{}'", show(seconds)),
            TimeUnit::Seconds => seconds.to_string(),
            TimeUnit::Days => format!("'{}'", &show(seconds).to_string()[..10]),
        };
        // A row without a time never expires, and says nothing of what the column holds.
        let (rows, dated) = (count("*", "").await?, count(&format!("\"{column}\""), "").await?);
        let expiring_rows = match old.is_none_or(|old| unit.count_in(old) < unit.count_in(floor_seconds)) {
            true => dated - count("*", &format!("WHERE \"{column}\" >= {}", as_bound(floor_seconds))).await?,
            false => 0,
        };
        ensure!(
            dated > expiring_rows || dated == 0,
            "the floor, {}, is above all {dated} rows. Either `{column}` is no time, or the cluster's clock is wrong",
            show(floor_seconds)
        );
        ensure!(
            dated > 0 || old.is_some() || unit != TimeUnit::Seconds,
            "it has no rows yet with a `{column}`, so nothing shows that this holds Unix seconds. Try again once it has some"
        );
        Ok(RetainOutcome {
            floor_seconds,
            higher_floor_seconds: old.filter(|&old| old > floor_seconds),
            expiring_rows,
            rows,
        })
    }
}

impl Table {
    fn time_column(&self, name: &str) -> Result<TimeColumn> {
        ensure!(!is_bookkeeping(&self.stored_name), ExpiryRefusal::Bookkeeping);
        let column = self.columns.get(name);
        let column =
            column.with_context(|| format!("it has no column `{name}`, only {}", list_of(self.columns.keys())))?;
        column.with_context(|| {
            format!("`{name}` is no time. Rows expire by a timestamp, a date, or Unix seconds in a bigint")
        })
    }
}

fn list_of<'a>(names: impl Iterator<Item = &'a String>) -> String {
    Vec::from_iter(names.map(String::as_str)).join(", ")
}

/// What the catalog calls these tables.
pub(super) async fn stored_names(bridge: &Bridge, id: JobId, names: &[String]) -> Result<BTreeSet<String>, Failure> {
    let tables = Tables::read(bridge, id).await?;
    Ok(names.iter().map(|name| Ok(tables.get(name)?.stored_name.clone())).collect::<Result<_>>()?)
}

/// What queries call each table of a job, by its stored name.
pub(super) async fn shown_names(bridge: &Bridge, id: JobId) -> Result<BTreeMap<String, String>, Failure> {
    Ok(Tables::read(bridge, id).await?.by_name.into_iter().map(|(name, table)| (table.stored_name, name)).collect())
}

async fn list(State(bridge): State<Bridge>, ForJob(id): ForJob) -> Reply<BTreeMap<String, TableFloor>> {
    let tables = Tables::read(&bridge, id).await?.by_name;
    let rules = bridge.ask(async move |site| tables::rules(site.job(id)).await).await??;
    let floor = |(name, table): (String, Table)| {
        let FloorRule { column, keep, floor, is_rising } = *rules.get(&table.stored_name)?;
        let (column, _) = table.columns.into_iter().find(|(_, time)| *time == Some(column))?;
        let floor_seconds = floor.map(|floor| floor.seconds);
        Some((name, TableFloor { column, keep_seconds: keep.as_secs(), floor_seconds, is_rising }))
    };
    Ok(Json(tables.into_iter().filter_map(floor).collect()))
}

async fn retain(
    State(bridge): State<Bridge>,
    ForJob(id): ForJob,
    Intended(intent): Intended,
    Body(request): Body<RetainRequest>,
) -> Reply<RetainOutcome> {
    let tables = Tables::read(&bridge, id).await?;
    let refused = || format!("nothing was changed: the rows of `{}` cannot expire as asked", request.table);
    let table = tables.get(&request.table)?;
    let (column, table) = (table.time_column(&request.column).with_context(refused)?, table.stored_name.clone());
    let checked = table.clone();
    bridge.ask(async move |site| tables::check(site.job(id), checked, column).await).await?.with_context(refused)?;
    let now_seconds = bridge.ask(async |site| tables::log_time_ms(&site).await).await??.div_euclid(1000);
    let floor_seconds = now_seconds.saturating_sub_unsigned(request.keep_seconds);
    if request.keep_seconds == 0 || floor_seconds <= 0 {
        return Err(anyhow!("the time must be at least a second, and not reach back to 1970")
            .context(refused())
            .into());
    }
    let outcome = tables.count(&request, column.unit, floor_seconds).await.with_context(refused)?;
    if request.delete {
        let (keep, floor_ms) = (Duration::from_secs(request.keep_seconds), floor_seconds * 1000);
        let rule = Retain { table, column, keep, floor_ms };
        bridge.ask(async move |site| tables::retain(site.job(id), intent, rule).await).await??;
    }
    Ok(Json(outcome))
}

async fn stop(
    State(bridge): State<Bridge>,
    ForJob(id): ForJob,
    Intended(intent): Intended,
    Body(it): Body<Named>,
) -> Reply<()> {
    let table = Tables::read(&bridge, id).await?.get(&it.table)?.stored_name.clone();
    let stopped = bridge.ask(async move |site| tables::stop(site.job(id), intent, table).await).await?;
    Ok(Json(stopped.with_context(|| format!("cannot stop the floor of `{}`", it.table))?))
}
