//! Reads the tables again and again beside the job, to find values that were edited in place or in the server's files.

use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;

use crate::names::quote;
use crate::session::{Server, Session};

const SHORTEST_REST: Duration = Duration::from_secs(10);
/// So it takes a twentieth of one of the server's processors, however large the tables are.
const REST_PER_WORK: u32 = 19;

/// A table that differs from its count is only marked as unchecked. The next epoch counts it again, and is refused.
pub(crate) async fn scrub(server: Rc<Server>) -> Infallible {
    let mut rest = SHORTEST_REST;
    loop {
        server.host.sleep(rest).await;
        let began = server.host.now();
        if let Err(error) = server.call("weir:scrub", count_all).await {
            tracing::warn!("cannot check the tables for edits just now: {error:#}");
        }
        rest = ((server.host.now() - began) * REST_PER_WORK).max(SHORTEST_REST);
    }
}

/// One table at a time, since a statement keeps its locks and holds back vacuum.
async fn count_all(session: &Session) -> Result<()> {
    for row in session.run("TABLE counted").await? {
        let name = quote(&row[0]);
        let differs = format!(
            "SELECT FROM counts, count_published({name}) AS present
             WHERE relation = {name} AND (counts.total, counts.digest) <> (present.total, present.digest)"
        );
        if !session.run(&differs).await?.is_empty() {
            session.run(&format!("UPDATE counts SET place = NULL WHERE relation = {name}")).await?;
        }
    }
    Ok(())
}
