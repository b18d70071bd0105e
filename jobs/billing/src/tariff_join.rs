//! Stage 3: prices usage once its contract and its price are both known, and holds it until then.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use weir::{Broadcast, Current, Either, Emitter, Interrupt, Operator, Output, Replica, Setup, SideOutput, State};

use crate::accumulate::BillKey;
use crate::periods::{Period, Periods};
use crate::tables::{HeldRow, Reason, Reject};
use crate::units::{Charge, Interval, Meter, Tariff, Usage};
use crate::validate::{Contract, Logged, Price};

pub struct TariffJoin {
    terms: Terms,
    held: State<Meter, Held>,
    rows: Emitter<HeldRow>,
    rejects: Emitter<Reject>,
}

struct Terms {
    contracts: State<Meter, Periods<Contract>>,
    prices: Replica<Tariff, Periods<Price>>,
}

#[derive(Default, Serialize, Deserialize)]
struct Held {
    intervals: BTreeMap<Interval, Usage>,
    /// What the meter's row says.
    listed: Usage,
}

impl TariffJoin {
    pub fn new(
        setup: &mut Setup<Self>,
        prices: &Broadcast<Tariff, Periods<Price>>,
        rows: &SideOutput<HeldRow>,
        rejects: &SideOutput<Reject>,
    ) -> Self {
        let terms = Terms { contracts: setup.state("contracts"), prices: setup.read(prices) };
        TariffJoin { terms, held: setup.state("held"), rows: setup.emitter(rows), rejects: setup.emitter(rejects) }
    }
}

impl Operator for TariffJoin {
    type Key = Meter;
    type Input = Either<(Interval, i32), Logged<Period<Contract>>>;
    type Output = (BillKey, Charge);

    fn process(
        &mut self,
        meter: Current<Meter>,
        input: &Self::Input,
        output: &mut Output<Self>,
    ) -> Result<(), Interrupt> {
        match *input {
            Either::Left((interval, milli_wh)) => {
                let usage = Usage { readings: 1, milli_wh: milli_wh.into() };
                match self.terms.charge(meter, interval, usage) {
                    Some(charge) => output.emit(meter, charge),
                    None => self.held.get_mut(meter).intervals.entry(interval).or_default().add(&usage),
                }
            }
            Either::Right(contract) => {
                if !self.terms.contracts.get_mut(meter).insert(contract.value) {
                    self.rejects.emit(contract.reject("contracts", Reason::Overlap));
                } else if self.held.get(meter).is_some() {
                    // Counts as a change, so the end of the epoch looks at it again.
                    self.held.get_mut(meter);
                }
            }
        }
        Ok(())
    }

    /// By now all of the epoch's contracts and prices are here, so what stays held does not depend on timing.
    fn end_epoch(&mut self, output: &mut Output<Self>) -> weir::Result<()> {
        let TariffJoin { terms, held, rows, .. } = self;
        if terms.prices.has_changed() {
            held.change_if(|meter, held| {
                held.intervals.iter().any(|(&at, &usage)| terms.charge(meter, at, usage).is_some())
            });
        }
        held.for_each_changed(|meter, held| {
            let mut total = Usage::default();
            held.intervals.retain(|&interval, usage| {
                let charge = terms.charge(meter, interval, *usage);
                charge.map_or_else(|| total.add(usage), |charge| output.emit(meter, charge));
                charge.is_none()
            });
            if std::mem::replace(&mut held.listed, total) != total {
                rows.emit(HeldRow { meter: *meter, usage: total });
            }
        });
        held.remove_changed_if(|held| held.intervals.is_empty());
        Ok(())
    }
}

impl Terms {
    #[inline]
    fn charge(&self, meter: Current<Meter>, interval: Interval, usage: Usage) -> Option<(BillKey, Charge)> {
        let Contract { account, tariff } = self.contracts.get(meter)?.at(interval)?;
        let price = self.prices.get(&tariff)?.at(interval)?;
        Some(((account, interval.month()), Charge { usage, amount: i128::from(usage.milli_wh) * i128::from(price) }))
    }
}

/// Passes on the prices that overlap no earlier one of their tariff.
pub struct AcceptPrices {
    accepted: State<Tariff, Periods<Price>>,
    rejects: Emitter<Reject>,
}

impl AcceptPrices {
    pub fn new(setup: &mut Setup<Self>, rejects: &SideOutput<Reject>) -> Self {
        AcceptPrices { accepted: setup.state("accepted"), rejects: setup.emitter(rejects) }
    }
}

impl Operator for AcceptPrices {
    type Key = Tariff;
    type Input = Logged<Period<Price>>;
    type Output = Period<Price>;

    fn process(
        &mut self,
        tariff: Current<Tariff>,
        price: &Self::Input,
        output: &mut Output<Self>,
    ) -> Result<(), Interrupt> {
        if self.accepted.get_mut(tariff).insert(price.value) {
            output.emit(tariff, price.value);
        } else {
            self.rejects.emit(price.reject("prices", Reason::Overlap));
        }
        Ok(())
    }
}
