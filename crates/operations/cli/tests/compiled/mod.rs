//! Small programs to give as a job's, which may not be a script.

use std::path::Path;
use std::process::Command;

/// Makes a program at `path` whose `main` is `body`.
pub fn compile(path: &Path, body: &str) {
    let source = path.with_extension("rs");
    std::fs::write(&source, format!("fn main() {{ {body} }}")).unwrap();
    assert!(Command::new("rustc").arg(source).arg("-o").arg(path).status().unwrap().success());
}
