//! What a checkpoint keeps beside a partition's offset, as text: `BATCH`, or `BATCH;OFFSET GROUP`.

use weir_kafka::{Fingerprint, Testimony};

pub(super) fn write(batch: Option<Fingerprint>, testimony: Option<Testimony>) -> Option<String> {
    let batch = batch.map(|batch| batch.to_string());
    let Some(Testimony { group, offset }) = testimony else { return batch };
    Some(format!("{};{offset} {group}", batch.unwrap_or_default()))
}

pub(super) fn read(text: &str) -> (Option<Fingerprint>, Option<Testimony>) {
    const FOREIGN: &str = "the fingerprint is a topic's";
    let (batch, testimony) = text.split_once(';').unwrap_or((text, ""));
    let testimony = testimony.split_once(' ');
    (
        (!batch.is_empty()).then(|| batch.parse().expect(FOREIGN)),
        testimony.map(|(offset, group)| Testimony { group: group.to_owned(), offset: offset.parse().expect(FOREIGN) }),
    )
}
