//! What to merge, and when.

use std::ops::Range;
use std::sync::Arc;

use weir_catalog::job::Epoch;
use weir_catalog::ledger::{Bounds, Claim, EPOCHS, Run, Version};

use super::expiry;
use crate::read::View;

/// A merge takes at least this many runs. More would save rewriting, and make reads open more files.
const FEWEST_RUNS: usize = 8;
/// A merge waits for up to this many, if by then it can take in the whole table.
const MOST_PATIENT_RUNS: u64 = 24;
/// Runs below this size count as equal, since rewriting them costs less than telling them apart.
const SMALL_RUN_ROWS: u64 = 4096;
/// So many runs of linked files cost a scan as much as one other run, since they are short and need no sorting.
const LINKED_RUNS_AS_ONE: usize = 3;
/// So many linked rows count as one. They add no keys, so they give no reason to copy a large old run.
const LINKED_ROWS_AS_ONE: u64 = 16;
/// A run dwarfs others if it has this many times their rows.
const DWARFING_RATIO: u64 = 4;
/// A merge passes over its files once for each share that fits in memory, so it takes only about so much of the
/// strings of overlapping writers. A backlog is then worked off a few runs at a time.
const MOST_OVERLAPPING_BYTES: u64 = 4 << 30;
/// A run of a growing table is settled once it has this many rows, and the table has moved on to higher ranks.
const SETTLED_ROWS: u64 = 8 << 20;
/// Settled runs are merged only this many at a time. A scan of a range wants them small, and a lookup wants them few.
const FEWEST_SETTLED_RUNS: usize = 24;
/// The newest settled runs stay apart, since most scans of a range want only those.
const RECENT_SETTLED_RUNS: usize = 2;
/// Records of epochs leave the catalog when there are this many, or when they have this many offsets.
const MOST_RECORDS: usize = 64;
const MOST_OFFSETS: usize = 16 * 1024;

/// Something that needs doing.
pub(super) struct Work {
    pub claim: Claim,
    /// The runs to merge. If there are none, the work is to archive the records of the claimed epochs.
    pub inputs: Vec<Arc<Run>>,
    /// Whether the table's floor asks for it. Readers do not wait for such work.
    pub is_for_floor: bool,
}

impl Work {
    /// If it writes one merged run again, without its expired rows: the [`Run::changed`] of that.
    pub fn replaces(&self) -> Option<Version> {
        (self.is_for_floor && self.inputs.len() == 1).then(|| self.inputs[0].changed)
    }

    fn merging(table: &str, inputs: &[Arc<Run>]) -> Option<Work> {
        let epochs = Bounds::around(inputs.iter().map(|run| run.id.epochs))?;
        Some(Work { claim: Claim { table: table.into(), epochs }, inputs: inputs.to_vec(), is_for_floor: false })
    }
}

/// The work that is due and that no claim stands in the way of.
pub(super) fn due(view: &View, claims: &[Claim]) -> Vec<Work> {
    let claimed = |table: &str| {
        let claims = claims.iter().filter(|claim| claim.table == table);
        claims.map(|claim| claim.epochs.last).max().unwrap_or_default()
    };
    let mut work = Vec::new();
    for (name, table) in &view.tables {
        let current = table.current();
        let free = &current[current.partition_point(|run| run.id.epochs.first <= claimed(name))..];
        let expiry::Plan { rewrites, closed } = expiry::plan(view, table);
        let open = &free[free.len().saturating_sub(current.len() - closed)..];
        let named = view.names.values().copied().filter(|_| table.schema.is_keyed());
        let chosen = match before_a_name(current, named) {
            Some(runs) if runs.start >= current.len() - free.len() => &current[runs],
            // Another merge is in the way. None may reach across the name before this one has been done.
            Some(runs) => {
                let later = &current[runs.end.max(current.len() - free.len())..];
                let named = view.names.values().copied();
                &later[before_a_name(later, named).unwrap_or_else(|| choose(later, view.expired))]
            }
            None => &open[choose(open, view.expired)],
        };
        work.extend(Work::merging(name, oldest_that_fit(chosen)));
        for rewrite in rewrites.into_iter().filter_map(|runs| Work::merging(name, &current[runs])) {
            let mut taken = claims.iter().chain(work.iter().map(|it: &Work| &it.claim));
            if !taken.any(|claim| claim.table == *name && claim.epochs.overlaps(rewrite.claim.epochs)) {
                work.push(Work { is_for_floor: true, ..rewrite });
            }
        }
    }
    let records = &view.unarchived;
    let offsets: usize = records.iter().map(|record| record.offsets.len()).sum();
    if (records.len() >= MOST_RECORDS || offsets >= MOST_OFFSETS) && claimed(EPOCHS) < records[0].epoch {
        let epochs = Bounds { first: records[0].epoch, last: view.head };
        work.push(Work { claim: Claim { table: EPOCHS.into(), epochs }, inputs: Vec::new(), is_for_floor: false });
    }
    work
}

/// The runs that were never merged and that the oldest such `named` epoch needs, with those between them.
///
/// They are merged before any merge reaches across that epoch. Otherwise its name would keep them, and with them all that
/// writers have written since.
fn before_a_name(runs: &[Arc<Run>], named: impl Iterator<Item = Epoch>) -> Option<Range<usize>> {
    let start = runs.iter().position(|run| !run.id.merged)?;
    let epoch = named.filter(|&epoch| epoch >= runs[start].id.epochs.last).min()?;
    Some(start..runs.partition_point(|run| run.id.epochs.last <= epoch))
}

/// As many of `runs` as one merge takes, which is at least two.
fn oldest_that_fit(runs: &[Arc<Run>]) -> &[Arc<Run>] {
    let mut bytes = 0;
    let fits = |run: &&Arc<Run>| {
        bytes += run.files.iter().filter(|_| run.overlapping).map(|file| file.string_bytes).sum::<u64>();
        bytes <= MOST_OVERLAPPING_BYTES
    };
    &runs[..runs.iter().take_while(fits).count().max(2).min(runs.len())]
}

/// Which of a table's current runs to merge, if any.
fn choose(runs: &[Arc<Run>], expired: Epoch) -> Range<usize> {
    let settled = count_settled(runs);
    let newer = without_newest_chain(&runs[settled..], choose_runs(&runs[settled..], expired));
    if newer.is_empty() { choose_settled(&runs[..settled]) } else { settled + newer.start..settled + newer.end }
}

/// How many of the oldest runs are left out of the usual merges, which would copy them and drop almost nothing.
fn count_settled(runs: &[Arc<Run>]) -> usize {
    let highest = Vec::from_iter(runs.iter().map(|run| run.ranks().map(|ranks| ranks.last)));
    let is_settled = |&position: &usize| {
        let (run, own) = (&runs[position], highest[position]);
        let has_moved_on = own.is_some() && highest[position + 1..].iter().any(|&later| later > own);
        run.rows >= SETTLED_ROWS && has_moved_on && run.added.is_none_or(|added| added >= run.rows / 2)
    };
    (0..runs.iter().take_while(|run| run.id.merged).count()).rfind(is_settled).map_or(0, |position| position + 1)
}

/// Which of the settled `runs` to merge, if any.
fn choose_settled(runs: &[Arc<Run>]) -> Range<usize> {
    // Every scan reads a run whose ranks are not known, as in the first release. It is written once more.
    if let Some(position) = runs.iter().rposition(|run| run.rows > 0 && run.ranks().is_none()) {
        return 0..(position + 1).max(2);
    }
    let end = runs.len().saturating_sub(RECENT_SETTLED_RUNS);
    let (mut start, mut newer_rows) = (end, 0);
    for (position, run) in runs[..end].iter().enumerate().rev() {
        if end - position >= FEWEST_SETTLED_RUNS && FEWEST_RUNS as u64 * run.rows <= newer_rows {
            start = position;
        }
        newer_rows += run.rows;
    }
    start..end
}

/// Which of the runs that are not settled to merge, if any.
///
/// While runs are few, one that dwarfs the rest of a merge is left out, or it would be copied to take in a few rows.
fn choose_runs(runs: &[Arc<Run>], expired: Epoch) -> Range<usize> {
    let is_waiting = is_whole_merge_near(runs) || are_read_as_few(runs);
    let chosen = newest_due(runs, expired, is_waiting);
    if runs.len() > 2 * FEWEST_RUNS {
        return chosen;
    }
    let rows: u64 = runs[chosen.clone()].iter().map(|run| counted_rows(run)).sum();
    let dwarfs =
        |run: &Run| own_rows(run) > DWARFING_RATIO * (rows - counted_rows(run)) && !holds_extents(run, expired);
    let Some(giant) = chosen.clone().find(|&position| dwarfs(&runs[position])) else { return chosen };
    let older = chosen.start..giant;
    if older.len() > 1 || runs[older.clone()].iter().any(|run| holds_extents(run, expired)) {
        return older;
    }
    let newer = newest_due(&runs[giant + 1..], expired, is_waiting);
    giant + 1 + newer.start..giant + 1 + newer.end
}

/// Some of the newest runs, or none.
///
/// A run joins a merge once the newer runs hold twice its rows. So when nothing is due, the rows from each run on
/// grow by half with every run beyond the first few, and a lookup opens a number of files that is logarithmic.
fn newest_due(runs: &[Arc<Run>], expired: Epoch, is_waiting: bool) -> Range<usize> {
    let mut start = runs.len();
    let mut newer_rows = 0;
    for (position, run) in runs.iter().enumerate().rev() {
        let rows = counted_rows(run);
        let outgrown = !is_waiting && runs.len() - position >= FEWEST_RUNS && 2 * rows <= newer_rows;
        if outgrown || holds_extents(run, expired) {
            start = position;
        }
        newer_rows += rows;
    }
    start..runs.len()
}

/// Left alone, the few rows of a quiet table would keep its writers' whole extents for ever.
fn holds_extents(run: &Run, expired: Epoch) -> bool {
    !run.id.merged && run.id.epochs.last <= expired
}

fn counted_rows(run: &Run) -> u64 {
    own_rows(run).max(SMALL_RUN_ROWS)
}

fn own_rows(run: &Run) -> u64 {
    let linked_rows: u64 = run.files.iter().map(|file| file.linked_rows).sum();
    run.rows.saturating_sub(linked_rows) + linked_rows / LINKED_ROWS_AS_ONE
}

/// Whether a reader decodes a large run along with the one before it.
fn is_linked(run: &Run) -> bool {
    run.rows >= SMALL_RUN_ROWS && 4 * own_rows(run) < run.rows
}

fn are_read_as_few(runs: &[Arc<Run>]) -> bool {
    let linked = runs.iter().filter(|run| is_linked(run)).count();
    runs.len() - linked + linked / LINKED_RUNS_AS_ONE < FEWEST_RUNS
}

/// Leaves the newest chain out of a merge of several. Its next files will need it anyway, and it will be merged with them.
fn without_newest_chain(runs: &[Arc<Run>], chosen: Range<usize>) -> Range<usize> {
    let start = chosen.clone().skip(1).rfind(|&position| !is_linked(&runs[position]));
    chosen.start..start.filter(|&start| chosen.end == runs.len() && is_linked(&runs[start - 1])).unwrap_or(chosen.end)
}

/// Whether the oldest run is not yet outgrown, but at this pace soon will be.
///
/// Short epochs each write different keys, so merging only the newest would copy every row and drop none.
fn is_whole_merge_near(runs: &[Arc<Run>]) -> bool {
    let [oldest, newer @ ..] = runs else { return false };
    let newer_rows: u64 = newer.iter().map(|run| counted_rows(run)).sum();
    let needed_rows = 2 * oldest.rows;
    newer_rows < needed_rows && newer_rows * MOST_PATIENT_RUNS > needed_rows * newer.len() as u64
}

#[cfg(test)]
mod tests {
    use weir_catalog::extents::{ExtentId, Span};
    use weir_catalog::ledger::{File, RunId};

    use super::*;

    fn run(rows: u64) -> Arc<Run> {
        let id = RunId { epochs: Bounds::only(Epoch(1)), merged: true };
        Arc::new(Run {
            id,
            rows,
            overlapping: false,
            files: Vec::new(),
            changed: Version(0),
            added: None,
            quartiles: None,
        })
    }

    /// The most runs at any time, and the rows rewritten for each row written, when a table holds `most_rows`.
    fn grow(epochs: u64, rows_of: impl Fn(u64) -> u64, most_rows: u64) -> (usize, f64) {
        let (mut runs, mut most_runs, mut rewritten) = (Vec::new(), 0, 0);
        for epoch in 0..epochs {
            runs.push(run(rows_of(epoch)));
            most_runs = most_runs.max(runs.len());
            let chosen = choose(&runs, Epoch(0));
            if !chosen.is_empty() {
                let rows = runs.drain(chosen.clone()).map(|run| run.rows).sum::<u64>().min(most_rows);
                runs.insert(chosen.start, run(rows));
                rewritten += rows;
            }
        }
        (most_runs, rewritten as f64 / (0..epochs).map(rows_of).sum::<u64>() as f64)
    }

    #[test]
    fn a_table_that_is_rewritten_whole_keeps_few_runs_cheaply() {
        let (most_runs, rewritten) = grow(1000, |_| 3_000_000, 3_000_000);
        assert!(most_runs <= 8 && rewritten < 0.15, "{most_runs} runs, {rewritten} rewrites");
    }

    #[test]
    fn a_table_that_is_rewritten_a_tenth_at_a_time_is_merged_whole() {
        let (most_runs, rewritten) = grow(1000, |_| 300_000, 3_000_000);
        assert!(most_runs <= 25 && rewritten < 0.55, "{most_runs} runs, {rewritten} rewrites");
    }

    #[test]
    fn chains_are_merged_two_at_a_time_and_none_of_their_runs_is_left_behind() {
        let (mut runs, mut merges) = (vec![run(3_000_000)], 0);
        for epoch in 0..=160 {
            let mut new = Run::clone(&run_of_times(3_000_000, 1, 1));
            (new.id.merged, new.files[0].linked_rows) = (false, if epoch % 8 == 0 { 0 } else { 2_980_000 });
            runs.push(Arc::new(new));
            let chosen = choose(&runs, Epoch(0));
            if !chosen.is_empty() {
                assert_eq!(chosen, 0..17);
                runs.splice(chosen, [run(3_000_000)]);
                merges += 1;
            }
        }
        assert_eq!(merges, 10);
    }

    #[test]
    fn one_large_run_is_not_copied_to_take_in_small_ones() {
        let (most_runs, rewritten) = grow(80, |epoch| if epoch == 6 { 4_000_000 } else { 2000 }, u64::MAX);
        assert!(most_runs <= 20 && rewritten < 0.2, "{most_runs} runs, {rewritten} rewrites");
    }

    /// A run with rows of the quarter hours `first` to `last`.
    fn run_of_times(rows: u64, first: u64, last: u64) -> Arc<Run> {
        let (span, ranks) = (Span { extent: ExtentId(1), offset: 0, length: 0 }, Some(Bounds { first, last }));
        let (tokens, epochs) = Default::default();
        let file = File {
            span,
            rows,
            tokens,
            first_rank: 0,
            last_rank: 0,
            string_bytes: 0,
            epochs,
            is_index: true,
            ranks,
            linked_rows: 0,
        };
        Arc::new(Run { files: vec![file], ..Run::clone(&run(rows)) })
    }

    /// As [`grow`], for readings by time of which a few are a day late. Also the most rows that the last hour lies among.
    fn grow_in_time(intervals: u64) -> (usize, f64, u64) {
        let (mut runs, mut most_runs, mut written, mut rewritten, mut last_hour) = (Vec::new(), 0, 0, 0, 0);
        for epoch in 0..90 * intervals {
            let (rows, now) = (if epoch % 90 == 0 { 4_000_000 } else { 2000 }, 100 + epoch / 90);
            runs.push(run_of_times(rows, now - 96, now));
            let chosen = choose(&runs, Epoch(0));
            let inputs = Vec::from_iter(runs.drain(chosen.clone()));
            if let Some(Bounds { first, last }) = Bounds::around(inputs.iter().filter_map(|run| run.ranks())) {
                runs.insert(chosen.start, run_of_times(inputs.iter().map(|run| run.rows).sum(), first, last));
                rewritten += runs[chosen.start].rows;
            }
            let recent = runs.iter().filter(|run| run.ranks().unwrap().last > now - 4);
            (most_runs, last_hour) = (most_runs.max(runs.len()), last_hour.max(recent.map(|run| run.rows).sum()));
            written += rows;
        }
        (most_runs, rewritten as f64 / written as f64, last_hour)
    }

    #[test]
    fn settled_rows_are_left_alone_and_the_last_hour_stays_cheap() {
        let [hours, half_day, month] = [5, 50, 2880].map(grow_in_time);
        println!("{hours:?} {half_day:?} {month:?}");
        assert!(half_day.1 < 3.0 && month.1 < 5.0 && month.0 <= 80, "{half_day:?} {month:?}");
        assert!(month.2 <= 2 * hours.2, "{hours:?} {month:?}");
    }

    #[test]
    fn a_large_run_whose_ranks_are_not_known_is_written_once_more() {
        let mut runs = vec![run(90 << 20), run_of_times(9 << 20, 1, 2), run_of_times(9 << 20, 2, 3)];
        assert_eq!(choose(&runs, Epoch(0)), 0..2);
        runs[0] = run_of_times(90 << 20, 0, 1);
        assert!(choose(&runs, Epoch(0)).is_empty());
    }

    #[test]
    fn a_table_that_grows_for_a_month_keeps_few_runs() {
        let (most_runs, rewritten) = grow(259_200, |epoch| if epoch % 90 == 0 { 4_000_000 } else { 2000 }, u64::MAX);
        println!("{most_runs} runs, {rewritten} rewrites");
        assert!(most_runs <= 32 && rewritten < 10.0, "{most_runs} runs, {rewritten} rewrites");
    }
}
