//! Which clusters can take up this build one zone at a time.
//!
//! The machines that carry out such a restart run the older release, which knows no such rule. So `weir restart` checks
//! before it asks them. In case an older `weir` has asked, `weir check-machine` checks again before a machine restarts.

use anyhow::{Result, ensure};
use weir_runtime::version::{ClusterVersion, Versions};

const STOP: &str = "stop all machines and start them with the new `weir`";
const MANUAL: &str = "See \"Upgrading from older releases\" in docs/changing.md";

/// Fails unless this build can join a cluster at `version`, beside the builds of its running `machines` and of its job's
/// `program`. The last is asked for only if the restart would be an upgrade.
pub fn check_rolling_upgrade(
    version: ClusterVersion,
    machines: impl Iterator<Item = Versions>,
    program: impl FnOnce() -> Option<Versions>,
) -> Result<()> {
    let older = machines.filter(|build| build.newest < Versions::own().newest);
    let Some(oldest) = older.min_by_key(|build| build.newest) else { return Ok(()) };
    ensure!(
        !oldest.is_obsolete(),
        "the cluster runs Weir 0.2.0, and a rolling upgrade starts from 0.3.0. No machine was restarted. Upgrade to \
         0.3.0 first, or {STOP}. {MANUAL}"
    );
    ensure!(
        version >= ClusterVersion::OLDEST_PEER,
        "the cluster is at version {version}, and a rolling upgrade starts from version {}. No machine was restarted. \
         Run `weir raise-version` while all machines run 0.3.0, or {STOP}. {MANUAL}",
        ClusterVersion::OLDEST_PEER
    );
    ensure!(
        !program().is_some_and(Versions::is_obsolete),
        "{}. No machine was restarted. First build the job again with 0.3.0, and run `weir upgrade --job PATH`. For \
         billing, PATH is the `weir` of 0.3.0. {MANUAL}",
        weir::program::OBSOLETE
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_upgrade_from_the_release_before_with_its_own_version_and_program_is_rolling() {
        let build = |newest| Versions { newest: ClusterVersion(newest), ..Versions::SOURCE };
        for (version, machines, program, refusal) in [
            (2, [2, 2], 2, ""),
            (2, [3, 2], 2, ""),
            (3, [4, 3], 3, ""),
            (1, [4, 4], 4, ""),
            (1, [2, 1], 1, "the cluster runs Weir 0.2.0"),
            (1, [3, 2], 2, "the cluster is at version 1"),
            (2, [2, 2], 1, "the job's program was built with Weir 0.2.0"),
        ] {
            let machines = machines.into_iter().map(build);
            match check_rolling_upgrade(ClusterVersion(version), machines, || Some(build(program))) {
                Ok(()) => assert_eq!(refusal, ""),
                Err(error) => assert!(!refusal.is_empty() && error.to_string().starts_with(refusal), "{error}"),
            }
        }
    }
}
