//! The addresses that Kafka clients are given in place of the brokers' own, as those of a proxy.

use serde::{Deserialize, Serialize};
use weir_runtime::Address;

use super::{Broker, Layout};
use crate::{Catalog, Command, Context, Query};

/// What a broker has [advertised](Advertise). It outlasts the broker's session, so no client goes round the proxy after a restart.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Advertised {
    /// Where the broker listened then. A restored cluster listens elsewhere, and must not send clients to its original.
    own: Address,
    shown: Address,
}

/// The sender, a broker, is to be shown at this address, or else at its own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Advertise(pub Option<Address>);

impl Command for Advertise {
    type Reply = ();

    fn apply(self, Catalog { log, .. }: &mut Catalog, context: &Context) {
        let Some(Broker { id, address: own, .. }) = log.layout.broker_of(context.session).cloned() else { return };
        match self.0 {
            Some(shown) => log.layout.advertised.insert(id, Advertised { own, shown }),
            None => log.layout.advertised.remove(&id),
        };
        log.layout_changed();
    }
}

impl Layout {
    /// Where all but Weir's own clients are told to reach `broker`, if that is not where it listens.
    pub fn advertised(&self, broker: &Broker) -> Option<&Address> {
        Some(&self.advertised.get(&broker.id).filter(|it| it.own == broker.address)?.shown)
    }
}

/// Asks whether clients are [told of](Layout::serving) the broker that listens at this address.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IsServing(pub Address);

impl Query for IsServing {
    type Reply = bool;

    fn answer(&self, catalog: &Catalog) -> bool {
        catalog.log.layout.serving().any(|broker| broker.address == self.0)
    }
}
