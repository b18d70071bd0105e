//! How far a check has got, so that the next can carry on from there.

use std::io::{BufWriter, ErrorKind, Write};
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use weir_oracle::Oracle;

use super::Verdict;
use crate::{Ledger, Offsets, Target, block_on, offsets_by_epoch};

/// The file is this line, and then the fields in postcard's encoding, in a zstd frame with a checksum.
const HEADER: &[u8] = b"weir verify 1\n";

/// The oracle as of an epoch that was found right, like all before it.
#[derive(Serialize, Deserialize)]
pub struct Progress {
    pub(super) oracle: Oracle,
    /// None before the first epoch.
    pub(super) reached: Option<Mark>,
    pub(super) verdict: Verdict,
}

/// Tells an epoch from one that has its number in another cluster.
#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct Mark {
    pub epoch: u64,
    committed_at: String,
    pub offsets: Offsets,
}

impl Mark {
    pub async fn fetch(ledger: &mut Ledger, epoch: u64) -> Result<Option<Mark>> {
        let sql = format!("SELECT committed_at FROM epochs WHERE epoch = {epoch}");
        let committed_at = ledger.query(&sql, |row| row.get(0)).await?.pop();
        let offsets = offsets_by_epoch(ledger, epoch, epoch).await?.remove(&epoch);
        Ok(committed_at.zip(offsets).map(|(committed_at, offsets)| Mark { epoch, committed_at, offsets }))
    }
}

impl Progress {
    /// Nothing is checked yet. `oracle` must be new.
    pub fn new(oracle: Oracle) -> Progress {
        Progress { oracle, reached: None, verdict: Verdict::default() }
    }

    /// What was compared in all runs together, and what differed in the last.
    pub fn verdict(&self) -> &Verdict {
        &self.verdict
    }

    /// What is saved in `file`, if that began with the same history and the ledger still has its epoch. Otherwise itself.
    pub fn or_saved(self, file: &Path, target: &Target) -> Result<Progress> {
        let bytes = match std::fs::read(file) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(self),
            bytes => bytes.with_context(|| format!("cannot read {}", file.display()))?,
        };
        let saved = Progress::decode(&bytes)
            .with_context(|| format!("{} is damaged, or was not written by `weir verify`", file.display()))?;
        let Some(mark) = saved.reached.as_ref().filter(|_| saved.oracle.history() == self.oracle.history()) else {
            return Ok(self);
        };
        if block_on(async |_| Mark::fetch(&mut Ledger::new(target, 0), mark.epoch).await)? == saved.reached {
            return Ok(saved);
        }
        tracing::warn!("the ledger lacks epoch {} as it was last checked, so the check starts over", mark.epoch);
        Ok(self)
    }

    fn decode(bytes: &[u8]) -> Option<Progress> {
        postcard::from_bytes(&zstd::decode_all(bytes.strip_prefix(HEADER)?).ok()?).ok()
    }

    /// Replaces `file`, wholly or not at all.
    ///
    /// # Panics
    /// If anything differed, since the next run would then pass over that.
    pub fn save(&self, file: &Path) -> Result<()> {
        assert!(self.verdict.differences.is_empty());
        let save = || {
            let folder = std::path::absolute(file)?.with_file_name("");
            let mut new = tempfile::NamedTempFile::new_in(&folder)?;
            new.write_all(HEADER)?;
            let mut frame = zstd::Encoder::new(&mut new, 1)?;
            frame.include_checksum(true)?;
            postcard::to_io(self, BufWriter::new(&mut frame))?.flush()?;
            frame.finish()?.as_file().sync_all()?;
            new.persist(file)?;
            anyhow::Ok(std::fs::File::open(folder)?.sync_all()?)
        };
        save().with_context(|| format!("the ledger is right, but {} cannot be written", file.display()))
    }
}
