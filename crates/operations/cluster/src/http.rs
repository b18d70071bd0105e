//! Asking machines' consoles.

use std::net::Ipv6Addr;
use std::time::Duration;
use std::{fmt, io};

use anyhow::{Context, Result, bail, ensure};
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use reqwest::header::{CONNECTION, HOST, UPGRADE};
use reqwest::{Body, Method, RequestBuilder, Response, StatusCode, Upgraded};
use rustls::ClientConfig;
use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;
use weir_runtime::real::secret;
use weir_runtime::{Address, Credentials, Host, Realm};

use crate::{Machine, Role};

/// Names the deployment that a request is for, and in a refusal that of the machine.
pub const DEPLOYMENT_HEADER: &str = "weir-deployment";
/// A caller that waits sends nothing. So only a probe shows that the machine has lost the connection, if the reset was lost too.
const KEEPALIVE: Duration = Duration::from_secs(5);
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

    /// Like [`Peers::post`], for an answer that is not JSON.
    pub(crate) async fn fetch(&self, machine: &Machine, path: &str, body: &impl Serialize) -> Option<Vec<u8>> {
        Some(self.send(machine, self.request(machine, Method::POST, path).json(body)).await?.bytes().await.ok()?.into())
    }

    /// A connection that the console of `machine` has switched to another `protocol`, unless that has no such `path`.
    pub async fn upgrade(&self, machine: &Machine, path: &str, protocol: &str) -> Result<Option<Upgraded>> {
        let request = self.request(machine, Method::GET, path).header(CONNECTION, "upgrade").header(UPGRADE, protocol);
        let response = send_with_proof(request, self.realm, machine).await?;
        match response.status() {
            StatusCode::SWITCHING_PROTOCOLS => Ok(Some(response.upgrade().await?)),
            StatusCode::NOT_FOUND => Ok(None),
            status => bail!("its console answers {status}"),
        }
    }

    /// Why `machine` and this computer reject each other, if they do. The caller limits the time.
    pub(crate) async fn rejection(&self, machine: &Machine) -> Option<String> {
        let failure =
            send_with_proof(self.request(machine, Method::GET, "/health"), self.realm, machine).await.err()?;
        if failure.is::<OtherDeployment>() {
            return Some(failure.to_string());
        }
        // An I/O error does not give what it wraps as its source.
        let causes = std::iter::successors(failure.chain().next(), |&cause| match cause.downcast_ref::<io::Error>() {
            Some(wrapper) => wrapper.get_ref().map(|inner| inner as _),
            None => cause.source(),
        });
        let cause = causes.filter_map(|cause| cause.downcast_ref::<rustls::Error>()).next()?;
        Some(format!("{} runs, but its credentials and those here do not fit ({cause})", machine.name))
    }

    fn request(&self, machine: &Machine, method: Method, path: &str) -> RequestBuilder {
        let tls = self.credentials.as_ref().map(|credentials| ClientConfig::clone(&credentials.client()));
        let url = machine.console_url(tls.is_some()) + path;
        console_client(tls).request(method, url)
    }

    async fn read<T: DeserializeOwned>(&self, machine: &Machine, request: RequestBuilder) -> Option<T> {
        self.send(machine, request).await?.json().await.ok()
    }

    async fn send(&self, machine: &Machine, request: RequestBuilder) -> Option<Response> {
        let response = send_with_proof(request, self.realm, machine).await.ok()?.error_for_status().ok()?;
        response.content_length().filter(|&length| length <= LARGEST_RESPONSE_BYTES)?;
        Some(response)
    }
}

/// Sends `request` to the console of `machine`, once that has proved to be the cluster's. The caller limits the time.
///
/// Anybody can listen on the port of a machine that is down. So without TLS, each side first proves that it knows the secret
/// of `realm`, as on the cluster's other ports. That proof is good for this connection alone.
pub async fn send_with_proof(request: RequestBuilder, realm: Realm, machine: &Machine) -> Result<Response> {
    let request = request.header(DEPLOYMENT_HEADER, realm.deployment().to_string());
    let response = send_within(request, realm, machine).await?;
    ensure!(!response.headers().contains_key(DEPLOYMENT_HEADER), OtherDeployment(machine.address(Role::Machine)));
    Ok(response)
}

/// The machine on this address has turned a request away.
#[derive(Debug)]
struct OtherDeployment(Address);

impl std::error::Error for OtherDeployment {}

impl fmt::Display for OtherDeployment {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "the machine on {} has another `deployment` than this cluster.toml, so one of them is of a restored copy. \
             To reach that cluster, use the cluster.toml that its machines have",
            self.0
        )
    }
}

async fn send_within(request: RequestBuilder, realm: Realm, machine: &Machine) -> Result<Response> {
    let (client, request) = request.build_split();
    let request = request?;
    if request.url().scheme() == "https" {
        return Ok(client.execute(request).await?);
    }
    let address = machine.address(Role::Machine);
    let mut stream = connect(&address).await.with_context(|| format!("cannot connect to {address}"))?;
    let proving = secret::call(&mut stream, realm).await;
    proving.with_context(|| format!("what listens on {address} has not proved to be of this cluster"))?;

    let mut request = hyper::Request::<Body>::try_from(request)?;
    let url = request.uri().clone();
    request.headers_mut().insert(HOST, url.authority().context("the URL has no host")?.as_str().try_into()?);
    *request.uri_mut() = url.path_and_query().context("the URL has no path")?.clone().into();
    let (mut sender, connection) = http1::handshake(TokioIo::new(stream)).await?;
    // It ends when the answer has been read, or is no longer wanted.
    tokio::spawn(connection.with_upgrades());
    Ok(sender.send_request(request).await?.map(Body::wrap).into())
}

async fn connect(address: &Address) -> io::Result<TcpStream> {
    let stream = TcpStream::connect((address.host.as_str(), address.port)).await?;
    stream.set_nodelay(true)?;
    SockRef::from(&stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE))?;
    Ok(stream)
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
        let Address { host, port } = self.address(Role::Machine);
        let host = if host.parse::<Ipv6Addr>().is_ok() { format!("[{host}]") } else { host };
        format!("{}://{host}:{port}", if is_secured { "https" } else { "http" })
    }
}
