//! From a table's name to what is stored for it.

use std::borrow::Cow;
use std::sync::Arc;

use weir_ledger::{Epoch, Relation};

use super::Contents;
use super::shown::{Shown, ViewRelation};
use crate::error::{Result, SqlError};

/// A table or a materialized view, as a statement reads it.
pub(crate) struct Resolved<'a> {
    pub relation: Cow<'a, Relation>,
    /// For a materialized view: how it is shown, and why it has no answer.
    pub(super) shown: Option<Shown>,
    pub problem: Option<SqlError>,
    /// When an upgrade changed it, or put it in the place of another.
    pub changed_in: Option<Epoch>,
}

impl Contents {
    /// Every statement gets the ledger's tables here, each time that it runs, whether a backend answers it or the node.
    pub fn resolve(&self, name: &str) -> Result<Option<Resolved<'_>>> {
        if let Some(ViewRelation { stored, shown, problem, changed_in, .. }) = self.view(name) {
            let problem = self.problem.clone().or(problem.map(|it| self.as_shown_to_user(name, it)));
            return Ok(Some(Resolved { relation: Cow::Owned(stored), shown: Some(shown), problem, changed_in }));
        }
        let changed_in = self.views.as_ref().and_then(|it| it.emptied_in);
        Ok(self.table(name).map(|it| Resolved {
            relation: Cow::Borrowed(it),
            shown: None,
            problem: self.problem.clone(),
            changed_in,
        }))
    }

    /// Whether every name stands for the same in both.
    pub(super) fn has_same_names(&self, other: &Contents) -> bool {
        let is_shared = self.views.as_ref().map(Arc::as_ptr) == other.views.as_ref().map(Arc::as_ptr);
        (Arc::ptr_eq(&self.relations, &other.relations) || self.relations == other.relations)
            && (Arc::ptr_eq(&self.topics, &other.topics) || self.topics == other.topics)
            && self.schemas.iter().map(|it| &it.name).eq(other.schemas.iter().map(|it| &it.name))
            && (is_shared || self.views == other.views)
    }

    pub(super) fn table(&self, name: &str) -> Option<&Relation> {
        self.tables().find(|relation| relation.name == name)
    }

    pub(super) fn view(&self, name: &str) -> Option<ViewRelation> {
        self.views(name).find(|view| view.name == name)
    }
}
