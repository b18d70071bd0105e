use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::sync::{Semaphore, mpsc};

use super::{NO_REPLY, Realm, SEND_QUEUE, Service, decode, drain, encode};
use crate::{Address, Connection, FrameReceiver, Host};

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
    let mut listener = match host.listen(address, S::LARGEST_MESSAGE).await {
        Ok(listener) => listener,
        Err(error) => return error,
    };
    loop {
        let connection = listener.accept().await;
        host.spawn(converse::<S, _>(host.clone(), realm, connection, new_handler())).detach();
    }
}

/// Serves `S` on one connection, as [`serve`] does, until it closes.
pub async fn converse<S, Answer>(
    host: Host,
    realm: Realm,
    Connection { sender, mut receiver }: Connection,
    mut handler: impl FnMut(S::Request, Bytes) -> Answer,
) where
    S: Service,
    Answer: Future<Output = (S::Reply, Vec<Bytes>)> + 'static,
{
    let (replies, queued) = mpsc::channel(SEND_QUEUE);
    let room = Arc::new(Semaphore::new(MOST_REQUESTS));
    let take_requests = async {
        loop {
            let permit = room.clone().acquire_owned().await.ok()?;
            let (call, request, payload) = decode::<S, _>(realm, receiver.receive().await.ok()?)?;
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

/// Waits for the first message of `connection`, and says whether it is for `S`, without taking it.
pub async fn peek<S: Service>(Connection { sender, mut receiver }: Connection) -> io::Result<(bool, Connection)> {
    let first = receiver.receive().await?;
    let is_for_service = first.starts_with(&S::TAG);
    Ok((is_for_service, Connection { sender, receiver: Box::new(Peeked { first: Some(first), rest: receiver }) }))
}

struct Peeked {
    first: Option<Bytes>,
    rest: Box<dyn FrameReceiver>,
}

#[async_trait(?Send)]
impl FrameReceiver for Peeked {
    async fn receive(&mut self) -> io::Result<Bytes> {
        match self.first.take() {
            Some(first) => Ok(first),
            None => self.rest.receive().await,
        }
    }
}
