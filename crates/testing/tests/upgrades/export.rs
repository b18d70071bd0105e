//! A savepoint starts another cluster, which reads the same outside input.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use async_trait::async_trait;
use weir::import::{Consent, Import};
use weir::ledger::{Cells, Ledger, Row, TableSchema};
use weir::log::{Record, Topic};
use weir::{Current, Interrupt, Job, Operator, Output, Partitions, Pipeline, Settings, Setup, Source};
use weir_engine::import::{build_share, publish};
use weir_engine::stored::{Export, Systems, check_systems};
use weir_kafka::Client;
use weir_testing::{TestCluster, run, run_with};

use crate::moving::{Exported, export};
use crate::upgrades::job::{Counted, NUMBERS, consent, count, counts, number, send_round, settle};

type Numbers = Topic<fn(Record<'_>) -> u64>;

/// A topic with an identity, as one of Apache Kafka has.
struct Outside(Numbers, &'static str);

impl Source for Outside {
    type Record = u64;
    type Reader = <Numbers as Source>::Reader;

    fn open(&self, offsets: BTreeMap<u32, i64>) -> Self::Reader {
        self.0.open(offsets)
    }
}

#[async_trait(?Send)]
impl Partitions for Outside {
    async fn start(&self) -> Result<BTreeMap<u32, i64>> {
        self.0.start().await
    }

    async fn release(&self, offsets: &BTreeMap<u32, i64>) -> Result<()> {
        self.0.release(offsets).await
    }

    async fn identity(&self) -> Result<Option<String>> {
        Ok(Some(self.1.to_owned()))
    }
}

fn reading(identity: &'static str) -> impl Fn(&Pipeline) {
    move |pipeline| {
        let environment = pipeline.environment();
        let client = Client::new(&environment.host, environment.kafka.clone()).signing_for(environment.meta.realm());
        let numbers = pipeline.source("numbers", Outside(Topic::built_in(client, "numbers", 4, number), identity));
        let rows = count(numbers).into_stream().map(|(number, count)| Counted(number, count, [0; 2]));
        rows.write_to(Ledger::new(pipeline).table());
    }
}

async fn import(cluster: &TestCluster, (origin, entries): &Exported, identity: &'static str) -> Result<()> {
    let fill = async |import: &Import| {
        import.carry_on_from(origin, consent(false)).await?;
        entries.iter().try_for_each(|(state, entry)| import.load(state, postcard::from_bytes(entry)?))
    };
    let (share, _holds) = build_share(&cluster.tool(), &Job::new(reading(identity)), (0, 1), |_| (), fill).await?;
    Ok(publish(&cluster.tool(), [share]).await?)
}

#[test]
fn the_same_input_carries_on_at_the_savepoint_and_another_is_refused() {
    let exported = Rc::new(RefCell::new(None));
    let slot = exported.clone();
    run(reading("old"), async move |cluster| {
        send_round(cluster).await;
        cluster.commit().await;
        slot.replace(Some(export(cluster, reading("old")).await));
    });
    let interval = Duration::from_secs(1);
    let settings = Settings { workers: 3, partitions: 4, interval, awaits_import: true, ..Settings::default() };
    run_with(settings, reading("old"), async move |cluster| {
        let exported = exported.take().unwrap();
        // The first round is the one that the old cluster has counted.
        send_round(cluster).await;
        send_round(cluster).await;
        assert!(import(cluster, &exported, "other").await.unwrap_err().to_string().contains("--new-input"));
        import(cluster, &exported, "old").await.unwrap();

        let mut expected: Vec<_> = (0..NUMBERS).map(|number| format!("{number} 2 0 0")).collect();
        expected.sort();
        assert_eq!(cluster.rows("counts").await, expected);
        assert_eq!(cluster.look_up("count/squares", "7", None).await.unwrap().states[0].entries.len(), 2);
    });
}

#[test]
fn a_source_that_was_dropped_before_the_export_is_not_read_twice_when_it_comes_back() {
    fn idle(pipeline: &Pipeline) {
        let rows = count(weir::log::read(pipeline, "nothing", number)).into_stream();
        rows.map(|(number, count)| Counted(number, count, [0; 2])).write_to(Ledger::new(pipeline).table());
    }
    let exported = Rc::new(RefCell::new(None));
    let slot = exported.clone();
    run(reading("old"), async move |cluster| {
        send_round(cluster).await;
        cluster.commit().await;
        cluster.upgrade(idle, &["numbers"]).await.unwrap();
        settle(cluster).await;
        slot.replace(Some(export(cluster, reading("old")).await));
    });
    let settings =
        Settings { partitions: 4, interval: Duration::from_secs(1), awaits_import: true, ..Settings::default() };
    run_with(settings, idle, async move |cluster| {
        let (origin, entries) = exported.take().unwrap();
        let fill = async |import: &Import| {
            import.carry_on_from(&origin, consent(true)).await?;
            entries.iter().try_for_each(|(state, entry)| import.load(state, postcard::from_bytes(entry)?))
        };
        let (share, _holds) = build_share(&cluster.tool(), &Job::new(idle), (0, 1), |_| (), fill).await.unwrap();
        publish(&cluster.tool(), [share]).await.unwrap();
        send_round(cluster).await;
        send_round(cluster).await;
        cluster.upgrade(reading("old"), &["nothing"]).await.unwrap();
        assert_eq!(cluster.rows("counts").await.len() as u64, NUMBERS, "only the second round is new");
    });
}

#[test]
fn an_import_refuses_another_input_under_the_name_of_a_dropped_source() {
    fn job(orders: Option<&'static str>) -> impl Fn(&Pipeline) {
        move |pipeline| {
            let environment = pipeline.environment();
            let source = |name: &str, identity| {
                let client = Client::new(&environment.host, environment.kafka.clone());
                let topic: Numbers = Topic::built_in(client.signing_for(environment.meta.realm()), name, 4, number);
                pipeline.source(name, Outside(topic, identity))
            };
            let orders = orders.map(|identity| source("orders", identity));
            let all = orders.into_iter().fold(source("numbers", "same"), |numbers, orders| numbers.merge(orders));
            all.map(|number| Counted(number, 0, [0; 2])).write_to(Ledger::new(pipeline).table());
        }
    }
    run(job(Some("old")), async |cluster| {
        cluster.commit().await;
        cluster.upgrade(job(None), &["orders"]).await.unwrap();
        settle(cluster).await;
        let (origin, _) = export(cluster, reading("old")).await;
        for (identity, is_new_input, is_taken) in [("old", false, true), ("other", false, false), ("other", true, true)]
        {
            let fill = async |import: &Import| import.carry_on_from(&origin, consent(is_new_input)).await;
            let built = build_share(&cluster.tool(), &Job::new(job(Some(identity))), (0, 1), |_| (), fill).await;
            assert_eq!(built.is_ok(), is_taken, "{identity} {is_new_input}");
        }
    });
}

#[test]
fn an_input_that_was_said_to_be_new_cannot_give_way_to_the_old_one() {
    let exported = Rc::new(RefCell::new(None));
    let slot = exported.clone();
    run(reading("old"), async move |cluster| {
        cluster.commit().await;
        slot.replace(Some(export(cluster, reading("old")).await.0));
    });
    // With no worker, the import stays the latest checkpoint.
    run_with(
        Settings { workers: 0, awaits_import: true, ..Settings::default() },
        reading("new"),
        async move |cluster| {
            let (tool, origin) = (cluster.tool(), exported.take().unwrap());
            let fill = async |import: &Import| import.carry_on_from(&origin, consent(true)).await;
            let (share, _holds) = build_share(&tool, &Job::new(reading("new")), (0, 1), |_| (), fill).await.unwrap();
            publish(&tool, [share]).await.unwrap();
            for (identity, is_taken) in [("new", true), ("old", false)] {
                let sources = Systems { sources: true, ..Systems::default() };
                assert_eq!(
                    check_systems(&tool, &Job::new(reading(identity)), sources).await.is_ok(),
                    is_taken,
                    "{identity}"
                );
            }
        },
    );
}

#[test]
fn a_cluster_that_is_founded_again_with_the_same_id_reads_its_new_log_from_the_beginning() {
    fn job(pipeline: &Pipeline) {
        let rows = count(weir::log::read(pipeline, "numbers", number)).into_stream();
        rows.map(|(number, count)| Counted(number, count, [0; 2])).write_to(Ledger::new(pipeline).table());
    }
    let exported = Rc::new(RefCell::new(None));
    let slot = exported.clone();
    run(job, async move |cluster| {
        send_round(cluster).await;
        cluster.commit().await;
        slot.replace(Some((cluster.tool().meta.cluster(), export(cluster, reading("old")).await)));
    });
    let settings =
        Settings { partitions: 4, interval: Duration::from_secs(1), awaits_import: true, ..Settings::default() };
    run_with(settings, job, async move |cluster| {
        let (tool, (id, (origin, entries))) = (cluster.tool(), exported.take().unwrap());
        assert_eq!(tool.meta.cluster(), id, "one seed draws one id");
        let build = async |is_new_input| {
            let fill = async |import: &Import| {
                import.carry_on_from(&origin, consent(is_new_input)).await?;
                entries.iter().try_for_each(|(state, entry)| import.load(state, postcard::from_bytes(entry)?))
            };
            build_share(&tool, &Job::new(job), (0, 1), |_| (), fill).await
        };
        assert!(build(false).await.is_err_and(|error| error.to_string().contains("--new-input")));
        let (share, _holds) = build(true).await.unwrap();
        publish(&tool, [share]).await.unwrap();
        send_round(cluster).await;

        let mut expected: Vec<_> = (0..NUMBERS).map(|number| format!("{number} 2 0 0")).collect();
        expected.sort();
        assert_eq!(cluster.rows("counts").await, expected);
    });
}

#[test]
fn an_import_is_refused_if_a_table_with_a_key_would_lose_its_rows() {
    run(reading("old"), async |cluster| {
        send_round(cluster).await;
        cluster.commit().await;
        let (origin, _) = export(cluster, reading("old")).await;
        let fill = async |import: &Import| import.carry_on_from(&origin, Consent::default()).await;
        let refusal = build_share(&cluster.tool(), &Job::new(reading("old")), (0, 1), |_| (), fill).await.err();
        let refusal = refusal.expect("the table began empty unasked").to_string();
        assert!(
            ["`table counts`", "`restate`", "--allow-empty-tables"].iter().all(|it| refusal.contains(it)),
            "{refusal}"
        );
    });
}

/// The same row, for a table of another name.
struct Copied(Counted);

impl Row for Copied {
    fn schema() -> TableSchema {
        TableSchema { name: "copies".into(), ..Counted::schema() }
    }

    fn write(&self, cells: &mut Cells<'_>) {
        self.0.write(cells);
    }
}

struct Silent;

impl Operator for Silent {
    type Key = u64;
    type Input = i64;
    type Output = i64;

    fn process(&mut self, _: Current<u64>, _: &i64, _: &mut Output<Self>) -> Result<(), Interrupt> {
        Ok(())
    }
}

/// One operator with two states leads to two tables: through its output and a side output, or through a `tee`.
fn with_two_tables(is_teed: bool, restated_states: usize) -> impl Fn(&Pipeline) {
    move |pipeline| {
        let (side, ledger) = (pipeline.side_output(), Ledger::new(pipeline));
        let output = counts(pipeline).process("both", |setup: &mut Setup<Silent>| {
            let (states, emitter) = (["one", "other"].map(|name| setup.state::<i64>(name)), setup.emitter(&side));
            if restated_states > 0 {
                states[0].restate(setup, |key, count, output| output.emit(key, *count));
            }
            if restated_states > 1 {
                states[1].restate(setup, move |key, count, _| emitter.emit((*key, *count)));
            }
            Silent
        });
        let (output, side) = (output.into_stream(), side.into_stream());
        let (one, other) = if is_teed { output.merge(side).tee() } else { (output, side) };
        one.map(|(number, count)| Counted(number, count, [0; 2])).write_to(ledger.table());
        other.map(|(number, count)| Copied(Counted(number, count, [0; 2]))).write_to(ledger.table());
    }
}

#[test]
fn so_is_one_that_restates_for_only_one_of_two_tables() {
    for (is_teed, restated_states, is_taken) in [(false, 1, false), (false, 2, true), (true, 0, false), (true, 1, true)]
    {
        run(with_two_tables(is_teed, restated_states), async move |cluster| {
            cluster.commit().await;
            cluster.take_savepoint("moving").await.unwrap();
            let job = Job::new(with_two_tables(is_teed, restated_states));
            let origin = Export::open(&cluster.tool(), &job, "moving").await.unwrap().origin();
            let consent = Consent { allows_empty_tables: false, ..consent(true) };
            let fill = async |import: &Import| import.carry_on_from(&origin, consent).await;
            let refusal = build_share(&cluster.tool(), &job, (0, 1), |_| (), fill).await.err().map(|it| it.to_string());
            assert_eq!(refusal.is_none(), is_taken, "{is_teed} {restated_states}: {refusal:?}");
            assert!(refusal.is_none_or(|it| it.contains("`table copies`")));
        });
    }
}

#[test]
fn only_an_export_that_is_known_to_be_complete_gives_way_to_a_new_input_unasked() {
    run(reading("old"), async |cluster| {
        cluster.commit().await;
        let (origin, _) = export(cluster, reading("old")).await;
        let lacking = Some(BTreeMap::from([("numbers".to_owned(), "it ends later".to_owned())]));
        for (incomplete, identity, allows_incomplete, refusal) in [
            (Some(BTreeMap::new()), "new", false, None),
            (lacking.clone(), "new", false, Some("it ends later")),
            (lacking.clone(), "new", true, None),
            (lacking, "old", false, None),
            (None, "new", false, Some("an earlier release")),
            (None, "new", true, None),
            (None, "old", false, None),
        ] {
            let (mut origin, consent) = (origin.clone(), Consent { allows_incomplete, ..consent(true) });
            origin.incomplete = incomplete;
            let fill = async |import: &Import| import.carry_on_from(&origin, consent).await;
            let built = build_share(&cluster.tool(), &Job::new(reading(identity)), (0, 1), |_| (), fill).await;
            let said = built.err().map(|error| error.to_string());
            assert_eq!(said.is_some(), refusal.is_some(), "{said:?}");
            assert!(said.unwrap_or_default().contains(refusal.unwrap_or_default()));
        }
    });
}
