//! Changes behind a part that refuses made-up values.

use std::cell::Cell;
use std::collections::BTreeMap;

use chrono::{DateTime, NaiveDate, Utc};
use serde::{Deserialize, Serialize};
use weir::{Data, Opaque, Pipeline};
use weir_testing::run;

use crate::upgrades::job::{expect_rounds, send_round, settle, with};
use crate::upgrades::types::{
    archiving, check_import_is_refused, check_upgrade_goes_on, check_waits_for_the_old_program, refuse_everywhere,
    vouching,
};

#[derive(Default, PartialEq, Serialize, Deserialize, Data)]
enum Tariff {
    #[default]
    Night,
    Standard,
}

#[derive(Default, PartialEq, Serialize, Deserialize, Data)]
#[serde(rename = "Tariff")]
enum FreeFirst {
    Free,
    #[default]
    Night,
    Standard,
}

#[derive(Default, PartialEq, Serialize, Deserialize, Data)]
#[serde(rename = "Tariff")]
enum FreeLast {
    #[default]
    Night,
    Standard,
    Free,
}

#[derive(Default, Data)]
struct Contract<First, T> {
    first: First,
    tariff: T,
}

/// No made-up text is one.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Data)]
#[serde(try_from = "String")]
pub struct Iban(String);

impl Default for Iban {
    fn default() -> Iban {
        Iban("DE89370400440532013000".into())
    }
}

impl TryFrom<String> for Iban {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Iban, &'static str> {
        if text.starts_with("DE89") { Ok(Iban(text)) } else { Err("it is no IBAN") }
    }
}

/// An enum with numbers of its own, as `serde_repr` reads one.
#[derive(PartialEq, Serialize, Deserialize, Data)]
#[serde(try_from = "u16")]
struct Status(u16);

impl Default for Status {
    fn default() -> Status {
        Status(200)
    }
}

impl TryFrom<u16> for Status {
    type Error = &'static str;

    fn try_from(code: u16) -> Result<Status, &'static str> {
        if [200, 404].contains(&code) { Ok(Status(code)) } else { Err("it is unknown") }
    }
}

#[test]
fn a_change_behind_a_date_is_refused() {
    fn check<Old: Data + Default, Moved: Data + Default, Grown: Data + Default>() {
        run(vouching::<Old>(), async |cluster| {
            send_round(cluster).await;
            cluster.commit().await;
            let refusal = cluster.upgrade(vouching::<Moved>(), &[]).await.expect_err("the variants have moved");
            assert!(format!("{refusal:#}").contains("now has (Free, Night, Standard)"), "{refusal:#}");
            cluster.upgrade(vouching::<Grown>(), &[]).await.unwrap();
            send_round(cluster).await;
            expect_rounds(cluster, 2).await;
        });
    }
    type Dated<T> = Contract<DateTime<Utc>, (NaiveDate, Status, T)>;
    type Banked<T> = Contract<Iban, BTreeMap<Iban, Option<Contract<Iban, T>>>>;
    check::<Dated<Tariff>, Dated<FreeFirst>, Dated<FreeLast>>();
    check::<Banked<Tariff>, Banked<FreeFirst>, Banked<FreeLast>>();
}

#[test]
fn so_is_an_attribute_there_that_needs_names() {
    #[derive(Default, PartialEq, Serialize, Deserialize)]
    struct Visit {
        at: DateTime<Utc>,
        note: Note,
    }
    #[derive(Default, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Note {
        #[default]
        Nothing,
    }
    run(with(|_, counts| counts), async |cluster| {
        cluster.commit().await;
        refuse_everywhere::<Opaque<Visit>>(cluster, "Visit").await;
    });
}

#[test]
fn a_change_that_no_made_up_value_reaches_is_found_in_the_saved_ones() {
    type Old = Opaque<(Iban, Tariff)>;
    check_waits_for_the_old_program(vouching::<Old>, vouching::<Opaque<(Iban, FreeFirst)>>());
    check_waits_for_the_old_program(archiving::<Old>, archiving::<Opaque<(Iban, FreeFirst)>>());
    check_import_is_refused(vouching::<Old>, vouching::<Opaque<(Iban, FreeFirst)>>());
    check_import_is_refused(archiving::<Old>, archiving::<Opaque<(Iban, FreeFirst)>>());
    check_upgrade_goes_on(vouching::<Old>(), vouching::<Opaque<(Iban, FreeLast)>>());
    check_upgrade_goes_on(archiving::<Old>(), archiving::<Opaque<(Iban, FreeLast)>>());
}

#[test]
fn eight_bytes_that_are_no_longer_read_do_not_pass_for_a_note() {
    check_waits_for_the_old_program(archiving::<Opaque<(Iban, f64)>>, archiving::<Opaque<(Iban, ())>>());
}

thread_local! {
    static IS_LENIENT: Cell<bool> = const { Cell::new(false) };
}

/// An IBAN, unless it is lenient just now. Weir tries each `PROGRAM`'s only once.
#[derive(Default, PartialEq, Serialize, Deserialize, Data)]
#[serde(try_from = "String")]
struct Account<const PROGRAM: u8>(Iban);

impl<const PROGRAM: u8> TryFrom<String> for Account<PROGRAM> {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, &'static str> {
        if IS_LENIENT.get() { Ok(Iban(text)) } else { text.try_into() }.map(Account)
    }
}

#[test]
fn values_that_were_saved_without_seals_get_them_in_the_next_upgrade() {
    type Unsealed = Opaque<(Account<0>, Tariff)>;
    type Rebuilt = Opaque<(Account<1>, Tariff)>;
    type Changed = Opaque<(Account<1>, FreeFirst)>;

    fn check<R: Fn(&Pipeline) + 'static>(
        unsealed: impl Fn(&Pipeline) + 'static,
        rebuilt: fn() -> R,
        changed: impl Fn(&Pipeline) + 'static,
    ) {
        run(unsealed, async move |cluster| {
            cluster.expect_failures();
            send_round(cluster).await;
            cluster.commit().await;
            cluster.upgrade(rebuilt(), &[]).await.unwrap();
            settle(cluster).await;
            assert_eq!(cluster.report().await.unwrap().problem, None);
            cluster.upgrade(changed, &[]).await.unwrap();
            settle(cluster).await;
            let problem = cluster.report().await.unwrap().problem.unwrap_or_default();
            assert!(problem.contains("has changed inside"), "saved values were misread unnoticed: {problem}");
            cluster.upgrade(rebuilt(), &[]).await.unwrap();
            send_round(cluster).await;
            expect_rounds(cluster, 2).await;
        });
    }
    // So it is saved as 0.2.0 saved it.
    IS_LENIENT.set(true);
    assert!(!weir_state::needs_seals::<u64, Unsealed>());
    IS_LENIENT.set(false);
    check(vouching::<Unsealed>(), vouching::<Rebuilt>, vouching::<Changed>());
    check(archiving::<Unsealed>(), archiving::<Rebuilt>, archiving::<Changed>());
}
