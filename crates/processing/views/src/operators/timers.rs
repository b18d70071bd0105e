//! Finds the keys and rows whose [`Deadline`]s have passed, at a cost that follows their number.
//!
//! A node with deadlines is partitioned by *buckets* of keys, so that a key and its timers stay on one worker. A bucket has
//! the entries of its keys, and for each deadline its timers, in the order of their values.

use std::ops::Bound::{Excluded, Included};

use datafusion::arrow::datatypes::DataType;
use siphasher::sip::SipHasher13;

use crate::changes::Changes;
use crate::clocks::Deadline;
use crate::entries::{Entries, Names};
use crate::expressions::evaluate;
use crate::net::{Change, Net};
use crate::rows::{AFTER_ALL, put_integer, put_sized, take_integer, take_sized};

const BUCKETS: u16 = 1024;
/// The first byte of a name: of a key's own entry, or of a timer.
const OWN: u8 = 0;
const TIMER: u8 = 1;
const FIRST_PAGE: usize = 8;

pub(super) fn bucket_of(key: &[u8]) -> [u8; 2] {
    (SipHasher13::new().hash(key) as u16 % BUCKETS).to_be_bytes()
}

/// The entries of keys, as they lie in their buckets.
pub(super) struct Bucketed<'a> {
    pub buckets: &'a mut dyn Entries,
}

impl Bucketed<'_> {
    /// Removes all entries of `keys`.
    pub fn remove(&mut self, keys: &[&[u8]]) {
        let (all, most) = ((Included(&[][..]), Excluded(&[AFTER_ALL; 2][..])), self.batch_rows());
        keys.iter().for_each(|key| self.will_scan(key, all, false, most));
        for key in keys {
            let mut may_have_more = true;
            while may_have_more {
                let found = self.scan(key, all, false, most);
                found.iter().for_each(|(name, _)| self.set(key, name, None));
                may_have_more = found.len() == most;
            }
        }
    }

    fn name(key: &[u8], name: &[u8]) -> Vec<u8> {
        let mut whole = Vec::with_capacity(key.len() + name.len() + 4);
        whole.push(OWN);
        put_sized(&mut whole, key);
        whole.extend_from_slice(name);
        whole
    }

    /// Operators give both ends of every range.
    fn within<T>(key: &[u8], (low, high): Names<'_>, read: impl FnOnce(&[u8], Names<'_>) -> T) -> T {
        let [low, high] = [low, high].map(|end| end.map(|name| Self::name(key, name)));
        read(&bucket_of(key), (low.as_ref().map(Vec::as_slice), high.as_ref().map(Vec::as_slice)))
    }
}

impl Entries for Bucketed<'_> {
    fn get(&mut self, key: &[u8], name: &[u8]) -> Option<Vec<u8>> {
        self.buckets.get(&bucket_of(key), &Self::name(key, name))
    }

    fn set(&mut self, key: &[u8], name: &[u8], value: Option<&[u8]>) {
        self.buckets.set(&bucket_of(key), &Self::name(key, name), value);
    }

    fn scan(&mut self, key: &[u8], names: Names<'_>, backward: bool, most: usize) -> Vec<(Vec<u8>, Vec<u8>)> {
        let mut found = Self::within(key, names, |bucket, names| self.buckets.scan(bucket, names, backward, most));
        let prefix = Self::name(key, &[]).len();
        found.iter_mut().for_each(|(name, _)| drop(name.drain(..prefix)));
        found
    }

    fn will_get(&mut self, key: &[u8], name: &[u8]) {
        self.buckets.will_get(&bucket_of(key), &Self::name(key, name));
    }

    fn will_scan(&mut self, key: &[u8], names: Names<'_>, backward: bool, most: usize) {
        Self::within(key, names, |bucket, names| self.buckets.will_scan(bucket, names, backward, most));
    }

    fn batch_rows(&self) -> usize {
        self.buckets.batch_rows()
    }

    fn inline_bytes(&self) -> usize {
        self.buckets.inline_bytes()
    }
}

/// Those of one deadline. Each is named by its value, its key and any row, and has the row's copies.
pub(super) struct Timers {
    deadline: Deadline,
    prefix: [u8; 3],
    /// For each bucket, a value that none of its timers is below. `None` if it has no timers.
    earliest: Vec<Option<Vec<u8>>>,
}

impl Timers {
    /// For the deadline with this number.
    pub fn new((number, deadline): (usize, &Deadline)) -> Timers {
        let [high, low] = (number as u16).to_be_bytes();
        Timers {
            deadline: deadline.clone(),
            prefix: [TIMER, high, low],
            earliest: vec![Some(Vec::new()); BUCKETS.into()],
        }
    }

    pub fn deadline(&self) -> &Deadline {
        &self.deadline
    }

    /// Gives each of `changes` a timer, for its row if it `has_rows`, and else for its key. Those have these `types`.
    pub fn set(&mut self, changes: &[Change], has_rows: bool, types: &[DataType], entries: &mut dyn Entries) {
        for changes in changes.chunks(entries.batch_rows()) {
            let timed = changes.iter().map(|it| (if has_rows { it.item } else { it.key }, it.weight));
            let (timed, mut timers) = (Changes::from_rows(timed, types), Vec::new());
            // A row whose value fails is kept.
            for (sound, values) in evaluate(std::slice::from_ref(&self.deadline.value), &timed, &mut Vec::new()) {
                for (Change { key, item, weight }, value) in
                    sound.iter().map(|&it| changes[it]).zip(values.encode().iter())
                {
                    let (bucket, mut name) = (bucket_of(key), [&self.prefix, value].concat());
                    put_sized(&mut name, key);
                    name.extend_from_slice(item);
                    let earliest = &mut self.earliest[usize::from(u16::from_be_bytes(bucket))];
                    if earliest.as_deref().is_none_or(|earliest| value < earliest) {
                        *earliest = Some(value.into());
                    }
                    timers.push((bucket, name, value.len(), weight));
                }
            }
            timers.iter().filter(|_| has_rows).for_each(|(bucket, name, ..)| entries.will_get(bucket, name));
            for (bucket, name, length, weight) in timers {
                let before = has_rows.then(|| entries.get(&bucket, &name)).flatten();
                let (copies, mut entry) = (before.map_or(0, |it| take_integer(&mut &it[..])) + weight, Vec::new());
                [copies, length as i64].into_iter().for_each(|number| put_integer(&mut entry, number));
                entries.set(&bucket, &name, Some(&entry[..]).filter(|_| copies != 0));
            }
        }
    }

    /// Removes a batch of those that are due at `cut`, and gives each with its copies. It is empty only if none is left.
    pub fn take_due(&mut self, cut: &[u8], entries: &mut dyn Entries) -> Net {
        let is_due = |value: &[u8]| value < cut || self.deadline.is_inclusive && value == cut;
        let (prefix, end, mut due, mut count) = (self.prefix, self.end(), Net::default(), 0);
        let mut buckets = Vec::from_iter((0..BUCKETS).map(u16::to_be_bytes).zip(&mut self.earliest));
        buckets.retain_mut(|(bucket, earliest)| {
            earliest.take_if(|it| it.is_empty() && !entries.owns(bucket));
            earliest.as_deref().is_some_and(is_due)
        });
        let first = |earliest: &Option<Vec<u8>>| [&prefix, earliest.as_deref().unwrap_or_default()].concat();
        for some in buckets.chunks_mut(64) {
            some.iter()
                .for_each(|it| entries.will_scan(&it.0, (Included(&first(it.1)), Excluded(&end)), false, FIRST_PAGE));
            for (bucket, earliest) in some {
                let mut most = FIRST_PAGE;
                while earliest.as_deref().is_some_and(is_due) {
                    if count >= entries.batch_rows() {
                        return due;
                    }
                    let found = entries.scan(bucket, (Included(&first(earliest)), Excluded(&end)), false, most);
                    for (name, entry) in &found {
                        let (value, change) = read_timer(name, entry);
                        value.clone_into(earliest.get_or_insert_default());
                        if !is_due(value) {
                            break;
                        }
                        due.add(change.key, &[change.item], change.weight);
                        entries.set(bucket, name, None);
                        count += 1;
                    }
                    earliest.take_if(|it| found.len() < most && is_due(it));
                    most = (4 * most).min(entries.batch_rows().max(FIRST_PAGE));
                }
            }
        }
        due
    }

    /// Goes through those of one `bucket`.
    pub fn visit(&self, bucket: &[u8], entries: &mut dyn Entries, mut each: impl FnMut(Change)) {
        let (mut after, most) = (Some(self.prefix.to_vec()), entries.batch_rows());
        while let Some(last) = after {
            let found = entries.scan(bucket, (Excluded(&last), Excluded(&self.end())), false, most);
            found.iter().for_each(|(name, entry)| each(read_timer(name, entry).1));
            after = found.get(most - 1).map(|(name, _)| name.clone());
        }
    }

    fn end(&self) -> Vec<u8> {
        [&self.prefix[..], &[AFTER_ALL]].concat()
    }
}

fn read_timer<'a>(name: &'a [u8], mut entry: &[u8]) -> (&'a [u8], Change<'a>) {
    let weight = take_integer(&mut entry);
    let (value, mut rest) = name[3..].split_at(take_integer(&mut entry) as usize);
    (value, Change { key: take_sized(&mut rest), item: rest, weight })
}
