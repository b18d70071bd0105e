//! Which files of a table must be merged by key, and which can be read alone or left out.
//!
//! A table that grows, such as readings by meter and time, hides few of its old rows. Its runs have different ranks, or are
//! known to have only added keys. Their files need no sorting, and as a rule not even their keys.

use serde::{Deserialize, Serialize};
use weir_catalog::ledger::{Bounds, Run};

use super::Stream;
use crate::file::{LONGEST_CHAIN, Listed};

const ANY_RANK: Bounds<u64> = Bounds { first: 0, last: u64::MAX };

/// Some files of one run.
pub(crate) struct Layer {
    pub files: Vec<Listed>,
    /// Whether two of them may hold the same key.
    pub overlapping: bool,
    /// Whether an older layer may hold one of its keys.
    pub may_replace: bool,
}

/// A file to read.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Input {
    pub listed: Listed,
    pub role: Role,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Role {
    /// No other file has any of its keys.
    Alone,
    /// Of the files that have a key, only the last counts.
    Merged,
    /// The same, but its own rows are not given.
    Hiding,
}

impl Layer {
    pub fn of(run: &Run, files: Vec<Listed>) -> Self {
        Self { files, overlapping: run.overlapping, may_replace: run.added != Some(run.rows) }
    }

    fn ranks(&self) -> Option<Bounds<u64>> {
        Bounds::around(self.files.iter().map(ranks))
    }
}

fn ranks(listed: &Listed) -> Bounds<u64> {
    listed.file.ranks.unwrap_or(ANY_RANK)
}

/// For each of `layers`, oldest first, what to read of it to get the newest row of each key.
///
/// A file whose rows are not `wanted` is left out, unless it may hide older ones.
pub(crate) fn newest_rows(layers: Vec<Layer>, wanted: impl Fn(&Listed) -> bool) -> Vec<Vec<Input>> {
    let all = Vec::from_iter(layers.iter().map(Layer::ranks));
    let replacing = Vec::from_iter(layers.iter().zip(&all).map(|(layer, ranks)| ranks.filter(|_| layer.may_replace)));
    let inputs = |(index, Layer { files, overlapping, may_replace }): (usize, Layer)| {
        let input = |listed: Listed| {
            let meets = |others: &[Option<Bounds<u64>>]| others.iter().flatten().any(|it| it.overlaps(ranks(&listed)));
            let may_hide = overlapping || may_replace && meets(&all[..index]);
            let role = if may_hide || meets(&replacing[index + 1..]) { Role::Merged } else { Role::Alone };
            (may_hide || wanted(&listed)).then_some(Input { listed, role })
        };
        files.into_iter().filter_map(input).collect()
    };
    layers.into_iter().enumerate().map(inputs).collect()
}

/// What to read to get the rows of each of `layers`, none of which hides another's.
///
/// A layer of linked files shares the stream of the one before it, so that each chain is decoded once for all its epochs.
pub(super) fn all_rows(layers: impl Iterator<Item = Layer>, wanted: impl Fn(&Listed) -> bool) -> Vec<Stream> {
    let (mut streams, mut room) = (Vec::<Stream>::new(), 0);
    for inputs in layers.flat_map(|layer| newest_rows(vec![layer], &wanted)).filter(|inputs| !inputs.is_empty()) {
        let is_alone = inputs.iter().all(|input| input.role == Role::Alone);
        let is_linked = inputs.iter().any(|input| !input.listed.earlier.is_empty());
        if let Some(last) = streams.last_mut().filter(|_| room > 0 && is_alone && is_linked) {
            last.inputs.extend(inputs);
            (last.has_versions, room) = (true, room - 1);
        } else {
            streams.push(inputs.into());
            room = if is_alone { LONGEST_CHAIN - 1 } else { 0 };
        }
    }
    streams
}

/// What to read to get a row for each key that first appears in a layer that is not counted.
///
/// Each layer, oldest first, comes with whether it is counted.
pub(crate) fn first_rows(layers: impl IntoIterator<Item = (Layer, bool)>) -> Vec<Input> {
    // A counted layer matters only where a newer one that is not counted may have its keys.
    let muted = |(layer, is_counted): (Layer, bool)| {
        (Layer { may_replace: layer.may_replace && !is_counted, ..layer }, is_counted)
    };
    let (layers, counted): (Vec<_>, Vec<_>) = layers.into_iter().map(muted).unzip();
    let layers = newest_rows(layers, |_| true).into_iter().zip(counted).rev();
    let inputs = layers.flat_map(|(inputs, is_counted)| inputs.into_iter().map(move |input| (input, is_counted)));
    let kept = |(input, is_counted): (Input, bool)| match (is_counted, input.role) {
        (false, _) => Some(input),
        (true, Role::Alone) => None,
        (true, _) => Some(Input { role: Role::Hiding, ..input }),
    };
    inputs.filter_map(kept).collect()
}
