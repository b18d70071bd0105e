//! The versions of the job.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use weir::log::Record;
use weir::{Current, Interrupt, Operator, Output, Pipeline, Rejected, Stream, Timed, Timers, Watermarks, Windows};
use weir_simulator::Simulation;

use super::SECOND;
use super::events::{Event, Place};
use super::sink::{FAULTY, Flaw, Stores, WITNESS, Writer};

/// The topics that the job may read.
pub(crate) const TOPICS: [&str; 2] = ["clicks", "views"];
const OPTIONAL_SINKS: [&str; 2] = ["first", "second"];
pub(super) const WINDOW_MS: i64 = 1000;
/// The default of [`Watermarks::most_ahead`].
pub(super) const MOST_AHEAD_MS: i64 = 3_600_000;

/// What all programs of a seed have in common.
#[derive(Clone, Copy, Debug)]
pub(super) struct Rules {
    pub lateness_ms: i64,
    pub idle_after: Option<Duration>,
}

/// Billing, and a count of the events of some topics by key and second.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Program {
    /// Without any, it has no event time, and loses its open windows.
    pub sources: Vec<&'static str>,
    pub sinks: Vec<&'static str>,
    /// That of one more sink, with which the program never completes a checkpoint.
    pub flaw: Option<Flaw>,
    /// Whether the windows come one stage later.
    has_extra_stage: bool,
}

/// What the job writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Line {
    Record { place: Place, id: usize, fate: Fate },
    Window { start: i64, key: u64, count: u64 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Fate {
    Counted,
    Late,
    Future,
    Unreadable,
}

impl Rules {
    pub fn draw(simulation: &Simulation) -> Rules {
        Rules { lateness_ms: simulation.pick(&[0, 500, 3000]), idle_after: simulation.pick(&[None, Some(SECOND * 3)]) }
    }
}

impl Program {
    pub fn draw(simulation: &Simulation) -> Program {
        let some = |names: [&'static str; 2]| names.into_iter().filter(|_| simulation.chance(0.6)).collect();
        Program {
            sources: some(TOPICS),
            sinks: [some(OPTIONAL_SINKS), vec![WITNESS]].concat(),
            flaw: simulation.chance(0.15).then(|| simulation.pick(&[Flaw::CannotOpen, Flaw::RefusesOutput])),
            has_extra_stage: simulation.chance(0.3),
        }
    }

    /// One that has no flaw, and some source.
    pub fn draw_working(simulation: &Simulation) -> Program {
        let mut programs = std::iter::repeat_with(|| Program::draw(simulation));
        programs.find(|program| program.flaw.is_none() && !program.sources.is_empty()).expect("there is no end to them")
    }

    /// All that one program has, and another may lack.
    pub fn droppable() -> BTreeSet<String> {
        let sources = TOPICS
            .into_iter()
            .flat_map(|topic| [topic.to_owned(), format!("{topic}/watermarks"), format!("expired records of {topic}")]);
        let states = [format!("counts/windows of {WINDOW_MS} ms every {WINDOW_MS} ms"), "gauge/timers".to_owned()];
        let pasts = TOPICS.into_iter().chain(["counts"]).map(|part| format!("past of {part}"));
        let sinks = OPTIONAL_SINKS.map(|sink| format!("sink {sink}"));
        sources.chain(sinks).chain([format!("transactions of {FAULTY}")]).chain(states).chain(pasts).collect()
    }

    pub fn lay_out(&self, pipeline: &Pipeline, rules: Rules, stores: &Rc<Stores>) {
        crate::workload::billing(pipeline);
        let writer = Writer::new(&pipeline.environment().host, self, stores);
        for name in self.sinks.iter().copied().chain(self.flaw.map(|_| FAULTY)) {
            pipeline.sink(name, writer.sink(name));
        }
        let (events, mut lines): (Vec<_>, Vec<_>) =
            self.sources.iter().map(|topic| read(pipeline, topic, rules)).unzip();
        let Some(events) = events.into_iter().reduce(Timed::merge) else { return };
        let (mut events, gauged) = events.tee();
        let gauged =
            gauged.key_by(|key| (key, ())).process("gauge", |setup| Gauge(setup.timers(), writer.watermark.clone()));
        lines.push(gauged.into_stream().map(|(_, line)| line));
        if self.has_extra_stage {
            let moved = events.key_by(|key| (key + 1, key)).into_stream();
            let (in_time, late) = moved.timed(|(_, (time, _))| *time);
            lines.push(late.map(|record| panic!("{record:?} became late on its way")));
            events = in_time.map(|(_, (_, key))| key);
        }
        let seconds = Windows::tumbling(Duration::from_millis(WINDOW_MS as u64));
        let counts = events.window("counts", seconds, |key| (key, 1), |sum, more| *sum += more).into_stream();
        let counts = counts.map(|(_, (key, window, count))| Line::Window { start: window.start, key, count });
        lines.into_iter().fold(counts, Stream::merge).write_to(writer);
    }
}

/// The keys of the events that count, and a line for every record.
fn read(pipeline: &Pipeline, topic: &'static str, rules: Rules) -> (Timed<u64>, Stream<Line>) {
    let watermarks = Watermarks::with_lateness(Duration::from_millis(rules.lateness_ms as u64));
    let watermarks = watermarks.idle_after(rules.idle_after.unwrap_or(Duration::MAX));
    let decode = move |Record { partition, offset, value, .. }: Record<'_>| {
        let (id, content) = Event::decode(value.expect("an event has a value"));
        let record = (Place { topic, partition, offset }, id);
        content.map(|(time, key)| (time, (record, key))).ok_or(record)
    };
    let (events, rejected) = weir::log::read_timed(pipeline, topic, watermarks, decode);
    let line = |(place, id), fate| Line::Record { place, id, fate };
    let rejected = rejected.map(move |rejected| match rejected {
        Rejected::Late(_, (record, _)) => line(record, Fate::Late),
        Rejected::Future(_, (record, _)) => line(record, Fate::Future),
        Rejected::Unreadable(record) => line(record, Fate::Unreadable),
    });
    let (events, counted) = events.tee();
    let counted = counted.into_stream().map(move |(_, (record, _))| line(record, Fate::Counted));
    (events.map(|(_, key)| key), counted.merge(rejected))
}

/// Tells the sinks which watermark was in force during each epoch.
struct Gauge(Timers<u64>, Rc<Cell<Option<i64>>>);

impl Operator for Gauge {
    type Key = u64;
    type Input = (i64, ());
    type Output = Line;

    fn process(&mut self, _: Current<u64>, _: &(i64, ()), _: &mut Output<Self>) -> Result<(), Interrupt> {
        Ok(())
    }

    fn end_epoch(&mut self, _: &mut Output<Self>) -> anyhow::Result<()> {
        self.1.set(Some(self.0.watermark()));
        Ok(())
    }
}
