//! The records that a topic already has when an upgrade gives it a source. New views have no answer without them.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::Shared;
use weir::Partitions;
use weir_runtime::{Host, Task, faults::planted};

const RETRY_PAUSE: Duration = Duration::from_secs(1);

type Offsets = BTreeMap<u32, i64>;

#[derive(Clone)]
pub(crate) struct Backlog {
    host: Host,
    topic: Rc<dyn Partitions>,
    /// Each generation asks anew. Its answer is no earlier than the upgrade, so none has to be saved.
    ends: OnceCell<Shared<Task<Offsets>>>,
}

impl Backlog {
    pub fn of(host: &Host, topic: Rc<dyn Partitions>) -> Backlog {
        Backlog { host: host.clone(), topic, ends: OnceCell::new() }
    }

    /// Whether a reader that is at `offsets` may lack any of its share. The first call asks where the topic ends.
    pub fn is_unread(&self, offsets: &Offsets) -> bool {
        let ends = self.ends.get_or_init(|| self.ask(offsets.clone()).shared()).clone().now_or_never();
        ends.is_none_or(|ends| offsets.iter().any(|(partition, read)| *read < ends[partition]))
            && !planted("view-is-shown-before-its-backlog")
    }

    fn ask(&self, partitions: Offsets) -> Task<Offsets> {
        let (host, topic) = (self.host.clone(), self.topic.clone());
        self.host.spawn(async move {
            loop {
                match topic.ends(&partitions).await {
                    Ok(ends) => return ends,
                    // Its reader reports a topic that cannot be reached.
                    Err(_) => host.sleep(RETRY_PAUSE).await,
                }
            }
        })
    }
}
