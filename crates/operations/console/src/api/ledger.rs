//! The console's way to a ledger node.
//!
//! A firewall need open the PostgreSQL port only to readers. So a machine reaches another's node through that machine's
//! console, which joins the connection to its own node. The node still demands a certificate or a login inside it.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use axum::Extension;
use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use hyper::upgrade::OnUpgrade;
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;
use tokio::time::timeout;
use weir_clients::{Access, LedgerConnection};
use weir_cluster::{Machine, Peers, Role};
use weir_runtime::Standing;

use crate::guard::Peer;
use crate::{Bridge, Failure, Routes};

const PATH: &str = "/api/ledger";
const PROTOCOL: &str = "postgresql";
const CONNECT_PATIENCE: Duration = Duration::from_secs(2);
const MOST_NODES_TRIED: usize = 4;

pub(super) fn routes(routes: Routes) -> Routes {
    routes.read(PATH, join)
}

/// To this machine's node, or else another. Without a `login`, it has all rights.
pub(super) async fn connect_to_ledger(
    bridge: &Bridge,
    login: Option<(String, String)>,
) -> Result<LedgerConnection, Failure> {
    let (access, peers, own, machines) = bridge
        .ask(async |site| {
            let (config, own) = (site.config(), site.machine().name);
            let mut machines = Vec::from_iter(config.machines_with(Role::Ledger).cloned());
            machines.sort_by_key(|machine| machine.name != own);
            let machines = config.connections.postgres.is_none().then_some(machines);
            (Access::from(site.host.credentials()), Peers::new(&site.host, config.realm()), own, machines)
        })
        .await?;
    let machines = machines.context("this job writes to PostgreSQL and not to Weir's ledger: ask that server")?;
    let connect = async |machine: &Machine| {
        let node = machine.address(Role::Ledger);
        // During a rolling upgrade, the console of the release before has no such path.
        match if machine.name == own { None } else { peers.upgrade(machine, PATH, PROTOCOL).await? } {
            Some(stream) => access.connect_to_ledger_over(stream, login.clone(), &node).await,
            None => access.connect_to_ledger_as(login.clone(), &node).await,
        }
    };
    let mut last = anyhow!("the cluster has none");
    for machine in machines.iter().take(MOST_NODES_TRIED) {
        match timeout(CONNECT_PATIENCE, connect(machine)).await {
            Ok(Ok(client)) => return Ok(client),
            Ok(Err(error)) => last = error.context(format!("that of {}", machine.name)),
            Err(_) => last = anyhow!("that of {} is silent", machine.name),
        }
    }
    Err(Failure::unavailable(format!("no ledger node answers: {last:#}")))
}

async fn join(
    State(bridge): State<Bridge>,
    Extension(peer): Extension<Peer>,
    mut request: Request,
) -> Result<Response, Failure> {
    let upgrade = request.extensions_mut().remove::<OnUpgrade>().filter(|_| peer.standing == Standing::Trusted);
    let advice = "only the cluster's machines use this path: send SQL to /api/sql, or to the ledger's port";
    let upgrade = upgrade.ok_or_else(|| Failure::new(StatusCode::BAD_REQUEST, advice))?;
    let address = bridge.ask(async |site| site.machine().address(Role::Ledger)).await?;
    let node = TcpStream::connect((address.host.as_str(), address.port)).await;
    let mut node = node.map_err(|error| Failure::unavailable(format!("cannot connect to {address}: {error}")))?;
    tokio::spawn(async move {
        node.set_nodelay(true)?;
        let (mut caller, mut node) = (TokioIo::new(upgrade.await?), node.split());
        let mut caller = tokio::io::split(&mut caller);
        // The node cancels a query when its client has gone, so the end of either side ends both.
        tokio::select! {
            copied = tokio::io::copy(&mut caller.0, &mut node.1) => copied?,
            copied = tokio::io::copy(&mut node.0, &mut caller.1) => copied?,
        };
        anyhow::Ok(())
    });
    let headers = [(header::CONNECTION, "upgrade"), (header::UPGRADE, PROTOCOL)];
    Ok((StatusCode::SWITCHING_PROTOCOLS, headers).into_response())
}
