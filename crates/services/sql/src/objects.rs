//! What a session has made for itself. As in PostgreSQL, a rollback undoes it, and `RESET ALL` does not.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::error::{Result, SqlState};
use crate::values::Column;
use crate::variables::Variables;

/// A table, with the name and the type of each of its columns.
pub(crate) type Shape = (String, Vec<(String, String)>);

/// Each savepoint may hold a copy of their list.
const MAX_OBJECTS: usize = 100;
/// They are sent along with each query.
pub(crate) const MAX_TEMPORARY_BYTES: usize = 16 << 20;

/// All that a query may need to know of its session.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Profile {
    /// Who has logged in, if anybody had to.
    pub user: Option<String>,
    pub variables: Variables,
    pub objects: Arc<Objects>,
    pub process: ProcessId,
}

/// What the client was told that its process is. All count as equal, so that sessions share their repeatable answers.
#[derive(Clone, Copy, Debug, Default, Eq, Serialize, Deserialize)]
pub(crate) struct ProcessId(pub i32);

impl PartialEq for ProcessId {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Hash for ProcessId {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Objects {
    /// Those of `LISTEN`. Nobody can write, so nothing is ever sent on them.
    pub channels: Vec<String>,
    pub temporaries: Vec<Arc<Temporary>>,
}

/// A temporary table or view.
#[derive(Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Temporary {
    pub name: String,
    pub columns: Vec<Column>,
    pub definition: Definition,
}

#[derive(Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Definition {
    /// Its rows, as `DataRow` messages of text.
    Table(Bytes),
    View {
        query: Bytes,
        /// The names in it for which a temporary relation stands, or could.
        reads: Vec<String>,
        /// The ledger's tables that it reads, each with the names that its columns had.
        shapes: Vec<Shape>,
        /// [`Variables::meaning`] when it was made.
        meaning: String,
    },
}

impl Objects {
    pub fn listen(&mut self, channel: &str) -> Result<()> {
        if self.channels.iter().all(|known| known != channel) {
            check_room(self.channels.len(), "channels")?;
            self.channels.push(channel.into());
        }
        Ok(())
    }

    pub fn temporary(&self, name: &str) -> Option<&Temporary> {
        self.temporaries.iter().find(|it| it.name == name).map(|it| &**it)
    }

    pub fn add(&mut self, temporary: Temporary) -> Result<()> {
        check_room(self.temporaries.len(), "temporary tables and views")?;
        let name = temporary.name.clone();
        let mut after = self.clone();
        after.temporaries.push(Arc::new(temporary));
        if after.size() > MAX_TEMPORARY_BYTES {
            return Err(too_large());
        } else if let Some(view) = after.reader_of(&name) {
            let message =
                format!("a temporary {name} would hide the one that the view {view} reads; choose another name");
            return Err(SqlState::NOT_SUPPORTED.error(message));
        }
        *self = after;
        Ok(())
    }

    pub fn remove(&mut self, name: &str) -> Result<()> {
        if let Some(view) = self.reader_of(name) {
            return Err(
                SqlState::new("2BP01").error(format!("cannot drop {name} because the view {view} depends on it"))
            );
        }
        self.temporaries.retain(|it| it.name != name);
        Ok(())
    }

    fn reader_of(&self, name: &str) -> Option<&str> {
        let reads = |it: &&Arc<Temporary>| matches!(&it.definition, Definition::View { reads, .. } if reads.iter().any(|it| it == name));
        self.temporaries.iter().find(reads).map(|it| it.name.as_str())
    }

    /// Roughly how many bytes they hold.
    pub fn size(&self) -> usize {
        let size = |it: &Arc<Temporary>| {
            let (Definition::Table(bytes) | Definition::View { query: bytes, .. }) = &it.definition;
            bytes.len() + it.columns.len() * COLUMN_BYTES
        };
        self.temporaries.iter().map(size).sum::<usize>() + self.channels.iter().map(String::len).sum::<usize>()
    }
}

/// What a column's description is taken to cost.
pub(crate) const COLUMN_BYTES: usize = 128;

pub(crate) fn too_large() -> crate::error::SqlError {
    let message =
        format!("a session's temporary tables may have {} MiB; use a temporary view", MAX_TEMPORARY_BYTES >> 20);
    SqlState::LIMIT_EXCEEDED.error(message)
}

fn check_room(count: usize, what: &str) -> Result<()> {
    if count >= MAX_OBJECTS {
        return Err(SqlState::LIMIT_EXCEEDED.error(format!("a session may have {MAX_OBJECTS} {what}")));
    }
    Ok(())
}
