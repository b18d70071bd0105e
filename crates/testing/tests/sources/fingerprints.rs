//! What a reader says of its offsets comes back to whoever reads on from the checkpoint.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use async_trait::async_trait;
use weir::import::Import;
use weir::ledger::Ledger;
use weir::{Job, Partitions, Pipeline, Reader, Settings, Source};
use weir_engine::import::{build_share, publish};
use weir_engine::stored::Export;

const FINGERPRINTS: [(u32, i32); 3] = [(0, 110), (1, 120), (2, 130)];
/// By then a new program has taken over, and has completed checkpoints.
const UPGRADE_TIME: Duration = Duration::from_secs(30);

/// Each partition that is opened, with the fingerprint that was handed back for it, or else -1.
type Resumed = Rc<RefCell<Vec<(u32, i32)>>>;

/// Has no records.
struct Quiet(Resumed, RefCell<BTreeMap<u32, String>>);

pub struct QuietReader(pub BTreeMap<u32, i64>);

fn reading(name: &'static str, resumed: &Resumed) -> impl Fn(&Pipeline) + use<> {
    let resumed = resumed.clone();
    move |pipeline| {
        drop(pipeline.source(name, Quiet(resumed.clone(), RefCell::default())));
        Ledger::new(pipeline);
    }
}

fn distinct(resumed: &Resumed) -> Vec<(u32, i32)> {
    BTreeSet::from_iter(resumed.take()).into_iter().collect()
}

#[test]
fn fingerprints_come_back_from_the_checkpoint_each_to_the_reader_of_its_partition() {
    let resumed = Resumed::default();
    weir_testing::run(reading("quiet", &resumed), async move |cluster| {
        cluster.commit().await;
        resumed.take();
        cluster.machines()[0].cut_power();
        cluster.simulation().until(Duration::from_secs(30), "a recovery", || resumed.borrow().len() >= 3).await;
        resumed.borrow_mut().sort();
        assert_eq!(resumed.take(), FINGERPRINTS);
    });
}

#[test]
fn a_source_that_is_dropped_and_brought_back_keeps_its_fingerprints() {
    weir_testing::run(reading("quiet", &Resumed::default()), async move |cluster| {
        cluster.commit().await;
        cluster.upgrade(reading("other", &Resumed::default()), &["quiet"]).await.unwrap();
        cluster.simulation().sleep(UPGRADE_TIME).await;
        let resumed = Resumed::default();
        cluster.upgrade(reading("quiet", &resumed), &["other"]).await.unwrap();
        cluster.simulation().sleep(UPGRADE_TIME).await;
        assert_eq!(distinct(&resumed), FINGERPRINTS);
    });
}

#[test]
fn an_operator_can_drop_one_fingerprint_and_that_only_at_the_offset_that_was_named() {
    weir_testing::run(reading("quiet", &Resumed::default()), async move |cluster| {
        cluster.commit().await;
        let resumed = Resumed::default();
        let drops = ["fingerprint of quiet, partition 1, offset 20", "fingerprint of quiet, partition 2, offset 29"];
        cluster.upgrade(reading("quiet", &resumed), &drops).await.unwrap();
        cluster.simulation().sleep(UPGRADE_TIME).await;
        assert_eq!(distinct(&resumed), [(0, 110), (1, -1), (2, 130)]);
    });
}

#[test]
fn a_dropped_fingerprint_is_dropped_once() {
    weir_testing::run(reading("quiet", &Resumed::default()), async move |cluster| {
        cluster.commit().await;
        let resumed = Resumed::default();
        cluster.upgrade(reading("quiet", &resumed), &["fingerprint of quiet, partition 1, offset 20"]).await.unwrap();
        cluster.simulation().sleep(UPGRADE_TIME).await;
        resumed.take();
        cluster.machines()[0].cut_power();
        cluster.simulation().sleep(UPGRADE_TIME).await;
        assert_eq!(distinct(&resumed), FINGERPRINTS);
    });
}

#[test]
fn an_exported_savepoint_keeps_its_fingerprints() {
    let (origin, resumed) = (Rc::new(RefCell::new(None)), Resumed::default());
    let (slot, job) = (origin.clone(), Job::new(reading("quiet", &resumed)));
    weir_testing::run(reading("quiet", &Resumed::default()), async move |cluster| {
        cluster.commit().await;
        cluster.take_savepoint("moving").await.unwrap();
        slot.replace(Some(Export::open(&cluster.tool(), &job, "moving").await.unwrap().origin()));
    });
    let settings = Settings { awaits_import: true, ..Settings::default() };
    weir_testing::run_with(settings, reading("quiet", &resumed), async move |cluster| {
        let (origin, job) = (origin.take().unwrap(), Job::new(reading("quiet", &resumed)));
        let fill = async |import: &Import| import.carry_on_from(&origin, Default::default()).await;
        let (share, _holds) = build_share(&cluster.tool(), &job, (0, 1), |_| (), fill).await.unwrap();
        publish(&cluster.tool(), [share]).await.unwrap();
        cluster.commit().await;
        assert_eq!(distinct(&resumed), FINGERPRINTS);
    });
}

#[async_trait(?Send)]
impl Partitions for Quiet {
    async fn start(&self) -> anyhow::Result<BTreeMap<u32, i64>> {
        Ok([(0, 10), (1, 20), (2, 30)].into())
    }

    async fn release(&self, _offsets: &BTreeMap<u32, i64>) -> anyhow::Result<()> {
        Ok(())
    }

    async fn identity(&self) -> anyhow::Result<Option<String>> {
        Ok(Some("quiet".to_owned()))
    }
}

impl Source for Quiet {
    type Record = ();
    type Reader = QuietReader;

    fn resume_after(&self, fingerprints: BTreeMap<u32, String>) {
        self.1.replace(fingerprints);
    }

    fn open(&self, offsets: BTreeMap<u32, i64>) -> QuietReader {
        let fingerprints = self.1.take();
        let number = |partition| fingerprints.get(partition).map_or(-1, |text| text.parse().unwrap());
        self.0.borrow_mut().extend(offsets.keys().map(|partition| (*partition, number(partition))));
        QuietReader(offsets)
    }
}

impl Reader<()> for QuietReader {
    fn poll_read(&mut self, _task: &mut Context<'_>, _records: &mut Vec<()>) -> Poll<anyhow::Result<()>> {
        Poll::Pending
    }

    fn offsets(&self, _unused: usize) -> BTreeMap<u32, i64> {
        self.0.clone()
    }

    fn fingerprint(&self, _partition: u32, offset: i64) -> Option<String> {
        Some((100 + offset).to_string())
    }

    fn backlog(&self) -> Option<u64> {
        Some(0)
    }
}
