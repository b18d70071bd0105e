//! What the job has seen of the order of a topic in Apache Kafka, whose timestamps prove nothing.
//!
//! Once all workers have read an epoch's records, the job asks where the partitions end. Whatever lies beyond was appended
//! later than those records. So each record came after the end of one epoch, and before the end of that which read it.
//! Records that were read while nobody asked came before a generation's [opening](Opening) question.
//! Both are kept for as long as the record is, so that a source which reads it again finds the same order.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::Shared;
use weir::log::{Record, Topic};
use weir::{Key, Stream};
use weir_engine::{BatchOperator, BatchOutput, Maps};
use weir_runtime::{Host, Task, faults::planted};
use weir_views::Position;

use crate::graph::Graph;
use crate::order::Placed;
use crate::source::{About, Row, Tagging, rows_in, send};

/// The partitions are shared out among so many keys, so at most so many workers ask.
const GROUPS: u32 = 16;
/// A barrier waits this long for the answer, so that a committed epoch comes before all that is sent afterwards.
const PATIENCE: Duration = Duration::from_secs(2);
const ENTRIES_AT_ONCE: usize = 256;

type Ignoring = fn(Record<'_>);
type Question = Shared<Task<Option<Sighting>>>;

/// Entries that lead from a number to an epoch.
#[derive(Clone, Copy)]
enum Series {
    /// From the last offset that an epoch was the first to read in this partition.
    Read(u32),
    /// From where this partition ended, to the last epoch after which it did.
    End(u32),
    /// The same for the number of partitions.
    Count,
    /// One entry, which has the identity of the topic instead.
    Identity,
}

/// Where each partition began and ended, at some time after the end of `epoch`. For an [`Opening`], before it.
#[derive(Clone)]
struct Sighting {
    epoch: i64,
    bounds: Vec<Range<i64>>,
}

pub(crate) fn place(graph: &Graph<'_>, parts: &[usize], topic: &str, rows: Stream<Row>) -> Stream<Placed> {
    let (environment, name) = (graph.pipeline.environment().clone(), state_of(topic));
    let groups = Vec::from_iter((0..GROUPS).map(|group| group.token(&environment.meta.tokenizer())));
    let (located, opening) = (Rc::new(weir::log::locate(&environment, topic, (|_| ()) as Ignoring)), Rc::default());
    let (epoch, is_wanted) = (graph.pipeline.first_epoch().0 as i64, Rc::<Cell<bool>>::default());
    let rows = rows.process_batches(&format!("{}, opening", graph.label(parts[0])), |_| Opening {
        epoch,
        host: environment.host.clone(),
        topic: located.clone(),
        is_wanted: is_wanted.clone(),
        asking: None,
        answer: Rc::clone(&opening),
    });
    let parcels = send(
        graph,
        rows,
        &format!("rows of {topic}"),
        Tagging::of(parts),
        |row, tokenizer| (row.about.partition % GROUPS).token(tokenizer),
        groups,
    );
    parcels.process_batches(&graph.label(parts[0]), |setup| Sightings {
        epochs: setup.minor_maps(&name),
        epoch,
        topic: located,
        wants_opening: is_wanted,
        host: environment.host.clone(),
        tagging: Tagging::of(parts),
        in_hand: BTreeMap::new(),
        newly_read: BTreeMap::new(),
        identity: graph.pipeline.identity_of(topic),
        has_to_ask: true,
        opening,
        asking: None,
    })
}

/// Keeps what the job has seen of `topic`, which has no primary key now, for an upgrade that gives it one again.
pub(crate) fn remember(graph: &Graph<'_>, topic: &str) {
    graph.pipeline.keep_maps::<u32>(&state_of(topic));
}

fn state_of(topic: &str) -> String {
    format!("order of {topic}")
}

/// Asks once, ahead of the exchange. No worker asks after an epoch until this one has passed that epoch's barrier on.
struct Opening {
    epoch: i64,
    host: Host,
    topic: Rc<Topic<Ignoring>>,
    is_wanted: Rc<Cell<bool>>,
    asking: Option<Question>,
    answer: Rc<Cell<Option<Sighting>>>,
}

impl BatchOperator for Opening {
    type Input = Row;
    type Output = Row;

    fn process(&mut self, rows: Vec<Row>, output: &BatchOutput<Row>) -> Result<()> {
        rows.into_iter().for_each(|row| output.emit(row));
        Ok(())
    }

    fn end_epoch(&mut self, output: &BatchOutput<Row>) -> Result<()> {
        if self.is_wanted.get() && self.asking.is_none() {
            self.asking = Some(ask(&self.host, &self.topic, self.epoch, output));
        }
        if let Some(Some(sighting)) = take_answer(&mut self.asking) {
            let epoch = if planted("late-answer-counts-as-prompt") { sighting.epoch } else { self.epoch };
            self.answer.set(Some(Sighting { epoch, ..sighting }));
            self.is_wanted.set(false);
        }
        self.epoch += 1;
        Ok(())
    }
}

/// Waits a while for the answer.
fn ask<T>(host: &Host, topic: &Rc<Topic<Ignoring>>, epoch: i64, output: &BatchOutput<T>) -> Question {
    let (host, topic) = (host.clone(), topic.clone());
    // Its reader reports a topic that cannot be reached.
    let question = host.spawn(async move { Some(Sighting { epoch, bounds: topic.bounds().await.ok()? }) }).shared();
    let answer = question.clone();
    output.wait(async move { drop(host.timeout(PATIENCE, answer).await) });
    question
}

fn take_answer(question: &mut Option<Question>) -> Option<Option<Sighting>> {
    question.clone()?.now_or_never().inspect(|_| *question = None)
}

struct Sightings {
    /// By group.
    epochs: Maps<u32>,
    epoch: i64,
    host: Host,
    identity: Option<String>,
    tagging: Tagging,
    /// It keeps its connections from one question to the next.
    topic: Rc<Topic<Ignoring>>,
    /// For each partition, the stretch that was last looked up in this epoch, and the epochs that it came after and before.
    in_hand: BTreeMap<u32, (Range<i64>, i64, i64)>,
    /// The last offset of each partition that this epoch is the first to read.
    newly_read: BTreeMap<u32, i64>,
    /// Whether any worker may have read a record since the last question.
    has_to_ask: bool,
    opening: Rc<Cell<Option<Sighting>>>,
    wants_opening: Rc<Cell<bool>>,
    asking: Option<Question>,
}

impl BatchOperator for Sightings {
    type Input = Bytes;
    type Output = Placed;

    /// The topic may have been made anew while the job did not read it.
    fn start(&mut self, _: &BatchOutput<Placed>) -> Result<()> {
        let groups = Vec::from_iter((0..GROUPS).filter(|group| self.epochs.owns(group)));
        self.wants_opening.set(!groups.is_empty() && !planted("old-records-count-as-newly-read"));
        let (name, identity) = (Series::Identity.name(0), postcard::to_stdvec(&self.identity)?);
        if groups.iter().any(|group| self.epochs.get(group, &name).is_some_and(|known| known != identity)) {
            self.epochs.clear();
        }
        groups.iter().for_each(|group| self.epochs.set(group, &name, Some(&identity)));
        Ok(())
    }

    fn process(&mut self, parcels: Vec<Bytes>, output: &BatchOutput<Placed>) -> Result<()> {
        self.has_to_ask |= !parcels.is_empty();
        for parcel in parcels.iter().filter(|parcel| !parcel.is_empty()) {
            let rows = rows_in(parcel, self.tagging).into_iter().map(|(_, (_, row))| row);
            output.emit(rows.map(|row| self.position(row.about).map(|it| (row, it))).collect::<Result<_>>()?);
        }
        Ok(())
    }

    fn end_epoch(&mut self, output: &BatchOutput<Placed>) -> Result<()> {
        for (partition, offset) in std::mem::take(&mut self.newly_read) {
            self.set(partition % GROUPS, Series::Read(partition), offset, self.epoch)?;
        }
        self.note_opening()?;
        self.note_answer()?;
        let owns_any = (0..GROUPS).any(|group| self.epochs.owns(&group));
        if owns_any && self.asking.is_none() && std::mem::take(&mut self.has_to_ask) {
            self.asking = Some(ask(&self.host, &self.topic, self.epoch, output));
            self.note_answer()?;
        }
        self.in_hand.clear();
        self.epoch += 1;
        Ok(())
    }
}

impl Sightings {
    fn position(&mut self, About { partition, offset, .. }: About) -> Result<Position> {
        if !self.in_hand.get(&partition).is_some_and(|(stretch, ..)| stretch.contains(&offset)) {
            let stretch = self.stretch_from(partition, offset)?;
            self.in_hand.insert(partition, stretch);
        }
        let (_, after, before) = self.in_hand[&partition];
        if before == self.epoch {
            self.newly_read.entry(partition).and_modify(|last| *last = offset.max(*last)).or_insert(offset);
        }
        Ok(Position { partition, offset, after, before, stamp: None })
    }

    fn stretch_from(&mut self, partition: u32, offset: i64) -> Result<(Range<i64>, i64, i64)> {
        let (group, ends) = (partition % GROUPS, Series::End(partition));
        let lacked_it = match self.find(group, ends, 0..offset + 1, true)? {
            None => self.find(group, Series::Count, 0..i64::from(partition) + 1, true)?,
            found => found,
        };
        let next_end = self.find(group, ends, offset + 1..i64::MAX, false)?.map_or(i64::MAX, |(end, _)| end);
        let read = self.find(group, Series::Read(partition), offset..i64::MAX, false)?;
        let (read_end, before) = read.map_or((i64::MAX, self.epoch), |(last, epoch)| (last + 1, epoch));
        Ok((offset..next_end.min(read_end), lacked_it.map_or(0, |(_, epoch)| epoch), before))
    }

    fn note_opening(&mut self) -> Result<()> {
        let Some(Sighting { epoch, bounds }) = self.opening.take() else { return Ok(()) };
        for (partition, Range { end, .. }) in (0..).zip(bounds) {
            let (group, read) = (partition % GROUPS, Series::Read(partition));
            if end > 0 && self.epochs.owns(&group) && self.find(group, read, end - 1..i64::MAX, false)?.is_none() {
                self.set(group, read, end - 1, epoch)?;
            }
        }
        Ok(())
    }

    fn note_answer(&mut self) -> Result<()> {
        let Some(answer) = take_answer(&mut self.asking) else { return Ok(()) };
        self.has_to_ask |= answer.is_none();
        let Some(Sighting { epoch, bounds }) = answer else { return Ok(()) };
        for group in Vec::from_iter((0..GROUPS).filter(|group| self.epochs.owns(group))) {
            self.set(group, Series::Count, bounds.len() as i64, epoch)?;
            for (partition, offsets) in (0..).zip(&bounds).filter(|(partition, _)| *partition % GROUPS == group) {
                self.set(group, Series::End(partition), offsets.end, epoch)?;
                self.forget_before(partition, offsets.start)?;
            }
        }
        Ok(())
    }

    /// Forgets some of what concerns only records before `offset`, and more than an epoch adds.
    fn forget_before(&mut self, partition: u32, offset: i64) -> Result<()> {
        let group = partition % GROUPS;
        let Some((end, _)) = self.find(group, Series::End(partition), 0..offset + 1, true)? else { return Ok(()) };
        for series in [Series::Read(partition), Series::End(partition)].into_iter().filter(|_| end > 0) {
            let (from, to) = (series.name(0), series.name(end));
            for (name, _) in self.epochs.scan(&group, (Included(&from), Excluded(&to)), false, ENTRIES_AT_ONCE) {
                self.epochs.set(&group, &name, None);
            }
        }
        Ok(())
    }

    fn set(&mut self, group: u32, series: Series, number: i64, epoch: i64) -> Result<()> {
        self.epochs.set(&group, &series.name(number), Some(&postcard::to_stdvec(&(number, epoch))?));
        Ok(())
    }

    /// The first of `numbers` that has an entry, or the last, and its epoch.
    fn find(&mut self, group: u32, series: Series, numbers: Range<i64>, last: bool) -> Result<Option<(i64, i64)>> {
        let (from, to) = (series.name(numbers.start), series.name(numbers.end));
        let entry = self.epochs.scan(&group, (Included(&from), Excluded(&to)), last, 1).pop();
        Ok(entry.map(|(_, value)| postcard::from_bytes(&value)).transpose()?)
    }
}

impl Series {
    fn name(self, number: i64) -> Vec<u8> {
        let (kind, partition) = match self {
            Series::Read(partition) => (0, partition),
            Series::End(partition) => (1, partition),
            Series::Count => (2, 0),
            Series::Identity => (3, 0),
        };
        [&[kind][..], &partition.to_be_bytes(), &number.to_be_bytes()].concat()
    }
}
