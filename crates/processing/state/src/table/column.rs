//! A sheet's keys, or its values, as they are saved: a few *patches*, each with the items at some places.
//!
//! The newest patch that has a place counts. Keys seldom move, so they are seldom written again. Removing an entry
//! moves the last one into its place, so there are no tombstones.

use std::any::type_name;

use bytes::Bytes;
use weir_packed::{Packer, Unpacker, pack, prefetch, put_varint, take_varint, unpack};
use weir_runtime::faults::{planted, reached};

use super::bitmap::Bitmap;
use crate::encoding::{Drift, SEAL_BYTES, decode, expect_end, fingerprint, seal_of};
use crate::pages::{Blob, Blobs};
use crate::{Data, EncodingError, Read, StateError, Traits, Unfit, Verifier, Written};

const MOST_PATCHES: usize = 16;
const NO_PATCH: u8 = u8::MAX;
/// A patch is given up once it has this many times more items than count in it.
const WASTE: usize = 3;
/// Or if the new patch has this many times more items anyway.
const DWARFED: usize = 8;
/// Or if so few of its bytes count that they are cheaper to write again than to list in each checkpoint.
const TRIFLE_BYTES: usize = 64;
/// The cells of this many items stay in the processor's cache.
const ITEMS_IN_A_BATCH: usize = 2048;
const ITEMS_PREFETCHED: usize = 32;
/// Buffers that have held more than this are not kept.
const MOST_KEPT_BYTES: usize = 256 << 10;
/// The first byte of a patch says how its items are encoded. Their number and their places follow, and then they do.
const AS_COLUMNS: u8 = 0;
const AS_ROWS: u8 = 1;
/// Each batch of columns is followed by the [`fingerprint`] of its items.
const AS_CHECKED_COLUMNS: u8 = 2;
/// Each row is followed by its [seal](seal_of).
const AS_SEALED_ROWS: u8 = 3;

#[derive(Clone, Default)]
pub(super) struct Column {
    /// Oldest first.
    patches: Vec<Patch>,
    /// How many places the patches were last right about. This and the owners are known only while the sheet is in memory.
    len: usize,
    /// For each of those, the id of the patch that counts. Empty if that is 0 for all.
    owners: Vec<u8>,
    /// The places whose items are not as the patches have them.
    pub stale: Bitmap,
}

#[derive(Clone)]
struct Patch {
    blob: Blob,
    id: u8,
    bytes: usize,
    items: usize,
    /// How many of them count.
    live: usize,
}

impl Column {
    pub fn of(blobs: impl IntoIterator<Item = Blob>) -> Column {
        let patch = |(blob, id): (Blob, u8)| Patch { bytes: blob.len(), blob, id, items: 0, live: 0 };
        Column { patches: blobs.into_iter().zip(0..).map(patch).collect(), ..Column::default() }
    }

    pub fn blobs(&self) -> impl ExactSizeIterator<Item = Blob> {
        self.patches.iter().map(|patch| patch.blob.clone())
    }

    /// Gives each patch its `places`. With none, all forget theirs.
    pub fn set_places(&mut self, places: Vec<Bitmap>) {
        (self.len, self.owners) = (places.iter().map(Bitmap::end).max().unwrap_or(0), Vec::new());
        let mut unowned = Bitmap::full(self.len);
        for (id, (patch, places)) in self.patches.iter_mut().zip(&places).enumerate().rev() {
            let live = unowned.extract(places);
            (patch.id, patch.items, patch.live) = (id as u8, places.count(), live.count());
            set_owner(&mut self.owners, self.len, &live, patch.id);
        }
        set_owner(&mut self.owners, self.len, &unowned, NO_PATCH);
    }

    /// Keeps only the places of its blobs, so that their extents may be freed.
    pub fn let_go_of_extents(&mut self) {
        self.patches.iter_mut().for_each(|patch| patch.blob = patch.blob.without_holds());
    }

    /// The column `saved`, which has `len` places, with what this one knows about them: their owners, and which are stale.
    ///
    /// `None` unless this one begins with the very same patches, and no later patch has taken one of those places.
    pub fn rolled_back(&self, saved: &Column, len: usize) -> Option<Column> {
        let (shared, later) = self.patches.split_at_checked(saved.patches.len()).filter(|_| self.len >= len)?;
        let is_same = |(own, saved): (&Patch, &Patch)| own.blob.span() == saved.blob.span();
        let owners = &self.owners[..self.owners.len().min(len)];
        let is_valid = shared.iter().zip(&saved.patches).all(is_same)
            && later.iter().all(|patch| !owners.contains(&patch.id))
            || planted("kept-sheet-trusts-other-patches");
        is_valid.then(|| {
            let mut died = [0; 256];
            (len..self.len).for_each(|place| died[self.owner(place)] += 1);
            let inherited = |(own, saved): (&Patch, &Patch)| Patch {
                blob: saved.blob.clone(),
                live: own.live - died[usize::from(own.id)],
                ..*own
            };
            let patches = shared.iter().zip(&saved.patches).map(inherited).collect();
            Column { patches, len, owners: owners.to_vec(), stale: Bitmap::full(len).extract(&self.stale) }
        })
    }

    /// The patches that count at its stale places. Those are all, if it does not know its places.
    pub fn blobs_of_stale(&self) -> Vec<Blob> {
        let mut is_wanted = [self.len == 0; 256];
        self.stale.iter().for_each(|place| is_wanted[self.owner(place)] = true);
        self.patches.iter().filter(|patch| is_wanted[usize::from(patch.id)]).map(|patch| patch.blob.clone()).collect()
    }

    fn owner(&self, place: usize) -> usize {
        self.owners.get(place).map_or(0, |&id| id.into())
    }

    /// Makes the patches right about the first `len` places, with one more that `write` makes.
    ///
    /// With short epochs that happens to every sheet every second, so the work follows the changes and not the patches.
    pub fn save(&mut self, len: usize, write: &mut dyn FnMut(&Bitmap) -> Blob) {
        if len > 0 && len == self.len && self.stale.is_empty() {
            return;
        }
        let mut written = Bitmap::full(len).extract(&std::mem::take(&mut self.stale));
        (self.len..len).for_each(|place| written.insert(place));
        let (changes, mut died) = (written.count(), [0; 256]);
        if self.owners.is_empty() {
            died[0] = changes + self.len - len;
        } else {
            let owners = written.iter().chain(len..self.len).filter_map(|place| self.owners.get(place));
            owners.for_each(|&id| died[usize::from(id)] += 1);
        }
        self.len = len;
        self.owners.truncate(len);
        self.give_up_patches(&died, changes, &mut written);
        let items = written.count();
        if items == len {
            self.owners = Vec::new();
        }
        if items > 0 {
            let is_free = |id: &u8| self.patches.iter().all(|patch| patch.id != *id);
            let (id, blob) =
                (if items == len { 0 } else { (1..NO_PATCH).find(is_free).expect("there are few") }, write(&written));
            set_owner(&mut self.owners, len, &written, id);
            self.patches.push(Patch { bytes: blob.len(), blob, id, items, live: items });
        }
    }

    /// Drops the patches that are not worth keeping, now that so many items of each id have `died`.
    /// Those of their items that count join the `changes` that are to be `written`.
    fn give_up_patches(&mut self, died: &[usize; 256], changes: usize, written: &mut Bitmap) {
        self.patches.iter_mut().for_each(|patch| patch.live -= died[usize::from(patch.id)]);
        self.patches.retain(|patch| patch.live > 0);
        let mut most_given_up = changes / DWARFED;
        if changes > 0 && self.patches.len() >= MOST_PATCHES {
            reached("column-has-too-many-patches");
            let mut counts = Vec::from_iter(self.patches.iter().map(|patch| patch.live));
            most_given_up = most_given_up.max(*counts.select_nth_unstable(MOST_PATCHES / 3).1);
        }
        self.patches.retain(|&Patch { id, bytes, items, live, .. }| {
            let is_trifle = changes > 0 && bytes * live < TRIFLE_BYTES * items;
            // Keys that changed together tend to do so again, give or take an epoch. So the rest of these may die next.
            let is_dying = 2 * died[usize::from(id)] >= items && changes > live && live * DWARFED >= items;
            let is_kept = live > most_given_up && (live * WASTE >= items || is_dying) && !is_trifle;
            if !is_kept && !planted("patch-is-dropped-with-its-items") {
                if self.owners.is_empty() {
                    *written = Bitmap::full(self.len)
                } else {
                    written.add_matches(&self.owners, id)
                }
            }
            is_kept
        });
    }
}

/// Notes that the patch `id` has `places`. Those of 0 need no note if no other patch has had them.
fn set_owner(owners: &mut Vec<u8>, len: usize, places: &Bitmap, id: u8) {
    if id > 0 && !places.is_empty() {
        owners.reserve_exact(len - owners.len());
        owners.resize(len, 0);
        places.iter().for_each(|place| owners[place] = id);
    }
}

/// Writes and reads the patches of one type.
pub(super) struct Codec<T> {
    traits: Traits,
    verifier: Verifier<T>,
    buffers: Buffers,
}

#[derive(Default)]
struct Buffers {
    packer: Packer,
    unpacker: Unpacker,
    places: Vec<i64>,
    bytes: Vec<u8>,
}

impl<T: Data> Codec<T> {
    pub fn new(verifier: Verifier<T>) -> Codec<T> {
        Codec { traits: Traits::of::<T>(), verifier, buffers: Buffers::default() }
    }

    /// A patch with the `item` at each of `places`.
    ///
    /// # Panics
    /// If an item would not come back.
    pub fn write<'a>(&mut self, blobs: &Blobs, places: &Bitmap, item: impl Fn(usize) -> &'a T) -> Blob {
        let Buffers { places: listed, bytes, .. } = &mut self.buffers;
        listed.clear();
        listed.extend(places.iter().map(|place| place as i64));
        bytes.clear();
        let encoding = match self.traits {
            Traits { has_hidden_parts: true, .. } => AS_SEALED_ROWS,
            Traits { suits_columns: false, .. } => AS_ROWS,
            Traits { has_own_code: true, .. } => AS_CHECKED_COLUMNS,
            _ => AS_COLUMNS,
        };
        bytes.push(encoding);
        put_varint(listed.len() as u64, bytes);
        pack(listed, bytes);
        let item = |&place: &i64| item(place as usize);
        if let AS_ROWS | AS_SEALED_ROWS = encoding {
            for item in listed.iter().map(item) {
                self.verifier.encode(item, bytes);
                bytes.extend((encoding == AS_SEALED_ROWS).then(|| seal_of(item)).into_iter().flatten());
            }
        } else {
            self.write_columns(item, encoding == AS_CHECKED_COLUMNS).unwrap_or_else(|unfit| panic!("{unfit}"));
        }
        let blob = blobs.put(&self.buffers.bytes);
        self.release_buffers(blob.len());
        blob
    }

    /// The first `len` items that `patches` add up to, and the places that each has.
    pub fn read(&mut self, len: usize, patches: &[Bytes]) -> Result<(Vec<T>, Vec<Bitmap>), StateError> {
        let (mut items, mut newer, mut all_places) = (Vec::new(), Vec::new(), Vec::new());
        // Those that lie beyond a gap, which a later patch fills.
        let mut beyond: Vec<Option<T>> = Vec::new();
        for patch in patches {
            self.read_patch(patch, &mut newer)?;
            let places = &self.buffers.places;
            if all_places.is_empty() && places.last() == Some(&(places.len() as i64 - 1)) {
                all_places.push(Bitmap::full(places.len()));
                std::mem::swap(&mut items, &mut newer);
                items.truncate(len);
                continue;
            }
            let bitmap = all_places.push_mut(Bitmap::default());
            for (place, item) in places.iter().map(|&place| place as u32 as usize).zip(newer.drain(..)) {
                bitmap.insert(place);
                if place < items.len() {
                    items[place] = item;
                } else if place < len {
                    beyond.resize_with(len - items.len(), || None);
                    beyond[place - items.len()] = Some(item);
                }
            }
        }
        items.extend(beyond.into_iter().flatten());
        self.release_buffers(patches.iter().map(Bytes::len).sum());
        if items.len() == len { Ok((items, all_places)) } else { Err(invalid::<T, _>(())) }
    }

    /// Gives `put` the item of each stale place of `column`, from the bytes of its [`Column::blobs_of_stale`].
    pub fn reread(
        &mut self,
        column: &mut Column,
        patches: &[Bytes],
        mut put: impl FnMut(usize, T),
    ) -> Result<(), StateError> {
        let (mut items, mut all_places) = (Vec::new(), Vec::new());
        for patch in patches.iter().rev() {
            self.read_patch(patch, &mut items)?;
            let (listed, mut places) = (&self.buffers.places, Bitmap::default());
            listed.iter().for_each(|&place| places.insert(place as u32 as usize));
            let wanted = column.stale.extract(&places);
            for (place, item) in listed.iter().map(|&place| place as u32 as usize).zip(items.drain(..)) {
                if wanted.contains(place) {
                    put(place, item);
                }
            }
            all_places.insert(0, places);
        }
        self.release_buffers(patches.iter().map(Bytes::len).sum());
        if column.len == 0 {
            column.set_places(all_places);
        }
        if column.stale.is_empty() { Ok(()) } else { Err(invalid::<T, _>(())) }
    }

    /// Whether any of `patches` was saved before its type had seals.
    pub fn lack_seals(&self, patches: &[Bytes]) -> bool {
        self.traits.has_hidden_parts && patches.iter().any(|patch| patch.first() != Some(&AS_SEALED_ROWS))
    }

    /// Whether this program makes of each item in `patch` just what was saved.
    pub fn reads_as_saved(&mut self, patch: &[u8]) -> bool {
        let Ok((encoding, mut bytes)) = self.read_places(patch) else { return false };
        // Any type of this shape reads it alike, and another release may have packed the same cells otherwise.
        if encoding == AS_COLUMNS && !self.traits.has_own_code || encoding != AS_SEALED_ROWS && self.traits.is_plain {
            return true;
        }
        let mut is_same = true;
        while is_same && !bytes.is_empty() {
            let saved = bytes;
            is_same = match encoding {
                AS_ROWS => Drift::of::<T>(&mut bytes).is_ok_and(Drift::is_none),
                AS_SEALED_ROWS => {
                    decode::<T>(&mut bytes).is_ok_and(|item| bytes.split_off(..SEAL_BYTES) == Some(&seal_of(&item)))
                }
                AS_CHECKED_COLUMNS => unpack_items::<T>(&mut bytes).is_ok_and(|items| {
                    fingerprint(&items).is_some_and(|print| bytes.split_off(..print.len()) == Some(&print))
                }),
                // A hash map has its entries in another order each time, and then this shows nothing.
                _ => repacked::<T>(&mut bytes).is_some_and(|again| {
                    saved.starts_with(&again) || (0..16).any(|_| repacked::<T>(&mut { saved }).as_ref() != Some(&again))
                }),
            };
        }
        is_same
    }

    fn write_columns<'a>(&mut self, item: impl Fn(&i64) -> &'a T, is_checked: bool) -> Result<(), Unfit> {
        let Buffers { packer, places, bytes, .. } = &mut self.buffers;
        let mut ahead = places.iter().map(|place| prefetch(item(place)));
        ahead.by_ref().take(ITEMS_PREFETCHED).for_each(drop);
        for batch in places.chunks(ITEMS_IN_A_BATCH) {
            let items = batch.iter().map(&item);
            packer.extend(items.clone().inspect(|_| _ = ahead.next()).map(Written::of)).map_err(Unfit::of::<T>)?;
            self.verifier.verify(items.clone())?;
            packer.finish(bytes);
            if is_checked {
                bytes.extend(fingerprint(items).ok_or_else(|| Unfit::of::<T>(EncodingError::TooDeep))?);
            }
        }
        Ok(())
    }

    fn read_patch(&mut self, patch: &[u8], items: &mut Vec<T>) -> Result<(), StateError> {
        let (encoding, mut bytes) = self.read_places(patch)?;
        let Buffers { unpacker, places, .. } = &mut self.buffers;
        items.reserve_exact(places.len());
        while items.len() < places.len() {
            if let AS_ROWS | AS_SEALED_ROWS = encoding {
                items.push(decode(&mut bytes)?);
                if encoding == AS_SEALED_ROWS {
                    _ = bytes.split_off(..SEAL_BYTES);
                }
            } else {
                let (mut batch, before) = (bytes, items.len());
                let count = unpacker.load(&mut bytes).map_err(invalid::<T, _>)?;
                match unpacker.take_as(items, count, Read::<T>::value) {
                    // Release 0.2.0 saved these without reading them back.
                    Err(_) if encoding == AS_COLUMNS => {
                        items.truncate(before);
                        let mixed = Unpacker::take_mixed::<Read<T>>(&mut batch).map_err(invalid::<T, _>)?;
                        items.extend(mixed.into_iter().map(Read::value));
                    }
                    outcome => outcome.map_err(invalid::<T, _>)?,
                }
                if encoding == AS_CHECKED_COLUMNS {
                    _ = bytes.split_off(..size_of::<u64>());
                }
            }
        }
        expect_end::<T>(bytes)
    }

    /// Gives how the items of `patch` are encoded, and their bytes.
    fn read_places<'a>(&mut self, patch: &'a [u8]) -> Result<(u8, &'a [u8]), StateError> {
        let (&encoding, mut bytes) = patch.split_first().ok_or(()).map_err(invalid::<T, _>)?;
        let count = take_varint(&mut bytes).map_err(invalid::<T, _>)?;
        self.buffers.places.clear();
        unpack(&mut bytes, count as usize, &mut self.buffers.places).map_err(invalid::<T, _>)?;
        Ok((encoding, bytes))
    }

    fn release_buffers(&mut self, bytes: usize) {
        if bytes > MOST_KEPT_BYTES {
            self.buffers = Buffers::default();
        }
    }
}

/// Takes a batch from the front of `bytes`, and packs what this program reads in it.
fn repacked<T: Data>(bytes: &mut &[u8]) -> Option<Vec<u8>> {
    let (items, mut again) = (unpack_items::<T>(bytes).ok()?, Vec::new());
    weir_packed::pack_values(items.iter().map(Written::of), &mut again).ok().map(|()| again)
}

fn unpack_items<T: Data>(bytes: &mut &[u8]) -> Result<Vec<T>, EncodingError> {
    Ok(weir_packed::unpack_values::<Read<T>>(bytes)?.into_iter().map(Read::value).collect())
}

fn invalid<T, E>(_: E) -> StateError {
    StateError::WrongType { type_name: type_name::<T>(), cause: EncodingError::Invalid }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn columns_that_were_saved_with_bytes_in_place_of_a_list_are_read() {
        #[derive(Debug, PartialEq, serde::Serialize, Data)]
        struct Account {
            list: Vec<u8>,
            #[serde(serialize_with = "in_one_piece")]
            receipt: Vec<u8>,
            last: Option<Box<Account>>,
            #[serde(serialize_with = "in_one_piece")]
            photo: Vec<u8>,
        }
        fn in_one_piece<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
            serializer.serialize_bytes(bytes)
        }
        fn account(bits: usize) -> Account {
            let bytes = |bit: usize| vec![bit as u8; (bits >> bit & 1) * (bit + 1)];
            let last = (bits & 8 > 0).then(|| Box::new(account(bits >> 4)));
            Account { list: bytes(0), receipt: bytes(1), last, photo: bytes(2) }
        }
        let mut codec = Codec::<Account>::new(Verifier::of_values());
        for bits in 0..1 << 14 {
            let (accounts, mut patch) = ([account(bits % 128), account(bits / 128)], vec![AS_COLUMNS, 2]);
            pack(&[0, 1], &mut patch);
            weir_packed::pack_values(&accounts, &mut patch).unwrap();
            assert_eq!(codec.read(2, &[patch.into()]).unwrap().0, accounts);
        }
    }

    #[test]
    fn a_plain_type_has_not_changed_though_another_release_packed_its_cells_otherwise() {
        let (mut codec, mut patch) = (Codec::<u64>::new(Verifier::of_values()), vec![AS_COLUMNS, 1]);
        pack(&[0], &mut patch);
        let (values, columns, cells, uncoded) = (1, 1, 2, 0x3f);
        patch.extend([values, columns, cells, uncoded].into_iter().chain(7u64.to_le_bytes()));
        assert_eq!(codec.read(1, &[patch.clone().into()]).unwrap().0, [7]);
        assert!(codec.reads_as_saved(&patch));
    }
}
