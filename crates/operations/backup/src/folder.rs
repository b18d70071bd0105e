//! A folder that behaves as a bucket does: a file appears whole or not at all.

use std::io;
use std::ops::Range;
use std::rc::Rc;

use async_trait::async_trait;
use bytes::Bytes;
use weir_runtime::faults::planted;
use weir_runtime::{Disk, Durability, Host};
use weir_state::{ObjectError, Objects};

use crate::listing::Name;

pub(crate) struct Folder {
    pub host: Host,
    pub disk: Rc<dyn Disk>,
    pub location: String,
}

#[async_trait(?Send)]
impl Objects for Folder {
    fn location(&self) -> String {
        self.location.clone()
    }

    async fn put(&self, name: &str, pieces: Vec<Bytes>) -> Result<(), ObjectError> {
        let draft = Name::Draft(self.host.random()).to_string();
        let outcome = self.write(&draft, name, pieces).await;
        if outcome.is_err() {
            _ = self.disk.remove(&draft).await;
        }
        outcome.map_err(explain)
    }

    async fn get(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, ObjectError> {
        let Some(file) = unless_missing(self.disk.open(name).await)? else { return Ok(None) };
        let within = range.start.min(file.length())..range.end.min(file.length());
        Ok(file.read(vec![within]).await.map_err(explain)?.pop())
    }

    async fn list_sized(&self, _: &str, after: Option<&str>, most: usize) -> Result<Vec<(String, u64)>, ObjectError> {
        let files = self.disk.list().await.map_err(explain)?.into_iter();
        Ok(files.filter(|(name, _)| Some(name.as_str()) > after).take(most).collect())
    }

    async fn delete(&self, names: &[String]) -> Result<(), ObjectError> {
        for name in names {
            unless_missing(self.disk.remove(name).await)?;
        }
        // A point must not come back once its pieces are gone.
        if names.iter().any(|name| matches!(Name::parse(name), Some(Name::Point(_)))) {
            self.disk.sync_names().await.map_err(explain)?;
        }
        Ok(())
    }
}

impl Folder {
    /// The names of pieces are synced all at once, before that of the point which needs them.
    async fn write(&self, draft: &str, name: &str, pieces: Vec<Bytes>) -> io::Result<()> {
        let is_piece = matches!(Name::parse(name), Some(Name::Piece(_)));
        let is_careless = is_piece && planted("backup-skips-sync");
        let durability = if is_careless { Durability::Unsynced } else { Durability::Synced };
        self.disk.create(draft).await?.append(pieces, durability).await?;
        if is_piece {
            return self.disk.rename(draft, name).await;
        }
        self.disk.sync_names().await?;
        self.disk.rename(draft, name).await?;
        self.disk.sync_names().await
    }
}

fn unless_missing<T>(outcome: io::Result<T>) -> Result<Option<T>, ObjectError> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some).map_err(explain),
    }
}

fn explain(error: io::Error) -> ObjectError {
    ObjectError(error.to_string())
}
