//! The catalog as bytes, in pieces that are encoded one at a time.
//!
//! The first piece has all but the extents. Each of the others has about 8,000 extents, in 100 kB. Where a piece ends
//! depends only on the ids nearby, so one whose extents have not changed has the same bytes as before.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_runtime::Sampler;
use weir_runtime::tagged::{self, Undecodable};

use crate::Catalog;
use crate::extents::{Columns, ExtentId, Unindexed};

/// Says where a piece begins. The default is the first.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct PieceId(Option<ExtentId>);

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
}

pub(crate) fn show_formats(sampler: &mut impl Sampler) {
    sampler.tagged::<Head>("first piece of a snapshot");
    sampler.tagged::<Columns>("later piece of a snapshot");
}

impl Catalog {
    /// All of its pieces, in order.
    pub fn pieces(&self) -> impl Iterator<Item = Bytes> {
        let pieces =
            std::iter::successors(Some(self.piece(PieceId::default())), |(_, next)| Some(self.piece((*next)?)));
        pieces.map(|(bytes, _)| bytes)
    }

    /// One piece, and the id of the next if there is one.
    pub fn piece(&self, PieceId(first): PieceId) -> (Bytes, Option<PieceId>) {
        let (bytes, next) = match first {
            None => {
                let mut catalog = self.clone();
                catalog.log.set_last_writes(Default::default());
                let extents = catalog.extents.forget_all();
                (tagged::encode(&Head { catalog, extents }), (extents > 0).then(ExtentId::default))
            }
            Some(first) => {
                let (columns, next) = self.extents.columns_from(first, self.log.last_writes());
                (tagged::encode(&columns), next)
            }
        };
        (bytes.into(), next.map(|next| PieceId(Some(next))))
    }

    /// The catalog whose [pieces](Catalog::pieces) these are.
    pub fn from_pieces(pieces: &[impl AsRef<[u8]>]) -> Result<Catalog, BadPieces> {
        let (head, rest) = pieces.split_first().ok_or(BadPieces::Misfit)?;
        let (Head { mut catalog, extents }, mut all) = (tagged::decode(head.as_ref())?, Unindexed::default());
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
