//! Keys and messages travel between workers many to a parcel, so the engine pays for each parcel and not for each row.

use bytes::Bytes;
use weir::{Data, Key, Pipeline, Stream, Token, Tokenizer};
use weir_engine::{BatchOutput, Owners};

const FULL_PARCEL_BYTES: usize = 16 << 10;
/// State whose entries have to be found without their keys is kept under so many keys of its own.
pub(crate) const BUCKETS: u16 = 1024;

/// A key that belongs to whichever worker owns this token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Data)]
pub(crate) struct Hashed(pub u64);

impl Key for Hashed {
    fn token(&self, _: &Tokenizer) -> Token {
        Token(self.0)
    }
}

pub(crate) type Parcel = (Hashed, Bytes);

/// Moves each value to the owner of its key. Those from one worker to another keep their order.
pub(crate) fn deliver<K: Key, V: Data>(stream: Stream<(K, V)>) -> Stream<(K, V)> {
    stream.key_by_unordered(|pair| pair).into_stream()
}

pub(crate) fn bucket_of(tokenizer: &Tokenizer, key: &[u8]) -> u16 {
    tokenizer.bytes(key).0 as u16 % BUCKETS
}

/// One open parcel for each worker.
pub(crate) struct Outbox {
    pub tokenizer: Tokenizer,
    owners: Owners,
    parcels: Vec<(Hashed, Vec<u8>)>,
}

impl Outbox {
    pub fn new(pipeline: &Pipeline) -> Outbox {
        let parcels = vec![(Hashed(0), Vec::new()); pipeline.share().1];
        Outbox { tokenizer: pipeline.environment().meta.tokenizer(), owners: pipeline.owners(), parcels }
    }

    pub fn add(&mut self, token: Token, key: &[u8], message: &[u8], output: &BatchOutput<Parcel>) {
        let worker = self.owners.of(token);
        let (address, parcel) = &mut self.parcels[worker];
        *address = Hashed(token.0);
        for bytes in [key, message] {
            *parcel = postcard::to_extend(&bytes.len(), std::mem::take(parcel)).expect("a vector takes every write");
            parcel.extend_from_slice(bytes);
        }
        if parcel.len() >= FULL_PARCEL_BYTES {
            output.emit((*address, std::mem::take(parcel).into()));
            output.pause();
        }
    }

    pub fn send_all(&mut self, output: &BatchOutput<Parcel>) {
        let open = self.parcels.iter_mut().filter(|(_, parcel)| !parcel.is_empty());
        open.for_each(|(address, parcel)| output.emit((*address, std::mem::take(parcel).into())));
    }
}

/// Parcels that wait to be worked on together, each with the input that it came from.
#[derive(Default)]
pub(crate) struct Inbox {
    pub parcels: Vec<(usize, Bytes)>,
    pub bytes: usize,
}

/// A key and its message, after what they are sorted by and the place of their parcel in its [`Inbox`].
pub(crate) type Sorted<'a> = (u64, usize, &'a [u8], &'a [u8]);

impl Inbox {
    pub fn add(&mut self, input: usize, parcel: Bytes) {
        self.bytes += parcel.len() + size_of::<(usize, Bytes)>();
        self.parcels.push((input, parcel));
    }

    /// All messages, in the order of their keys' `place`. Those with one place stay in the order in which they came.
    pub fn sorted(&self, place: impl Fn(&[u8]) -> u64) -> Vec<Sorted<'_>> {
        let mut all = Vec::new();
        for (number, (_, parcel)) in self.parcels.iter().enumerate() {
            all.extend(unpack(parcel).map(|(key, message)| (place(key), number, key, message)));
        }
        all.sort_unstable_by_key(|&(place, number, key, _)| (place, number, key.as_ptr()));
        all
    }
}

/// The keys and messages in a parcel.
pub(crate) fn unpack(mut parcel: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    std::iter::from_fn(move || {
        let pair;
        (pair, parcel) = (!parcel.is_empty()).then(|| postcard::take_from_bytes(parcel))?.expect("an outbox wrote it");
        Some(pair)
    })
}
