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

/// They last from block to block, for as long as they fit.
pub(crate) struct Patterns {
    /// By [`Fingerprint`], a place in `all`, or one beyond it. The first to have a fingerprint keeps it.
    places: [u8; 256],
    /// The first `count` are in use.
    all: Vec<Pattern>,
    count: usize,
}

#[derive(Default)]
pub(crate) struct Pattern {
    pub shape: usize,
    length: usize,
    /// For [each sixteen](each_sixteen) places, the lowest byte that each may have, and by how much it may be higher.
    ranges: [[u8x16; 2]; LENGTHS.end / 16],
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
    pub fn find(&self, fingerprint: Fingerprint, value: &[u8]) -> Option<&Pattern> {
        if self.count == 0 || !LENGTHS.contains(&value.len()) {
            return None;
        }
        self.all.get(usize::from(self.places[usize::from(fingerprint.0)])).filter(|pattern| pattern.fits(value))
    }

    /// Whether a block of so many records should get the pattern of `value`.
    #[inline(always)]
    pub fn wants(&self, records: usize, fingerprint: Fingerprint, value: &[u8]) -> bool {
        self.count < MOST_PATTERNS.min(records / RECORDS_A_PATTERN)
            && LENGTHS.contains(&value.len())
            && self.places[usize::from(fingerprint.0)] == u8::MAX
    }

    /// Adds the pattern of a `value` that has `template`, with an integer in each slot.
    #[inline(never)]
    pub fn add(&mut self, shape: usize, template: &Template, fingerprint: Fingerprint, value: &[u8]) {
        self.all.resize_with(self.all.len().max(self.count + 1), Pattern::default);
        self.all[self.count].learn(shape, template, value);
        self.places[usize::from(fingerprint.0)] = self.count as u8;
        self.count += 1;
    }

    /// Notes that the shape with this number has got another template.
    pub fn forget(&mut self, shape: usize) {
        if self.all[..self.count].iter().any(|pattern| pattern.shape == shape) && !planted("columns-keep-patterns") {
            self.clear();
        }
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
        let mut excess = u8x16::default();
        each_sixteen(value, |number, bytes| {
            let [lowest, leeway] = self.ranges[number];
            excess |= (bytes - lowest).saturating_sub(leeway);
        });
        value.len() == self.length && bytemuck::cast::<_, u128>(excess) == 0
    }

    fn learn(&mut self, shape: usize, template: &Template, value: &[u8]) {
        (self.shape, self.length) = (shape, value.len());
        let mut room = [[0; LENGTHS.end]; 2];
        let [lowest, leeway] = room.each_mut().map(|bytes| &mut bytes[..value.len()]);
        lowest.copy_from_slice(value);
        self.integers.clear();
        let mut end = 0;
        for literal in &template.literals[..template.slots()] {
            let start = end + literal.size;
            let is_negative = value[start] == b'-';
            let first = start + usize::from(is_negative);
            end = first + value[first..].iter().take_while(|byte| byte.is_ascii_digit()).count();
            lowest[first..end].fill(b'0');
            leeway[first..end].fill(9);
            // `007` and `-0` would not come back from a number.
            if end - start > 1 && !planted("columns-drop-leading-zero") {
                (lowest[first], leeway[first]) = (b'1', 8);
            }
            let digits = digits::Places::new(first..end, value.len());
            self.integers.push(Integer { text: start as u8..end as u8, is_negative, digits });
        }
        each_sixteen(lowest, |number, bytes| self.ranges[number][0] = bytes);
        each_sixteen(leeway, |number, bytes| self.ranges[number][1] = bytes);
    }
}

/// A hash of a value's length, and of the places that have digits.
#[derive(Clone, Copy, Default)]
pub(crate) struct Fingerprint(u8);

impl Fingerprint {
    #[inline(always)]
    pub fn of(value: Option<&[u8]>) -> Fingerprint {
        let Some(value) = value.filter(|value| LENGTHS.contains(&value.len())) else { return Fingerprint::default() };
        let mut hash = value.len() as u64;
        each_sixteen(value, |_, bytes| {
            let bytes: i8x16 = bytemuck::cast(bytes);
            let digits = bytes.cmp_gt(i8x16::splat(0x2f)) & bytes.cmp_lt(i8x16::splat(0x3a));
            hash = hash.rotate_left(15) ^ digits.move_mask() as u64;
        });
        Fingerprint((hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8)
    }
}

/// Gives numbered runs of sixteen bytes, which cover all of `value` and may overlap. The first four take no branch.
#[inline(always)]
fn each_sixteen(value: &[u8], mut visit: impl FnMut(usize, u8x16)) {
    let last = value.len() - 16;
    let sixteen = |number: usize| bytemuck::pod_read_unaligned(&value[last.min(16 * number)..][..16]);
    for number in 0..4 {
        visit(number, sixteen(number));
    }
    for number in 4..value.len().div_ceil(16) {
        visit(number, sixteen(number));
    }
}
