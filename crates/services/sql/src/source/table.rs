//! The ledger's relations, as DataFusion plans them.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use async_trait::async_trait;
use datafusion::arrow::array::Int64Array;
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::catalog::{SchemaProvider, Session, TableProvider};
use datafusion::common::{Result, ScalarValue};
use datafusion::datasource::{MemTable, TableType};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, lit};
use datafusion::physical_plan::ExecutionPlan;
use siphasher::sip::SipHasher13;
use weir_catalog::incarnations::EpochGap;
use weir_catalog::jobs::Schema;
use weir_catalog::ledger::Floor;
use weir_ledger::{Epoch, EpochFilter, Relation, Scan};

use super::added_jobs::AddedTables;
use super::floors::{STORED_COLUMNS, TABLE_FLOORS};
use super::log::Topic;
use super::resolved::Resolved;
use super::rows::Rows;
use super::shown::Shown;
use super::{Contents, Errand, Fetched, Lender, Loan, columns, expiry, filters};
use crate::error::{SqlError, SqlState};
use crate::variables::EXPIRED_CHANGES;

/// A table with this before its name is in the schema `log`.
const TOPIC_PREFIX: &str = "log.";

/// It is not listed among the tables, so that a dump leaves it out.
const VIEW_SOURCES: &str = "weir.view_sources";
/// An added job has each of these in its own schema, with `_` in place of the dot, unless a table of its own has that name.
const SYSTEM_TABLES: [&str; 3] = [VIEW_SOURCES, TABLE_FLOORS, STORED_COLUMNS];

/// What the catalog calls a topic. PostgreSQL's clients cut names to 63 bytes, so a longer one gets a short form.
pub(crate) fn table_of_topic(topic: &str) -> String {
    if topic.len() <= 63 {
        return topic.to_owned();
    }
    // No topic's own name has a tilde.
    format!("{}~{:016x}", &topic[..topic.floor_char_boundary(46)], SipHasher13::new().hash(topic.as_bytes()))
}

/// A topic's name among the ledger's tables.
pub(super) fn name_of_topic(topic: &str) -> String {
    format!("{TOPIC_PREFIX}{}", table_of_topic(topic))
}

#[derive(Debug)]
pub(crate) struct LedgerTables {
    contents: Arc<Contents>,
    loan: Loan,
    added: AddedTables,
}

impl LedgerTables {
    pub fn new(contents: Contents, lender: Arc<dyn Lender>) -> Self {
        Self { contents: Arc::new(contents), loan: Loan(lender), added: AddedTables::default() }
    }

    /// Those beside `public` that have tables or may get some.
    pub fn schemas(&self) -> Vec<String> {
        let jobs = self.contents.schemas.iter().map(|schema| schema.name.clone());
        (!self.contents.topics.is_empty()).then(|| "log".to_owned()).into_iter().chain(jobs).collect()
    }

    /// Gathers what `facts` says of the tables of each job, by their names. It blocks.
    pub fn of_all_jobs<Fact, Facts: IntoIterator<Item = (String, Fact)>>(
        &self,
        facts: impl Fn(&Contents) -> Facts,
    ) -> HashMap<String, Fact> {
        let mut all = HashMap::from_iter(facts(&self.contents));
        for Schema { name: job, .. } in self.contents.schemas.iter() {
            let Ok(Some(tables)) = self.added.of(job, &self.loan) else { continue };
            all.extend(facts(&tables.contents).into_iter().map(|(name, fact)| (format!("{job}.{name}"), fact)));
        }
        all
    }

    /// The same for a set of names.
    pub fn names_in_all_jobs<Names: IntoIterator<Item = String>>(
        &self,
        names: impl Fn(&Contents) -> Names,
    ) -> HashSet<String> {
        self.of_all_jobs(|contents| names(contents).into_iter().map(|name| (name, ()))).into_keys().collect()
    }

    /// Why a job was left out of an answer, if one was.
    pub fn failure(&self) -> Option<SqlError> {
        self.added.failure()
    }

    /// If `name` is in the schema of an added job: that job's tables, and the name among those. It blocks.
    fn in_job<'a>(&self, name: &'a str) -> Result<Option<(Arc<LedgerTables>, &'a str)>, SqlError> {
        let is_job = |(job, _): &(&str, &str)| self.contents.schemas.iter().any(|schema| schema.name == *job);
        let Some((job, table)) = name.split_once('.').filter(is_job) else { return Ok(None) };
        let Some(tables) = self.added.of(job, &self.loan)? else { return Ok(None) };
        let system = SYSTEM_TABLES.into_iter().find(|it| it.replace('.', "_") == table);
        let is_own = tables.contents.resolve(table)?.is_some();
        Ok(Some((tables, system.filter(|_| !is_own).unwrap_or(table))))
    }

    /// The bytes of one copy of a table's files, or `None` for a topic. It blocks, so the runtime must have several threads.
    pub fn size(&self, name: &str) -> Result<Option<u64>, SqlError> {
        if let Some((tables, name)) = self.in_job(name)? {
            return tables.size(name);
        }
        let Some(stored) = self.contents.view(name).map(|view| view.stored).or(self.contents.table(name).cloned())
        else {
            return Ok(None);
        };
        match self.loan.ask_and_wait(Errand::Measure(stored.name))? {
            Fetched::Size(bytes) => Ok(Some(bytes)),
            _ => unreachable!("it was asked to measure"),
        }
    }

    fn topic(&self, table: &str) -> Option<&str> {
        let table = table.strip_prefix(TOPIC_PREFIX)?;
        self.contents.topics.iter().map(String::as_str).find(|topic| table_of_topic(topic) == table)
    }
}

#[async_trait]
impl SchemaProvider for LedgerTables {
    fn table_names(&self) -> Vec<String> {
        let names = |contents: &Contents| {
            let topics = contents.topics.iter().map(|topic| name_of_topic(topic));
            let tables = contents.tables().map(|it| it.name.clone());
            Vec::from_iter(tables.chain(contents.views("").map(|view| view.name)).chain(topics))
        };
        self.names_in_all_jobs(names).into_iter().collect()
    }

    fn table_exist(&self, name: &str) -> bool {
        self.in_job(name).ok().flatten().is_some_and(|(tables, name)| tables.table_exist(name))
            || SYSTEM_TABLES.contains(&name)
            || self.contents.table(name).is_some()
            || self.contents.view(name).is_some()
            || self.topic(name).is_some()
    }

    async fn table(&self, name: &str) -> Result<Option<Arc<dyn TableProvider>>> {
        if let Some((tables, name)) = self.in_job(name)? {
            return tables.table(name).await;
        }
        let system_rows = match name {
            VIEW_SOURCES => Some(crate::views::view_sources(self.contents.views.as_ref().map_or(&[], |it| &it.views))?),
            TABLE_FLOORS => Some(self.contents.table_floors()?),
            STORED_COLUMNS => Some(self.contents.stored_columns()?),
            _ => None,
        };
        if let Some(rows) = system_rows {
            return Ok(Some(Arc::new(MemTable::try_new(rows.schema(), vec![vec![rows]])?)));
        } else if let Some(topic) = self.topic(name) {
            return Ok(Some(Arc::new(Topic::new(topic, self.loan.clone()))));
        }
        let Some(Resolved { relation, shown, problem, changed_in }) = self.contents.resolve(name)? else {
            return Ok(None);
        };
        Ok(Some(Arc::new(Table {
            schema: shown.as_ref().map_or_else(|| columns::schema(&relation), |shown| shown.schema.clone()),
            relation: relation.into_owned(),
            shown,
            problem,
            changed_in,
            has_hidden_bound: AtomicBool::new(false),
            contents: self.contents.clone(),
            loan: self.loan.clone(),
        })))
    }
}

#[derive(Debug)]
pub(super) struct Table {
    relation: Relation,
    /// For a materialized view: how it is shown, and why it has no answer.
    shown: Option<Shown>,
    problem: Option<SqlError>,
    /// When an upgrade changed it, or put it in the place of another.
    changed_in: Option<Epoch>,
    /// Whether any scan of it may have a bound on `epoch` that it is not shown, as in a join.
    has_hidden_bound: AtomicBool,
    contents: Arc<Contents>,
    schema: SchemaRef,
    loan: Loan,
}

impl Table {
    pub fn note_hidden_bound(&self) {
        self.has_hidden_bound.store(true, Ordering::Relaxed);
    }

    /// A scan that gives at least the rows that meet `conditions`.
    fn narrowest_scan(&self, projection: Option<&Vec<usize>>, conditions: &[Expr], session: &dyn Session) -> Scan {
        let relation = &self.relation;
        let condition = conjunction(conditions.iter().cloned()).unwrap_or_else(|| lit(true));
        let epochs = self.around_gaps(self.epochs(&condition, session), &condition, session);
        let keys = relation.lookup_column.and_then(|column| filters::keys(&condition, &relation.columns[column]));
        let mut ranges = filters::ranges(&condition, relation);
        // The query needs no expired row, or it would not have come so far.
        if let Some(floor) = self.contents.floors.get(&relation.name) {
            let of_time = ranges.iter_mut().filter(|(column, _)| *column == floor.column.position);
            of_time.for_each(|(_, range)| range.first = range.first.max(floor.lowest()));
        }
        Scan { projection: projection.cloned(), epochs, keys, ranges, ..Scan::of(&relation.name) }
    }

    /// Its floor, the place of that one's column, and the latest time that has expired.
    pub fn floor(&self) -> Option<(Floor, usize, ScalarValue)> {
        let floor = *self.contents.floors.get(&self.relation.name)?;
        let place = self.schema.index_of(&self.relation.columns.get(floor.column.position)?.name).ok()?;
        let latest = cast(&Int64Array::from(vec![floor.lowest() - 1]), self.schema.field(place).data_type()).ok()?;
        Some((floor, place, ScalarValue::try_from_array(&latest, 0).ok()?))
    }

    /// Refuses a reader that goes on from an epoch of a predecessor, whose rows nothing deletes.
    fn check_continuity(&self, conditions: &[Expr], session: &dyn Session) -> Result<(), SqlError> {
        let Contents { gaps, skips_expired, .. } = &*self.contents;
        let changed_in = self.changed_in.filter(|_| self.relation.expires() && !skips_expired);
        let Some(epoch) = changed_in else { return Ok(()) };
        let condition = conjunction(conditions.iter().cloned()).unwrap_or_else(|| lit(true));
        let wants_none_through = |last| {
            filters::epochs(&condition).from > Some(last)
                || expiry::rules_out(&condition, &EpochGap::outside(gaps, last), session)
        };
        let may_follow = self.has_hidden_bound.load(Ordering::Relaxed) || wants_none_through(Epoch(1));
        if !may_follow || wants_none_through(epoch) {
            return Ok(());
        }
        let kind = if self.shown.is_some() { "view" } else { "table" };
        Err(SqlState::EXPIRED.error(format!(
            "an upgrade changed this {kind} in epoch {}, and its changes do not lead on from the rows that it had before. \
             Read the {kind} again, and go on from the epoch of that reading. Or SET {EXPIRED_CHANGES} = 'skip'",
            epoch.0
        )))
    }

    /// The ledger refuses a range of changes that includes an expired epoch. This leaves them out only where it may.
    fn epochs(&self, condition: &Expr, session: &dyn Session) -> EpochFilter {
        let (bounds, Contents { expired, gaps, skips_expired, .. }) = (filters::epochs(condition), &*self.contents);
        let includes_expired = self.relation.expires() && *expired > Epoch(0) && bounds.from <= Some(*expired);
        let is_ruled_out = || expiry::rules_out(condition, &EpochGap::outside(gaps, *expired), session);
        match includes_expired && (*skips_expired || is_ruled_out()) {
            true => EpochFilter { from: Some(Epoch(expired.0 + 1)), ..bounds },
            false => bounds,
        }
    }

    /// The ledger refuses a range of changes that begins among lost epochs. This makes it begin there if `condition` does.
    fn around_gaps(&self, mut bounds: EpochFilter, condition: &Expr, session: &dyn Session) -> EpochFilter {
        let Contents { gaps, skips_expired, .. } = &*self.contents;
        for (index, gap) in gaps.iter().enumerate().filter(|_| self.relation.lists_changes()) {
            let (first_lost, last_lost) = (gap.after.next(), gap.next.0 - 1);
            if *skips_expired {
                bounds.from = bounds.from.map(|from| if gap.contains(from) { gap.next } else { from });
            } else if bounds.from <= Some(first_lost)
                && !expiry::rules_out(condition, &[last_lost..=last_lost], session)
                && expiry::rules_out(condition, &[first_lost.0..=first_lost.0], session)
                && expiry::rules_out(condition, &EpochGap::outside(&gaps[..index], gap.after), session)
            {
                bounds.from = Some(first_lost.next());
            }
        }
        bounds
    }
}

#[async_trait]
impl TableProvider for Table {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn supports_filters_pushdown(&self, conditions: &[&Expr]) -> Result<Vec<TableProviderFilterPushDown>> {
        Ok(vec![TableProviderFilterPushDown::Inexact; conditions.len()])
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&Vec<usize>>,
        conditions: &[Expr],
        _: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        if let Some(problem) = &self.problem {
            // The node first says whether the user may read the view.
            let refusal = self.loan.count(Scan::of(&self.relation.name)).await.err();
            return Err(refusal
                .filter(|it| it.state == SqlState::NOT_ALLOWED)
                .unwrap_or_else(|| problem.clone())
                .into());
        }
        self.check_continuity(conditions, session)?;
        let shown = self.shown.as_ref().map(|shown| shown.project(projection)).transpose()?;
        let scan = self.narrowest_scan(shown.as_ref().map(Shown::cells).as_ref().or(projection), conditions, session);
        let schema = datafusion::common::project_schema(&self.schema, projection)?;
        let rows = Rows::survey(scan, self.relation.clone(), schema, shown, self.loan.clone()).await?;
        let threads = rows.threads_worth_having().min(session.config().target_partitions());
        Ok(weir_dialect::scan(Arc::new(rows), threads))
    }
}
