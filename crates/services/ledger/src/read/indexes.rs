//! Finding a run's files through its indexes.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use weir_catalog::extents::{ExtentId, Span};
use weir_catalog::ledger::{File, Run};
use weir_store::Store;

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
        store: &Store,
        runs: &[&Run],
        wanted: impl Fn(&File) -> bool,
    ) -> Result<Vec<Vec<Listed>>, ReadError> {
        let indexes = runs.iter().flat_map(|run| &run.files).filter(|file| file.is_index && wanted(file));
        let indexes = self.load(store, indexes.map(|index| index.span).collect()).await?;
        let files_of = |run: &&Run| {
            let mut files = Vec::new();
            for file in run.files.iter().filter(|file| wanted(file)) {
                match file.is_index {
                    true => files.extend(indexes[&place(file.span)].iter().filter(|it| wanted(&it.file)).cloned()),
                    false => files.push(Listed::from(*file)),
                }
            }
            files
        };
        Ok(runs.iter().map(files_of).collect())
    }

    async fn load(&self, store: &Store, mut spans: Vec<Span>) -> Result<BTreeMap<Place, Rc<[Listed]>>, ReadError> {
        let cached = |span: &Span| self.cached.borrow().get(&place(*span)).map(|files| (place(*span), files.clone()));
        let mut loaded: BTreeMap<_, _> = spans.iter().filter_map(cached).collect();
        spans.retain(|span| !loaded.contains_key(&place(*span)));
        for spans in spans.chunks(INDEXES_PER_READ) {
            for (span, bytes) in spans.iter().zip(store.read_many(spans).await?) {
                let files: Rc<[Listed]> = decode_index(&bytes)?.into();
                self.remember(place(*span), Rc::clone(&files));
                loaded.insert(place(*span), files);
            }
        }
        Ok(loaded)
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

fn place(span: Span) -> Place {
    (span.extent, span.offset)
}
