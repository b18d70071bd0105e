use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use serde::{Deserialize, Serialize};

use crate::Rights;
use crate::scram::{Credential, random_text};

/// The file's name in a credentials folder.
pub const USERS_FILE: &str = "users.toml";

const FORMAT: u32 = 1;
const HEADER: &str = "# Change this with `weir user`, and copy it to every machine. Keep it secret.\n";
const SHORTEST_PASSWORD: usize = 12;
/// PostgreSQL's clients cut longer ones short.
const LONGEST_NAME: usize = 63;

/// What a `users.toml` says.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UsersFile {
    format: u32,
    /// Gives each name that is no user's a salt, which is the same on every machine, as a user's is.
    decoy_key: String,
    #[serde(default)]
    users: BTreeMap<String, User>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct User {
    rights: Rights,
    verifier: Credential,
}

/// A password of 144 random bits, which needs no quoting in a shell or a URL.
pub fn new_password() -> String {
    random_text()
}

impl UsersFile {
    /// Reads the file at `path`.
    pub fn read(path: &Path) -> Result<UsersFile> {
        let text = weir_runtime::text::read(path)?;
        UsersFile::parse(&text).map_err(|cause| anyhow!("cannot use {}: {cause}", path.display()))
    }

    /// Changes the file at `path`, or makes it. Readers see all of the change or none, and editors take turns.
    pub fn edit(path: &Path, change: impl FnOnce(&mut UsersFile) -> Result<()>) -> Result<()> {
        let folder = path.parent().filter(|folder| *folder != Path::new("")).unwrap_or(Path::new("."));
        let turn = File::open(folder).with_context(|| format!("cannot open {}", folder.display()))?;
        turn.lock()?;
        let mut file = if path.try_exists()? { UsersFile::read(path)? } else { UsersFile::default() };
        change(&mut file)?;
        file.replace(path, folder).with_context(|| format!("cannot write {}", path.display()))?;
        Ok(turn.sync_all()?)
    }

    /// Adds a user, or replaces the one of that name.
    pub fn set(&mut self, name: &str, password: &str, rights: Rights) -> Result<()> {
        let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.@".contains(&byte));
        ensure!(
            is_plain && (1..=LONGEST_NAME).contains(&name.len()),
            "a user's name has 1 to {LONGEST_NAME} letters, digits and any of - _ . @"
        );
        // PostgreSQL's clients normalize other characters, and Kafka's do not.
        let is_ascii = password.bytes().all(|byte| (b' '..=b'~').contains(&byte));
        ensure!(
            is_ascii && password.len() >= SHORTEST_PASSWORD,
            "a password has at least {SHORTEST_PASSWORD} characters, all of them printable ASCII"
        );
        self.users.insert(name.to_owned(), User { rights, verifier: Credential::new(password) });
        Ok(())
    }

    /// Removes a user, who must exist.
    pub fn remove(&mut self, name: &str) -> Result<()> {
        self.users.remove(name).map(drop).with_context(|| format!("there is no user `{name}`; see `weir user list`"))
    }

    /// Each user's name and rights.
    pub fn users(&self) -> impl Iterator<Item = (&str, &Rights)> {
        self.users.iter().map(|(name, user)| (name.as_str(), &user.rights))
    }

    /// The error gives a line's number and not its text, which may be secret.
    pub(super) fn parse(text: &str) -> Result<UsersFile, String> {
        let file: UsersFile = toml::from_str(text).map_err(|error| {
            let line = text[..error.span().map_or(0, |span| span.start)].matches('\n').count() + 1;
            format!("line {line} is malformed. Mend it, or copy the file from another machine")
        })?;
        match file.format {
            FORMAT => Ok(file),
            other => Err(format!("it has format {other}, and this build reads {FORMAT}")),
        }
    }

    /// The user's credential, or else one that looks like it and that no password matches.
    pub(super) fn credential(&self, name: &str) -> Credential {
        let decoy = Credential::decoy(&self.decoy_key, name);
        self.users.get(name).map_or(decoy, |user| user.verifier.clone())
    }

    pub(super) fn rights(&self, name: &str, credential: &Credential) -> Option<Rights> {
        self.users.get(name).filter(|user| user.verifier == *credential).map(|user| user.rights.clone())
    }

    fn replace(&self, path: &Path, folder: &Path) -> Result<()> {
        // Only its owner may read a temporary file.
        let mut draft = tempfile::NamedTempFile::new_in(folder)?;
        if let Ok(old) = path.metadata() {
            // Otherwise an edit by root would lock the cluster's own account out.
            std::os::unix::fs::fchown(&draft, Some(old.uid()), Some(old.gid()))?;
            draft.as_file().set_permissions(old.permissions())?;
        }
        write!(draft, "{HEADER}{}", toml::to_string(self)?)?;
        draft.as_file().sync_all()?;
        draft.persist(path)?;
        Ok(())
    }
}

impl Default for UsersFile {
    fn default() -> UsersFile {
        UsersFile { format: FORMAT, decoy_key: random_text(), users: BTreeMap::new() }
    }
}
