//! Which broker serves the clients of a zone. It relays their batches to the leaders, which takes far fewer bytes.

use std::{fmt, net::IpAddr, str::FromStr};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use weir_runtime::faults::reached;
use weir_runtime::version::ClusterVersion;

use super::{Broker, Layout, Log};
use crate::sessions::Sessions;
use crate::{Catalog, Command, Context, Tokenizer};

/// For so long, a broker that could not reach a leader is shown to no client as the leader of all.
const RELAY_PAUSE_MS: u64 = 60_000;

/// Addresses whose clients are in one zone. It is written like `10.0.1.0/24=east-a`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subnet {
    network: IpAddr,
    prefix_bits: u8,
    /// The zone's name.
    pub zone: String,
}

impl FromStr for Subnet {
    type Err = String;

    fn from_str(text: &str) -> Result<Subnet, String> {
        let parts = text.split_once('=').and_then(|(net, zone)| Some((net.trim().parse::<IpNet>().ok()?, zone.trim())));
        let (net, zone) = parts.ok_or_else(|| format!("`{text:.100}` is no subnet: write it like 10.0.1.0/24=ZONE"))?;
        Ok(Subnet { network: net.network(), prefix_bits: net.prefix_len(), zone: zone.to_owned() })
    }
}

impl fmt::Display for Subnet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}={}", self.network, self.prefix_bits, self.zone)
    }
}

/// The sender, a broker, cannot reach a leader against which there is no verdict. Its zone's clients are to go elsewhere.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PauseRelaying;

impl Command for PauseRelaying {
    type Reply = ();

    fn apply(self, Catalog { log, .. }: &mut Catalog, context: &Context) {
        let own = log.layout.brokers.iter_mut().find(|it| it.session == context.session);
        if let Some(broker) = own.filter(|it| it.relays_again_at_ms.is_none()) {
            reached("log-pauses-relaying");
            broker.relays_again_at_ms = Some(log.clock_ms + RELAY_PAUSE_MS);
            log.layout_changed();
        }
    }
}

impl Broker {
    /// Whether it is fit to pass for the leader of all partitions.
    pub fn can_relay(&self) -> bool {
        self.is_up && !self.is_suspect && !self.stands_back && self.relays_again_at_ms.is_none()
    }
}

impl Layout {
    /// The zone of the narrowest subnet that has `address`.
    pub fn zone_of(&self, address: IpAddr) -> Option<&str> {
        let has_it =
            |it: &&Subnet| IpNet::new(it.network, it.prefix_bits).is_ok_and(|it| it.contains(&address.to_canonical()));
        Some(&self.subnets.iter().filter(has_it).max_by_key(|it| it.prefix_bits)?.zone)
    }

    /// The broker that the `client` of this hash is shown as the leader of all partitions, if its `zone` has one that is fit.
    ///
    /// A broker that comes or goes moves only its own clients.
    pub fn broker_near(&self, zone: &str, client: u64) -> Option<&Broker> {
        let near = self.brokers.iter().filter(|it| it.zone.as_deref() == Some(zone) && it.can_relay());
        near.max_by_key(|it| Tokenizer::new(client.into()).bytes(&it.id.0.to_le_bytes()).0)
    }
}

impl Log {
    pub(crate) fn follow_subnets(&mut self, subnets: &[Subnet]) {
        if self.layout.subnets != subnets {
            self.layout.subnets = subnets.to_vec();
            self.layout_changed();
        }
    }

    /// Ends the pauses that are over, and gives their zones to the brokers that were there before cluster version 3.
    pub(super) fn review_relays(&mut self, sessions: &Sessions, version: ClusterVersion) {
        let mut has_changed = false;
        for broker in &mut self.layout.brokers {
            has_changed |= broker.relays_again_at_ms.take_if(|at| *at <= self.clock_ms).is_some();
            if broker.zone.is_none() && version >= ClusterVersion::THIRD {
                broker.zone = sessions.get(broker.session).map(|session| session.zone.clone());
                has_changed |= broker.zone.is_some();
            }
        }
        if has_changed {
            self.layout_changed();
        }
    }
}
