//! The quick way to cut a value whose tokens are all integers, as in most measurements.
//!
//! Finding where one token ends and the next begins is most of the work, and each step waits for the last. But a block's
//! integers come in only a few lengths. A *pattern*, such as `{"meter":####,"wh":-##}`, says which bytes each place may
//! have. A value that fits it has its tokens at known places, and gets the same cells as from the lexer.

use std::ops::Range;

use weir_runtime::faults::planted;
use wide::{CmpGt, CmpLt, i8x16, u8x16};

use crate::cell::{Cell, INTEGER};
use crate::{digits, template::Template};

const LENGTHS: Range<usize> = 16..256;
/// A block gets another pattern for each so many records, since making one takes as long as cutting a few.
const RECORDS_A_PATTERN: usize = 8;
const MOST_PATTERNS: usize = 32;

/// Those of one block.
pub(crate) struct Patterns {
    /// By [`fingerprint`], a place in `all`, or one beyond it. The first to have a fingerprint keeps it.
    places: [u8; 256],
    /// The first `count` are this block's.
    all: Vec<Pattern>,
    count: usize,
}

#[derive(Default)]
pub(crate) struct Pattern {
    pub shape: usize,
    /// The lowest byte that each place may have, and by how much it may be higher.
    lowest: Vec<u8>,
    leeway: Vec<u8>,
    integers: Vec<Integer>,
}

struct Integer {
    /// With its sign.
    text: Range<u8>,
    is_negative: bool,
    digits: digits::Places,
}

impl Default for Patterns {
    fn default() -> Patterns {
        Patterns { places: [u8::MAX; 256], all: Vec::new(), count: 0 }
    }
}

impl Patterns {
    /// The one that `value` fits.
    #[inline(always)]
    pub fn find(&self, value: &[u8]) -> Option<&Pattern> {
        if self.count == 0 || !LENGTHS.contains(&value.len()) {
            return None;
        }
        self.all.get(usize::from(self.places[fingerprint(value)])).filter(|pattern| pattern.fits(value))
    }

    /// Whether a block of so many records should get the pattern of `value`.
    #[inline(always)]
    pub fn wants(&self, records: usize, value: &[u8]) -> bool {
        self.count < MOST_PATTERNS.min(records / RECORDS_A_PATTERN)
            && LENGTHS.contains(&value.len())
            && self.places[fingerprint(value)] == u8::MAX
    }

    /// Adds the pattern of a `value` that has `template`, with an integer in each slot.
    #[inline(never)]
    pub fn add(&mut self, shape: usize, template: &Template, value: &[u8]) {
        self.all.resize_with(self.all.len().max(self.count + 1), Pattern::default);
        self.all[self.count].learn(shape, template, value);
        self.places[fingerprint(value)] = self.count as u8;
        self.count += 1;
    }

    pub fn clear(&mut self) {
        (self.places, self.count) = ([u8::MAX; 256], 0);
    }
}

impl Pattern {
    /// Adds the tokens of a value that fits. Fails if one of them is too large for an integer.
    #[inline(always)]
    pub fn cut(&self, value: &[u8], cells: &mut Vec<Cell>) -> Option<()> {
        for Integer { is_negative, digits, .. } in &self.integers {
            let magnitude = i64::try_from(digits.read(value)?).ok()?;
            cells.push(Cell { kind: INTEGER, content: if *is_negative { -magnitude } else { magnitude } });
        }
        Some(())
    }

    /// Where the token of `slot` lies.
    #[inline(always)]
    pub fn place_of(&self, slot: usize) -> Range<usize> {
        let Range { start, end } = self.integers[slot].text;
        start.into()..end.into()
    }

    #[inline(always)]
    fn fits(&self, value: &[u8]) -> bool {
        if value.len() != self.lowest.len() || value.len() != self.leeway.len() {
            return false;
        }
        let mut excess = u8x16::default();
        each_sixteen(value, |at| {
            let sixteen = |bytes: &[u8]| bytemuck::pod_read_unaligned::<u8x16>(&bytes[at..at + 16]);
            excess |= (sixteen(value) - sixteen(&self.lowest)).saturating_sub(sixteen(&self.leeway));
        });
        bytemuck::cast::<_, u128>(excess) == 0
    }

    fn learn(&mut self, shape: usize, template: &Template, value: &[u8]) {
        self.shape = shape;
        value.clone_into(&mut self.lowest);
        self.leeway.clear();
        self.leeway.resize(value.len(), 0);
        self.integers.clear();
        let mut end = 0;
        for literal in &template.literals[..template.slots()] {
            let start = end + literal.size;
            let is_negative = value[start] == b'-';
            let first = start + usize::from(is_negative);
            end = first + value[first..].iter().take_while(|byte| byte.is_ascii_digit()).count();
            self.lowest[first..end].fill(b'0');
            self.leeway[first..end].fill(9);
            // `007` and `-0` would not come back from a number.
            if end - start > 1 && !planted("columns-drop-leading-zero") {
                (self.lowest[first], self.leeway[first]) = (b'1', 8);
            }
            let digits = digits::Places::new(first..end, value.len());
            self.integers.push(Integer { text: start as u8..end as u8, is_negative, digits });
        }
    }
}

/// A hash of the length of `value`, and of the places that have digits.
#[inline(always)]
fn fingerprint(value: &[u8]) -> usize {
    let mut hash = value.len() as u64;
    each_sixteen(value, |at| {
        let bytes: i8x16 = bytemuck::pod_read_unaligned(&value[at..at + 16]);
        let digits = bytes.cmp_gt(i8x16::splat(0x2f)) & bytes.cmp_lt(i8x16::splat(0x3a));
        hash = hash.rotate_left(15) ^ digits.move_mask() as u64;
    });
    (hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as usize
}

/// Gives places from which runs of sixteen bytes cover all of `value`. The last may overlap the one before.
#[inline(always)]
fn each_sixteen(value: &[u8], mut visit: impl FnMut(usize)) {
    let (mut at, last) = (0, value.len() - 16);
    while at < last {
        visit(at);
        at += 16;
    }
    visit(last);
}
