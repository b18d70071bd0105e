//! Counts missing copies without waiting for the voters, who believe in a store until they have missed its beats.

use futures::future::{join_all, try_join_all};
use weir_catalog::extents::{Census, Health, LoadOf};
use weir_meta::Voters;
use weir_runtime::Host;

use super::catalog::Catalog;
use super::{PROBE_PATIENCE, QUORUM_PATIENCE};
use crate::{Config, Machine, Role};

/// Takes a census in which only those stores count that answer now, on machines that are `awake`.
pub(super) async fn check_census(
    host: &Host,
    config: &Config,
    voters: &Voters,
    catalog: &mut Catalog,
    awake: &[&Machine],
) {
    let is_believed = |it: &&Machine| it.nodes().any(|node| node.role == Role::Store && catalog.has_joined(it, node));
    let name_if_silent = async |machine: &Machine| {
        let answers = awake.iter().any(|it| it.name == machine.name)
            && weir_store::answers(host, config.realm(), machine.address(Role::Store), PROBE_PATIENCE).await;
        (!answers).then(|| machine.name.clone())
    };
    let silent = join_all(config.machines.iter().filter(is_believed).map(name_if_silent)).await;
    // The census comes second: a store that answered may have only just started, with an empty disk.
    let loads = try_join_all(silent.iter().flatten().cloned().map(|machine| voters.query(LoadOf(machine))));
    let (health, unseen) =
        match host.timeout(QUORUM_PATIENCE, async { tokio::try_join!(voters.query(Census), loads) }).await {
            Ok(Ok((health, loads))) => (health, loads.iter().map(|load| load.copies).max().unwrap_or(0)),
            _ => (catalog.stores.clone(), catalog.stores.extents.min(1)),
        };
    catalog.stores = Health { missing_copies: health.missing_copies.max(unseen), ..health };
    catalog.silent_stores = silent.into_iter().flatten().collect();
}
