//! The machines whose `cluster.toml` is old or has been edited, or that cannot run the job's program or reach the bucket.

use std::collections::BTreeMap;

use super::UNSOUND_PROGRAM;
use crate::machine::{ProgramReport, Prospects};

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
pub(super) fn unsound_programs(prospects: &BTreeMap<String, Prospects>) -> impl Iterator<Item = String> {
    let (mut lacks, mut builds) = (Vec::new(), Vec::new());
    for (name, Prospects { program, .. }) in prospects {
        match program {
            ProgramReport::Sound => {}
            ProgramReport::Offered(digest) => builds.push((name, digest.clone())),
            ProgramReport::Lacking(advice) => lacks.push((name, advice.clone())),
        }
    }
    let builds: Vec<_> = with_machines(builds).map(|(digest, names)| format!("{digest:.8} on {names}")).collect();
    let mixture = (!builds.is_empty()).then(|| {
        format!(
            "{UNSOUND_PROGRAM} has yet to be found the same on most of its machines: {}. Start those that are \
             down, and give all the same file.",
            builds.join("; ")
        )
    });
    with_machines(lacks)
        .map(|(advice, names)| format!("{UNSOUND_PROGRAM} is missing on {names}: {advice}."))
        .chain(mixture)
}

/// One problem for each thing that would keep machines from starting again.
pub(super) fn warnings(prospects: &BTreeMap<String, Prospects>) -> impl Iterator<Item = String> {
    let each = prospects.iter().flat_map(|(name, prospects)| {
        prospects.warnings.iter().chain(&prospects.restart_hindrance).map(move |warning| (name, warning.clone()))
    });
    with_machines(each).map(|(warning, names)| format!("On {names}, {}.", warning.trim_end_matches('.')))
}

/// One problem for each way in which the bucket fails machines, while no job says so.
pub(super) fn bucket_outages(prospects: &BTreeMap<String, Prospects>) -> impl Iterator<Item = String> {
    let each = prospects.iter().filter_map(|(name, prospects)| Some((name, prospects.bucket_problem.clone()?)));
    with_machines(each).map(|(problem, names)| format!("The bucket fails on {names}: {problem}"))
}

/// Each of the machines' `sayings` once, with the names of all that say it.
fn with_machines<'a>(
    sayings: impl IntoIterator<Item = (&'a String, String)>,
) -> impl Iterator<Item = (String, String)> {
    let mut machines = BTreeMap::<_, Vec<_>>::new();
    sayings.into_iter().for_each(|(name, saying)| machines.entry(saying).or_default().push(name.as_str()));
    machines.into_iter().map(|(saying, names)| (saying, names.join(", ")))
}
