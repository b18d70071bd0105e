//! A stand-in for the store, for tests and benchmarks of state alone.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use weir_catalog::extents::{BLOCK_BYTES, ExtentId, Span};
use weir_runtime::Host;

use crate::{FileWriter, Files, Holds, StateError};

/// Extents in memory. Each vanishes the instant that nobody holds it, which is the worst that a store may do.
#[derive(Clone)]
pub struct MemoryFiles(Rc<Shared>);

struct Shared {
    host: Host,
    roll_bytes: u64,
    extents: RefCell<BTreeMap<ExtentId, Weak<Extent>>>,
    longest_delay: Cell<Duration>,
    fails_reads: Cell<bool>,
    traffic: Cell<Traffic>,
}

/// What has passed through a [`MemoryFiles`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Calls to read.
    pub round_trips: u64,
    /// Spans read.
    pub reads: u64,
    /// Their bytes.
    pub read_bytes: u64,
    /// Appends.
    pub writes: u64,
    /// Their bytes.
    pub written_bytes: u64,
}

struct Extent {
    id: ExtentId,
    /// By offset.
    appends: RefCell<BTreeMap<u64, Bytes>>,
}

impl Extent {
    fn end(&self) -> u64 {
        self.appends.borrow().last_key_value().map_or(0, |(offset, bytes)| offset + bytes.len() as u64)
    }
}

impl MemoryFiles {
    /// Files whose writers move to a new extent after `roll_bytes`.
    pub fn new(host: &Host, roll_bytes: u64) -> MemoryFiles {
        let (extents, longest_delay, fails_reads, traffic) = Default::default();
        MemoryFiles(Rc::new(Shared { host: host.clone(), roll_bytes, extents, longest_delay, fails_reads, traffic }))
    }

    /// Makes every read and write take a random time, up to `longest`.
    pub fn set_delay(&self, longest: Duration) {
        self.0.longest_delay.set(longest);
    }

    /// Makes reads fail, or work again.
    pub fn fail_reads(&self, fail: bool) {
        self.0.fails_reads.set(fail);
    }

    /// Keeps `spans` alive, as a checkpoint would, unless any has vanished already.
    pub fn reference(&self, spans: &[Span]) -> Result<Holds, StateError> {
        Ok(Holds::of(spans.iter().map(|&span| self.extent_of(span)).collect::<Result<Vec<_>, _>>()?))
    }

    /// The size of each extent that is alive.
    pub fn extent_sizes(&self) -> Vec<u64> {
        self.0.extents.borrow().values().filter_map(Weak::upgrade).map(|extent| extent.end()).collect()
    }

    /// All reads and writes so far.
    pub fn traffic(&self) -> Traffic {
        self.0.traffic.get()
    }

    fn extent_of(&self, span: Span) -> Result<Rc<Extent>, StateError> {
        let extent = self.0.extents.borrow().get(&span.extent).and_then(Weak::upgrade);
        extent.ok_or_else(|| StateError::Unreadable(format!("{span} is gone")))
    }

    fn read(&self, span: Span) -> Result<Bytes, StateError> {
        let extent = self.extent_of(span)?;
        let appends = extent.appends.borrow();
        let (offset, bytes) = appends.range(..=span.offset).next_back().expect("spans come from writes");
        self.count(|traffic| {
            (traffic.reads, traffic.read_bytes) = (traffic.reads + 1, traffic.read_bytes + span.length)
        });
        Ok(bytes.slice((span.offset - offset) as usize..(span.end() - offset) as usize))
    }

    fn new_extent(&self) -> Rc<Extent> {
        let mut extents = self.0.extents.borrow_mut();
        let extent = Rc::new(Extent { id: ExtentId(extents.len() as u64), appends: RefCell::default() });
        extents.insert(extent.id, Rc::downgrade(&extent));
        extent
    }

    fn count(&self, change: impl FnOnce(&mut Traffic)) {
        let mut traffic = self.0.traffic.get();
        change(&mut traffic);
        self.0.traffic.set(traffic);
    }

    async fn delay(&self) {
        let longest = self.0.longest_delay.get();
        if !longest.is_zero() {
            self.0.host.sleep(longest * (self.0.host.random() % 101) as u32 / 100).await;
        }
    }
}

#[async_trait(?Send)]
impl Files for MemoryFiles {
    async fn read_many(&self, spans: &[Span]) -> Result<Vec<Bytes>, StateError> {
        self.delay().await;
        self.count(|traffic| traffic.round_trips += 1);
        if self.0.fails_reads.get() {
            return Err(StateError::Unreadable("reads are set to fail".to_owned()));
        }
        spans.iter().map(|&span| self.read(span)).collect()
    }

    fn writer(&self, _: crate::Haste) -> Box<dyn FileWriter> {
        Box::new(MemoryWriter { files: self.clone(), open: RefCell::new(None) })
    }
}

struct MemoryWriter {
    files: MemoryFiles,
    open: RefCell<Option<Rc<Extent>>>,
}

#[async_trait(?Send)]
impl FileWriter for MemoryWriter {
    async fn write(&self, parts: &[Bytes]) -> (Span, Holds) {
        self.files.delay().await;
        let bytes = Bytes::from(parts.concat());
        let open = self.open.take().filter(|extent| extent.end() < self.files.0.roll_bytes);
        let extent = open.unwrap_or_else(|| self.files.new_extent());
        let span =
            Span { extent: extent.id, offset: extent.end().next_multiple_of(BLOCK_BYTES), length: bytes.len() as u64 };
        extent.appends.borrow_mut().insert(span.offset, bytes);
        self.files.count(|traffic| {
            traffic.writes += 1;
            traffic.written_bytes += span.length;
        });
        self.open.replace(Some(extent.clone()));
        (span, Holds::of(extent))
    }
}
