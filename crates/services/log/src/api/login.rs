//! All that a stranger may ask: which versions are served, and to log in with SASL.

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use kafka_protocol::messages::{
    ApiKey, ApiVersionsRequest, SaslAuthenticateRequest, SaslAuthenticateResponse, SaslHandshakeRequest,
    SaslHandshakeResponse,
};
use weir_kafka::ErrorCode;
use weir_runtime::Connection;
use weir_security::scram::{Greeting, MECHANISM, Refusal};
use weir_security::{Login, Users};

use super::{Call, text, versions};
use crate::{broker::Broker, habits::Habits};

/// librdkafka wants version 0 of the handshake listed, although it then sends 1. Only 1 is served.
const LOGIN_VERSIONS: &[(ApiKey, i16, i16)] = &[(ApiKey::SaslHandshake, 0, 1), (ApiKey::SaslAuthenticate, 0, 2)];
/// A client asks for versions twice at most, and then for a mechanism. No allowance pays for a stranger's requests.
const MOST_OPENING_REQUESTS: usize = 4;

/// Gives a stranger one try. Any request out of its turn ends the connection, as in Apache Kafka.
pub(crate) async fn log_in(broker: &Broker, link: &mut Connection, users: &Users, habits: &Habits) -> Result<Login> {
    agree_on_mechanism(broker, link, habits).await?;

    let (call, message) = receive_step(link).await?;
    let greeting = Greeting::parse(&message);
    let outcome = greeting.map(|greeting| users.challenge(greeting.user(), &greeting));
    let challenge = answer_step(link, call, outcome).await?;

    let (call, message) = receive_step(link).await?;
    answer_step(link, call, challenge.verify(&message)).await
}

async fn agree_on_mechanism(broker: &Broker, link: &mut Connection, habits: &Habits) -> Result<()> {
    for _ in 0..MOST_OPENING_REQUESTS {
        let frame = link.receiver.receive().await?;
        match Call::read(&frame)? {
            (ApiKey::ApiVersions, call) => {
                habits.note_request(ApiKey::ApiVersions, call.version);
                let response = versions(broker, LOGIN_VERSIONS);
                let is_served = call.is_served(ApiKey::ApiVersions);
                if is_served && let Ok(greeting) = call.decode::<ApiVersionsRequest>(frame) {
                    habits.note_name(&greeting.client_software_name);
                }
                send(link, if is_served { call.encode(&response)? } else { call.offer_older(response)? }).await?;
            }
            (ApiKey::SaslHandshake, call) if call.version == 1 => {
                let is_offered = call.decode::<SaslHandshakeRequest>(frame)?.mechanism.as_str() == MECHANISM;
                let code = if is_offered { 0 } else { ErrorCode::UnsupportedSaslMechanism.code() };
                let response = SaslHandshakeResponse::default().with_mechanisms(vec![text(MECHANISM)]);
                send(link, call.encode(&response.with_error_code(code))?).await?;
                ensure!(is_offered, "it asked for another mechanism");
                return Ok(());
            }
            (key, _) => bail!("it sent {key:?} before logging in"),
        }
    }
    bail!("it keeps asking which versions are served")
}

async fn receive_step(link: &mut Connection) -> Result<(Call, Bytes)> {
    let frame = link.receiver.receive().await?;
    let (key, call) = Call::read(&frame)?;
    ensure!(key == ApiKey::SaslAuthenticate, "it sent {key:?} while logging in");
    Ok((call, call.decode::<SaslAuthenticateRequest>(frame)?.auth_bytes))
}

async fn answer_step<T>(link: &mut Connection, call: Call, outcome: Result<(T, String), Refusal>) -> Result<T> {
    let response = SaslAuthenticateResponse::default();
    let response = match &outcome {
        Ok((_, message)) => response.with_error_message(None).with_auth_bytes(message.clone().into()),
        Err(refusal) => {
            response.with_error_code(ErrorCode::SaslAuthenticationFailed.code()).with_error_message(Some(text(refusal)))
        }
    };
    send(link, call.encode(&response)?).await?;
    Ok(outcome?.0)
}

async fn send(link: &mut Connection, frame: Option<Bytes>) -> Result<()> {
    Ok(link.sender.send(vec![Vec::from_iter(frame)]).await?)
}
