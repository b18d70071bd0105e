//! The extended protocol: prepared statements, and portals that run them with parameters.
//!
//! As in PostgreSQL, a query picks its epoch when it is bound.

use std::rc::Rc;

use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::{BindComplete, CloseComplete, ParseComplete};
use pgwire::messages::response::EmptyQueryResponse;

use super::connection::Connection;
use super::message::{Bind, Incoming, Parse, Target};
use super::named::{Lifetime, Prepared, shape_of};
use crate::engine::Request;
use crate::error::{Failure, Result, SqlState};
use crate::statement::Statement;
use crate::values::{Format, Parameter};

impl Connection {
    pub async fn extended(&mut self, message: Incoming) -> Result<(), Failure> {
        match message {
            Incoming::Parse(parse) => self.parse(parse).await?,
            Incoming::Bind(bind) => self.bind(bind).await?,
            Incoming::Execute { portal, max_rows } => self.execute(portal, max_rows).await?,
            Incoming::Describe(Target::Statement, name) => self.describe_statement(&name).await?,
            Incoming::Describe(Target::Portal, name) => self.describe_portal(&name).await?,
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
            self.named.close(Target::Statement, "");
        }
        let text_bytes = text.len();
        let mut statements = self.split(text).await?;
        if statements.len() > 1 {
            return Err(SqlState::SYNTAX.error("cannot insert multiple commands into a prepared statement").into());
        }
        let (statement, mut columns) = (statements.pop(), None);
        // The unnamed statement is about to be bound, which finds the same errors without planning twice.
        if let Some(statement) =
            statement.as_ref().filter(|it| !name.is_empty() && !matches!(it, Statement::Fetch { .. }))
        {
            (types, columns) = Box::pin(self.describe(statement, types)).await?;
        }
        let shape = columns.as_deref().map(shape_of);
        let text_bytes = text_bytes + statement.as_ref().map_or(0, Statement::list_bytes);
        self.named.add_statement(name, Prepared { statement, types, text_bytes, shape }, &self.quota)?;
        self.link.wire.send(ParseComplete::new());
        Ok(())
    }

    async fn describe_statement(&mut self, name: &str) -> Result<(), Failure> {
        let prepared = self.named.statement(name)?;
        let (types, columns) = match &prepared.statement {
            Some(statement) => Box::pin(self.describe(statement, prepared.types.clone())).await?,
            None => (prepared.types.clone(), None),
        };
        prepared.check_shape(columns.as_deref().unwrap_or_default())?;
        if let Some(columns) = columns.as_ref().filter(|_| prepared.shape.is_none()) {
            // The client will now send and read values by these types.
            let (statement, types, shape) = (prepared.statement.clone(), types.clone(), Some(shape_of(columns)));
            self.named.close(Target::Statement, name);
            self.named.add_statement(name.into(), Prepared { statement, types, shape, ..*prepared }, &self.quota)?;
        }
        self.link.wire.send(ParameterDescription::new(types));
        match columns {
            Some(columns) => self.link.wire.send_columns(&columns, &[]),
            None => self.link.wire.send(NoData::new()),
        }
        Ok(())
    }

    async fn describe_portal(&mut self, name: &str) -> Result<()> {
        let portal = self.named.portal(name)?;
        match portal.cursor.as_ref().filter(|_| !matches!(portal.prepared.statement, Some(Statement::Copy { .. }))) {
            Some(cursor) => self.link.wire.send_columns(&cursor.lock().await.columns, &portal.request.formats),
            None => self.link.wire.send(NoData::new()),
        }
        Ok(())
    }

    async fn bind(&mut self, bind: Bind) -> Result<(), Failure> {
        let prepared = self.named.statement(&bind.statement)?;
        let (types, parameters) = (prepared.types.clone(), parameters(&bind.parameter_formats, bind.parameters)?);
        let request = Request { types, parameters, formats: formats(&bind.result_formats)?, ..Request::default() };
        self.open_portal(bind.portal, prepared, request, Lifetime::Transaction).await?;
        self.link.wire.send(BindComplete::new());
        Ok(())
    }

    async fn execute(&mut self, name: String, max_rows: i32) -> Result<(), Failure> {
        self.start_clock();
        // A portal that fails is not put back, so that nobody reads on past the rows that it lost.
        let mut portal = self.named.take_portal(&name)?;
        let Some(statement) = &portal.prepared.statement else {
            self.link.wire.send(EmptyQueryResponse::new());
            return Ok(());
        };
        self.session.admit(statement)?;
        // As in PostgreSQL, `SHOW` gives the value that holds when it runs, and not when it was bound.
        if let (Statement::Show(setting), false) = (statement, portal.has_run) {
            portal.cursor = Some(Rc::new(self.show(setting, &portal.request.formats)?.into()));
        }
        portal.has_run = true;
        let Some(cursor) = portal.cursor.clone() else {
            return Box::pin(self.control(statement, portal.request)).await;
        };
        let limit = usize::try_from(max_rows).ok().filter(|limit| *limit > 0).unwrap_or(usize::MAX);
        self.send_rows(statement, &mut *cursor.lock().await, limit).await?;
        if !matches!(statement, Statement::Copy { .. }) {
            self.named.put_portal(name, portal);
        }
        Ok(())
    }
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
