//! What makes a description wrong. Every message names the field and the fix.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use weir_catalog::log::{MOST_TOPIC_PARTITIONS, Subnet};
use weir_runtime::Address;

use super::{Config, Machine, Ports, Role, Settings};

/// A checkpoint takes several syncs, and output is promised within two intervals.
const SHORTEST_INTERVAL: Duration = Duration::from_millis(100);
const LONGEST_INTERVAL: Duration = Duration::from_secs(24 * 3600);
const LONGEST_QUEUE_TIME: Duration = Duration::from_secs(60);
const MOST_QUEUE_BYTES: u64 = 1 << 30;
/// A name is also that of a folder, and no host has a longer one.
const LONGEST_NAME_BYTES: usize = 255;
/// Each request of a client that names no zone is compared with all.
const MOST_SUBNETS: usize = 256;
const LEAST_WORKER_MEMORY_MIB: u64 = 16;
const MOST_WORKER_MEMORY_MIB: u64 = 1 << 24;

impl Config {
    /// Refuses a cluster that could not work.
    pub fn check(&self) -> Result<()> {
        ensure!(!self.machines.is_empty(), "there is no `machine`: add at least one");
        self.check_settings()?;
        let (mut names, mut advertised) = (BTreeSet::new(), BTreeSet::new());
        for machine in &self.machines {
            let name = &machine.name;
            ensure!(names.insert(name), "two machines have the `name` \"{name}\": rename one");
            machine.check().with_context(|| format!("in the machine \"{name}\""))?;
            if let Some(address) = machine.advertised_address().filter(|it| !advertised.insert(it.clone())) {
                bail!("two machines are `advertised` as {address}: give each broker an address of its own");
            }
        }
        self.check_roles()?;
        self.check_ports()
    }

    /// Refuses a file that may lack some of the founding voters. A lone voter asks nobody, so it would found a cluster of
    /// its own beside the real one, and acknowledge records that the real one never gets.
    pub(crate) fn check_founding_voters(&self) -> Result<()> {
        let listed = self.machines_with(Role::Meta).count();
        let meant = self.voters.map_or("does not say how many are meant".into(), |it| format!("says `voters = {it}`"));
        ensure!(
            self.voters.map_or(listed > 1, |meant| meant == listed),
            "the file gives the role \"meta\" to {listed} of its machines, but {meant}. Nothing was changed. Give every \
             machine the same file, with all machines in it. If it has them all, put `voters = {listed}` below its `id`"
        );
        Ok(())
    }

    pub(super) fn check_settings(&self) -> Result<()> {
        self.settings.check()?;
        self.connections.postgres.iter().try_for_each(|postgres| postgres.check())
    }

    /// Refuses a subnet that is not among the `former` ones, if no broker is in its zone.
    pub(super) fn check_zones_of_subnets(&self, former: &[String]) -> Result<()> {
        for Subnet { zone, .. } in
            self.settings.subnets.iter().filter(|it| !former.contains(it)).flat_map(|it| it.parse())
        {
            let has_broker = self.machines_with(Role::Log).any(|machine| machine.zone() == zone);
            ensure!(has_broker, "`subnets` has the zone \"{zone:.100}\", in which no broker is: name another");
        }
        Ok(())
    }

    fn check_roles(&self) -> Result<()> {
        let voters = self.machines_with(Role::Meta).count();
        ensure!([1, 3, 5].contains(&voters), "{voters} machines have \"meta\" in their `roles`: give it to 1, 3 or 5");
        let coordinator = (self.workers() > 0).then_some(Role::Coordinator);
        for role in [Role::Store, Role::Log, Role::Ledger].into_iter().chain(coordinator) {
            ensure!(self.machines_with(role).count() > 0, "no machine has \"{role}\" in its `roles`: add it to some");
        }
        ensure!(
            self.workers() > 0 || self.machines_with(Role::Coordinator).count() == 0,
            "no machine has `workers`: give some, or take \"coordinator\" out of all `roles` to run no job"
        );
        Ok(())
    }

    fn check_ports(&self) -> Result<()> {
        let mut owners = BTreeMap::new();
        for machine in &self.machines {
            let nodes = machine.nodes().chain([Role::Machine.into()]).map(|node| (machine.address(node), node.name()));
            for (address, name) in nodes.chain([(machine.prober_address(), "the prober".to_owned())]) {
                let owner = format!("{name} of \"{}\"", machine.name);
                if let Some(other) = owners.insert(address.clone(), owner.clone()) {
                    bail!("{owner} and {other} would both listen on {address}: change the `ports` of one");
                }
            }
        }
        Ok(())
    }
}

impl Settings {
    pub(crate) fn check(&self) -> Result<()> {
        ensure!(self.interval >= SHORTEST_INTERVAL, "`interval` is too short: make it {SHORTEST_INTERVAL:?} or more");
        ensure!(self.interval <= LONGEST_INTERVAL, "`interval` is too long: make it a day or less");
        ensure!(
            (1..=MOST_TOPIC_PARTITIONS).contains(&self.partitions),
            "`partitions` must be from 1 to {MOST_TOPIC_PARTITIONS}"
        );
        ensure!(self.retention.as_millis() > 0, "`retention` would keep no record: give a time, like \"7days\"");
        ensure!(self.retention_mib != Some(0), "`retention_mib` would keep no record: give a size, or leave it out");
        ensure!(
            (1..=3600).contains(&self.recode_interval.as_secs()),
            "`recode_interval` must be from a second to an hour"
        );
        ensure!((1..=16_384).contains(&self.max_record_kib), "`max_record_kib` must be from 1 to 16384");
        ensure!(
            (LEAST_WORKER_MEMORY_MIB..=MOST_WORKER_MEMORY_MIB).contains(&self.worker_memory_mib),
            "`worker_memory_mib` must be from {LEAST_WORKER_MEMORY_MIB} to {MOST_WORKER_MEMORY_MIB}"
        );
        ensure!(self.subnets.len() <= MOST_SUBNETS, "`subnets` may have {MOST_SUBNETS} entries: merge some");
        self.subnets
            .iter()
            .try_for_each(|it| it.parse::<Subnet>().map(drop))
            .map_err(anyhow::Error::msg)
            .context("in `subnets`")?;
        ensure!(self.queue_time.is_none() || self.queue_bytes.is_none(), "set `queue_time` or `queue_bytes`, not both");
        ensure!(self.queue_time != Some(Duration::ZERO), "`queue_time` lets nothing through: try \"400ms\"");
        ensure!(self.queue_bytes != Some(0), "`queue_bytes` lets nothing through: try 65536");
        ensure!(
            self.queue_time <= Some(LONGEST_QUEUE_TIME),
            "`queue_time` holds up every barrier: make it a minute or less"
        );
        ensure!(self.queue_bytes <= Some(MOST_QUEUE_BYTES), "`queue_bytes` must be {MOST_QUEUE_BYTES} or less");
        ensure!(self.most_direct_workers != Some(0), "`most_direct_workers` must be 1 or more");
        ensure!(self.job.as_ref().is_none_or(|path| path.to_str().is_some()), "`job` must be a path in UTF-8");
        ensure!(self.job.as_ref().is_none_or(|path| path.is_absolute()), "`job` must be a path that starts with /");
        Ok(())
    }
}

impl Machine {
    pub(crate) fn check(&self) -> Result<()> {
        for (field, text) in [("name", &*self.name), ("zone", self.zone()), ("host", &self.host)] {
            ensure!(text.len() <= LONGEST_NAME_BYTES, "`{field}` may have {LONGEST_NAME_BYTES} bytes: shorten it");
        }
        let is_word = |text: &str| !text.is_empty() && text.chars().all(|c| c.is_alphanumeric() || "-_".contains(c));
        ensure!(is_word(&self.name), "`name` must be letters, digits, - and _");
        ensure!(is_word(self.zone()), "`zone` must be letters, digits, - and _");
        let is_reachable = |host: &str| match host.parse::<std::net::IpAddr>() {
            Ok(address) => !address.is_unspecified(),
            // No URL can hold a mistyped address, like 10.0.4.08.
            Err(_) => host.split('.').all(is_word) && reqwest::Url::parse(&format!("http://{host}")).is_ok(),
        };
        ensure!(
            is_reachable(&self.host),
            "`host` must be the name or IP address at which others reach it, without a port"
        );
        if self.advertised.is_some() {
            let is_valid = |it: Address| it.port > 0 && it.host.len() <= LONGEST_NAME_BYTES && is_reachable(&it.host);
            ensure!(
                self.advertised_address().is_some_and(is_valid),
                "`advertised` must be HOST:PORT, as clients reach it"
            );
            ensure!(
                self.roles.contains(&Role::Log),
                "only a machine with the role \"log\" is `advertised`: take that out"
            );
        }

        for (index, role) in self.roles.iter().enumerate() {
            ensure!(*role != Role::Machine, "`roles` has \"machine\", which always runs: take it out");
            ensure!(*role != Role::Worker, "`roles` has \"worker\": take it out, and set `workers` to their number");
            ensure!(!self.roles[..index].contains(role), "`roles` has \"{role}\" twice: take one out");
        }

        ensure!(self.most_workers.is_none_or(|most| self.workers <= most), "`workers` is above `most_workers`");

        let Ports { kafka, ledger, console, internal } = self.ports;
        ensure!(![kafka, ledger, console, internal].contains(&0), "`ports` has a 0: give a fixed port");
        let end = internal.checked_add(Ports::FIXED_INTERNAL).and_then(|port| port.checked_add(self.workers));
        ensure!(end.is_some(), "`ports.internal` leaves no room for its workers' ports: lower it");
        Ok(())
    }
}
