//! `weir new`, which makes a job's crate or its file of SQL from `template/`.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;

use crate::output::say;

const MANIFEST: &str = include_str!("../template/Cargo.toml.in");
const STATEMENTS: &str = include_str!("../template/usage.sql");
const PLAIN_FILES: [(&str, &str); 3] = [
    ("src/main.rs", include_str!("../template/src/main.rs")),
    ("src/tests.rs", include_str!("../template/src/tests.rs")),
    (".gitignore", "/target\n/data\n"),
];
/// Cargo keeps folders of these names where it would put the program.
const NAMES_OF_CARGO: [&str; 4] = ["build", "deps", "examples", "incremental"];
const LONGEST_NAME: usize = 64;

#[derive(Args)]
pub struct New {
    /// The folder to make. Its last part names the crate and its program
    #[arg(value_name = "NAME")]
    dir: PathBuf,
    /// The folder with Weir's source [default: where this program was built from]
    #[arg(long, value_name = "PATH")]
    weir: Option<PathBuf>,
    /// Make NAME.sql, a job that needs no compiler
    #[arg(long, conflicts_with = "weir")]
    sql: bool,
}

impl New {
    pub fn run(self) -> Result<()> {
        if self.sql {
            return write_statements(self.dir);
        }
        let source = Source::open(self.weir)?;
        let name = self.dir.file_name().unwrap_or(self.dir.as_os_str()).to_string_lossy();
        check_name(&name, &source)?;
        source.check_not_adopting(&self.dir)?;
        let manifest = source.manifest_of(&name)?;

        let dir = self.dir.display();
        match fs::create_dir(&self.dir) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                bail!("{dir} exists already. Nothing was changed. Choose another name")
            }
            outcome => outcome.with_context(|| format!("cannot make the folder {dir}"))?,
        }
        // Cargo keeps the versions that a lock file has, and drops the packages that the job does not need.
        let files = [("Cargo.toml", manifest.as_str()), ("Cargo.lock", &source.lock)];
        write_all(&self.dir, files.into_iter().chain(PLAIN_FILES))
            .with_context(|| format!("cannot write into {dir}: delete it, and try again"))?;

        say!("Made the job {name}, which is in {dir}/src/main.rs. Next:")?;
        say!("  cd {dir}")?;
        say!("  cargo test")?;
        say!("  cargo build && weir up --dir data --job target/debug/{name}")?;
        say!("{} goes on from there.", source.dir.join("docs/tutorial.md").display())?;
        Ok(())
    }
}

fn write_statements(mut path: PathBuf) -> Result<()> {
    if !weir_cluster::machine::sql::is_sql(&path) {
        path.add_extension("sql");
    }
    let name = path.display();
    ensure!(!path.exists(), "{name} exists already. Nothing was changed. Choose another name");
    fs::write(&path, STATEMENTS).with_context(|| format!("cannot write {name}"))?;
    say!("Made {name}, which bills usage. Next:")?;
    Ok(say!("  weir up --dir data --job {name}")?)
}

fn check_name(name: &str, source: &Source) -> Result<()> {
    let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || matches!(byte, b'-' | b'_'));
    ensure!(
        is_plain && name.len() <= LONGEST_NAME && name.starts_with(|first: char| first.is_ascii_alphabetic()),
        "`{name}` cannot name a job: use up to {LONGEST_NAME} letters, digits, `-` and `_`, and start with a letter"
    );
    ensure!(!NAMES_OF_CARGO.contains(&name), "`{name}` cannot name a job, since Cargo uses it: choose another name");
    let is_imported = name == "serde" || name.starts_with("weir") && source.has_package(name);
    ensure!(!is_imported, "`{name}` cannot name a job, since Weir has a crate of that name: choose another");
    Ok(())
}

fn write_all<'a>(dir: &Path, files: impl IntoIterator<Item = (&'a str, &'a str)>) -> std::io::Result<()> {
    fs::create_dir(dir.join("src"))?;
    files.into_iter().try_for_each(|(name, text)| fs::write(dir.join(name), text))
}

/// Weir's source. It is on no registry, so a job depends on it by path.
struct Source {
    dir: PathBuf,
    manifest: String,
    lock: String,
}

impl Source {
    fn open(chosen: Option<PathBuf>) -> Result<Source> {
        let built_from =
            Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(3).expect("this is crates/operations/cli");
        let dir = chosen.as_deref().unwrap_or(built_from);
        let read = || -> std::io::Result<Source> {
            fs::metadata(dir.join("crates/weir/Cargo.toml"))?;
            let [manifest, lock] = ["Cargo.toml", "Cargo.lock"].map(|name| fs::read_to_string(dir.join(name)));
            Ok(Source { dir: dir.canonicalize()?, manifest: manifest?, lock: lock? })
        };
        read().with_context(|| {
            format!("Weir's source is not in {}. Give the folder of its checkout with --weir PATH", dir.display())
        })
    }

    fn has_package(&self, name: &str) -> bool {
        self.lock.contains(&format!("\nname = \"{name}\"\n"))
    }

    /// Cargo cannot load a workspace that has another among its members.
    fn check_not_adopting(&self, job: &Path) -> Result<()> {
        let parent = std::path::absolute(job)?.parent().and_then(|parent| parent.canonicalize().ok());
        let Some(inside) = parent.as_ref().and_then(|parent| parent.strip_prefix(&self.dir).ok()) else {
            return Ok(());
        };
        ensure!(
            !self.manifest.contains(&format!("\"{}/*\"", inside.display())),
            "Weir's own build takes in all of {}/, and a job there would break it: choose another folder",
            inside.display()
        );
        Ok(())
    }

    fn manifest_of(&self, name: &str) -> Result<String> {
        // A string in JSON is also one in TOML.
        let path = |folder| serde_json::to_string(&self.dir.join(folder)).context("Cargo needs a path in UTF-8");
        let manifest = MANIFEST.replace("{name}", &format!("\"{name}\""));
        Ok(manifest.replace("{weir}", &path("crates/weir")?).replace("{weir-testing}", &path("crates/testing")?))
    }
}
