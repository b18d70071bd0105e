//! Asking other machines' consoles.

use serde::de::DeserializeOwned;

use crate::{Config, Machine, Role};

const LARGEST_RESPONSE_BYTES: u64 = 16 << 20;

/// Asks a cluster's machines for what only they know. It keeps no connection open.
#[derive(Clone)]
pub struct Peers {
    client: reqwest::Client,
}

impl Peers {
    /// Connects to nothing yet.
    pub fn new(_config: &Config) -> Peers {
        let builder = reqwest::Client::builder().no_proxy().tls_built_in_root_certs(false).pool_max_idle_per_host(0);
        Peers { client: builder.build().expect("these settings are valid") }
    }

    /// The JSON page at `path` on `machine`, if it answers. The caller limits the time.
    pub async fn get<T: DeserializeOwned>(&self, machine: &Machine, path: &str) -> Option<T> {
        let url = format!("http://{}{path}", machine.address(Role::Machine));
        let response = self.client.get(url).send().await.ok()?.error_for_status().ok()?;
        response.content_length().filter(|&length| length <= LARGEST_RESPONSE_BYTES)?;
        response.json().await.ok()
    }
}
