//! Names of files that carry a checksum, for a store, whose names are all that it knows of its own.

use std::io;

use weir_catalog::sessions::ClusterId;
use weir_runtime::Disk;

use crate::protocol::digest;

/// All that such a name is made of.
const ALPHABET: &[u8] = b"0123456789abcdefghijklmnopqrstuvwxyz-.";

/// What the name of each file of `machine`'s store holds, so that no way of moving it hides whose it is.
pub fn mark_of_store(cluster: ClusterId, machine: &str) -> String {
    format!("{:016x}-{:016x}", cluster.realm().mark(), digest(machine.as_bytes()) as u64)
}

/// Whether a file is a copy or the bookmark of another store than the one with this [mark](mark_of_store).
pub fn is_of_another_store(file_name: &str, mark: &str) -> bool {
    let mut stems = [CheckedNames::COPIES, CheckedNames::BOOKMARKS].into_iter().filter_map(|it| it.stem(file_name));
    stems.any(|stem| !stem.contains(mark))
}

/// The names that end in a checksum and then this suffix.
#[derive(Clone, Copy)]
pub struct CheckedNames(pub &'static str);

impl CheckedNames {
    /// A damaged number would pass for a copy that the catalog has dropped, or for one that it has lost.
    pub const COPIES: CheckedNames = CheckedNames(".extent");
    /// A damaged position would stop the cluster.
    pub const BOOKMARKS: CheckedNames = CheckedNames(".bookmark");

    /// The name that says `stem`.
    pub fn name(self, stem: &str) -> String {
        format!("{stem}-{:08x}{}", digest(stem.as_bytes()) as u32, self.0)
    }

    /// What `name` says, if it is of this kind and sound.
    pub fn stem(self, name: &str) -> Option<&str> {
        let (stem, _) = name.strip_suffix(self.0)?.rsplit_once('-')?;
        (self.name(stem) == name).then_some(stem)
    }

    /// Like [`Disk::list`], after giving back each name of this kind in which one character was damaged.
    pub async fn list(self, disk: &dyn Disk) -> io::Result<Vec<(String, u64)>> {
        let mut files = disk.list().await?;
        for place in 0..files.len() {
            let Some(mended) = self.mend(&files[place].0) else { continue };
            if files.iter().all(|(name, _)| *name != mended) {
                tracing::warn!("the name of {mended} was damaged, and is given back");
                // Its kind of error must not be taken for the folder's.
                disk.rename(&files[place].0, &mended).await.map_err(io::Error::other)?;
                files[place].0 = mended;
            }
        }
        Ok(files)
    }

    fn mend(self, name: &str) -> Option<String> {
        let wrong_in_suffix = name.bytes().rev().zip(self.0.bytes().rev()).filter(|(is, due)| is != due).count();
        if wrong_in_suffix > 1 || self.stem(name).is_some() {
            return None;
        }
        let with = |place: usize, byte: u8| {
            let mut bytes = name.as_bytes().to_vec();
            bytes[place] = byte;
            String::from_utf8(bytes).ok().filter(|name| self.stem(name).is_some())
        };
        (0..name.len()).find_map(|place| ALPHABET.iter().find_map(|&byte| with(place, byte)))
    }
}
