//! A vote moves to another machine with its journal, so that to the other voters it is a restart with an intact disk.
//!
//! That is so only if the predecessor never takes part again after its journal was read. So it first syncs the
//! membership that has replaced it, and from then on every start of it finds that, and only serves the journal.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use weir_catalog::plan::{Membership, TookOver};
use weir_consensus::{TICK, is_founding, tenure_of};
use weir_runtime::faults::{crash_point, planted, reached};
use weir_runtime::version::ClusterVersion;
use weir_runtime::{Address, Disk, Durability, Host, rpc, tagged};

use super::journal::{Journal, contents, exists};
use super::{ServeError, Server, Settings};
use crate::protocol::{Answer, MetaService, Reply, Request, digest, encode};
use crate::{Meta, Voters};

const NOTE: &str = "voter.moved";
const DRAFT_NOTE: &str = "voter.moved.new";
/// A successor asks for so many of a snapshot's pieces at once.
const PIECES_AT_ONCE: usize = 16;
const PATIENCE: Duration = Duration::from_secs(5);

/// The journal to start from. A predecessor gets none: it serves its own until it is stopped.
pub(super) async fn starting_journal(
    host: &Host,
    settings: &Settings,
    journal: &Journal,
    voters: &Voters,
) -> Result<Bytes, ServeError> {
    voters.learn(&read_note(&*host.disk()).await?.unwrap_or_default());
    let own = journal.read().await?;
    if voters.membership().tenure(settings.slot) > settings.tenure {
        let Err(error) = serve_journal(host, settings, voters, own).await;
        return Err(error);
    }
    let predecessor = || voters.membership().predecessor(settings.slot)?.address.clone();
    if predecessor().is_none()
        || tenure_of(settings.owner(), &own) >= settings.tenure
        || planted("successor-starts-empty")
    {
        return Ok(own);
    }
    tracing::info!("this voter takes over from another machine's, and waits for its journal");
    while let Some(address) = predecessor() {
        if settings.is_outdated_by(&voters.membership()) {
            return Err(ServeError::Moved);
        }
        match fetch(voters, &address).await {
            // It would claim to have forgotten nothing, in a cluster that has run.
            Some(fetched) if is_founding(settings.owner(), &fetched) => break,
            Some(fetched) => {
                reached("journal-is-handed-over");
                journal.replace(fetched.clone()).await?;
                return Ok(fetched);
            }
            // They would know if the journal had been given up.
            None => _ = futures::join!(voters.status(PATIENCE), host.sleep(TICK)),
        }
    }
    Ok(own)
}

async fn fetch(voters: &Voters, address: &Address) -> Option<Bytes> {
    let (predecessor, mut journal) = (voters.connect(address), Vec::new());
    loop {
        let request = Request::HandOver { membership: voters.membership(), offset: journal.len() };
        let (answer, piece) = predecessor.call(&request, Vec::new(), PATIENCE).await.ok()?;
        let Reply::Journal { length, digest: expected } = answer.reply else { return None };
        journal.extend_from_slice(&piece);
        crash_point("meta-during-handover");
        if journal.len() >= length {
            return (digest(&journal) == expected).then(|| journal.into());
        }
    }
}

async fn serve_journal(
    host: &Host,
    settings: &Settings,
    voters: &Voters,
    journal: Bytes,
) -> Result<Infallible, ServeError> {
    let (membership, most) = (voters.membership(), PIECES_AT_ONCE * settings.piece_bytes);
    write_note(&*host.disk(), &membership).await?;
    tracing::info!("this machine's vote has moved, so its voter only hands over its journal");
    let (length, digest, address) = (journal.len(), digest(&journal), &settings.voters[settings.slot]);
    let handler = move |request, _| {
        let (reply, payload) = match request {
            Request::HandOver { offset, .. } => {
                let piece = journal.slice(offset.min(length)..offset.saturating_add(most).min(length));
                (Reply::Journal { length, digest }, vec![piece])
            }
            _ => (Reply::Retry(None), Vec::new()),
        };
        std::future::ready((
            Answer { version: ClusterVersion::FIRST, reply, membership: Some(membership.clone()) },
            payload,
        ))
    };
    let error = rpc::serve::<MetaService, _, _>(host, settings.tool().realm(), address, || handler.clone()).await;
    Err(ServeError::Listen(address.clone(), error))
}

/// A note that is damaged is as an old disk.
async fn read_note(disk: &dyn Disk) -> io::Result<Option<Membership>> {
    if !exists(disk, NOTE).await? || planted("predecessor-forgets-handover") {
        return Ok(None);
    }
    let note = contents(&*disk.open(NOTE).await?).await?;
    let sound = note.split_first_chunk().filter(|(checksum, rest)| **checksum == digest(rest).to_le_bytes());
    Ok(sound.and_then(|(_, membership)| tagged::decode(membership).ok()))
}

pub(super) async fn write_note(disk: &dyn Disk, membership: &Membership) -> io::Result<()> {
    if exists(disk, DRAFT_NOTE).await? {
        disk.remove(DRAFT_NOTE).await?;
    }
    let membership = encode(membership);
    let checksum = Bytes::copy_from_slice(&digest(&membership).to_le_bytes());
    disk.create(DRAFT_NOTE).await?.append(vec![checksum, membership], Durability::Synced).await?;
    crash_point("meta-before-handover");
    disk.rename(DRAFT_NOTE, NOTE).await?;
    disk.sync_names().await
}

impl Settings {
    /// Whether this voter's vote has moved on, or the history in which some vote had moved has been given up.
    fn is_outdated_by(&self, newer: &Membership) -> bool {
        newer.tenure(self.slot) != self.tenure
            || (0..self.voters.len()).any(|slot| newer.tenure(slot) < self.membership.tenure(slot))
    }
}

impl Server {
    /// Returns when the voter must stop, because its `settings` no longer hold.
    pub(super) async fn until_moved(&self, settings: &Settings) {
        let mut membership = self.voters.membership();
        while !settings.is_outdated_by(&membership) {
            self.links.iter().for_each(|link| link.knows_membership.set(false));
            membership = self.voters.membership_after(membership.version).await;
        }
        self.feed(|voter| voter.resign());
        self.host.sleep(2 * TICK).await;
    }

    /// Has this voter's predecessor removed, once it has caught up.
    pub(super) async fn report_takeover(&self, settings: &Settings) -> Infallible {
        let Settings { slot, tenure, .. } = *settings;
        let report = async || {
            let meta = Meta::join(&self.host, settings.tool()).await;
            meta.execute(TookOver { slot, tenure }).await;
            meta.leave().await;
        };
        while self.voters.membership().predecessor(slot).is_some() {
            if !self.voter.borrow().status().is_catching_up {
                _ = self.host.timeout(2 * PATIENCE, report()).await;
            }
            self.host.sleep(TICK).await;
        }
        std::future::pending().await
    }
}
