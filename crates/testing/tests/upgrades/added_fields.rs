//! A program whose state has gained fields takes over: by an upgrade, and from a savepoint.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use weir::import::Import;
use weir::{
    Archive, Current, Data, HeapSize, Interrupt, Job, Opaque, Operator, OrderedMap, Output, Pipeline, Settings,
    Spilling, State,
};
use weir_engine::import::{build_share, publish};
use weir_engine::stored::{Entry, Export, Origin};
use weir_simulator::check_seeds;
use weir_testing::{TestCluster, run, run_with};

use crate::upgrades::hidden::Iban;
use crate::upgrades::job::{NUMBERS, consent, expect_rounds, send_round, settle, with};
use crate::upgrades::refusals::refuse;
use crate::upgrades::{pause, strike};

/// What one version of the job keeps after so many records of a key.
trait Tab: Data + HeapSize + Default {
    /// Checks that it stands for `count` records, and adds one.
    fn next(self, count: i64) -> Self;
}

#[derive(Default, Data)]
struct Line {
    cents: i64,
}

#[derive(Default, Data)]
struct Plain {
    lines: BTreeMap<i64, Line>,
    note: String,
}

#[derive(Data)]
#[weir(rename = "Line")]
struct TaxedLine {
    #[weir(default = "untaxed")]
    tax: i64,
    cents: i64,
}

fn untaxed() -> i64 {
    -1
}

#[derive(Default, Data)]
#[weir(rename = "Plain")]
struct Taxed {
    lines: BTreeMap<i64, TaxedLine>,
    /// How many of the lines have a tax. Those are the last.
    #[weir(default)]
    taxed: i64,
    note: String,
}

const NOTE: &str = "a line of some length. ";

impl Tab for Plain {
    fn next(mut self, count: i64) -> Plain {
        assert!(self.lines.values().map(|line| line.cents).eq(0..count) && self.note == NOTE.repeat(count as usize));
        self.lines.insert(count, Line { cents: count });
        Plain { note: self.note + NOTE, ..self }
    }
}

impl Tab for Taxed {
    fn next(mut self, count: i64) -> Taxed {
        let expected =
            (0..count).map(|cents| (cents, if cents < count - self.taxed { untaxed() } else { 100 + cents }));
        assert!(self.lines.values().map(|line| (line.cents, line.tax)).eq(expected));
        assert_eq!(self.note, NOTE.repeat(count as usize));
        self.lines.insert(count, TaxedLine { tax: 100 + count, cents: count });
        Taxed { taxed: self.taxed + 1, note: self.note + NOTE, ..self }
    }
}

/// Beside a part whose shape is hidden, each value has a seal.
#[derive(Default, Data)]
struct Sealed<T>(T, Opaque<(Iban, u8)>);

impl<T: Tab> Tab for Sealed<T> {
    fn next(self, count: i64) -> Self {
        Sealed(self.0.next(count), self.1)
    }
}

macro_rules! heap_sizes {
    ($($type:ty),*) => {$(
        impl HeapSize for $type {
            fn heap_bytes(&self) -> usize {
                self.note.len()
            }
        }
    )*};
}

heap_sizes!(Plain, Taxed);

impl<T: HeapSize> HeapSize for Sealed<T> {
    fn heap_bytes(&self) -> usize {
        self.0.heap_bytes()
    }
}

/// Keeps a tab in each kind of state. The count shares its pages with the tables, and does not change.
struct Keep<T> {
    count: State<u64, i64>,
    table: State<u64, T>,
    spilling: Spilling<u64, T>,
    archive: Archive<u64, T>,
    map: OrderedMap<u64, String, T>,
}

const STATES: [&str; 4] = ["keep/archive", "keep/map", "keep/spilling", "keep/table"];

impl<T: Tab> Operator for Keep<T> {
    type Key = u64;
    type Input = i64;
    type Output = i64;

    fn process(&mut self, key: Current<u64>, &count: &i64, output: &mut Output<Self>) -> Result<(), Interrupt> {
        let (name, before) = ("tab".to_owned(), count - 1);
        let (archived, mapped) = (self.archive.get(key, 5)?, self.map.get(key, &name)?);
        for tab in [&mut *self.spilling.get_mut(key)?, &mut *self.table.get_mut(key)] {
            *tab = std::mem::take(tab).next(before);
        }
        assert_eq!(std::mem::replace(&mut *self.count.get_mut(key), count), before);
        self.archive.put(key, 5, &archived.unwrap_or_default().next(before));
        self.map.insert(key, &name, &mapped.unwrap_or_default().next(before));
        output.emit(key, count);
        Ok(())
    }
}

/// Each number stands for so many `keys`.
fn keeping<T: Tab>(keys: u64) -> impl Fn(&Pipeline) {
    with(move |pipeline, counts| {
        STATES.into_iter().for_each(|state| pipeline.declare_version(state, 0));
        let all = counts
            .into_stream()
            .flat_map(move |(number, count)| (0..keys).map(move |it| (number + it * NUMBERS, count)));
        let kept = all.key_by_unordered(|counted| counted).process("keep", |setup| Keep::<T> {
            count: setup.state("count"),
            table: setup.state("table"),
            spilling: setup.spilling_state("spilling"),
            archive: setup.archive("archive", None),
            map: setup.ordered_map("map"),
        });
        kept.into_stream().filter(|&(key, _)| key < NUMBERS).key_by_unordered(|counted| counted)
    })
}

/// Rounds that are committed one by one reach a key in their order.
async fn send_rounds(cluster: &TestCluster, rounds: usize) {
    for _ in 0..rounds {
        send_round(cluster).await;
        cluster.commit().await;
    }
}

/// How many taxed lines each state has for the key 3.
async fn taxed_lines(cluster: &TestCluster, savepoint: Option<&str>) -> Vec<i64> {
    let found = cluster.look_up("keep", "3", savepoint).await.unwrap().states;
    let tabs = found.iter().filter(|state| STATES.contains(&&*state.name)).map(|state| state.entries[0].value.get());
    let taxed = |tab: &str| tab.split_once("\"taxed\":").unwrap().1.split(',').next().unwrap().parse().unwrap();
    tabs.map(taxed).collect()
}

#[test]
fn an_upgrade_adds_fields_once_whatever_crashes() {
    check_seeds(0..24, async |simulation| {
        let cluster = &TestCluster::on(simulation, keeping::<Plain>(3)).await;
        send_rounds(cluster, 2).await;
        cluster.take_savepoint("before").await.unwrap();
        let fault = async {
            pause(cluster, 3000).await;
            strike(cluster).await;
        };
        futures::join!(cluster.upgrade(keeping::<Taxed>(3), &[]), fault).0.unwrap();
        settle(cluster).await;
        send_rounds(cluster, 1).await;
        cluster.crash_a_machine();
        cluster.upgrade(keeping::<Taxed>(3), &[]).await.unwrap();
        send_rounds(cluster, 2).await;
        expect_rounds(cluster, 5).await;
        assert_eq!([taxed_lines(cluster, Some("before")).await, taxed_lines(cluster, None).await], [[0; 4], [3; 4]]);
        refuse(cluster, keeping::<Plain>(3), "had (lines, taxed, note) and now has (lines, note)").await;
    });
}

#[test]
fn so_it_does_to_state_that_is_larger_than_memory_or_has_seals() {
    fn check<Old: Tab, New: Tab>(keys: u64) {
        let settings = Settings { workers: 2, memory_budget: 256 << 10, ..Settings::default() };
        run_with(settings, keeping::<Old>(keys), async move |cluster| {
            send_rounds(cluster, 3).await;
            cluster.upgrade(keeping::<New>(keys), &[]).await.unwrap();
            settle(cluster).await;
            cluster.crash_a_machine();
            send_rounds(cluster, 1).await;
            cluster.upgrade(keeping::<New>(keys), &[]).await.unwrap();
            send_rounds(cluster, 1).await;
            expect_rounds(cluster, 5).await;
            assert_eq!(taxed_lines(cluster, None).await, [2; 4]);
        });
    }
    check::<Plain, Taxed>(500);
    check::<Sealed<Plain>, Sealed<Taxed>>(3);
}

#[test]
fn every_worker_has_all_of_a_broadcast_table_that_has_gained_fields() {
    struct Check<T>(weir::Replica<u64, T>, fn(&T) -> usize);

    impl<T: Tab> Operator for Check<T> {
        type Key = u64;
        type Input = i64;
        type Output = i64;

        fn process(&mut self, key: Current<u64>, &count: &i64, output: &mut Output<Self>) -> Result<(), Interrupt> {
            assert!((0..NUMBERS).all(|number| self.0.get(&number).is_some_and(|tab| self.1(&tab) == 1)));
            output.emit(key, count);
            Ok(())
        }
    }

    fn job<T: Tab>(lines: fn(&T) -> usize) -> impl Fn(&Pipeline) {
        with(move |pipeline, counts| {
            let numbers = weir::log::read(pipeline, "tabs", super::job::number).key_by(|number| (number, ()));
            let tabs = numbers.broadcast("all tabs", |tab: &mut T, ()| *tab = T::default().next(0));
            counts.process("check", |setup| Check(setup.read(&tabs), lines))
        })
    }

    run(job(|tab: &Plain| tab.lines.len()), async |cluster| {
        cluster.send_all("tabs", (0..NUMBERS).map(|number| (number.to_string(), number.to_string()))).await;
        cluster.commit().await;
        cluster
            .upgrade(job(|tab: &Taxed| tab.lines.values().filter(|line| line.tax == -1).count()), &[])
            .await
            .unwrap();
        send_rounds(cluster, 1).await;
        cluster.crash_a_machine();
        send_rounds(cluster, 1).await;
        expect_rounds(cluster, 2).await;
    });
}

type Exported = (Origin, Vec<(String, Vec<u8>)>);

/// The savepoint `kept`, as the program with this `job` exports it.
async fn export(cluster: &TestCluster, job: Job) -> Exported {
    let (mut tool, mut entries) = (cluster.tool(), Vec::new());
    tool.settings.program.digest = Some("exporter".into());
    let export = Export::open(&tool, &job, "kept").await.unwrap();
    for state in export.states() {
        let keep = |entry: Entry<'_>| {
            entries.push((state.to_owned(), postcard::to_stdvec(&entry)?));
            Ok(())
        };
        export.for_each(state, keep).await.unwrap();
    }
    (export.origin(), entries)
}

#[test]
fn an_older_savepoint_gains_the_fields_in_its_export_or_in_its_import() {
    fn check<Old: Tab, New: Tab>() {
        let exports = Rc::new(RefCell::new(Vec::new()));
        let slot = exports.clone();
        run(keeping::<Old>(3), async move |cluster| {
            send_rounds(cluster, 2).await;
            cluster.take_savepoint("kept").await.unwrap();
            slot.replace(vec![
                export(cluster, Job::new(keeping::<Old>(3))).await,
                export(cluster, Job::new(keeping::<New>(3))).await,
            ]);
        });
        for (origin, entries) in exports.take() {
            run_with(
                Settings { awaits_import: true, ..Settings::default() },
                keeping::<New>(3),
                async move |cluster| {
                    let (mut tool, job) = (cluster.tool(), Job::new(keeping::<New>(3)));
                    let fill = async |import: &Import| {
                        import.carry_on_from(&origin, consent(true)).await?;
                        entries.iter().try_for_each(|(state, entry)| import.load(state, postcard::from_bytes(entry)?))
                    };
                    tool.settings.program.digest = Some("importer".into());
                    let (share, _holds) = build_share(&tool, &job, (0, 1), |_| (), fill).await.unwrap();
                    publish(&cluster.tool(), [share]).await.unwrap();
                    send_rounds(cluster, 1).await;
                    assert_eq!(cluster.rows("counts").await.len() as u64, NUMBERS);
                    assert_eq!(taxed_lines(cluster, None).await, [1; 4]);
                },
            );
        }
    }
    check::<Plain, Taxed>();
    check::<Sealed<Plain>, Sealed<Taxed>>();
}
