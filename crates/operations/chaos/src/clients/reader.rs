//! Keeps reading from one of the ledger's nodes, whatever happens to it.

use std::time::Duration;

use anyhow::Result;
use weir_clients::{Ledger, Row, Target};

use super::Post;
use crate::history::{Event, Read, Recorder, Sight, Totals};

const PAUSE: Duration = Duration::from_millis(100);
const LIMIT: Duration = Duration::from_secs(10);
/// Reading every table costs far more than asking for the newest epoch.
const POLLS_PER_TOTALS: usize = 25;

const NEWEST: &str = "SELECT max(epoch) FROM epochs";
const TOTALS: &str = "
    SELECT newest.epoch, newest.epochs, epochs.committed_at, covered.readings,
           billed.readings + held.readings + rejected.readings, billed.charge
    FROM (SELECT max(epoch) AS epoch, count(*) AS epochs FROM epochs) AS newest
    JOIN epochs ON epochs.epoch = newest.epoch,
    (SELECT coalesce(sum(next_offset), 0) AS readings FROM epoch_offsets
        WHERE topic = 'readings' AND epoch = (SELECT max(epoch) FROM epoch_offsets)) AS covered,
    (SELECT coalesce(sum(readings), 0) AS readings, sum(charge) AS charge FROM bills) AS billed,
    (SELECT coalesce(sum(readings), 0) AS readings FROM held) AS held,
    (SELECT count(*) AS readings FROM rejects WHERE topic = 'readings') AS rejected";

pub(super) async fn read(post: &Post, node: usize) -> Result<()> {
    // With no patience and one node, each statement is tried exactly once.
    let address = &post.target.ledger[node];
    let target = Target {
        kafka: Vec::new(),
        ledger: vec![address.clone()],
        patience: Duration::ZERO,
        access: post.target.access.clone(),
    };
    let mut ledger = Ledger::new(&target, 0);
    post.until_dismissed(async {
        for turn in node * POLLS_PER_TOTALS / post.target.ledger.len().. {
            let began = post.recorder.now();
            let answer = if turn % POLLS_PER_TOTALS == 0 {
                look(&mut ledger, TOTALS, totals).await
            } else {
                look(&mut ledger, NEWEST, newest).await
            };
            if answer.is_err() {
                ledger = Ledger::new(&target, 0);
            }
            let answer = answer.map_err(|error| error.root_cause().to_string());
            post.recorder.add(Event::Read(Read {
                node: address.to_string(),
                began,
                ended: post.recorder.now(),
                answer,
            }));
            post.host.sleep(PAUSE).await;
        }
        Ok(())
    })
    .await
}

/// Reads every table, from any node that answers.
pub(super) async fn read_once(target: &Target, recorder: &Recorder) -> Result<()> {
    let began = recorder.now();
    let answer = Ok(look(&mut Ledger::new(target, 0), TOTALS, totals).await?);
    recorder.add(Event::Read(Read { node: "any".to_owned(), began, ended: recorder.now(), answer }));
    Ok(())
}

async fn look(ledger: &mut Ledger, sql: &str, read: fn(&Row) -> Result<Sight>) -> Result<Sight> {
    // An epoch was committed before the first read, so no row at all is a ledger that has gone back to epoch 0.
    Ok(ledger.query_within(LIMIT, sql, read).await?.pop().unwrap_or(Sight { epoch: 0, totals: None }))
}

fn newest(row: &Row) -> Result<Sight> {
    Ok(Sight { epoch: row.optional(0)?.unwrap_or(0), totals: None })
}

fn totals(row: &Row) -> Result<Sight> {
    let totals = Totals {
        epochs: row.get(1)?,
        committed_at: row.get(2)?,
        covered: row.get(3)?,
        accounted: row.get(4)?,
        charge: row.optional(5)?.unwrap_or_else(|| "0".to_owned()),
    };
    Ok(Sight { epoch: row.get(0)?, totals: Some(totals) })
}
