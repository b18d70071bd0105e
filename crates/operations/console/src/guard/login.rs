//! Who a request is from, and whether they may make it.

use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::time::Duration;

use axum::http::{HeaderMap, StatusCode, header};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};
use weir_security::{Login, Right, Users};

use crate::{Access, Failure};

/// This is what makes a browser ask for a password.
const CHALLENGE: &str = r#"Basic realm="Weir", charset="UTF-8""#;
/// After a wrong password, the next from that address is not looked at for this long, even if it is right.
const PENALTY: Duration = Duration::from_millis(250);
/// Addresses share this many queues, which bounds both the memory and the guesses a second.
const QUEUES: usize = 64;

/// Checks the name and password that each request brings, by HTTP's Basic scheme.
pub(crate) struct Logins {
    users: Users,
    /// When each queue's next password may be checked. Hanging up does not shorten the wait.
    queues: [Mutex<Instant>; QUEUES],
    hasher: RandomState,
}

impl Logins {
    pub fn new(users: Users) -> Logins {
        Logins { users, queues: std::array::from_fn(|_| Mutex::new(Instant::now())), hasher: RandomState::new() }
    }

    /// The name of the user, who has this `access`.
    pub async fn authorize(&self, headers: &HeaderMap, from: IpAddr, access: Access) -> Result<String, Failure> {
        let refuse = |message| Failure::unproved(CHALLENGE, message);
        let claim = claim(headers).ok_or_else(|| refuse("this cluster is secured: log in with a user and password"))?;
        let login = self.check(from, claim).await.ok_or_else(|| refuse("the user or the password is wrong"))?;
        let user = login.name();
        let right = if access == Access::Administer { Right::Administer } else { Right::Read };
        let rights = self.users.rights(&login).unwrap_or_default();
        if !(rights.allow(right) || access == Access::ReadSome && rights.allow_some(right)) {
            tracing::warn!(user, %from, %right, "a user lacks the right for a request");
            let rest = if rights.allow_some(right) { " everything, and so can only run queries here" } else { "" };
            return Err(Failure::new(
                StatusCode::FORBIDDEN,
                format!("the user `{user}` lacks the right to {right}{rest}"),
            ));
        }
        Ok(user.to_owned())
    }

    async fn check(&self, from: IpAddr, (user, password): (String, String)) -> Option<Login> {
        let mut not_before = self.queues[self.hasher.hash_one(from) as usize % QUEUES].lock().await;
        sleep_until(*not_before).await;
        let login = self.users.check_password(&user, &password);
        if login.is_none() {
            // Without the name, which may be a password that was typed in the wrong place.
            tracing::warn!(%from, "a login to the console failed");
            *not_before = Instant::now() + PENALTY;
        }
        login
    }
}

/// The name and password that a request brings.
pub(crate) fn claim(headers: &HeaderMap) -> Option<(String, String)> {
    let (scheme, encoded) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    let decoded = String::from_utf8(BASE64_STANDARD.decode(encoded.trim()).ok()?).ok()?;
    let (user, password) = decoded.split_once(':').filter(|_| scheme.eq_ignore_ascii_case("basic"))?;
    Some((user.to_owned(), password.to_owned()))
}
