//! The text that values of one shape have in common.

use crate::cell::Cell;
use crate::lexer::Text;
use crate::wire::{put_count, put_sized, take_sized};
use crate::{MOST_SLOTS, Malformed};

/// Literal texts, with a slot between each two.
#[derive(Default)]
pub(crate) struct Template {
    pub literals: Vec<Literal>,
    /// Each literal's size and bytes, as a block has them.
    text: Vec<u8>,
}

impl PartialEq for Template {
    fn eq(&self, other: &Template) -> bool {
        self.text == other.text
    }
}

pub(crate) struct Literal {
    /// Its first bytes, which are mostly all, and then zeros.
    head: [u8; HEAD_BYTES],
    /// Has ones where `head` counts.
    mask: u128,
    start: usize,
    pub size: usize,
}

const HEAD_BYTES: usize = 16;

impl Template {
    /// Becomes the template of the value that starts at `at`, and adds its tokens to `cells`. Fails if that is not text.
    pub fn learn(&mut self, value: Text<'_>, mut at: usize, cells: &mut Vec<Cell>) -> Option<()> {
        self.clear();
        let mut literal_start = at;
        while at < value.end {
            match value.buffer[at] {
                b'{' | b'}' | b':' | b',' | b' ' | b'\t' | b'\n' | b'\r' => at += 1,
                ..b' ' | 0x7f.. => return None,
                first => match value.token(at) {
                    // A field's name belongs to the template.
                    Some((_, end)) if first == b'"' && value.buffer[end..].trim_ascii_start()[0] == b':' => at = end,
                    Some((cell, end)) if self.literals.len() < MOST_SLOTS => {
                        self.add(&value.buffer[literal_start..at]);
                        cells.push(cell);
                        (literal_start, at) = (end, end);
                    }
                    None if first != b'"' => at += 1,
                    _ => return None,
                },
            }
        }
        self.add(&value.buffer[literal_start..at]);
        Some(())
    }

    pub fn of<'a>(literals: impl Iterator<Item = &'a [u8]>) -> Template {
        let mut template = Template::default();
        literals.for_each(|literal| template.add(literal));
        template
    }

    /// Becomes the template that is one slot and nothing else.
    pub fn make_bare(&mut self) {
        self.clear();
        (0..2).for_each(|_| self.add(b""));
    }

    pub fn is_bare(&self) -> bool {
        self.text == [0, 0]
    }

    #[inline(always)]
    pub fn slots(&self) -> usize {
        self.literals.len() - 1
    }

    #[inline(always)]
    pub fn text_of(&self, literal: &Literal) -> &[u8] {
        &self.text[literal.start..][..literal.size]
    }

    /// Where `literal` ends, if `value` has it at `at`.
    #[inline(always)]
    pub fn pass(&self, literal: &Literal, value: Text<'_>, at: usize) -> Option<usize> {
        let end = at.wrapping_add(literal.size);
        let is_there = u128::from_le_bytes(*value.window(at).first_chunk()?) & literal.mask
            == u128::from_le_bytes(literal.head)
            && end <= value.end
            && (literal.size <= HEAD_BYTES || value.buffer[at..end] == *self.text_of(literal));
        is_there.then_some(end)
    }

    /// Appends all of a shape but its columns.
    pub fn write(&self, key_slot: Option<usize>, output: &mut Vec<u8>) {
        put_count(self.slots(), output);
        put_count(key_slot.map_or(0, |slot| slot + 1), output);
        output.extend_from_slice(&self.text);
    }

    pub fn read(input: &mut &[u8], slots: usize) -> Result<Template, Malformed> {
        let mut template = Template { literals: Vec::with_capacity(slots + 1), text: Vec::with_capacity(16 * slots) };
        (0..=slots).try_for_each(|_| take_sized(input).map(|text| template.add(text)))?;
        Ok(template)
    }

    fn clear(&mut self) {
        self.literals.clear();
        self.text.clear();
    }

    fn add(&mut self, text: &[u8]) {
        let (mut head, head_bytes) = ([0; HEAD_BYTES], text.len().min(HEAD_BYTES));
        head[..head_bytes].copy_from_slice(&text[..head_bytes]);
        let mask = !u128::MAX.unbounded_shl(8 * head_bytes as u32);
        put_sized(text, &mut self.text);
        self.literals.push(Literal { head, mask, start: self.text.len() - text.len(), size: text.len() });
    }
}
