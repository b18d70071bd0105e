//! `weir new`, and `docs/tutorial.md` as a reader would follow it.
//!
//! Each fenced block of the page is a step. `sh` is run, `text` is how the last `sh` must have ended its output, `diff
//! FILE` is applied, and `rust` must be a quotation from the job's source.

mod new;
pub mod shell;

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use self::shell::Shell;

const TUTORIAL: &str = include_str!("../../../../../docs/tutorial.md");
const WEIRS_LOCK: &str = include_str!("../../../../../Cargo.lock");

#[test]
fn the_tutorial_does_what_it_says() {
    // This lies inside Weir's own workspace, which must not matter. Only the first run compiles the dependencies.
    let scratch = Path::new(env!("CARGO_TARGET_TMPDIR"));
    let folder = tempfile::tempdir_in(scratch).unwrap();
    let job = folder.path().join("bank");
    let mut shell = Shell::start(folder.path(), &scratch.join("tutorial-build"), &job.join("data"));

    let mut printed = String::new();
    for (label, block) in fenced_blocks(TUTORIAL) {
        match label.split(' ').collect::<Vec<_>>()[..] {
            ["sh"] => printed = shell.run(block),
            ["text"] => assert!(tidy(&printed).ends_with(&tidy(block)), "expected:\n{block}\nprinted:\n{printed}"),
            ["diff", file] => apply(block, &job.join(file)),
            ["rust"] => assert!(source_of(&job).contains(block), "the job does not have:\n{block}"),
            _ => panic!("nothing checks a block of `{label}`"),
        }
    }
    assert!(printed.starts_with("The cluster is down."), "{printed}");

    assert_eq!(shell.run("target/debug/bank --version\n"), format!("weir-job {}\n", weir::program::version()));

    let lock = fs::read_to_string(job.join("Cargo.lock")).unwrap();
    let (own, weirs) = (packages(&lock), packages(WEIRS_LOCK));
    assert_eq!(own.difference(&weirs).map(|(name, _)| *name).collect::<Vec<_>>(), [r#"name = "bank""#]);
    assert!(!lock.contains("datafusion"), "a job must not compile the SQL engine");
}

fn fenced_blocks(page: &str) -> impl Iterator<Item = (&str, &str)> {
    page.split("```").skip(1).step_by(2).map(|block| block.split_once('\n').unwrap())
}

/// Each hunk's old lines must be in the file once. A hunk without any goes at the end.
fn apply(diff: &str, file: &Path) {
    let mut text = fs::read_to_string(file).unwrap();
    for hunk in diff.split("@@\n") {
        let without = |mark| hunk.split_inclusive('\n').filter(move |line| !line.starts_with(mark));
        let [old, new] = ['+', '-'].map(|mark| without(mark).map(|line| &line[1..]).collect::<String>());
        if old.is_empty() {
            text = format!("{text}\n{new}");
        } else {
            assert_eq!(text.matches(&old).count(), 1, "{} must have this once:\n{old}", file.display());
            text = text.replace(&old, &new);
        }
    }
    fs::write(file, text).unwrap();
}

fn source_of(job: &Path) -> String {
    ["src/main.rs", "src/tests.rs"].map(|file| fs::read_to_string(job.join(file)).unwrap()).concat()
}

/// Without the spaces with which psql pads its lines, and with a line break before each, so that lines match whole.
fn tidy(text: &str) -> String {
    text.trim_end().lines().flat_map(|line| ["\n", line.trim_end()]).collect()
}

/// The lines that give each package's name and version.
fn packages(lock: &str) -> BTreeSet<(&str, &str)> {
    lock.lines().zip(lock.lines().skip(1)).filter(|(line, _)| line.starts_with("name = ")).collect()
}
