//! Asking machines' consoles.

use reqwest::{Method, RequestBuilder};
use rustls::ClientConfig;
use serde::Serialize;
use serde::de::DeserializeOwned;
use weir_runtime::{Credentials, Host};

use crate::{Machine, Role};

const LARGEST_RESPONSE_BYTES: u64 = 16 << 20;

/// Asks a cluster's machines for what only they know. It keeps no connection open.
#[derive(Clone)]
pub struct Peers {
    credentials: Option<Credentials>,
}

impl Peers {
    /// Asks with the certificate of `host`, if it has one.
    pub fn new(host: &Host) -> Peers {
        Peers { credentials: host.credentials() }
    }

    /// The JSON page at `path` on `machine`, if it answers. The caller limits the time.
    pub async fn get<T: DeserializeOwned>(&self, machine: &Machine, path: &str) -> Option<T> {
        read(self.request(machine, Method::GET, path)).await
    }

    /// Like [`Peers::get`], for a request with a `body`.
    pub async fn post<T: DeserializeOwned>(&self, machine: &Machine, path: &str, body: &impl Serialize) -> Option<T> {
        read(self.request(machine, Method::POST, path).json(body)).await
    }

    fn request(&self, machine: &Machine, method: Method, path: &str) -> RequestBuilder {
        let tls = self.credentials.as_ref().map(|credentials| ClientConfig::clone(&credentials.client()));
        let url = machine.console_url(tls.is_some()) + path;
        console_client(tls).request(method, url)
    }
}

async fn read<T: DeserializeOwned>(request: RequestBuilder) -> Option<T> {
    let response = request.send().await.ok()?.error_for_status().ok()?;
    response.content_length().filter(|&length| length <= LARGEST_RESPONSE_BYTES)?;
    response.json().await.ok()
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
