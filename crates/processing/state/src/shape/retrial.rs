//! Trying a type again, with texts from its real values.
//!
//! An id that checks its form may refuse every text that is made up. Then no whole value can be made, and in a tuple
//! nothing after the id is seen. But each real value has a text that the id takes.

use std::collections::BTreeSet;

use serde::de::DeserializeOwned;

use super::fidelity::writes_what_it_is_given;
use super::hints::Hints;
use super::walks;
use crate::encoding::borrow_bytes;

/// So many values of a type are looked into, and so many texts of each.
const MOST_VALUES: usize = 64;
const MOST_TEXTS: usize = 256;
const LONGEST_TEXT: usize = 512;

/// What real values have shown of one type so far.
#[derive(Default)]
pub(crate) struct Retrial {
    pub skipping_structs: Vec<&'static str>,
    pub is_lossy: bool,
    /// The texts that its parts have taken.
    taken: BTreeSet<String>,
    values: u64,
    looks: usize,
    longest_value: usize,
}

impl Retrial {
    /// Whether more values can show no more.
    pub fn is_over(&self) -> bool {
        self.looks >= MOST_VALUES
    }

    /// Takes in a value that was `written` so. See [`writes_what_it_has`](super::writes_what_it_has) for `write`.
    pub fn add<T: DeserializeOwned>(&mut self, written: &[u8], write: &dyn Fn(&T) -> Option<Vec<u8>>) {
        self.values += 1;
        // A longer value may have a part that the others lacked.
        if !self.values.is_power_of_two() && written.len() <= self.longest_value + self.longest_value / 8 {
            return;
        }
        self.longest_value = self.longest_value.max(written.len());
        let real_texts = self.taken.iter().cloned().chain(texts_in(written)).collect();
        let (root, hints) = walks::search::<T>(Some(Hints { real_texts, ..Hints::default() }), drop);
        self.looks = if hints.has_refusing_parts() { self.looks + 1 } else { MOST_VALUES };
        let known = self.taken.len();
        self.taken.extend(hints.by_path.values().filter_map(|&hint| hints.real_text(hint)).map(str::to_owned));
        if self.taken.len() > known {
            self.skipping_structs = root.skipping_structs();
            self.is_lossy |= !writes_what_it_is_given(&root, &hints, write);
        }
    }
}

/// Whatever could be an encoded text, wherever it begins.
fn texts_in(written: &[u8]) -> impl Iterator<Item = String> {
    let bytes = (0..written.len()).filter_map(|start| borrow_bytes(&mut &written[start..]).ok());
    let texts = bytes.filter(|it| (1..=LONGEST_TEXT).contains(&it.len())).filter_map(|it| str::from_utf8(it).ok());
    texts.take(MOST_TEXTS).map(str::to_owned)
}
