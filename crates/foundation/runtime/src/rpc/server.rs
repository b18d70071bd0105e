use std::io;
use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::{Semaphore, mpsc};

use super::{NO_REPLY, Origin, Realm, SEND_QUEUE, Service, decode, drain, encode, origin, realm_of};
use crate::{Address, Connection, Host};

/// A connection with this many requests under way is not read until one ends.
const MOST_REQUESTS: usize = 256;

/// Serves `S` on `address`. Returns only if it cannot listen.
///
/// `new_handler` makes a handler for each connection, which is dropped when that connection closes. A
/// handler is called in the order in which requests arrive. The futures that it returns run side by side,
/// and run to their end even if the caller has gone. Garbage closes its own connection and no other.
pub async fn serve<S, Handler, Answer>(
    host: &Host,
    realm: Realm,
    address: &Address,
    mut new_handler: impl FnMut() -> Handler,
) -> io::Error
where
    S: Service,
    Handler: FnMut(S::Request, Bytes) -> Answer + 'static,
    Answer: Future<Output = (S::Reply, Vec<Bytes>)> + 'static,
{
    let mut listener = match host.listen_within(realm, address, S::LARGEST_MESSAGE).await {
        Ok(listener) => listener,
        Err(error) => return error,
    };
    loop {
        let connection = listener.accept().await;
        host.spawn(converse::<S, _>(host.clone(), realm, connection, new_handler())).detach();
    }
}

async fn converse<S, Answer>(
    host: Host,
    cluster: Realm,
    Connection { sender, mut receiver }: Connection,
    mut handler: impl FnMut(S::Request, Bytes) -> Answer,
) where
    S: Service,
    Answer: Future<Output = (S::Reply, Vec<Bytes>)> + 'static,
{
    let (replies, queued) = mpsc::channel(SEND_QUEUE);
    let (realm, room) = (realm_of::<S>(cluster), Arc::new(Semaphore::new(MOST_REQUESTS)));
    let take_requests = async {
        loop {
            let permit = room.clone().acquire_owned().await.ok()?;
            let frame = receiver.receive().await.ok()?;
            if origin(S::TAG, realm, &mut &frame[..]) == Origin::OtherVersion {
                // This tells the caller our version, and it then hangs up.
                replies.send(encode::<S>(realm, NO_REPLY, &(), Vec::new())).await.ok()?;
                continue;
            }
            let (call, request, payload) = decode::<S, _>(realm, frame)?;
            let (answer, replies) = (handler(request, payload), replies.clone());
            if call == NO_REPLY {
                continue;
            }
            host.spawn(async move {
                let (head, payload) = answer.await;
                let _ = replies.send(encode::<S>(realm, call, &head, payload)).await;
                drop(permit);
            })
            .detach();
        }
    };
    tokio::select! {
        biased;
        _ = drain(queued, sender) => {}
        None::<()> = take_requests => {}
    }
}
