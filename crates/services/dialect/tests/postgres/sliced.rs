//! Queries of tables that come in slices, with so little memory that their rows go to disk.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use async_trait::async_trait;
use datafusion::arrow::array::{BooleanArray, RecordBatch};
use datafusion::arrow::compute::filter_record_batch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, TableType};
use datafusion::physical_plan::ExecutionPlan;
use futures::StreamExt;
use futures::stream::BoxStream;
use weir_dialect::{Part, Source};

use crate::pair::Verdict;
use crate::queries::{judge_drawn, pair_with_tables};

thread_local! {
    /// How many reads by a join's keys this thread's test has made.
    static LOOKUPS: AtomicUsize = const { AtomicUsize::new(0) };
}

/// A table that leaves out every row that it may.
#[derive(Debug)]
pub struct Sliced {
    rows: RecordBatch,
    key: &'static str,
}

impl Sliced {
    pub fn new(rows: RecordBatch, key: &'static str) -> Self {
        Self { rows, key }
    }
}

#[async_trait]
impl TableProvider for Sliced {
    fn schema(&self) -> SchemaRef {
        self.rows.schema()
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    async fn scan(
        &self,
        _: &dyn Session,
        columns: Option<&Vec<usize>>,
        _: &[Expr],
        _: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let rows = columns.map_or(Ok(self.rows.clone()), |columns| self.rows.project(columns))?;
        Ok(weir_dialect::scan(Arc::new(Self { rows, key: self.key }), 2))
    }
}

impl Source for Sliced {
    fn describe(&self) -> String {
        "a table".into()
    }

    fn schema(&self) -> SchemaRef {
        self.rows.schema()
    }

    fn rows(&self) -> u64 {
        self.rows.num_rows() as u64
    }

    fn count(&self) -> Option<(u64, Arc<dyn Source>)> {
        let known = self.rows.num_rows() / 2;
        Some((
            known as u64,
            Arc::new(Self { rows: self.rows.slice(known, self.rows.num_rows() - known), key: self.key }),
        ))
    }

    fn key(&self) -> Option<usize> {
        self.rows.schema().index_of(self.key).ok()
    }

    fn has_slices(&self) -> bool {
        true
    }

    fn read(&self, Part { slices, slice_count, keys }: Part) -> BoxStream<'static, Result<(u32, RecordBatch)>> {
        LOOKUPS.with(|count| count.fetch_add(usize::from(keys.is_some()), Relaxed));
        let values = |array| {
            (0..datafusion::arrow::array::Array::len(array))
                .map(move |row| ScalarValue::try_from_array(array, row).unwrap())
        };
        let own: Vec<ScalarValue> = match self.key() {
            Some(key) => values(self.rows.column(key)).collect(),
            None => (0..self.rows.num_rows() as i64).map(ScalarValue::from).collect(),
        };
        let is_wanted =
            |key: &ScalarValue| keys.as_ref().is_none_or(|keys| !key.is_null() && values(keys).any(|it| it == *key));
        let slice_of = |key: &ScalarValue| key.to_string().bytes().map(u32::from).sum::<u32>() % slice_count;
        let rows_of = |slice: u32| {
            let chosen = BooleanArray::from_iter(own.iter().map(|key| Some(slice_of(key) == slice && is_wanted(key))));
            let rows = filter_record_batch(&self.rows, &chosen).unwrap();
            (0..rows.num_rows()).map(move |row| Ok((slice, rows.slice(row, 1))))
        };
        futures::stream::iter(Vec::from_iter(slices.flat_map(rows_of))).boxed()
    }
}

#[test]
fn drawn_queries_get_the_same_answer_when_joins_look_their_keys_up() {
    let pair = pair_with_tables();
    judge_drawn(include_str!("queries.grammar"), 1000, 7, |sql| pair.compare_sliced(sql, false));
    assert!(LOOKUPS.with(|count| count.load(Relaxed)) > 100);
}

#[test]
fn drawn_queries_get_the_same_answer_in_slices_and_on_disk() {
    let pair = pair_with_tables();
    for (grammar, count) in [(include_str!("queries.grammar"), 1000), (include_str!("groupings.grammar"), 400)] {
        judge_drawn(grammar, count, 7, |sql| pair.compare_sliced(sql, true));
    }
    assert!(pair.cramped_room.written_bytes() > 1 << 20);
}

#[test]
fn what_goes_by_a_tables_key_is_done_slice_by_slice() {
    let pair = pair_with_tables();
    for (sql, sliced) in [
        ("SELECT k, s, count(*) FROM a GROUP BY s, k", 1),
        ("SELECT s, count(*) FROM a GROUP BY s", 0),
        ("SELECT k + 1, count(*) FROM a GROUP BY 1", 0),
        ("SELECT lag(id) OVER (PARTITION BY k ORDER BY id) FROM a", 1),
        ("SELECT x.k, count(*) FROM a x LEFT JOIN c y ON x.id > y.id AND x.k = y.k GROUP BY 1", 2),
        // The rows that match nothing are in all slices, and make one group.
        ("SELECT y.k, count(*) FROM a x LEFT JOIN c y ON x.k = y.k GROUP BY 1", 1),
        ("SELECT x.k, count(*) FROM a x FULL JOIN c y ON x.k = y.k GROUP BY 1", 1),
        ("SELECT x.id FROM a x JOIN c y ON x.k = y.id", 0),
    ] {
        let plan = pair.explain_sliced(sql);
        assert_eq!(plan.matches("slice by slice").count(), sliced, "{plan}");
        assert_eq!(pair.compare_sliced(sql, true), Verdict::Same, "{sql}");
    }
}

#[test]
fn only_a_count_of_all_rows_uses_what_a_table_has_counted() {
    let pair = pair_with_tables();
    for (values, rows) in [
        ("count(*), count(7)", 5),
        ("count(*), count(k)", 9),
        ("count(DISTINCT 1)", 9),
        ("count(NULL::int)", 9),
        ("count(*) FILTER (WHERE b)", 9),
    ] {
        let sql = format!("SELECT {values} FROM a");
        assert!(pair.explain_sliced(&sql).contains(&format!("about {rows} rows")), "{sql}");
        assert_eq!(pair.compare_sliced(&sql, true), Verdict::Same, "{sql}");
    }
}

#[test]
fn in_and_exists_look_up_the_keys_of_their_subquery() {
    let pair = pair_with_tables();
    for condition in
        ["k IN (SELECT id * 2 FROM c WHERE id < 3)", "EXISTS (SELECT 1 FROM c WHERE c.id = a.k AND s = 'a')"]
    {
        let before = LOOKUPS.with(|count| count.load(Relaxed));
        assert_eq!(pair.compare_sliced(&format!("SELECT id FROM a WHERE {condition}"), false), Verdict::Same);
        assert!(LOOKUPS.with(|count| count.load(Relaxed)) > before, "{condition}");
    }
}

/// Enough for sorted runs to be merged twice, for buckets to be dealt again, and for one key to be too large for any.
#[test]
fn many_rows_get_the_same_answer_on_disk() {
    let pair = pair_with_tables();
    pair.add_table(
        "m",
        "SELECT g::bigint id, CASE WHEN g % 3 = 0 THEN 7 WHEN g % 11 > 0 THEN g * 37 % 1009 END::bigint k, (g % 997)::text s
         FROM generate_series(1, 6000) g",
    );
    for sql in [
        "SELECT id FROM m ORDER BY s DESC, k, id -- ordered",
        "SELECT id FROM m ORDER BY s, id LIMIT 900 OFFSET 70 -- ordered",
        "SELECT s, count(DISTINCT k), sum(id), string_agg(id::text, ',' ORDER BY id) FROM m GROUP BY s",
        "SELECT k, max(s) FROM m GROUP BY k",
        "SELECT id, lag(id) OVER w, sum(id) OVER w FROM m WINDOW w AS (PARTITION BY k ORDER BY s, id)",
        "SELECT id, count(*) OVER (PARTITION BY k + 0), rank() OVER (ORDER BY s) FROM m",
        "SELECT x.id, y.id FROM m x FULL JOIN m y ON x.k = y.id AND x.s > y.s",
        "SELECT count(*), sum(y.id) FROM m x LEFT JOIN m y ON x.k = y.k AND x.s = y.s",
        "SELECT id FROM m WHERE id NOT IN (SELECT k FROM m WHERE k > 0)",
    ] {
        let before = pair.cramped_room.written_bytes();
        assert_eq!(pair.compare_sliced(sql, true), Verdict::Same, "{sql}");
        assert!(pair.cramped_room.written_bytes() > before, "{sql}");
        assert!(frees_its_disk(&pair), "{sql}");
    }
}

/// The tasks that a `LIMIT` cancels end on other threads, a moment after the answer.
#[allow(clippy::disallowed_methods, reason = "those are real threads")]
fn frees_its_disk(pair: &crate::pair::Pair) -> bool {
    for _ in (0..1000).take_while(|_| pair.cramped_room.disk_bytes() > 0) {
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
    pair.cramped_room.disk_bytes() == 0
}
