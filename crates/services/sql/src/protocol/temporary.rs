//! Makes and drops temporary tables and views, which only their session sees.

use weir_dialect::{Declared, quote_identifier};

use super::connection::Connection;
use crate::engine::{Description, Request};
use crate::error::{Failure, Result, SqlState, read_only};
use crate::objects::{COLUMN_BYTES, Definition, MAX_TEMPORARY_BYTES, Temporary, too_large};
use crate::quota::charged;
use crate::statement::{Creation, IfPresent};
use crate::values::Column;

impl Connection {
    /// Returns the command's tag.
    pub async fn create(&mut self, creation: &Creation, request: Request) -> Result<String, Failure> {
        let Creation { name, is_view, query, if_present, .. } = creation;
        let present = self.session.objects().temporary(name).map(|it| matches!(it.definition, Definition::View { .. }));
        match (present, if_present) {
            (None, _) | (Some(true), IfPresent::Replace) => {}
            (Some(_), IfPresent::Skip) => return Ok("CREATE TABLE AS".into()),
            (Some(_), _) => {
                return Err(SqlState::new("42P07").error(format!("relation \"{name}\" already exists")).into());
            }
        }
        let (columns, definition, tag) = if *is_view {
            let Description { parameters, columns, reads, shapes } = self.describe_query(query, Vec::new()).await?;
            if !parameters.is_empty() {
                return Err(SqlState::UNKNOWN_PARAMETER.error("a view cannot have parameters").into());
            }
            let reservation = self.quota.reserve(query.len() + columns.len() * COLUMN_BYTES)?;
            let (query, meaning) =
                (charged(query.as_bytes().to_vec().into(), reservation), self.session.variables().meaning());
            (columns, Definition::View { query, reads, shapes, meaning }, "CREATE VIEW".into())
        } else {
            let mut cursor = self.query(query, Request { formats: Vec::new(), ..request }).await?;
            if cursor
                .columns
                .iter()
                .any(|it| matches!(it.type_name().declared, Some(Declared::Reg(_) | Declared::Vector)))
            {
                return Err(SqlState::NOT_SUPPORTED
                    .error("cast the catalog's types to text in a temporary table")
                    .into());
            }
            let (mut messages, mut count) = (Vec::new(), 0);
            while let Some(rows) = self.link.wait(cursor.next(usize::MAX)).await? {
                messages.extend_from_slice(&rows.messages);
                count += rows.count;
                if messages.len() > MAX_TEMPORARY_BYTES {
                    return Err(too_large().into());
                }
            }
            let reservation = self.quota.reserve(messages.len() + cursor.columns.len() * COLUMN_BYTES)?;
            (
                cursor.columns.to_vec(),
                Definition::Table(charged(messages.into(), reservation)),
                format!("SELECT {count}"),
            )
        };
        let temporary = Temporary { name: name.clone(), columns: renamed(columns, &creation.columns)?, definition };
        let objects = self.session.objects_mut();
        if present.is_some() {
            objects.remove(name)?;
        }
        Ok(objects.add(temporary).map(|()| tag)?)
    }

    pub async fn drop_temporary(&mut self, name: &str, is_view: bool, if_exists: bool) -> Result<(), Failure> {
        match self.session.objects().temporary(name) {
            Some(found) if matches!(found.definition, Definition::View { .. }) != is_view => {
                Err(SqlState::new("42809")
                    .error(format!("\"{name}\" is not a {}", if is_view { "view" } else { "table" }))
                    .into())
            }
            Some(_) => Ok(self.session.objects_mut().remove(name)?),
            None => match self.describe_query(&format!("TABLE {}", quote_identifier(name)).into(), Vec::new()).await {
                Err(Failure::Statement(error)) if if_exists && error.state == SqlState::UNKNOWN_TABLE => Ok(()),
                outcome => outcome.and(Err(read_only().into())),
            },
        }
    }
}

fn renamed(mut columns: Vec<Column>, names: &[String]) -> Result<Vec<Column>> {
    if names.len() > columns.len() {
        return Err(SqlState::SYNTAX.error("too many column names were specified"));
    }
    columns.iter_mut().zip(names).for_each(|(column, name)| column.name.clone_from(name));
    match columns.iter().enumerate().find(|(at, column)| columns[..*at].iter().any(|it| it.name == column.name)) {
        Some((_, column)) => {
            Err(SqlState::new("42701").error(format!("column \"{}\" specified more than once", column.name)))
        }
        None => Ok(columns),
    }
}
