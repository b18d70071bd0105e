//! A table's manifest as bit-packed columns.
//!
//! Every checkpoint lists every patch of every page. Pages follow each other, and so do the patches of one write. So
//! all that is left to say of a patch is its length. See `journal/short-checkpoints.md`.

use serde::{Deserialize, Serialize};
use weir_catalog::extents::{ExtentId, Span};
use weir_packed::{Error, pack_values, unpack_values};

use super::manifest::{SavedSheet, TableManifest};
use crate::pages::Addresses;

/// A sheet without its patches.
#[derive(Serialize, Deserialize)]
struct SheetRow {
    steps: (u128, u128),
    len: usize,
    checksum: u32,
    bytes: usize,
    due: Option<i64>,
}

#[derive(Serialize, Deserialize)]
struct PatchRow {
    extent: u64,
    /// From the end of the patch before it.
    gap: u64,
    length: u64,
    sheet: usize,
    is_of_values: bool,
    /// In its column.
    place: usize,
}

impl TableManifest {
    /// Appends what [`TableManifest::unpack`] reads.
    pub fn pack(&self, out: &mut Vec<u8>) {
        let (mut sheets, mut patches, mut previous) = (Vec::new(), Vec::new(), None);
        for (sheet, &SavedSheet { range, len, checksum, bytes, due, ref keys, ref values }) in
            self.sheets.iter().enumerate()
        {
            sheets.push(SheetRow { steps: range.steps_from(previous.replace(range)), len, checksum, bytes, due });
            for (is_of_values, spans) in [(false, keys), (true, values)] {
                patches.extend(spans.iter().enumerate().map(|(place, &span)| (span, sheet, is_of_values, place)));
            }
        }
        patches.sort_unstable();
        let mut end = 0;
        let patches = patches.into_iter().map(|(span, sheet, is_of_values, place)| {
            let gap = span.offset.wrapping_sub(std::mem::replace(&mut end, span.end()));
            PatchRow { extent: span.extent.0, gap, length: span.length, sheet, is_of_values, place }
        });
        pack_values(sheets, out).and_then(|()| pack_values(patches, out)).expect("numbers can always be packed");
    }

    /// `None` unless `bytes` are one packed manifest.
    pub fn unpack(mut bytes: &[u8]) -> Option<TableManifest> {
        let mut rows = || Ok::<_, Error>((unpack_values(&mut bytes)?, unpack_values(&mut bytes)?));
        let ((sheets, patches), mut previous, mut end) = (rows().ok()?, None, 0u64);
        let mut sheets = Vec::from_iter(Vec::into_iter(sheets).map(|SheetRow { steps, len, checksum, bytes, due }| {
            let range = *previous.insert(Addresses::with_steps(previous, steps));
            SavedSheet { range, len, checksum, bytes, due, keys: Vec::new(), values: Vec::new() }
        }));
        let mut patches = Vec::from_iter(Vec::into_iter(patches).map(|row: PatchRow| {
            let span = Span { extent: ExtentId(row.extent), offset: end.wrapping_add(row.gap), length: row.length };
            end = span.end();
            (row.sheet, row.is_of_values, row.place, span)
        }));
        patches.sort_unstable();
        for (sheet, is_of_values, place, span) in patches {
            let SavedSheet { keys, values, .. } = sheets.get_mut(sheet)?;
            let column = if is_of_values { values } else { keys };
            (place == column.len()).then(|| column.push(span))?;
        }
        bytes.is_empty().then_some(TableManifest { sheets })
    }
}
