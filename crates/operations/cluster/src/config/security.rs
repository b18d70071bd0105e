//! The section `[security]`: where a cluster's credentials are.

use std::net::{IpAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use weir_engine::Connections;
use weir_runtime::Credentials;
use weir_security::Authority;

use super::{Config, Machine};

/// A cluster with this section speaks only TLS, on every port.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Security {
    /// Where each machine finds a folder with its own name. A relative path starts beside `cluster.toml`.
    pub credentials: PathBuf,
}

impl Default for Security {
    fn default() -> Security {
        Security { credentials: "credentials".into() }
    }
}

impl Config {
    /// What the processes of `machine` prove themselves with, if the cluster is secured.
    pub fn credentials(&self, machine: &Machine) -> Result<Option<Credentials>> {
        let Some(folder) = self.credentials_folder(machine) else { return Ok(None) };
        let (name, place) = (&machine.name, folder.display());
        ensure!(
            folder.is_dir(),
            "the cluster is secured, but there is no {place}. Copy it from where the credentials were created. \
             For a new machine, first run `weir credentials issue --name {name} --host {}` there",
            machine.host
        );
        let credentials = Credentials::load(&folder)?;
        if let Some(advertised) = machine.advertised_address() {
            let advice = || format!("`advertised` needs a new certificate: run `weir credentials issue --name {name}`");
            credentials.check_host(&advertised.host).with_context(advice)?;
        }
        // This comes last, since later certificates are held to it too.
        credentials.check_host(&machine.host)?;
        Ok(Some(credentials))
    }

    /// What a command on this computer proves itself with: the operator's folder, or else that of a machine.
    pub fn operator_credentials(&self) -> Result<Option<Credentials>> {
        let Some(folder) = self.operator_folder() else { return Ok(None) };
        ensure!(
            folder.is_dir(),
            "the cluster is secured, but there is no {}. Copy it from where the credentials were created",
            folder.display()
        );
        Ok(Some(Credentials::load(&folder)?))
    }

    /// The certificate that clients must trust, if the cluster is secured.
    pub fn authority_file(&self) -> Option<PathBuf> {
        let shared = self.security.as_ref()?.credentials.join(Credentials::AUTHORITY_FILE);
        let held = self.operator_folder()?.join(Credentials::AUTHORITY_FILE);
        Some(if !shared.exists() && held.exists() { held } else { shared })
    }

    /// Where the password of one of the first users was put, on the computer where the credentials were created.
    pub fn password_file(&self, user: &str) -> Option<PathBuf> {
        Some(Authority::password_file(&self.security.as_ref()?.credentials, user))
    }

    /// The cluster's authority, on the computer where the credentials were created.
    pub fn authority(&self) -> Result<Authority> {
        let security = self.security.as_ref().context("the cluster is not secured: see `weir credentials create`")?;
        Authority::open(&security.credentials)
    }

    /// Makes an authority, the first users, and the folders of all machines and of the operator, in `root`.
    pub fn create_credentials(&self, root: &Path) -> Result<()> {
        self.issue_credentials(&Authority::create(root)?)
    }

    /// Does that with the authority and the users of the folder `original`, which may be `root` itself.
    pub fn inherit_credentials(&self, original: &Path, root: &Path) -> Result<()> {
        let authority = Authority::open(original)?;
        if root.exists() {
            let is_same = root.canonicalize()? == original.canonicalize()?;
            ensure!(is_same, "{} exists. Nothing was changed. Move it away first", root.display());
            return self.issue_credentials(&authority);
        }
        self.issue_credentials(&authority.copy_to(root)?)
    }

    fn issue_credentials(&self, authority: &Authority) -> Result<()> {
        for machine in &self.machines {
            authority.issue_to_machine(&machine.name, &machine.certified_hosts())?;
        }
        authority.issue_to_operator().map(drop)
    }

    /// Refuses to let `machine` listen where other computers could reach it with no proof of who they are.
    pub fn check_exposure(&self, machine: &Machine) -> Result<()> {
        if let Some(host) =
            machine.certified_hosts().split(',').find(|host| self.security.is_none() && !is_loopback(host))
        {
            bail!(
                "machine {} would listen beyond loopback, as {host}, and the cluster has no credentials: whoever reaches \
                 it could read and change every bill. Nothing was started. Run `weir credentials create` (see \
                 docs/security.md), or accept that with --insecure",
                machine.name
            );
        }
        Ok(())
    }

    /// Refuses clear text to an outside system on another computer, unless the operator has accepted that, or it was so `before`.
    pub fn check_clear_text(&self, before: &Connections) -> Result<()> {
        // Such a cluster runs only with `--insecure`, which accepts clear text on its network.
        if self.machines.iter().any(|machine| self.check_exposure(machine).is_err()) {
            return Ok(());
        }
        let is_new = |(system, _): &(&str, &str)| unasked_clear_text(before).all(|(former, _)| former != *system);
        let Some((system, host)) = unasked_clear_text(&self.connections).find(is_new) else { return Ok(()) };
        bail!(
            "whoever is on the way to {host} could read and change the job's data, since `{system}` has no `tls`. Nothing \
             was changed. Add the section [{system}.tls], or accept that by setting `{system}.clear_text` to true"
        )
    }

    pub(crate) fn credentials_folder(&self, machine: &Machine) -> Option<PathBuf> {
        Some(self.security.as_ref()?.credentials.join(&machine.name))
    }

    pub(super) fn operator_folder(&self) -> Option<PathBuf> {
        let own = self.security.as_ref()?.credentials.join(Authority::OPERATOR);
        if own.is_dir() {
            return Some(own);
        }
        let mut machines = self.machines.iter().filter_map(|machine| self.credentials_folder(machine));
        machines.find(|folder| folder.is_dir()).or(Some(own))
    }
}

/// The sections that lead beyond loopback with neither `tls` nor `clear_text`, each with the host. A bucket's `http://` is consent.
fn unasked_clear_text(connections: &Connections) -> impl Iterator<Item = (&'static str, &str)> {
    let postgres = connections.postgres.iter().filter(|it| it.tls.is_none() && !it.clear_text);
    let kafka = connections.kafka.iter().filter(|it| it.tls.is_none() && !it.clear_text);
    let brokers = kafka.flat_map(|it| &it.brokers).map(|broker| ("kafka", broker.host.as_str()));
    postgres
        .map(|it| ("postgres", it.host.as_str()))
        .chain(brokers)
        .filter(|(_, host)| !is_loopback(host) && !host.starts_with('/'))
}

/// Any other name may resolve to another address by the time that it is used.
fn is_loopback(host: &str) -> bool {
    match host.parse::<IpAddr>() {
        Ok(address) => address.is_loopback(),
        Err(_) if host != "localhost" => false,
        Err(_) => (host, 0).to_socket_addrs().is_ok_and(|mut found| found.all(|it| it.ip().is_loopback())),
    }
}
