//! What each checkpoint keeps of how far a source has judged its topic, and by which [`Rules`].
//!
//! All of it is in the engine's marks, which outlast the source. So a record that is read again gets the verdict that the
//! kept state has, and a source that comes back agrees with what it has listed in `rejects`.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use weir::Pipeline;
use weir_engine::Offsets;
use weir_runtime::version::ClusterVersion;
use weir_views::Rules;

use crate::catch_up::CatchUp;
use crate::graph::Graph;
use crate::order::Order;

/// Those of the records that nothing has judged yet.
pub(crate) fn rules_now(pipeline: &Pipeline, order: Order) -> Rules {
    if order == Order::Arrival || pipeline.cluster_version() < ClusterVersion::THIRD {
        Rules::Former
    } else {
        Rules::Current
    }
}

/// Whether the source with this name has listed any record of `topic` in `rejects`, in this job or an earlier one.
pub(crate) fn has_listed_any(pipeline: &Pipeline, source: &str, topic: &str) -> bool {
    !pipeline.marks(&name_of_rejects(pipeline, source, topic)).is_empty()
}

fn name_of_rejects(pipeline: &Pipeline, source: &str, topic: &str) -> String {
    let [identity, edition] = [pipeline.identity_of(topic), pipeline.edition_of(topic)].map(Option::unwrap_or_default);
    format!("the rejects of {source}, in {identity}, edition {edition}")
}

/// An offset for each of some partitions.
pub(crate) struct Marks {
    name: String,
    offsets: RefCell<BTreeMap<u32, i64>>,
    raised: Rc<RefCell<Offsets>>,
}

impl Marks {
    pub fn new(pipeline: &Pipeline, name: String) -> Marks {
        Marks { offsets: pipeline.marks(&name).into(), name, raised: pipeline.raised_marks() }
    }

    pub fn get(&self, partition: u32) -> Option<i64> {
        self.offsets.borrow().get(&partition).copied()
    }

    pub fn all(&self) -> BTreeMap<u32, i64> {
        self.offsets.borrow().clone()
    }

    pub fn set(&self, partition: u32, offset: i64) {
        if self.offsets.borrow_mut().insert(partition, offset) != Some(offset) {
            self.raised.borrow_mut().entry(self.name.clone()).or_default().insert(partition, offset);
        }
    }

    pub fn raise(&self, partition: u32, offset: i64) {
        self.set(partition, self.get(partition).map_or(offset, |mark| mark.max(offset)));
    }
}

/// That of one source, as this generation found it and as its owner has raised it since.
pub(crate) struct Progress {
    part: usize,
    catch_up: Rc<CatchUp>,
    /// Workers of cluster version 1 keep no marks.
    is_kept: bool,
    rules_now: Rules,
    /// The last reject that it has listed. The worker that lists a partition's rejects raises this.
    pub last_reject: Marks,
    /// It has listed all rejects before these, even at cluster version 1. A partition's reader raises this and the next.
    listed_before: Marks,
    /// The first record that has the current rules.
    current_from: Marks,
}

impl Progress {
    /// That of the source `part`, which reads `topic`.
    pub fn of(graph: &Graph<'_>, part: usize, topic: &str) -> Progress {
        let (pipeline, source) = (graph.pipeline, &graph.catch_up.parts[part].name);
        let rejects = name_of_rejects(pipeline, source, topic);
        Progress {
            part,
            catch_up: graph.catch_up.clone(),
            is_kept: graph.order != Order::Arrival,
            rules_now: rules_now(pipeline, graph.order),
            listed_before: Marks::new(pipeline, format!("all of {rejects}")),
            last_reject: Marks::new(pipeline, rejects),
            // A source keeps its state when the job moves to a copy of its topic, so this names no identity.
            current_from: Marks::new(pipeline, format!("the current rules of {source}")),
        }
    }

    /// The first offset of `partition` at which a reject would not have been listed yet.
    pub fn unlisted_from(&self, partition: u32) -> i64 {
        let after_reject = self.last_reject.get(partition).map_or(0, |last| last + 1);
        after_reject.max(self.listed_before.get(partition).unwrap_or(0))
    }

    /// Notes that this generation reads `partition` from `beginning`, and that the job had got to `offset` there.
    ///
    /// Its reader calls this before its first record and its first barrier.
    pub fn begin(&self, partition: u32, beginning: i64, offset: i64) {
        if !self.is_kept || self.catch_up.is_retired(self.part) {
            return;
        }
        let duty = self.catch_up.duty(self.part);
        if self.rules_now == Rules::Current {
            let judged = if duty.is_new { self.unlisted_from(partition).min(offset) } else { offset };
            self.current_from.set(partition, self.current_from.get(partition).map_or(judged, |it| it.min(judged)));
        }
        if !duty.is_new && !self.catch_up.holds_rejects_back(self.part) {
            self.listed_before.raise(partition, if duty.is_behind { beginning } else { offset });
        }
    }

    /// Those of each offset of a `partition` that has [begun](Progress::begin).
    pub fn rules(&self, partition: u32) -> impl Fn(i64) -> Rules + use<> {
        let (rules_now, current_from) = (self.rules_now, self.current_from.get(partition).unwrap_or(0));
        move |offset| if offset < current_from { Rules::Former } else { rules_now }
    }
}
