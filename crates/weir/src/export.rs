//! A savepoint as a folder of files.
//!
//! Each state has a file of chunks: a length, a checksum, and that many bytes of entries. `savepoint.json` says what
//! they are. It is written last, so a folder that has it is whole. It has a checksum of its own and a digest of each
//! file, so a file of another export is noticed.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use crc_fast::crc32_iscsi;
use ring::digest::{self, SHA256};
use serde::{Deserialize, Serialize};
use weir_engine::import::{Consent, Import};
use weir_engine::stored::{Export, Origin};
use weir_engine::{Environment, Job};
use weir_runtime::Format;

use crate::program::hexadecimal;

/// It covers the encoding of the entries too, so it must rise with that of saved state.
/// Versions 6 and 7 differ only in that they do not say whether they are [complete](Origin::incomplete).
const FORMAT: Format = Format { name: "the exported savepoint", oldest: 6, version: 8 };
const INDEX: &str = "savepoint.json";
const CHUNK_BYTES: usize = 256 << 10;

#[derive(Serialize, Deserialize)]
struct Index {
    format: u32,
    origin: Origin,
    /// The name of each state, the length of its file, and the digest of its chunks' headers.
    states: Vec<(String, u64, String)>,
    checksum: String,
}

impl Index {
    fn due_checksum(&self) -> Result<String> {
        Ok(hexadecimal(digest::digest(&SHA256, &serde_json::to_vec(&(&self.origin, &self.states))?)))
    }
}

/// Writes the savepoint `name` to `folder`, which must not exist.
pub(crate) async fn write(environment: &Environment, job: &Job, name: &str, folder: &Path) -> Result<Origin> {
    let export = Export::open(environment, job, name).await?;
    fs::create_dir(folder).with_context(|| format!("cannot create {}: name a new folder", folder.display()))?;
    let mut index =
        Index { format: FORMAT.version, origin: export.origin(), states: Vec::new(), checksum: String::new() };
    for (number, state) in export.states().enumerate() {
        let written = write_state(&export, state, &state_path(folder, number)).await;
        let (bytes, digest) =
            written.with_context(|| format!("cannot export `{state}`, so {} is of no use", folder.display()))?;
        index.states.push((state.to_owned(), bytes, digest));
    }
    // As late as can be, since the sources may have got more meanwhile.
    index.origin.incomplete = Some(export.shortfalls().await);
    index.checksum = index.due_checksum()?;
    File::open(folder)?.sync_all()?;
    let mut file = File::create_new(folder.join(INDEX))?;
    file.write_all(&serde_json::to_vec_pretty(&index)?)?;
    file.sync_all()?;
    [folder, &folder.join("..")].into_iter().try_for_each(|folder| File::open(folder)?.sync_all())?;
    Ok(index.origin)
}

async fn write_state(export: &Export, state: &str, path: &Path) -> Result<(u64, String)> {
    let (file, mut chunk, mut headers) = (File::create_new(path)?, Vec::new(), digest::Context::new(&SHA256));
    let mut flush = |chunk: &mut Vec<u8>| {
        let header = [u32::try_from(chunk.len())?, crc32_iscsi(chunk)].map(u32::to_le_bytes);
        headers.update(header.as_flattened());
        [header.as_flattened(), chunk].into_iter().try_for_each(|bytes| (&file).write_all(bytes))?;
        chunk.clear();
        anyhow::Ok(())
    };
    let written = export.for_each(state, |entry| {
        postcard::to_io(&entry, &mut chunk)?;
        if chunk.len() >= CHUNK_BYTES { flush(&mut chunk) } else { Ok(()) }
    });
    written.await?;
    if !chunk.is_empty() {
        flush(&mut chunk)?;
    }
    file.sync_all()?;
    Ok((file.metadata()?.len(), hexadecimal(headers.finish())))
}

/// An export that was written to its end.
pub(crate) struct Folder {
    path: PathBuf,
    index: Index,
}

impl Folder {
    pub fn open(path: &Path) -> Result<Folder> {
        let incomplete = || format!("{} is not a complete export of a savepoint", path.display());
        let text = fs::read(path.join(INDEX)).with_context(incomplete)?;
        let version = &serde_json::from_slice::<serde_json::Value>(&text).with_context(incomplete)?["format"];
        FORMAT.check(version)?;
        let index: Index = serde_json::from_slice(&text).with_context(incomplete)?;
        ensure!(
            index.checksum == index.due_checksum()?,
            "{} is damaged, or was edited: copy or export it again",
            path.join(INDEX).display()
        );
        Ok(Folder { path: path.to_owned(), index })
    }

    pub fn origin(&self) -> &Origin {
        &self.index.origin
    }

    pub async fn read_into(&self, import: &Import, consent: Consent) -> Result<()> {
        import.carry_on_from(self.origin(), consent).await?;
        let (all_bytes, mut read_bytes) = (self.index.states.iter().map(|(_, bytes, _)| bytes).sum::<u64>(), 0);
        for (number, (state, bytes, digest)) in self.index.states.iter().enumerate() {
            let path = state_path(&self.path, number);
            let unreadable = || format!("cannot read {}: copy or export it again", path.display());
            let mut file = File::open(&path).with_context(unreadable)?.take(*bytes);
            let mut headers = digest::Context::new(&SHA256);
            while file.limit() > 0 {
                let chunk = read_chunk(&mut file, &mut headers).with_context(unreadable)?;
                let mut rest = &chunk[..];
                while !rest.is_empty() {
                    let entry;
                    (entry, rest) = postcard::take_from_bytes(rest)?;
                    import.load(state, entry)?;
                }
                read_bytes += chunk.len();
                import.advance(read_bytes as f64 / all_bytes as f64).await;
            }
            ensure!(hexadecimal(headers.finish()) == *digest, "{}: it is not of this export", unreadable());
        }
        Ok(())
    }
}

fn read_chunk(file: &mut impl Read, headers: &mut digest::Context) -> Result<Vec<u8>> {
    let mut header = [[0; 4]; 2];
    file.read_exact(header.as_flattened_mut())?;
    headers.update(header.as_flattened());
    let ([length, checksum], mut chunk) = (header.map(u32::from_le_bytes), Vec::new());
    file.take(length.into()).read_to_end(&mut chunk)?;
    ensure!(!chunk.is_empty() && crc32_iscsi(&chunk) == checksum, "it is damaged");
    Ok(chunk)
}

fn state_path(folder: &Path, number: usize) -> PathBuf {
    folder.join(format!("state-{number}"))
}
