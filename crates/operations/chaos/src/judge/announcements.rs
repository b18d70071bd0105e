//! The promise of a topic that a job writes.

use std::collections::BTreeMap;

use super::Finding;
use crate::history::{Event, History};

/// There is no finding if the job announces nothing.
pub(super) fn come_once_and_in_order(history: &History) -> Option<Finding> {
    let mut all = history.0.iter().filter_map(|it| if let Event::FinalChanges(all) = it { Some(all) } else { None });
    let mut unannounced = BTreeMap::from_iter(all.next()?.iter().copied());
    let (mut finding, mut latest) = (Finding::on("changes"), BTreeMap::new());
    for event in &history.0 {
        let Event::Announced { partition, changes } = event else { continue };
        for change in changes {
            let Some(epoch) = unannounced.remove(change) else {
                finding.check(1, false, || format!("{change:?} came twice, or is in no epoch"));
                continue;
            };
            let before = latest.insert(partition, epoch).unwrap_or_default();
            finding.check(1, before <= epoch, || format!("{change:?} of epoch {epoch} came after epoch {before}"));
        }
    }
    for (change, epoch) in unannounced {
        finding.check(1, false, || format!("{change:?} of epoch {epoch} never came"));
    }
    Some(finding)
}
