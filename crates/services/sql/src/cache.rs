//! Remembers small answers, so that polling does not plan and run the same query again and again.
//!
//! An answer is a pure function of the request and of the version of the ledger that it read. The caller has found that
//! version by a linearizable read, so a hit is exactly as fresh as running the query would be.

use std::collections::HashMap;
use std::sync::Arc;

use crate::engine::{Request, Rows};
use crate::source::{Admitted, Version};
use crate::values::Column;

/// The most bytes that a request and its answer may have together.
const LARGEST_ENTRY: usize = 16 << 10;
const MAX_ENTRIES: usize = 256;

/// A whole result.
#[derive(Clone)]
pub(crate) struct Answer {
    pub columns: Arc<[Column]>,
    pub rows: Rows,
}

/// When it is full it starts afresh. That costs a poller one more run of its query, as every new epoch does anyway.
#[derive(Default)]
pub(crate) struct Cache(HashMap<Request, (Version, Answer, Admitted)>);

impl Cache {
    /// The answer comes with the tables that were read for it.
    pub fn get(&self, version: &Version, request: &Request) -> Option<(Answer, Admitted)> {
        Self::may_keep(request)
            .then(|| self.0.get(request))?
            .filter(|(cached, ..)| cached == version)
            .map(|(_, answer, tables)| (answer.clone(), tables.clone()))
    }

    pub fn may_keep(request: &Request) -> bool {
        request.size() <= LARGEST_ENTRY
    }

    pub fn insert(&mut self, version: Version, request: Request, answer: Answer, tables: Admitted) {
        if request.size() + answer.rows.messages.len() > LARGEST_ENTRY {
            return;
        }
        if self.0.len() >= MAX_ENTRIES {
            self.0.clear();
        }
        self.0.insert(request, (version, answer, tables));
    }
}
