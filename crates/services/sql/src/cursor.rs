//! A result, as the connection takes it row by row.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Buf;
use datafusion::arrow::array::{ArrayRef, RecordBatch};
use tokio::sync::Mutex;

use crate::backend::Running;
use crate::cache::Answer;
use crate::engine::{Event, Rows};
use crate::error::{Result, SqlError, SqlState};
use crate::values::{Column, Format, Numbers, RowEncoder, reformat};
use crate::variables::Assignment;

/// Dropping a cursor stops its query.
pub(crate) struct Cursor {
    pub columns: Arc<[Column]>,
    /// What the names in its rows stand for, in case a `FETCH` wants them in binary.
    pub numbers: Numbers,
    ready: Rows,
    rest: Rest,
    /// Those of the query, once it has ended. They are for the session to take.
    pub assignments: Vec<Assignment>,
    /// Whether a `FETCH` or `MOVE` has taken rows from this, and has not succeeded. A client drops the rows of a
    /// statement that fails, so no other may then read on.
    is_in_doubt: Rc<Cell<bool>>,
    /// That flag of the cursor which this has taken rows from, until they are [confirmed](Cursor::confirm).
    doubt: Option<Rc<Cell<bool>>>,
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
    fn new(columns: Arc<[Column]>, ready: Rows, rest: Rest) -> Self {
        Self {
            columns,
            numbers: Numbers::new(),
            ready,
            rest,
            assignments: Vec::new(),
            is_in_doubt: Rc::default(),
            doubt: None,
        }
    }

    pub fn over(answer: Answer) -> Self {
        Self::new(answer.columns, answer.rows, Rest::Nothing)
    }

    /// One row with the only value of `array`.
    pub fn of_value(column: Column, array: ArrayRef, formats: &[Format]) -> Result<Self> {
        let (batch, columns) = (RecordBatch::try_from_iter([(&column.name, array)])?, [column]);
        let mut message = Vec::new();
        RowEncoder::new(&batch, &columns, formats, None)?.put(&mut message, 0);
        let rows = Rows { messages: message.into(), count: 1, ..Rows::default() };
        Ok(Self::over(Answer { columns: columns.into(), rows }))
    }

    /// Waits until the query is planned. `remember` gets the answer if it is repeatable and comes in one piece.
    pub async fn follow(mut running: Running, remember: Option<impl FnOnce(Answer) + 'static>) -> Result<Self> {
        let Event::Planned { columns, repeatable } = running.next().await? else {
            unreachable!("a query is planned before it gives rows");
        };
        let remember = remember.filter(|_| repeatable).map(|remember| Box::new(remember) as Box<dyn FnOnce(Answer)>);
        Ok(Self::new(columns, Rows::default(), Rest::Query { running, remember }))
    }

    /// The next `count` rows of `cursor`. If its rows are text, they can be had in other `formats`.
    pub async fn part_of(cursor: Shared, count: usize, formats: Option<Vec<Format>>) -> Self {
        let columns = cursor.lock().await.columns.clone();
        Self::new(columns, Rows::default(), Rest::Other { cursor, left: count, formats })
    }

    /// Some rows, but at most `limit`, or `None` at the end. Cancel-safe.
    pub async fn next(&mut self, limit: usize) -> Result<Option<Rows>> {
        self.check_is_whole()?;
        self.advance(limit).await
    }

    /// Notes that the statement has succeeded, so the client has all rows that were taken.
    pub fn confirm(&mut self) {
        self.doubt.take().inspect(|doubt| doubt.set(false));
    }

    fn check_is_whole(&self) -> Result<()> {
        let message =
            "the cursor cannot be run, since a statement that failed has taken rows from it; declare it again";
        if self.is_in_doubt.get() { Err(SqlState::new("55000").error(message)) } else { Ok(()) }
    }

    async fn advance(&mut self, limit: usize) -> Result<Option<Rows>> {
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
                if let Some(remember) = remember.take().filter(|_| last && running.was_repeatable()) {
                    remember(Answer { columns: self.columns.clone(), rows: self.ready.clone() });
                }
                last
            }
            Rest::Other { cursor, left, formats } => {
                let mut cursor = cursor.lock().await;
                if self.doubt.is_none() {
                    cursor.check_is_whole()?;
                }
                let rows = Box::pin(cursor.advance(limit.min(*left))).await?;
                self.doubt.insert(cursor.is_in_doubt.clone()).set(true);
                self.assignments.append(&mut cursor.assignments);
                *left = rows.as_ref().map_or(0, |rows| *left - rows.count);
                self.ready = rows.unwrap_or_default();
                if let Some(formats) = formats {
                    self.ready.messages =
                        reformat(&self.columns, &self.ready.messages, formats, &cursor.numbers)?.into();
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
