//! Settings by name, as `weir settings` shows them and `weir set` changes them.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use serde_json::{Map, Value, json};
use weir_engine::Connections;

use super::{Config, Settings};

/// The value that gives a setting its default, or takes an outside system away.
const DEFAULT: &str = "default";
/// More than any setting has. Names and values are walked by recursion, so deep ones would overflow the stack.
const MOST_DEPTH: usize = 8;

impl Config {
    /// Every setting. A part of an outside system's is called like `postgres.host`. One that is not set is null.
    pub fn named_settings(&self) -> BTreeMap<String, Value> {
        let mut named = BTreeMap::new();
        flatten("", self.settings_tree(), &mut named);
        named
    }

    /// This cluster with the setting `name` at `value`, if it could work so.
    pub(crate) fn with_setting(&self, name: &str, value: &str) -> Result<Config> {
        let name = name.replace('-', "_");
        let (tree, path): (_, Vec<_>) = (self.settings_tree(), name.split('.').collect());
        ensure!(path.len() <= MOST_DEPTH, "there is no setting `{name:.100}`: `weir settings` lists them");
        match path[0] {
            "job" => bail!("`weir upgrade` changes the job's program"),
            "workers" => bail!("`weir rescale` changes the number of workers"),
            first => {
                ensure!(tree.contains_key(first), "there is no setting `{first:.100}`: `weir settings` lists them")
            }
        }
        let attempt = |value| {
            let mut tree = tree.clone();
            put(&mut tree, &path, value)?;
            self.with_tree(tree)
        };
        let mut attempts = readings(value).into_iter().map(attempt);
        let first = attempts.next().expect("every value has a reading");
        let changed = first.or_else(|error| attempts.find(Result::is_ok).unwrap_or(Err(error)));
        let changed = changed.with_context(|| format!("`{name:.100}` cannot have that value"))?;
        changed.check_settings()?;
        changed.check_zones_of_subnets(&self.settings.subnets)?;
        changed.check_clear_text(&self.connections)?;
        ensure!(
            self.settings.awaits_import || !changed.settings.awaits_import,
            "only a new cluster can await an import: make one with --awaits-import"
        );
        Ok(changed)
    }

    fn settings_tree(&self) -> Map<String, Value> {
        let parts = [json!(self.settings), json!(self.connections)].into_iter();
        parts.flat_map(|part| if let Value::Object(fields) = part { fields } else { Map::new() }).collect()
    }

    fn with_tree(&self, tree: Map<String, Value>) -> Result<Config> {
        let systems = json!(Connections::default());
        let (connections, settings): (Map<_, _>, Map<_, _>) =
            tree.into_iter().partition(|(name, _)| systems.get(name).is_some());
        let settings: Settings = serde_json::from_value(settings.into())?;
        Ok(Config { settings, connections: serde_json::from_value(connections.into())?, ..self.clone() })
    }
}

/// What `text` may mean, likeliest first, so that nobody has to quote a time or a list. `None` is the default.
fn readings(text: &str) -> Vec<Option<Value>> {
    if text == DEFAULT {
        return vec![None];
    }
    // The parser limits the parts of a key, and the depth of lists, but not how many such keys lie within each other.
    let is_shallow = text.matches('{').count() <= MOST_DEPTH;
    let as_toml = is_shallow.then(|| text.parse::<toml::Value>().ok()).flatten().map(|value| json!(value));
    as_toml.into_iter().chain([json!(text), json!(text.split(',').collect::<Vec<_>>())]).map(Some).collect()
}

fn put(tree: &mut Map<String, Value>, path: &[&str], value: Option<Value>) -> Result<()> {
    match (path, value) {
        ([], _) => unreachable!("a name has a part"),
        ([last], None) => _ = tree.remove(*last),
        ([last], Some(value)) => _ = tree.insert((*last).to_owned(), value),
        ([first, rest @ ..], value) => {
            let section = tree.entry(*first).or_insert(Value::Null);
            if section.is_null() {
                *section = Map::new().into();
            }
            put(section.as_object_mut().with_context(|| format!("`{first}` has no parts"))?, rest, value)?;
        }
    }
    Ok(())
}

pub(super) fn flatten(prefix: &str, tree: Map<String, Value>, named: &mut BTreeMap<String, Value>) {
    for (name, value) in tree {
        match value {
            Value::Object(section) => flatten(&format!("{prefix}{name}."), section, named),
            value => _ = named.insert(format!("{prefix}{name}"), value),
        }
    }
}

/// A setting's value, as `weir set` would take it.
pub fn show_setting(value: &Value) -> String {
    match value {
        Value::Null => DEFAULT.to_owned(),
        Value::String(text) => text.clone(),
        Value::Array(items) => items.iter().map(show_setting).collect::<Vec<_>>().join(","),
        other => other.to_string(),
    }
}
