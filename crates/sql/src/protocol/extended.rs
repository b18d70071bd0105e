//! The extended protocol: prepared statements, and portals that run them with parameters.
//!
//! As in PostgreSQL, a query picks its epoch when it is bound.

use std::collections::HashMap;
use std::rc::Rc;

use datafusion::arrow::datatypes::DataType;
use pgwire::messages::PgWireFrontendMessage as Incoming;
use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::{
    Bind, BindComplete, CloseComplete, Execute, Parse, ParseComplete, TARGET_TYPE_BYTE_PORTAL as PORTAL,
    TARGET_TYPE_BYTE_STATEMENT as STATEMENT,
};
use pgwire::messages::response::EmptyQueryResponse;

use super::connection::{Connection, Failure};
use crate::cursor::Cursor;
use crate::engine::Request;
use crate::error::{Result, SqlError, SqlState};
use crate::statement::Statement;
use crate::values::{Column, Format, Parameter};

const MAX_PREPARED_BYTES: usize = 8 << 20;
/// What a prepared statement is taken to cost, beside its name, text and types.
const PREPARED_OVERHEAD_BYTES: usize = 1024;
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
    size: usize,
}

struct Portal {
    prepared: Rc<Prepared>,
    formats: Vec<Format>,
    cursor: Option<Cursor>,
}

impl Connection {
    pub async fn extended(&mut self, message: Incoming) -> Result<(), Failure> {
        match message {
            Incoming::Parse(parse) => self.parse(parse).await?,
            Incoming::Bind(bind) => self.bind(bind).await?,
            Incoming::Execute(execute) => self.execute(execute).await?,
            Incoming::Describe(describe) if describe.target_type == STATEMENT => {
                self.describe_statement(&describe.name.unwrap_or_default()).await?;
            }
            Incoming::Describe(describe) if describe.target_type == PORTAL => {
                self.describe_portal(&describe.name.unwrap_or_default())?;
            }
            Incoming::Close(close) if matches!(close.target_type, STATEMENT | PORTAL) => {
                self.named.close(close.target_type, &close.name.unwrap_or_default());
                self.link.wire.send(CloseComplete::new());
            }
            Incoming::Flush(_) => self.link.wire.flush().await?,
            _ => {
                return Err(self
                    .link
                    .wire
                    .close(SqlState::PROTOCOL_VIOLATION.error("unexpected message"))
                    .await
                    .into());
            }
        }
        Ok(())
    }

    async fn parse(&mut self, parse: Parse) -> Result<(), Failure> {
        let name = parse.name.unwrap_or_default();
        if name.is_empty() {
            self.named.statements.remove("");
        }
        let mut statements = Statement::split(&parse.query)?;
        if statements.len() > 1 {
            return Err(SqlState::SYNTAX.error("cannot insert multiple commands into a prepared statement").into());
        }
        let size = PREPARED_OVERHEAD_BYTES + name.len() + parse.query.len() + 4 * parse.type_oids.len();
        let mut prepared = Prepared { statement: statements.pop(), types: parse.type_oids, size };
        // The unnamed statement is about to be bound, which finds the same errors without planning twice.
        if !name.is_empty() {
            prepared.types = self.describe(&prepared).await?.0;
        }
        self.named.add_statement(name, prepared)?;
        self.link.wire.send(ParseComplete::new());
        Ok(())
    }

    /// The types of the parameters, and the columns if the statement gives rows.
    async fn describe(&mut self, prepared: &Prepared) -> Result<(Vec<u32>, Option<Vec<Column>>), Failure> {
        let types = prepared.types.clone();
        prepared.statement.iter().try_for_each(|statement| self.session.admit(statement))?;
        self.start_clock();
        match &prepared.statement {
            Some(Statement::Query(text)) => {
                let view = self.link.wait(self.session.view(&self.node.source)).await?;
                let description = self.link.wait(self.node.describe(text.clone(), types, &view)).await?;
                Ok((description.parameters, Some(description.columns)))
            }
            Some(Statement::Show(name)) => Ok((types, Some(vec![Column::new(name, &DataType::Utf8)]))),
            _ => Ok((types, None)),
        }
    }

    async fn describe_statement(&mut self, name: &str) -> Result<(), Failure> {
        let (types, columns) = self.describe(&*self.named.statement(name)?).await?;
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
        let prepared = self.named.statement(bind.statement_name.as_deref().unwrap_or_default())?;
        let formats = formats(&bind.result_column_format_codes)?;
        let (types, parameters) = (prepared.types.clone(), parameters(&bind)?);
        let request = Request { types, parameters, formats: formats.clone(), ..Request::default() };
        let name = bind.portal_name.unwrap_or_default();
        self.named.make_room_for_portal(&name)?;
        let cursor = match &prepared.statement {
            Some(statement) => self.open(statement, request).await?,
            None => None,
        };
        self.named.portals.insert(name, Portal { prepared, formats, cursor });
        self.link.wire.send(BindComplete::new());
        Ok(())
    }

    async fn execute(&mut self, execute: Execute) -> Result<(), Failure> {
        let name = execute.name.unwrap_or_default();
        // A portal that fails is not put back, so that nobody reads on past the rows that it lost.
        let mut portal = self.named.portals.remove(&name).ok_or_else(|| unknown_portal(&name))?;
        let Some(statement) = &portal.prepared.statement else {
            self.link.wire.send(EmptyQueryResponse::new());
            return Ok(());
        };
        self.session.admit(statement)?;
        let Some(cursor) = &mut portal.cursor else {
            return Ok(self.control(statement)?);
        };
        let limit = usize::try_from(execute.max_rows).ok().filter(|limit| *limit > 0).unwrap_or(usize::MAX);
        self.start_clock();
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

    fn close(&mut self, target: u8, name: &str) {
        match target {
            STATEMENT => drop(self.statements.remove(name)),
            _ => drop(self.portals.remove(name)),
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
        if !name.is_empty() && self.statements.values().map(|known| known.size).sum::<usize>() > MAX_PREPARED_BYTES {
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

fn parameters(bind: &Bind) -> Result<Vec<Parameter>> {
    let formats = formats(&bind.parameter_format_codes)?;
    Format::check_count(&formats, bind.parameters.len())?;
    // A copy, or the cache could keep a whole input buffer alive.
    let values = bind.parameters.iter().map(|value| value.as_deref().map(Box::from));
    Ok(values.enumerate().map(|(index, value)| Parameter { format: Format::of(&formats, index), value }).collect())
}

fn formats(codes: &[i16]) -> Result<Vec<Format>> {
    let formats = codes.iter().map(|code| match code {
        0 => Ok(Format::Text),
        1 => Ok(Format::Binary),
        _ => Err(SqlState::PROTOCOL_VIOLATION.error(format!("unknown format code {code}"))),
    });
    formats.collect()
}
