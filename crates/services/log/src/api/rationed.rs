//! Bounds what decoding a request can cost.
//!
//! Records and texts are only sliced out of the frame. But an entry of a list takes as little as two bytes there, and
//! fifty times that once it is decoded, so a limit on the frame's size is not enough.

use std::ops::Range;

use anyhow::{Context, Result};
use bytes::{Buf, Bytes};
use kafka_protocol::protocol::Decodable;
use kafka_protocol::protocol::buf::{ByteBuf, NotEnoughBytesError};

/// For all of a request's numbers and lengths. That is enough to fetch from 15,000 partitions.
const RATION: usize = 512 << 10;
/// The most that a number or a length takes once it is decoded, with its share of what is made of it for the answer.
const FIELD_BYTES: usize = 128;

/// A frame that seems to end once its ration has been read.
pub(super) struct Rationed {
    frame: Bytes,
    ration: usize,
    fields: usize,
}

impl Rationed {
    pub fn new(frame: Bytes) -> Rationed {
        Rationed { frame, ration: RATION, fields: 0 }
    }

    pub fn decode<T: Decodable>(&mut self, version: i16) -> Result<T> {
        T::decode(self, version).context("the request is malformed, or its lists are too long")
    }

    /// About how much memory, and work, all that was decoded takes.
    pub fn price(&self) -> usize {
        self.fields * FIELD_BYTES
    }
}

impl Buf for Rationed {
    fn remaining(&self) -> usize {
        self.frame.len().min(self.ration)
    }

    fn chunk(&self) -> &[u8] {
        &self.frame[..self.remaining()]
    }

    fn advance(&mut self, count: usize) {
        self.frame.advance(count);
        self.ration -= count;
        self.fields += 1;
    }
}

impl ByteBuf for Rationed {
    fn peek_bytes(&mut self, range: Range<usize>) -> Bytes {
        self.frame.peek_bytes(range)
    }

    fn get_bytes(&mut self, size: usize) -> Bytes {
        self.frame.get_bytes(size)
    }

    fn try_get_bytes(&mut self, size: usize) -> Result<Bytes, NotEnoughBytesError> {
        self.frame.try_get_bytes(size)
    }
}
