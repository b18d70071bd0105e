//! A result, as the connection takes it row by row.

use std::rc::Rc;
use std::sync::Arc;

use bytes::Buf;
use tokio::sync::Mutex;

use crate::backend::Running;
use crate::cache::Answer;
use crate::engine::{Event, Rows};
use crate::error::{Result, SqlError};
use crate::values::{Column, Format, reformat};
use crate::variables::Assignment;

/// Dropping a cursor stops its query.
pub(crate) struct Cursor {
    pub columns: Arc<[Column]>,
    ready: Rows,
    rest: Rest,
    /// Those of the query, once it has ended. They are for the session to take.
    pub assignments: Vec<Assignment>,
}

/// A cursor that has a name, by which `FETCH` takes rows from it.
pub(crate) type Shared = Rc<Mutex<Cursor>>;

/// Where further rows come from.
enum Rest {
    Nothing,
    Query {
        running: Running,
        remember: Option<Box<dyn FnOnce(Answer)>>,
    },
    /// So many more of another cursor's. With `formats` they come as text, and are wanted in those.
    Other {
        cursor: Shared,
        left: usize,
        formats: Option<Vec<Format>>,
    },
    /// Nobody may read on past the rows that were lost.
    Failed(SqlError),
}

impl Cursor {
    pub fn over(answer: Answer) -> Self {
        Self { columns: answer.columns, ready: answer.rows, rest: Rest::Nothing, assignments: Vec::new() }
    }

    /// Waits until the query is planned. `remember` gets the answer if it is repeatable and comes in one piece.
    pub async fn follow(mut running: Running, remember: Option<impl FnOnce(Answer) + 'static>) -> Result<Self> {
        let Event::Planned { columns, repeatable } = running.next().await? else {
            unreachable!("a query is planned before it gives rows");
        };
        let remember = remember.filter(|_| repeatable).map(|remember| Box::new(remember) as Box<dyn FnOnce(Answer)>);
        Ok(Self { columns, ready: Rows::default(), rest: Rest::Query { running, remember }, assignments: Vec::new() })
    }

    /// The next `count` rows of `cursor`. If its rows are text, they can be had in other `formats`.
    pub async fn part_of(cursor: Shared, count: usize, formats: Option<Vec<Format>>) -> Self {
        let columns = cursor.lock().await.columns.clone();
        Self {
            columns,
            ready: Rows::default(),
            rest: Rest::Other { cursor, left: count, formats },
            assignments: Vec::new(),
        }
    }

    /// Some rows, but at most `limit`, or `None` at the end. Cancel-safe.
    pub async fn next(&mut self, limit: usize) -> Result<Option<Rows>> {
        while self.ready.messages.is_empty() {
            if matches!(self.rest, Rest::Nothing) {
                return Ok(None);
            }
            self.refill(limit).await.inspect_err(|error| self.rest = Rest::Failed(error.clone()))?;
        }
        Ok(Some(self.take(limit)))
    }

    async fn refill(&mut self, limit: usize) -> Result<()> {
        let is_last = match &mut self.rest {
            Rest::Nothing => true,
            Rest::Failed(error) => return Err(error.clone()),
            Rest::Query { running, remember } => {
                let Event::Rows { mut rows, last } = running.next().await? else {
                    unreachable!("a query is planned once");
                };
                self.assignments.append(&mut rows.assignments);
                self.ready = rows;
                if let Some(remember) = remember.take().filter(|_| last) {
                    remember(Answer { columns: self.columns.clone(), rows: self.ready.clone() });
                }
                last
            }
            Rest::Other { cursor, left, formats } => {
                let mut cursor = cursor.lock().await;
                let rows = Box::pin(cursor.next(limit.min(*left))).await?;
                self.assignments.append(&mut cursor.assignments);
                *left = rows.as_ref().map_or(0, |rows| *left - rows.count);
                self.ready = rows.unwrap_or_default();
                if let Some(formats) = formats {
                    self.ready.messages = reformat(&self.columns, &self.ready.messages, formats)?.into();
                }
                *left == 0
            }
        };
        if is_last {
            self.rest = Rest::Nothing;
        }
        Ok(())
    }

    fn take(&mut self, limit: usize) -> Rows {
        if limit >= self.ready.count {
            return std::mem::take(&mut self.ready);
        }
        let messages = &mut self.ready.messages;
        // A message is a type byte, and then a length that counts itself.
        let end = (0..limit).fold(0, |start, _| start + 1 + (&messages[start + 1..]).get_u32() as usize);
        self.ready.count -= limit;
        Rows { messages: messages.split_to(end), count: limit, ..Rows::default() }
    }
}
