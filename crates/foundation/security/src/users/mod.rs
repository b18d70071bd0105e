//! The users of a cluster, as a running process knows them.

mod file;
#[cfg(test)]
mod tests;

use std::fmt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

pub use self::file::{USERS_FILE, UsersFile, new_password};
use crate::scram::{Challenge, Credential, Greeting};
use crate::{Right, Rights};

/// How long a connection may go on with rights that the file no longer gives.
const STALENESS: Duration = Duration::from_secs(1);

/// The users in a `users.toml`, following its changes. Clones are cheap.
///
/// The file is read for each login, and at most once a second while rights are asked for. So an idle process never
/// touches it.
#[derive(Clone)]
pub struct Users(Arc<Mutex<Known>>);

struct Known {
    path: PathBuf,
    /// What the latest reading gave, so that each mistake is logged once.
    text: Option<Result<String, String>>,
    read_at: Instant,
    /// The latest version that made sense.
    file: Arc<UsersFile>,
}

/// Proof that somebody knew a user's password. It lapses if the user is removed, or the password is changed.
#[derive(Clone, Debug)]
pub struct Login {
    name: String,
    credential: Credential,
}

/// Who is at the other end of a connection.
#[derive(Clone, Debug)]
pub enum Caller {
    /// One of the cluster's machines, or anybody at all if the cluster has no credentials.
    Trusted,
    /// Somebody who has logged in.
    User(Users, Login),
}

impl Users {
    /// Follows the file at `path`. While it cannot be used, the users stay as they were: at first, none.
    ///
    /// A mistake in it must not stop the job, whose processes have certificates and need no users.
    pub fn open(path: impl Into<PathBuf>) -> Users {
        let mut known = Known { path: path.into(), text: None, read_at: Instant::now(), file: Arc::default() };
        known.reread();
        Users(Arc::new(Mutex::new(known)))
    }

    /// Checks a password. Neither the answer nor its timing tells an unknown user from a wrong password.
    pub fn check_password(&self, name: &str, password: &str) -> Option<Login> {
        let credential = self.file(Duration::ZERO).credential(name);
        if !credential.matches(password) {
            credential.note_failure(name);
            return None;
        }
        Some(Login::new(name.to_owned(), credential))
    }

    /// Answers a SCRAM client that claims to be `name`, in the same way whether or not there is such a user.
    pub fn challenge(&self, name: &str, greeting: &Greeting) -> (Challenge, String) {
        Challenge::new(name, self.file(Duration::ZERO).credential(name), greeting)
    }

    /// What `login` may do now, or `None` if it has lapsed. Ask for every request.
    pub fn rights(&self, login: &Login) -> Option<Rights> {
        self.file(STALENESS).rights(&login.name, &login.credential)
    }

    fn file(&self, staleness: Duration) -> Arc<UsersFile> {
        let mut known = self.0.lock().expect("a panic ends the process");
        if known.read_at.elapsed() >= staleness {
            known.reread();
        }
        known.file.clone()
    }
}

impl Known {
    fn reread(&mut self) {
        self.read_at = Instant::now();
        let text = weir_runtime::text::read(&self.path).map_err(|cause| cause.to_string());
        if self.text.as_ref() == Some(&text) {
            return;
        }
        let path = self.path.display();
        match self.text.insert(text).clone().and_then(|text| UsersFile::parse(&text)) {
            Ok(file) => {
                tracing::info!("{path} has {} users", file.users().count());
                self.file = Arc::new(file);
            }
            Err(cause) => tracing::error!("cannot use {path}, so the users stay as they were: {cause}"),
        }
    }
}

impl fmt::Debug for Users {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Users")
    }
}

impl Login {
    pub(crate) fn new(name: String, credential: Credential) -> Login {
        Login { name, credential }
    }

    /// The user's name.
    pub fn name(&self) -> &str {
        &self.name
    }
}

impl Caller {
    /// What the caller may do now, or `None` if its login has lapsed.
    pub fn rights(&self) -> Option<Rights> {
        match self {
            Caller::Trusted => Some(Rights::ALL),
            Caller::User(users, login) => users.rights(login),
        }
    }

    /// How many users have `right` for anything, if the caller is a user. The trusted share nothing with those.
    pub fn peers_with(&self, right: Right) -> u32 {
        match self {
            Caller::Trusted => 1,
            Caller::User(users, _) => {
                users.file(STALENESS).users().filter(|(_, it)| it.allow_some(right)).count() as u32
            }
        }
    }
}
