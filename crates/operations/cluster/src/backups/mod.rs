//! Backups of real clusters: where they lie, and how they reach the job's bucket and its programs.

mod restore;
pub(crate) mod systems;

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use anyhow::{Context, Result, bail, ensure};
use async_trait::async_trait;
use bytes::Bytes;
use siphasher::sip::SipHasher13;
use weir::S3Objects;
use weir::connections::S3;
pub use weir_backup::{Backup, Copier, Keep, Moment, Pass, Schedule, Summary, show_time};
use weir_backup::{Circumstances, Origin, Place};
use weir_catalog::backups::PlaceIdentity;
use weir_catalog::job::Program;
use weir_catalog::plan::Plan;
use weir_engine::Objects;
use weir_runtime::{Host, real};

pub(crate) use self::restore::Filling;
pub use self::restore::{COPY_OF_FINAL, RestoreOptions, Restored};
use crate::computer::birth;
use crate::local::anchors;
use crate::{Config, Peers, machine};

/// Where a backup lies.
#[derive(Clone, Debug)]
pub enum Location {
    /// In this folder.
    Folder(PathBuf),
    /// Under this prefix of a bucket.
    Bucket(S3),
}

impl Location {
    /// Reads a folder's path, or `s3://BUCKET/PREFIX?NAME=VALUE&…` with the other fields of a section `[s3]`.
    pub fn parse(place: &Path) -> Result<Location> {
        let Some((scheme, address)) = place.to_str().and_then(|text| text.split_once("://")) else {
            return Ok(Location::Folder(std::path::absolute(place)?));
        };
        ensure!(scheme == "s3", "a backup lies in a folder, or in s3://BUCKET/PREFIX, and not in {scheme}://");
        let (path, options) = address.split_once('?').unwrap_or((address, ""));
        let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
        let (bucket, prefix) = (bucket.to_owned(), prefix.trim_end_matches('/').to_owned());
        let mut s3 = S3 { bucket, prefix, endpoint: None, region: None, credentials_file: None };
        for option in options.split('&').filter(|option| !option.is_empty()) {
            match option.split_once('=') {
                Some(("endpoint", url)) => s3.endpoint = Some(url.into()),
                Some(("region", region)) => s3.region = Some(region.into()),
                Some(("credentials_file", path)) => s3.credentials_file = Some(path.into()),
                _ => bail!("after the `?`, a bucket takes only endpoint=URL, region=NAME and credentials_file=PATH"),
            }
        }
        Ok(Location::Bucket(s3))
    }

    pub(crate) fn open(&self, host: &Host) -> Place {
        match self {
            Location::Folder(path) => Place::folder(host, real::folder(path), path.display().to_string())
                .identified_by(Rc::new(identify_folder)),
            Location::Bucket(s3) => {
                let endpoint = s3.endpoint.as_deref().unwrap_or_default().trim_end_matches('/').to_owned();
                let place = Place::bucket(host, Rc::new(S3Objects::new(s3)));
                let own = place.location();
                let address = SipHasher13::new().hash(format!("{endpoint} {}/{}", s3.bucket, s3.prefix).as_bytes());
                place.identified_by(Rc::new(move |at, _| (at == own).then_some(PlaceIdentity { birth: None, address })))
            }
        }
    }

    /// Does `work` with a copier from the cluster of `file` to here. `dir` is that cluster's folder, if it is a local one.
    ///
    /// `reload` reads its description again, for when none of the known voters answers.
    pub fn back_up<T>(
        &self,
        file: &Config,
        dir: Option<&Path>,
        reload: Box<dyn Fn() -> Result<Config>>,
        work: impl AsyncFnOnce(Copier) -> Result<T>,
    ) -> Result<T> {
        let folder = dir.map(Path::canonicalize).transpose()?.and_then(|dir| dir.to_str().map(str::to_owned));
        let circumstances = Circumstances { is_secured: file.security.is_some(), folder, deployment: file.deployment };
        file.as_the_cluster_has_it()?;
        dir.inspect(|dir| anchors::cast(file, dir));
        let mut made = None;
        if let Location::Folder(path) = self {
            made = (!path.exists()).then_some(path);
            crate::private::adopt_folder(path).with_context(|| format!("cannot create {}", path.display()))?;
            crate::sync_parent(path)?;
        }
        let outcome = real::run_as(".".as_ref(), file.operator_credentials()?, async |host| {
            let place = self.open(&host);
            work(Copier::new(RunningCluster { host, file: file.clone(), reload, circumstances }, place)).await
        });
        // This fails unless it is still empty.
        _ = made.map(std::fs::remove_dir);
        outcome
    }

    /// Does `work` with the backup that lies here, as of its last moment at or before `at_ms`, or else its newest.
    pub fn read<T>(&self, at_ms: Option<i64>, work: impl AsyncFnOnce(&Backup) -> Result<T>) -> Result<T> {
        real::run(".".as_ref(), async |host| work(&Backup::open_at(&self.open(&host), at_ms).await?).await)
    }

    /// Verifies every byte of that moment, or else of all, and changes nothing.
    pub fn check(&self, at_ms: Option<i64>) -> Result<Summary> {
        real::run(".".as_ref(), async |host| match at_ms {
            Some(at_ms) => Ok(Backup::check_at(&self.open(&host), at_ms).await?.summary()),
            None => Ok(Backup::check(&self.open(&host)).await?.summary()),
        })
    }
}

/// A copy that is made of hard links has the same label, and one that is put back into the folder has the same folder.
fn identify_folder(folder: &str, label: &str) -> Option<PlaceIdentity> {
    let (label, folder) = (Path::new(folder).join(label).metadata().ok()?, Path::new(folder).metadata().ok()?);
    let birth = birth(&folder).zip(birth(&label)).map(|(folder, label)| folder.wrapping_add(label));
    Some(PlaceIdentity { birth, address: folder.ino() ^ label.ino().rotate_left(32) })
}

struct RunningCluster {
    host: Host,
    file: Config,
    reload: Box<dyn Fn() -> Result<Config>>,
    circumstances: Circumstances,
}

#[async_trait(?Send)]
impl Origin for RunningCluster {
    fn identity(&self) -> weir_meta::Identity {
        self.file.tool()
    }

    async fn find_again(&self) -> weir_meta::Identity {
        let is_same = |file: &Config| (file.id, file.deployment) == (self.file.id, self.file.deployment);
        let file = (self.reload)().ok().filter(is_same).unwrap_or_else(|| self.file.clone());
        let plan = file.plan_after_moves(&self.host, "").await;
        plan.map_or_else(|| file.tool(), |plan| file.following(&plan).tool())
    }

    fn circumstances(&self) -> Circumstances {
        self.circumstances.clone()
    }

    fn bucket(&self, plan: &Plan) -> Option<Rc<dyn Objects>> {
        Some(Rc::new(S3Objects::new(&self.file.following(plan).connections.s3?)))
    }

    async fn program(&self, plan: &Plan, program: &Program) -> Result<Bytes> {
        let peers = Peers::new(&self.host, self.file.realm());
        for machine in &self.file.following(plan).machines {
            if let Ok(file) = machine::download_program(&self.host, &peers, machine, program).await {
                return Ok(file.into());
            }
        }
        bail!("no machine that answers has it: see `weir status`")
    }
}
