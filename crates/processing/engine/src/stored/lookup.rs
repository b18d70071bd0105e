//! One key's state.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;
use weir_catalog::TokenRange;
use weir_catalog::job::Epoch;

use super::{Entry, Program, read, read_savepoint, with_latest};
use crate::checkpoint::Manifest;
use crate::dataflow::scan_adding_fields;
use crate::{Environment, Job};

/// How much of one state an answer shows. Whoever sends the input decides how large a value is.
const MOST_BYTES: usize = 4 << 20;

/// What to look up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lookup {
    /// `OPERATOR/STATE`, or an operator for all of its states, or a broadcast table.
    pub name: String,
    /// A number, text or JSON. For keys that are pairs, the first part alone finds all that begin with it.
    pub key: String,
    /// Where to look, if not in the latest complete checkpoint.
    pub savepoint: Option<String>,
    /// How many entries of each state to give. An archive's highest slots come first.
    pub most: usize,
}

/// What a key had at one checkpoint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Found {
    /// The checkpoint.
    pub epoch: Epoch,
    /// Each state that was looked into.
    pub states: Vec<FoundState>,
}

/// What a key had in one state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FoundState {
    /// `OPERATOR/STATE`.
    pub name: String,
    /// None if the key had nothing.
    pub entries: Vec<FoundEntry>,
    /// How many more there are than were asked for, or than fit in an answer.
    pub left_out: usize,
}

/// One value.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FoundEntry {
    /// The whole key.
    pub key: Value,
    /// Only an archive has slots.
    pub slot: Option<u64>,
    /// As serde writes it. It is kept as text, so that no digit of a large sum is lost.
    pub value: Box<RawValue>,
}

/// Finds a key's state in a complete checkpoint, so never anything that a crash could still undo.
pub async fn look_up(environment: &Environment, job: &Job, lookup: &Lookup) -> Result<Found> {
    let program = Program::new(environment, job)?;
    if let Some(savepoint) = &lookup.savepoint {
        return search(&program, &read_savepoint(environment, savepoint).await?, lookup).await;
    }
    super::refuse_copy(&environment.meta).await?;
    let found = with_latest(environment, async |latest| {
        let (checkpoint, _) = latest.context("the job has not completed a checkpoint yet: see `weir status`")?;
        search(&program, &read(environment, checkpoint).await?, lookup).await
    });
    found.await
}

async fn search(program: &Program, manifest: &Manifest, lookup: &Lookup) -> Result<Found> {
    let Lookup { name: wanted, key, .. } = lookup;
    let is_wanted = |name: &&String| name.strip_prefix(wanted).is_some_and(|it| it.is_empty() || it.starts_with('/'));
    let all = || manifest.layout.states.keys();
    let known = all().map(|name| format!("`{name}`")).collect::<Vec<_>>().join(", ");
    ensure!(all().any(|name| is_wanted(&name)), "{} has no state `{wanted}`, only {known}", manifest.epoch);
    let mut states = Vec::new();
    for name in all().filter(is_wanted) {
        program.check_reads(manifest, name)?;
        states.extend(search_state(program, manifest, name, lookup).await?);
    }
    ensure!(!states.is_empty(), "`{key}` is not of the type that `{wanted}` is keyed by: give the whole key");
    Ok(Found { epoch: manifest.epoch, states })
}

/// `None` if the state has no such keys.
async fn search_state(
    program: &Program,
    manifest: &Manifest,
    name: &str,
    lookup: &Lookup,
) -> Result<Option<FoundState>> {
    let (state, added) = (program.dataflow.states[name].contents(), program.added_fields(manifest, name));
    let Some((token, wanted)) = readings(&lookup.key).find_map(|key| Some((state.locate(&key)?, key))) else {
        return Ok(None);
    };
    let parts = manifest.state.iter().filter(|part| part.name == name && part.tokens.contains(token));
    let descriptions: Vec<_> = parts.map(|part| part.description.clone()).collect();
    let mut found = FoundState { name: name.to_owned(), entries: Vec::new(), left_out: 0 };
    let mut bytes = 0;
    let mut collect = |entry: Entry<'_>| {
        let (key, value) = state.show(entry)?;
        let is_shown_so = std::iter::successors(Some(&key), |key| key.get(0)).any(|first| *first == wanted);
        if !is_shown_so && !state.has_key(entry, &wanted) {
            return Ok(());
        }
        if found.left_out == 0 {
            bytes += key.to_string().len() + value.len();
        }
        if found.entries.len() < lookup.most && bytes <= MOST_BYTES {
            found.entries.push(FoundEntry { key, slot: entry.slot, value: RawValue::from_string(value)? });
        } else {
            found.left_out += 1;
        }
        Ok(())
    };
    scan_adding_fields(state, (&descriptions, &added), TokenRange { first: token, last: token }, &mut collect).await?;
    Ok(Some(found))
}

/// What somebody who types `key` may mean: JSON, plain text, or the parts of a pair with a comma between them.
fn readings(key: &str) -> impl Iterator<Item = Value> {
    let pair = serde_json::from_str(&format!("[{key}]")).ok().filter(|_| key.contains(','));
    [serde_json::from_str(key).ok(), Some(key.into()), pair].into_iter().flatten()
}
