//! Stage 3: prices usage once its contract and its price are both known, and holds it until then.

use std::collections::BTreeMap;

use weir::{
    Current, Data, Either, Emitter, HeapSize, Interrupt, Operator, Output, Setup, SideOutput, Spilling,
    SpillingBroadcast, SpillingReplica,
};

use crate::accumulate::BillKey;
use crate::known_prices::KnownPrices;
use crate::periods::{Period, Periods, tree_bytes};
use crate::tables::{HeldRow, Reason, Reject};
use crate::units::{Charge, Interval, Meter, Tariff, Usage};
use crate::validate::{Contract, Logged, Price};

type Prices = SpillingReplica<Tariff, Periods<Price>>;

pub struct TariffJoin {
    contracts: Spilling<Meter, Periods<Contract>>,
    prices: Prices,
    known_prices: KnownPrices,
    held: Spilling<Meter, Held>,
    rows: Emitter<HeldRow>,
    rejects: Emitter<Reject>,
}

/// It has all that is needed to release it but a price, since the meter's contracts may not be in memory by then.
#[derive(Default, Data)]
struct Held {
    without_contract: BTreeMap<Interval, Usage>,
    without_price: BTreeMap<Interval, (Contract, Usage)>,
    /// What the meter's row says.
    listed: Usage,
}

impl Held {
    fn has_new_price(&self, prices: &Prices) -> bool {
        self.without_price.iter().any(|(&interval, &(contract, _))| new_price(prices, contract, interval).is_some())
    }

    fn total(&self) -> Usage {
        let mut total = Usage::default();
        self.without_contract.values().for_each(|usage| total.add(usage));
        self.without_price.values().for_each(|(_, usage)| total.add(usage));
        total
    }

    /// Charges what has a price now, and writes the meter's row if that has changed.
    fn release(
        &mut self,
        meter: Current<Meter>,
        prices: &Prices,
        rows: &Emitter<HeldRow>,
        output: &mut Output<TariffJoin>,
    ) {
        self.without_price.retain(|&interval, &mut (contract, usage)| {
            let price = new_price(prices, contract, interval);
            if let Some(price) = price {
                output.emit(meter, charge(contract, price, interval, usage));
            }
            price.is_none()
        });
        let total = self.total();
        if std::mem::replace(&mut self.listed, total) != total {
            rows.emit(HeldRow { meter: *meter, usage: total });
        }
    }

    fn is_empty(&self) -> bool {
        self.without_contract.is_empty() && self.without_price.is_empty()
    }
}

impl HeapSize for Held {
    fn heap_bytes(&self) -> usize {
        tree_bytes(&self.without_contract) + tree_bytes(&self.without_price)
    }
}

impl TariffJoin {
    pub fn new(
        setup: &mut Setup<Self>,
        prices: &SpillingBroadcast<Tariff, Periods<Price>>,
        rows: &SideOutput<HeldRow>,
        rejects: &SideOutput<Reject>,
    ) -> Self {
        let (contracts, prices) = (setup.spilling_state("contracts"), setup.read_spilling(prices));
        let held = setup.spilling_state::<Held>("held");
        let restated = setup.emitter(rows);
        held.restate(setup, move |meter, held, _| restated.emit(HeldRow { meter: *meter, usage: held.listed }));
        TariffJoin {
            contracts,
            prices,
            known_prices: KnownPrices::default(),
            held,
            rows: setup.emitter(rows),
            rejects: setup.emitter(rejects),
        }
    }

    fn add_contract(
        &mut self,
        meter: Current<Meter>,
        contract: Logged<Period<Contract>>,
        output: &mut Output<Self>,
    ) -> Result<(), Interrupt> {
        let Period { from, until, terms } = contract.value;
        let is_awaited =
            self.held.get(meter)?.is_some_and(|held| held.without_contract.range(from..until).next().is_some());
        // The end of the epoch knows only the new prices, so those that are here already must be applied now.
        let prices = if is_awaited { self.prices.get(&terms.tariff)? } else { None };
        if !self.contracts.get_mut(meter)?.insert(contract.value) {
            self.rejects.emit(contract.reject("contracts", Reason::Overlap));
        } else if is_awaited {
            let Held { without_contract, without_price, .. } = &mut *self.held.get_mut(meter)?;
            for (interval, usage) in without_contract.extract_if(from..until, |_, _| true) {
                match prices.as_ref().and_then(|prices| prices.at(interval)) {
                    Some(price) => output.emit(meter, charge(terms, price, interval, usage)),
                    None => _ = without_price.insert(interval, (terms, usage)),
                }
            }
        }
        Ok(())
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
        let (interval, usage) = match *input {
            Either::Left((interval, milli_wh)) => (interval, Usage { readings: 1, milli_wh: milli_wh.into() }),
            Either::Right(contract) => return self.add_contract(meter, contract, output),
        };
        let Some(contract) = self.contracts.get(meter)?.and_then(|contracts| contracts.at(interval)) else {
            self.held.get_mut(meter)?.without_contract.entry(interval).or_default().add(&usage);
            return Ok(());
        };
        let look_up = || Ok(self.prices.get(&contract.tariff)?.and_then(|prices| prices.at(interval)));
        match self.known_prices.get_or(contract.tariff, interval, look_up)? {
            Some(price) => output.emit(meter, charge(contract, price, interval, usage)),
            None => {
                let mut held = self.held.get_mut(meter)?;
                held.without_price.entry(interval).or_insert((contract, Usage::default())).1.add(&usage);
            }
        }
        Ok(())
    }

    /// By now all of the epoch's contracts and prices are here, so what stays held does not depend on timing.
    fn end_epoch(&mut self, output: &mut Output<Self>) -> weir::Result<()> {
        let TariffJoin { prices, held, rows, .. } = self;
        if prices.has_changed() {
            held.change_if(|_, held| held.has_new_price(prices));
        }
        held.for_each_changed(|meter, held| held.release(meter, prices, rows, output));
        held.remove_changed_if(Held::is_empty);
        Ok(())
    }
}

/// The price of a held interval. It had none when it was put there, so if it has one now, that came in this epoch.
fn new_price(prices: &Prices, contract: Contract, interval: Interval) -> Option<Price> {
    prices.get_recent(&contract.tariff)?.at(interval)
}

#[inline]
fn charge(contract: Contract, price: Price, interval: Interval, usage: Usage) -> (BillKey, Charge) {
    ((contract.account, interval.month()), Charge { usage, amount: i128::from(usage.milli_wh) * i128::from(price) })
}

/// Passes on the prices that overlap no earlier one of their tariff.
pub struct AcceptPrices {
    accepted: Spilling<Tariff, Periods<Price>>,
    rejects: Emitter<Reject>,
}

impl AcceptPrices {
    pub fn new(setup: &mut Setup<Self>, rejects: &SideOutput<Reject>) -> Self {
        AcceptPrices { accepted: setup.spilling_state("accepted"), rejects: setup.emitter(rejects) }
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
        if self.accepted.get_mut(tariff)?.insert(price.value) {
            output.emit(tariff, price.value);
        } else {
            self.rejects.emit(price.reject("prices", Reason::Overlap));
        }
        Ok(())
    }
}
