//! What a job restates after an import fills its tables, and counts nowhere a second time.

use std::cell::Cell;
use std::rc::Rc;

use weir::import::{Consent, Import};
use weir::ledger::{Cells, ColumnType::BigInt, Ledger, Row, TableSchema};
use weir::topics::{Message, Topics};
use weir::{Current, Interrupt, Job, Operator, Output, Pipeline, Settings, Setup, State};
use weir_engine::import::{build_share, publish};
use weir_testing::{TestCluster, run, run_with};

use crate::moving::{export, import};
use crate::sinks::topics::read;

const FEE: i64 = 500;

struct Sum(State<i64, i64>);

fn sum(restates: bool) -> impl Fn(&mut Setup<Sum>) -> Sum {
    move |setup| {
        let sums = setup.state("sums");
        if restates {
            sums.restate(setup, |key, sum, output| output.emit(key, *sum));
        }
        Sum(sums)
    }
}

impl Operator for Sum {
    type Key = i64;
    type Input = i64;
    type Output = i64;

    fn process(&mut self, key: Current<i64>, more: &i64, output: &mut Output<Self>) -> Result<(), Interrupt> {
        let mut sum = self.0.get_mut(key);
        *sum += more;
        output.emit(key, *sum);
        Ok(())
    }
}

/// An operator without state.
struct Relay(weir::Emitter<(i64, i64)>);

impl Operator for Relay {
    type Key = i64;
    type Input = i64;
    type Output = i64;

    fn process(&mut self, key: Current<i64>, cents: &i64, output: &mut Output<Self>) -> Result<(), Interrupt> {
        self.0.emit((*key, *cents));
        output.emit(key, *cents);
        Ok(())
    }
}

struct Cents<const TABLE: usize>((i64, i64));

impl<const TABLE: usize> Row for Cents<TABLE> {
    fn schema() -> TableSchema {
        let table = TableSchema::new(["balances", "fees", "charges"][TABLE]);
        if TABLE < 2 { table.key("account", BigInt) } else { table.column("account", BigInt) }.column("cents", BigInt)
    }

    fn write(&self, cells: &mut Cells<'_>) {
        cells.integer(self.0.0).integer(self.0.1);
    }
}

/// Charges a fee for each payment that leaves an account overdrawn.
fn overdrafts<const RESTATES_FEES: bool>(pipeline: &Pipeline) {
    overdrafts_with(pipeline, RESTATES_FEES, true);
}

fn overdrafts_with(pipeline: &Pipeline, restates_fees: bool, shows_balances: bool) {
    let (ledger, topics) = (Ledger::new(pipeline), Topics::new(pipeline));
    let aside = pipeline.side_output();
    let payments = weir::log::read(pipeline, "payments", |it| postcard::from_bytes(it.value.unwrap()).unwrap());
    let balances = payments
        .key_by(|pair: (i64, i64)| pair)
        .process("accounts", sum(true))
        .process("relay", |setup| Relay(setup.emitter(&aside)));
    let (balances, watched) = balances.into_stream().key_by_unordered(|pair| pair).into_stream().tee();
    if shows_balances {
        balances.map(Cents::<0>).write_to(ledger.table());
    }
    let watched = watched.filter(|it| it.0 == 1).merge(aside.into_stream().filter(|it| it.0 != 1));
    let (fees, charges) = watched.flat_map(|(account, cents)| (cents < 0).then_some((account, FEE))).tee();
    let (charges, notices) = charges.tee();
    charges.map(Cents::<2>).write_to(ledger.table());
    notices.write_to(topics.topic("charges", |it: &(i64, i64)| Message::json(it.0, &it.1)));
    let fees = fees.key_by_unordered(|pair| pair).process("fees", sum(restates_fees));
    fees.into_stream().map(Cents::<1>).write_to(ledger.table());
}

async fn pay(cluster: &TestCluster, account: i64, cents: i64) {
    cluster.send("payments", &account.to_string(), postcard::to_stdvec(&(account, cents)).unwrap()).await;
}

fn awaiting_import() -> Settings {
    Settings { awaits_import: true, ..crate::event_time::settings() }
}

#[test]
fn a_job_of_two_stages_that_is_moved_ends_as_one_that_never_was() {
    for crash_point in [None, Some("worker-after-snapshot"), Some("coordinator-after-decision")] {
        let shows_balances = crash_point.is_some();
        let job: fn(&Pipeline) =
            if shows_balances { overdrafts::<true> } else { |it| overdrafts_with(it, true, false) };
        let moved = Rc::new(Cell::new(None));
        let slot = moved.clone();
        run(job, async move |cluster| {
            pay(cluster, 1, -100).await;
            pay(cluster, 2, -100).await;
            cluster.commit().await;
            slot.set(Some(export(cluster, job).await));
        });
        run_with(awaiting_import(), job, async move |cluster| {
            pay(cluster, 2, -1).await;
            crash_point.inspect(|point| cluster.simulation().crash_at(point));
            import(cluster, job, &moved.take().unwrap()).await;
            if shows_balances {
                assert_eq!(cluster.rows("balances").await, ["1 -100", "2 -101"]);
            }
            assert_eq!(cluster.rows("fees").await, ["1 500", "2 1000"]);
            assert_eq!(cluster.rows("charges").await, ["2 500"]);
            cluster.simulation().sleep(std::time::Duration::from_secs(30)).await;
            assert_eq!(read(cluster.log(), "charges").await, [("2".to_owned(), FEE)]);
        });
    }
}

#[test]
fn a_jobs_own_import_reaches_only_the_stages_that_it_has_not_filled() {
    for (fills_fees, expected) in [(true, "1 1500"), (false, "1 500")] {
        run_with(awaiting_import(), overdrafts::<true>, async move |cluster| {
            let fill = async |import: &Import| {
                import.state::<i64, i64>("accounts/sums")?.insert(1, -100);
                if fills_fees {
                    import.state::<i64, i64>("fees/sums")?.insert(1, 3 * FEE);
                }
                Ok(())
            };
            let job = Job::new(overdrafts::<true>);
            let (share, _holds) = build_share(&cluster.tool(), &job, (0, 1), |_| (), fill).await.unwrap();
            publish(&cluster.tool(), [share]).await.unwrap();
            pay(cluster, 2, 1).await;
            assert_eq!(cluster.rows("fees").await, [expected]);
        });
    }
}

#[test]
fn a_stage_with_state_of_its_own_cannot_rely_on_what_an_earlier_one_restates() {
    run(overdrafts::<false>, async |cluster| {
        pay(cluster, 1, -100).await;
        cluster.commit().await;
        let (origin, _) = export(cluster, overdrafts::<false>).await;
        let consent = Consent { is_new_input: true, allows_incomplete: true, ..Consent::default() };
        let fill = async |import: &Import| import.carry_on_from(&origin, consent).await;
        let outcome = build_share(&cluster.tool(), &Job::new(overdrafts::<false>), (0, 1), |_| (), fill).await;
        let refusal = format!("{:#}", outcome.err().expect("the import was accepted"));
        assert!(refusal.starts_with("`table fees` could begin empty"), "{refusal}");
    });
}
