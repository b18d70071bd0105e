//! Which tables and topics a user may read.
//!
//! The node asks whenever a query wants a relation's rows, so no plan gets round it. Names, columns and sizes are not secret.

use std::collections::{HashMap, HashSet};

use weir_catalog::ledger::OWN_TABLES;
use weir_security::{Right, Rights};

use super::{Contents, Errand, StoredViews, View, table};
use crate::error::{Result, SqlError, SqlState};

/// The code of a view that is still catching up. No expression fails with it, so its text quotes no data.
const ONLY_WAITS: SqlState = SqlState::new("55000");

/// The name that a right must cover for the relation that is `stored` under this one, if it needs any.
/// The ledger's own tables need none: every reader follows a table by them, and they hold nobody's data.
///
/// That of an added job's table begins with the name of the `job`.
fn subject(stored: &str, (job, views): (&Option<String>, &StoredViews), rights: &Rights) -> Option<String> {
    let qualified = |name: &str| job.as_ref().map_or(name.to_owned(), |job| format!("{job}.{name}"));
    // No table's own name ends like this.
    let table = stored.strip_suffix("_changes").unwrap_or(stored);
    // Views with equal queries may share a table.
    let views = views.iter().flat_map(|directory| &directory.views).filter(|view| view.table == table);
    let view = views.max_by_key(|view| rights.allow_on(Right::Read, &qualified(&view.name)));
    (!OWN_TABLES.contains(&table)).then(|| qualified(view.map_or(table, |view| &view.name)))
}

impl View {
    /// Fails unless the user may read the relation that is `stored` under this name.
    pub fn admit(&self, stored: &str) -> Result<()> {
        self.subject(stored).map_or(Ok(()), |name| self.admit_to(&name))
    }

    fn subject(&self, stored: &str) -> Option<String> {
        subject(stored, (&self.job, &self.views), &self.visitor.rights())
    }

    pub(super) fn admit_errand(&self, errand: &Errand) -> Result<()> {
        match errand {
            Errand::Count(scan) | Errand::Plan(scan) => {
                let Some(name) = self.subject(&scan.relation) else { return Ok(()) };
                self.admit_to(&name).map(|()| _ = self.admitted.borrow_mut().insert(name))
            }
            // No answer that has read a topic is remembered.
            Errand::Locate(topic, _) => self.admit_to(topic),
            // The job's own view is asked in turn.
            Errand::Open(_) | Errand::InJob(..) => Ok(()),
            // The last two go on from what one of the others has given.
            Errand::Measure(_) | Errand::Read(_) | Errand::Fetch(_) => Ok(()),
        }
    }

    /// Fails unless the user may read `name`, and writes either outcome to the record of access.
    pub fn admit_to(&self, name: &str) -> Result<()> {
        self.visitor.admit(Right::Read, name).map_err(|reason| SqlState::NOT_ALLOWED.error(reason))
    }
}

impl Contents {
    /// Why the view `name` has no answer, as the user may hear it.
    ///
    /// A failure quotes a row of whichever step has failed, and that may come from any topic or view before this one.
    pub(super) fn as_shown_to_user(&self, name: &str, problem: SqlError) -> SqlError {
        if self.rights.allow(Right::Read) || problem.state == ONLY_WAITS {
            return problem;
        }
        problem.state.error(format!(
            "\"{name}\" has no answer, since its query fails for some row. Only a user who has the right `read` without \
             a limit is shown that row"
        ))
    }

    /// The names of the tables that the user may not read.
    pub fn forbidden(&self) -> HashSet<String> {
        if self.rights.allow(Right::Read) {
            return HashSet::new();
        }
        let lacks = |name: &str| !self.rights.allow_on(Right::Read, name);
        let tables = self.tables().map(|it| (it.name.clone(), it.name.clone()));
        let mut tables = HashMap::<_, _>::from_iter(tables);
        tables.extend(self.views("").map(|view| (view.name, view.stored.name)));
        tables.retain(|_, stored| subject(stored, (&self.job, &self.views), &self.rights).is_some_and(|it| lacks(&it)));
        let topics = self.topics.iter().filter(|topic| lacks(topic)).map(|topic| table::name_of_topic(topic));
        tables.into_keys().chain(topics).collect()
    }
}
