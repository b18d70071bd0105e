//! The page's SQL box. Statements go to a ledger node, which changes nothing for anybody.

use std::pin::pin;
use std::time::Duration;

use anyhow::anyhow;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::{Extension, Json};
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use tokio_postgres::{Client, SimpleQueryMessage};

use super::ledger::connect_to_ledger;
use crate::guard::{Turn, User, claim};
use crate::{Body, Bridge, Reply, Routes};

const MOST_ROWS: usize = 1000;
const MOST_BYTES: usize = 1 << 20;
const LONGEST_QUERY: Duration = Duration::from_secs(15);

pub(super) fn routes(routes: Routes) -> Routes {
    routes.query_as_user("/api/sql", run)
}

#[derive(Deserialize)]
struct Question {
    sql: String,
}

/// The result of the last statement that has one.
#[derive(Default, Serialize)]
struct Answer {
    columns: Vec<String>,
    /// As the ledger's text, since JSON's readers round large numbers.
    rows: Vec<Vec<Option<String>>>,
    is_cut_short: bool,
}

async fn run(
    State(bridge): State<Bridge>,
    Extension(user): Extension<User>,
    headers: HeaderMap,
    Body(question): Body<Question>,
) -> Reply<Answer> {
    // The ledger judges a user's rights, so the query runs under that login. Only the trusted have none.
    let login = claim(&headers).filter(|(name, _)| *name == user.0);
    let _turn = Turn::take(user)?;
    let client = connect_to_ledger(&bridge, login).await?;
    // The ledger's own limit frees the ledger, but a statement can change it. So there is one here too.
    let answer = timeout(LONGEST_QUERY + Duration::from_secs(1), query(&client, &question.sql)).await;
    let answer = answer.map_err(|_| anyhow!("the query took more than {LONGEST_QUERY:?}: use psql for it"))?;
    Ok(Json(answer.map_err(explain)?))
}

async fn query(client: &Client, sql: &str) -> Result<Answer, tokio_postgres::Error> {
    client.batch_execute(&format!("SET statement_timeout = {}", LONGEST_QUERY.as_millis())).await?;
    let mut messages = pin!(client.simple_query_raw(sql).await?);
    let (mut answer, mut bytes) = (Answer::default(), 0);
    while let Some(message) = messages.try_next().await? {
        match message {
            SimpleQueryMessage::RowDescription(columns) => {
                let columns = columns.iter().map(|column| column.name().to_owned()).collect();
                (answer, bytes) = (Answer { columns, ..Answer::default() }, 0);
            }
            SimpleQueryMessage::Row(row) => {
                let cells = || (0..row.len()).map(|column| row.try_get(column).ok().flatten());
                bytes += cells().map(|cell| size_of::<String>() + cell.map_or(0, str::len)).sum::<usize>();
                if answer.rows.len() == MOST_ROWS || bytes > MOST_BYTES {
                    return Ok(Answer { is_cut_short: true, ..answer });
                }
                answer.rows.push(cells().map(|cell| cell.map(str::to_owned)).collect());
            }
            _ => {}
        }
    }
    Ok(answer)
}

/// The first cells of all rows that the statements in `sql` give, as text.
pub(super) async fn rows_of<const CELLS: usize>(
    client: &Client,
    sql: &str,
) -> anyhow::Result<Vec<[Option<String>; CELLS]>> {
    let cells = |message| {
        let SimpleQueryMessage::Row(row) = message else { return None };
        Some(std::array::from_fn(|column| row.try_get(column).ok().flatten().map(str::to_owned)))
    };
    Ok(client.simple_query(sql).await.map_err(explain)?.into_iter().filter_map(cells).collect())
}

fn explain(error: tokio_postgres::Error) -> anyhow::Error {
    match error.as_db_error() {
        Some(refusal) => anyhow!("{}", refusal.message()),
        None => anyhow::Error::from(error).context("the connection to the ledger failed"),
    }
}
