//! Bounds the memory of answers that their callers have not read yet. The console lives in the process that keeps
//! the machine's others running, so it must never run out.

use std::sync::Arc;

use anyhow::Context;
use axum::body::{Body, Bytes, to_bytes};
use axum::http::StatusCode;
use axum::response::Response;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::Failure;

const MOST_BYTES: usize = 64 << 20;
/// The limit on connections is enough for these, so they are given even while somebody holds all the room.
const SMALL_BYTES: usize = 64 << 10;

/// One route's room for large answers.
#[derive(Clone)]
pub(super) struct Unread(Arc<Semaphore>);

/// An answer, whose room is free again once its last byte is sent or its connection is closed.
struct Held {
    bytes: Bytes,
    _room: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Held {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Default for Unread {
    fn default() -> Unread {
        Unread(Arc::new(Semaphore::new(MOST_BYTES)))
    }
}

impl Unread {
    /// Gives `response` back, or a refusal if there is no room for it.
    pub async fn hold(&self, response: Response) -> Result<Response, Failure> {
        let (parts, body) = response.into_parts();
        let mut bytes = to_bytes(body, usize::MAX).await.context("cannot put the answer together")?;
        if bytes.len() > SMALL_BYTES {
            let advice = "too many large answers are waiting to be read: ask for less, or try again";
            let room = self.0.clone().try_acquire_many_owned(bytes.len().min(MOST_BYTES) as u32);
            let _room = room.map_err(|_| Failure::new(StatusCode::TOO_MANY_REQUESTS, advice))?;
            bytes = Bytes::from_owner(Held { bytes, _room });
        }
        Ok(Response::from_parts(parts, Body::from(bytes)))
    }
}
