//! Where a client is, which decides which brokers it is shown, and at which addresses.
//!
//! One that is in a zone is shown a broker of that zone as the leader of all partitions. Weir's own clients get the true
//! leaders, and no proxy's address.

use std::{cell::OnceCell, net::IpAddr};

use weir_catalog::Tokenizer;
use weir_catalog::log::{self, Layout};
use weir_runtime::Address;

/// What comes before the name of a zone in a client's id.
const MARK: &str = "weir_zone=";

/// What one connection has shown of where its client is.
pub(crate) struct Whereabouts {
    address: Option<IpAddr>,
    client: OnceCell<Client>,
}

struct Client {
    /// Its id, from after the [`MARK`].
    named: Option<String>,
    /// Only if its zone is to be looked up by this.
    address: Option<IpAddr>,
    is_weir: bool,
    /// Spreads a zone's clients over its brokers.
    hash: u64,
}

impl Whereabouts {
    pub fn at(address: Option<IpAddr>) -> Whereabouts {
        Whereabouts { address, client: OnceCell::new() }
    }

    pub fn note_id(&self, id: &str) {
        self.client.get_or_init(|| {
            let named = id.split_once(MARK).map(|(_, rest)| rest.to_owned());
            let is_weir = id == weir_kafka::CLIENT_ID;
            // Through proxies, each broker may see a client at another address.
            let address = self.address.filter(|_| named.is_none() && !is_weir);
            let hash = Tokenizer::new(0).bytes(format!("{id} {address:?}").as_bytes()).0;
            Client { named, address, is_weir, hash }
        });
    }

    /// The broker that it is shown as the leader of all. All brokers agree on that. Without one it gets the true leaders.
    pub fn broker<'a>(&self, layout: &'a Layout) -> Option<&'a log::Broker> {
        layout.broker_near(self.zone(layout)?, self.client.get()?.hash)
    }

    pub fn is_weir(&self) -> bool {
        self.client.get().is_some_and(|client| client.is_weir)
    }

    /// Where it is to reach `broker`.
    pub fn address_of<'a>(&self, broker: &'a log::Broker, layout: &'a Layout) -> &'a Address {
        layout.advertised(broker).filter(|_| !self.is_weir()).unwrap_or(&broker.address)
    }

    pub fn zone<'a>(&self, layout: &'a Layout) -> Option<&'a str> {
        let Client { named, address, .. } = self.client.get()?;
        let Some(named) = named else { return layout.zone_of((*address)?) };
        // Frameworks append to the id that they are given, with a hyphen, which a zone's name may have too.
        let is_named = |zone: &&str| named.strip_prefix(zone).is_some_and(|it| !it.starts_with(char::is_alphanumeric));
        layout.brokers.iter().filter_map(|it| it.zone.as_deref()).filter(is_named).max_by_key(|zone| zone.len())
    }
}

#[test]
fn a_zone_is_named_anywhere_in_an_id_or_else_follows_from_the_narrowest_subnet() {
    let broker = |zone: &str| log::Broker {
        id: log::BrokerId(1),
        session: Default::default(),
        address: "broker:9092".parse().unwrap(),
        is_up: true,
        is_suspect: false,
        stands_back: false,
        returned_at: 0,
        zone: Some(zone.to_owned()),
        relays_again_at_ms: None,
    };
    let subnets = ["10.0.0.0/8=east", "10.1.0.0/16=east-1"].map(|it| it.parse().unwrap()).into();
    let layout = Layout { brokers: ["east", "east-1"].map(broker).into(), subnets, ..Layout::default() };
    for (id, address, zone) in [
        ("weir_zone=east", "10.1.0.1", Some("east")),
        ("meters,weir_zone=east-1-StreamThread-2", "10.0.0.1", Some("east-1")),
        ("weir_zone=east-producer-1", "10.1.0.1", Some("east")),
        ("weir_zone=eastern", "10.1.0.1", None),
        ("weir_zone=", "10.1.0.1", None),
        ("rdkafka", "10.1.0.1", Some("east-1")),
        ("rdkafka", "::ffff:10.2.0.1", Some("east")),
        ("rdkafka", "11.0.0.1", None),
        (weir_kafka::CLIENT_ID, "10.1.0.1", None),
    ] {
        let whereabouts = Whereabouts::at(address.parse().ok());
        whereabouts.note_id(id);
        assert_eq!(whereabouts.zone(&layout), zone, "{id} at {address}");
    }
}
