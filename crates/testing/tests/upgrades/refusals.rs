//! What may change with an upgrade, and what may not.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir::ledger::{Cells, ColumnType, Ledger, Row, TableSchema};
use weir::{Data, Pipeline, Watermarks, Windows};
use weir_catalog::job::ReleaseId;
use weir_testing::{TestCluster, run};

use crate::upgrades::job::{Counted, count, counts, expect_rounds, note, send_round, settle, version, with};

#[derive(Default, Data)]
struct Sums<Cents> {
    cents: Cents,
    readings: u64,
}

#[derive(Default, Data)]
#[weir(rename = "Sums")]
struct Swapped {
    readings: u64,
    cents: u64,
}

pub struct Narrow;

impl Row for Narrow {
    fn schema() -> TableSchema {
        TableSchema::new("counts").key("number", ColumnType::BigInt)
    }

    fn write(&self, cells: &mut Cells<'_>) {
        cells.integer(0);
    }
}

struct Misnamed;

impl Row for Misnamed {
    fn schema() -> TableSchema {
        TableSchema::new("epochs").key("number", ColumnType::BigInt)
    }

    fn write(&self, _: &mut Cells<'_>) {}
}

fn noting<V: Data + Default>(name: &'static str, version: Option<u32>) -> impl Fn(&Pipeline) {
    with(move |pipeline, counts| {
        version.inspect(|&version| pipeline.declare_version(&format!("{name}/notes"), version));
        note::<V, _>(counts, name)
    })
}

pub async fn refuse(cluster: &TestCluster, job: impl Fn(&Pipeline) + 'static, why: &str) {
    let refusal = format!("{:#}", cluster.upgrade(job, &[]).await.expect_err(why));
    assert!(refusal.contains(why) && refusal.contains("Nothing was changed"), "{refusal}");
}

#[test]
fn a_program_that_would_misread_or_lose_anything_is_refused_and_the_job_never_notices() {
    run(noting::<Sums<u64>>("sum", None), async |cluster| {
        send_round(cluster).await;
        settle(cluster).await;
        let generation = cluster.report().await.unwrap().generation;

        refuse(cluster, noting::<Sums<i64>>("sum", None), "`sum/notes`, `value.cents` was u64 and is now i64").await;
        refuse(cluster, noting::<Swapped>("sum", None), "had (cents, readings) and now has (readings, cents)").await;
        refuse(cluster, noting::<Sums<u64>>("total", None), "holds `sum/notes`, which this job does not have").await;
        refuse(cluster, noting::<Sums<u64>>("sum", Some(1)), "the declared version was 0 and is now 1").await;
        refuse(cluster, |pipeline| drop(Ledger::new(pipeline)), "holds `numbers`").await;
        refuse(cluster, |pipeline| drop(counts(pipeline)), "a sink cannot be dropped").await;
        let narrow = |it: &Pipeline| counts(it).into_stream().map(|_| Narrow).write_to(Ledger::new(it).table());
        refuse(cluster, narrow, "and now has (number BigInt key)").await;

        send_round(cluster).await;
        settle(cluster).await;
        expect_rounds(cluster, 2).await;
        assert_eq!(cluster.report().await.unwrap().generation, generation);
    });
}

/// Machines hear of an upgrade up to three seconds apart, and the job does not wait that long for the last. So it restarts
/// once more if it began without one. Says whether it did.
async fn expect_planned_restarts(cluster: &TestCluster, release: u64) -> bool {
    let began_short = async {
        loop {
            match cluster.report().await.filter(|it| it.release == ReleaseId(release) && !it.workers.is_empty()) {
                Some(report) => return report.workers.len() < cluster.machines().len(),
                None => cluster.simulation().sleep(Duration::from_millis(10)).await,
            }
        }
    };
    let began_short = cluster.simulation().within(Duration::from_secs(60), "the new program", began_short).await;
    settle(cluster).await;
    let planned = cluster.report().await.unwrap().recoveries.into_iter().filter(|recovery| recovery.is_planned);
    let (causes, upgrade) = (planned.map(|recovery| recovery.cause), format!("the job is upgraded to /job-{release}"));
    let causes = Vec::from_iter(causes.skip_while(|cause| release > 1 && *cause != upgrade));
    assert_eq!(causes, [&upgrade, "more workers are available"][..=usize::from(began_short)]);
    began_short
}

#[test]
fn most_upgrades_cost_one_restart() {
    run(version(1), async |cluster| {
        let mut second_restarts = 0;
        for release in 1..=32 {
            cluster.commit().await;
            cluster.upgrade(version(1), &[]).await.unwrap();
            second_restarts += usize::from(expect_planned_restarts(cluster, release).await);
        }
        assert!(second_restarts <= 12, "{second_restarts} of 32 cost two");
    });
}

#[test]
fn state_is_dropped_only_on_request_and_starts_empty_if_it_comes_back() {
    run(version(1), async |cluster| {
        send_round(cluster).await;
        cluster.commit().await;
        let changes = cluster.upgrade(version(0), &["added 0/notes"]).await.unwrap();
        assert_eq!(Vec::from_iter(changes.dropped), ["added 0/notes"]);
        expect_planned_restarts(cluster, 1).await;
        let changes = cluster.upgrade(version(1), &[]).await.unwrap();
        assert_eq!(Vec::from_iter(changes.added), ["added 0/notes"]);
        settle(cluster).await;
        assert!(cluster.look_up("added 0", "3", None).await.unwrap().states[0].entries.is_empty());
        send_round(cluster).await;
        expect_rounds(cluster, 2).await;
    });
}

#[test]
fn a_source_that_comes_back_is_not_read_twice() {
    let without_source = |pipeline: &Pipeline| {
        let nothing = weir::log::read(pipeline, "nothing", |_| 0);
        let rows = count(nothing).into_stream().map(|(number, count)| Counted(number, count, [0; 2]));
        rows.write_to(Ledger::new(pipeline).table());
    };
    run(version(0), async move |cluster| {
        send_round(cluster).await;
        cluster.commit().await;
        cluster.upgrade(without_source, &["numbers"]).await.unwrap();
        settle(cluster).await;
        send_round(cluster).await;
        cluster.crash_a_machine();
        settle(cluster).await;
        cluster.upgrade(version(0), &["nothing"]).await.unwrap();
        settle(cluster).await;
        expect_rounds(cluster, 2).await;
    });
}

#[test]
fn a_table_that_the_ledger_would_not_take_is_refused() {
    fn writing<T: Row>(row: fn() -> T) -> impl Fn(&Pipeline) {
        move |it| counts(it).into_stream().map(move |_| row()).write_to(Ledger::new(it).table())
    }
    run(version(0), async |cluster| {
        cluster.commit().await;
        let without_table = |pipeline: &Pipeline| drop((counts(pipeline), Ledger::new(pipeline)));
        cluster.upgrade(without_table, &["table counts"]).await.unwrap();
        settle(cluster).await;
        refuse(cluster, writing(|| Narrow), "`counts`").await;
        refuse(cluster, writing(|| Misnamed), "`epochs`").await;
        cluster.upgrade(version(0), &[]).await.unwrap();
    });
}

#[test]
fn a_topic_that_the_log_would_not_create_is_refused() {
    let misnamed = |pipeline: &Pipeline| {
        version(0)(pipeline);
        drop(weir::log::read(pipeline, "page views", |_| ()));
    };
    run(version(0), async move |cluster| {
        cluster.commit().await;
        refuse(cluster, misnamed, "a topic's name must be").await;
    });
}

#[test]
fn a_type_that_packs_itself_needs_a_declared_version() {
    run(noting::<weir::Opaque<Bytes>>("packed", None), async |cluster| {
        cluster.commit().await;
        refuse(cluster, noting::<weir::Opaque<Bytes>>("packed", None), "encodes itself by hand").await;
        cluster.upgrade(noting::<weir::Opaque<Bytes>>("packed", Some(0)), &[]).await.unwrap();
    });
}

/// Two numbers in one, with the first in the upper `SHIFT` bits.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize, Data)]
#[serde(from = "u64", into = "u64")]
struct Packed<const SHIFT: u32>(u64, u64);

impl<const SHIFT: u32> From<u64> for Packed<SHIFT> {
    fn from(both: u64) -> Self {
        Packed(both >> SHIFT, both % (1 << SHIFT))
    }
}

impl<const SHIFT: u32> From<Packed<SHIFT>> for u64 {
    fn from(Packed(high, low): Packed<SHIFT>) -> u64 {
        high << SHIFT | low
    }
}

#[test]
fn a_type_that_packs_itself_into_a_number_needs_one_too() {
    run(noting::<Sums<Packed<16>>>("packed", None), async |cluster| {
        cluster.commit().await;
        refuse(cluster, noting::<Sums<Packed<20>>>("packed", None), "encodes itself by hand").await;
        refuse(cluster, noting::<Sums<u64>>("packed", None), "encodes itself by hand").await;
        refuse(cluster, noting::<Sums<Packed<20>>>("packed", Some(1)), "the declared version was 0").await;
        cluster.upgrade(noting::<Sums<Packed<16>>>("packed", Some(0)), &[]).await.unwrap();
    });
}

#[test]
fn windows_cannot_change_their_size() {
    let windowed = |seconds| {
        move |pipeline: &Pipeline| {
            let (times, rejected) =
                weir::log::read_timed(pipeline, "times", Watermarks::with_lateness(Duration::ZERO), |_| {
                    Ok::<_, ()>((0, 0u64))
                });
            rejected.map(|_| Narrow).write_to(Ledger::new(pipeline).table());
            drop(times.window("sum", Windows::tumbling(Duration::from_secs(seconds)), |key| (key, ()), |_, ()| ()));
        }
    };
    run(windowed(60), async move |cluster| {
        cluster.commit().await;
        refuse(cluster, windowed(30), "holds `sum/windows of 60000 ms every 60000 ms`").await;
        cluster.upgrade(windowed(60), &[]).await.unwrap();
    });
}

#[test]
fn a_plain_restart_with_other_types_stops_the_job_until_the_old_ones_are_back() {
    let is_signed = Rc::new(Cell::new(false));
    let (chosen, old, new) = (is_signed.clone(), noting::<Sums<u64>>("sum", None), noting::<Sums<i64>>("sum", None));
    run(
        move |pipeline| if chosen.get() { new(pipeline) } else { old(pipeline) },
        async move |cluster| {
            send_round(cluster).await;
            cluster.commit().await;
            let restart = async |signed| {
                is_signed.set(signed);
                cluster.machines().iter().for_each(|machine| machine.crash());
                send_round(cluster).await;
                settle(cluster).await;
            };
            restart(true).await;
            let problem = cluster.report().await.unwrap().problem.unwrap();
            assert!(problem.contains("`value.cents` was u64 and is now i64"), "{problem}");
            restart(false).await;
            expect_rounds(cluster, 3).await;
        },
    );
}

#[test]
fn a_program_that_keeps_failing_can_be_replaced() {
    let broken = with(|_, counts| counts.map_values(|count| if count == 2 { panic!("a bug") } else { count }));
    run(broken, async |cluster| {
        cluster.expect_failures();
        send_round(cluster).await;
        cluster.commit().await;
        send_round(cluster).await;
        settle(cluster).await;
        assert!(cluster.report().await.unwrap().problem.unwrap().contains("a bug"));
        cluster.upgrade(version(1), &[]).await.unwrap();
        assert!(expect_rounds(cluster, 2).await.iter().all(|versions| versions == &[0, 1]));
    });
}

#[test]
fn a_source_does_not_stand_in_for_a_state_of_its_name_nor_a_state_for_a_source() {
    let prices_in = |topic: &'static str, table: &'static str| {
        move |pipeline: &Pipeline| {
            version(0)(pipeline);
            let prices = weir::log::read(pipeline, topic, crate::upgrades::job::number).key_by(|price| (price, ()));
            drop(prices.broadcast(table, |count: &mut u64, ()| *count += 1));
        }
    };
    run(prices_in("changes", "prices"), async move |cluster| {
        cluster.commit().await;
        refuse(cluster, prices_in("prices", "changes"), "holds `prices`").await;
        refuse(cluster, prices_in("prices", "changes"), "holds `changes`").await;
        cluster.upgrade(prices_in("prices", "changes"), &["prices", "changes"]).await.unwrap();
        settle(cluster).await;
        send_round(cluster).await;
        expect_rounds(cluster, 1).await;
    });
}
