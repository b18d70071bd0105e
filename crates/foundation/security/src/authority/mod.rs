//! A cluster's certificate authority, and the folders of credentials that it issues.
//!
//! ```text
//! credentials/
//!   authority.pem   what every client trusts
//!   authority.key   signs certificates, and never goes to a machine
//!   users.toml      the users, of which each holder's folder has a copy
//!   names.txt       what every machine is also called, such as a load balancer in front of them
//!   passwords/      one file for each of the first users
//!   m1/ m2/ …       what each machine gets
//!   operator/       what a computer needs to run `weir status` or `weir import`
//! ```

mod certificates;
#[cfg(test)]
mod tests;

use std::fs::{self, DirBuilder, File};
use std::io::{self, Read, Write};
use std::net::IpAddr;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use rcgen::KeyPair;
use weir_runtime::Credentials;

use crate::{Right, Rights, USERS_FILE, UsersFile, new_password};

const KEY_FILE: &str = "authority.key";
const PASSWORDS_FOLDER: &str = "passwords";
/// In a machine's folder: the host that its certificate is for, so that a renewal needs nothing else.
const HOST_FILE: &str = "host";
const NAMES_FILE: &str = "names.txt";

/// The folder that holds the authority's key.
pub struct Authority {
    root: PathBuf,
    key: KeyPair,
    lifetime: Duration,
}

/// Names or addresses by which clients may reach any machine. They are written with commas between them.
#[derive(Clone, Debug)]
pub struct SharedNames(Vec<String>);

impl FromStr for SharedNames {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<SharedNames> {
        let is_label = |label: &str| {
            (1..=63).contains(&label.len()) && label.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'-')
        };
        let check = |name: &str| {
            let is_name = name.len() <= 253 && name.split('.').all(is_label);
            ensure!(is_name || name.parse::<IpAddr>().is_ok(), "`{name}` is neither a host's name nor an IP address");
            Ok(name.to_owned())
        };
        text.split_terminator(',').map(check).collect::<Result<_>>().map(SharedNames)
    }
}

impl Authority {
    /// The name of the folder for operators' computers.
    pub const OPERATOR: &str = "operator";
    /// How long a certificate lasts, unless [another time](Authority::issuing_for) is chosen.
    pub const LIFETIME: Duration = Duration::from_secs(730 * 24 * 3600);
    /// The first user, who has all rights.
    pub const ADMIN: &str = "admin";
    /// The first user who may only produce.
    pub const PRODUCER: &str = "producer";
    /// The first user who may only read.
    pub const READER: &str = "reader";

    /// Makes a new authority and its first users in `root`, which must not exist.
    pub fn create(root: &Path) -> Result<Authority> {
        ensure!(
            !root.exists(),
            "{0} exists. Nothing was changed. Move it away to start over, or keep its users with --from {0}",
            root.display()
        );
        make_folder(&root.join(PASSWORDS_FOLDER))?;
        let key = certificates::new_key()?;
        write_secret(&root.join(KEY_FILE), key.serialize_pem())?;
        write_secret(&root.join(Credentials::AUTHORITY_FILE), certificates::of_authority(&key)?)?;
        let first_users = [
            (Authority::ADMIN, Rights::ALL),
            (Authority::PRODUCER, Rights::from_iter([Right::Produce])),
            (Authority::READER, Rights::from_iter([Right::Read])),
        ];
        for (name, rights) in first_users {
            let password = new_password();
            write_secret(&Authority::password_file(root, name), format!("{password}\n"))?;
            UsersFile::edit(&root.join(USERS_FILE), |users| users.set(name, &password, rights))?;
        }
        Authority::open(root)
    }

    /// The authority that was made in `root`.
    pub fn open(root: &Path) -> Result<Authority> {
        let path = root.join(KEY_FILE);
        let text = fs::read_to_string(&path).with_context(|| {
            format!("cannot read {}: do this where `weir credentials create` was run", path.display())
        })?;
        let key = KeyPair::from_pem(&text).map_err(|_| anyhow!("{} holds no key in PEM format", path.display()))?;
        Ok(Authority { root: root.to_owned(), key, lifetime: Authority::LIFETIME })
    }

    /// The same authority and users in `root`, with no holder yet.
    pub fn copy_to(&self, root: &Path) -> Result<Authority> {
        make_folder(&root.join(PASSWORDS_FOLDER))?;
        [KEY_FILE, Credentials::AUTHORITY_FILE, USERS_FILE].iter().try_for_each(|file| self.copy(file, root))?;
        let passwords =
            [Authority::ADMIN, Authority::PRODUCER, Authority::READER].map(|it| format!("{PASSWORDS_FOLDER}/{it}"));
        let optional = passwords.iter().map(String::as_str).chain([NAMES_FILE]);
        optional.filter(|file| self.root.join(file).exists()).try_for_each(|file| self.copy(file, root))?;
        Authority::open(root)
    }

    /// Where the password of the first user `name` was put.
    pub fn password_file(root: &Path, name: &str) -> PathBuf {
        root.join(PASSWORDS_FOLDER).join(name)
    }

    /// Makes its certificates last for `lifetime`.
    pub fn issuing_for(self, lifetime: Duration) -> Authority {
        Authority { lifetime, ..self }
    }

    /// Has every machine's certificate that is issued from now on also name `names`, in place of any earlier ones.
    pub fn set_shared_names(&self, SharedNames(names): &SharedNames) -> Result<()> {
        write_secret(&self.root.join(NAMES_FILE), format!("{}\n", names.join(",")))
    }

    fn shared_names(&self) -> Result<SharedNames> {
        let path = self.root.join(NAMES_FILE);
        let text = if path.exists() { fs::read_to_string(&path)? } else { String::new() };
        text.trim().parse().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Makes or replaces the folder of the machine `name`, which others reach at `host`. That may be several, separated by commas.
    pub fn issue_to_machine(&self, name: &str, host: &str) -> Result<PathBuf> {
        let is_word = !name.is_empty() && name.chars().all(|it| it.is_alphanumeric() || "-_".contains(it));
        ensure!(is_word, "a machine's name must be letters, digits, - and _");
        ensure!(![Authority::OPERATOR, PASSWORDS_FOLDER].contains(&name), "a machine cannot be called `{name}`");
        self.issue(name, Some(host))
    }

    /// Makes or replaces the folder for operators' computers. Its certificate can call any port, but serve none.
    pub fn issue_to_operator(&self) -> Result<PathBuf> {
        self.issue(Authority::OPERATOR, None)
    }

    /// Gives every holder a new key and certificate, and tells where they are. The old ones last until they expire.
    pub fn renew(&self) -> Result<Vec<PathBuf>> {
        let renew = |name: String| match name.as_str() {
            Authority::OPERATOR => self.issue_to_operator(),
            _ => {
                let path = self.root.join(&name).join(HOST_FILE);
                let host = fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
                self.issue_to_machine(&name, host.trim())
            }
        };
        self.holders()?.into_iter().map(renew).collect()
    }

    /// Copies the users to every holder's folder.
    pub fn share_users(&self) -> Result<()> {
        // Editors take the same lock, so the last copy to be written is of the last change.
        let turn = File::open(&self.root)?;
        turn.lock()?;
        self.holders()?.iter().try_for_each(|name| self.copy(USERS_FILE, &self.root.join(name)))
    }

    fn issue(&self, name: &str, host: Option<&str>) -> Result<PathBuf> {
        let (folder, key) = (self.root.join(name), certificates::new_key()?);
        let SharedNames(shared) = self.shared_names()?;
        let hosts = host.map(|host| [vec![host.to_owned()], shared].concat().join(","));
        let certificate = certificates::of_holder(&self.key, &key, name, hosts.as_deref(), self.lifetime)?;
        if !folder.exists() {
            make_folder(&folder)?;
            hand_over(&File::open(&folder)?, &self.root)?;
        }
        self.copy(Credentials::AUTHORITY_FILE, &folder)?;
        self.copy(USERS_FILE, &folder)?;
        host.map(|host| write_secret(&folder.join(HOST_FILE), format!("{host}\n"))).transpose()?;
        write_secret(&folder.join(Credentials::KEY_FILE), key.serialize_pem())?;
        write_secret(&folder.join(Credentials::CERTIFICATE_FILE), certificate)?;
        Ok(folder)
    }

    fn holders(&self) -> Result<Vec<String>> {
        let entries = fs::read_dir(&self.root)?.collect::<Result<Vec<_>, _>>()?;
        let folders = entries.iter().filter(|entry| entry.path().join(Credentials::CERTIFICATE_FILE).exists());
        let mut names: Vec<_> = folders.filter_map(|entry| entry.file_name().into_string().ok()).collect();
        names.sort();
        Ok(names)
    }

    fn copy(&self, file: &str, folder: &Path) -> Result<()> {
        let original = self.root.join(file);
        let read = || {
            let (mut file, mut contents) = (File::open(&original)?, Vec::new());
            // The copy goes to the cluster's account, which must not get at another's file by putting a link here.
            let (found, owner) = (file.metadata()?, self.root.metadata()?.uid());
            let is_owners = owner == 0 || found.uid() == owner || found.mode() & 0o004 != 0;
            ensure!(is_owners, "it has another owner than its folder: mend that with `chown`");
            file.read_to_end(&mut contents)?;
            Ok(contents)
        };
        let contents = read().with_context(|| format!("cannot read {}", original.display()))?;
        write_secret(&folder.join(file), contents)
    }
}

fn make_folder(path: &Path) -> Result<()> {
    let make = || {
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        File::open(path.join(".."))?.sync_all()
    };
    make().with_context(|| format!("cannot create {}", path.display()))
}

/// Gives `new` to the owner of `folder`, if this process may. Root must not lock the cluster's own account out.
fn hand_over(new: &File, folder: &Path) -> io::Result<()> {
    let folder = folder.metadata()?;
    match fchown(new, Some(folder.uid()), Some(folder.gid())) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(()),
        outcome => outcome,
    }
}

/// Replaces a file in one durable step. Whoever could read it still can, and a new one is for its folder's owner alone.
fn write_secret(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    let folder = path.parent().expect("every file here is in a folder");
    let write = || {
        let mut draft = tempfile::NamedTempFile::new_in(folder)?;
        match path.metadata() {
            Ok(old) => {
                fchown(&draft, Some(old.uid()), Some(old.gid()))?;
                draft.as_file().set_permissions(fs::Permissions::from_mode(old.mode() & 0o660))?;
            }
            Err(_) => hand_over(draft.as_file(), folder)?,
        }
        draft.write_all(contents.as_ref())?;
        draft.as_file().sync_all()?;
        draft.persist(path)?;
        File::open(folder)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
