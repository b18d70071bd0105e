//! Follows other machines to the new addresses that `cluster.toml` gives them, without a restart.
//!
//! A restart would not do: while one voter of three is catching up, the cluster cannot spare another. The other
//! processes are found through the catalog, so only the voters' addresses have to be passed on.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use weir_runtime::Address;

use super::{PROCESSES_PATH, Site};
use crate::{Config, Machine, Process, Role};

const CHECK_PAUSE: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(2);

impl Site {
    pub(super) async fn follow_moves(&self) -> Infallible {
        let (mut text, mut file) = (String::new(), None);
        loop {
            self.host.tick(CHECK_PAUSE).await;
            let Ok(newest) = weir_runtime::text::read(&self.config_path) else { continue };
            if newest != text {
                (file, text) = (newest.parse::<Config>().ok(), newest);
            }
            let Some(file) = &file else { continue };
            let (config, own) = (self.config(), self.machine().name);
            let pairs = file.machines.iter().filter_map(|new| Some((config.machine(&new.name).ok()?, new)));
            let moved = pairs.filter(|(old, new)| old.name != own && (&old.host, old.ports) != (&new.host, new.ports));
            join_all(moved.map(|(old, new)| self.follow_move(old, new))).await;
        }
    }

    /// A wrong or an old file must change nothing. So the machine has to answer at the new address, and not at the old.
    async fn follow_move(&self, old: &Machine, new: &Machine) {
        if !self.answers(new).await || self.answers(old).await {
            return;
        }
        if old.roles.contains(&Role::Meta)
            && let Err(error) = self.redirect(&old.address(Role::Meta), &new.address(Role::Meta))
        {
            return tracing::warn!("cannot follow the voter of {}: {error}", old.name);
        }
        tracing::info!("{} has moved from {} to {}", old.name, old.host, new.host);
        self.note_address(Machine { host: new.host.clone(), ports: new.ports, ..old.clone() });
    }

    /// The list goes by address. So if `new` is still known as another voter's, the two would become one.
    fn redirect(&self, old: &Address, new: &Address) -> Result<()> {
        let is_taken = old != new && self.config().addresses(Role::Meta).contains(new);
        ensure!(!is_taken, "{new} was another's address, so restart this machine");
        Ok(self.redirections.add(old, new)?)
    }

    async fn answers(&self, machine: &Machine) -> bool {
        let answer = self.host.timeout(PATIENCE, self.peers.get::<Vec<Process>>(machine, PROCESSES_PATH)).await;
        answer.ok().flatten().is_some_and(|list| list.first().is_some_and(|process| process.machine == machine.name))
    }
}
