//! Moving records out of the extents that they were flushed to, into a third of the room.
//!
//! Every few minutes the catalog takes a [mark](super::retention) as the *goal*. Each leader recodes its partitions up to
//! that, and once all have got there, the flushes before it are let go. Most large flushes were coded well from the start.
//! Those stay where they are, as [`Unmoved`] entries of new pages.
//!
//! Until then recoding only takes room, so a goal waits while the disks lack that. Its flushes may move to the bucket
//! meanwhile, which makes room, and are then recoded from there.
//!
//! Recoded records share extents as flushed ones do, expire by the same marks, and have the same kind of index. So the
//! catalog's share grows only with the number of large extents. Topics that need [segments](super::segments) reach the
//! goal by copying to those, unless they have older records to copy first, which may take long or wait for room.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use weir_runtime::faults::{planted, reached};
use weir_runtime::version::ClusterVersion;

use super::index::{fold, full_pages};
use super::{BrokerId, Entry, Page, Rewriting, StagedPage, StoredDictionary};
use crate::extents::{ExtentId, Span};
use crate::{Catalog, Command, Context, Query};

/// A partition's records after its segments, and before its flushes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Recoded {
    /// The records before this offset are here, in segments, or gone.
    pub end: i64,
    /// Pages, in order of offset. Levels never rise from one to the next.
    pub entries: Vec<Entry>,
    /// The newest, which flushes use too.
    pub dictionary: Option<StoredDictionary>,
}

/// Asks what a broker has to recode.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DueRecodings(pub BrokerId);

/// One partition's way to the goal. It may take several steps.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recoding {
    /// The records.
    pub work: Rewriting,
    /// About how large they are now.
    pub bytes: u64,
    /// The one to go on with.
    pub dictionary: StoredDictionary,
    /// To be stored with the first step.
    pub pages: Vec<Page>,
}

impl Query for DueRecodings {
    type Reply = Vec<Recoding>;

    fn answer(&self, Catalog { log, extents, .. }: &Catalog) -> Vec<Recoding> {
        let topics = log.layout.topics.values().map(|topic| (topic, log.needs_segments(&topic.config)));
        let due =
            topics.flat_map(|(topic, copies)| topic.ids().map(move |id| (id, copies))).filter_map(|(id, copies)| {
                let partition = Some(&log.partitions[id.0 as usize]).filter(|it| it.leader == Some(self.0));
                let partition = partition
                    .filter(|it| !copies || it.has_recoded_records() && !planted("log-waits-for-old-copies"))?;
                let from = partition.start_of_flushes();
                let to = log.history.goal_of(id).filter(|&to| from < to && !log.history.awaits_room)?;
                Some(Recoding {
                    work: Rewriting { partition: id, version: partition.segments.version, from, to, compaction: None },
                    bytes: partition.bytes_between(from, to),
                    dictionary: log.dictionary_of(extents, id, from),
                    pages: full_pages(id, &partition.recoded.entries, log.policy.page_entries).collect(),
                })
            });
        due.collect()
    }
}

/// Puts recoded records in the place of flushed ones. Replies, for each range, whether it did. All spans must be confirmed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recode(pub Vec<RecodedRange>);

/// One partition's part of a [`Recode`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecodedRange {
    /// The records. Nothing changes if the partition has had another step since they were read.
    pub step: Rewriting,
    /// The page of their pieces.
    pub entry: Entry,
    /// The last of the new ones. Those lie in one extent, which is not the page's if it was full or a store has failed.
    pub last_piece: Option<Span>,
    /// The dictionary that those need, if any.
    pub dictionary: Option<StoredDictionary>,
    /// Whether the step has added no key to that. The partition's may have grown meanwhile, and then stays.
    #[serde(default)]
    pub has_no_new_keys: bool,
    /// What else the page refers to.
    pub unmoved: Unmoved,
    /// Those that were asked for, and where they are.
    pub pages: Vec<(StagedPage, Span)>,
}

/// Entries that a new page has taken over as they are: recoding would not pay, or no copy of them can be read just now.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Unmoved {
    /// The extents that they need.
    pub extents: BTreeSet<ExtentId>,
    /// Whether one is a page that cannot be read. Nobody then knows which other extents it needs.
    pub has_page: bool,
}

impl Command for Recode {
    type Reply = Vec<bool>;

    fn apply(self, catalog: &mut Catalog, context: &Context) -> Vec<bool> {
        self.0.into_iter().map(|range| range.apply(catalog, context)).collect()
    }
}

impl RecodedRange {
    fn apply(self, Catalog { log, extents, plan, .. }: &mut Catalog, context: &Context) -> bool {
        let RecodedRange { step: Rewriting { partition: id, version, from, to, .. }, entry, .. } = self;
        let parts = self.dictionary.iter().flat_map(|it| &it.parts).rev();
        let parts = parts.take(if planted("log-frees-dictionary-early") { 1 } else { usize::MAX });
        let pieces = self.last_piece.iter().filter(|_| !planted("log-keeps-only-the-page"));
        let spans =
            Vec::from_iter(parts.chain(pieces).chain(self.pages.iter().map(|(_, span)| span)).chain([&entry.span]));
        let may_keep = log.is_living(id)
            && log.history.goal_of(id).is_some()
            && spans.iter().all(|&&span| extents.check(span).is_ok());
        let current = log.partitions.get_mut(id.0 as usize).filter(|it| {
            (version == it.segments.version && (from..to).contains(&it.start_of_flushes()))
                || planted("log-takes-stale-recoding")
        });
        let Some(partition) = current.filter(|_| may_keep) else {
            reached("log-refuses-recoding");
            return false;
        };

        partition.note_cuts(self.step, &self.unmoved, plan.version);
        log.history.note_unmoved(&self.unmoved, context.index);
        for extent in spans.iter().map(|span| span.extent).chain(self.unmoved.extents) {
            log.history.note_settled(extents, extent);
            // Later records need the dictionary, and must be readable without the bucket while they are on the stores.
            let has_keys = self.dictionary.iter().flat_map(|it| &it.parts).any(|part| part.extent == extent);
            if !has_keys || planted("log-offloads-dictionaries") {
                extents.settle(extent);
            }
        }
        super::index::cut_before(&mut partition.entries, to);
        let recoded = &mut partition.recoded;
        self.pages.iter().for_each(|(page, span)| fold(&mut recoded.entries, page, *span));
        recoded.entries.push(entry);
        let dictionary = self.dictionary.filter(|_| !self.has_no_new_keys || plan.version < ClusterVersion::THIRD);
        (recoded.end, recoded.dictionary) = (to, dictionary.or(recoded.dictionary.take()));
        partition.segments.version += 1;
        true
    }
}

/// Asks how much room the log takes. It walks all of the log's extents, so it is for benchmarks and tests.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MeasureLog;

/// The answer to [`MeasureLog`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogSize {
    /// One copy of its extents, with dictionaries, pages and padding.
    pub bytes: u64,
    /// All their copies on the stores, with checksums.
    pub disk_bytes: u64,
    /// The sum of the offsets up to which its partitions have left their flushes.
    pub recoded_offsets: u64,
    /// Whether all have, and the flushes have been let go.
    pub is_settled: bool,
    /// What its objects in the bucket take, with checksums.
    #[serde(default)]
    pub bucket_bytes: u64,
    /// What the extents would take there that are to move to the bucket, if the cluster has one.
    #[serde(default)]
    pub leaving_bytes: u64,
    /// The part of `disk_bytes` that those take now.
    #[serde(default)]
    pub leaving_disk_bytes: u64,
    /// One copy of each partition's newest dictionary.
    #[serde(default)]
    pub dictionary_bytes: u64,
}

impl Query for MeasureLog {
    type Reply = LogSize;

    fn answer(&self, Catalog { log, extents, .. }: &Catalog) -> LogSize {
        let own = BTreeSet::from_iter(log.record_references());
        let starts = log.partitions.iter().map(|partition| partition.start_of_flushes() as u64);
        let with_sequences = BTreeSet::from_iter(log.references_of_sequences());
        let leaving = || own.difference(&with_sequences).copied().filter(|&extent| extents.is_leaving(extent));
        let offloaded = own.iter().copied().filter(|&extent| extents.is_offloaded(extent));
        let parts = log.partitions.iter().flat_map(|it| &it.recoded.dictionary).flat_map(|it| &it.parts);
        LogSize {
            dictionary_bytes: parts.map(|part| part.length).sum(),
            bucket_bytes: offloaded.map(|extent| extents.copy_bytes(extent)).sum(),
            leaving_bytes: leaving().map(|extent| extents.copy_bytes(extent)).sum(),
            leaving_disk_bytes: leaving().map(|extent| extents.disk_bytes(extent)).sum(),
            bytes: own.iter().map(|&extent| extents.confirmed_bytes(extent)).sum(),
            disk_bytes: own.iter().map(|&extent| extents.disk_bytes(extent)).sum(),
            recoded_offsets: starts.fold(0, u64::wrapping_add),
            is_settled: log.history.is_settled(),
        }
    }

    fn is_long(&self, _: &Catalog) -> bool {
        true
    }
}
