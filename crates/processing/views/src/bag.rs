//! An ordered multiset of one key: a join's rows of one side, a partition's rows, or the values of `min`.
//!
//! Most keys have a few items, and a scan costs several gets. So a small bag lies whole in its *head*, which is one value.
//! Once it outgrows that, each item gets an entry of its own, and the head only counts them.

use std::ops::Bound::{Excluded, Included};

use crate::entries::Entries;
use crate::rows::{put_integer, put_sized, take_integer, take_sized};

pub(crate) struct Bag<'a> {
    key: &'a [u8],
    /// Tells it from the key's other bags. An item's entry is named by the tag, a zero and the item.
    tag: u8,
    /// How many items have entries of their own. That is all of them, or none.
    spilled: i64,
    inline: Page,
    has_changed: bool,
}

/// What a bag has of one item.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Held {
    /// Within an epoch it may be negative, since a deletion can overtake its insertion.
    pub copies: i64,
    /// On the padded side of an outer join, how many rows of the other side it matches.
    pub matches: i64,
}

/// Some of a bag's items, in order.
#[derive(Clone, Default)]
pub(crate) struct Page(Vec<u8>);

/// How far a bag has been read. Each page is larger than the one before.
pub(crate) struct Cursor {
    most: usize,
    /// The name of the last entry that was read, and how many follow it.
    after: Option<(Vec<u8>, usize)>,
}

impl Cursor {
    pub fn new(most: usize) -> Self {
        Self { most, after: None }
    }
}

impl<'a> Bag<'a> {
    pub fn empty(key: &'a [u8], tag: u8) -> Self {
        Self { key, tag, spilled: 0, inline: Page::default(), has_changed: false }
    }

    pub fn take_head(key: &'a [u8], tag: u8, rest: &mut &[u8]) -> Self {
        Self { spilled: take_integer(rest), inline: Page(take_sized(rest).into()), ..Self::empty(key, tag) }
    }

    pub fn put_head(&self, out: &mut Vec<u8>) {
        put_integer(out, self.spilled);
        put_sized(out, &self.inline.0);
    }

    /// The bags of each of `keys`, with tags from 0, whose heads are the entries that are named by their tags.
    pub fn load<const N: usize>(
        keys: impl Iterator<Item = &'a [u8]> + Clone,
        entries: &mut dyn Entries,
    ) -> Vec<[Self; N]> {
        keys.clone().for_each(|key| (0..N as u8).for_each(|tag| entries.will_get(key, &[tag])));
        let mut load = |key, tag| match entries.get(key, &[tag]) {
            Some(head) => Self::take_head(key, tag, &mut &head[..]),
            None => Self::empty(key, tag),
        };
        keys.map(|key| std::array::from_fn(|tag| load(key, tag as u8))).collect()
    }

    pub fn save(&self, entries: &mut dyn Entries) {
        if self.has_changed {
            let mut head = Vec::with_capacity(self.inline.0.len() + 18);
            self.put_head(&mut head);
            entries.set(self.key, &[self.tag], Some(&head[..]).filter(|_| !self.is_empty()));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.spilled == 0 && self.inline.0.is_empty()
    }

    pub fn will_update(&self, item: &[u8], entries: &mut dyn Entries) {
        if self.spilled > 0 {
            entries.will_get(self.key, &self.name(item));
        }
    }

    pub fn will_read(&self, backward: bool, most: usize, entries: &mut dyn Entries) {
        if self.spilled > 0 {
            let most = most.min(self.spilled as usize);
            entries.will_scan(self.key, (Included(&[self.tag, 0]), Excluded(&[self.tag, 1])), backward, most);
        }
    }

    /// Gives how many copies it had before.
    pub fn add(&mut self, item: &[u8], weight: i64, entries: &mut dyn Entries) -> i64 {
        self.update(item, |held| Held { copies: held.copies + weight, ..held }, entries)[0].copies
    }

    /// Gives what it held of `item` before, and what it holds now. An item without copies takes no room.
    pub fn update(&mut self, item: &[u8], change: impl FnOnce(Held) -> Held, entries: &mut dyn Entries) -> [Held; 2] {
        if self.spilled > 0 {
            let name = self.name(item);
            let before = entries.get(self.key, &name).map_or_else(Held::default, |it| Held::take(&mut &it[..]));
            let after = change(before);
            self.set_entry(&name, before, after, entries);
            return [before, after];
        }
        let both = self.inline.update(item, change);
        self.has_changed = true;
        // An update of a key's only row may add the new one first.
        if self.inline.0.len() > entries.inline_bytes() && self.inline.iter().nth(2).is_some() {
            for (item, held) in std::mem::take(&mut self.inline).iter() {
                self.set_entry(&self.name(item), Held::default(), held, entries);
            }
        }
        both
    }

    /// Its least item, or its greatest.
    pub fn outermost(&self, backward: bool, entries: &mut dyn Entries) -> Option<Vec<u8>> {
        if self.spilled == 0 {
            let found = if backward { self.inline.iter().last() } else { self.inline.iter().next() };
            return found.map(|(item, _)| item.into());
        }
        let found = entries.scan(self.key, (Included(&[self.tag, 0]), Excluded(&[self.tag, 1])), backward, 1).pop();
        found.map(|(name, _)| name[2..].into())
    }

    /// Between two pages, items that have been read may be changed or removed.
    pub fn next_page(&self, cursor: &mut Cursor, entries: &mut dyn Entries) -> Option<Page> {
        let (last, left) = match cursor.after.take() {
            Some((_, 0)) => return None,
            Some(after) => after,
            None if self.spilled > 0 => (vec![self.tag], self.spilled as usize),
            None => {
                cursor.after = Some((Vec::new(), 0));
                return Some(self.inline.clone());
            }
        };
        let (most, mut page) = (cursor.most.min(entries.batch_rows()).min(left), Vec::new());
        let mut found = entries.scan(self.key, (Excluded(&last), Excluded(&[self.tag, 1])), false, most);
        assert_eq!(found.len(), most, "a bag's head counts its entries");
        for (name, held) in &found {
            put_sized(&mut page, &name[2..]);
            page.extend_from_slice(held);
        }
        *cursor = Cursor { most: 4 * most, after: found.pop().map(|(name, _)| (name, left - most)) };
        Some(Page(page))
    }

    fn set_entry(&mut self, name: &[u8], before: Held, after: Held, entries: &mut dyn Entries) {
        let mut value = Vec::with_capacity(18);
        after.put(&mut value);
        entries.set(self.key, name, Some(&value[..]).filter(|_| after.copies != 0));
        let gained = i64::from(after.copies != 0) - i64::from(before.copies != 0);
        self.spilled += gained;
        self.has_changed |= gained != 0;
    }

    fn name(&self, item: &[u8]) -> Vec<u8> {
        [&[self.tag, 0], item].concat()
    }
}

impl Page {
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], Held)> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || (!rest.is_empty()).then(|| (take_sized(&mut rest), Held::take(&mut rest))))
    }

    fn update(&mut self, item: &[u8], change: impl FnOnce(Held) -> Held) -> [Held; 2] {
        let (mut rest, mut place, mut before) = (&self.0[..], 0..0, Held::default());
        while !rest.is_empty() {
            let (order, held) = (take_sized(&mut rest).cmp(item), Held::take(&mut rest));
            let end = self.0.len() - rest.len();
            if order.is_eq() {
                (place.end, before) = (end, held);
            }
            if order.is_ge() {
                break;
            }
            place = end..end;
        }
        let after = change(before);
        self.0.drain(place.clone());
        if after.copies != 0 {
            let later = self.0.len() - place.start;
            self.0.reserve(item.len() + 27);
            put_sized(&mut self.0, item);
            after.put(&mut self.0);
            self.0[place.start..].rotate_left(later);
        }
        [before, after]
    }
}

impl Held {
    fn put(self, out: &mut Vec<u8>) {
        put_integer(out, self.copies);
        put_integer(out, self.matches);
    }

    fn take(rest: &mut &[u8]) -> Self {
        Self { copies: take_integer(rest), matches: take_integer(rest) }
    }
}
