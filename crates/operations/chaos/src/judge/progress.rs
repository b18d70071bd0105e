//! The promise that commits resume.
//!
//! An empty epoch helps nobody, so this follows each record from its sending until a reader saw an epoch that covers
//! it. No record may wait through a whole minute in which enough was alive: all machines but one.

use std::ops::Range;

use super::ledger::Sightings;
use super::{Finding, seconds};
use crate::RESUME_LIMIT;
use crate::history::{Event, Fate, History, Micros, Sent};

pub(super) fn commits_resume(history: &History) -> Finding {
    let mut finding = Finding::default();
    let (epochs, sightings) = (history.final_epochs().collect::<Vec<_>>(), Sightings::of(history));
    let (spells, mut longest) = (spells_with_enough_alive(history), 0);
    for Sent { partition, sent_at, fate, records, .. } in history.sends().filter(|_| !epochs.is_empty()) {
        let Fate::Acknowledged(offset) = fate else {
            finding.check(records.len(), false, || format!("sent to {partition} at {}: {fate:?}", seconds(*sent_at)));
            continue;
        };
        let end = offset + records.len() as i64;
        let covering = epochs.get(epochs.partition_point(|epoch| epoch.offsets.get(partition) < Some(&end)));
        let seen_at = covering.and_then(|epoch| sightings.first_of(epoch.epoch)).unwrap_or(Micros::MAX);
        let overlaps = spells.iter().map(|spell| spell.end.min(seen_at).saturating_sub(spell.start.max(*sent_at)));
        let wait = overlaps.max().unwrap_or(0);
        longest = longest.max(wait);
        finding.check(records.len(), u128::from(wait) <= RESUME_LIMIT.as_micros(), || {
            let outcome = if seen_at == Micros::MAX { "never".to_owned() } else { format!("at {}", seconds(seen_at)) };
            format!("offset {offset} of {partition} was sent at {}, and seen {outcome}", seconds(*sent_at))
        });
    }
    Finding { unit: format!("records; the longest wait was {}", seconds(longest)), ..finding }
}

fn spells_with_enough_alive(history: &History) -> Vec<Range<Micros>> {
    let (mut spells, mut since) = (Vec::new(), Some(0));
    for event in &history.0 {
        match event {
            Event::Harmed { at, machines } if machines.len() <= 1 => since = since.or(Some(*at)),
            Event::Harmed { at, .. } => spells.extend(since.take().map(|since| since..*at)),
            _ => {}
        }
    }
    spells.extend(since.map(|since| since..Micros::MAX));
    spells
}
