//! The extended protocol: prepared statements, and portals that run them with parameters.
//!
//! As in PostgreSQL, a query picks its epoch when it is bound.

use std::collections::HashMap;
use std::rc::Rc;

use datafusion::arrow::datatypes::DataType;
use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::{BindComplete, CloseComplete, ParseComplete};
use pgwire::messages::response::EmptyQueryResponse;

use super::connection::Connection;
use super::message::{Bind, Incoming, Parse, Target};
use crate::cursor::Cursor;
use crate::engine::Request;
use crate::error::{Failure, Result, SqlError, SqlState};
use crate::quota::Reservation;
use crate::session::Mark;
use crate::statement::Statement;
use crate::values::{Column, Format, Parameter};

const MAX_PREPARED_BYTES: usize = 8 << 20;
/// What a prepared statement is taken to cost, beside its name, text and types.
const PREPARED_OVERHEAD_BYTES: usize = 1024;
/// The same for a portal, with its first few rows, and for each of its columns.
const PORTAL_OVERHEAD_BYTES: usize = 16 << 10;
const COLUMN_BYTES: usize = 128;
const MAX_PORTALS: usize = 32;

/// A connection's prepared statements and portals. The unnamed ones have the empty name.
#[derive(Default)]
pub(super) struct Named {
    statements: HashMap<String, Rc<Prepared>>,
    portals: HashMap<String, Portal>,
}

struct Prepared {
    /// `None` if the text is empty.
    statement: Option<Statement>,
    /// Zero where the client left a parameter's type open.
    types: Vec<u32>,
    size: Reservation,
}

struct Portal {
    prepared: Rc<Prepared>,
    formats: Vec<Format>,
    cursor: Option<Cursor>,
    opened: Mark,
    has_run: bool,
    _size: Reservation,
}

impl Connection {
    pub async fn extended(&mut self, message: Incoming) -> Result<(), Failure> {
        match message {
            Incoming::Parse(parse) => self.parse(parse).await?,
            Incoming::Bind(bind) => self.bind(bind).await?,
            Incoming::Execute { portal, max_rows } => self.execute(portal, max_rows).await?,
            Incoming::Describe(Target::Statement, name) => self.describe_statement(&name).await?,
            Incoming::Describe(Target::Portal, name) => self.describe_portal(&name)?,
            Incoming::Close(target, name) => {
                self.named.close(target, &name);
                self.link.wire.send(CloseComplete::new());
            }
            Incoming::Flush => self.link.wire.flush().await?,
            Incoming::Query(_) | Incoming::Sync | Incoming::Terminate => unreachable!("the connection handles these"),
        }
        Ok(())
    }

    async fn parse(&mut self, Parse { name, text, mut types }: Parse) -> Result<(), Failure> {
        if name.is_empty() {
            self.named.statements.remove("");
        }
        let text_bytes = text.len();
        let mut statements = self.split(text).await?;
        if statements.len() > 1 {
            return Err(SqlState::SYNTAX.error("cannot insert multiple commands into a prepared statement").into());
        }
        let statement = statements.pop();
        // The unnamed statement is about to be bound, which finds the same errors without planning twice.
        if !name.is_empty() {
            types = self.describe(statement.as_ref(), types).await?.0;
        }
        let size = self.quota.reserve(PREPARED_OVERHEAD_BYTES + name.len() + text_bytes + size_of_val(&types[..]))?;
        self.named.add_statement(name, Prepared { statement, types, size })?;
        self.link.wire.send(ParseComplete::new());
        Ok(())
    }

    /// The types of the parameters, and the columns if the statement gives rows.
    async fn describe(
        &mut self,
        statement: Option<&Statement>,
        types: Vec<u32>,
    ) -> Result<(Vec<u32>, Option<Vec<Column>>), Failure> {
        statement.iter().try_for_each(|statement| self.session.admit(statement))?;
        self.start_clock();
        match statement {
            Some(Statement::Query(text)) => {
                let view = self.link.wait(self.session.preview(&self.node.source)).await?;
                let description =
                    self.link.wait(self.node.describe(text.clone(), types, view, self.quota.clone())).await?;
                Ok((description.parameters, Some(description.columns)))
            }
            Some(Statement::Show(name)) => Ok((types, Some(vec![Column::new(name, &DataType::Utf8)]))),
            _ => Ok((types, None)),
        }
    }

    async fn describe_statement(&mut self, name: &str) -> Result<(), Failure> {
        let prepared = self.named.statement(name)?;
        let (types, columns) = self.describe(prepared.statement.as_ref(), prepared.types.clone()).await?;
        self.link.wire.send(ParameterDescription::new(types));
        match columns {
            Some(columns) => self.link.wire.send_columns(&columns, &[]),
            None => self.link.wire.send(NoData::new()),
        }
        Ok(())
    }

    fn describe_portal(&mut self, name: &str) -> Result<()> {
        let portal = self.named.portals.get(name).ok_or_else(|| unknown_portal(name))?;
        match &portal.cursor {
            Some(cursor) => self.link.wire.send_columns(&cursor.columns, &portal.formats),
            None => self.link.wire.send(NoData::new()),
        }
        Ok(())
    }

    async fn bind(&mut self, bind: Bind) -> Result<(), Failure> {
        let prepared = self.named.statement(&bind.statement)?;
        let formats = formats(&bind.result_formats)?;
        let (types, parameters) = (prepared.types.clone(), parameters(&bind.parameter_formats, bind.parameters)?);
        let request = Request { types, parameters, formats: formats.clone(), ..Request::default() };
        let name = bind.portal;
        self.named.make_room_for_portal(&name)?;
        let cursor = match &prepared.statement {
            Some(statement) => self.open(statement, request).await?,
            None => None,
        };
        let columns = cursor.as_ref().map_or(0, |cursor| cursor.columns.len());
        let size = self.quota.reserve(PORTAL_OVERHEAD_BYTES + name.len() + formats.len() + columns * COLUMN_BYTES)?;
        self.named.portals.insert(
            name,
            Portal { prepared, formats, cursor, opened: self.session.mark(), has_run: false, _size: size },
        );
        self.link.wire.send(BindComplete::new());
        Ok(())
    }

    async fn execute(&mut self, name: String, max_rows: i32) -> Result<(), Failure> {
        self.start_clock();
        // A portal that fails is not put back, so that nobody reads on past the rows that it lost.
        let mut portal = self.named.portals.remove(&name).ok_or_else(|| unknown_portal(&name))?;
        let Some(statement) = &portal.prepared.statement else {
            self.link.wire.send(EmptyQueryResponse::new());
            return Ok(());
        };
        self.session.admit(statement)?;
        // As in PostgreSQL, `SHOW` gives the value that holds when it runs, and not when it was bound.
        if let (Statement::Show(setting), false) = (statement, portal.has_run) {
            portal.cursor = Some(self.show(setting, &portal.formats)?);
        }
        portal.has_run = true;
        let Some(cursor) = &mut portal.cursor else {
            return Ok(self.control(statement)?);
        };
        let limit = usize::try_from(max_rows).ok().filter(|limit| *limit > 0).unwrap_or(usize::MAX);
        self.send_rows(statement, cursor, limit).await?;
        self.named.portals.insert(name, portal);
        Ok(())
    }
}

impl Named {
    pub fn has_portals(&self) -> bool {
        !self.portals.is_empty()
    }

    pub fn close_portals(&mut self) {
        self.portals.clear();
    }

    /// They were opened under settings that are now undone.
    pub fn close_portals_since(&mut self, savepoint: Mark) {
        self.portals.retain(|_, portal| portal.opened < savepoint);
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

    fn close(&mut self, target: Target, name: &str) {
        match target {
            Target::Statement => drop(self.statements.remove(name)),
            Target::Portal => drop(self.portals.remove(name)),
        }
    }

    fn statement(&self, name: &str) -> Result<Rc<Prepared>> {
        let unknown = || SqlState::UNKNOWN_STATEMENT.error(format!("prepared statement \"{name}\" does not exist"));
        self.statements.get(name).cloned().ok_or_else(unknown)
    }

    fn add_statement(&mut self, name: String, prepared: Prepared) -> Result<()> {
        if self.statements.contains_key(&name) {
            return Err(SqlState::DUPLICATE_STATEMENT.error(format!("prepared statement \"{name}\" already exists")));
        }
        if !name.is_empty()
            && self.statements.values().map(|known| known.size.num_permits()).sum::<usize>() > MAX_PREPARED_BYTES
        {
            return Err(SqlState::LIMIT_EXCEEDED.error("too many prepared statements; close some"));
        }
        self.statements.insert(name, Rc::new(prepared));
        Ok(())
    }

    fn make_room_for_portal(&mut self, name: &str) -> Result<()> {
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
    SqlState::UNKNOWN_PORTAL.error(format!("portal \"{name}\" does not exist"))
}

fn parameters(codes: &[i16], values: Vec<Option<Box<[u8]>>>) -> Result<Vec<Parameter>> {
    let formats = formats(codes)?;
    Format::check_count(&formats, values.len())?;
    let parameter = |(index, value)| Parameter { format: Format::of(&formats, index), value };
    Ok(values.into_iter().enumerate().map(parameter).collect())
}

fn formats(codes: &[i16]) -> Result<Vec<Format>> {
    let formats = codes.iter().map(|code| match code {
        0 => Ok(Format::Text),
        1 => Ok(Format::Binary),
        _ => Err(SqlState::PROTOCOL_VIOLATION.error(format!("unknown format code {code}"))),
    });
    formats.collect()
}
