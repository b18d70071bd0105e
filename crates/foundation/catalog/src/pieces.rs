//! The catalog as bytes, in pieces that are encoded one at a time.
//!
//! The first piece has all but the ledger's runs and the extents. Pieces of runs follow, and then pieces of about 8,000
//! extents, in 100 kB. Where one of those ends depends only on the ids nearby, so a piece whose extents have not changed has
//! the same bytes as before. Before cluster version 3, the first piece has the runs too.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_runtime::Sampler;
use weir_runtime::tagged::{self, Undecodable};
use weir_runtime::version::ClusterVersion;

use crate::Catalog;
use crate::extents::{Columns, ExtentId, Unindexed};
use crate::jobs::JobId;
use crate::ledger::{RunPiece, Version};

/// Says where a piece begins.
#[derive(Clone, Copy, Debug)]
pub enum PieceId {
    /// The first piece, or one of extents.
    Plain(PlainPieceId),
    /// One of runs.
    Runs(RunPieceId),
}

impl PieceId {
    /// That of the first piece.
    pub const FIRST: PieceId = PieceId::Plain(PlainPieceId(None));

    fn of_extents(first: ExtentId) -> PieceId {
        PieceId::Plain(PlainPieceId(Some(first)))
    }
}

/// Names a piece that every cluster version has, by its first extent. The first piece has none.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PlainPieceId(Option<ExtentId>);

/// Names a piece by the job whose runs it has, and the version after which they changed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RunPieceId(JobId, Version);

/// Why pieces do not add up to a catalog.
#[derive(Debug, thiserror::Error)]
pub enum BadPieces {
    /// One is damaged, or of a later release.
    #[error("a piece of the catalog cannot be read: {0}")]
    Undecodable(#[from] Undecodable),
    /// They are not all those of one catalog, in order.
    #[error("a piece of the catalog is missing, or does not fit the others")]
    Misfit,
}

#[derive(Serialize, Deserialize)]
struct Head {
    /// Without its extents.
    catalog: Catalog,
    extents: usize,
    /// How many runs lie in later pieces.
    #[serde(default)]
    runs: usize,
}

pub(crate) fn show_formats(sampler: &mut impl Sampler) {
    sampler.tagged::<Head>("first piece of a snapshot");
    sampler.tagged::<Columns>("later piece of a snapshot");
    sampler.tagged::<(JobId, RunPiece)>("piece of a snapshot with runs");
}

impl Catalog {
    /// All of its pieces, in order.
    pub fn pieces(&self) -> impl Iterator<Item = Bytes> {
        let pieces = std::iter::successors(Some(self.piece(PieceId::FIRST)), |(_, next)| Some(self.piece((*next)?)));
        pieces.map(|(bytes, _)| bytes)
    }

    /// One piece, and the id of the next if there is one.
    pub fn piece(&self, id: PieceId) -> (Bytes, Option<PieceId>) {
        let (bytes, next) = match id {
            PieceId::Plain(PlainPieceId(None)) => {
                let (mut catalog, mut runs) = (self.clone(), 0);
                catalog.log.set_last_writes(Default::default());
                let extents = catalog.extents.forget_all();
                for slot in catalog.jobs.slots_mut().filter(|_| self.has_pieces_of_runs()) {
                    runs += slot.ledger.count_all_runs();
                    slot.ledger.forget_runs();
                }
                (tagged::encode(&Head { catalog, extents, runs }), self.piece_after_runs_of(None))
            }
            // The caller has made this id up.
            PieceId::Runs(RunPieceId(job_id, _)) if self.jobs.check(job_id).is_err() => (Vec::new(), None),
            PieceId::Runs(RunPieceId(job_id, version)) => {
                let (runs, last) = self.jobs[job_id].ledger.run_piece(version);
                let next = last.map(|last| PieceId::Runs(RunPieceId(job_id, last)));
                (tagged::encode(&(job_id, runs)), next.or_else(|| self.piece_after_runs_of(Some(job_id))))
            }
            PieceId::Plain(PlainPieceId(Some(first))) => {
                let (columns, next) = self.extents.columns_from(first, self.log.last_writes());
                (tagged::encode(&columns), next.map(PieceId::of_extents))
            }
        };
        (bytes.into(), next)
    }

    fn has_pieces_of_runs(&self) -> bool {
        self.plan.version >= ClusterVersion::THIRD
    }

    /// The piece that follows the runs of the job `done`, or else the first piece.
    fn piece_after_runs_of(&self, done: Option<JobId>) -> Option<PieceId> {
        let is_next = |&id: &JobId| Some(id) > done && self.jobs[id].ledger.count_all_runs() > 0;
        let job_id = self.jobs.ids().into_iter().find(is_next).filter(|_| self.has_pieces_of_runs());
        let of_extents = (!self.extents.is_empty()).then(|| PieceId::of_extents(ExtentId::default()));
        job_id.map(|id| PieceId::Runs(RunPieceId(id, Version(0)))).or(of_extents)
    }

    /// The catalog whose [pieces](Catalog::pieces) these are.
    pub fn from_pieces(pieces: &[impl AsRef<[u8]>]) -> Result<Catalog, BadPieces> {
        let mut rest = pieces.iter();
        let Head { mut catalog, extents, mut runs } = tagged::decode(rest.next().ok_or(BadPieces::Misfit)?.as_ref())?;
        while runs > 0 {
            let (job_id, piece) = tagged::decode(rest.next().ok_or(BadPieces::Misfit)?.as_ref())?;
            let added = catalog.jobs.check(job_id).ok().and_then(|()| catalog.jobs[job_id].ledger.restore_runs(piece));
            runs = added.and_then(|added| runs.checked_sub(added)).ok_or(BadPieces::Misfit)?;
        }
        let mut all = Unindexed::default();
        for piece in rest {
            all.add(tagged::decode(piece.as_ref())?).ok_or(BadPieces::Misfit)?;
        }
        if catalog.attach(all)? != extents {
            return Err(BadPieces::Misfit);
        }
        Ok(catalog)
    }

    /// Gives a catalog that was converted without its extents those of the earlier release, which kept no counts of them.
    pub fn adopt(&mut self, all: Unindexed) -> Result<(), BadPieces> {
        self.attach(all)?;
        self.extents.count_all();
        Ok(())
    }

    fn attach(&mut self, mut all: Unindexed) -> Result<usize, BadPieces> {
        self.log.set_last_writes(std::mem::take(&mut all.last_writes));
        self.extents.index(all).ok_or(BadPieces::Misfit)
    }
}
