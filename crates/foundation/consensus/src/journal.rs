//! A voter's one file: its format, its owner, a snapshot, and then ballots and entries in the order in which they came.
//!
//! Each record follows its length and its checksum, and reading stops at the first bad one. That leaves an older state,
//! which the gate is there for. But a lone voter has nobody to catch up from, and must tell a torn tail from damage. So
//! a *seal* is written after all before it has been synced: only what follows the last seal can be torn.

use bytes::{Buf, Bytes};
use crc_fast::CrcAlgorithm;
use raft::eraftpb::Entry;
use serde::{Deserialize, Serialize};
use weir_runtime::faults::reached;
use weir_runtime::{Format, UnknownFormat};

use crate::gate::Memory;
use crate::log::Log;
use crate::{Event, LogId, Snapshot};

/// Whose journal it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    /// Tells the cluster from others.
    pub cluster: u64,
    /// How many voters it has.
    pub voters: usize,
    /// Which of them this is, from 0.
    pub slot: usize,
}

/// Version 8 differs only in that its entries and its snapshot may be tagged. A voter writes its journal anew as it starts,
/// before it says anything, so from then on the release that wrote version 7 refuses it.
pub(crate) const FORMAT: Format = Format { name: "the voter's journal", oldest: 7, version: 8 };

/// The journal is not for this voter to read.
#[derive(Debug, thiserror::Error)]
pub enum ForeignJournal {
    /// It is another voter's.
    #[error(
        "it belongs to {found}, and this is {expected}. Nothing was changed. Correct the configuration, or start with \
         an empty folder"
    )]
    Owner {
        /// Whose it is.
        found: Owner,
        /// Who reads it.
        expected: Owner,
    },
    /// Another version of Weir wrote it.
    #[error(transparent)]
    Format(#[from] UnknownFormat),
    /// It has lost what was synced, and there is no other voter.
    #[error(
        "its journal is damaged, and there is no other voter to catch up from. Nothing was changed. Put back a sound \
         copy of voter.journal, or see \"Accepting a loss\" in docs/guarantees.md"
    )]
    Damaged,
}

/// What has become of a journal's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    /// All can be read.
    Sound,
    /// The last write cannot, and may never have been synced.
    Torn,
    /// Something that was synced cannot.
    Damaged,
}

/// What a voter has promised.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ballot {
    pub term: u64,
    pub vote: u64,
    pub gate: Memory,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Record {
    Owner(Owner),
    Snapshot(LogId, Bytes),
    Ballot(Ballot),
    Entry(LogId, Bytes),
    /// Always the first. Its place in this list, and how a record is framed, must never change.
    Format(u32),
    /// It names the cluster, so that what clients put into entries does not pass for one.
    Seal(u64),
    /// See [`Log::reached`].
    Reached(Vec<u64>),
}

const HEADER_BYTES: usize = 8;

/// The journal with which a voter of a new cluster starts.
pub fn founding_journal(owner: Owner) -> Bytes {
    whole(owner, &Ballot { term: 0, vote: 0, gate: Memory::founding(owner.voters) }, &Log::new(owner.voters)).into()
}

/// The journal with which a voter of a restored cluster starts. `snapshot` is the state at `index`.
pub fn restored_journal(owner: Owner, index: u64, snapshot: Bytes) -> Bytes {
    let mut log = Log::new(owner.voters);
    log.restore(LogId { term: 1, index }, snapshot);
    whole(owner, &Ballot { term: 1, vote: 0, gate: Memory::founding(owner.voters) }, &log).into()
}

/// Whether `journal` is still the [`founding_journal`], of this version or an earlier one.
pub fn is_founding(owner: Owner, journal: &[u8]) -> bool {
    after_format(journal) == after_format(&founding_journal(owner))
}

/// The [tenure](crate::gate) of the voter that last wrote `journal`. It is 0 if that cannot be told.
pub fn tenure_of(owner: Owner, journal: &[u8]) -> u32 {
    read(owner, journal).map_or(0, |(ballot, _)| ballot.gate.incarnations[owner.slot].tenure())
}

/// Whose `journal` is, and its snapshot and entries, committed or not. Nothing, if it is empty or has lost its beginning.
pub fn journal_contents(journal: &[u8]) -> Result<Option<(Owner, Vec<Event>)>, ForeignJournal> {
    let owner = match read(Owner { cluster: 0, voters: 1, slot: 0 }, journal) {
        Err(ForeignJournal::Owner { found, .. }) => found,
        outcome => return outcome.map(|_| None),
    };
    let (_, log) = read(owner, journal)?;
    let snapshot = (log.snapshot_id.index > 0).then(|| Event::Restore(log.latest_snapshot()));
    let entries =
        log.after_snapshot().map(|it| Event::Apply(LogId { term: it.term, index: it.index }, it.data.clone()));
    Ok(Some((owner, snapshot.into_iter().chain(entries).collect())))
}

/// What follows the first record, if that names a version which this build reads.
fn after_format(journal: &[u8]) -> Option<&[u8]> {
    (FORMAT.oldest..=FORMAT.version).find_map(|version| {
        let mut record = Vec::new();
        Record::Format(version).add_to(&mut record);
        journal.strip_prefix(&record[..])
    })
}

/// A journal that holds just this state.
pub(crate) fn whole(owner: Owner, ballot: &Ballot, log: &Log) -> Vec<u8> {
    [journal_head(owner, &log.latest_snapshot()), tail(owner, ballot, log)].concat()
}

/// How a journal that holds `snapshot` begins. It copies the snapshot, so a voter leaves that to another thread.
pub fn journal_head(owner: Owner, snapshot: &Snapshot) -> Vec<u8> {
    let mut journal = Vec::new();
    Record::Format(FORMAT.version).add_to(&mut journal);
    Record::Owner(owner).add_to(&mut journal);
    Record::Snapshot(snapshot.id, snapshot.data.clone()).add_to(&mut journal);
    journal
}

/// What follows the [head](journal_head) in a new journal.
pub(crate) fn tail(owner: Owner, ballot: &Ballot, log: &Log) -> Vec<u8> {
    let mut journal = Vec::new();
    // The ballot comes after, so that a voter whose snapshot is damaged counts as empty.
    Record::Ballot(ballot.clone()).add_to(&mut journal);
    log.after_snapshot().for_each(|entry| Record::entry(entry).add_to(&mut journal));
    Record::Reached(log.reached.clone()).add_to(&mut journal);
    // The file gets its name only once it is synced.
    journal.extend(seal(owner));
    journal
}

/// What may be added to `owner`'s journal whenever all of it is synced.
pub fn seal(owner: Owner) -> Bytes {
    let mut bytes = Vec::new();
    Record::Seal(owner.cluster).add_to(&mut bytes);
    bytes.into()
}

/// How many bytes of `journal` come before its first bad record.
pub fn sound_length(journal: &[u8]) -> usize {
    let mut rest = journal;
    while take_body(&mut rest).is_some() {}
    journal.len() - rest.len()
}

impl Condition {
    /// That of `owner`'s `journal`. An empty one is sound.
    pub fn of(owner: Owner, journal: &[u8]) -> Condition {
        let (seal, mut rest, has_format) = (seal(owner), journal, after_format(journal).is_some());
        let mut has_first_write = false;
        while let Some(body) = take_body(&mut rest).filter(|_| has_format) {
            has_first_write |= *body == seal[HEADER_BYTES..];
        }
        match rest {
            _ if !has_first_write && !journal.is_empty() => Condition::Damaged,
            [] => Condition::Sound,
            _ if rest.windows(seal.len()).any(|bytes| *bytes == seal) => Condition::Damaged,
            _ => Condition::Torn,
        }
    }
}

/// The state that the sound part of `journal` holds.
pub(crate) fn read(expected: Owner, mut journal: &[u8]) -> Result<(Ballot, Log), ForeignJournal> {
    let mut ballot = Ballot { term: 0, vote: 0, gate: Memory::blank(expected.voters) };
    let mut log = Log::new(expected.voters);
    match Record::take_from(&mut journal) {
        Some(Record::Format(version)) => _ = FORMAT.check(version)?,
        // A folder from before there were versions is refused by its machine, so this is damage.
        Some(_) => {
            tracing::warn!("dropping the journal, which has lost its beginning");
            return Ok((ballot, log));
        }
        None => {}
    }
    while let Some(record) = Record::take_from(&mut journal) {
        match record {
            Record::Owner(found) if found != expected && found.cluster == expected.cluster && is_blank(journal) => {
                return Ok((ballot, log));
            }
            Record::Owner(found) if found != expected => return Err(ForeignJournal::Owner { found, expected }),
            Record::Owner(_) | Record::Format(_) | Record::Seal(_) => {}
            Record::Reached(reached) => log.reached = reached,
            Record::Snapshot(id, snapshot) => log.restore(id, snapshot),
            Record::Ballot(newer) => ballot = newer,
            Record::Entry(LogId { term, index }, data) => log.put(Entry { term, index, data, ..Entry::default() }),
        }
    }
    if !journal.is_empty() {
        reached("voter-cuts-journal");
        tracing::warn!("dropping the last {} bytes of the journal, which are torn or damaged", journal.len());
    }
    Ok((ballot, log))
}

/// Whether `records` are those of a voter that began with an empty folder, and has yet to hear from the others.
///
/// It has promised nothing. So if a wrong list of voters gave it its slot, it may take another.
fn is_blank(mut records: &[u8]) -> bool {
    let mut has_ballot = false;
    while let Some(record) = Record::take_from(&mut records) {
        match record {
            Record::Ballot(ballot) if ballot.term == 0 && ballot.gate.owed.is_none() => has_ballot = true,
            Record::Snapshot(LogId { index: 0, .. }, _) | Record::Reached(_) | Record::Seal(_) => {}
            _ => return false,
        }
    }
    has_ballot && records.is_empty()
}

impl Record {
    pub fn entry(entry: &Entry) -> Record {
        Record::Entry(LogId { term: entry.term, index: entry.index }, entry.data.clone())
    }

    pub fn add_to(&self, journal: &mut Vec<u8>) {
        let start = journal.len();
        journal.extend([0; HEADER_BYTES]);
        postcard::to_io(self, &mut *journal).expect("a record can always be encoded");
        let (header, body) = journal[start..].split_at_mut(HEADER_BYTES);
        let length = u32::try_from(body.len()).expect("a record is under 4 GiB");
        header[..4].copy_from_slice(&length.to_le_bytes());
        header[4..].copy_from_slice(&checksum(body).to_le_bytes());
    }

    fn take_from(journal: &mut &[u8]) -> Option<Record> {
        Some(postcard::from_bytes(take_body(journal)?).expect("a sound record of a known format can be read"))
    }
}

fn take_body<'a>(journal: &mut &'a [u8]) -> Option<&'a [u8]> {
    let mut rest = *journal;
    let (length, expected) = (rest.try_get_u32_le().ok()?, rest.try_get_u32_le().ok()?);
    let (body, rest) = rest.split_at_checked(length as usize)?;
    if body.is_empty() || checksum(body) != expected {
        return None;
    }
    *journal = rest;
    Some(body)
}

/// It covers the length too. The plain CRC of four bytes of ones is four bytes of ones, so a run of ones would pass.
fn checksum(body: &[u8]) -> u32 {
    let mut digest = crc_fast::Digest::new(CrcAlgorithm::Crc32Iscsi);
    digest.update(&(body.len() as u32).to_le_bytes());
    digest.update(body);
    digest.finalize() as u32
}

impl std::fmt::Display for Owner {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "voter {} of {} in cluster {:016x}", self.slot + 1, self.voters, self.cluster)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_journal_of_another_format_is_taken_neither_for_damaged_nor_for_empty() {
        let owner = Owner { cluster: 1, voters: 3, slot: 0 };
        assert!(read(owner, &founding_journal(owner)).is_ok());
        let mut journal = Vec::new();
        Record::Format(2).add_to(&mut journal);
        journal.extend(b"whatever that version writes");
        let refusal = read(owner, &journal).err().expect("it is refused").to_string();
        assert!(refusal.starts_with("the voter's journal has format 2,"), "{refusal}");
    }

    #[test]
    fn only_the_head_of_a_journal_grows_with_its_snapshot() {
        let (owner, data) = (Owner { cluster: 1, voters: 3, slot: 0 }, Bytes::from(vec![7; 10_000]));
        let (ballot, log) = read(owner, &restored_journal(owner, 5, data.clone())).unwrap();
        assert!(log.snapshot == data && tail(owner, &ballot, &log).len() < 200);
    }

    #[test]
    fn only_a_voter_that_has_never_heard_from_the_others_may_take_another_slot() {
        let wrong = Owner { cluster: 1, voters: 3, slot: 0 };
        let right = Owner { voters: 5, slot: 1, ..wrong };
        let (ballot, log) = read(wrong, &[]).unwrap();
        let blank = whole(wrong, &ballot, &log);
        assert_eq!(read(right, &blank).unwrap().0, read(right, &[]).unwrap().0);
        assert!(read(Owner { cluster: 2, ..right }, &blank).is_err());
        assert!(read(right, &blank[..blank.len() - 1]).is_err());
        assert!(read(right, &founding_journal(wrong)).is_err());
    }

    #[test]
    fn a_record_that_the_disk_has_put_at_the_beginning_is_damage_and_no_other_format() {
        let owner = Owner { cluster: 1, voters: 3, slot: 0 };
        let mut journal = Vec::new();
        Record::Owner(owner).add_to(&mut journal);
        journal.extend(founding_journal(owner));
        assert_eq!(read(owner, &journal).unwrap().0, read(owner, &[]).unwrap().0);
    }
}
