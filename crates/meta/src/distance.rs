//! Finding a machine that is much further from the voters than they are from each other.
//!
//! A delay far too short to count as a fault can still set the pace of the log. No fixed limit tells such a machine from
//! one in a cluster whose links are all slow, so this compares. A machine's *distance* is the time in which a majority
//! of the voters answers it, with no disk involved.

use std::time::Duration;

use futures::StreamExt;

use crate::Voters;
use crate::protocol::{Reply, Request};

/// No distance below this is worth a change of leaders.
const NEGLIGIBLE: Duration = Duration::from_millis(30);
/// How many times the usual distance is far.
const FAR_FACTOR: u32 = 4;
/// For a voter's answer. With slower links than this, a process [stands aside](crate::Meta::doubt_reach).
const LIMIT: Duration = Duration::from_secs(2);

/// How this process and the voters' leader compare with most voters. A busy moment can distort one comparison.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Comparison {
    /// This process is far away.
    pub is_far: bool,
    /// It is at most half as far as that.
    pub is_near: bool,
    /// The term of a leader that is far away.
    pub far_leader: Option<u64>,
}

impl Voters {
    /// Has each voter measure its distance, and measures this process's own. Finds nothing unless most answer.
    pub async fn compare_distances(&self) -> Comparison {
        let (own, replies) = futures::join!(self.distance(), self.ask_all(Request::Distance, 2 * LIMIT));
        let (mut distances, mut leader) = (Vec::new(), None);
        for reply in &replies {
            if let Some(Reply::Distance(status, distance)) = *reply {
                distances.push(distance);
                leader = leader.max(status.is_leader.then_some((status.term, distance)));
            }
        }
        distances.sort();
        let (Some(own), Some(&usual)) = (own, distances.get(replies.len() / 2)) else { return Comparison::default() };
        let far = NEGLIGIBLE.max(usual * FAR_FACTOR);
        let far_leader = leader.filter(|(_, distance)| *distance > far).map(|(term, _)| term);
        Comparison { is_far: own > far, is_near: own <= far / 2, far_leader }
    }

    /// Asks the leader of `term`, if it still leads, to let another be elected.
    pub async fn ask_to_make_way(&self, term: u64) {
        self.ask_all(Request::MakeWay { term }, LIMIT).await;
    }

    /// `None` if no majority answers.
    pub(crate) async fn distance(&self) -> Option<Duration> {
        let (started, answers) = (self.host().now(), self.status_as_it_comes(LIMIT));
        let others_needed = answers.len() / 2;
        answers.filter_map(std::future::ready).skip(others_needed).next().await?;
        Some(self.host().now() - started)
    }
}
