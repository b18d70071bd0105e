//! The machines whose `cluster.toml` is old, or has been edited.

use std::collections::BTreeMap;

/// One problem for each thing that files say in vain. `files` has what each machine says of its own.
pub(super) fn stale_files(files: &BTreeMap<String, Vec<String>>) -> Vec<String> {
    let mut machines_by_file = BTreeMap::<_, Vec<_>>::new();
    for (name, parts) in files.iter().filter(|(_, parts)| !parts.is_empty()) {
        machines_by_file.entry(parts.join("; it ")).or_default().push(name.as_str());
    }
    let describe = |(parts, names): (String, Vec<&str>)| {
        format!(
            "The cluster.toml of {} {parts}. That changes nothing: take it out of the file, and see docs/settings.md.",
            names.join(", ")
        )
    };
    machines_by_file.into_iter().map(describe).collect()
}
