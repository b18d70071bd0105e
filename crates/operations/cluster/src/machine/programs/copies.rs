//! Making a machine's copy of a program, from a file on this computer or from another machine.
//!
//! A copy gets its name only once its digest has been compared with the catalog's, so no source has to be trusted.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use rustix::fs::Access;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use weir::program::{Image, OWN_IMAGE, Vouched};
use weir_catalog::job::Program;
use weir_runtime::Host;

use super::{FOLDER, Site};
use crate::{Machine, Peers, Role};

/// Where a machine gives out its copies. Only those who may administer can ask, since a program may hold secrets.
pub const PIECE_PATH: &str = "/api/programs/piece";
/// Each piece is synced by itself, so that the voter and the store never wait behind a whole program.
const PIECE_BYTES: u64 = 4 << 20;
const ASKING_PATIENCE: Duration = Duration::from_secs(3);
const PIECE_PATIENCE: Duration = Duration::from_secs(15);
/// What a copy of the running `weir` must leave free. The job runs without that copy, and not without room.
const SPARED_BYTES: u64 = 512 << 20;

/// Asks for a part of a program. The answer is the size of the whole in 8 bytes, and then that part.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Piece {
    program: Program,
    offset: u64,
    length: u64,
}

enum Source {
    File(PathBuf),
    Machine(Machine),
}

/// Where the machine with the folder `dir` keeps its copy of `program`.
pub fn copy_of(Program { path, digest, .. }: &Program, dir: &Path) -> Result<PathBuf> {
    ensure!(digest.len() == 64 && digest.bytes().all(|it| it.is_ascii_hexdigit()), "that is not a SHA-256");
    Ok(dir.join(FOLDER).join(digest).join(Path::new(path).file_name().context("that is not a file's path")?))
}

impl Site {
    /// This machine's copy of `program`. If there is no sound one, it is made from the file at the program's path.
    pub(crate) async fn keep_from_path(&self, program: &Program) -> Result<Vouched> {
        if let Some(copy) = self.sound_copy(program).await? {
            return Ok(copy);
        }
        self.check_file(program.path.as_ref(), program).await?;
        self.copy_from(Source::File(program.path.clone().into()), program).await
    }

    /// This machine's copy of `program`. If there is no sound one, it is made from wherever the program still exists.
    pub(super) async fn keep(&self, program: &Program) -> Result<Vouched> {
        if let Some(copy) = self.sound_copy(program).await? {
            return Ok(copy);
        }
        if self.programs.is_own_image(program).await {
            return self.copy_from(Source::File(OWN_IMAGE.into()), program).await;
        }
        let mut sources = Vec::new();
        // A process holds on to its file, even if that has been deleted.
        let job = self.processes().into_iter().filter(|it| matches!(it.role, Role::Coordinator | Role::Worker));
        let running = job.take(1).map(|process| PathBuf::from(format!("/proc/{}/exe", process.pid)));
        let mut failure = None;
        for file in [program.path.clone().into()].into_iter().chain(running) {
            match self.check_file(&file, program).await {
                Ok(_) => sources.push(Source::File(file)),
                Err(error) => _ = failure.get_or_insert(error),
            }
        }
        if sources.is_empty() {
            sources.extend(self.machines_that_have(program).await.map(Source::Machine));
        }
        for source in sources {
            match self.copy_from(source, program).await {
                Ok(copy) => return Ok(copy),
                Err(error) => failure = Some(error),
            }
        }
        Err(failure.expect("its path has failed, or a source has"))
    }

    async fn check_file(&self, file: &Path, program: &Program) -> Result<Vouched> {
        self.programs.read(file).await?.vouched_by(program)
    }

    /// The copy, if it has the right bytes. One that has lost the right to be run gets it back.
    pub(super) async fn sound_copy(&self, program: &Program) -> Result<Option<Vouched>> {
        let copy = copy_of(program, &self.dir())?;
        let may_run = || rustix::fs::access(&copy, Access::READ_OK | Access::EXEC_OK).is_ok();
        if !may_run() {
            _ = crate::private::restrict(&copy);
        }
        let Ok(sound) = self.check_file(&copy, program).await else { return Ok(None) };
        ensure!(may_run(), "{} may not be run: see who owns it, and whether its disk is `noexec`", copy.display());
        Ok(Some(sound))
    }

    async fn machines_that_have(&self, program: &Program) -> impl Iterator<Item = Machine> {
        let (config, own) = (self.config(), self.machine().name);
        let piece = Piece { program: program.clone(), offset: 0, length: 0 };
        let ask = async |machine: &Machine| {
            let answer = self.host.timeout(ASKING_PATIENCE, self.peers.fetch(machine, PIECE_PATH, &piece)).await;
            answer.ok()?.map(|_| machine.clone())
        };
        let answers = join_all(config.machines.iter().filter(|machine| machine.name != own).map(ask)).await;
        let mut machines = Vec::from_iter(answers.into_iter().flatten());
        // So that they do not all ask the same one.
        machines.sort_by_cached_key(|_| self.host.random());
        machines.into_iter()
    }

    /// Answers another machine, from a sound copy or from the running `weir`.
    pub async fn give_piece(&self, piece: Piece) -> Result<Vec<u8>> {
        match self.sound_copy(&piece.program).await? {
            Some(copy) => read_piece(copy.path().into(), &piece).await,
            None if self.programs.is_own_image(&piece.program).await => read_piece(OWN_IMAGE.into(), &piece).await,
            None => bail!("this machine does not have that program"),
        }
    }

    async fn copy_from(&self, source: Source, program: &Program) -> Result<Vouched> {
        let _turn = self.programs.writing.lock().await;
        if let Some(copy) = self.sound_copy(program).await? {
            return Ok(copy);
        }
        let copy = copy_of(program, &self.dir())?;
        let draft = Draft(copy.with_file_name(".draft"));
        self.write_draft(&source, program, &draft.0).await.context("cannot copy it")?;
        let program_copied = program.clone();
        let finish = move || {
            Image::read(&draft.0)?.vouched_by(&program_copied)?;
            fs::rename(&draft.0, &copy)?;
            anyhow::Ok(copy.ancestors().take(3).try_for_each(crate::sync_parent)?)
        };
        // This goes on if the caller is cancelled, and nobody else may write the draft meanwhile.
        let finishing = self.programs.finishing.clone().lock_owned().await;
        spawn_blocking(move || (finish(), finishing).0).await??;
        self.sound_copy(program).await?.context("the copy has just been changed")
    }

    async fn write_draft(&self, source: &Source, program: &Program, draft: &Path) -> Result<()> {
        drop(self.programs.finishing.lock().await);
        let (size, _) = self.take_piece(source, Piece { program: program.clone(), offset: 0, length: 0 }).await?;
        _ = fs::remove_file(draft);
        let is_spare = matches!(source, Source::File(file) if file == OWN_IMAGE);
        let needed = size + if is_spare { SPARED_BYTES } else { 0 };
        if self.host.disk().free_bytes().await? < needed {
            bail!("that needs {} MiB of free space", needed >> 20);
        }
        fs::create_dir_all(draft.parent().expect("it lies in a folder"))?;
        let mut file = File::create_new(draft)?;
        crate::private::restrict(draft)?;
        for offset in (0..size).step_by(PIECE_BYTES as usize) {
            let piece = Piece { program: program.clone(), offset, length: PIECE_BYTES };
            let (_, bytes) = self.take_piece(source, piece).await?;
            let write = move || file.write_all_at(&bytes, offset).and_then(|()| file.sync_all()).map(|()| file);
            file = spawn_blocking(write).await??;
        }
        Ok(())
    }

    /// The size of the whole, and the piece's bytes.
    async fn take_piece(&self, source: &Source, piece: Piece) -> Result<(u64, Vec<u8>)> {
        let answer = match source {
            Source::File(file) => read_piece(file.clone(), &piece).await?,
            Source::Machine(machine) => fetch_piece(&self.host, &self.peers, machine, &piece).await?,
        };
        split_answer(&answer)
    }
}

/// The whole file of `program`, from `machine`, and not yet verified.
pub(crate) async fn download_program(
    host: &Host,
    peers: &Peers,
    machine: &Machine,
    program: &Program,
) -> Result<Vec<u8>> {
    let mut file = Vec::new();
    loop {
        let piece = Piece { program: program.clone(), offset: file.len() as u64, length: PIECE_BYTES };
        let (size, bytes) = split_answer(&fetch_piece(host, peers, machine, &piece).await?)?;
        file.extend(&bytes);
        if bytes.is_empty() || file.len() as u64 >= size {
            return Ok(file);
        }
    }
}

async fn fetch_piece(host: &Host, peers: &Peers, machine: &Machine, piece: &Piece) -> Result<Vec<u8>> {
    let answer = host.timeout(PIECE_PATIENCE, peers.fetch(machine, PIECE_PATH, piece)).await;
    answer.ok().flatten().with_context(|| format!("{} has stopped sending it", machine.name))
}

fn split_answer(answer: &[u8]) -> Result<(u64, Vec<u8>)> {
    let (size, bytes) = answer.split_first_chunk().context("the answer is too short")?;
    Ok((u64::from_le_bytes(*size), bytes.to_vec()))
}

async fn read_piece(path: PathBuf, &Piece { offset, length, .. }: &Piece) -> Result<Vec<u8>> {
    let read = move || {
        let file = File::open(path)?;
        let size = file.metadata()?.len();
        let mut answer = size.to_le_bytes().to_vec();
        answer.resize(8 + length.min(PIECE_BYTES).min(size.saturating_sub(offset)) as usize, 0);
        file.read_exact_at(&mut answer[8..], offset)?;
        Ok(answer)
    };
    spawn_blocking(read).await?
}

/// A copy that is being written. One that is given up must not fill the disk.
struct Draft(PathBuf);

impl Drop for Draft {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.0);
    }
}
