//! What a checkpoint consists of.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_catalog::extents::ExtentId;
use weir_catalog::job::{Epoch, Generation};
use weir_catalog::{TokenRange, timelines};
use weir_kafka::KnownBrokers;
use weir_runtime::Format;
use weir_runtime::version::ClusterVersion;

use crate::Sink;
use crate::layout::{Changes, Layout, Misfit, added_fields_part, sink_part};
use crate::report::{Counts, Holdup, StoppedView};
use crate::time::{Past, Position};

/// For each source by name, and each of its partitions, the first offset that has not been read.
pub type Offsets = BTreeMap<String, BTreeMap<u32, i64>>;

/// For each source by name, the [fingerprints](crate::Reader::fingerprint) that go with its offsets.
pub(crate) type Fingerprints = BTreeMap<String, BTreeMap<u32, String>>;

/// For each source that has one, the [identity](crate::Partitions::identity) of the input that its offsets point into.
/// Also, under `sink NAME`, [that](crate::Sink::identity) of each store that holds its transactions, and
/// under names of their own, the [notes](crate::resuming) on how the sources go on.
pub(crate) type Identities = BTreeMap<String, String>;

/// Extents, each with the end of the last bytes in it that are needed.
pub(crate) type Ends = BTreeMap<ExtentId, u64>;

/// The sources that upgrades have dropped, by name.
pub(crate) type FormerSources = BTreeMap<String, FormerSource>;

/// How far a source had been read when an upgrade dropped it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FormerSource {
    pub identity: Option<String>,
    pub offsets: BTreeMap<u32, i64>,
    pub fingerprints: BTreeMap<u32, String>,
}

/// Names one worker's output to one sink in one epoch. It is never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Transaction {
    /// The attempt at running the job that wrote it.
    pub generation: Generation,
    /// The checkpoint that it belongs to.
    pub epoch: Epoch,
    /// The worker's place in that generation.
    pub writer: u32,
}

/// All that is needed to finish a checkpoint's commits, and to carry on from it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub epoch: Epoch,
    pub offsets: Offsets,
    pub fingerprints: Fingerprints,
    pub identities: Identities,
    /// The state still holds the effect of their records, so these must not be read again if a source comes back.
    pub former_sources: FormerSources,
    /// For each sink that an upgrade has dropped, the last epoch that it was given.
    pub former_sinks: BTreeMap<String, Epoch>,
    /// By the name of their sink.
    pub transactions: BTreeMap<String, Vec<Transaction>>,
    pub state: Vec<StatePart>,
    pub clock: Position,
    /// That of the program which took it.
    pub layout: Layout,
    /// Of all epochs so far.
    pub counts: Counts,
    /// Those of Apache Kafka, if the job reads that.
    pub brokers: KnownBrokers,
    /// Objects that only show that the job has got this far. With them, no older copy of a bucket has all that this needs.
    pub samples: BTreeSet<ExtentId>,
    /// Where epochs go on, if the cluster has been restored since. A recovery learns that from the catalog.
    #[serde(skip)]
    pub jumps_to: Option<Epoch>,
    /// These are only on their way to the status.
    #[serde(skip)]
    pub holdups: Vec<Holdup>,
    #[serde(skip)]
    pub stopped_views: Vec<StoppedView>,
    /// And [these](WorkerSnapshot::seen) to the decision.
    #[serde(skip)]
    pub seen: BTreeSet<timelines::Position>,
    /// So is the latest request for a savepoint whose input it holds, or 0.
    #[serde(skip)]
    pub answers: u64,
}

/// One worker's share of one piece of state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StatePart {
    /// The operator's name and the state's, joined by a slash.
    pub name: String,
    pub tokens: TokenRange,
    /// Says where the bytes are, in a form that only this kind of state understands.
    pub description: Bytes,
    pub extents: Ends,
}

/// What one worker adds to a checkpoint.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct WorkerSnapshot {
    pub offsets: Offsets,
    pub fingerprints: Fingerprints,
    pub transactions: Vec<(String, Transaction)>,
    pub state: Vec<StatePart>,
    pub clock: Position,
    /// Of this epoch alone.
    pub counts: Counts,
    /// A worker of 0.3.0 that has no other new object writes this one, for the coordinator to find.
    pub sample: Option<ExtentId>,
    pub holdups: Vec<Holdup>,
    /// The latest change of the catalog that it had been told of, once all of this was durable.
    pub seen: timelines::Position,
    /// They travel as the [payload](crate::protocol::Notice::payload).
    #[serde(skip)]
    pub stopped_views: Vec<StoppedView>,
    /// So do the [marks](crate::Pipeline::raised_marks) that it has raised in this epoch.
    #[serde(skip)]
    pub marks: Offsets,
}

pub(crate) const FORMAT: Format = Format { name: "the checkpoint", oldest: 10, version: 10 };
/// An encoded manifest begins with a line of this, its own version, and that of the state which it lists.
const HEADING: &str = "weir checkpoint ";
/// The format of the state until cluster version 3, which packs the manifests of tables.
const STATE_OF_VERSION_2: u32 = 4;

impl Manifest {
    /// The epoch that follows it.
    pub fn next_epoch(&self) -> Epoch {
        self.jumps_to.unwrap_or(self.epoch.next())
    }

    pub fn assemble(epoch: Epoch, snapshots: impl IntoIterator<Item = WorkerSnapshot>) -> Manifest {
        let mut manifest = Manifest { epoch, ..Manifest::default() };
        for snapshot in snapshots {
            for (source, offsets) in snapshot.offsets {
                manifest.offsets.entry(source).or_default().extend(offsets);
            }
            for (source, fingerprints) in snapshot.fingerprints {
                manifest.fingerprints.entry(source).or_default().extend(fingerprints);
            }
            for (sink, transaction) in snapshot.transactions {
                manifest.transactions.entry(sink).or_default().push(transaction);
            }
            manifest.state.extend(snapshot.state);
            manifest.clock = manifest.clock.max(snapshot.clock);
            manifest.counts.add(&snapshot.counts);
            manifest.samples.extend(snapshot.sample);
            manifest.holdups.extend(snapshot.holdups);
            manifest.stopped_views.extend(snapshot.stopped_views);
            manifest.seen.insert(snapshot.seen);
        }
        // The last on each timeline stands for those before it.
        manifest.seen = BTreeMap::from_iter(manifest.seen.iter().map(|it| (it.timeline, *it))).into_values().collect();
        manifest
    }

    /// The extents that must live for as long as this is the latest checkpoint.
    pub fn extents(&self) -> BTreeSet<ExtentId> {
        self.ends().into_keys().collect()
    }

    /// How much it needs of each of its [extents](Manifest::extents).
    pub fn ends(&self) -> Ends {
        let samples = self.samples.iter().map(|&sample| (sample, 1));
        furthest(self.state.iter().flat_map(|part| part.extents.clone()).chain(samples))
    }

    /// Refuses a program with the `new` layout that would misread this, or lose anything but what it `drops`.
    pub fn admit(&self, new: &Layout, drops: &BTreeSet<String>) -> Result<Changes, Misfit> {
        self.layout.admit(Past { clock: &self.clock, former_sources: &self.former_sources }, new, drops)
    }

    /// Leaves out the states that a program with the `new` layout lacks, and sets such sources and sinks aside.
    /// Tells its workers which states have gained fields.
    pub fn let_go(&mut self, new: &Layout) {
        self.state.retain(|part| new.states.contains_key(&part.name));
        for name in new.states.keys() {
            let added = self.layout.added_fields(new, name);
            self.state.extend((!added.is_empty()).then(|| StatePart {
                name: added_fields_part(name),
                tokens: TokenRange::ALL,
                description: crate::dataflow::encode(&added),
                extents: Ends::new(),
            }));
        }
        for (source, offsets) in self.offsets.extract_if(.., |source, _| !new.sources.contains(source)) {
            let identity = self.identities.remove(&source);
            let fingerprints = self.fingerprints.remove(&source).unwrap_or_default();
            self.former_sources.insert(source, FormerSource { identity, offsets, fingerprints });
        }
        let sinks = self.transactions.extract_if(.., |sink, _| !new.sinks.contains(sink));
        self.former_sinks.extend(sinks.map(|(sink, _)| (sink, self.epoch)));
    }

    /// How far the source `name` had been read when an upgrade dropped it, if it still has that `identity`.
    pub fn former_offsets(&self, name: &str, identity: &Option<String>) -> Option<&BTreeMap<u32, i64>> {
        self.former_sources.get(name).filter(|former| former.identity == *identity).map(|former| &former.offsets)
    }

    /// Refuses an input of another `identity` than the offsets of the source `name` point into.
    pub fn check_source(&self, name: &str, identity: Option<&String>) -> anyhow::Result<()> {
        let is_known = self.offsets.contains_key(name) || self.identities.contains_key(name);
        anyhow::ensure!(
            !is_known || self.identities.get(name) == identity,
            "the source `{name}` is not the one that the job has read: it was deleted and made again, or it \
             lies in another system. Nothing was read from it. Lead the job back to the old one, or start \
             over in a new cluster"
        );
        Ok(())
    }

    /// Refuses a sink that has one of the epochs which the job completed without it, or jumped over.
    pub async fn check_added_sink(&self, name: &str, sink: &dyn Sink) -> anyhow::Result<()> {
        if self.transactions.contains_key(name) {
            return Ok(());
        }
        let given = self.former_sinks.get(name).copied().unwrap_or_default();
        // The job may have begun to use it since this checkpoint.
        match sink.last_epoch().await?.filter(|&last| given < last && last < self.next_epoch()) {
            None => Ok(()),
            Some(last) => anyhow::bail!(
                "it has {last}, which the job did not give it, so it is newer than this cluster, which was restored. Its \
                 rows would count twice. Nothing was changed in it. Restore it to the time of the cluster's backup"
            ),
        }
    }

    /// Notes which store the sink `name` is, and refuses another than the one that has the job's output.
    pub fn admit_sink(&mut self, name: &str, sink: &dyn Sink) -> anyhow::Result<()> {
        let Some(identity) = sink.identity() else { return Ok(()) };
        let known = self.identities.entry(sink_part(name)).or_insert_with(|| identity.clone());
        anyhow::ensure!(
            *known == identity,
            "the sink `{name}` is {known}, and cannot become {identity}, which lacks the job's output so far. Nothing \
             was written to it. To write there, start over in a new cluster"
        );
        Ok(())
    }

    pub fn encode(&self, version: ClusterVersion) -> Bytes {
        let state = if version >= ClusterVersion::THIRD { weir_state::FORMAT.version } else { STATE_OF_VERSION_2 };
        let heading = format!("{HEADING}{} {state}\n", FORMAT.version);
        postcard::to_extend(self, heading.into_bytes()).expect("a manifest can always be encoded").into()
    }

    pub fn decode(bytes: &[u8]) -> anyhow::Result<Manifest> {
        let mut lines = bytes.splitn(2, |&byte| byte == b'\n');
        let heading = String::from_utf8_lossy(lines.next().unwrap_or_default());
        let mut versions = heading.strip_prefix(HEADING).unwrap_or("unknown").split(' ');
        for format in [FORMAT, weir_state::FORMAT] {
            format.check(versions.next().unwrap_or("unknown"))?;
        }
        Ok(postcard::from_bytes(lines.next().unwrap_or_default())?)
    }
}

/// The furthest of the `ends` in each extent.
pub(crate) fn furthest(ends: impl IntoIterator<Item = (ExtentId, u64)>) -> Ends {
    let mut furthest = Ends::new();
    for (extent, end) in ends {
        furthest.entry(extent).and_modify(|known| *known = end.max(*known)).or_insert(end);
    }
    furthest
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_manifest_or_state_of_another_format_is_refused() {
        assert!(Manifest::decode(&Manifest::default().encode(ClusterVersion::THIRD)).is_ok());
        assert!(Manifest::default().encode(ClusterVersion::SECOND).starts_with(b"weir checkpoint 10 4\n"));
        let refusal = |bytes: &[u8]| Manifest::decode(bytes).unwrap_err().to_string();
        assert!(refusal(b"weir checkpoint 4 1\n").starts_with("the checkpoint has format 4,"));
        assert!(refusal(b"weir checkpoint 10 9\n").starts_with("the job's saved state has format 9,"));
    }
}
