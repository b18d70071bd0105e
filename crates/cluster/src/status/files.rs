//! The machines whose `cluster.toml` is old, or has been edited.

use std::collections::BTreeMap;

use futures::future::join_all;
use weir_runtime::Host;

use super::PROBE_PATIENCE;
use crate::machine::FILE_PATH;
use crate::{Machine, Peers, Process};

/// One problem for each thing that files say in vain. Only the machines that are awake are asked.
pub(super) async fn stale_files(
    host: &Host,
    peers: &Peers,
    machines: impl Iterator<Item = (&Machine, &Vec<Process>)>,
) -> Vec<String> {
    let awake = machines.filter(|(_, processes)| processes.first().is_some_and(|process| !process.paused));
    let answers = join_all(awake.map(async |(machine, _)| {
        let parts = host.timeout(PROBE_PATIENCE, peers.get::<Vec<String>>(machine, FILE_PATH)).await;
        (&*machine.name, parts.ok().flatten().unwrap_or_default())
    }));
    let mut machines_by_file = BTreeMap::<_, Vec<_>>::new();
    for (name, parts) in answers.await.into_iter().filter(|(_, parts)| !parts.is_empty()) {
        machines_by_file.entry(parts.join("; it ")).or_default().push(name);
    }
    let describe = |(parts, names): (String, Vec<&str>)| {
        format!(
            "The cluster.toml of {} {parts}. That changes nothing: take it out of the file, and see docs/settings.md.",
            names.join(", ")
        )
    };
    machines_by_file.into_iter().map(describe).collect()
}
