//! What a session has made for itself. As in PostgreSQL, a rollback undoes it, and `RESET ALL` does not.

use serde::{Deserialize, Serialize};

use crate::error::{Result, SqlState};

/// Each savepoint may hold a copy of them.
const MAX_OBJECTS: usize = 100;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Objects {
    /// Those of `LISTEN`. Nobody can write, so nothing is ever sent on them.
    pub channels: Vec<String>,
}

impl Objects {
    pub fn listen(&mut self, channel: &str) -> Result<()> {
        if self.channels.iter().all(|known| known != channel) {
            check_room(self.channels.len(), "channels")?;
            self.channels.push(channel.into());
        }
        Ok(())
    }
}

fn check_room(count: usize, what: &str) -> Result<()> {
    if count >= MAX_OBJECTS {
        return Err(SqlState::LIMIT_EXCEEDED.error(format!("a session may have {MAX_OBJECTS} {what}")));
    }
    Ok(())
}
