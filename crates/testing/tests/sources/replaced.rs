//! A source that an upgrade has dropped, and that comes back as another input under the same name.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use async_trait::async_trait;
use weir::ledger::Ledger;
use weir::{Edition, Partitions, Pipeline, Source};
use weir_testing::TestCluster;

use crate::number::Number;
use crate::sources::decode;
use crate::sources::fingerprints::QuietReader;

const SETTLING: Duration = Duration::from_secs(30);
/// Where a reader of [`Orders`] gets to at once.
const READ: i64 = 5;
const PERMISSION: &str = "former input of orders";

#[test]
fn another_input_takes_the_name_of_a_dropped_source_only_if_the_operator_says_so() {
    let orders = Orders::default();
    weir_testing::run(job(Some(&orders)), async move |cluster| {
        drop_orders(cluster).await;
        orders.id.set(1);
        let refusal = cluster.upgrade(job(Some(&orders)), &["expired records of orders"]).await.unwrap_err();
        assert!(format!("{refusal:#}").contains(&format!("--drop '{PERMISSION}'")), "{refusal:#}");
        let_it_in(cluster, &orders).await;
    });
}

#[test]
fn an_input_that_is_replaced_after_the_upgrade_was_checked_is_not_read_either() {
    let orders = Orders::default();
    weir_testing::run(job(Some(&orders)), async move |cluster| {
        drop_orders(cluster).await;
        cluster.expect_failures();
        cluster.upgrade(job(Some(&orders)), &[]).await.unwrap();
        orders.id.set(1);
        cluster.simulation().sleep(SETTLING).await;
        assert_eq!(orders.last_opened.get(), 0);
        let problem = cluster.report().await.unwrap().problem.unwrap();
        assert!(problem.contains(PERMISSION), "{problem}");
        let_it_in(cluster, &orders).await;
    });
}

#[test]
fn the_operator_says_whether_a_source_is_the_same_if_an_earlier_release_has_not_noted_that() {
    const SAME: &str = "identity of orders";
    // Whether none came before it, where it ends, the drops, and where the job then goes on or what it asks for.
    let cases: [(_, _, &[&str], _); 6] = [
        (true, 9, &[], Ok(READ)),
        (false, 9, &[], Err(SAME)),
        (false, 9, &[SAME, PERMISSION], Err(SAME)),
        (false, 9, &[SAME], Ok(READ)),
        (false, 9, &[PERMISSION], Ok(0)),
        (false, READ - 1, &[SAME], Err("is not the one")),
    ];
    for (is_first, end, drops, expected) in cases {
        let orders = Orders::default();
        weir_testing::run(job(Some(&orders)), async move |cluster| {
            drop_orders(cluster).await;
            orders.edition.replace(Some(Edition { id: "7".into(), is_first, ends: [(0, end)].into() }));
            let outcome = cluster.upgrade(job(Some(&orders)), drops).await.map_err(|error| format!("{error:#}"));
            cluster.simulation().sleep(SETTLING).await;
            match expected {
                Ok(offset) => assert_eq!(outcome.map(|_| orders.last_offset.get()), Ok(offset)),
                Err(words) => assert!(outcome.as_ref().is_err_and(|it| it.contains(words)), "{outcome:?}"),
            }
        });
    }
}

async fn drop_orders(cluster: &TestCluster) {
    cluster.commit().await;
    cluster.upgrade(job(None), &["orders"]).await.unwrap();
    cluster.simulation().sleep(SETTLING).await;
}

async fn let_it_in(cluster: &TestCluster, orders: &Orders) {
    cluster.upgrade(job(Some(orders)), &[PERMISSION]).await.unwrap();
    cluster.simulation().sleep(SETTLING).await;
    cluster.commit().await;
    assert_eq!(orders.last_opened.get(), 1);
}

fn job(orders: Option<&Orders>) -> impl Fn(&Pipeline) + use<> {
    let orders = orders.cloned();
    move |pipeline| {
        let mut numbers = weir::log::read(pipeline, "numbers", decode).map(Number);
        if let Some(orders) = &orders {
            numbers = numbers.merge(pipeline.source("orders", orders.clone()).map(|()| Number(0)));
        }
        numbers.write_to(Ledger::new(pipeline).table());
    }
}

/// An empty topic that can be made anew.
#[derive(Clone, Default)]
struct Orders {
    id: Rc<Cell<u32>>,
    /// The id that it had when a worker last began to read it.
    last_opened: Rc<Cell<u32>>,
    last_offset: Rc<Cell<i64>>,
    edition: Rc<RefCell<Option<Edition>>>,
}

#[async_trait(?Send)]
impl Partitions for Orders {
    async fn start(&self) -> anyhow::Result<BTreeMap<u32, i64>> {
        Ok([(0, 0)].into())
    }

    async fn release(&self, _offsets: &BTreeMap<u32, i64>) -> anyhow::Result<()> {
        Ok(())
    }

    async fn identity(&self) -> anyhow::Result<Option<String>> {
        Ok(Some(self.id.get().to_string()))
    }

    async fn edition(&self) -> Option<Edition> {
        self.edition.borrow().clone()
    }
}

impl Source for Orders {
    type Record = ();
    type Reader = QuietReader;

    fn open(&self, offsets: BTreeMap<u32, i64>) -> QuietReader {
        self.last_opened.set(self.id.get());
        self.last_offset.set(offsets[&0]);
        QuietReader([(0, READ)].into())
    }
}
