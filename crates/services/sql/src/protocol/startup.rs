//! The start of a connection.

use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::rc::Rc;

use pgwire::messages::ProtocolVersion;
use pgwire::messages::response::{ReadyForQuery, SslResponse, TransactionStatus};
use pgwire::messages::startup::{Authentication, BackendKeyData, NegotiateProtocolVersion, ParameterStatus, SecretKey};
use rustix::process::{Resource, getrlimit};
use weir_runtime::{Credentials, Standing};
use weir_security::{Caller, USERS_FILE, Users, Visitor};

use super::cancel::{Client, Clients};
use super::login::{check_rights, log_in};
use super::message::{Opening, Startup};
use super::wire::Wire;
use crate::error::{Result, SqlState};
use crate::node::Node;
use crate::variables::{DATABASE, USER, Variables};

/// What each user gets even on a full node, so that none can lock out another, or the cluster's own console.
const GUARANTEED_PLACES: usize = 20;
/// Clients leave so many open files to the node's stores, backends and callers, unless they would get too few places.
const OWN_FILES: usize = 2500;
const FEWEST_PLACES: usize = 200;

/// Decides who gets in.
pub(super) struct Door {
    clients: Rc<Clients>,
    limit: usize,
    /// None if the cluster is not secured.
    lock: Option<(Credentials, Users)>,
}

impl Door {
    pub fn new(node: &Node) -> Self {
        let lock = node.host.credentials().map(|own| (own.clone(), Users::open(own.folder().join(USERS_FILE))));
        Self { clients: Rc::default(), limit: node.settings.max_connections, lock }
    }

    /// Lets a client in. Returns `None` if it only came to cancel another's query, which needs no more than the secret.
    pub async fn greet(
        &self,
        mut wire: Wire,
        from: IpAddr,
        secret: i32,
    ) -> io::Result<Option<(Wire, Client, Variables)>> {
        // Known once there is TLS.
        let mut standing = None;
        let startup = loop {
            match (wire.receive_opening().await?, &self.lock) {
                (Opening::AskForTls, Some((own, _))) if standing.is_none() => {
                    let (encrypted, found) = wire.encrypt(own).await?;
                    (wire, standing) = (encrypted, Some(found));
                }
                // One byte declines both TLS and GSS.
                (Opening::AskForTls | Opening::AskForGss, _) => wire.send(SslResponse::Refuse),
                (Opening::Cancel { client, secret }, _) => {
                    self.clients.cancel(client, secret);
                    return wire.hang_up().await.map(|()| None);
                }
                (Opening::Startup(startup), _) => break startup,
            }
            wire.flush().await?;
        };
        let caller = self.identify(&mut wire, &startup, standing).await?;
        match caller.and_then(|caller| self.admit(&mut wire, &startup, caller, from, secret)) {
            Ok((client, variables)) => wire.flush().await.map(|()| Some((wire, client, variables))),
            Err(refusal) => Err(wire.close(refusal).await),
        }
    }

    async fn identify(
        &self,
        wire: &mut Wire,
        startup: &Startup,
        standing: Option<Standing>,
    ) -> io::Result<Result<Caller>> {
        if let Err(refusal) = agree_on_version(wire, startup) {
            return Ok(Err(refusal));
        }
        let user = startup.parameters.get("user").map_or("", String::as_str);
        let refuse = |message: &str| Err(SqlState::UNKNOWN_USER.error(message));
        Ok(match (&self.lock, standing) {
            (None, _) if user == USER => Ok(Caller::Trusted),
            (None, _) => refuse(&format!("the ledger's only user is \"{USER}\"")),
            (Some(_), None) => {
                refuse("this cluster needs TLS: connect with sslmode=verify-full sslrootcert=authority.pem")
            }
            (Some(_), Some(Standing::Trusted)) => Ok(Caller::Trusted),
            (Some((_, users)), Some(Standing::Stranger)) => Ok(log_in(wire, users, user).await?),
        })
    }

    fn admit(
        &self,
        wire: &mut Wire,
        startup: &Startup,
        caller: Caller,
        from: IpAddr,
        secret: i32,
    ) -> Result<(Client, Variables)> {
        let visitor = Rc::new(Visitor::arrive(caller.clone(), Some(from)));
        check_rights(&caller).inspect_err(|_| visitor.note_refusal("the ledger"))?;
        if startup.parameters.get("database").is_some_and(|database| database != DATABASE) {
            return Err(SqlState::UNKNOWN_DATABASE.error(format!("the ledger's only database is \"{DATABASE}\"")));
        }
        let variables = initial_variables(&startup.parameters)?;
        let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize);
        let limit = self.limit.min(files.saturating_sub(OWN_FILES).max(FEWEST_PLACES));
        let client = self.clients.admit(caller, visitor, secret, limit, GUARANTEED_PLACES.min(limit));
        let client =
            client.ok_or_else(|| SqlState::TOO_MANY_CONNECTIONS.error("too many clients; try another node"))?;

        wire.send(Authentication::Ok);
        for (name, value) in variables.reported() {
            wire.send(ParameterStatus::new(name.to_string(), value.to_string()));
        }
        wire.send(BackendKeyData::new(client.id, SecretKey::I32(secret)));
        wire.send(ReadyForQuery::new(TransactionStatus::Idle));
        Ok((client, variables))
    }
}

fn agree_on_version(wire: &mut Wire, startup: &Startup) -> Result<()> {
    if startup.major_version != 3 {
        return Err(SqlState::NOT_SUPPORTED.error("the ledger speaks version 3 of the protocol"));
    }
    let extensions: Vec<_> = startup.parameters.keys().filter(|name| name.starts_with("_pq_.")).cloned().collect();
    if startup.minor_version > 0 || !extensions.is_empty() {
        wire.send(NegotiateProtocolVersion::new(ProtocolVersion::PROTOCOL3_0.into(), extensions));
    }
    Ok(())
}

pub(crate) fn initial_variables(parameters: &BTreeMap<String, String>) -> Result<Variables> {
    let mut variables = Variables::default();
    // As in PostgreSQL, a parameter of its own overrides one among the options.
    for option in parameters.get("options").into_iter().flat_map(|options| split_options(options)) {
        let option = option.trim_start_matches("-c").trim_start_matches("--");
        if !option.is_empty() {
            let (name, value) = option.split_once('=').unwrap_or((option, ""));
            variables.set_at_start(&name.replace('-', "_"), value)?;
        }
    }
    let is_setting = |name: &str| !matches!(name, "user" | "database" | "options" | "replication");
    for (name, value) in parameters.iter().filter(|(name, _)| is_setting(name)) {
        variables.set_at_start(name, value)?;
    }
    Ok(variables)
}

/// Splits at the spaces that have no backslash before them.
fn split_options(text: &str) -> Vec<String> {
    let (mut options, mut option, mut characters) = (Vec::new(), String::new(), text.chars());
    while let Some(character) = characters.next() {
        match character {
            '\\' => option.extend(characters.next()),
            _ if !character.is_ascii_whitespace() => option.push(character),
            _ if option.is_empty() => {}
            _ => options.push(std::mem::take(&mut option)),
        }
    }
    options.push(option);
    options
}
