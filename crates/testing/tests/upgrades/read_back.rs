//! Types whose flaws show only in real values, in columns, or in the order of their parts.

use std::collections::HashMap;

use serde::ser::SerializeStruct;
use serde::{Deserialize, Serialize, Serializer};
use weir::{Data, Key, Opaque, Pipeline, Token, Tokenizer};
use weir_testing::run;

use crate::upgrades::job::{expect_rounds, send_round, settle, with};
use crate::upgrades::types::{in_archive, in_exchange, in_state};

fn check_survives_a_crash(job: impl Fn(&Pipeline) + 'static) {
    run(job, async |cluster| {
        send_round(cluster).await;
        cluster.commit().await;
        cluster.crash_a_machine();
        send_round(cluster).await;
        expect_rounds(cluster, 2).await;
    });
}

/// The job must stop with all of `words`, and commit no row. Another program then carries on.
fn check_stops(job: impl Fn(&Pipeline) + 'static, words: [&'static str; 2]) {
    run(job, async move |cluster| {
        cluster.expect_failures();
        cluster.commit().await;
        send_round(cluster).await;
        settle(cluster).await;
        let recoveries = cluster.report().await.unwrap().recoveries;
        let cause = recoveries.back().map_or("the job went on", |recovery| &recovery.cause);
        assert!(words.iter().all(|word| cause.contains(word)), "{cause}");
        cluster.upgrade(super::job::version(1), &[weir_engine::stored::Changes::ANY_PART]).await.unwrap();
        assert!(expect_rounds(cluster, 1).await.concat().iter().all(|&program| program == 1));
    });
}

fn check_stops_everywhere<V: Data + Default>(words: [&'static str; 2]) {
    check_stops(in_state::<V>(), words);
    check_stops(in_archive::<V>(), words);
    check_stops(in_exchange::<V>(), words);
}

#[derive(Data)]
struct Account {
    #[serde(serialize_with = "in_one_piece")]
    receipt: Vec<u8>,
    cents: i64,
}

pub fn in_one_piece<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl Default for Account {
    fn default() -> Account {
        Account { receipt: b"paid".into(), cents: 5 }
    }
}

#[test]
fn bytes_that_are_read_as_a_list_come_back_from_a_checkpoint() {
    check_survives_a_crash(in_state::<Account>());
}

#[derive(Data)]
struct Chain<const LINKS: usize> {
    prices: [i64; 24],
    earlier: Option<Box<Chain<LINKS>>>,
}

impl<const LINKS: usize> Default for Chain<LINKS> {
    fn default() -> Self {
        let link = |earlier| Chain { prices: [1; 24], earlier };
        (0..LINKS).fold(link(None), |earlier, _| link(Some(Box::new(earlier))))
    }
}

impl<const LINKS: usize> Drop for Chain<LINKS> {
    fn drop(&mut self) {
        while let Some(mut earlier) = self.earlier.take() {
            self.earlier = earlier.earlier.take();
        }
    }
}

#[test]
fn a_value_that_is_nested_too_deeply_is_kept_out_of_every_checkpoint() {
    let check = || {
        check_stops(in_state::<Chain<150_000>>(), ["Chain", "nested too deeply"]);
        check_survives_a_crash(in_state::<Chain<3000>>());
        check_survives_a_crash(in_exchange::<Chain<3000>>());
    };
    // With the stack that a worker has.
    std::thread::Builder::new().stack_size(8 << 20).spawn(check).unwrap().join().unwrap();
}

#[derive(Data)]
struct Customer {
    #[serde(serialize_with = "escaped")]
    name: String,
}

fn escaped<S: Serializer>(text: &str, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&text.replace('&', "&amp;"))
}

impl Default for Customer {
    fn default() -> Customer {
        Customer { name: "Smith & Sons".into() }
    }
}

/// It owns no memory, and so takes the quickest way into columns.
#[derive(Data)]
struct Energy {
    #[serde(serialize_with = "in_thousands_if_large")]
    wh: u64,
}

fn in_thousands_if_large<S: Serializer>(&wh: &u64, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_u64(if wh >= 1000 { wh / 1000 } else { wh })
}

impl Default for Energy {
    fn default() -> Energy {
        Energy { wh: 5_000_000 }
    }
}

#[derive(Data)]
struct History {
    #[serde(serialize_with = "newest_first")]
    amounts: Vec<u64>,
}

fn newest_first<S: Serializer>(amounts: &[u64], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(amounts.iter().rev())
}

impl Default for History {
    fn default() -> History {
        History { amounts: vec![1, 2] }
    }
}

#[test]
fn a_value_that_only_writing_changes_is_neither_saved_nor_sent() {
    check_stops_everywhere::<Customer>(["Customer", "does not come back"]);
    check_stops_everywhere::<Energy>(["Energy", "does not come back"]);
    check_stops_everywhere::<History>(["History", "does not come back"]);
}

#[derive(PartialEq, Deserialize, Data)]
#[weir(opaque)]
struct Transfer {
    payer: i64,
    payee: i64,
}

impl Default for Transfer {
    fn default() -> Transfer {
        Transfer { payer: 1, payee: 2 }
    }
}

impl Serialize for Transfer {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut fields = serializer.serialize_struct("Transfer", 2)?;
        fields.serialize_field("payee", &self.payee)?;
        fields.serialize_field("payer", &self.payer)?;
        fields.end()
    }
}

#[test]
fn so_is_one_whose_fields_are_written_in_another_order() {
    #[derive(Data)]
    struct Transfers(HashMap<u8, Transfer>);

    impl Default for Transfers {
        fn default() -> Transfers {
            Transfers([(0, Transfer::default())].into())
        }
    }

    check_stops_everywhere::<Transfer>(["Transfer", "does not come back"]);
    check_stops_everywhere::<Transfers>(["Transfer", "does not come back"]);
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Data)]
struct Tenant {
    id: u64,
    #[weir(cache)]
    region: u64,
}

impl Key for Tenant {
    fn token(&self, tokenizer: &Tokenizer) -> Token {
        self.id.token(tokenizer)
    }
}

#[test]
fn a_key_that_would_arrive_without_its_cache_is_not_sent() {
    let job = with(|_, counts| {
        let moved = counts.into_stream().key_by_unordered(|counted| (Tenant { id: 0, region: 1 }, counted));
        moved.into_stream().key_by_unordered(|(_, counted)| counted)
    });
    check_stops(job, ["Tenant", "does not come back"]);
}

/// It refuses every text that is made up.
#[derive(PartialEq, Serialize, Deserialize, Data)]
#[serde(try_from = "String")]
struct Sku(String);

impl TryFrom<String> for Sku {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Sku, &'static str> {
        text.starts_with("SKU-").then_some(Sku(text)).ok_or("no SKU")
    }
}

impl Default for Sku {
    fn default() -> Sku {
        Sku("SKU-7".into())
    }
}

#[test]
fn rounding_beside_a_checked_id_stops_the_job_at_its_first_value() {
    #[derive(Data)]
    struct Sale {
        sku: Sku,
        #[serde(serialize_with = "rounded")]
        euros: f64,
    }
    impl Default for Sale {
        fn default() -> Sale {
            Sale { sku: Sku::default(), euros: 0.5 }
        }
    }
    fn rounded<S: Serializer>(euros: &f64, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_f64(euros.round())
    }
    check_stops_everywhere::<Sale>(["Sale", "Round and tidy values when they are made"]);
}

#[test]
fn so_does_a_field_that_foreign_code_skips_once_it_holds_anything() {
    #[derive(PartialEq, Serialize, Deserialize)]
    #[serde(transparent)]
    struct Cached<const SUM: i64> {
        all: Vec<i64>,
        #[serde(skip)]
        sum: i64,
    }
    impl<const SUM: i64> Default for Cached<SUM> {
        fn default() -> Self {
            Cached { all: vec![SUM], sum: SUM }
        }
    }
    check_stops_everywhere::<Opaque<(Sku, Cached<7>)>>(["Cached", "does not come back"]);
    check_survives_a_crash(in_state::<Opaque<(Sku, Cached<0>)>>());
}
