use datafusion::arrow::array::{Int64Array, RecordBatch};
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::catalog::MemorySchemaProvider;
use datafusion::catalog::streaming::StreamingTable;
use datafusion::datasource::empty::EmptyTable;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::PartitionStream;

use super::*;

/// Gives some rows, and then panics.
#[derive(Debug)]
struct Broken(SchemaRef);

impl PartitionStream for Broken {
    fn schema(&self) -> &SchemaRef {
        &self.0
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        let batch = RecordBatch::try_new(self.0.clone(), vec![Arc::new(Int64Array::from_iter_values(0..50_000))]);
        let end = futures::stream::poll_fn(|_| panic!("a bug in the middle of a scan"));
        Box::pin(RecordBatchStreamAdapter::new(self.0.clone(), futures::stream::iter([Ok(batch.unwrap())]).chain(end)))
    }
}

async fn count_rows(engine: &Engine, text: &str, partitions: usize) -> Result<usize> {
    let schema = Arc::new(Schema::new(vec![Field::new("n", DataType::Int64, false)]));
    let partitions = (0..partitions).map(|_| Arc::new(Broken(schema.clone())) as _).collect();
    let tables = MemorySchemaProvider::new();
    tables.register_table("broken".into(), Arc::new(StreamingTable::try_new(schema, partitions)?))?;
    let mut running = engine.run(
        Request { text: text.into(), ..Request::default() },
        Tables {
            schema: Arc::new(tables),
            keys: lazy(HashMap::new),
            schemas: Vec::new(),
            streams: lazy(Default::default),
            forbidden: lazy(Default::default),
            size: Box::new(|_| Ok(None)),
            now: SystemTime::now(),
        },
    );
    let mut count = 0;
    loop {
        if let Event::Rows { rows, last } = running.next().await? {
            count += rows.count;
            if last {
                return Ok(count);
            }
        }
    }
}

#[tokio::test]
async fn a_panic_is_an_error_and_never_a_short_answer() {
    let engine = Engine::new(2);
    for partitions in [1, 2] {
        for text in [
            "SELECT * FROM broken",
            "SELECT sum(n) FROM broken",
            "SELECT n % 7, count(*) FROM broken GROUP BY 1",
            "SELECT * FROM broken ORDER BY n",
            "SELECT count(*) FROM broken a JOIN broken b USING (n)",
            "SELECT (SELECT max(n) FROM broken)",
        ] {
            let outcome = count_rows(&engine, text, partitions).await;
            assert_eq!(outcome.map_err(|error| error.state), Err(SqlState::INTERNAL), "{text}");
        }
    }
    assert_eq!(count_rows(&engine, "SELECT 1", 1).await.unwrap(), 1);
}

#[tokio::test]
async fn a_query_that_only_looks_like_one_of_the_catalog_is_not_planned_as_one() {
    let engine = Engine::new(1);
    let text = "WITH pg_rates AS (SELECT 2.7 AS rate) SELECT * FROM pg_rates WHERE rate::int = 3";
    assert_eq!(count_rows(&engine, text, 1).await.unwrap(), 1);
    for text in [
        "SELECT 2.7::int WHERE 1 == 1 -- pg_",
        "SELECT 2.7::int AS mpg_city, 'pg_class' WHERE 1 == 1",
        "SELECT (SELECT count(*) FROM broken b WHERE b.n = c.relnatts) FROM pg_class c WHERE 1 == 1",
    ] {
        let outcome = count_rows(&engine, text, 1).await;
        assert_eq!(outcome.map_err(|error| error.state), Err(SqlState::SYNTAX), "{text}");
    }
}

/// `\d` finds a table's number with one query and its columns with the next, which another backend may run.
#[tokio::test]
async fn every_backend_gives_a_table_the_same_number() {
    let text = "SELECT oid, relname, relnamespace FROM pg_class ORDER BY relname";
    let mut answers = Vec::new();
    for _ in 0..4 {
        let tables = MemorySchemaProvider::new();
        for name in ["bills", "epochs", "held", "intervals", "rejects"] {
            let schema = Arc::new(Schema::new(vec![Field::new("n", DataType::Int64, false)]));
            tables.register_table(name.into(), Arc::new(EmptyTable::new(schema))).unwrap();
        }
        let (engine, tables) = (
            Engine::new(1),
            Tables {
                schema: Arc::new(tables),
                keys: lazy(HashMap::new),
                schemas: Vec::new(),
                streams: lazy(Default::default),
                forbidden: lazy(Default::default),
                size: Box::new(|_| Ok(None)),
                now: SystemTime::now(),
            },
        );
        let mut running = engine.run(Request { text: text.into(), ..Request::default() }, tables);
        running.next().await.unwrap();
        let Event::Rows { rows, last: true } = running.next().await.unwrap() else { panic!("the answer is short") };
        assert!(rows.count > 5);
        answers.push(rows.messages);
    }
    assert!(answers.iter().all(|answer| *answer == answers[0]));
}

/// An upgrade may add a table between those two queries.
#[tokio::test]
async fn a_table_keeps_its_number_when_others_come() {
    let mut answers = Vec::new();
    for names in [&["bills", "held"][..], &["accounts", "bills", "credits", "held"]] {
        let tables = MemorySchemaProvider::new();
        for name in names {
            let schema = Arc::new(Schema::new(vec![Field::new("n", DataType::Int64, false)]));
            tables.register_table(name.to_string(), Arc::new(EmptyTable::new(schema))).unwrap();
        }
        let (engine, tables) = (
            Engine::new(1),
            Tables {
                schema: Arc::new(tables),
                keys: lazy(HashMap::new),
                schemas: Vec::new(),
                streams: lazy(Default::default),
                forbidden: lazy(Default::default),
                size: Box::new(|_| Ok(None)),
                now: SystemTime::now(),
            },
        );
        let text = "SELECT oid FROM pg_class WHERE relname IN ('bills', 'held') ORDER BY relname";
        let mut running = engine.run(Request { text: text.into(), ..Request::default() }, tables);
        running.next().await.unwrap();
        let Event::Rows { rows, last: true } = running.next().await.unwrap() else { panic!("the answer is short") };
        assert_eq!(rows.count, 2);
        answers.push(rows.messages);
    }
    assert_eq!(answers[0], answers[1]);
}

#[tokio::test]
async fn a_new_table_whose_name_has_the_same_hash_does_not_take_over_a_number() {
    for (names, expected) in [(&["t80762"][..], 1), (&["t502249", "t80762"], 0)] {
        let tables = MemorySchemaProvider::new();
        for name in names {
            let schema = Arc::new(Schema::new(vec![Field::new("n", DataType::Int64, false)]));
            tables.register_table(name.to_string(), Arc::new(EmptyTable::new(schema))).unwrap();
        }
        let (engine, tables) = (
            Engine::new(1),
            Tables {
                schema: Arc::new(tables),
                keys: lazy(HashMap::new),
                schemas: Vec::new(),
                streams: lazy(Default::default),
                forbidden: lazy(Default::default),
                size: Box::new(|_| Ok(None)),
                now: SystemTime::now(),
            },
        );
        let text = "SELECT relname FROM pg_class WHERE oid = 604671532";
        let mut running = engine.run(Request { text: text.into(), ..Request::default() }, tables);
        running.next().await.unwrap();
        let Event::Rows { rows, last: true } = running.next().await.unwrap() else { panic!("the answer is short") };
        assert_eq!(rows.count, expected);
    }
}
