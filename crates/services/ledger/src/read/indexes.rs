//! Finding a run's files through its indexes.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use weir_catalog::extents::{ExtentId, Span};
use weir_catalog::ledger::{File, Run};

use super::Snapshot;
use crate::error::ReadError;
use crate::file::{Listed, decode_index};

/// The cache holds about this many files, which is 40 MB if they have five columns.
const MOST_CACHED_FILES: usize = 128 * 1024;
const INDEXES_PER_READ: usize = 64;

type Place = (ExtentId, u64);

/// A cache of indexes, which never change. It is emptied when full, as few are in use at a time.
#[derive(Default)]
pub(super) struct Indexes {
    cached: RefCell<BTreeMap<Place, Rc<[Listed]>>>,
    cached_files: Cell<usize>,
}

impl Indexes {
    /// For each run, those of its files that are `wanted`, in order.
    pub async fn files(
        &self,
        snapshot: &Snapshot,
        runs: &[&Run],
        wanted: impl Fn(&File) -> bool,
    ) -> Result<Vec<Vec<Listed>>, ReadError> {
        let entries = |run: &&Run| run.files.iter().copied().filter(&wanted).map(Listed::from).collect();
        let mut lists: Vec<Vec<Listed>> = runs.iter().map(entries).collect();
        // A merge makes an index of an epoch's entries, which may be the indexes of its writers.
        loop {
            let spans = Vec::from_iter(lists.iter().flatten().filter(|it| it.file.is_index).map(|it| it.file.span));
            if spans.is_empty() {
                return Ok(lists);
            }
            let indexes = self.load(snapshot, spans).await?;
            for list in &mut lists {
                for entry in std::mem::take(list) {
                    if !entry.file.is_index {
                        list.push(entry);
                        continue;
                    }
                    for listed in indexes[&place(entry.file.span)].iter() {
                        let file = as_listed_by(&entry.file, listed.file);
                        list.extend(wanted(&file).then(|| Listed { file, ..listed.clone() }));
                    }
                }
            }
        }
    }

    async fn load(
        &self,
        snapshot: &Snapshot,
        mut spans: Vec<Span>,
    ) -> Result<BTreeMap<Place, Rc<[Listed]>>, ReadError> {
        let cached = |span: &Span| self.cached.borrow().get(&place(*span)).map(|files| (place(*span), files.clone()));
        let mut loaded: BTreeMap<_, _> = spans.iter().filter_map(cached).collect();
        spans.retain(|span| !loaded.contains_key(&place(*span)));
        for spans in spans.chunks(INDEXES_PER_READ) {
            for (span, bytes) in spans.iter().zip(snapshot.read(spans).await?) {
                let files: Rc<[Listed]> = decode_index(&bytes, *span)?.into();
                self.remember(place(*span), Rc::clone(&files));
                loaded.insert(place(*span), files);
            }
        }
        Ok(loaded)
    }

    /// What the index at `span` lists.
    pub async fn one(&self, snapshot: &Snapshot, span: Span) -> Result<Rc<[Listed]>, ReadError> {
        Ok(self.load(snapshot, vec![span]).await?.into_values().next().expect("it was asked for"))
    }

    fn remember(&self, place: Place, files: Rc<[Listed]>) {
        if self.cached_files.get() > MOST_CACHED_FILES {
            self.cached.take();
            self.cached_files.take();
        }
        self.cached_files.set(self.cached_files.get() + files.len());
        self.cached.borrow_mut().insert(place, files);
    }
}

/// A writer does not know in which epoch its files will become visible, so the entry of their `index` says it.
pub(super) fn as_listed_by(index: &File, file: File) -> File {
    File { epochs: if index.epochs.first == index.epochs.last { index.epochs } else { file.epochs }, ..file }
}

fn place(span: Span) -> Place {
    (span.extent, span.offset)
}
