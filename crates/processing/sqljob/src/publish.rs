//! Nets a view's changes, and holds them back until the view has an answer.
//!
//! So a view's table goes from one right answer to the next, and its `_changes` and its sinks never have anything else.

use std::ops::Bound;
use std::rc::Rc;

use anyhow::{Result, ensure};
use bytes::Bytes;
use datafusion::arrow::datatypes::DataType;
use weir::{Key, Stream, Tokenizer};
use weir_dialect::SqlState;
use weir_engine::{BatchOperator, BatchOutput, Maps};
use weir_runtime::faults::{planted, reached};
use weir_sql::views::StoredView;
use weir_views::{Changes, Deadline, Failure, Rows};

use crate::catch_up::{Batch, CatchUp};
use crate::clocks::JobClocks;
use crate::copying::Copying;
use crate::exchange::{BUCKETS, Inbox, Outbox, Parcel, bucket_of, deliver};
use crate::graph::Graph;
use crate::health::{Failing, add};
use crate::job::Output;
use crate::lending::Loans;
use crate::sink;

/// The ledger holds no longer text.
const LONGEST_ROW_BYTES: usize = 4 << 20;
const ROWS_AT_ONCE: usize = 1024;
/// An entry's name is one of these, and then a change that is held back, or a row whose copies it counts. With a
/// deadline, that row comes after its time.
const HELD: u8 = 0;
const COPIES: u8 = 1;

/// Rows to write. A weight says which copy of its row each is, from 1, and is negative for one that is deleted.
pub(crate) struct Edits(pub Changes);

/// Sends each change to the worker that owns the bucket of its key.
pub(crate) fn send(graph: &Graph<'_>, part: usize, output: &Output, changes: Stream<Batch>) -> Stream<Bytes> {
    let parcels = changes.process_batches(&format!("{}, input", output.label()), |setup| Sending {
        key: output.view.key.clone(),
        sunk: output.topic.as_ref().map(|_| output.view.clone()),
        outbox: Outbox::new(graph.pipeline),
        catch_up: graph.catch_up.clone(),
        failing: Failing::new(graph, setup, part),
    });
    deliver(parcels).map(|(_, parcel)| parcel)
}

/// A row as bytes that sort by its bucket, and keep the rows of one key together: the bucket, [`HELD`], the length of
/// the key, the key, and the row. In a view without a key, that is empty.
struct Change<'a>(&'a [u8]);

impl<'a> Change<'a> {
    const NAME_AT: usize = size_of::<u16>();
    const KEY_AT: usize = Self::NAME_AT + 1 + size_of::<u32>();

    fn write(tokenizer: &Tokenizer, key: Option<&[u8]>, row: &[u8], out: &mut Vec<u8>) {
        let (bucket, key) = (bucket_of(tokenizer, key.unwrap_or(row)), key.unwrap_or_default());
        out.clear();
        for bytes in [&bucket.to_be_bytes()[..], &[HELD], &(key.len() as u32).to_be_bytes(), key, row] {
            out.extend_from_slice(bytes);
        }
    }

    fn bucket(&self) -> u16 {
        u16::from_be_bytes([self.0[0], self.0[1]])
    }

    fn name(&self) -> &'a [u8] {
        &self.0[Self::NAME_AT..]
    }

    /// All up to the end of the key, and the row.
    fn split(&self) -> (&'a [u8], &'a [u8]) {
        let length = self.0[..Self::KEY_AT].last_chunk().expect("it has a length");
        self.0.split_at(Self::KEY_AT + u32::from_be_bytes(*length) as usize)
    }
}

struct Sending {
    key: Option<Vec<usize>>,
    /// The view, if this is for a sink.
    sunk: Option<StoredView>,
    outbox: Outbox,
    catch_up: Rc<CatchUp>,
    failing: Failing,
}

impl BatchOperator for Sending {
    type Input = Batch;
    type Output = Parcel;

    fn process(&mut self, batches: Vec<Batch>, output: &BatchOutput<Parcel>) -> Result<()> {
        let (tokenizer, mut change) = (self.outbox.tokenizer, Vec::new());
        for Changes { columns, weights } in self.catch_up.news(self.failing.part, batches) {
            let key = self.key.as_ref().map(|key| Vec::from_iter(key.iter().map(|&column| columns[column].clone())));
            let (keys, rows) =
                (key.map(|key| Rows::encode(&key, weights.len())), Rows::encode(&columns, weights.len()));
            let mut too_long =
                self.sunk.as_ref().map(|view| sink::too_long(view, &columns)).transpose()?.unwrap_or_default();
            for (place, weight) in weights.into_iter().enumerate() {
                let row = rows.get(place);
                if row.len() > LONGEST_ROW_BYTES {
                    let error = SqlState::LIMIT_EXCEEDED.error("a row of a materialized view may have 4 MiB");
                    self.failing.rows.push((Failure { error, row: format!("of {} bytes", row.len()) }, weight));
                    continue;
                }
                if let Some(failure) = too_long.remove(&place) {
                    self.failing.rows.push((failure, weight));
                    continue;
                }
                Change::write(&tokenizer, keys.as_ref().map(|keys| keys.get(place)), row, &mut change);
                self.outbox.add(Change(&change).bucket().token(&tokenizer), &change, &weight.to_le_bytes(), output);
            }
        }
        self.failing.report();
        self.end_epoch(output)
    }

    fn end_epoch(&mut self, output: &BatchOutput<Parcel>) -> Result<()> {
        self.outbox.send_all(output);
        Ok(())
    }
}

/// Gives the edits that lead from the view's last answer to its next, at the end of each epoch in which it `has_answer`.
pub(crate) fn show(
    (copying, loans, clocks): (&Rc<Copying>, &Rc<Loans>, &Rc<JobClocks>),
    part: usize,
    sent: Stream<Bytes>,
    output: &Output,
    types: &[DataType],
    has_answer: Box<dyn Fn() -> bool>,
    buffer_bytes: usize,
) -> Stream<Edits> {
    let catch_up = &copying.catch_up;
    sent.process_batches(&output.label(), |setup| Showing {
        part,
        catch_up: catch_up.clone(),
        copying: copying.clone(),
        loans: loans.clone(),
        types: types.into(),
        has_key: output.view.key.is_some(),
        has_answer,
        buffer: Inbox::default(),
        buffer_bytes,
        maps: copying.add(
            part,
            match output.holds_its_rows() {
                true => loans.offer(part, catch_up.parts[part].maps(setup)),
                false if output.deadline.is_some() => catch_up.parts[part].maps(setup),
                false => setup.minor_maps(&output.state),
            },
        ),
        deadline: output.deadline.clone(),
        clocks: clocks.clone(),
        freed_before: Vec::new(),
        has_ended_an_epoch: false,
        may_hold_any: !planted("held-changes-are-forgotten"),
    })
}

struct Showing {
    part: usize,
    catch_up: Rc<CatchUp>,
    copying: Rc<Copying>,
    loans: Rc<Loans>,
    types: Vec<DataType>,
    has_key: bool,
    has_answer: Box<dyn Fn() -> bool>,
    /// This epoch's [`Change`]s, and their weights.
    buffer: Inbox,
    buffer_bytes: usize,
    maps: Maps<u16>,
    deadline: Option<Deadline>,
    clocks: Rc<JobClocks>,
    /// No count is left of a row with an earlier time.
    freed_before: Vec<u8>,
    has_ended_an_epoch: bool,
    /// Whether `maps` may have changes that are held back.
    may_hold_any: bool,
}

impl BatchOperator for Showing {
    type Input = Bytes;
    type Output = Edits;

    fn start(&mut self, output: &BatchOutput<Edits>) -> Result<()> {
        self.copying.complete(output)?;
        let duty = self.catch_up.duty(self.part);
        if duty.is_new && duty.copies.is_none() {
            self.maps.clear();
        }
        Ok(())
    }

    fn process(&mut self, parcels: Vec<Bytes>, _: &BatchOutput<Edits>) -> Result<()> {
        parcels.into_iter().for_each(|parcel| self.buffer.add(0, parcel));
        let is_due = self.buffer.bytes > self.buffer_bytes && !self.loans.is_open(&self.catch_up, self.part);
        if is_due { self.hold_back() } else { Ok(()) }
    }

    fn end_epoch(&mut self, output: &BatchOutput<Edits>) -> Result<()> {
        if !std::mem::replace(&mut self.has_ended_an_epoch, true) && self.catch_up.duty(self.part).refills {
            reached("view-is-filled-from-its-own-state");
            self.take_all(COPIES, |it, bucket, row, copies| hold_back_row(&mut it.maps, bucket, row, copies))?;
        }
        if self.catch_up.is_retired(self.part) {
            self.buffer = Inbox::default();
            self.maps.clear();
            return Ok(());
        } else if self.catch_up.parts[self.part].is_former || !(self.has_answer)() {
            return self.hold_back();
        }
        let mut ready = Vec::new();
        if self.may_hold_any {
            self.hold_back()?;
            self.release(&mut ready, output)?;
        }
        for change in self.take_buffer() {
            self.add_ready(change, &mut ready, output)?;
        }
        self.emit(&mut ready, output)?;
        self.free_final_rows();
        Ok(())
    }
}

impl Showing {
    /// Call this only when nothing is held back.
    fn free_final_rows(&mut self) {
        let cut = self.deadline.as_ref().and_then(|it| it.cut(&self.clocks.values().borrow()));
        let Some(cut) = cut.filter(|cut| *cut > self.freed_before) else { return };
        let [low, high] = [&self.freed_before, &cut].map(|time| [&[COPIES], &time[..]].concat());
        let mut sweep = self.maps.sweep(0..BUCKETS, (Bound::Included(&low), Bound::Excluded(&high)));
        while let Some(entries) = sweep.take_some(&mut self.maps, ROWS_AT_ONCE) {
            entries.iter().for_each(|(bucket, name, _)| self.maps.set(bucket, name, None));
        }
        self.freed_before = cut;
    }

    fn take_buffer(&mut self) -> Vec<(Bytes, i64)> {
        let (buffer, mut netted) = (std::mem::take(&mut self.buffer), Vec::new());
        for of_bucket in
            buffer.sorted(|change| Change(change).bucket().into()).chunk_by_mut(|one, other| one.0 == other.0)
        {
            of_bucket.sort_unstable_by_key(|&(.., change, _)| change);
            for equal in of_bucket.chunk_by(|one, other| one.2 == other.2) {
                let weights =
                    equal.iter().map(|&(.., weight)| i64::from_le_bytes(weight.try_into().expect("it is a weight")));
                let ((_, parcel, change, _), weight) = (equal[0], weights.sum());
                netted.extend((weight != 0).then(|| (buffer.parcels[parcel].1.slice_ref(change), weight)));
            }
        }
        netted
    }

    fn hold_back(&mut self) -> Result<()> {
        for changes in self.take_buffer().chunks(ROWS_AT_ONCE) {
            reached("view-holds-changes-back");
            self.may_hold_any = true;
            let changes = || changes.iter().map(|(change, weight)| (Change(change), *weight));
            changes().for_each(|(change, _)| self.maps.will_get(&change.bucket(), change.name()));
            changes().try_for_each(|(it, weight)| add(&mut self.maps, &it.bucket(), it.name(), weight).map(drop))?;
        }
        Ok(())
    }

    /// Makes ready all that was held back.
    fn release(&mut self, ready: &mut Vec<(Bytes, i64)>, output: &BatchOutput<Edits>) -> Result<()> {
        self.take_all(HELD, |showing, bucket, change, weight| {
            showing.add_ready(([&bucket.to_be_bytes()[..], &[HELD], change].concat().into(), weight), ready, output)
        })?;
        self.may_hold_any = false;
        Ok(())
    }

    /// Removes the entries of one `kind`, in order. Gives `each` the bucket, the rest of the name, and the count.
    fn take_all(&mut self, kind: u8, mut each: impl FnMut(&mut Self, u16, &[u8], i64) -> Result<()>) -> Result<()> {
        let mut sweep = self.maps.sweep(0..BUCKETS, (Bound::Excluded(&[kind]), Bound::Excluded(&[kind + 1])));
        while let Some(entries) = sweep.take_some(&mut self.maps, ROWS_AT_ONCE) {
            for (bucket, name, count) in entries {
                self.maps.set(&bucket, &name, None);
                each(self, bucket, &name[1..], postcard::from_bytes(&count)?)?;
            }
        }
        Ok(())
    }

    /// Changes come in order, and those of one key are emitted together.
    fn add_ready(
        &mut self,
        change: (Bytes, i64),
        ready: &mut Vec<(Bytes, i64)>,
        output: &BatchOutput<Edits>,
    ) -> Result<()> {
        if ready.len() >= ROWS_AT_ONCE && !(self.has_key && have_one_key(&ready[ready.len() - 1], &change)) {
            self.emit(ready, output)?;
        }
        ready.push(change);
        Ok(())
    }

    fn emit(&mut self, ready: &mut Vec<(Bytes, i64)>, output: &BatchOutput<Edits>) -> Result<()> {
        let (mut edits, types) = (Vec::new(), &self.types);
        // With `None`, it emits what is left.
        let mut edit = |edit| {
            edits.extend(edit);
            if edits.len() >= if Option::is_some(&edit) { ROWS_AT_ONCE } else { 1 } {
                output.emit(Edits(Changes::from_rows(edits.drain(..), types)));
                output.pause();
            }
        };
        if self.has_key {
            for changes in ready.chunk_by(have_one_key) {
                let ([(change, weight @ (-1 | 1))] | [(change, weight @ 1), (_, -1)] | [(_, -1), (change, weight @ 1)]) =
                    changes
                else {
                    anyhow::bail!("by a bug in Weir it is wrong: several rows have one key");
                };
                edit(Some((Change(change).split().1, *weight)));
            }
        } else {
            let changes = || ready.iter().map(|(it, weight)| (Change(it).bucket(), Change(it).split().1, *weight));
            let times =
                self.deadline.as_ref().map(|it| it.values(&Changes::from_rows(changes().map(|it| (it.1, 1)), types)));
            let name =
                |at: usize, row: &[u8]| [&[COPIES][..], times.as_ref().map_or(&[][..], |it| it.get(at)), row].concat();
            changes().enumerate().for_each(|(at, (bucket, row, _))| self.maps.will_get(&bucket, &name(at, row)));
            for (at, (bucket, row, weight)) in changes().enumerate() {
                let before = add(&mut self.maps, &bucket, &name(at, row), weight)?;
                ensure!(before + weight >= 0, "by a bug in Weir it is wrong: it deletes a row that it lacks");
                (before + 1..=before + weight).for_each(|copy| edit(Some((row, copy))));
                (before + weight + 1..=before).for_each(|copy| edit(Some((row, -copy))));
            }
        }
        edit(None);
        ready.clear();
        Ok(())
    }
}

/// Holds back so many `copies` of a `row` that has no key.
fn hold_back_row(maps: &mut Maps<u16>, bucket: u16, row: &[u8], copies: i64) -> Result<()> {
    add(maps, &bucket, &[&[HELD][..], &0u32.to_be_bytes(), row].concat(), copies).map(drop)
}

/// Makes `copy` the state of an output that has yet to show any of the rows of the `original`. Neither has a key.
pub(crate) fn hold_back_all_of(original: Maps<u16>, mut copy: Maps<u16>) -> Result<()> {
    copy.clear();
    visit_rows(original, |rows| {
        rows.iter().try_for_each(|&(bucket, row, copies)| hold_back_row(&mut copy, bucket, row, copies))
    })
}

/// Goes through the `state` of an output without a key, some rows at a time: each with its bucket and its copies. A row
/// comes twice if it is shown and has a change that is held back.
pub(crate) fn visit_rows(
    mut state: Maps<u16>,
    mut visit: impl FnMut(&[(u16, &[u8], i64)]) -> Result<()>,
) -> Result<()> {
    for (kind, row_at) in [(COPIES, 1), (HELD, Change::KEY_AT - Change::NAME_AT)] {
        let mut sweep = state.sweep(0..BUCKETS, (Bound::Excluded(&[kind]), Bound::Excluded(&[kind + 1])));
        while let Some(entries) = sweep.take_some(&mut state, ROWS_AT_ONCE) {
            let rows = entries
                .iter()
                .map(|(bucket, name, count)| Ok((*bucket, &name[row_at..], postcard::from_bytes(count)?)));
            visit(&rows.collect::<Result<Vec<_>>>()?)?;
        }
    }
    Ok(())
}

fn have_one_key((one, _): &(Bytes, i64), (other, _): &(Bytes, i64)) -> bool {
    Change(one).split().0 == Change(other).split().0
}
