//! The machines whose `cluster.toml` is old or has been edited, or whose file of the job's program has changed.

use std::collections::BTreeMap;

use crate::machine::FirstProgram;

/// One problem for each thing that files say in vain. `files` has what each machine says of its own.
pub(super) fn stale_files(files: &BTreeMap<String, Vec<String>>) -> impl Iterator<Item = String> {
    let stale = files.iter().filter(|(_, parts)| !parts.is_empty()).map(|(name, parts)| (name, parts.join("; it ")));
    with_machines(stale).map(|(parts, names)| {
        format!(
            "The cluster.toml of {names} {parts}. That changes nothing: take it out of the file, and see \
             docs/settings.md."
        )
    })
}

/// One problem for each thing that machines say is amiss with the job's program.
pub(super) fn unsound_programs(programs: &BTreeMap<String, FirstProgram>) -> impl Iterator<Item = String> {
    let unsound = programs.iter().filter_map(|(name, program)| Some((name, program.problem.clone()?)));
    let builds = programs.iter().filter_map(|(name, program)| Some((name, program.build.clone()?)));
    let builds: Vec<_> = with_machines(builds).map(|(digest, names)| format!("{digest:.8} on {names}")).collect();
    let mixture = (builds.len() > 1).then(|| {
        format!(
            "The job's program runs in different builds, which refuse each other: {}. Give all machines the same \
             file, and run `weir restart`.",
            builds.join("; ")
        )
    });
    with_machines(unsound).map(|(problem, names)| format!("On {names}, {problem}")).chain(mixture)
}

/// Each of the machines' `sayings` once, with the names of all that say it.
fn with_machines<'a>(sayings: impl Iterator<Item = (&'a String, String)>) -> impl Iterator<Item = (String, String)> {
    let mut machines = BTreeMap::<_, Vec<_>>::new();
    sayings.for_each(|(name, saying)| machines.entry(saying).or_default().push(name.as_str()));
    machines.into_iter().map(|(saying, names)| (saying, names.join(", ")))
}
