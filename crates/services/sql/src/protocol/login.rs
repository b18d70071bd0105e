//! A stranger's one try at SCRAM.

use std::io;
use std::time::Duration;

use bytes::{Buf, Bytes};
use pgwire::messages::startup::Authentication;
use weir_security::scram::{Greeting, MECHANISM, Refusal};
use weir_security::{Caller, Right, Users};

use super::wire::Wire;
use crate::error::{Result, SqlError, SqlState};

/// How often a connection that waits looks at its user's rights.
const RIGHTS_PERIOD: Duration = Duration::from_millis(500);

/// Has the client prove that it is `user`. If it cannot, it is told so.
pub(super) async fn log_in(wire: &mut Wire, users: &Users, user: &str) -> io::Result<Caller> {
    let first = ask(wire, Authentication::SASL(vec![MECHANISM.to_owned()])).await?;
    let greeting = or_close(wire, read_greeting(first)).await?;
    let (challenge, message) = users.challenge(user, &greeting);
    let answer = ask(wire, Authentication::SASLContinue(message.into())).await?;
    let (login, message) = or_close(wire, challenge.verify(&answer)).await?;
    wire.send(Authentication::SASLFinal(message.into()));
    Ok(Caller::User(users.clone(), login))
}

/// Whether `caller` may still use the ledger.
pub(super) fn check_rights(caller: &Caller) -> Result<()> {
    match caller.rights() {
        Some(rights) if rights.allow_some(Right::Read) => Ok(()),
        Some(_) => Err(SqlState::NOT_ALLOWED.error("this user lacks the right to read; see `weir user list`")),
        None => Err(SqlState::UNKNOWN_USER.error("this user was removed, or has a new password; log in again")),
    }
}

/// Waits until `caller` may no longer use it, and says why.
pub(super) async fn rights_lost(caller: &Caller) -> SqlError {
    while let Caller::User(..) = caller {
        tokio::time::sleep(RIGHTS_PERIOD).await;
        if let Err(refusal) = check_rights(caller) {
            return refusal;
        }
    }
    std::future::pending().await
}

async fn ask(wire: &mut Wire, question: Authentication) -> io::Result<Bytes> {
    wire.send(question);
    wire.flush().await?;
    wire.receive_proof().await
}

/// The first answer holds the mechanism, a zero, a length, and the greeting.
pub(crate) fn read_greeting(answer: Bytes) -> Result<Greeting, Refusal> {
    let rest = answer.strip_prefix(MECHANISM.as_bytes()).and_then(|rest| rest.strip_prefix(b"\0"));
    let mut rest = rest.ok_or(Refusal::Malformed)?;
    match rest.try_get_u32() {
        Ok(length) if length as usize == rest.len() => Greeting::parse(rest),
        _ => Err(Refusal::Malformed),
    }
}

async fn or_close<T>(wire: &mut Wire, outcome: Result<T, Refusal>) -> io::Result<T> {
    match outcome {
        Ok(value) => Ok(value),
        Err(refusal) => {
            let state = if refusal == Refusal::Wrong { SqlState::WRONG_PASSWORD } else { SqlState::PROTOCOL_VIOLATION };
            Err(wire.close(state.error(refusal.to_string())).await)
        }
    }
}
