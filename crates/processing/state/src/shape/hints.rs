//! What to give the parts of a type that refuse the usual made-up values, as a date refuses the text `1`.
//!
//! A part that refuses ends the whole value, and so hides all that follows it. It is given other values until it takes one.

use std::collections::BTreeMap;

use weir_catalog::Tokenizer;

use super::BYTES;
use crate::encode;

/// Layouts hold the shapes and echoes that these lead to, so the lists must stay as they are.
const TEXTS: &[&str] = &[
    "2024-01-02T03:04:05Z",
    "2024-01-02",
    "2024-01-02T03:04:05",
    "03:04:05",
    "2024-01-02 03:04:05",
    "2024-01-02T03:04:05+00:00[UTC]",
    "Tue, 02 Jan 2024 03:04:05 +0000",
    "2024-01",
    "03:04",
    "Mon",
    "January",
    "UTC",
    "+01:00",
    "PT1S",
    "1s",
    "6f9619ff-8b86-4011-b42d-00c04fc964ff",
    "https://example.com/",
    "name@example.com",
    "192.0.2.1",
    "192.0.2.0/24",
    "1.2.3",
    "EUR",
    "DE",
    "en",
    "0000",
    "true",
];
const SMALL_NUMBERS: usize = 1001;
const LARGE_NUMBERS: &[u64] = &[2024, 10_000, 202_401, 20_240_102, 1_704_164_645, u64::MAX];
const LONGEST_BYTES: usize = 64;

/// What is known of one part.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
pub(super) enum Hint {
    /// It is a number, a text or bytes, and gets the candidate with this number.
    Single(usize),
    /// It has parts, which get that one.
    Compound(usize),
    TakesNone,
    Panics,
}

impl Hint {
    /// What to try once a part of this `kind` has refused what it got `before`. So many `real_texts` come last.
    pub fn after(before: Option<Hint>, kind: &str, has_parts: bool, real_texts: usize) -> Hint {
        let next = match before {
            None => 0,
            Some(Hint::Single(last) | Hint::Compound(last)) => last + 1,
            Some(hopeless) => return hopeless,
        };
        let count = match kind {
            BYTES => LONGEST_BYTES + 1,
            _ if has_parts || kind == "text" => TEXTS.len() + real_texts,
            _ => SMALL_NUMBERS + LARGE_NUMBERS.len(),
        };
        match next {
            _ if next >= count => Hint::TakesNone,
            _ if has_parts => Hint::Compound(next),
            _ => Hint::Single(next),
        }
    }

    pub fn candidate(self) -> Option<usize> {
        if let Hint::Single(candidate) | Hint::Compound(candidate) = self { Some(candidate) } else { None }
    }

    /// So many have been `drawn`. Every other candidate of a compound has rising numbers, as a range needs.
    pub fn number(self, drawn: u64) -> Option<u64> {
        self.candidate().map(|candidate| match (self, candidate.checked_sub(SMALL_NUMBERS)) {
            (Hint::Compound(_), _) if candidate % 2 == 0 => drawn + candidate as u64,
            (Hint::Compound(_), _) => candidate as u64 / 2,
            (_, Some(large)) => LARGE_NUMBERS[large],
            (_, None) => candidate as u64,
        })
    }

    pub fn bytes(self) -> Option<Vec<u8>> {
        if let Hint::Single(length) = self { Some(vec![b'1'; length]) } else { None }
    }
}

/// The hints for one type.
#[derive(Clone, Default)]
pub(super) struct Hints {
    pub by_path: BTreeMap<Path, Hint>,
    /// More candidates, from the job's own values. No layout rests on these.
    pub real_texts: Vec<String>,
}

impl Hints {
    pub fn text(&self, hint: Hint) -> Option<&str> {
        TEXTS.get(hint.candidate()?).copied().or_else(|| self.real_text(hint))
    }

    pub fn real_text(&self, hint: Hint) -> Option<&str> {
        self.real_texts.get(hint.candidate()?.checked_sub(TEXTS.len())?).map(String::as_str)
    }

    pub fn has_refusing_parts(&self) -> bool {
        self.by_path.values().any(|&hint| hint == Hint::TakesNone)
    }

    /// Types of one shape that agree in this are given the same values. It is the same in every build, unlike a path.
    pub fn checksum(&self) -> u64 {
        let (mut hints, mut bytes) = (Vec::from_iter(self.by_path.values()), Vec::new());
        hints.sort_unstable();
        encode(&hints, &mut bytes);
        Tokenizer::new(0).bytes(&bytes).0
    }
}

/// Where a part lies: the innermost named type around it, and a hash of the way from there.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Path(u64, &'static str);

impl Path {
    pub fn of<T>() -> Path {
        Path(0, std::any::type_name::<T>())
    }

    pub fn part(self, place: usize) -> Path {
        Path((self.0 ^ (place as u64 + 1)).wrapping_mul(0x9e37_79b9_7f4a_7c15).swap_bytes(), self.1)
    }
}
