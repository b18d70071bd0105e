//! Asking machines' consoles.

use base64::prelude::{BASE64_STANDARD, Engine};
use reqwest::header::{AUTHORIZATION, WWW_AUTHENTICATE};
use reqwest::{Method, RequestBuilder, Response};
use rustls::ClientConfig;
use serde::Serialize;
use serde::de::DeserializeOwned;
use weir_runtime::{Credentials, Host, Realm};

use crate::{Machine, Role};

const LARGEST_RESPONSE_BYTES: u64 = 16 << 20;

/// Asks a cluster's machines for what only they know. It keeps no connection open.
#[derive(Clone)]
pub struct Peers {
    credentials: Option<Credentials>,
    realm: Realm,
}

impl Peers {
    /// Asks with the certificate of `host`, if it has one, and otherwise with the secret of `realm`.
    pub fn new(host: &Host, realm: Realm) -> Peers {
        Peers { credentials: host.credentials(), realm }
    }

    /// The JSON page at `path` on `machine`, if it answers. The caller limits the time.
    pub async fn get<T: DeserializeOwned>(&self, machine: &Machine, path: &str) -> Option<T> {
        self.read(machine, self.request(machine, Method::GET, path)).await
    }

    /// Like [`Peers::get`], for a request with a `body`.
    pub async fn post<T: DeserializeOwned>(&self, machine: &Machine, path: &str, body: &impl Serialize) -> Option<T> {
        self.read(machine, self.request(machine, Method::POST, path).json(body)).await
    }

    fn request(&self, machine: &Machine, method: Method, path: &str) -> RequestBuilder {
        let tls = self.credentials.as_ref().map(|credentials| ClientConfig::clone(&credentials.client()));
        let url = machine.console_url(tls.is_some()) + path;
        console_client(tls).request(method, url)
    }

    async fn read<T: DeserializeOwned>(&self, machine: &Machine, request: RequestBuilder) -> Option<T> {
        let response = send_with_proof(request, self.realm, machine).await.ok()?.error_for_status().ok()?;
        response.content_length().filter(|&length| length <= LARGEST_RESPONSE_BYTES)?;
        response.json().await.ok()
    }
}

/// What the console of an open cluster answers to a change that comes without proof of the cluster's secret.
///
/// The secret itself is never sent, since anybody can listen on the port of a machine that is down. A proof is good only
/// for one run of one machine, and so is of no use to whoever gets it in that way.
pub struct Challenge {
    /// The header `WWW-Authenticate`: the scheme and a nonce.
    header: String,
    machine: String,
}

impl Challenge {
    const SCHEME: &str = "Weir ";

    /// The challenge for one run of `machine`.
    pub fn new(machine: &str) -> Challenge {
        Challenge { header: format!("{}nonce={:032x}", Self::SCHEME, rand::random::<u128>()), machine: machine.into() }
    }

    /// The value of the header `WWW-Authenticate`.
    pub fn header(&self) -> &str {
        &self.header
    }

    /// Whether this value of the header `Authorization` answers it.
    pub fn is_answered(&self, realm: Realm, authorization: &str) -> bool {
        let proof = authorization.strip_prefix(Self::SCHEME).and_then(|proof| BASE64_STANDARD.decode(proof).ok());
        proof.is_some_and(|proof| realm.is_proved(self.occasion().as_bytes(), &proof))
    }

    fn answer(&self, realm: Realm) -> String {
        format!("{}{}", Self::SCHEME, BASE64_STANDARD.encode(realm.prove(self.occasion().as_bytes())))
    }

    fn occasion(&self) -> String {
        format!("console {}\n{}", self.machine, self.header)
    }
}

/// Sends `request` to the console of `machine`. If that refuses it with a [`Challenge`], sends it again with the answer.
pub async fn send_with_proof(request: RequestBuilder, realm: Realm, machine: &Machine) -> reqwest::Result<Response> {
    let again = request.try_clone().expect("no body is a stream");
    let response = request.send().await?;
    let header = response.headers().get(WWW_AUTHENTICATE).and_then(|header| header.to_str().ok());
    let Some(header) = header.filter(|header| header.starts_with(Challenge::SCHEME)) else { return Ok(response) };
    let challenge = Challenge { header: header.to_owned(), machine: machine.name.clone() };
    again.header(AUTHORIZATION, challenge.answer(realm)).send().await
}

/// A client that trusts only whom `tls` trusts, and that no proxy or redirection leads elsewhere. It is cheap to make.
pub fn console_client(tls: Option<ClientConfig>) -> reqwest::Client {
    let builder = reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none());
    let builder = match tls {
        Some(tls) => builder.use_preconfigured_tls(tls),
        None => builder.tls_built_in_root_certs(false),
    };
    builder.pool_max_idle_per_host(0).build().expect("these settings are valid")
}

impl Machine {
    /// Where its console is, without a path.
    pub fn console_url(&self, is_secured: bool) -> String {
        format!("{}://{}", if is_secured { "https" } else { "http" }, self.address(Role::Machine))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proof_is_good_only_for_one_run_of_one_machine() {
        let (realm, challenge) = (Realm::new(1, 7), Challenge::new("m1"));
        assert!(challenge.is_answered(realm, &challenge.answer(realm)));
        assert!(!challenge.is_answered(realm, &challenge.answer(Realm::new(1, 8))));
        assert!(!Challenge::new("m1").is_answered(realm, &challenge.answer(realm)));
        // A stranger on the port of m2 passes on the challenge of m1.
        let passed_on = Challenge { header: challenge.header.clone(), machine: "m2".into() };
        assert!(!challenge.is_answered(realm, &passed_on.answer(realm)));
    }
}
