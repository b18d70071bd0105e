//! How long a login may take.
//!
//! A fixed limit would never do for a slow server, and one that grew with each failure would be too long after an
//! outage. So a login that has been given up goes on, to be timed, and the next ones get twice what it took.

#![expect(clippy::disallowed_methods, reason = "a connection's thread has no host, and is never simulated")]

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use weir_engine::connections::Postgres;

/// For logging in, and for a question that takes the server no work.
const PATIENCE: Duration = Duration::from_secs(10);
/// The most that `authentication_timeout` can allow.
const LONGEST_LOGIN: Duration = Duration::from_secs(600);

/// By host and port. A sink lives for only one generation.
static SERVERS: Mutex<BTreeMap<(String, u16), Known>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct Known {
    last_login: Duration,
    /// Only one is, so that they do not use up the server's connections.
    is_being_timed: bool,
}

pub(crate) struct Login {
    server: (String, u16),
    began: Instant,
}

impl Login {
    pub fn begin(connection: &Postgres) -> Login {
        Login { server: (connection.host.clone(), connection.port), began: Instant::now() }
    }

    pub fn patience(&self) -> Duration {
        PATIENCE.max(2 * self.with_known(|known| known.last_login))
    }

    pub fn succeed(&self) {
        self.with_known(|known| known.last_login = self.began.elapsed());
    }

    pub async fn time_to_the_end<T>(&self, rest: impl Future<Output = anyhow::Result<T>>) {
        if self.with_known(|known| std::mem::replace(&mut known.is_being_timed, true)) {
            return;
        }
        if let Ok(Ok(_)) = tokio::time::timeout(LONGEST_LOGIN, rest).await {
            self.succeed();
        }
        self.with_known(|known| known.is_being_timed = false);
    }

    fn with_known<T>(&self, work: impl FnOnce(&mut Known) -> T) -> T {
        work(SERVERS.lock().expect("nothing panics with this lock").entry(self.server.clone()).or_default())
    }
}
