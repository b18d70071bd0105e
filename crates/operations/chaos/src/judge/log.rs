//! The log's promises. A run that stopped before it had copied the log gives no evidence on them.

use std::collections::BTreeMap;

use super::Finding;
use crate::history::{Digest, Event, Fate, History, Sent};

/// Each partition's records, as they were at the end.
pub(super) struct FinalLog<'a>(BTreeMap<&'a str, Vec<Digest>>);

impl<'a> FinalLog<'a> {
    pub fn of(history: &'a History) -> FinalLog<'a> {
        let mut partitions = BTreeMap::<_, Vec<_>>::new();
        for event in &history.0 {
            if let Event::FinalLog(stretch) = event {
                partitions.entry(stretch.partition.as_str()).or_default().extend(&stretch.records);
            }
        }
        FinalLog(partitions)
    }

    pub fn has_acknowledged(&self, history: &History) -> Finding {
        let mut finding = Finding::on("records");
        for (Sent { partition, records, .. }, offset) in self.acknowledged(history) {
            finding.check(records.len(), self.holds(partition, offset, records), || {
                format!("{partition} does not have the {} records acknowledged at offset {offset}", records.len())
            });
        }
        finding
    }

    /// Each offset must be explained by one acknowledgement, or else by one record whose fate is unknown.
    pub fn has_nothing_else(&self, history: &History) -> Finding {
        let mut finding = Finding::on("records");
        for (&partition, records) in &self.0 {
            let (mut claims, mut unknown) = (vec![0; records.len()], BTreeMap::<Digest, usize>::new());
            for sent in history.sends().filter(|sent| sent.partition == partition) {
                match sent.fate {
                    Fate::Acknowledged(offset) => {
                        claims.iter_mut().skip(offset as usize).take(sent.records.len()).for_each(|count| *count += 1);
                    }
                    Fate::Unknown => sent.records.iter().for_each(|&digest| *unknown.entry(digest).or_default() += 1),
                    Fate::Refused(_) => {}
                }
            }
            for (offset, (digest, mut claims)) in records.iter().zip(claims).enumerate() {
                if let Some(left) = unknown.get_mut(digest).filter(|left| claims == 0 && **left > 0) {
                    (*left, claims) = (*left - 1, 1);
                }
                finding.check(1, claims == 1, || format!("{claims} sends explain offset {offset} of {partition}"));
            }
        }
        finding
    }

    pub fn is_in_order(&self, history: &History) -> Finding {
        let mut finding = Finding::on("batches");
        let mut batches: Vec<_> = self.acknowledged(history).collect();
        batches.sort_by_key(|(sent, _)| sent.sequence);
        let mut latest = BTreeMap::new();
        for (Sent { producer, partition, .. }, offset) in batches {
            let before = latest.insert((producer, partition), offset);
            finding.check(1, before < Some(offset), || {
                format!("offset {offset} of {partition} was sent after offset {}", before.unwrap_or_default())
            });
        }
        finding
    }

    pub fn has_tailed(&self, history: &History) -> Finding {
        let mut finding = Finding::on("records");
        for event in history.0.iter().filter(|_| !self.0.is_empty()) {
            let Event::Tailed(seen) = event else { continue };
            finding.check(seen.records.len(), self.holds(&seen.partition, seen.offset, &seen.records), || {
                format!("{} once had other records from offset {}", seen.partition, seen.offset)
            });
        }
        finding
    }

    fn acknowledged<'h>(&self, history: &'h History) -> impl Iterator<Item = (&'h Sent, i64)> {
        history.sends().filter(|_| !self.0.is_empty()).filter_map(|sent| match sent.fate {
            Fate::Acknowledged(offset) => Some((sent, offset)),
            _ => None,
        })
    }

    fn holds(&self, partition: &str, offset: i64, records: &[Digest]) -> bool {
        let all = self.0.get(partition).map_or(&[][..], Vec::as_slice);
        usize::try_from(offset).ok().and_then(|offset| all.get(offset..)).is_some_and(|rest| rest.starts_with(records))
    }
}
