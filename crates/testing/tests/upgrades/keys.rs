//! Keys of a job's own type, whose code meets made-up values.

use std::marker::PhantomData;

use weir::{Archive, Current, Data, Interrupt, Key, Operator, Output, Pipeline, State};
use weir_catalog::{Token, Tokenizer};
use weir_testing::{TestCluster, run};

use crate::upgrades::job::{expect_rounds, send_round, settle, with};
use crate::upgrades::refusals::refuse;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Data)]
struct Meter<const PLACEMENT: u8> {
    account: u64,
    number: u64,
    serial: String,
}

const BY_ACCOUNT: u8 = 0;
const BY_NUMBER: u8 = 1;
const BY_TEN_ACCOUNTS: u8 = 2;
const BY_HUNDRED_ACCOUNTS: u8 = 3;
const BY_MAKER: u8 = 4;
const BY_ACCOUNT_BUT_FOR_ACME: u8 = 5;
const BY_ACCOUNT_BUT_FOR_ONE: u8 = 6;

impl<const PLACEMENT: u8> Key for Meter<PLACEMENT> {
    fn token(&self, tokenizer: &Tokenizer) -> Token {
        match PLACEMENT {
            BY_ACCOUNT_BUT_FOR_ACME if self.serial.starts_with("acme") => tokenizer.integer(self.number),
            BY_ACCOUNT_BUT_FOR_ONE if self.serial == "acme/7/500" => tokenizer.integer(self.number),
            BY_ACCOUNT | BY_ACCOUNT_BUT_FOR_ACME | BY_ACCOUNT_BUT_FOR_ONE => tokenizer.integer(self.account),
            BY_NUMBER => tokenizer.integer(self.number),
            BY_TEN_ACCOUNTS => tokenizer.integer(self.account / 10),
            BY_HUNDRED_ACCOUNTS => tokenizer.integer(self.account / 100),
            _ => tokenizer.bytes(self.serial.split_once('/').expect("a serial names its maker").0.as_bytes()),
        }
    }
}

struct Seen<K>(State<K, u64>, PhantomData<K>);

impl<K: Key> Operator for Seen<K> {
    type Key = K;
    type Input = (u64, i64);
    type Output = (u64, i64);

    fn process(&mut self, key: Current<K>, input: &(u64, i64), output: &mut Output<Self>) -> Result<(), Interrupt> {
        *self.0.get_mut(key) += 1;
        output.emit(key, *input);
        Ok(())
    }
}

fn placed<const PLACEMENT: u8>(version: Option<u32>) -> impl Fn(&Pipeline) {
    with(move |pipeline, counts| {
        version.inspect(|&version| pipeline.declare_version("meters/seen", version));
        let meter = |number| Meter::<PLACEMENT> { account: 70 * number, number, serial: format!("acme/{number}") };
        (counts.into_stream().key_by_unordered(move |counted| (meter(counted.0), counted)))
            .process("meters", |setup| Seen(setup.state("seen"), PhantomData))
            .into_stream()
            .key_by_unordered(|(_, counted)| counted)
    })
}

#[test]
fn a_key_cannot_be_placed_by_another_field() {
    run(placed::<BY_ACCOUNT>(None), async |cluster| {
        cluster.commit().await;
        refuse(cluster, placed::<BY_NUMBER>(None), "`Key::token` has changed").await;
        cluster.upgrade(placed::<BY_ACCOUNT>(None), &[]).await.unwrap();
    });
}

#[test]
fn a_key_cannot_be_placed_by_other_digits() {
    run(placed::<BY_TEN_ACCOUNTS>(None), async |cluster| {
        cluster.commit().await;
        refuse(cluster, placed::<BY_HUNDRED_ACCOUNTS>(None), "`Key::token` has changed").await;
    });
}

#[test]
fn a_job_runs_although_its_key_panics_on_made_up_values() {
    run(placed::<BY_MAKER>(None), async |cluster| {
        send_round(cluster).await;
        expect_rounds(cluster, 1).await;
        refuse(cluster, placed::<BY_MAKER>(None), "Weir cannot tell whether it has changed").await;
        cluster.upgrade(placed::<BY_MAKER>(Some(0)), &[]).await.unwrap();
    });
}

#[test]
fn a_change_of_place_that_only_real_keys_show_stops_the_job_until_the_old_program_is_back() {
    run(placed::<BY_ACCOUNT>(None), async |cluster| {
        cluster.expect_failures();
        send_round(cluster).await;
        cluster.commit().await;
        cluster.upgrade(placed::<BY_ACCOUNT_BUT_FOR_ACME>(None), &[]).await.unwrap();
        settle(cluster).await;
        let problem = cluster.report().await.unwrap().problem.unwrap_or_default();
        assert!(problem.contains("`Key::token` has changed"), "{problem}");
        cluster.upgrade(placed::<BY_ACCOUNT>(None), &[]).await.unwrap();
        send_round(cluster).await;
        expect_rounds(cluster, 2).await;
    });
}

/// Keeps its keys in an archive alone.
struct Archived<K>(Archive<K, u64>);

impl<K: Key> Operator for Archived<K> {
    type Key = K;
    type Input = ();
    type Output = ();

    fn process(&mut self, key: Current<K>, (): &(), _: &mut Output<Self>) -> Result<(), Interrupt> {
        self.0.put(key, 0, &1);
        Ok(())
    }
}

fn archiving<const PLACEMENT: u8>() -> impl Fn(&Pipeline) {
    with(|_, counts| {
        let (counts, copies) = counts.into_stream().tee();
        let meter = |number, part| Meter::<PLACEMENT> { account: 70, number, serial: format!("acme/{number}/{part}") };
        let meters = copies.flat_map(move |(number, _)| (0..1000).map(move |part| meter(number, part)));
        drop(
            meters
                .key_by_unordered(|meter| (meter, ()))
                .process("meters", |setup| Archived(setup.archive("seen", None))),
        );
        counts.key_by_unordered(|counted| counted)
    })
}

async fn expect_archived_keys_to_stop<const PLACEMENT: u8>(cluster: &TestCluster) {
    cluster.expect_failures();
    send_round(cluster).await;
    cluster.commit().await;
    cluster.upgrade(archiving::<PLACEMENT>(), &[]).await.unwrap();
    settle(cluster).await;
    let problem = cluster.report().await.unwrap().problem.unwrap_or_default();
    assert!(problem.contains("`Key::token` has changed"), "archived keys moved unnoticed: {problem}");
    cluster.upgrade(archiving::<BY_ACCOUNT>(), &[]).await.unwrap();
    send_round(cluster).await;
    expect_rounds(cluster, 2).await;
}

#[test]
fn so_does_one_that_only_archived_keys_show() {
    run(archiving::<BY_ACCOUNT>(), expect_archived_keys_to_stop::<BY_ACCOUNT_BUT_FOR_ACME>);
}

#[test]
fn so_does_one_that_only_one_archived_key_of_many_shows() {
    run(archiving::<BY_ACCOUNT>(), expect_archived_keys_to_stop::<BY_ACCOUNT_BUT_FOR_ONE>);
}
