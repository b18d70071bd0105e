//! Works out `weir::BUILD`, a hash of the source that a job's program and the `weir` command have in common.

use std::hash::Hasher;
use std::path::Path;
use std::{fs, io};

use siphasher::sip::SipHasher13;

/// The crates that define what the two say to each other. A change in any of them recompiles this one anyway.
const CRATES: [&str; 10] = [
    "foundation/catalog",
    "processing/engine",
    "foundation/health",
    "services/kafka",
    "services/ledger",
    "foundation/meta",
    "foundation/runtime",
    "processing/state",
    "foundation/store",
    "weir",
];

fn main() -> io::Result<()> {
    let mut hasher = SipHasher13::new();
    for name in CRATES {
        let source = format!("../{name}/src");
        println!("cargo::rerun-if-changed={source}");
        hash_folder(Path::new(&source), &mut hasher)?;
    }
    println!("cargo::rustc-env=WEIR_BUILD={:016x}", hasher.finish());
    Ok(())
}

fn hash_folder(folder: &Path, hasher: &mut impl Hasher) -> io::Result<()> {
    let mut paths = fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.sort();
    for path in paths {
        if path.is_dir() {
            hash_folder(&path, hasher)?;
        } else if path.is_file() && path.extension().is_some_and(|extension| extension == "rs") {
            hasher.write(&fs::read(path)?);
        }
    }
    Ok(())
}
