//! Trying the links to other machines, outside any generation.

use futures::future::join_all;
use weir_runtime::Address;

use crate::protocol::{Hello, Notice, PeerMessage, Probe};
use crate::{Environment, link};

/// Calls all the machines at once, and says which answered.
pub(super) async fn probe(environment: &Environment, Probe { machines, timeout }: Probe) -> Notice {
    let try_one = async |(machine, address): (String, Address)| {
        let outcome = environment.host.timeout(timeout, call(environment, &address)).await;
        (machine, matches!(outcome, Ok(Ok(()))))
    };
    Notice::Probed(join_all(machines.into_iter().map(try_one)).await)
}

async fn call(Environment { host, meta, .. }: &Environment, address: &Address) -> anyhow::Result<()> {
    let (sender, mut receiver) = link::connect(host, meta.realm(), address).await?;
    sender.send(&Hello::Probe);
    receiver.receive::<PeerMessage>().await?;
    Ok(())
}
