//! A connection's prepared statements and portals. `PREPARE` and `DECLARE` make the same ones as the protocol does.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::rc::Rc;

use super::message::Target;
use crate::cursor::Shared;
use crate::engine::Request;
use crate::error::{CHANGED_RESULT, Result, SqlError, SqlState};
use crate::objects::COLUMN_BYTES;
use crate::quota::{Quota, Reservation};
use crate::session::Mark;
use crate::statement::Statement;
use crate::values::Column;

const MAX_PREPARED_BYTES: usize = 8 << 20;
/// What a prepared statement is taken to cost, beside its name, text and types.
const PREPARED_OVERHEAD_BYTES: usize = 1024;
/// The same for a portal, with its first few rows.
const PORTAL_OVERHEAD_BYTES: usize = 16 << 10;
const MAX_PORTALS: usize = 32;

/// The unnamed ones have the empty name.
#[derive(Default)]
pub(super) struct Named {
    statements: HashMap<String, (Rc<Prepared>, Reservation)>,
    portals: HashMap<String, Portal>,
}

pub(super) struct Prepared {
    /// `None` if the text is empty.
    pub statement: Option<Statement>,
    /// Zero where the client left a parameter's type open.
    pub types: Vec<u32>,
    pub text_bytes: usize,
    /// The [shape](shape_of) of its result, if the client has been told of that. An upgrade may change it.
    pub shape: Option<u64>,
}

impl Prepared {
    /// Fails unless a client that reads by the first description would read these `columns` rightly.
    pub fn check_shape(&self, columns: &[Column]) -> Result<()> {
        let is_query = matches!(self.statement, Some(Statement::Query(..) | Statement::Execute { .. }));
        match is_query && self.shape.is_some_and(|shape| shape != shape_of(columns)) {
            true => Err(SqlState::NOT_SUPPORTED.error(CHANGED_RESULT)),
            false => Ok(()),
        }
    }
}

/// A digest of the names and types of `columns`, in their order.
pub(super) fn shape_of(columns: &[Column]) -> u64 {
    let mut hasher = DefaultHasher::new();
    columns.iter().for_each(|column| (&column.name, column.kind.oid()).hash(&mut hasher));
    hasher.finish()
}

pub(super) struct Portal {
    pub prepared: Rc<Prepared>,
    /// Its formats, and its parameters until a query has taken them.
    pub request: Request,
    pub cursor: Option<Shared>,
    pub opened: Mark,
    pub lifetime: Lifetime,
    pub has_run: bool,
    pub _size: Reservation,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Lifetime {
    Transaction,
    /// A cursor `WITH HOLD`, in the transaction that declared it.
    HeldIfCommitted,
    Held,
}

impl Portal {
    pub fn reserve(
        quota: &Quota,
        name: &str,
        prepared: &Prepared,
        request: &Request,
        columns: usize,
    ) -> Result<Reservation> {
        let statement = if matches!(prepared.statement, Some(Statement::Query(..))) { 0 } else { prepared.text_bytes };
        quota.reserve(PORTAL_OVERHEAD_BYTES + name.len() + statement + request.size() + columns * COLUMN_BYTES)
    }
}

impl Named {
    pub fn has_portals(&self) -> bool {
        !self.portals.is_empty()
    }

    /// Closes the portals that do not outlast their transaction.
    pub fn end_transaction(&mut self, is_committed: bool) {
        self.portals.retain(|_, portal| {
            if portal.lifetime == Lifetime::HeldIfCommitted && is_committed {
                portal.lifetime = Lifetime::Held;
            }
            portal.lifetime == Lifetime::Held
        });
    }

    /// They were opened under settings that are now undone.
    pub fn close_portals_since(&mut self, savepoint: Mark) {
        self.portals.retain(|_, portal| portal.opened < savepoint);
    }

    /// Closes one cursor, or with `None` all. Returns the command's tag.
    pub fn close_cursor(&mut self, name: Option<&str>) -> Result<&'static str> {
        let Some(name) = name else {
            self.portals.clear();
            return Ok("CLOSE CURSOR ALL");
        };
        self.take_portal(name).map(|_| "CLOSE CURSOR")
    }

    /// Forgets one statement, or with `None` all. Returns the command's tag.
    pub fn deallocate(&mut self, name: Option<&str>) -> Result<&'static str> {
        let Some(name) = name else {
            self.statements.clear();
            return Ok("DEALLOCATE ALL");
        };
        self.statement(name)?;
        self.statements.remove(name);
        Ok("DEALLOCATE")
    }

    pub fn close(&mut self, target: Target, name: &str) {
        match target {
            Target::Statement => drop(self.statements.remove(name)),
            Target::Portal => drop(self.portals.remove(name)),
        }
    }

    pub fn statement(&self, name: &str) -> Result<Rc<Prepared>> {
        let unknown = || SqlState::UNKNOWN_STATEMENT.error(format!("prepared statement \"{name}\" does not exist"));
        self.statements.get(name).map(|(prepared, _)| prepared.clone()).ok_or_else(unknown)
    }

    pub fn add_statement(&mut self, name: String, prepared: Prepared, quota: &Quota) -> Result<()> {
        if self.statements.contains_key(&name) {
            return Err(SqlState::DUPLICATE_STATEMENT.error(format!("prepared statement \"{name}\" already exists")));
        }
        let used = || self.statements.values().map(|(_, size)| size.num_permits()).sum::<usize>();
        if !name.is_empty() && used() > MAX_PREPARED_BYTES {
            return Err(SqlState::LIMIT_EXCEEDED.error("too many prepared statements; close some"));
        }
        let bytes = PREPARED_OVERHEAD_BYTES + name.len() + prepared.text_bytes + size_of_val(&prepared.types[..]);
        self.statements.insert(name, (Rc::new(prepared), quota.reserve(bytes)?));
        Ok(())
    }

    pub fn portal(&self, name: &str) -> Result<&Portal> {
        self.portals.get(name).ok_or_else(|| unknown_portal(name))
    }

    pub fn take_portal(&mut self, name: &str) -> Result<Portal> {
        self.portals.remove(name).ok_or_else(|| unknown_portal(name))
    }

    pub fn put_portal(&mut self, name: String, portal: Portal) {
        self.portals.insert(name, portal);
    }

    pub fn make_room_for_portal(&mut self, name: &str) -> Result<()> {
        if name.is_empty() {
            self.portals.remove("");
        } else if self.portals.contains_key(name) {
            return Err(SqlState::DUPLICATE_PORTAL.error(format!("portal \"{name}\" already exists")));
        } else if self.portals.len() >= MAX_PORTALS {
            return Err(
                SqlState::LIMIT_EXCEEDED.error(format!("at most {MAX_PORTALS} portals may be open; close some"))
            );
        }
        Ok(())
    }
}

fn unknown_portal(name: &str) -> SqlError {
    SqlState::UNKNOWN_PORTAL.error(format!("cursor or portal \"{name}\" does not exist"))
}
