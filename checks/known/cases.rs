//! Small jobs, chosen by the variable CASE.
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::{BTreeMap, HashMap};
use weir::ledger::ColumnType::BigInt;
use weir::ledger::{Cells, Ledger, Row, TableSchema};
use weir::topics::{Message, Topics};
use weir::*;

#[derive(Clone, Serialize, Deserialize)]
struct Event { key: i64, n: i64 }

/// "Keep JSON as text", as Weir's own refusal advises.
mod json_text {
    use serde::{de::*, ser::Error as _, *};
    pub fn serialize<T: Serialize, S: Serializer>(it: &T, to: S) -> Result<S::Ok, S::Error> {
        serde_json::to_string(it).map_err(S::Error::custom)?.serialize(to)
    }
    pub fn deserialize<'a, T: DeserializeOwned, D: Deserializer<'a>>(from: D) -> Result<T, D::Error> {
        serde_json::from_str(&String::deserialize(from)?).map_err(D::Error::custom)
    }
}
#[derive(Clone, Default, Serialize, Deserialize)]
struct Usage { #[serde(with = "json_text")] by_product: HashMap<String, i64> }
#[derive(Clone, Default, Serialize, Deserialize)]
struct SortedUsage { #[serde(with = "json_text")] by_product: BTreeMap<String, i64> }

fn newest_first<S: Serializer>(list: &[i64], to: S) -> Result<S::Ok, S::Error> { to.collect_seq(list.iter().rev()) }
#[derive(Clone, Default, Serialize, Deserialize)]
struct Recent<More> { #[serde(serialize_with = "newest_first")] readings: Vec<i64>, more: More }
fn recent<More: Data + Default>(pipeline: &Pipeline, events: Keyed<i64, i64>) {
    typed::fold(pipeline, events, |it: &mut Recent<More>, n| {
        let used = n - it.readings.last().unwrap_or(&0);
        it.readings.push(*n);
        (used, format!("{:?}", it.readings))
    })
}

fn three_letters<S: Serializer>(code: &str, to: S) -> Result<S::Ok, S::Error> {
    if code.len() == 3 || !is_second_version() { to.serialize_str(code) } else { Err(serde::ser::Error::custom("no currency")) }
}
#[derive(Clone, Default, Serialize, Deserialize)]
struct Money { cents: i64, #[serde(serialize_with = "three_letters")] currency: String }

struct Sum(State<i64, i64>);
impl Sum {
    fn new(setup: &mut Setup<Sum>, restates: bool) -> Sum {
        let sums = setup.state("sums");
        if restates { sums.restate(setup, |key, sum, output| output.emit(key, *sum)); }
        Sum(sums)
    }
}
impl Operator for Sum {
    type Key = i64; type Input = i64; type Output = i64;
    fn process(&mut self, key: Current<i64>, more: &i64, output: &mut Output<Self>) -> Result<(), Interrupt> {
        let mut sum = self.0.get_mut(key);
        *sum += more;
        output.emit(key, *sum);
        Ok(())
    }
}
struct Total<const N: usize>((i64, i64));
impl<const N: usize> Row for Total<N> {
    fn schema() -> TableSchema {
        let table = TableSchema::new(["balances", "fees", "charged"][N]);
        if N == 2 { table.column("account", BigInt) } else { table.key("account", BigInt) }.column("cents", BigInt)
    }
    fn write(&self, cells: &mut Cells<'_>) { cells.integer(self.0.0).integer(self.0.1); }
}
/// The job of T18, with or without its table of balances.
fn overdrafts(pipeline: &Pipeline, events: Keyed<i64, i64>, has_table: bool) {
    let (ledger, topics) = (Ledger::new(pipeline), Topics::new(pipeline));
    let mut balances = events.process("accounts", |setup| Sum::new(setup, true)).into_stream();
    if has_table {
        let copy;
        (balances, copy) = balances.tee();
        copy.map(Total::<0>).write_to(ledger.table());
    }
    let (fees, notices) = balances.flat_map(|(account, cents)| (cents < 0).then_some((account, 500))).tee();
    let (notices, charged) = notices.tee();
    charged.map(Total::<2>).write_to(ledger.table());
    notices.write_to(topics.topic("charges", |it: &(i64, i64)| Message::json(it.0, &it.1)));
    fees.key_by_unordered(|it| it).process("fees", |setup| Sum::new(setup, true)).into_stream().map(Total::<1>).write_to(ledger.table());
}

/// Has no state. Passes balances on, and emits a fee on the side for each that is overdrawn.
struct Watch(Emitter<(i64, i64)>);
impl Operator for Watch {
    type Key = i64; type Input = i64; type Output = i64;
    fn process(&mut self, key: Current<i64>, cents: &i64, output: &mut Output<Self>) -> Result<(), Interrupt> {
        if *cents < 0 { self.0.emit((*key, 500)); }
        output.emit(key, *cents);
        Ok(())
    }
}
fn overdrafts_on_the_side(pipeline: &Pipeline, events: Keyed<i64, i64>) {
    let (ledger, topics, fees) = (Ledger::new(pipeline), Topics::new(pipeline), pipeline.side_output());
    let balances = events.process("accounts", |setup| Sum::new(setup, true)).process("watch", |setup| Watch(setup.emitter(&fees)));
    balances.into_stream().map(Total::<0>).write_to(ledger.table());
    let (fees, notices) = fees.into_stream().tee();
    notices.write_to(topics.topic("charges", |it: &(i64, i64)| Message::json(it.0, &it.1)));
    fees.key_by_unordered(|it| it).process("fees", |setup| Sum::new(setup, true)).into_stream().map(Total::<1>).write_to(ledger.table());
}

/// A UUID as text, in either case. If it `IS_CHECKED`, nothing else is read.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
struct Id<const IS_CHECKED: bool>(String);
impl<const C: bool> TryFrom<String> for Id<C> {
    type Error = &'static str;
    fn try_from(text: String) -> Result<Self, &'static str> { if C && uuid::Uuid::parse_str(&text).is_err() { Err("no UUID") } else { Ok(Id(text)) } }
}
impl<const C: bool> From<Id<C>> for String { fn from(id: Id<C>) -> String { id.0 } }
impl<const C: bool> Ord for Id<C> { fn cmp(&self, other: &Self) -> std::cmp::Ordering { self.0.to_lowercase().cmp(&other.0.to_lowercase()) } }
impl<const C: bool> PartialOrd for Id<C> { fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> { Some(self.cmp(other)) } }
impl<const C: bool> PartialEq for Id<C> { fn eq(&self, other: &Self) -> bool { self.cmp(other).is_eq() } }
impl<const C: bool> Eq for Id<C> {}
impl<const C: bool> std::hash::Hash for Id<C> { fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) { self.0.to_lowercase().hash(hasher) } }
impl<const C: bool> Key for Id<C> { fn token(&self, tokenizer: &Tokenizer) -> Token { self.0.to_lowercase().token(tokenizer) } }
#[derive(Deserialize)]
struct Payment<const C: bool> { key: i64, id: Id<C> }
fn once<const C: bool>(pipeline: &Pipeline) {
    let payments = typed::events(pipeline).key_by(|it: Payment<C>| (it.key, it.id)).dedup_by(|id| Some(id.clone()), std::time::Duration::from_secs(86_400));
    typed::fold(pipeline, payments, |count: &mut i64, _| { *count += 1; (*count, String::new()) })
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(try_from = "String")]
struct Iban(String);
impl TryFrom<String> for Iban {
    type Error = &'static str;
    fn try_from(text: String) -> Result<Iban, &'static str> { if text.starts_with("DE89") { Ok(Iban(text)) } else { Err("no IBAN") } }
}
macro_rules! contracts { ($name:ident: $($variant:ident),*) => {
    fn $name(pipeline: &Pipeline, events: Keyed<i64, i64>) {
        #[derive(Clone, Debug, Serialize, Deserialize)]
        enum Tariff { $($variant),* }
        typed::fold(pipeline, events, |it: &mut Option<(Iban, Tariff)>, _| (0, format!("{:?}", it.get_or_insert((Iban("DE891".into()), Tariff::Day)).1)))
    }
} }
contracts!(contracts: Day, Night);
contracts!(changed_contracts: Free, Day, Night);

/// So that one build gives two programs, a script appends `!` to a copy.
fn is_second_version() -> bool {
    let (file, mut last) = (std::fs::File::open(std::env::current_exe().unwrap()).unwrap(), [0]);
    std::os::unix::fs::FileExt::read_at(&file, &mut last, file.metadata().unwrap().len() - 1).unwrap();
    last == *b"!"
}

fn main() -> std::process::ExitCode {
    weir::main(|pipeline| {
        let case = std::env::var("CASE").unwrap();
        match &*case {
            "checked-id" => return once::<true>(pipeline),
            "unchecked-id" => return once::<false>(pipeline),
            _ => {}
        }
        let events = typed::events(pipeline).key_by(|it: Event| (it.key, it.n));
        if !case.starts_with("overdrafts") { pipeline.declare_version("fold/values", 0); }
        match &*case {
            "hash-map" => typed::fold(pipeline, events, |it: &mut Usage, n| {
                *it.by_product.entry(format!("product {}", n % 5)).or_default() += 1;
                (it.by_product.values().sum(), String::new())
            }),
            "sorted-map" => typed::fold(pipeline, events, |it: &mut SortedUsage, n| {
                *it.by_product.entry(format!("product {}", n % 5)).or_default() += 1;
                (it.by_product.values().sum(), String::new())
            }),
            "list-and-map" => recent::<BTreeMap<String, i64>>(pipeline, events),
            "list-alone" => recent::<i64>(pipeline, events),
            "money" => typed::fold(pipeline, events, |it: &mut Money, n| {
                (it.cents, it.currency) = (it.cents + n, "EUR".into());
                (it.cents, it.currency.clone())
            }),
            "overdrafts" => overdrafts(pipeline, events, false),
            "overdrafts-and-balances" => overdrafts(pipeline, events, true),
            "overdrafts-on-the-side" => overdrafts_on_the_side(pipeline, events),
            "contracts" if is_second_version() => changed_contracts(pipeline, events),
            "contracts" => contracts(pipeline, events),
            _ => panic!("no such CASE"),
        }
    })
}
