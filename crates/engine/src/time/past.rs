//! What a source, window or join would miss if an upgrade brought it in after the job has begun.
//!
//! Records that were read are gone, and windows that have fired are committed. So the results could not be whole, and
//! nothing in them would show it. Such an upgrade is refused, unless it says that it does without that past.

use std::collections::BTreeSet;

use super::Position;
use crate::checkpoint::FormerSources;
use crate::layout::Layout;

/// What a checkpoint knows of earlier programs than the one that took it.
#[derive(Clone, Copy)]
pub(crate) struct Past<'a> {
    pub clock: &'a Position,
    pub former_sources: &'a FormerSources,
}

impl Past<'_> {
    /// Says what the `new` program would miss after the `old`, apart from what it `drops`.
    ///
    /// The old one takes another checkpoint after this check. So what it may yet read counts as read.
    pub fn missed(self, old: &Layout, new: &Layout, drops: &BTreeSet<String>) -> Vec<String> {
        let has_event_time = self.clock.has_moved() || old.timed_sources().next().is_some();
        let added = new.timed_sources().filter(|source| has_event_time && !old.timed_sources().any(|it| it == *source));
        let sources = added.map(|source| {
            (source, format!("the records of `{source}` from before the job's watermark would all be rejected as late"))
        });

        let has_run = |part: &&String| {
            old.sources.contains(*part) || old.stages.contains_key(*part) || self.former_sources.contains_key(*part)
        };
        let windows = new.upstream.iter().filter_map(|(state, (operator, upstream))| {
            let is_unheard = |part: &&String| old.upstream.get(state).is_none_or(|(_, heard)| !heard.contains(*part));
            let part = upstream.iter().filter(has_run).find(is_unheard)?;
            Some((
                operator,
                format!("`{operator}` lacks what `{part}` has given so far, so its first results would be short"),
            ))
        });

        let refusal = |(name, problem): (&String, String)| {
            let past = format!("past of {name}");
            (!drops.contains(&past)).then(|| {
                format!(
                    "{problem}: run this program in a new cluster, from the beginning of its input. Or have it leave out \
                     the results that begin before the upgrade, and say so with `weir upgrade --drop '{past}'`"
                )
            })
        };
        sources.chain(windows).filter_map(refusal).collect()
    }
}
