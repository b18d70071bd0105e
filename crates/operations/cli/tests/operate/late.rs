//! A command that is held up on its way does not undo those that were given meanwhile.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::time::Duration;

use weir_cluster::{Layout, LocalCluster, Role};
use weir_runtime::real::secret;
use weir_runtime::rpc::Realm;

use crate::command::{WEIR, succeed};
use crate::operate::http::one_machine;

#[test]
fn a_command_that_was_given_up_does_not_undo_a_later_one() {
    let cluster = LocalCluster::temporary(WEIR, &Layout { workers: 1, ..one_machine(false) }).unwrap();
    let weir = |words: &str| succeed(cluster.dir(), &format!("{words} --dir ."));
    weir("savepoint take nightly");
    let cases: [(&str, &str, &[&str]); 5] = [
        ("set retention 5s --delete", "/api/settings/set", &["set retention 5s --delete", "set retention 30days"]),
        // The later one finds nothing to change.
        ("set retention 5s --delete", "/api/settings/set", &["set retention 30days"]),
        ("savepoint delete nightly", "/api/savepoints/delete", &["savepoint delete nightly", "savepoint take nightly"]),
        ("rescale --workers 2", "/api/changes", &["rescale --workers 1"]),
        (&format!("upgrade --job {WEIR}"), "/api/upgrade", &["set retention 30days"]),
    ];
    for (first, path, later) in cases {
        let mut held = Held::up(&cluster, first, path);
        let (_, request) = held.next();
        held.command.kill().unwrap();
        later.iter().for_each(|words| drop(weir(words)));
        let before = (weir("settings"), weir("savepoint list"));
        let answer = deliver(&console(&cluster), cluster.config().id.realm(), &request);
        assert!(answer.starts_with("HTTP/1.1 409"), "{first}: {answer}");
        assert_eq!((weir("settings"), weir("savepoint list")), before);
    }
}

#[test]
fn a_command_is_not_overtaken_by_its_own_try_and_says_so_if_it_is_by_another() {
    let cluster = LocalCluster::temporary(WEIR, &one_machine(false)).unwrap();
    let deliver = |request: &str| deliver(&console(&cluster), cluster.config().id.realm(), request);
    let retention = || succeed(cluster.dir(), "settings --dir . --json");
    for (is_answer_lost, is_overtaken, words) in
        [(true, false, ""), (false, true, "Run it again"), (true, true, "may or may not have happened")]
    {
        let mut held = Held::up(&cluster, "set retention 3days", "/api/settings/set");
        if is_answer_lost {
            assert!(deliver(&held.next().1).starts_with("HTTP/1.1 200"));
        }
        let (mut caller, request) = held.next();
        std::thread::sleep(Duration::from_secs(3));
        if is_overtaken {
            succeed(cluster.dir(), "set retention 30days --dir .");
        }
        caller.write_all(deliver(&request).as_bytes()).unwrap();
        let (ending, mut said) = (held.command.wait().unwrap(), String::new());
        held.command.stderr.take().unwrap().read_to_string(&mut said).unwrap();
        assert!(ending.success() != is_overtaken && said.contains(words), "{said}");
        assert!(retention().contains(if is_overtaken { r#""retention":"30days""# } else { r#""retention":"3days""# }));
    }
}

/// A command whose way to the console leads through the test.
struct Held {
    command: Child,
    requests: mpsc::Receiver<(TcpStream, String)>,
}

impl Held {
    /// Runs `words`, and passes on all that it asks but for its requests to `path`.
    fn up(cluster: &LocalCluster, words: &str, path: &'static str) -> Held {
        let (listener, mut config) = (TcpListener::bind("127.0.0.1:0").unwrap(), cluster.config().clone());
        config.machines[0].ports.console = listener.local_addr().unwrap().port();
        let file = tempfile::tempdir_in(cluster.dir()).unwrap().keep().join("cluster.toml");
        config.save(&file).unwrap();
        let ((sender, requests), console, realm) = (mpsc::channel(), console(cluster), config.id.realm());
        std::thread::spawn(move || {
            for caller in listener.incoming().flatten() {
                let mut caller = prove(caller, async |stream| drop(secret::answer(stream, realm).await));
                let request = read_request(&mut caller);
                match request.starts_with(&format!("POST {path} ")) {
                    true => drop(sender.send((caller, request))),
                    false => drop(caller.write_all(deliver(&console, realm, &request).as_bytes())),
                }
            }
        });
        let mut command = Command::new(WEIR);
        command.args(words.split(' ')).arg("--config").arg(file);
        Held { command: command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap(), requests }
    }

    fn next(&self) -> (TcpStream, String) {
        self.requests.recv_timeout(Duration::from_secs(120)).unwrap()
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        _ = (self.command.kill(), self.command.wait());
    }
}

fn console(cluster: &LocalCluster) -> String {
    cluster.config().machines[0].address(Role::Machine).to_string()
}

fn read_request(caller: &mut TcpStream) -> String {
    let mut read = |count| {
        let mut bytes = vec![0; count];
        caller.read_exact(&mut bytes).unwrap();
        String::from_utf8(bytes).unwrap()
    };
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        head += &read(1);
    }
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    head + &read(length.unwrap_or(0))
}

/// Gives the console's answer.
fn deliver(console: &str, realm: Realm, request: &str) -> String {
    let stream = TcpStream::connect(console).unwrap();
    let mut stream = prove(stream, async |stream| secret::call(stream, realm).await.unwrap());
    stream.write_all(request.replacen("\r\n", "\r\nconnection: close\r\n", 1).as_bytes()).unwrap();
    std::io::read_to_string(stream).unwrap()
}

fn prove(stream: TcpStream, handshake: impl AsyncFnOnce(&mut tokio::net::TcpStream)) -> TcpStream {
    stream.set_nonblocking(true).unwrap();
    let stream = weir_runtime::real::run(".".as_ref(), async |_| {
        let mut stream = tokio::net::TcpStream::from_std(stream).unwrap();
        handshake(&mut stream).await;
        stream.into_std().unwrap()
    });
    stream.set_nonblocking(false).unwrap();
    stream
}
