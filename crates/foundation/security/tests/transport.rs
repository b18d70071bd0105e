//! Mutual TLS on real sockets: whom a port lets in, and that frames behave as they do on a bare one.

use std::cell::Cell;
use std::io::{ErrorKind, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use weir_runtime::{Address, Connection, Credentials, Host, Listener, Realm, Standing, Tls, TlsFiles, real};
use weir_security::Authority;

const LARGEST_FRAME: usize = 1 << 20;
const MOMENT: Duration = Duration::from_millis(100);
const REALM: Realm = Realm::new(1, 7);
const PATIENCE: Duration = Duration::from_secs(60);

/// The folders of one machine of this cluster, of its operator, and of a machine of another cluster.
struct Folders {
    own: PathBuf,
    operator: PathBuf,
    foreign: PathBuf,
    authority: Authority,
}

fn check(test: impl AsyncFnOnce(Host, &Folders)) {
    let dir = tempfile::tempdir().unwrap();
    let [ours, theirs] = ["ours", "theirs"].map(|name| Authority::create(&dir.path().join(name)).unwrap());
    let [own, foreign] = [&ours, &theirs].map(|authority| authority.issue_to_machine("m1", "127.0.0.1").unwrap());
    let folders = Folders { own, operator: ours.issue_to_operator().unwrap(), foreign, authority: ours };
    real::run_as(dir.path(), Some(Credentials::load(&folders.own).unwrap()), async |host| {
        host.timeout(PATIENCE, test(host.clone(), &folders)).await.unwrap();
    });
}

/// A caller that trusts the authority in `trusted`, and shows the certificate in `shown`.
fn caller(trusted: &Path, shown: Option<&Path>) -> Tls {
    let files = TlsFiles {
        ca_file: Some(trusted.join(Credentials::AUTHORITY_FILE)),
        certificate_file: shown.map(|folder| folder.join(Credentials::CERTIFICATE_FILE)),
        key_file: shown.map(|folder| folder.join(Credentials::KEY_FILE)),
    };
    Tls::load(&files).unwrap()
}

fn free_address() -> Address {
    Address::new("127.0.0.1", TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port())
}

async fn pair(host: &Host) -> (Connection, Connection) {
    let address = free_address();
    let mut listener = host.listen(&address, LARGEST_FRAME).await.unwrap();
    let (client, server) = futures::join!(host.connect(&address, LARGEST_FRAME), listener.accept());
    (client.unwrap(), server)
}

/// Tells every caller its standing.
async fn greet(mut listener: Box<dyn Listener>) {
    loop {
        let (mut connection, standing) = listener.accept_with_standing().await;
        _ = connection.sender.send(vec![vec![format!("{standing:?}").into()]]).await;
    }
}

/// What the port takes `tls` for, or nothing if one side rejects the other.
async fn standing(host: &Host, address: &Address, tls: &Tls) -> Option<Standing> {
    let call = async { host.connect_securely(address, LARGEST_FRAME, tls).await?.receiver.receive().await };
    let greeting = call.await.inspect_err(|error| assert!(Tls::is_rejection(error), "{error}")).ok()?;
    Some(if greeting == "Trusted" { Standing::Trusted } else { Standing::Stranger })
}

#[test]
fn only_a_public_port_takes_strangers_and_none_takes_a_foreign_or_expired_certificate() {
    check(async |host, Folders { own, operator, foreign, .. }| {
        let authority = Authority::open(own.parent().unwrap()).unwrap().issuing_for(Duration::ZERO);
        let lapsed = authority.issue_to_machine("m2", "127.0.0.1").unwrap();
        host.sleep(Duration::from_millis(1100)).await;
        let internal = free_address();
        let _internal = host.spawn(greet(host.listen(&internal, LARGEST_FRAME).await.unwrap()));
        let public = free_address();
        let _public = host.spawn(greet(host.listen_publicly(REALM, &public, LARGEST_FRAME).await.unwrap()));
        for (shown, expected) in [
            (Some(own), [Some(Standing::Trusted); 2]),
            (Some(operator), [Some(Standing::Trusted); 2]),
            (None, [None, Some(Standing::Stranger)]),
            (Some(foreign), [None, None]),
            (Some(&lapsed), [None, None]),
        ] {
            let tls = caller(own, shown.map(PathBuf::as_path));
            let found = [standing(&host, &internal, &tls).await, standing(&host, &public, &tls).await];
            assert_eq!(found, expected, "{shown:?}");
        }
    });
}

#[test]
fn a_caller_refuses_a_server_of_another_cluster_or_host_and_an_operator_as_a_server() {
    check(async |host, Folders { own, operator, foreign, authority }| {
        let elsewhere = authority.issue_to_machine("m2", "10.0.0.2").unwrap();
        for (folder, is_accepted) in [(own, true), (foreign, false), (&elsewhere, false), (operator, false)] {
            let (address, folder) = (free_address(), folder.clone());
            let (is_listening, listening) = futures::channel::oneshot::channel();
            let (_alive, ended) = futures::channel::oneshot::channel::<()>();
            let place = address.clone();
            std::thread::spawn(move || {
                real::run_as(&folder, Some(Credentials::load(&folder).unwrap()), async |host| {
                    let _greeting =
                        host.spawn(greet(host.listen_publicly(REALM, &place, LARGEST_FRAME).await.unwrap()));
                    is_listening.send(()).unwrap();
                    _ = ended.await;
                });
            });
            listening.await.unwrap();
            let outcome = host.connect(&address, LARGEST_FRAME).await.map(drop);
            assert_eq!(
                outcome.map_err(|error| Tls::is_rejection(&error)),
                if is_accepted { Ok(()) } else { Err(true) }
            );
        }
    });
}

#[test]
fn the_clusters_own_caller_does_not_wait_behind_a_flood_of_handshakes() {
    check_flood(true);
}

#[test]
fn nor_does_it_at_an_internal_port() {
    check_flood(false);
}

#[test]
fn a_user_does_not_wait_for_the_end_of_a_flood_of_calls() {
    const FLOOD: usize = 2000;
    check(async |host, folders| {
        let address = free_address();
        let mut port = host.listen_publicly(REALM, &address, LARGEST_FRAME).await.unwrap();
        let (name, mut hello) = ("127.0.0.1".try_into().unwrap(), Vec::new());
        let mut client = rustls::ClientConnection::new(caller(&folders.own, None).config().into(), name).unwrap();
        client.write_tls(&mut hello).unwrap();
        let call = || TcpStream::connect(("127.0.0.1", address.port)).unwrap();
        let mut user = call();
        user.write_all(&hello).and_then(|()| user.set_nonblocking(true)).unwrap();
        let _flood = Vec::from_iter((0..FLOOD).map(|_| call()));

        // Each call is stamped as it is accepted.
        let (accepted, unanswered) = (Cell::new(0), Cell::new(0));
        let stamp = || {
            accepted.update(|count| count + 1);
            unanswered.update(|count| count + usize::from(user.peek(&mut [0]).is_err()));
            0
        };
        while accepted.get() <= FLOOD {
            _ = host.timeout(Duration::from_millis(100), port.accept_stamped(&stamp)).await;
        }
        assert!(unanswered.get() < FLOOD / 2, "it waited for {} calls", unanswered.get());
    });
}

fn check_flood(is_public: bool) {
    const FLOOD: usize = 2000;
    check(async |host, folders| {
        let address = free_address();
        let port = match is_public {
            true => host.listen_publicly(REALM, &address, LARGEST_FRAME).await.unwrap(),
            false => host.listen_within(REALM, &address, LARGEST_FRAME).await.unwrap(),
        };
        let (name, mut hello) = ("127.0.0.1".try_into().unwrap(), Vec::new());
        let mut client = rustls::ClientConnection::new(caller(&folders.own, None).config().into(), name).unwrap();
        client.write_tls(&mut hello).unwrap();
        let say_hello = |_| {
            let mut stream = TcpStream::connect(("127.0.0.1", address.port)).unwrap();
            stream.write_all(&hello).and_then(|()| stream.set_nonblocking(true)).unwrap();
            stream
        };
        // All of them have called before the port takes its first call.
        let flood = Vec::from_iter((0..FLOOD).map(say_hello));
        let _greeting = host.spawn(greet(port));

        let mut own = match is_public {
            true => host.connect_as_member(REALM, &address, LARGEST_FRAME).await.unwrap(),
            false => host.connect_within(REALM, &address, LARGEST_FRAME).await.unwrap(),
        };
        assert_eq!(own.receiver.receive().await.unwrap(), "Trusted");
        let answered = flood.iter().filter(|stream| stream.peek(&mut [0]).is_ok()).count();
        assert!(answered < FLOOD, "it waited for all the others");
        // A user waits, and gets in if the port is public.
        let user = standing(&host, &address, &caller(&folders.own, None)).await;
        assert_eq!(user, is_public.then_some(Standing::Stranger));
    });
}

#[test]
fn idle_callers_cannot_shut_a_port_or_pile_up() {
    const IDLE_CALLERS: usize = 2100;
    check(async |host, folders| {
        let address = free_address();
        let _greeting = host.spawn(greet(host.listen(&address, LARGEST_FRAME).await.unwrap()));
        let mut idle: Vec<_> = (0..IDLE_CALLERS).map(|_| TcpStream::connect(address.to_string()).unwrap()).collect();
        idle[0].write_all(&[22, 3, 1]).unwrap();
        let tls = caller(&folders.own, Some(&folders.own));
        assert_eq!(standing(&host, &address, &tls).await, Some(Standing::Trusted));

        let is_open = |socket: &TcpStream| {
            socket.set_nonblocking(true).unwrap();
            socket.peek(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
        };
        assert!(!is_open(&idle[0]) && is_open(&idle[IDLE_CALLERS - 1]), "only the oldest should have made room");
        while is_open(&idle[IDLE_CALLERS - 1]) {
            host.sleep(MOMENT).await;
        }
    });
}

#[test]
fn frames_cross_both_ways_at_once_through_cancelled_receives() {
    let frame = |number: usize| {
        let length = [0, 1, 16_380, 16_385, 200_000, LARGEST_FRAME][number % 6];
        Bytes::from_iter((0..length).map(|index| ((index + number) % 251) as u8))
    };
    let converse = async |Connection { mut sender, mut receiver }| {
        let pieces = |frame: Bytes| vec![frame.slice(..frame.len() / 3), frame.slice(frame.len() / 3..)];
        let sending = async { sender.send((0..120).map(frame).map(pieces).collect()).await.unwrap() };
        let receiving = async {
            for number in 0..120 {
                let received = match receiver.receive().now_or_never() {
                    Some(at_once) => at_once,
                    None => receiver.receive().await,
                };
                assert!(received.unwrap() == frame(number));
            }
        };
        futures::join!(sending, receiving);
    };
    check(async |host, _| {
        let (client, server) = pair(&host).await;
        futures::join!(converse(client), converse(server));
    });
}

#[test]
fn a_peer_that_does_not_read_holds_the_sender_back() {
    const FRAMES: usize = 128;
    check(async |host, _| {
        let (mut client, mut server) = pair(&host).await;
        let frames = vec![vec![Bytes::from(vec![7; LARGEST_FRAME])]; FRAMES];
        let mut sending = host.spawn(async move { client.sender.send(frames).await });
        assert!(host.timeout(MOMENT * 5, &mut sending).await.is_err());
        for _ in 0..FRAMES {
            server.receiver.receive().await.unwrap();
        }
        sending.await.unwrap();
    });
}

#[test]
fn each_direction_closes_by_itself() {
    check(async |host, _| {
        let (Connection { mut sender, mut receiver }, mut server) = pair(&host).await;
        sender.send(vec![vec!["last".into()]]).await.unwrap();
        drop(sender);
        assert_eq!(server.receiver.receive().await.unwrap(), "last");
        assert_eq!(server.receiver.receive().await.unwrap_err().kind(), ErrorKind::UnexpectedEof);
        server.sender.send(vec![vec!["still open this way".into()]]).await.unwrap();
        assert_eq!(receiver.receive().await.unwrap(), "still open this way");
    });
}

#[test]
fn a_connection_that_is_read_in_rounds_loses_no_frame_and_no_wake_up() {
    async fn read_in_rounds(host: Host) {
        let (Connection { mut sender, receiver: _open }, Connection { mut receiver, sender: _kept }) =
            pair(&host).await;
        let frames = [1, 3000, 9000, 1].map(|length| Bytes::from(vec![7; length]));
        for _ in 0..2 {
            assert!(receiver.is_drained());
            for frame in &frames {
                sender.send(vec![vec![frame.clone()]]).await.unwrap();
            }
            host.sleep(MOMENT).await;
            for frame in &frames {
                assert!(!receiver.is_drained());
                assert_eq!(receiver.receive().await.unwrap(), frame);
            }
            assert!(receiver.is_drained());
            let later = host.sleep(MOMENT).then(|()| sender.send(vec![vec!["later".into()]]));
            assert_eq!(futures::try_join!(receiver.receive(), later).unwrap().0, "later");
        }
        assert!(receiver.is_drained());
        drop(sender);
        host.sleep(MOMENT).await;
        assert!(!receiver.is_drained() && receiver.receive().await.is_err());
    }
    check(async |host, _| read_in_rounds(host).await);
    real::run(Path::new("."), async |host| host.timeout(PATIENCE, read_in_rounds(host.clone())).await.unwrap());
}
