//! What an old or edited `cluster.toml` says in vain. It changes nothing, but its author should hear of that.

use std::collections::BTreeMap;
use std::path::Path;

use serde_json::{Map, Value, json};
use weir_catalog::plan::Plan;

use super::names::{flatten, show_setting};
use super::{Config, Machine};

impl Config {
    /// Where the file at `path` is at odds with `plan`, in words.
    pub(crate) fn stale_parts(path: &Path, plan: &Plan) -> Vec<String> {
        let read = || -> anyhow::Result<_> {
            let text = weir_runtime::text::read(path)?;
            Ok((text.parse::<Config>()?, super::parse::<Map<String, Value>>(&text)?))
        };
        match read() {
            Err(error) => vec![format!("cannot be read, so the machine could not start again ({error:#})")],
            Ok(_) if !plan.is_founded() => Vec::new(),
            Ok((file, written)) => file.stale_settings(written, plan).chain(file.stale_machines(plan)).collect(),
        }
    }

    /// Only what is `written` counts. What a file leaves out is not its opinion.
    fn stale_settings(&self, mut written: Map<String, Value>, plan: &Plan) -> impl Iterator<Item = String> {
        if let Some(Value::Object(settings)) = written.remove("settings") {
            written.extend(settings);
        }
        let mut stated = BTreeMap::new();
        flatten("", written, &mut stated);
        let in_force = self.following(plan).named_settings();
        self.named_settings().into_iter().filter_map(move |(name, value)| {
            let actual = in_force.get(&name).unwrap_or(&Value::Null);
            (stated.contains_key(&name) && *actual != value).then(|| {
                format!("has `{name}` at {}, and the cluster at {}", show_setting(&value), show_setting(actual))
            })
        })
    }

    fn stale_machines(&self, plan: &Plan) -> impl Iterator<Item = String> {
        let fixed = |it: &Machine| {
            [
                ("zone", json!(it.zone())),
                ("roles", json!(it.roles)),
                ("workers", json!([Some(it.workers), it.most_workers])),
            ]
        };
        self.machines.iter().filter_map(move |machine| {
            let name = &machine.name;
            let Some(planned) = plan.wanted.machine(name) else {
                return Some(format!("has a machine {name}, which `weir add` has not added"));
            };
            let mut both = fixed(machine).into_iter().zip(fixed(&Machine::described_in(planned)));
            let ((field, _), _) = both.find(|(written, founded)| written != founded)?;
            Some(format!("gives {name} other `{field}` than it joined with"))
        })
    }
}
