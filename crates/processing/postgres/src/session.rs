//! Connections: logging in, and telling a slow server from a silent one.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures::FutureExt;
use futures::future::LocalBoxFuture;
use tokio::sync::oneshot;
use tokio_postgres::config::SslMode;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Config, Error, NoTls, SimpleQueryMessage};
use tokio_postgres_rustls::MakeRustlsConnect;
use weir_engine::connections::Postgres;
use weir_runtime::{Host, Tls};

use crate::login::Login;
use crate::names::private_schema;

const GOODBYE_TIME: Duration = Duration::from_millis(100);
const WATCH_PERIOD: Duration = Duration::from_secs(3);
/// A call ends after so many periods in a row in which neither end of its connection was seen to work.
const SILENT_PERIODS: u32 = 2;

/// These override the server's defaults. A decided epoch must be published however long that takes, and each
/// statement must see all that was committed before it. Only a wait for a lock ends, so that it is reported.
const OPTIONS: &str = "-c default_transaction_isolation=read\\ committed -c statement_timeout=0 -c lock_timeout=30s \
                       -c idle_in_transaction_session_timeout=0 -c jit=off";
/// Anything less than `on` lets a power cut, or a failover to a synchronous standby, lose what was acknowledged.
/// The two timeouts cannot be among the options: a server that is too old to know one would refuse the login.
const GREETING: &str = "SELECT pg_backend_pid(), set_config('synchronous_commit',
    CASE current_setting('synchronous_commit') WHEN 'remote_apply' THEN 'remote_apply' ELSE 'on' END, false),
    (SELECT count(set_config(name, '0', false)) FROM pg_catalog.pg_settings
     WHERE name IN ('transaction_timeout', 'idle_session_timeout'))";

type Rows = Vec<Vec<String>>;
/// A session, the answer to its first question, and where its breaking is told. Dropping the last ends the connection.
type Opened = (Session, Rows, oneshot::Receiver<Error>);

pub(crate) struct Server {
    pub host: Host,
    pub connection: Postgres,
}

pub(crate) struct Session {
    pub client: Client,
    has_progressed: Cell<bool>,
}

impl Server {
    /// Runs `work` on a new connection called `name`, for as long as the server is seen to work on it.
    pub async fn call<T>(&self, name: &str, work: impl AsyncFnOnce(&Session) -> Result<T>) -> Result<T> {
        let watched = async {
            let (session, greeting, mut closed) = self.connect(name, GREETING).await?;
            let outcome = tokio::select! {
                biased;
                outcome = work(&session) => outcome,
                () = self.silence(&session, &greeting[0][0]) => Err(anyhow!("the connection has gone silent")),
            };
            // A statement only learns that the connection is closed, and not why.
            let is_closed = |error: &anyhow::Error| error.downcast_ref().is_some_and(Error::is_closed);
            match closed.try_recv() {
                Ok(cause) if outcome.as_ref().is_err_and(is_closed) => Err(cause).context("the connection broke"),
                _ => outcome,
            }
        };
        let Postgres { host, port, .. } = &self.connection;
        watched.await.with_context(|| format!("PostgreSQL at {host}:{port}"))
    }

    /// No fixed limit would do: an epoch that takes longer to publish would be tried for ever.
    async fn silence(&self, session: &Session, process: &str) {
        // With `track_activities = off` the state is always `disabled`, and the wait still tells.
        // A group that the user acts as may not see the user's sessions.
        let question = format!(
            "SET ROLE NONE; SELECT 1 FROM pg_stat_activity
             WHERE pid = {process} AND state IN ('active', 'disabled') AND wait_event_type IS DISTINCT FROM 'Client'"
        );
        let is_busy = async || self.connect("weir:watch", &question).await.is_ok_and(|(_, rows, _)| !rows.is_empty());
        let mut silent_periods = 0;
        while silent_periods < SILENT_PERIODS {
            self.host.sleep(WATCH_PERIOD).await;
            let is_working = session.has_progressed.take() || is_busy().await;
            silent_periods = if is_working { 0 } else { silent_periods + 1 };
        }
    }

    /// Logs in, and asks a `question` that takes the server no work.
    ///
    /// The connection has a thread of its own. This one also runs the job, whose operators may compute for minutes, and
    /// both ends limit the time for a login.
    async fn connect(&self, name: &str, question: &str) -> Result<Opened> {
        let (connection, name, question) = (self.connection.clone(), name.to_owned(), question.to_owned());
        let (opening, opened) = oneshot::channel();
        let serve = move || match tokio::runtime::Builder::new_current_thread().enable_all().build() {
            Ok(runtime) => runtime.block_on(serve(&connection, &name, &question, opening)),
            Err(error) => _ = opening.send(Err(error.into())),
        };
        std::thread::Builder::new().name("postgres".to_owned()).spawn(serve)?;
        opened.await?
    }
}

/// Does the I/O of one connection, until it breaks or its caller lets go.
#[expect(clippy::disallowed_methods, reason = "this thread has no host, and is never simulated")]
async fn serve(connection: &Postgres, name: &str, question: &str, opening: oneshot::Sender<Result<Opened>>) {
    let open = async {
        // Files are read each time, so that a password or a certificate can be replaced while the job runs.
        let (mut config, tls) = configure(connection)?;
        let (client, mut socket) = log_in(config.application_name(name), tls).await.context("cannot log in")?;
        let session = Session { client, has_progressed: Cell::new(false) };
        let rows = tokio::select! {
            biased;
            rows = session.run(question) => rows?,
            closed = &mut socket => return Err(closed.map_or_else(Into::into, |()| anyhow!("the connection broke"))),
        };
        Ok((session, rows, socket))
    };
    let (mut open, login) = (std::pin::pin!(open), Login::begin(connection));
    let (session, rows, mut socket) = match tokio::time::timeout(login.patience(), &mut open).await {
        Ok(Ok(open)) => open,
        Ok(Err(error)) => return drop(opening.send(Err(error))),
        Err(_) => {
            _ = opening.send(Err(anyhow!("it does not answer")));
            return login.time_to_the_end(open).await;
        }
    };
    login.succeed();
    let (mut breaking, closed) = oneshot::channel();
    _ = opening.send(Ok((session, rows, closed)));
    tokio::select! {
        biased;
        ended = &mut socket => drop(ended.map_err(|cause| breaking.send(cause))),
        // The session is dropped at about the same time. It says goodbye, or the server would log a complaint.
        () = breaking.closed() => drop(tokio::time::timeout(GOODBYE_TIME, socket).await),
    }
}

impl Session {
    /// Sends `statements` as one message, so a client that freezes cannot hold their locks. A null comes as "".
    pub async fn run(&self, statements: &str) -> Result<Rows> {
        let messages = self.client.simple_query(statements).await?;
        self.note_progress();
        let rows = messages.iter().filter_map(|message| match message {
            SimpleQueryMessage::Row(row) => {
                Some((0..row.len()).map(|at| row.get(at).unwrap_or("").to_owned()).collect())
            }
            _ => None,
        });
        Ok(rows.collect())
    }

    pub fn note_progress(&self) {
        self.has_progressed.set(true);
    }
}

/// Whether the server has refused with `code`.
pub(crate) fn has_code(error: &anyhow::Error, code: &SqlState) -> bool {
    error.downcast_ref().and_then(Error::code) == Some(code)
}

fn configure(connection: &Postgres) -> Result<(Config, Option<Tls>)> {
    let Postgres { host, port, database, schema, user, password_file, tls, clear_text: _ } = connection;
    let mut config = Config::new();
    config.host(host).port(*port).dbname(database).user(user);
    config.options(format!("{OPTIONS} -c search_path={}", private_schema(schema)));
    config.ssl_mode(if tls.is_some() { SslMode::Require } else { SslMode::Disable });
    if let Some(path) = password_file {
        config.password(weir_runtime::text::read_password(path)?);
    }
    Ok((config, tls.as_ref().map(Tls::load).transpose()?))
}

/// The future does the client's I/O, and ends when the connection does.
async fn log_in(config: &Config, tls: Option<Tls>) -> Result<(Client, LocalBoxFuture<'static, Result<(), Error>>)> {
    Ok(match tls {
        Some(tls) => {
            let (client, socket) = config.connect(MakeRustlsConnect::new(tls.config())).await?;
            (client, socket.boxed_local())
        }
        None => {
            let (client, socket) = config.connect(NoTls).await?;
            (client, socket.boxed_local())
        }
    })
}
