//! The *short path*: the node answers a look-up by key itself, without a backend.
//!
//! A backend describes the first query of each template, so names, types and errors are those of the general path.
//! Wherever anything is in doubt this gives `None`, and the general path answers.

mod arguments;
mod plan;

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::hash::BuildHasher;
use std::rc::Rc;

use tokio::sync::OnceCell;

pub(crate) use self::arguments::Arguments;
pub(crate) use self::plan::Plan;
use super::Contents;
use crate::engine::{Description, Request};
use crate::error::Result;
use crate::statement::Select;

/// When the plans take more, all are forgotten.
const MOST_BYTES: usize = 16 << 20;
/// What a plan is taken to cost for each byte of its template, and beside those.
const BYTES_FOR_A_BYTE: usize = 16;
const OVERHEAD_BYTES: usize = 4096;

/// What a node knows of the templates that it has seen, by a hash of their [`Key`].
#[derive(Default)]
pub(crate) struct Plans {
    entries: RefCell<HashMap<u64, Rc<Entry>>>,
    bytes: Cell<usize>,
}

/// All that decides what a template means, besides the tables: itself, the parameters' types, the user and `search_path`.
type Key<'a> = (&'a str, &'a [u32], Option<&'a str>, &'a str);

struct Entry {
    key: (String, Vec<u32>, Option<String>, String),
    tables: Contents,
    /// `None` if it is no look-up.
    plan: OnceCell<Option<Rc<Plan>>>,
}

impl Plans {
    /// The plan for `select`, if it is a look-up. Calls `describe` if it is new.
    pub async fn find(
        &self,
        select: &Select,
        request: &Request,
        contents: &Contents,
        describe: impl AsyncFnOnce() -> Result<Description>,
    ) -> Result<Option<Rc<Plan>>> {
        let profile = &request.profile;
        if !profile.objects.temporaries.is_empty() {
            return Ok(None);
        }
        let key = (&*select.template, &*request.types, profile.user.as_deref(), profile.variables.search_path());
        let entry = self.entry(key, contents);
        if let Some(plan) = entry.plan.get() {
            return Ok(plan.clone());
        }
        let make = || async { describe().await.map(|it| Plan::new(select, it, contents).map(Rc::new)) };
        Box::pin(entry.plan.get_or_try_init(make)).await.cloned()
    }

    fn entry(&self, key: Key, contents: &Contents) -> Rc<Entry> {
        let mut entries = self.entries.borrow_mut();
        let hash = entries.hasher().hash_one(key);
        let fits = |entry: &&Rc<Entry>| {
            let (template, types, user, path) = &entry.key;
            (&**template, &**types, user.as_deref(), &**path) == key && entry.tables.has_same_names(contents)
        };
        if let Some(entry) = entries.get(&hash).filter(fits) {
            return entry.clone();
        }
        self.bytes.update(|bytes| bytes + OVERHEAD_BYTES + BYTES_FOR_A_BYTE * (key.0.len() + key.1.len()));
        if self.bytes.get() > MOST_BYTES {
            self.bytes.take();
            entries.clear();
        }
        let key = (key.0.into(), key.1.into(), key.2.map(Into::into), key.3.into());
        let entry = Rc::new(Entry { key, tables: contents.clone(), plan: OnceCell::new() });
        entries.insert(hash, entry.clone());
        entry
    }
}
