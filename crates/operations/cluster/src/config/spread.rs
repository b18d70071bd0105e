//! Which machine of a new cluster gets which roles.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZero;

use anyhow::{Result, ensure};
use weir_catalog::plan::Survival;
use weir_catalog::sessions::ClusterId;

use super::{Config, Machine, Ports, Role, Settings};

/// The most voters, and the most coordinators.
const CORE_MACHINES: usize = 5;
/// Up to this many machines, all run a broker and a ledger node.
const SMALL_CLUSTER: usize = 10;
/// Every broker sends the voters' leader several commands a second.
const MOST_BROKERS_BY_DEFAULT: usize = 30;

/// How a new cluster's roles are spread. Every machine runs a store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Spread {
    /// Deals the machines to this many zones in turn.
    pub zones: Option<NonZero<usize>>,
    /// How many machines run a broker. By default all, up to 10, and then a quarter, up to 30.
    pub brokers: Option<NonZero<usize>>,
    /// How many run a ledger node. By default all, up to 10.
    pub ledgers: Option<NonZero<usize>>,
    /// Whether the machines of the voters and coordinators run no workers.
    ///
    /// That keeps busy workers from delaying the voters. The gain was not measured. It is off because five machines
    /// would have none left for workers, and 45 and 125 ran well without it: with 1,000 workers the voters took 0.36
    /// cores (`journal/real-machines.md`). Turn it on in a large cluster whose voters are short of processor time.
    pub spares_voters: bool,
}

impl Config {
    /// A new cluster with a new id, and a machine on each of `hosts`, named `m1`, `m2` and so on.
    ///
    /// A host may be written `host@zone`. Each role is spread over the zones as evenly as their sizes allow.
    pub fn spread(hosts: &[String], workers: u16, spread: Spread, settings: Settings) -> Result<Config> {
        let machines = hosts.iter().enumerate().map(|(index, host)| spread.bare_machine(index, host));
        let mut machines: Vec<_> = machines.collect::<Result<_>>()?;
        let (count, turns) = (machines.len(), turns(&machines));
        ensure!(spread.zones.is_none_or(|zones| zones.get() <= count), "--zones can be at most {count}, one a machine");
        let brokers =
            servers(spread.brokers, (count / 4).clamp(SMALL_CLUSTER, MOST_BROKERS_BY_DEFAULT), count, "brokers")?;
        let ledgers = servers(spread.ledgers, SMALL_CLUSTER, count, "ledgers")?;
        let voters = match machines.iter().map(Machine::zone).collect::<BTreeSet<_>>().len() {
            ..=1 => [5, 3, 1].into_iter().find(|&voters| voters <= count).unwrap_or(0),
            // More would have to share zones.
            zones => Survival::of_size(count, zones).voters(),
        };
        let core = CORE_MACHINES.min(count);

        // Brokers begin beside the voters, and ledger nodes where they end.
        let mut ledger_turns = turns.clone();
        ledger_turns.rotate_left(brokers);
        let coordinators = if workers > 0 { core } else { 0 };
        for (role, chosen) in [
            (Role::Meta, &turns[..voters]),
            (Role::Store, &turns[..]),
            (Role::Log, &turns[..brokers]),
            (Role::Ledger, &ledger_turns[..ledgers]),
            (Role::Coordinator, &turns[..coordinators]),
        ] {
            chosen.iter().for_each(|&index| machines[index].roles.push(role));
        }

        ensure!(
            !spread.spares_voters || count > core,
            "--no-workers-on-voters needs more than {CORE_MACHINES} machines"
        );
        if spread.spares_voters {
            turns[..core].iter().for_each(|&index| machines[index].most_workers = Some(0));
        }
        let hosting = if spread.spares_voters { &turns[core..] } else { &turns[..] };
        // In a large cluster the voters' machines have enough to do, so their turn comes last.
        let first = if count > SMALL_CLUSTER { core } else { 0 };
        hosting.iter().cycle().skip(first).take(workers.into()).for_each(|&index| machines[index].workers += 1);
        Ok(Config {
            format: super::FORMAT.version,
            id: ClusterId(rand::random()),
            deployment: Default::default(),
            voters: Some(voters),
            settings,
            security: None,
            connections: Default::default(),
            machines,
            membership: Default::default(),
        })
    }
}

impl Spread {
    fn bare_machine(&self, index: usize, host: &str) -> Result<Machine> {
        let (host, named) = host.split_once('@').map_or((host, None), |(host, zone)| (host, Some(zone.to_owned())));
        ensure!(named.is_none() || self.zones.is_none(), "give either --zones or hosts with @zone, not both");
        Ok(Machine {
            name: format!("m{}", index + 1),
            zone: named.or(self.zones.map(|zones| format!("z{}", index % zones + 1))),
            host: host.to_owned(),
            advertised: None,
            roles: Vec::new(),
            workers: 0,
            most_workers: None,
            has_spare_worker: false,
            ports: Ports::default(),
        })
    }
}

fn servers(chosen: Option<NonZero<usize>>, default: usize, machines: usize, option: &str) -> Result<usize> {
    let count = chosen.map_or(default.min(machines), NonZero::get);
    ensure!(count <= machines, "--{option} can be at most {machines}, since a machine runs only one");
    Ok(count)
}

/// The indices of the first machine of each zone, then of the second of each, and so on.
fn turns(machines: &[Machine]) -> Vec<usize> {
    let mut zones = BTreeMap::new();
    let mut turns = Vec::new();
    for (index, machine) in machines.iter().enumerate() {
        let (first_of_zone, round) = zones.entry(machine.zone()).or_insert((index, 0));
        turns.push((*round, *first_of_zone, index));
        *round += 1;
    }
    turns.sort_unstable();
    turns.into_iter().map(|(.., index)| index).collect()
}
