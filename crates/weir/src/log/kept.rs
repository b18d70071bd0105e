//! What a checkpoint keeps beside a partition's offset, as text: `[ROUND POSITION ][BATCH][;OFFSET GROUP]`.

use weir_kafka::{Fingerprint, Testimony};

/// Two facts, of which neither depends on the other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Kept<'a> {
    /// Only a job in SQL has one.
    pub replay: Option<Replay>,
    /// Shows whether the log still has what was read before the checkpoint's offset, wherever a replay is.
    pub proof: &'a str,
}

/// How far a reader has come on its way back to the checkpoint's offset.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Replay {
    /// Tells it from earlier replays.
    pub round: u64,
    /// The first offset that has not been read again.
    pub position: i64,
}

impl<'a> Kept<'a> {
    /// Reads what a job of either kind has left, since one may take over from the other.
    pub fn read(text: &'a str) -> Kept<'a> {
        // A batch begins with three or four numbers.
        let numbers = text.split(['/', ';']).next().unwrap_or_default().split_whitespace().count();
        let mut words = text.splitn(3, ' ');
        let mut with_replay = || {
            let replay = Replay { round: words.next()?.parse().ok()?, position: words.next()?.parse().ok()? };
            Some(Kept { replay: Some(replay), proof: words.next()? })
        };
        with_replay().filter(|_| !matches!(numbers, 3 | 4)).unwrap_or(Kept { replay: None, proof: text })
    }

    /// The text for a checkpoint.
    pub fn write(self) -> Option<String> {
        match self.replay {
            Some(Replay { round, position }) => Some(format!("{round} {position} {}", self.proof)),
            None => (!self.proof.is_empty()).then(|| self.proof.to_owned()),
        }
    }
}

pub(super) fn write_proof(batch: Option<Fingerprint>, testimony: Option<Testimony>) -> Option<String> {
    let batch = batch.map(|batch| batch.to_string());
    let Some(Testimony { group, offset }) = testimony else { return batch };
    Some(format!("{};{offset} {group}", batch.unwrap_or_default()))
}

pub(super) fn read_proof(text: &str) -> (Option<Fingerprint>, Option<Testimony>) {
    const FOREIGN: &str = "the fingerprint is a topic's";
    let (batch, testimony) = text.split_once(';').unwrap_or((text, ""));
    let testimony = testimony.split_once(' ');
    (
        (!batch.is_empty()).then(|| batch.parse().expect(FOREIGN)),
        testimony.map(|(offset, group)| Testimony { group: group.to_owned(), offset: offset.parse().expect(FOREIGN) }),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_proof_is_taken_for_a_replay_nor_a_replay_for_a_proof() {
        for batch in ["", "1 8 10", "1 8 10 777", "1 8 10/0 5", "2 8 10 777/1 5/0 3"] {
            for proof in [batch, &format!("{batch};10 1 2/3;4")] {
                for replay in [None, Some(Replay { round: 2, position: 4 })] {
                    let kept = Kept { replay, proof };
                    assert_eq!(Kept::read(&kept.write().unwrap_or_default()), kept);
                }
            }
        }
    }
}
