//! Has the catalog make the changes to topics that one request asks for.

use std::time::Duration;

use anyhow::Result;
use weir_catalog::log::{ChangeTopic, CheckTopicChanges, DeleteTopic, Late, Sender, TopicChange, TopicRefusal};
use weir_kafka::ErrorCode;
use weir_runtime::version::ClusterVersion;

use super::{Failure, Line, topics::refuse};
use crate::{broker::Broker, door::Guest, habits::CLOSED_EVERYWHERE};

/// The end of a connection arrives within this time of a request that was held up in front of it, unless it is lost.
const HANGING_UP: Duration = Duration::from_secs(1);

/// Of one change. If that deleted records, it has the partition's new start.
type Outcome = Result<Option<i64>, Failure>;

/// Makes those of `changes` that have passed their checks, in order.
///
/// A request that was overtaken closes its connection, by which more old ones may come. So does one whose outcome is
/// unknown, since the catalog could not tell it from the connection's later ones.
pub(super) async fn submit(
    broker: &Broker,
    guest: &Guest,
    line: Line,
    changes: Vec<Result<TopicChange, Failure>>,
) -> Result<Vec<Outcome>> {
    let is_dated = broker.meta.version() >= ClusterVersion::SECOND;
    let verdict = if is_dated { check_together(broker, guest, line, &changes).await? } else { Ok(()) };
    let remaking = broker.view.borrow().layout.last_remaking;
    let (mut outcomes, mut made) = (Vec::new(), Vec::new());
    for change in &changes {
        let outcome = match change {
            Err(failure) => Err(failure.clone()),
            Ok(change) if !is_dated => submit_undated(broker, guest, change.clone()).await?.map_err(refuse),
            Ok(change) => {
                let reply = match verdict {
                    Ok(()) => broker.execute_for(guest, command(guest, line, change)).await?,
                    Err(late) => Err(late),
                };
                match reply {
                    Ok(outcome) => outcome.map_err(refuse),
                    Err(late) => Err(tell(late, change, !made.is_empty())?),
                }
            }
        };
        made.extend(change.iter().filter(|_| outcome.is_ok()));
        outcomes.push(outcome);
    }
    if guest.habits.asks_only_once() && made.iter().any(|it| matches!(it, TopicChange::Create(_))) {
        _ = broker.refresh_layout().await;
        if broker.view.borrow().layout.last_remaking != remaking {
            broker.host.sleep(CLOSED_EVERYWHERE).await;
        }
    }
    Ok(outcomes)
}

fn command(guest: &Guest, line: Line, change: &TopicChange) -> ChangeTopic {
    ChangeTopic { origin: line.origin(guest, Sender::default()), client: line.client, change: change.clone() }
}

/// Finds out beforehand whether one of several changes is late. A client would send them all again.
async fn check_together(
    broker: &Broker,
    guest: &Guest,
    line: Line,
    changes: &[Result<TopicChange, Failure>],
) -> Result<Result<(), Late>> {
    let check = async |client| {
        let commands = changes.iter().flatten().map(|it| ChangeTopic { client, ..command(guest, line, it) });
        let _call = guest.allowance.catalog_call().await;
        broker.patiently(broker.meta.query(CheckTopicChanges(commands.collect()))).await
    };
    let is_scattered = line.client.is_some() && changes.iter().any(|it| matches!(it, Ok(TopicChange::Configure(_))));
    if is_scattered && check(None).await? == Err(Late::Overtaken) {
        // It will pass for plain use. But such a client hangs up when it gives up, and that ends this wait and the request.
        broker.host.sleep(HANGING_UP).await;
    }
    Ok(if changes.len() > 1 { check(line.client).await? } else { Ok(()) })
}

fn tell(late: Late, change: &TopicChange, is_partly_done: bool) -> Result<Failure, Late> {
    let code = match (late, change) {
        (Late::Undated, TopicChange::Trim(_) | TopicChange::Empty(_)) => ErrorCode::NotLeaderOrFollower,
        // Another client has come between. Either answer below would have this one repeat what is done.
        _ if is_partly_done => ErrorCode::RequestTimedOut,
        (Late::Undated, _) => ErrorCode::NotController,
        (Late::Overtaken, _) => return Err(late),
    };
    Ok(Failure::new(code, late))
}

/// For a cluster whose version has yet to be raised.
async fn submit_undated(
    broker: &Broker,
    guest: &Guest,
    change: TopicChange,
) -> Result<Result<Option<i64>, TopicRefusal>> {
    let outcome = match change {
        TopicChange::Create(command) => broker.execute_for(guest, command).await?,
        TopicChange::Grow(command) => broker.execute_for(guest, command).await?,
        TopicChange::Configure(command) => broker.execute_for(guest, command).await?,
        TopicChange::Delete(name) => {
            let Ok(first) = broker.view.borrow().find(&name, 0) else { return Ok(Err(TopicRefusal::Unknown)) };
            broker.execute_for(guest, DeleteTopic { first }).await?
        }
        TopicChange::Trim(command) | TopicChange::Empty(command) => {
            return Ok(broker.execute_for(guest, command).await?.map(Some));
        }
    };
    Ok(outcome.map(|()| None))
}
