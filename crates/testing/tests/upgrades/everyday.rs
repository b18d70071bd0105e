//! The types that people use, as records, keys and every kind of state, through crashes, an upgrade and an export.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};
use std::net::{IpAddr, SocketAddr, SocketAddrV6};
use std::rc::Rc;
use std::time::Duration;

use bigdecimal::BigDecimal;
use chrono::{DateTime, FixedOffset, NaiveDate, Utc};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use weir::import::Import;
use weir::{
    Archive, Current, Data, Hazard, Interrupt, Job, Key, Operator, OrderedMap, Output, Pipeline, Settings, State,
    Timers, Token, Tokenizer, Watermarks, Windows,
};
use weir_engine::import::{build_share, publish};
use weir_engine::stored::{Entry, Export, Origin};
use weir_simulator::simulate;
use weir_testing::{TestCluster, run};

use crate::event_time::{settings, write};
use crate::upgrades::job::consent;
use crate::upgrades::read_back::in_one_piece;

const KEYS: u64 = 7;
const STATES: [&str; 3] = ["keep/newest", "keep/archive", "keep/map"];

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Data)]
#[serde(try_from = "String", into = "String")]
struct Decimal(BigDecimal);

impl TryFrom<String> for Decimal {
    type Error = bigdecimal::ParseBigDecimalError;

    fn try_from(text: String) -> Result<Decimal, Self::Error> {
        text.parse().map(Decimal)
    }
}

impl From<Decimal> for String {
    fn from(decimal: Decimal) -> String {
        decimal.0.to_string()
    }
}

impl Key for Decimal {
    fn token(&self, tokenizer: &Tokenizer) -> Token {
        self.0.normalized().to_string().token(tokenizer)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Data)]
struct Instant(DateTime<FixedOffset>);

impl Key for Instant {
    fn token(&self, tokenizer: &Tokenizer) -> Token {
        self.0.timestamp().token(tokenizer)
    }
}

#[derive(Clone, Debug, PartialEq, Data)]
enum Formula {
    Usage,
    Fixed(Decimal),
    Sum(Box<Formula>, Box<Formula>),
    Until { day: NaiveDate, each: Vec<Formula> },
}

#[derive(Clone, Debug, PartialEq, Data)]
struct Everyday {
    number: u64,
    amount: Decimal,
    price: rust_decimal::Decimal,
    rates: Vec<Option<rust_decimal::Decimal>>,
    at: DateTime<Utc>,
    #[serde(with = "chrono::serde::ts_seconds_option")]
    seen: Option<DateTime<Utc>>,
    #[serde(with = "serde_bytes")]
    digest: [u8; 16],
    uuid: uuid::Uuid,
    #[serde(serialize_with = "in_one_piece")]
    receipt: Vec<u8>,
    payload: bytes::Bytes,
    by_day: BTreeMap<NaiveDate, Formula>,
    by_name: HashMap<String, HashSet<u32>>,
    #[serde(serialize_with = "as_pairs", deserialize_with = "from_pairs")]
    by_place: HashMap<(i8, char), f64>,
    recent: VecDeque<Result<i128, Duration>>,
    address: IpAddr,
    peers: Vec<SocketAddr>,
}

/// Without a part that reads itself by hand, a record travels as columns.
#[derive(Clone, Debug, PartialEq, Data)]
struct Derived {
    number: u64,
    by_name: HashMap<String, HashSet<u32>>,
    recent: VecDeque<Result<i128, Duration>>,
    receipt: Vec<u8>,
    peers: Vec<SocketAddr>,
}

fn as_pairs<S: Serializer>(map: &HashMap<(i8, char), f64>, serializer: S) -> Result<S::Ok, S::Error> {
    Vec::from_iter(map).serialize(serializer)
}

fn from_pairs<'de, D: Deserializer<'de>>(deserializer: D) -> Result<HashMap<(i8, char), f64>, D::Error> {
    Vec::deserialize(deserializer).map(HashMap::from_iter)
}

fn some<T, All: FromIterator<T>>(random: &mut StdRng, item: impl Fn(&mut StdRng) -> T) -> All {
    (0..random.random_range(0..6)).map(|_| item(random)).collect()
}

fn time(random: &mut StdRng) -> DateTime<Utc> {
    DateTime::from_timestamp(random.random::<u32>().into(), 0).unwrap()
}

fn decimal(random: &mut StdRng) -> Decimal {
    Decimal(BigDecimal::new(random.random::<i32>().into(), random.random_range(0..5)))
}

fn plain_decimal(random: &mut StdRng) -> rust_decimal::Decimal {
    rust_decimal::Decimal::new(random.random(), random.random_range(0..=28))
}

fn peer(random: &mut StdRng) -> SocketAddr {
    match random.random_range(0..4) {
        3 => (random.random::<[u8; 4]>(), random.random()).into(),
        scope => {
            SocketAddrV6::new(random.random::<u128>().into(), random.random(), random.random_range(0..2), scope).into()
        }
    }
}

fn formula(random: &mut StdRng) -> Formula {
    match random.random_range(0..8) {
        0 => Formula::Sum(formula(random).into(), formula(random).into()),
        1 => Formula::Until { day: time(random).date_naive(), each: some(random, formula) },
        2..5 => Formula::Fixed(decimal(random)),
        _ => Formula::Usage,
    }
}

fn everyday(number: u64) -> Everyday {
    let random = &mut StdRng::seed_from_u64(number);
    Everyday {
        number,
        amount: decimal(random),
        price: plain_decimal(random),
        rates: some(random, |random| random.random_bool(0.5).then(|| plain_decimal(random))),
        at: time(random) + Duration::from_nanos(random.random::<u32>().into()),
        seen: random.random_bool(0.5).then(|| time(random)),
        digest: random.random(),
        uuid: uuid::Uuid::from_u128(random.random()),
        receipt: some(random, Rng::random::<u8>),
        payload: some(random, Rng::random::<u8>),
        by_day: some(random, |random| (time(random).date_naive(), formula(random))),
        by_name: some(random, |random| (some(random, Rng::random::<char>), some(random, Rng::random::<u32>))),
        by_place: some(random, Rng::random::<((i8, char), f64)>),
        recent: some(random, |it| if it.random() { Ok(it.random()) } else { Err(Duration::from_nanos(it.random())) }),
        address: random.random::<[u8; 16]>().into(),
        peers: some(random, peer),
    }
}

fn derived(number: u64) -> Derived {
    let Everyday { by_name, recent, receipt, peers, .. } = everyday(number);
    Derived { number, by_name, recent, receipt, peers }
}

/// A record's number has its key, its round, and the seed.
fn round_of(number: u64) -> u64 {
    number / KEYS % 100
}

/// Each round has more zeros at the end.
fn key_of(number: u64) -> Decimal {
    format!("{}.5{}", number % KEYS, "0".repeat(round_of(number) as usize)).try_into().unwrap()
}

struct Keep {
    newest: State<Decimal, Option<(Everyday, Derived)>>,
    archive: Archive<Decimal, Everyday>,
    map: OrderedMap<Decimal, u64, Everyday>,
    timers: Timers<Decimal>,
}

impl Operator for Keep {
    type Key = Decimal;
    type Input = Everyday;
    type Output = String;

    fn process(&mut self, key: Current<Decimal>, value: &Everyday, output: &mut Output<Self>) -> Result<(), Interrupt> {
        let (number, round) = (value.number, round_of(value.number));
        assert_eq!(*value, everyday(number));
        let last = (round > 0).then(|| everyday(number - KEYS));
        assert_eq!(self.archive.get(key, round)?, last);
        assert_eq!(self.map.get(key, &round)?, last);
        assert_eq!(self.map.range(key, ..).all()?, Vec::from_iter(last.clone().map(|last| (round, last))));
        let before = self.newest.get_mut(key).replace((value.clone(), derived(number)));
        assert_eq!(before, last.map(|last| (last, derived(number - KEYS))));
        self.map.remove(key, &round);
        self.map.insert(key, &(round + 1), value);
        self.archive.put(key, round + 1, value);
        self.timers.set(key, 1);
        output.emit(key, format!("kept {number}"));
        Ok(())
    }

    fn on_timer(&mut self, key: Current<Decimal>, _: i64, output: &mut Output<Self>) -> anyhow::Result<()> {
        output.emit(key, format!("timer {}", key.0.normalized()));
        Ok(())
    }
}

/// A record is a time, and a number unless it only moves the watermark.
fn job(pipeline: &Pipeline) {
    let read = |topic| {
        let (numbers, rejected) = weir::log::read_timed(pipeline, topic, Watermarks::with_lateness(MINUTE), |record| {
            postcard::from_bytes::<(i64, Option<u64>)>(record.value.unwrap()).map_err(drop)
        });
        drop(rejected.map(|_| panic!("a record was rejected")));
        [Hazard::FutureTimestamps, Hazard::Reordering].into_iter().for_each(|it| pipeline.tolerate(topic, it));
        numbers.flat_map(|number| number)
    };
    let moved = read("kept").into_stream().key_by_unordered(|(_, number)| (number, derived(number))).into_stream();
    let keyed = moved.key_by_unordered(|(number, value)| {
        assert_eq!(value, derived(number));
        (key_of(number), everyday(number))
    });
    let kept = keyed.process("keep", |setup| Keep {
        newest: setup.state("newest"),
        archive: setup.archive("archive", None),
        map: setup.ordered_map("map"),
        timers: setup.timers(),
    });
    let split = |number| (key_of(number), vec![everyday(number)]);
    let windows = read("gathered").window("all", Windows::tumbling(MINUTE), split, |all, more| all.extend(more));
    let gathered = windows.into_stream().map(|(_, (key, _, all))| {
        all.iter().for_each(|value| assert_eq!(*value, everyday(value.number)));
        format!("window {} {}", key.0.normalized(), all.len())
    });
    write(pipeline, [kept.into_stream().map(|(_, line)| line), gathered]);
    STATES.into_iter().chain(MORE_STATES).for_each(|state| pipeline.declare_version(state, 0));
}

const MINUTE: Duration = Duration::from_secs(60);
const MORE_STATES: [&str; 2] = ["keep/timers", "all/windows of 60000 ms every 60000 ms"];

/// Sends a round, and gives the lines that it must lead to.
async fn send_round(cluster: &TestCluster, seed: u64, round: u64) -> Vec<String> {
    let numbers = (0..KEYS).map(|key| (seed * 100 + round) * KEYS + key);
    for topic in ["kept", "gathered"] {
        let record = |number: u64| (number.to_string(), postcard::to_stdvec(&(0i64, Some(number))).unwrap());
        cluster.send_all(topic, numbers.clone().map(record)).await;
    }
    cluster.commit().await;
    numbers.map(|number| format!("kept {number}")).collect()
}

async fn export(cluster: &TestCluster) -> (Origin, Vec<(String, Vec<u8>)>) {
    cluster.take_savepoint("kept").await.unwrap();
    let (export, mut entries) = (Export::open(&cluster.tool(), &Job::new(job), "kept").await.unwrap(), Vec::new());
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
fn everyday_types_come_back_equal_by_every_way_and_equal_keys_are_one() {
    for seed in 0..6 {
        let exported = Rc::new(RefCell::new(None));
        let slot = exported.clone();
        simulate(seed, async move |simulation| {
            let cluster = &TestCluster::on(simulation, job).await;
            for round in 0..5 {
                send_round(cluster, seed, round).await;
                match (seed + round) % 3 {
                    0 => cluster.crash_a_machine(),
                    1 => drop(cluster.upgrade(job, &[]).await.unwrap()),
                    _ => {}
                }
            }
            slot.replace(Some(export(cluster).await));
        });
        simulate(seed, async move |simulation| {
            let cluster = &TestCluster::on_with(simulation, Settings { awaits_import: true, ..settings() }, job).await;
            let (origin, entries) = exported.take().unwrap();
            let fill = async |import: &Import| {
                import.carry_on_from(&origin, consent(true)).await?;
                entries.iter().try_for_each(|(state, entry)| import.load(state, postcard::from_bytes(entry)?))
            };
            let (share, _holds) = build_share(&cluster.tool(), &Job::new(job), (0, 1), |_| (), fill).await.unwrap();
            publish(&cluster.tool(), [share]).await.unwrap();
            let mut expected = [send_round(cluster, seed, 5).await, send_round(cluster, seed, 6).await].concat();
            for topic in ["kept", "gathered"] {
                let tick = postcard::to_stdvec(&(600_000i64, None::<u64>)).unwrap();
                cluster.send_all(topic, (0..64).map(|key| (key.to_string(), &tick))).await;
            }
            expected.extend((0..KEYS).flat_map(|key| [format!("timer {key}.5"), format!("window {key}.5 7")]));
            cluster.commit().await;
            let mut lines = cluster.rows("lines").await;
            [&mut lines, &mut expected].into_iter().for_each(|lines| lines.sort());
            assert_eq!(lines, expected);
        });
    }
}

#[test]
fn an_id_in_another_time_zone_is_a_repeat() {
    let job = |pipeline: &Pipeline| {
        let text = |record: weir::log::Record<'_>| str::from_utf8(record.value.unwrap()).unwrap().to_owned();
        let once = (weir::log::read(pipeline, "times", text).key_by(|time| (0u8, time)))
            .dedup_by(|time| Some(Instant(time.parse().unwrap())), 1000 * MINUTE);
        write(pipeline, [once.into_stream().map(|(_, time)| time)]);
    };
    run(job, async |cluster| {
        let (first, other) = ("2027-01-09T08:00:00+01:00", "2027-01-09T08:00:00Z");
        cluster.send_all("times", [("", first), ("", "2027-01-09T07:00:00Z")]).await;
        cluster.commit().await;
        cluster.crash_a_machine();
        cluster.send_all("times", [("", "2027-01-09T09:00:00+02:00"), ("", other)]).await;
        assert_eq!(BTreeSet::from_iter(cluster.rows("lines").await), [first, other].map(String::from).into());
    });
}

/// Gives each account's balance.
struct Balance(State<String, rust_decimal::Decimal>);

impl Operator for Balance {
    type Key = String;
    type Input = rust_decimal::Decimal;
    type Output = String;

    fn process(&mut self, key: Current<String>, amount: &Self::Input, out: &mut Output<Self>) -> Result<(), Interrupt> {
        *self.0.get_mut(key) += amount;
        out.emit(key, format!("{} {}", *key, self.0.get_mut(key).normalize()));
        Ok(())
    }
}

#[test]
fn a_refund_of_zero_stops_no_job() {
    let job = |pipeline: &Pipeline| {
        let refund = |record: weir::log::Record<'_>| {
            let [account, amount] = [record.key, record.value].map(|it| str::from_utf8(it.unwrap()).unwrap());
            (account.to_owned(), -amount.parse::<rust_decimal::Decimal>().unwrap())
        };
        let refunds = weir::log::read(pipeline, "refunds", refund).key_by(|refund| refund);
        let balances = refunds.process("balance", |setup| Balance(setup.state("sum")));
        write(pipeline, [balances.into_stream().map(|(_, line)| line)]);
    };
    run(job, async |cluster| {
        for amount in ["0.00", "1.50"] {
            cluster.send_all("refunds", (0..KEYS).map(|account| (account.to_string(), amount))).await;
            cluster.commit().await;
            cluster.crash_a_machine();
        }
        let expected = (0..KEYS).flat_map(|account| ["0", "-1.5"].map(|sum| format!("{account} {sum}")));
        assert_eq!(BTreeSet::from_iter(cluster.rows("lines").await), expected.collect());
    });
}

#[test]
fn a_decimal_prints_alike_after_a_crash() {
    let refund = -rust_decimal::Decimal::new(0, 2);
    let mut saved = Vec::new();
    weir_state::encode(&refund, &mut saved);
    let read: rust_decimal::Decimal = weir_state::decode(&mut &saved[..]).unwrap();
    assert_eq!(read.to_string(), refund.to_string(), "the sign of a zero");
}

/// Writes each key's count to an archive as the epoch ends, without having read anything.
struct Blind(State<Decimal, u64>, Archive<Decimal, u64>);

impl Operator for Blind {
    type Key = Decimal;
    type Input = u64;
    type Output = String;

    fn process(&mut self, key: Current<Decimal>, number: &u64, _: &mut Output<Self>) -> Result<(), Interrupt> {
        *self.0.get_mut(key) = *number;
        Ok(())
    }

    fn end_epoch(&mut self, _: &mut Output<Self>) -> anyhow::Result<()> {
        self.0.for_each_changed(|key, number| self.1.put(key, 0, number));
        self.0.remove_changed_if(|_| true);
        Ok(())
    }
}

#[test]
fn a_put_that_follows_no_read_replaces_another_spellings_value_and_any_spelling_is_looked_up() {
    let job = |pipeline: &Pipeline| {
        let keyed = weir::log::read(pipeline, "numbers", super::job::number).key_by(|number| (key_of(number), number));
        let nothing = keyed.process("blind", |setup| Blind(setup.state("new"), setup.archive("newest", None)));
        write(pipeline, [nothing.into_stream().map(|(_, line)| line)]);
    };
    run(job, async |cluster| {
        for number in [1, 1 + KEYS, 1 + 2 * KEYS] {
            cluster.send("numbers", "", number.to_string()).await;
            cluster.commit().await;
            let found = cluster.look_up("blind/newest", "1.500000", None).await.unwrap().states.remove(0).entries;
            assert_eq!(Vec::from_iter(found.iter().map(|entry| entry.value.get())), [number.to_string()]);
            cluster.crash_a_machine();
        }
    });
}
