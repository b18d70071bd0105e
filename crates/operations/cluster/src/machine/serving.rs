//! Whether the cluster sends clients to this machine's broker. A proxy ends its connections when it does not.

use std::cell::{Cell, RefCell};
use std::{rc::Rc, time::Duration};

use weir_catalog::log::IsServing;
use weir_runtime::{Moment, Task, version::ClusterVersion};

use super::Site;
use crate::Role;

/// A proxy's check must not time out on every machine at once, merely because the voters are electing a leader.
const PATIENCE: Duration = Duration::from_millis(100);
/// The voters' last word stands for this long. By then a broker that cannot reach them has closed its connections itself.
const LONGEST_SILENCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Serving {
    /// When the voters last said yes, unless they have said no since.
    confirmed_at: Cell<Option<Moment>>,
    /// The question that they have yet to answer, and when it was put.
    question: RefCell<Option<(Moment, Task)>>,
}

impl Site {
    /// Why a proxy should send no client to this machine's broker, if it should not.
    pub async fn broker_hindrance(self: &Rc<Self>) -> Option<&'static str> {
        if self.plan.borrow().version < ClusterVersion::THIRD {
            return Some("this check needs cluster version 3");
        }
        let Serving { confirmed_at, question } = &self.serving;
        let is_recent = |at: Moment| self.host.now() - at < LONGEST_SILENCE;
        let (asked_at, mut asking) = question.take().filter(|(at, _)| is_recent(*at)).unwrap_or_else(|| {
            let (site, query) = (self.clone(), IsServing(self.machine().address(Role::Log)));
            let asking = async move {
                let is_serving = matches!(site.voters.query(query).await, Ok(true));
                site.serving.confirmed_at.set(is_serving.then(|| site.host.now()));
            };
            (self.host.now(), self.host.spawn(asking))
        });
        if self.host.timeout(PATIENCE, &mut asking).await.is_err() {
            question.replace(Some((asked_at, asking)));
        }
        (!confirmed_at.get().is_some_and(is_recent)).then_some("the cluster sends no clients to this machine's broker")
    }
}
