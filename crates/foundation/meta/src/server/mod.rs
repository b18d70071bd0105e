//! A voter's process: the sockets, the disk and the clock around a [`Voter`].

mod absences;
mod background;
#[cfg(feature = "simulator")]
mod editing;
mod founding;
mod frozen;
mod handover;
mod journal;
mod jury;
mod leadership;
mod replay;
mod stakes;
mod succession;
mod voter;
mod vouching;
mod watches;
mod witnesses;

use std::cell::{Cell, RefCell};
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, oneshot};
use weir_catalog::incarnations::Succession;
use weir_catalog::plan::{Membership, MembershipVersion};
use weir_catalog::sessions::ClusterId;
use weir_consensus::{Owner, PIECE_BYTES, Replica, TICK, founding_journal, is_founding, sound_length};
use weir_health::ConnectionId;
use weir_runtime::version::WrongVersion;
use weir_runtime::{Address, Deployment, Host, rpc};

#[cfg(feature = "simulator")]
pub use self::editing::edit_journals;
use self::founding::check_founding;
pub use self::founding::format_restored;
use self::journal::Journal;
pub use self::journal::stored_catalog;
pub(crate) use self::succession::FolderReport;
pub use self::succession::file_of;
use self::voter::{Call, Voter};
use crate::protocol::{Answer, GATHERING, MetaService, Reply, Request, Roster};
use crate::{Identity, Voters};

/// How often a link that is in use is tried, and how long that may take besides the bytes that are ahead of it.
const LINK_CHECK: Duration = Duration::from_secs(2);
const SLOWEST_LINK_BYTES_PER_MS: u64 = 1000;
/// How often a voter that writes makes sure that its journal is still in its folder.
const JOURNAL_CHECK: Duration = Duration::from_secs(5);
/// The rest between two readings of the journal. It grows with the journal, so that they cost next to nothing.
const LEAST_SCRUB_PAUSE: Duration = Duration::from_secs(20);
const SCRUB_BYTES_PER_SECOND: u64 = 1 << 20;

/// Which voter of which cluster a process is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// The cluster.
    pub cluster: ClusterId,
    /// Which of the clusters with that id.
    pub deployment: Deployment,
    /// Where all of its voters listen. Neither their number nor their order may ever change.
    pub voters: Vec<Address>,
    /// Who they are, which unlike their addresses is the same in every voter's settings.
    pub roster: Roster,
    /// This voter's place in that list.
    pub slot: usize,
    /// How often its vote had moved when it came to this machine.
    pub tenure: u32,
    /// The moves that the addresses take into account. If this vote has moved on, the voter only hands over its journal.
    pub membership: Membership,
    /// The name of its machine.
    pub machine: String,
    /// How much log may pile up before a snapshot replaces it.
    pub compact_after_bytes: u64,
    /// The size of the pieces in which a snapshot is written and sent.
    pub piece_bytes: usize,
    /// How many stores the cluster has had from its first day, and always will.
    pub founding_stores: usize,
    /// Tells its folder from every copy of it, if anything does.
    pub folder: Option<u64>,
}

impl Settings {
    /// The usual settings for the voter that listens on `voters[slot]`.
    pub fn new(cluster: ClusterId, voters: Vec<Address>, slot: usize) -> Settings {
        let machine = voters[slot].host.clone();
        Settings {
            cluster,
            deployment: Deployment::default(),
            voters,
            roster: Roster::default(),
            slot,
            tenure: 0,
            membership: Membership::default(),
            machine,
            compact_after_bytes: 4 << 20,
            piece_bytes: PIECE_BYTES,
            founding_stores: 0,
            folder: None,
        }
    }

    /// What it needs in order to reach the other voters.
    fn tool(&self) -> Identity {
        let (deployment, membership) = (self.deployment, self.membership.clone());
        Identity { deployment, membership, ..Identity::tool(self.cluster, self.voters.clone()) }
    }

    fn owner(&self) -> Owner {
        assert!(self.slot < self.voters.len(), "there is no voter {} among {}", self.slot, self.voters.len());
        Owner { cluster: self.cluster.realm().mark(), voters: self.voters.len(), slot: self.slot }
    }
}

/// Why a voter stopped.
#[derive(Debug, thiserror::Error)]
pub enum ServeError {
    /// Its port could not be had.
    #[error("cannot listen on {0}: {1}")]
    Listen(Address, io::Error),
    /// Its folder failed, or is not its own.
    #[error("cannot use the voter's folder: {0}")]
    Disk(#[from] io::Error),
    /// The cluster has been raised beyond its build.
    #[error(transparent)]
    Version(#[from] WrongVersion),
    /// Its settings no longer hold.
    #[error("the voters have changed, so this one starts again. If its vote has moved, it then hands over its journal")]
    Moved,
}

/// Makes the host's empty folder that of a founding voter. Do this once for each voter, when the cluster is created.
///
/// A voter that has lost its disk needs none of it: that one is simply served, and catches up from the others.
/// Fails with [`io::ErrorKind::AlreadyExists`] if the folder holds a voter.
pub async fn format(host: &Host, settings: &Settings) -> io::Result<()> {
    Journal::new(host.disk(), settings).found(founding_journal(settings.owner())).await
}

/// Runs a voter, until it fails.
pub async fn serve(host: &Host, settings: Settings) -> ServeError {
    let journal = Rc::new(Journal::new(host.disk(), &settings));
    let server = match Server::boot(host, &settings, &journal).await {
        Ok(server) => Rc::new(server),
        Err(error) => return error,
    };
    let taking_part = async {
        if server.is_founding
            && let Err(error) = check_founding(host, &settings, &journal).await
        {
            return error.into();
        }
        let first_work = match server.voter.borrow_mut().first_work() {
            Ok(work) => work,
            Err(wrong) => return wrong.into(),
        };
        for work in first_work {
            if let Err(error) = server.perform(work, &journal).await {
                return error.into();
            }
        }
        server.is_held_back.set(false);
        let _checks: Vec<_> =
            (0..settings.voters.len()).map(|slot| host.spawn(server.clone().check_link(slot))).collect();
        let _ticks = host.spawn(server.clone().keep_time());
        let _gathering = host.spawn(server.clone().keep_gathering());
        let settling = host.spawn(server.clone().keep_settling());
        let _scrubbing = host.spawn(server.clone().keep_scrubbing(journal.clone()));
        tokio::select! {
            biased;
            () = server.until_moved(&settings) => ServeError::Moved,
            never = server.report_takeover(&settings) => match never {},
            wrong = settling => ServeError::Version(wrong),
            error = host.spawn(server.clone().keep_working(journal.clone())) => ServeError::Disk(error),
            error = host.spawn(server.clone().keep_writing(journal)) => ServeError::Disk(error),
        }
    };
    let address = &settings.voters[settings.slot];
    let mut connections = 0;
    let new_handler = || {
        connections += 1;
        let visitor = Visitor { server: server.clone(), connection: ConnectionId(connections) };
        move |request, payload| visitor.handle(request, payload)
    };
    let error = tokio::select! {
        biased;
        error = rpc::serve::<MetaService, _, _>(host, settings.tool().realm(), address, new_handler) => {
            ServeError::Listen(address.clone(), error)
        }
        error = taking_part => error,
    };
    // Its machine may not have heard yet, and would start it with the same settings.
    match error {
        ServeError::Moved => {
            handover::write_note(&*host.disk(), &server.voters.membership()).await.err().map_or(error, ServeError::Disk)
        }
        error => error,
    }
}

struct Server {
    host: Host,
    roster: Roster,
    slot: usize,
    tenure: u32,
    /// The way to the others, and the newest membership.
    voters: Voters,
    has_heard_stranger: Cell<bool>,
    has_heard_former: Cell<bool>,
    has_heard_left_out: Cell<bool>,
    /// It is alone, yet other voters keep a catalog under its cluster's id. What it took would be missing from theirs.
    has_rival: Cell<bool>,
    is_founding: bool,
    /// It tells only its status until it has read its snapshot, or if it is founding, has made sure that the cluster is new.
    is_held_back: Cell<bool>,
    voter: RefCell<Voter>,
    links: Vec<Link>,
    has_input: Notify,
    gathering_changed: Notify,
    write: Cell<Option<weir_consensus::Write>>,
    has_write: Notify,
    has_work: Notify,
}

/// What has been sent to another voter.
#[derive(Default)]
struct Link {
    knows_membership: Cell<bool>,
    unchecked_bytes: Cell<u64>,
    is_used: Notify,
}

impl Server {
    async fn boot(host: &Host, settings: &Settings, journal: &Journal) -> Result<Server, ServeError> {
        let voters = Voters::of(host, &settings.tool());
        let bytes = handover::starting_journal(host, settings, journal, &voters).await?;
        let is_founding = is_founding(settings.owner(), &bytes);
        let succession = journal.succession().await?;
        let used = if succession == Some(Succession::AfterLoss) { &bytes[..sound_length(&bytes)] } else { &bytes };
        let replica = Replica::boot_in_tenure(settings.owner(), used, host.random(), settings.tenure)
            .map_err(io::Error::other)?;
        journal.keep_if_damaged(bytes).await?;
        let voter = Voter::new(replica, settings.clone(), succession, journal.reserved().await?);
        Ok(Server {
            host: host.clone(),
            roster: settings.roster,
            slot: settings.slot,
            tenure: settings.tenure,
            voters,
            has_heard_stranger: Cell::new(false),
            has_heard_former: Cell::new(false),
            has_heard_left_out: Cell::new(false),
            has_rival: Cell::new(false),
            is_founding,
            is_held_back: Cell::new(true),
            voter: RefCell::new(voter),
            links: settings.voters.iter().map(|_| Link::default()).collect(),
            has_input: Notify::new(),
            gathering_changed: Notify::new(),
            write: Cell::new(None),
            has_write: Notify::new(),
            has_work: Notify::new(),
        })
    }

    fn feed(&self, input: impl FnOnce(&mut Voter)) {
        input(&mut self.voter.borrow_mut());
        self.has_input.notify_one();
    }

    fn membership_after(&self, known: MembershipVersion) -> Option<Arc<Membership>> {
        Some(self.voters.membership()).filter(|membership| membership.version > known)
    }

    fn warn_of_stranger(&self) {
        if !self.has_heard_stranger.replace(true) {
            tracing::warn!(
                "ignoring a process that takes this voter for another: their copies of cluster.toml differ in the \
                 voters' order, roles or addresses"
            );
        }
    }

    fn warn_of_former(&self, slot: usize) {
        if !self.has_heard_former.replace(true) {
            tracing::warn!(
                "ignoring voter {slot}, whose folder is of a former incarnation of the cluster. Stop its machine, move \
                 the folder away, and start it with an empty one"
            );
        }
    }

    fn warn_of_left_out(&self, slot: usize) {
        if !self.has_heard_left_out.replace(true) {
            tracing::warn!(
                "ignoring voter {slot} for now: its folder is newer than this one, and `weir reincarnate` was not run on \
                 it. If a restore has left it out, stop its machine, move the folder away, and start it with an empty one"
            );
        }
    }

    fn note_rival(&self) {
        if !self.has_rival.replace(true) {
            tracing::error!(
                "this voter was formatted as the only one, but others run a cluster with the same id, so it answers nobody \
                 until it is restarted. Stop the machines that were formatted from the wrong cluster.toml"
            );
        }
    }

    async fn keep_time(self: Rc<Self>) {
        let mut overslept = Duration::ZERO;
        loop {
            self.feed(|voter| voter.tick(self.host.random(), self.host.wall_clock_ms(), overslept));
            overslept = self.host.sleep_watchfully(TICK).await;
        }
    }

    async fn keep_gathering(self: Rc<Self>) {
        loop {
            if !self.voter.borrow().is_gathering() {
                self.gathering_changed.notified().await;
            } else if self.host.timeout(GATHERING, self.until_gathered()).await.is_err() {
                self.feed(Voter::propose_gathered);
            }
        }
    }

    async fn until_gathered(&self) {
        while self.voter.borrow().is_gathering() {
            self.gathering_changed.notified().await;
        }
    }

    /// A task of its own, so that all inputs which arrive together share their messages and their sync.
    async fn keep_settling(self: Rc<Self>) -> WrongVersion {
        let mut was_gathering = false;
        loop {
            self.has_input.notified().await;
            let (envelopes, write) = match self.voter.borrow_mut().settle(self.host.wall_clock_ms()) {
                Ok(output) => output,
                Err(wrong) => return wrong,
            };
            self.voters.learn(self.voter.borrow().membership());
            let (seen, folder) = (self.voter.borrow().position(), self.voter.borrow().folder());
            for (to, envelope) in envelopes {
                let (link, bytes) = (&self.links[to], postcard::to_stdvec(&envelope).expect("it can be encoded"));
                link.unchecked_bytes.update(|unchecked| unchecked + bytes.len() as u64);
                let membership =
                    self.membership_after(Default::default()).filter(|_| !link.knows_membership.replace(true));
                let Server { roster, slot: from, tenure, .. } = *self;
                let request = Request::Peer { roster, from, to, seen, folder, tenure, membership };
                self.voters.client(to).tell(&request, vec![bytes.into()]);
                link.is_used.notify_one();
            }
            let is_gathering = self.voter.borrow().is_gathering();
            if std::mem::replace(&mut was_gathering, is_gathering) || is_gathering {
                self.gathering_changed.notify_waiters();
            }
            if self.voter.borrow().has_work() {
                self.has_work.notify_one();
            }
            if write.is_some() {
                self.write.set(write);
                self.has_write.notify_one();
            }
        }
    }

    async fn keep_writing(self: Rc<Self>, journal: Rc<Journal>) -> io::Error {
        let (mut checked_at, mut has_succession) = (self.host.now(), self.voter.borrow().folder().succession.is_some());
        loop {
            self.has_write.notified().await;
            if has_succession && self.voter.borrow().folder().succession.is_none() {
                has_succession = false;
                if let Err(error) = journal.forget_succession().await {
                    return error;
                }
            }
            if self.host.now() - checked_at >= JOURNAL_CHECK {
                checked_at = self.host.now();
                if let Err(error) = journal.restore_if_deleted().await {
                    return error;
                }
            }
            match journal.write(&self.host, self.write.take().expect("a write was announced")).await {
                Ok(()) => self.feed(Voter::written),
                Err(error) => return error,
            }
        }
    }

    /// Finds damage while all that the journal should hold is still in memory.
    async fn keep_scrubbing(self: Rc<Self>, journal: Rc<Journal>) {
        loop {
            let pause = Duration::from_secs(journal.length() / SCRUB_BYTES_PER_SECOND);
            self.host.sleep(pause.max(LEAST_SCRUB_PAUSE)).await;
            if journal.has_rotted(&self.host).await {
                tracing::warn!("this voter's journal cannot be read back, so it is written again");
                self.feed(Voter::rewrite_journal);
            }
        }
    }

    /// Envelopes get no reply, so only a call that times out can show that a connection needs replacing.
    async fn check_link(self: Rc<Self>, slot: usize) {
        let (link, mut limit) = (&self.links[slot], LINK_CHECK);
        loop {
            link.is_used.notified().await;
            let backlog = Duration::from_millis(link.unchecked_bytes.take() / SLOWEST_LINK_BYTES_PER_MS);
            let pause = self.host.sleep(LINK_CHECK);
            let outcome = self.voters.client(slot).call(&Request::Status, Vec::new(), limit + backlog).await.ok();
            // An answer does not show whether it comes from the history that is being given up.
            if self.voter.borrow().folder().succession != Some(Succession::AfterLoss) {
                outcome.iter().flat_map(|(answer, _)| &answer.membership).for_each(|newer| self.voters.learn(newer));
            }
            // The next connects first, which takes three round trips more. But a cut that heals must soon be noticed.
            limit = if outcome.is_none() && limit == LINK_CHECK { 3 * LINK_CHECK } else { LINK_CHECK };
            pause.await;
            // It may have started again meanwhile, from an old disk.
            link.knows_membership.set(false);
        }
    }
}

/// The far end of one connection, until it closes.
struct Visitor {
    server: Rc<Server>,
    connection: ConnectionId,
}

impl Visitor {
    fn handle(&self, request: Request, payload: Bytes) -> impl Future<Output = (Answer, Vec<Bytes>)> + use<> {
        let (responder, reply) = oneshot::channel();
        let caller = if let Request::Leader(caller, _) = &request { Some(*caller) } else { None };
        let known = caller.map(|caller| caller.membership).unwrap_or_default();
        self.server.feed(|voter| match request {
            Request::Peer { .. } | Request::HandOver { .. } if self.server.is_held_back.get() => {}
            Request::Peer { seen, .. } if seen.index > 0 && voter.status().is_alone => self.server.note_rival(),
            Request::Peer { from, seen, .. } if voter.has_given_up(seen) => self.server.warn_of_former(from),
            Request::Peer { roster, from, to, seen, folder, tenure, membership }
                if (roster, to) == (self.server.roster, self.server.slot) =>
            {
                // The boot gate shuts a predecessor out, but only once its successor has spoken.
                let is_predecessor = tenure < self.server.voters.membership().tenure(from);
                if !is_predecessor && !voter.note_folder(from, folder, seen) {
                    return self.server.warn_of_left_out(from);
                }
                membership.inspect(|membership| self.server.voters.learn(membership));
                voter.receive(seen, &payload);
            }
            Request::Peer { .. } => self.server.warn_of_stranger(),
            Request::HandOver { membership, .. } => self.server.voters.learn(&membership),
            Request::Status => drop(responder.send(Reply::Status(voter.status()))),
            Request::Clock => drop(responder.send(Reply::Clock(self.server.host.wall_clock_ms()))),
            Request::Leader(..) if self.server.has_rival.get() => {}
            Request::Leader(caller, _) if caller.knows_several && voter.status().is_alone => {
                self.server.warn_of_stranger()
            }
            Request::Leader(caller, ask) => {
                let call = Call { connection: self.connection, caller, ask, payload, responder };
                voter.handle(call, self.server.host.wall_clock_ms());
            }
        });
        // Whatever a leader leaves unanswered, such as all that it holds when it is deposed, is asked again.
        let (version, membership) = (self.server.voter.borrow().version(), self.server.membership_after(known));
        let server = self.server.clone();
        async move {
            let mut reply = reply.await.unwrap_or(Reply::Retry(None));
            if let Reply::Outcome(position, _) | Reply::Unwitnessed(position, ..) = &mut reply
                && let Some(caller) = caller.filter(|caller| server.voter.borrow().hides_position_from(caller))
            {
                *position = caller.seen;
            }
            (Answer { version, membership, reply }, Vec::new())
        }
    }
}

impl Drop for Visitor {
    fn drop(&mut self) {
        // A crash in the middle of a step drops connections too, and then nobody needs to know.
        if let Ok(mut voter) = self.server.voter.try_borrow_mut() {
            voter.disconnected(self.connection);
        }
    }
}
