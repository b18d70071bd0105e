//! A result, as the connection takes it row by row.

use std::sync::Arc;

use bytes::Buf;

use crate::backend::Running;
use crate::cache::Answer;
use crate::engine::{Event, Rows};
use crate::error::Result;
use crate::values::Column;

/// Dropping a cursor stops its query.
pub(crate) struct Cursor {
    pub columns: Arc<[Column]>,
    ready: Rows,
    /// `None` once the query has said that it is complete.
    rest: Option<Rest>,
}

struct Rest {
    running: Running,
    remember: Option<Box<dyn FnOnce(Answer)>>,
}

impl Cursor {
    pub fn over(answer: Answer) -> Self {
        Self { columns: answer.columns, ready: answer.rows, rest: None }
    }

    /// Waits until the query is planned. `remember` gets the answer if it is repeatable and comes in one piece.
    pub async fn follow(mut running: Running, remember: Option<impl FnOnce(Answer) + 'static>) -> Result<Self> {
        let Event::Planned { columns, repeatable } = running.next().await? else {
            unreachable!("a query is planned before it gives rows");
        };
        let remember = remember.filter(|_| repeatable).map(|remember| Box::new(remember) as Box<dyn FnOnce(Answer)>);
        Ok(Self { columns, ready: Rows::default(), rest: Some(Rest { running, remember }) })
    }

    /// Some rows, but at most `limit`, or `None` at the end. Cancel-safe.
    pub async fn next(&mut self, limit: usize) -> Result<Option<Rows>> {
        while self.ready.count == 0 {
            let Some(rest) = &mut self.rest else { return Ok(None) };
            let Event::Rows { rows, last } = rest.running.next().await? else {
                unreachable!("a query is planned once");
            };
            self.ready = rows;
            if let Some(remember) = rest.remember.take().filter(|_| last) {
                remember(Answer { columns: self.columns.clone(), rows: self.ready.clone() });
            }
            self.rest.take_if(|_| last);
        }
        Ok(Some(self.take(limit)))
    }

    fn take(&mut self, limit: usize) -> Rows {
        if limit >= self.ready.count {
            return std::mem::take(&mut self.ready);
        }
        let messages = &mut self.ready.messages;
        // A message is a type byte, and then a length that counts itself.
        let end = (0..limit).fold(0, |start, _| start + 1 + (&messages[start + 1..]).get_u32() as usize);
        self.ready.count -= limit;
        Rows { messages: messages.split_to(end), count: limit }
    }
}
