//! The start of a connection.

use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;

use pgwire::messages::response::{ReadyForQuery, SslResponse, TransactionStatus};
use pgwire::messages::startup::{
    Authentication, BackendKeyData, NegotiateProtocolVersion, ParameterStatus, SecretKey, Startup,
};
use pgwire::messages::{PgWireFrontendMessage, ProtocolVersion};

use super::cancel::{Client, Clients};
use super::wire::Wire;
use crate::error::{Result, SqlState};
use crate::variables::{DATABASE, REPORTED, USER, Variables};

/// Lets a client in. Returns `None` if it only came to cancel another's query.
pub(super) async fn greet(
    wire: &mut Wire,
    clients: &Rc<Clients>,
    secret: i32,
) -> io::Result<Option<(Client, Variables)>> {
    let refusal = loop {
        match wire.receive_opening().await? {
            // One byte declines both TLS and GSS.
            PgWireFrontendMessage::SslNegotiation(_) => wire.send(SslResponse::Refuse),
            PgWireFrontendMessage::CancelRequest(request) => {
                if let Some(secret) = request.secret_key.as_i32() {
                    clients.cancel(request.pid, secret);
                }
                return Ok(None);
            }
            PgWireFrontendMessage::Startup(startup) => match admit(wire, &startup, clients, secret) {
                Ok(admitted) => return wire.flush().await.map(|()| Some(admitted)),
                Err(refusal) => break refusal,
            },
            _ => break SqlState::PROTOCOL_VIOLATION.error("expected a startup message"),
        }
        wire.flush().await?;
    };
    Err(wire.close(refusal).await)
}

fn admit(wire: &mut Wire, startup: &Startup, clients: &Rc<Clients>, secret: i32) -> Result<(Client, Variables)> {
    if startup.protocol_number_major != 3 {
        return Err(SqlState::NOT_SUPPORTED.error("the ledger speaks version 3 of the protocol"));
    }
    check_names(&startup.parameters)?;
    let variables = initial_variables(&startup.parameters)?;
    let client = clients.admit(secret);
    let client = client.ok_or_else(|| SqlState::TOO_MANY_CONNECTIONS.error("too many clients; try another node"))?;

    let extensions: Vec<_> = startup.parameters.keys().filter(|name| name.starts_with("_pq_.")).cloned().collect();
    if startup.protocol_number_minor > 0 || !extensions.is_empty() {
        wire.send(NegotiateProtocolVersion::new(ProtocolVersion::PROTOCOL3_0.into(), extensions));
    }
    wire.send(Authentication::Ok);
    for (name, value) in REPORTED {
        wire.send(ParameterStatus::new(name.to_string(), value.to_string()));
    }
    wire.send(BackendKeyData::new(client.id, SecretKey::I32(secret)));
    wire.send(ReadyForQuery::new(TransactionStatus::Idle));
    Ok((client, variables))
}

fn check_names(parameters: &BTreeMap<String, String>) -> Result<()> {
    if parameters.get("user").is_none_or(|user| user != USER) {
        return Err(SqlState::UNKNOWN_USER.error(format!("the ledger's only user is \"{USER}\"")));
    }
    if parameters.get("database").is_some_and(|database| database != DATABASE) {
        return Err(SqlState::UNKNOWN_DATABASE.error(format!("the ledger's only database is \"{DATABASE}\"")));
    }
    Ok(())
}

fn initial_variables(parameters: &BTreeMap<String, String>) -> Result<Variables> {
    let options = parameters.get("options").into_iter().flat_map(|options| options.split_whitespace());
    let options = options.filter(|option| *option != "-c").map(|option| {
        let option = option.trim_start_matches("-c").trim_start_matches("--");
        option.split_once('=').unwrap_or((option, ""))
    });
    let mut variables = Variables::default();
    for (name, value) in parameters.iter().map(|(name, value)| (name.as_str(), value.as_str())).chain(options) {
        // Drivers send their own time zone and the like, and then go by what is reported to them.
        match variables.set(name, value) {
            Err(error) if name.to_lowercase().starts_with("weir.") => return Err(error),
            _ => {}
        }
    }
    Ok(variables)
}
