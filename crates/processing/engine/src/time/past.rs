//! What a source, window or join would miss if an upgrade brought it in after the job has begun.
//!
//! Records that were read are gone, and windows that have fired are committed. So the results could not be whole, and
//! nothing in them would show it. Such an upgrade is refused, unless it says that it does without that past.

use std::collections::BTreeSet;

use super::Position;
use crate::Waiver;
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
        let has_run = |part: &&String| {
            old.sources.contains(*part) || old.stages.contains_key(*part) || self.former_sources.contains_key(*part)
        };
        let has_event_time = self.clock.has_moved() || old.timed_sources().next().is_some();
        let is_timed = |layout: &Layout, source: &String| layout.timed_sources().any(|it| it == source);
        // Records that have no time at their source are given one on their way to a window.
        let meets_window = |source: &String| new.upstream.values().any(|(_, upstream)| upstream.contains(source));
        let is_added = |source: &&String| {
            if is_timed(new, source) { !is_timed(old, source) } else { !has_run(source) && meets_window(source) }
        };
        let sources = new.sources.iter().filter(|source| has_event_time && is_added(source)).map(|source| {
            (source, format!("the records of `{source}` from before the job's watermark would all be rejected as late"))
        });

        let nothing = BTreeSet::new();
        let windows = new.upstream.iter().filter_map(|(state, (operator, upstream))| {
            let heard = old.upstream.get(state).map_or(&nothing, |(_, heard)| heard);
            let unheard = upstream.difference(heard).find(has_run).map(|part| format!("`{part}` has given so far"));
            // What an operator holds is lost openly only if its state is dropped.
            let bypassed = heard.difference(upstream).find(|part| new.stages.contains_key(*part));
            let lack = unheard.or(bypassed.map(|part| format!("`{part}` may still hold for it")))?;
            Some((operator, format!("`{operator}` lacks what {lack}, so its first results would be short")))
        });

        let refusal = |(name, problem): (&String, String)| {
            let past = Waiver::Past(name);
            (!past.is_in(drops)).then(|| {
                format!(
                    "{problem}: run this program in a new cluster, from the beginning of its input. Or have it leave out \
                     the results that begin before the upgrade, and say so with `weir upgrade {}`", past.option()
                )
            })
        };
        sources.chain(windows).filter_map(refusal).collect()
    }
}
