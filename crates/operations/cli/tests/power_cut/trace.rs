//! Runs a program and all that it starts under `strace`, and reads back what they asked of the kernel.
//!
//! A preloaded library would not do, since some calls are made without the C library.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::process::Command;

/// Those with a question mark exist only on some processors.
const CALLS: &str = "?open,openat,?mkdir,mkdirat,?rename,?renameat,renameat2,?unlink,unlinkat,linkat,write,writev,\
                     pwrite64,pwritev,copy_file_range,fsync,fdatasync,chdir,clone,clone3,?vfork";

/// One thread of some process.
pub type Thread = u32;

/// Something that the kernel did. Paths are absolute.
#[derive(Debug)]
pub enum Event {
    /// The file or folder exists now, if it did not before.
    Create {
        path: PathBuf,
        is_folder: bool,
    },
    Rename {
        from: PathBuf,
        to: PathBuf,
    },
    Link {
        from: PathBuf,
        to: PathBuf,
    },
    Remove(PathBuf),
    /// Without an offset, it is at the end.
    Write {
        path: PathBuf,
        offset: Option<u64>,
        length: u64,
        is_direct: bool,
    },
    /// A sync covers only what was done before it began, and only once it has succeeded.
    BeginSync(Thread, PathBuf),
    FinishSync(Thread),
}

/// A command that runs `program`, records into `log`, and ends once all that the program started has ended.
pub fn traced(program: &str, log: &Path) -> Command {
    let mut command = Command::new("strace");
    command.args(["--follow-forks", "--seccomp-bpf", "--decode-fds=path", "--string-limit=0", "-qq", "--signal=none"]);
    command.arg(format!("--trace={CALLS}")).arg("--output").arg(log).arg(program);
    command
}

/// The events of a log, in order. `start` is the folder in which the program started.
pub fn events(log: &str, start: &Path) -> Vec<Event> {
    let calls = calls(log);
    let (mut parents, mut folders, mut direct) = (HashMap::new(), HashMap::new(), Vec::new());
    for call in &calls {
        match (call.name.as_str(), call.result) {
            ("clone" | "clone3" | "vfork", Some(child)) => _ = parents.insert(child as Thread, call.thread),
            ("chdir", Some(_)) => _ = folders.insert(call.thread, start.join(call.quoted(0))),
            _ => {}
        }
    }
    let event = |call: &Call| {
        let mut ancestors = std::iter::successors(Some(&call.thread), |thread| parents.get(thread));
        let folder = ancestors.find_map(|thread| folders.get(thread)).map_or(start, PathBuf::as_path);
        let named = |number| folder.join(call.quoted(number)).components().collect::<PathBuf>();
        let Some(result) = call.result else {
            return call.name.ends_with("sync").then(|| Event::BeginSync(call.thread, path_of(call.descriptor(0))));
        };
        let write = |descriptor: &str, offset: Option<&str>, direct: &[String]| Event::Write {
            path: path_of(descriptor),
            offset: offset.map(|offset| offset.parse().expect("an offset")),
            length: result,
            is_direct: direct.iter().any(|other| other == descriptor),
        };
        Some(match call.name.as_str() {
            "open" | "openat" => {
                direct.extend(
                    call.arguments.split(['|', ',']).any(|flag| flag == "O_DIRECT").then(|| call.returned.clone()),
                );
                let create = Event::Create { path: path_of(&call.returned), is_folder: false };
                call.arguments.contains("O_CREAT").then_some(create)?
            }
            "mkdir" | "mkdirat" => Event::Create { path: named(0), is_folder: true },
            "rename" | "renameat" | "renameat2" => Event::Rename { from: named(0), to: named(1) },
            "linkat" => Event::Link { from: named(0), to: named(1) },
            "unlink" | "unlinkat" => Event::Remove(named(0)),
            "write" | "writev" => write(call.descriptor(0), None, &direct),
            "pwrite64" | "pwritev" => write(call.descriptor(0), call.arguments.rsplit(", ").next(), &direct),
            "copy_file_range" => write(call.descriptor(2), None, &direct),
            "fsync" | "fdatasync" => Event::FinishSync(call.thread),
            _ => return None,
        })
    };
    calls.iter().filter_map(event).collect()
}

/// The beginning of a system call, or its successful end.
#[derive(Clone)]
struct Call {
    thread: Thread,
    name: String,
    arguments: String,
    /// `None` at the beginning.
    result: Option<u64>,
    /// The result as printed, which for a descriptor includes its path.
    returned: String,
}

/// A call takes one line, or two if another thread's came between its beginning and its end.
fn calls(log: &str) -> Vec<Call> {
    let (mut calls, mut unfinished) = (Vec::new(), HashMap::<Thread, Call>::new());
    for line in log.lines() {
        let (thread, text) = line.split_once(' ').expect("a line starts with its thread");
        let (thread, text) = (thread.parse().expect("a thread's number"), text.trim_start());
        let (text, returned) = text.rsplit_once(" = ").unwrap_or((text, ""));
        if let Some((name, arguments)) = text.split_once('(').filter(|_| !text.starts_with("<...")) {
            let arguments = arguments.trim_end().trim_end_matches(" <unfinished ...>").trim_end_matches(')').into();
            let call = Call { thread, name: name.into(), arguments, result: None, returned: String::new() };
            calls.push(call.clone());
            unfinished.insert(thread, call);
        }
        // A call that failed returns -1, and one whose process was killed returns a question mark.
        if let Ok(result) = returned.split(['<', ' ']).next().unwrap_or_default().parse() {
            let begun = unfinished.remove(&thread).expect("a call ends after it began");
            calls.push(Call { result: Some(result), returned: returned.into(), ..begun });
        }
    }
    calls
}

impl Call {
    fn quoted(&self, number: usize) -> &str {
        self.arguments.split('"').nth(2 * number + 1).expect("a path")
    }

    /// An argument such as `7</data/file>`.
    fn descriptor(&self, number: usize) -> &str {
        self.arguments.split(", ").nth(number).expect("a descriptor")
    }
}

fn path_of(descriptor: &str) -> PathBuf {
    descriptor.split(['<', '>']).nth(1).unwrap_or_default().into()
}
