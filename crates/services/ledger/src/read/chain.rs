//! Files that are opened together, because the later ones are [linked](crate::file) to the earlier.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_catalog::extents::Span;
use weir_catalog::ledger::Bounds;
use weir_runtime::faults::planted;

use super::{Input, Role, Selection};
use crate::column::Column;
use crate::error::ReadError;
use crate::file::{ChainReader, Lacking, Listed, OpenFile};
use crate::order::{first_failing, token};

/// Those files of one chain whose rows are wanted. Most often that is one file, which needs no other.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Chain {
    /// Oldest first, each with its place in its stream.
    pub files: Vec<(usize, Input)>,
    /// The token and rank of the first row in any of them, and of the last.
    pub positions: Bounds<(u32, u64)>,
}

impl Chain {
    /// Groups `files`, which are in the order of their places, and orders the groups by their first rows.
    pub fn all_of(mut files: Vec<(usize, Input)>) -> Vec<Chain> {
        files.sort_by_key(|(_, input)| Reverse(input.listed.earlier.len()));
        let (mut chains, mut needed_by) = (Vec::<Chain>::new(), BTreeMap::<_, usize>::new());
        for (place, input) in files {
            let Listed { file, earlier, .. } = &input.listed;
            let positions =
                Bounds { first: (file.tokens.first, file.first_rank), last: (file.tokens.last, file.last_rank) };
            if let Some(number) = needed_by.remove(&(file.span.extent, file.span.offset)) {
                let chain = &mut chains[number];
                chain.positions = Bounds::around([chain.positions, positions]).expect("there are two");
                chain.files.insert(0, (place, input));
            } else {
                needed_by.extend(earlier.iter().map(|span| ((span.extent, span.offset), chains.len())));
                chains.push(Chain { files: vec![(place, input)], positions });
            }
        }
        chains.sort_by_key(|chain| chain.positions.first);
        chains
    }

    pub fn inputs(&self) -> impl Iterator<Item = &Input> {
        self.files.iter().map(|(_, input)| input)
    }

    /// About how many rows it has when it is open.
    pub fn rows(&self) -> u64 {
        let hidden = self.inputs().skip(1).filter(|it| it.role != Role::Alone).map(|it| it.listed.file.linked_rows);
        self.inputs().map(|input| input.listed.file.rows).sum::<u64>().saturating_sub(hidden.sum())
    }

    pub fn string_bytes(&self) -> u64 {
        self.inputs().map(|input| input.listed.file.string_bytes).sum()
    }

    /// The length of all files that it may need.
    pub fn bytes(&self) -> u64 {
        self.last().chain().map(|span| span.length).sum()
    }

    /// How many files it needs.
    pub fn length(&self) -> usize {
        self.last().earlier.len() + 1
    }

    /// What to read of each of those, in order to decode the stored columns at `positions`.
    pub fn spans(&self, positions: &[usize]) -> Vec<Span> {
        match self.last() {
            only if only.earlier.is_empty() => vec![only.file.span.slice(only.bytes_of(positions))],
            last => last.chain().map(|span| if positions.is_empty() { span.slice(0..0) } else { span }).collect(),
        }
    }

    /// Opens each of its files, given what [`Chain::spans`] asked for.
    ///
    /// Rows may be left out if they lie outside `tokens`, or if a neighbour in the chain hides them.
    pub fn open(
        &self,
        Selection { schema, tokenizer, .. }: &Selection,
        (positions, tokens): (&[usize], Bounds<u32>),
        bytes: &[Bytes],
    ) -> Result<Vec<OpenFile>, ReadError> {
        if bytes.len() == 1 || positions.is_empty() {
            return self.inputs().map(|it| OpenFile::new(schema, &it.listed, positions, bytes[0].clone())).collect();
        }
        let at = |link: usize| self.files.iter().find(|(_, input)| input.listed.earlier.len() == link);
        let merged_at = |link: usize| at(link).filter(|(_, input)| input.role != Role::Alone).map(|(place, _)| *place);
        let pick = |keys: &Column| {
            let (all, token) = (0..keys.len(), |row| token(&keys.value(row), tokenizer));
            first_failing(all.clone(), |row| token(row) < tokens.first)..first_failing(all, |row| {
                token(row) <= tokens.last
            })
        };
        let listed_rows = |link| at(link).map(|(_, input)| input.listed.file.rows);
        let (lacking, mut opened) = (Lacking::in_chain(schema, &bytes[0])?, Vec::new());
        let places = Vec::from_iter(positions.iter().filter_map(|&position| lacking.place_of(position)));
        let mut reader = ChainReader::new(&lacking.narrow(schema), (bytes, listed_rows), &places, pick)?;
        let mut spared_by_last: Option<Vec<Range<usize>>> = None;
        for link in 0..bytes.len() {
            let (contents, pairing) = reader.advance()?;
            let mut rows = spared_by_last.take();
            if let (Some(pairing), Some(own), Some(next)) = (pairing, merged_at(link), merged_at(link + 1)) {
                if own > next || planted("ledger-prefers-the-older-of-a-chain") {
                    spared_by_last = Some(pairing.unpaired_new().collect());
                } else {
                    // If that brings back a row which the last file hides, the merge will drop it.
                    rows = Some(pairing.unpaired_old().collect());
                }
            }
            if let Some((_, input)) = at(link) {
                let contents = lacking.fill(schema, contents);
                opened.push(OpenFile::of_contents(schema, input.listed.file.epochs.first, positions, contents, rows));
            }
        }
        Ok(opened)
    }

    fn last(&self) -> &Listed {
        &self.files[self.files.len() - 1].1.listed
    }
}
