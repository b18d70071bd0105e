//! Has another machine read from each object that this worker writes, before a snapshot or a transaction names it.
//!
//! The bucket's name may lead this machine to another server, whose objects the next recovery would not find. It is
//! asked while the worker still has the bytes, so an object that cannot be read in time goes to the stores instead.

use std::cell::RefCell;
use std::rc::Rc;

use futures::FutureExt;
use futures::future::try_join_all;
use weir_catalog::extents::Span;
use weir_catalog::job::CurrentCoordinator;
use weir_catalog::sessions::{ListSessions, Role, Session};
use weir_health::timeouts::UNANSWERED;
use weir_meta::Meta;
use weir_runtime::version::ClusterVersion;
use weir_runtime::{Host, rpc};
use weir_state::ObjectError;

use crate::Environment;
use crate::report::{Answer, Inquiry, Inspection};

type Readers = Rc<[rpc::Client<Inspection>]>;

pub(super) struct Readback {
    host: Host,
    meta: Meta,
    readers: RefCell<Option<Readers>>,
}

impl Readback {
    /// Serves all writes of this process to its bucket.
    pub fn start(Environment { host, meta, bucket, .. }: &Environment) -> Rc<Readback> {
        let readback = Rc::new(Readback { host: host.clone(), meta: meta.clone(), readers: RefCell::default() });
        if let Some(bucket) = bucket {
            let readback = readback.clone();
            bucket.set_reader(Rc::new(move |span| readback.clone().read(span).boxed_local()));
        }
        readback
    }

    /// Has the next read choose its readers anew.
    pub fn forget_readers(&self) {
        self.readers.take();
    }

    async fn read(self: Rc<Self>, span: Span) -> Result<(), ObjectError> {
        // The coordinator may be of 0.3.0. It reads from new state itself, just before it decides.
        if self.meta.version() < ClusterVersion::THIRD {
            return Ok(());
        }
        let ask = async |reader: &rpc::Client<Inspection>| {
            let fate = match reader.call(&Inquiry::ReadObject(span), Vec::new(), 2 * UNANSWERED).await {
                Ok((Answer::Read(Ok(())), _)) => return Ok(()),
                Ok((Answer::Read(Err(cause)), _)) => {
                    format!(
                        "cannot read one: {cause}. Does the bucket's name lead to the same server on every machine?"
                    )
                }
                _ => "does not say whether it can read them".to_owned(),
            };
            Err(ObjectError(format!(
                "new objects go to the stores, since the coordinator at {} {fate}",
                reader.address()
            )))
        };
        let readers = self.readers().await;
        try_join_all(readers.iter().map(ask)).await.map(drop).inspect_err(|_| self.forget_readers())
    }

    /// The coordinator that leads, so that all machines are compared with one. If it is on this machine, also another.
    async fn readers(&self) -> Readers {
        if let Some(readers) = self.readers.borrow().clone() {
            return readers;
        }
        let leader = match self.meta.query(CurrentCoordinator).await {
            None => self.meta.watch(CurrentCoordinator, &None).await,
            leader => leader,
        };
        let is_elsewhere = |session: &Session| session.node.machine != self.meta.identity().machine;
        let mut other = None;
        if !leader.as_ref().is_some_and(is_elsewhere) {
            let sessions = self.meta.query(ListSessions { role: Some(Role::Coordinator) }).await;
            other = sessions.into_iter().find(|session| session.is_fit() && is_elsewhere(session));
        }
        let addresses = leader.into_iter().chain(other).filter_map(|session| session.address);
        let readers = Readers::from_iter(addresses.map(|it| rpc::Client::new(&self.host, self.meta.realm(), it)));
        self.readers.replace(Some(readers.clone()));
        readers
    }
}
