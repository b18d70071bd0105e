//! The running of statements, whichever of the two protocols they came by.

use std::collections::{BTreeSet, HashMap};
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;

use datafusion::arrow::array::StringArray;
use pgwire::api::Type;
use pgwire::messages::copy::{CopyDone, CopyOutResponse};
use pgwire::messages::extendedquery::PortalSuspended;
use pgwire::messages::response::{CommandComplete, TransactionStatus};

use super::connection::Connection;
use super::direct::describe_wait;
use super::named::{Lifetime, Named, Portal, Prepared};
use crate::cursor::Cursor;
use crate::engine::{Description, Request};
use crate::error::{Failure, Result, SqlState};
use crate::objects::{ProcessId, Profile};
use crate::statement::{Creation, Statement};
use crate::values::{Column, Format, Parameter, texts};
use crate::variables::{Assignment, spelling};

/// `SHOW` gives under this name how many look-ups the node has answered by itself on this connection.
const LOOKUPS: &str = "weir.lookups";

impl Connection {
    /// The types of the parameters, and the columns if the statement gives rows.
    pub async fn describe(
        &mut self,
        statement: &Statement,
        types: Vec<u32>,
    ) -> Result<(Vec<u32>, Option<Vec<Column>>), Failure> {
        self.session.admit(statement)?;
        self.start_clock();
        Ok(match statement {
            Statement::Query(text, Some(select)) => {
                self.describe_look_up(text, select, types).await.map(|(types, columns)| (types, Some(columns)))?
            }
            Statement::WaitFor(wait) => {
                let (types, column) = describe_wait(wait, types);
                (types, Some(vec![column]))
            }
            Statement::Query(query, None)
            | Statement::Declare { query, .. }
            | Statement::Create(Creation { query, .. }) => {
                let Description { parameters, columns, .. } = self.describe_query(query, types).await?;
                (parameters, matches!(statement, Statement::Query(..)).then_some(columns))
            }
            Statement::Execute { name, .. } => {
                let (query, own_types) = self.prepared_query(name)?;
                (types, Some(self.describe_query(&query, own_types).await?.columns))
            }
            Statement::Fetch { name, .. } => (types, Some(self.fetch(name, 0, &[]).await?.columns.to_vec())),
            Statement::Show(name) => (types, Some(self.show(name, &[])?.columns.to_vec())),
            _ => (types, None),
        })
    }

    pub async fn describe_query(&mut self, text: &Arc<str>, types: Vec<u32>) -> Result<Description, Failure> {
        let view = self.link.wait(self.session.preview(&self.node.source, self.link.client.visitor.clone())).await?;
        let request = self.request(text, Request { types, ..Request::default() });
        self.link.wait(self.node.describe(request, view.into(), self.quota.clone())).await
    }

    /// Starts `statement` if it is one that gives rows, and then takes the parameters out of `request`.
    pub async fn open(&mut self, statement: &Statement, request: &mut Request) -> Result<Option<Cursor>, Failure> {
        // A client can put off the later statements of a message for hours, by not reading.
        self.link.check_rights().await?;
        self.session.admit(statement)?;
        self.start_clock();
        let formats = request.formats.clone();
        let mut taken = || {
            let (types, parameters) = (std::mem::take(&mut request.types), std::mem::take(&mut request.parameters));
            Request { types, parameters, ..request.clone() }
        };
        Ok(Some(match statement {
            Statement::Query(text, Some(select)) => self.look_up(text, select, taken()).await?,
            Statement::Query(text, None) => Box::pin(self.query(text, taken())).await?,
            Statement::WaitFor(wait) => Box::pin(self.wait_for(wait, taken())).await?,
            Statement::Copy { query, form } => {
                let formats = vec![form.format()];
                Box::pin(self.query(query, Request { formats, copy: Some(form.clone()), ..taken() })).await?
            }
            Statement::Execute { name, arguments } => {
                let (query, types) = self.prepared_query(name)?;
                let parameters = Box::pin(self.evaluate(name, arguments, &types)).await?;
                Box::pin(self.query(&query, Request { types, parameters, ..taken() })).await?
            }
            Statement::Fetch { name, count } => self.fetch(name, *count, &formats).await?,
            Statement::Show(name) => self.show(name, &formats)?,
            _ => return Ok(None),
        }))
    }

    /// Adds the text, and all that the session decides.
    pub fn request(&self, text: &Arc<str>, request: Request) -> Request {
        let (client, session) = (&self.link.client, &self.session);
        let (variables, objects) = (session.variables().clone(), session.objects().clone());
        let profile = Profile { user: client.user.clone(), variables, objects, process: ProcessId(client.id) };
        Request { text: text.clone(), profile, ..request }
    }

    pub async fn query(&mut self, text: &Arc<str>, request: Request) -> Result<Cursor, Failure> {
        let view = self.link.wait(self.session.view(&self.node.source, self.link.client.visitor.clone())).await?;
        let request = self.request(text, request);
        self.link.wait(self.node.open(request, view.into(), self.quota.clone())).await
    }

    fn prepared_query(&self, name: &str) -> Result<(Arc<str>, Vec<u32>)> {
        match &*self.named.statement(name)? {
            Prepared { statement: Some(Statement::Query(text, _)), types, .. } => Ok((text.clone(), types.clone())),
            _ => Err(SqlState::NOT_SUPPORTED.error("EXECUTE can only run a query")),
        }
    }

    /// The values of the expressions that `EXECUTE` gives to the statement `name`.
    async fn evaluate(&mut self, name: &str, arguments: &[String], types: &[u32]) -> Result<Vec<Parameter>, Failure> {
        if types.is_empty() {
            return Ok(Vec::new());
        } else if arguments.len() != types.len() {
            let message = format!("wrong number of parameters for prepared statement \"{name}\"");
            return Err(SqlState::SYNTAX.error(message).into());
        }
        let casts = arguments.iter().zip(types).map(|(argument, kind)| {
            format!("CAST({argument} AS pg_catalog.\"{}\")", Type::from_oid(*kind).unwrap_or(Type::TEXT).name())
        });
        let query = format!("SELECT {}", casts.collect::<Vec<_>>().join(", "));
        let mut cursor = self.query(&query.into(), Request::default()).await?;
        let row = self.link.wait(cursor.next(1)).await?.unwrap_or_default();
        let parameter = |value: Option<&[u8]>| Parameter { format: Format::Text, value: value.map(Box::from) };
        Ok(texts(&row.messages).concat().into_iter().map(parameter).collect())
    }

    async fn fetch(&self, name: &str, count: usize, formats: &[Format]) -> Result<Cursor> {
        let Portal { cursor: Some(cursor), request, prepared, .. } = self.named.portal(name)? else {
            return Err(SqlState::UNKNOWN_PORTAL.error(format!("portal \"{name}\" gives no rows")));
        };
        let is_text = |formats: &[Format]| !formats.contains(&Format::Binary);
        let other = match is_text(&request.formats) {
            _ if !matches!(prepared.statement, Some(Statement::Query(..))) => {
                return Err(SqlState::NOT_SUPPORTED.error("FETCH can only read the rows of a query"));
            }
            true => (!is_text(formats)).then(|| formats.to_vec()),
            false if count == 0 || formats == request.formats => None,
            false => return Err(SqlState::NOT_SUPPORTED.error("a binary cursor cannot be read as text")),
        };
        let part = Cursor::part_of(cursor.clone(), count, other).await;
        Format::check_count(formats, part.columns.len()).map(|()| part)
    }

    pub fn show(&self, name: &str, formats: &[Format]) -> Result<Cursor> {
        let value = match name {
            LOOKUPS => &self.lookups.to_string(),
            _ => self.session.variables().get(name)?,
        };
        let column = Column::new(spelling(name), weir_dialect::Type::Text.into());
        Cursor::of_value(column, Arc::new(StringArray::from(vec![value])), formats)
    }

    /// Sends up to `limit` rows, and then says whether there may be more. `COPY` sends all.
    pub async fn send_rows(
        &mut self,
        statement: &Statement,
        cursor: &mut Cursor,
        mut limit: usize,
    ) -> Result<(), Failure> {
        if let Statement::Copy { form, .. } = statement {
            let (format, width) = (form.format(), cursor.columns.len());
            self.link.wire.send(CopyOutResponse::new(format as i8, width as i16, vec![format as i16; width]));
            limit = usize::MAX;
        }
        let mut sent = 0;
        while sent < limit {
            let rows = self.link.wait(pin!(cursor.next(limit - sent))).await?;
            for Assignment { name, value, local } in cursor.assignments.drain(..) {
                self.session.set(&name, Some(&value), local)?;
            }
            let Some(rows) = rows else {
                let tag = match statement {
                    Statement::Show(_) => "SHOW".into(),
                    Statement::Fetch { .. } => format!("FETCH {sent}"),
                    Statement::Copy { .. } => {
                        self.link.wire.send(CopyDone::new());
                        format!("COPY {sent}")
                    }
                    _ => format!("SELECT {sent}"),
                };
                self.link.wire.send(CommandComplete::new(tag));
                cursor.confirm();
                return Ok(());
            };
            self.link.send_encoded(&rows.messages).await?;
            sent += rows.count;
        }
        self.link.wire.send(PortalSuspended::new());
        cursor.confirm();
        Ok(())
    }

    /// Runs a statement that gives no rows.
    pub async fn control(&mut self, statement: &Statement, request: Request) -> Result<(), Failure> {
        let tag = match statement {
            Statement::Prepare { name, types, query } => {
                self.prepare(name, types, query).await.map(|()| "PREPARE")?.into()
            }
            Statement::Declare { name, binary, held, query } => {
                let formats = Vec::from_iter(binary.then_some(Format::Binary));
                self.declare(name, *held, query, Request { formats, ..request }).await?;
                "DECLARE CURSOR".into()
            }
            Statement::Move { name, count } => {
                let formats = self.named.portal(name)?.request.formats.clone();
                let (mut cursor, mut moved) = (self.fetch(name, *count, &formats).await?, 0);
                while let Some(rows) = self.link.wait(cursor.next(usize::MAX)).await? {
                    moved += rows.count;
                }
                cursor.confirm();
                format!("MOVE {moved}")
            }
            Statement::Lock(tables) => {
                self.require_block("LOCK TABLE")?;
                self.describe_query(tables, Vec::new()).await?;
                "LOCK TABLE".into()
            }
            Statement::Create(creation) => self.create(creation, request).await?,
            Statement::Drop { names, is_view, if_exists } => {
                for name in names {
                    self.drop_temporary(name, *is_view, *if_exists).await?;
                }
                if *is_view { "DROP VIEW" } else { "DROP TABLE" }.into()
            }
            _ => self.change_session(statement)?.into(),
        };
        self.link.wire.send(CommandComplete::new(tag));
        Ok(())
    }

    async fn prepare(&mut self, name: &str, types: &[String], query: &Arc<str>) -> Result<(), Failure> {
        let mut declared = Vec::new();
        if !types.is_empty() {
            let nulls: Vec<_> = types.iter().map(|kind| format!("CAST(NULL AS {kind})")).collect();
            let nulls = self.describe_query(&format!("SELECT {}", nulls.join(", ")).into(), Vec::new()).await?;
            declared.extend(nulls.columns.iter().map(|column| column.kind.oid()));
        }
        let types = self.describe_query(query, declared).await?.parameters;
        let prepared = Prepared {
            statement: Some(Statement::Query(query.clone(), None)),
            types,
            text_bytes: query.len(),
            shape: None,
        };
        Ok(self.named.add_statement(name.into(), prepared, &self.quota)?)
    }

    async fn declare(&mut self, name: &str, held: bool, query: &Arc<str>, request: Request) -> Result<(), Failure> {
        if !held {
            self.require_block("DECLARE CURSOR")?;
        }
        let prepared = Prepared {
            statement: Some(Statement::Query(query.clone(), None)),
            types: Vec::new(),
            text_bytes: 0,
            shape: None,
        };
        let lifetime = if held { Lifetime::HeldIfCommitted } else { Lifetime::Transaction };
        self.open_portal(name.into(), Rc::new(prepared), request, lifetime).await?;
        let cursor = self.named.portal(name)?.cursor.clone().expect("a query gives rows");
        let kinds = BTreeSet::from_iter(cursor.lock().await.columns.iter().filter_map(Column::named_by));
        for (kind, table) in kinds {
            let numbers = self.numbers_of_names(kind, table).await?;
            cursor.lock().await.numbers.insert(kind, numbers);
        }
        Ok(())
    }

    /// The number of each row of the catalog's `table`, by the name that the type `kind` now gives it.
    async fn numbers_of_names(&mut self, kind: &str, table: &str) -> Result<HashMap<String, String>, Failure> {
        let query = format!("SELECT oid::{kind}, oid FROM pg_catalog.{table}");
        let mut cursor = self.query(&query.into(), Request::default()).await?;
        let mut numbers = HashMap::from([("-".into(), "0".into())]);
        while let Some(rows) = self.link.wait(cursor.next(usize::MAX)).await? {
            let text = |value: Option<&[u8]>| String::from_utf8_lossy(value.unwrap_or_default()).into_owned();
            numbers.extend(texts(&rows.messages).into_iter().map(|row| (text(row[0]), text(row[1]))));
        }
        Ok(numbers)
    }

    pub async fn open_portal(
        &mut self,
        name: String,
        prepared: Rc<Prepared>,
        mut request: Request,
        lifetime: Lifetime,
    ) -> Result<(), Failure> {
        self.named.make_room_for_portal(&name)?;
        let cursor = match &prepared.statement {
            Some(statement) => match self.open(statement, &mut request).await {
                // The client has counted its formats by the columns that it was told of, and may know how to prepare again.
                Err(Failure::Statement(error)) if error.state == SqlState::PROTOCOL_VIOLATION => {
                    if let Ok((_, Some(columns))) = Box::pin(self.describe(statement, prepared.types.clone())).await {
                        prepared.check_shape(&columns)?;
                    }
                    return Err(error.into());
                }
                outcome => outcome?,
            },
            None => None,
        };
        let columns = cursor.as_ref().map_or(&[][..], |cursor| &cursor.columns);
        prepared.check_shape(columns)?;
        let _size = Portal::reserve(&self.quota, &name, &prepared, &request, columns.len())?;
        let (cursor, opened) = (cursor.map(|cursor| Rc::new(cursor.into())), self.session.mark());
        self.named.put_portal(name, Portal { prepared, request, cursor, opened, lifetime, has_run: false, _size });
        Ok(())
    }

    fn require_block(&self, what: &str) -> Result<()> {
        if self.session.status() == TransactionStatus::Idle && !self.has_several_statements {
            return Err(SqlState::NO_TRANSACTION.error(format!("{what} can only be used in transaction blocks")));
        }
        Ok(())
    }

    fn change_session(&mut self, statement: &Statement) -> Result<&'static str> {
        let session = &mut self.session;
        Ok(match statement {
            Statement::Begin => {
                session.begin();
                "BEGIN"
            }
            Statement::Commit | Statement::Rollback => {
                let is_committed = session.end(*statement == Statement::Commit);
                self.named.end_transaction(is_committed);
                if is_committed { "COMMIT" } else { "ROLLBACK" }
            }
            Statement::Savepoint(name) => session.savepoint(name, &self.quota).map(|()| "SAVEPOINT")?,
            Statement::Release(name) => session.release(name).map(|()| "RELEASE")?,
            Statement::RollbackTo(name) => {
                self.named.close_portals_since(session.rollback_to(name)?);
                "ROLLBACK"
            }
            Statement::Set { name, value, local } => session.set(name, value.as_deref(), *local).map(|()| "SET")?,
            Statement::Inert(tag) => tag,
            Statement::DiscardTemporary => {
                session.objects_mut().temporaries.clear();
                "DISCARD TEMP"
            }
            Statement::Reset(Some(name)) => session.set(name, None, false).map(|()| "RESET")?,
            Statement::Reset(None) => session.reset_all().map(|()| "RESET")?,
            Statement::Deallocate(name) => self.named.deallocate(name.as_deref())?,
            Statement::Close(name) => self.named.close_cursor(name.as_deref())?,
            Statement::Listen(channel) => session.objects_mut().listen(channel).map(|()| "LISTEN")?,
            Statement::Unlisten(channel) => {
                session.objects_mut().channels.retain(|known| channel.as_ref().is_some_and(|it| it != known));
                "UNLISTEN"
            }
            Statement::DiscardAll => {
                session.discard_all()?;
                self.named = Named::default();
                "DISCARD ALL"
            }
            _ => unreachable!("{statement:?} gives rows, or has been run"),
        })
    }
}
