//! Looking hosts' names up, with a name server that may be slow or gone.
//!
//! The resolver takes 5 s to pass over a server that is gone, which is longer than any call waits for its connection. So
//! a lookup outlives its caller, and its answer serves those for whom the next one takes too long.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::Address;

/// For how long a lookup is waited for, if an earlier one has an answer.
const PATIENCE: Duration = Duration::from_millis(100);

static NAMES: Names = Names(Mutex::new(BTreeMap::new()));

struct Names(Mutex<BTreeMap<String, Arc<watch::Sender<Name>>>>);

#[derive(Default)]
struct Name {
    /// Those of the last lookup that succeeded.
    addresses: Vec<IpAddr>,
    error: Option<(io::ErrorKind, String)>,
    /// When the lookup that is under way began.
    asked_at: Option<Instant>,
}

pub(super) async fn resolve(Address { host, port }: &Address) -> io::Result<Vec<SocketAddr>> {
    let look_up = |host: &str| Ok((host, 0).to_socket_addrs()?.map(|address| address.ip()).collect());
    let addresses = match host.parse() {
        Ok(literal) => vec![literal],
        Err(_) => NAMES.resolve(host, look_up).await?,
    };
    Ok(addresses.into_iter().map(|address| SocketAddr::new(address, *port)).collect())
}

impl Names {
    async fn resolve(
        &self,
        host: &str,
        look_up: impl FnOnce(&str) -> io::Result<Vec<IpAddr>> + Send + 'static,
    ) -> io::Result<Vec<IpAddr>> {
        let name = self.0.lock().expect("nothing panics meanwhile").entry(host.to_owned()).or_default().clone();
        let (mut news, mut asked_at, mut is_first) = (name.subscribe(), Instant::now(), false);
        name.send_modify(|name| {
            (is_first, asked_at) = (name.asked_at.is_none(), *name.asked_at.get_or_insert(asked_at))
        });
        if is_first {
            let (host, asked) = (host.to_owned(), name.clone());
            // The runtime's own threads would keep a command from ending.
            let thread = std::thread::Builder::new().spawn(move || note(&asked, look_up(&host)));
            thread.err().into_iter().for_each(|error| note(&name, Err(error)));
        }
        let has_answer = !name.borrow().addresses.is_empty();
        let lookup = async { _ = news.wait_for(|name| name.asked_at != Some(asked_at)).await };
        if has_answer {
            _ = timeout_at(asked_at + PATIENCE, lookup).await
        } else {
            lookup.await
        }
        match &*name.borrow() {
            Name { addresses, error: Some((kind, cause)), .. } if addresses.is_empty() => {
                Err(io::Error::new(*kind, cause.clone()))
            }
            Name { addresses, .. } => Ok(addresses.clone()),
        }
    }
}

fn note(name: &watch::Sender<Name>, outcome: io::Result<Vec<IpAddr>>) {
    name.send_modify(|name| {
        name.asked_at = None;
        match outcome {
            Ok(addresses) => (name.addresses, name.error) = (addresses, None),
            Err(error) => name.error = Some((error.kind(), error.to_string())),
        }
    });
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures::FutureExt;

    use super::*;

    /// A lookup that gives what is sent to it.
    fn held() -> (mpsc::Sender<[u8; 4]>, impl FnOnce(&str) -> io::Result<Vec<IpAddr>> + Send) {
        let (answer, lookup) = mpsc::channel();
        (answer, move |_: &str| lookup.recv().map(|it| vec![IpAddr::from(it)]).map_err(io::Error::other))
    }

    fn unknown(_: &str) -> io::Result<Vec<IpAddr>> {
        Err(io::Error::other("no such host"))
    }

    async fn settled(names: &Names) {
        let mut news = names.0.lock().unwrap()["m1"].subscribe();
        news.wait_for(|name| name.asked_at.is_none()).await.unwrap();
    }

    #[tokio::test]
    async fn an_answer_that_comes_too_late_for_its_caller_serves_until_the_next_has_come() {
        let (names, [first, second]) = (Names(Mutex::default()), [[10, 0, 0, 1], [10, 0, 0, 2]]);
        assert!(names.resolve("m1", unknown).await.is_err());

        let (answer, lookup) = held();
        assert!(names.resolve("m1", lookup).now_or_never().is_none());
        answer.send(first).unwrap();
        settled(&names).await;

        let (answer, lookup) = held();
        assert_eq!(names.resolve("m1", lookup).await.unwrap(), [IpAddr::from(first)]);
        assert_eq!(names.resolve("m1", |_| panic!("one is under way")).await.unwrap(), [IpAddr::from(first)]);
        answer.send(second).unwrap();
        settled(&names).await;
        assert_eq!(names.resolve("m1", unknown).await.unwrap(), [IpAddr::from(second)]);
    }
}
