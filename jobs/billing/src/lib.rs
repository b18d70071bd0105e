//! Kelvane Power's billing job, as `docs/billing.md` specifies it, on Weir's public API alone.

mod accumulate;
mod aggregate;
pub mod history;
mod known_prices;
mod periods;
mod tables;
mod tariff_join;
mod units;
mod validate;

use weir::ledger::Ledger;
use weir::{Hazard, Keyed, Pipeline};

use crate::accumulate::{Accumulate, BillKey};
use crate::aggregate::Aggregate;
use crate::periods::Periods;
use crate::tables::BillRow;
use crate::tariff_join::{AcceptPrices, TariffJoin};

/// Lays out the four stages.
pub fn billing(pipeline: &Pipeline) {
    billing_with(pipeline, |bills| bills);
}

/// The bills that have changed, once an epoch.
pub type Bills = Keyed<BillKey, BillRow>;

/// Like [`billing`], with a `last_stage` of one's own between the bills and the ledger.
pub fn billing_with(pipeline: &Pipeline, last_stage: impl FnOnce(Bills) -> Bills) {
    let (rejects, intervals, held) = (pipeline.side_output(), pipeline.side_output(), pipeline.side_output());

    let readings = weir::log::read_json(pipeline, "readings", validate::reading).divert_errors(&rejects);
    let contracts = weir::log::read_json(pipeline, "contracts", validate::contract).divert_errors(&rejects);
    let prices = weir::log::read_json(pipeline, "prices", validate::price).divert_errors(&rejects);
    // A record that comes again is rejected as `duplicate` or `overlap`. And where a meter's records lie in several
    // partitions, any interleaving of those is a right answer.
    for topic in ["readings", "contracts", "prices"] {
        pipeline.tolerate(topic, Hazard::Repeats);
        pipeline.tolerate(topic, Hazard::Reordering);
    }
    // A bill can be explained only with its terms, which may be years older than its readings.
    pipeline.keep_for_ever("contracts");
    pipeline.keep_for_ever("prices");

    // There are few tariffs and every meter needs one, so prices go to the meters rather than the other way.
    let prices = prices
        .key_by(|pair| pair)
        .process("accept prices", |setup| AcceptPrices::new(setup, &rejects))
        .spilling_broadcast("price list", |list: &mut Periods<_>, &price| assert!(list.insert(price)))
        .spilling_early();

    let bills = readings
        .key_by(|pair| pair)
        .process("aggregate", |setup| Aggregate::new(setup, &intervals, &rejects))
        .connect(contracts.key_by(|pair| pair))
        .process("tariff join", |setup| TariffJoin::new(setup, &prices, &held, &rejects))
        .into_stream()
        .combine_by(|(_meter, charge)| charge, |total, more| total.add(&more))
        .process("accumulate", Accumulate::new);

    // `Periods` converts itself from the list that is saved. Unless that is vouched for, no upgrade is accepted.
    for state in ["accept prices/accepted", "price list", "tariff join/contracts"] {
        pipeline.declare_version(state, 0);
    }

    let ledger = Ledger::new(pipeline);
    last_stage(bills).into_stream().map(|(_key, bill)| bill).write_to(ledger.table());
    intervals.into_stream().write_history_to(ledger.table());
    held.into_stream().write_to(ledger.table());
    rejects.into_stream().count_by("rejects", |reject| reject.reason.name()).write_to(ledger.table());
}
