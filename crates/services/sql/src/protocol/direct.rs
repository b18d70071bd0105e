//! The queries that the node answers without a backend: look-ups, and `weir.wait_for`.

use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;

use datafusion::arrow::array::Int64Array;
use pgwire::api::Type;
use weir_ledger::Value;

use super::connection::Connection;
use crate::cursor::Cursor;
use crate::engine::Request;
use crate::error::{Failure, Result, SqlState};
use crate::source::{Arguments, FIRST_SCHEMA, Record};
use crate::statement::{Select, Source, Wait};
use crate::values::{Class, Column};

/// What `weir.wait_for` takes.
const ARGUMENTS: [Class; 3] = [Class::Text, Class::Integer(32), Class::Integer(64)];

impl Connection {
    /// Runs a query that may be a look-up.
    pub async fn look_up(&mut self, text: &Arc<str>, select: &Select, request: Request) -> Result<Cursor, Failure> {
        let request = self.request(text, request);
        let Self { link, node, quota, session, lookups, .. } = self;
        let visitor = link.client.visitor.clone();
        // A future is copied whole each time that it is passed on, so the rare and large parts are boxed.
        let work = pin!(async {
            let view = Rc::new(session.view(&node.source, visitor).await?);
            let Some(cursor) = node.look_up(select, &request, &view, quota).await? else {
                return Box::pin(node.open(request, view, quota.clone())).await;
            };
            *lookups += 1;
            Ok(cursor)
        });
        link.wait(work).await
    }

    /// The types of its parameters, and its columns.
    pub async fn describe_look_up(
        &mut self,
        text: &Arc<str>,
        select: &Select,
        types: Vec<u32>,
    ) -> Result<(Vec<u32>, Vec<Column>), Failure> {
        let request = self.request(text, Request { types, ..Request::default() });
        let Self { link, node, quota, session, .. } = self;
        let visitor = link.client.visitor.clone();
        let work = async {
            let view = Rc::new(session.preview(&node.source, visitor).await?);
            if let Some(plan) = node.plan(select, &request, &view, &view.contents(), quota).await? {
                return Ok((plan.parameters.clone(), plan.columns.to_vec()));
            }
            node.describe(request, view, quota.clone()).await.map(|it| (it.parameters, it.columns))
        };
        link.wait(Box::pin(work)).await
    }

    /// It does not pick the epoch of a transaction, so that the first query after it reads one that has the record.
    pub async fn wait_for(&mut self, wait: &Wait, request: Request) -> Result<Cursor, Failure> {
        let (types, column) = describe_wait(wait, request.types);
        let arguments = Arguments { types: &types, parameters: &request.parameters, zone: None };
        let record = record(wait, &arguments).filter(|_| types.len() == request.parameters.len()).ok_or_else(|| {
            SqlState::INVALID_ARGUMENT.error(
                "weir.wait_for takes a topic's name as text, and a partition and an offset as integers from 0 up; none may be NULL",
            )
        })?;
        let (session, source, visitor) = (&self.session, &self.node.source, self.link.client.visitor.clone());
        let work = async {
            if !session.holds_epoch() && session.variables().epochs().of(FIRST_SCHEMA).is_none() {
                return source.wait_for(&record).await;
            }
            let snapshot = session.preview(source, visitor).await?.snapshot;
            source.covers(&snapshot, &record).await?.then(|| snapshot.epoch()).ok_or_else(|| {
                SqlState::new("55000").error(format!(
                    "this session reads epoch {}, which does not cover the record; wait before the transaction's first \
                     query, and without weir.epoch",
                    snapshot.epoch().0
                ))
            })
        };
        let epoch = self.link.wait(Box::pin(work)).await?;
        Ok(Cursor::of_value(column, Arc::new(Int64Array::from(vec![epoch.0 as i64])), &request.formats)?)
    }
}

/// The types of its parameters, of which the client has `declared` some, and its column.
pub(super) fn describe_wait(wait: &Wait, mut declared: Vec<u32>) -> (Vec<u32>, Column) {
    for (argument, class) in wait.arguments.iter().zip(ARGUMENTS) {
        let Source::Parameter(index) = argument.source else { continue };
        declared.resize(declared.len().max(index + 1), 0);
        if [0, Type::UNKNOWN.oid()].contains(&declared[index]) {
            declared[index] = argument.cast.map_or(class, |(class, _)| class).oid();
        }
    }
    (declared, Column::new(&wait.column, weir_dialect::Type::BigInt.into()))
}

fn record(wait: &Wait, arguments: &Arguments) -> Option<Record> {
    let Value::String(topic) = arguments.one(&wait.arguments[0], ARGUMENTS[0])? else { return None };
    let number = |index: usize| arguments.integer(&wait.arguments[index], ARGUMENTS[index]).filter(|it| *it >= 0);
    Some(Record { topic: String::from_utf8(topic).ok()?, partition: number(1)?, offset: number(2)? })
}
