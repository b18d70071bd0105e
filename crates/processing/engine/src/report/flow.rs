//! How records flow through the job just now.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The job's graph. Rates and loads are those of the last few seconds, and are 0 while the job is not running.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Graph {
    /// Each comes after all of its inputs.
    pub parts: Vec<Part>,
    /// The parts with the same number of exchanges before them run as one stage. The sources' comes first.
    pub stages: Vec<StageReport>,
}

/// A named part of the job. Steps such as `map` lie between them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    /// What the job calls it. An exchange is called after the operator that it leads to.
    pub name: String,
    /// What it is.
    pub kind: PartKind,
    /// Its place in [`Graph::stages`].
    pub stage: u8,
    /// The places in [`Graph::parts`] of those that it gets records from.
    pub inputs: Vec<usize>,
    /// How many records enter it, on all workers together.
    pub records_per_second: f64,
}

/// What a [`Part`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PartKind {
    /// It reads the input.
    Source,
    /// Records change workers there.
    Exchange,
    /// It keeps state.
    Operator,
    /// A destination, such as a table.
    Sink,
}

/// How the workers spend their time on one stage. Each figure is a share of the time, from 0 to 1.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StageReport {
    /// The mean share for which a worker runs it.
    pub busy: f32,
    /// The same for the worker that runs it most.
    pub busiest: f32,
    /// The mean share for which a worker has to hold it back, because a later stage takes no more.
    pub backpressure: f32,
}

/// How one worker has spent the last few seconds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    /// How many records it has read, or been handed by an exchange.
    pub records_per_second: f64,
    /// The share of the time for which it has worked on them.
    pub busy: f32,
    /// The share of the time for which it has held its sources back, because some worker takes no more.
    pub backpressure: f32,
    /// One poll in four has taken it at least this long to answer.
    pub answer_time: Duration,
    /// The quickest answer, which is about the round trip to the coordinator.
    pub quickest_answer: Duration,
    /// How long it took to make its part of a checkpoint durable: the shorter of the last two times.
    pub upload: Duration,
    /// Whether it has yet to report twice. Its rate and its shares of time are then unknown, and given as 0.
    #[serde(default)]
    pub is_unmeasured: bool,
}

/// A key that makes up much of what some worker is sent. It is estimated from a sample.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HotKey {
    /// The key, as `Debug` shows it, cut short if it is long. It comes from the input, so escape it.
    pub key: String,
    /// The operator that gets it.
    pub operator: String,
    /// The worker that owns it.
    pub worker: String,
    /// Its share of what that worker gets through this exchange.
    pub share: f32,
    /// How often it arrives.
    pub records_per_second: f64,
}

/// How far the output is behind the input.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lag {
    /// How long ago the oldest input arrived that is not committed, or the latest committed barrier was injected,
    /// whichever is longer. It grows until a commit, whether or not the job reads.
    pub now: Duration,
    /// What it had grown to just before the latest commit.
    pub peak: Duration,
    /// How many records the sources had beyond the committed ones, when they last said.
    pub uncommitted_records: u64,
    /// How long ago they last said.
    pub sources_silent_for: Duration,
}

/// For each name given to [`Stream::count_by`](crate::Stream::count_by), how many records had each label.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts(pub BTreeMap<String, BTreeMap<String, u64>>);

/// Labels may come from the input, and every checkpoint carries them.
const MOST_LABELS: usize = 64;
const LONGEST_LABEL_BYTES: usize = 100;

impl Counts {
    pub(crate) fn add(&mut self, more: &Counts) {
        for (name, labels) in &more.0 {
            let totals = self.0.entry(name.clone()).or_default();
            labels.iter().for_each(|(label, count)| Counts::add_label(totals, label, *count));
        }
    }

    pub(crate) fn add_label(totals: &mut BTreeMap<String, u64>, label: &str, count: u64) {
        let label = shortened(label, LONGEST_LABEL_BYTES);
        if let Some(total) = totals.get_mut(label) {
            return *total += count;
        }
        let label = if totals.len() < MOST_LABELS { label } else { "(others)" };
        *totals.entry(label.to_owned()).or_default() += count;
    }
}

/// Leaves out the middle of a long text, such as a failure that quotes a whole record. Reports and the catalog keep many.
pub(crate) fn abridged(text: String) -> String {
    const KEPT_AT_EACH_END: usize = 2000;
    if text.len() <= 2 * KEPT_AT_EACH_END + 100 {
        return text;
    }
    let (start, end) = (shortened(&text, KEPT_AT_EACH_END), shortened(&text, text.len() - KEPT_AT_EACH_END).len());
    format!("{start} [{} bytes left out] {}", end - start.len(), &text[end..])
}

pub(crate) fn shortened(text: &str, most_bytes: usize) -> &str {
    let end = (0..=most_bytes.min(text.len())).rfind(|&end| text.is_char_boundary(end));
    &text[..end.unwrap_or(0)]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn labels_are_bounded_in_number_and_length_and_no_record_is_lost() {
        let mut totals = BTreeMap::new();
        (0..1000).for_each(|number| Counts::add_label(&mut totals, &format!("{number}{}", "é".repeat(500)), 1));
        assert_eq!((totals.len(), totals.values().sum::<u64>()), (MOST_LABELS + 1, 1000));
        assert!(totals.keys().all(|label| label.len() <= LONGEST_LABEL_BYTES));
    }
}
