//! Whatever a statement or a message costs, the node and its other clients do not pay for it.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, getpriority_process, kill_process};
use weir_cluster::Role;

use super::client::Client;
use super::fixture::Fixture;

/// Short statements on which the parser, the planner or the optimizer would work for days.
fn dear_to_plan() -> [String; 4] {
    let doubled =
        |level: usize| format!(", t{} AS (SELECT n FROM t{level} UNION ALL SELECT n FROM t{level})", level + 1);
    let pairs = |level: usize| format!(", t{} AS (SELECT a.n FROM t{level} a, t{level} b)", level + 1);
    [
        // The planner wants this value before it plans the rest.
        "SELECT 1 WHERE 0 = (SELECT max(value) FROM generate_series(1, 9000000000000) value)".into(),
        format!("SELECT {}1", "position(".repeat(40)),
        format!("WITH t0 AS (SELECT 1 AS n){} SELECT * FROM t40", (0..40).map(doubled).collect::<String>()),
        format!("WITH t0 AS (SELECT 1 AS n FROM pg_class){} SELECT * FROM t40", (0..40).map(pairs).collect::<String>()),
    ]
}

#[test]
fn planning_ends_with_its_timeout_or_its_client() {
    let fixture = Fixture::small();
    for sql in dear_to_plan() {
        let mut client = fixture.client();
        client.rows("SET statement_timeout = 300");
        assert!(client.query(&sql).error.is_some());
        // A named statement is planned when it is prepared.
        let mut leaver = fixture.client();
        leaver.send('P', format!("named\0{sql}\0\0\0").as_bytes());
        std::thread::sleep(Duration::from_millis(300));
        drop(leaver);
        fixture.wait_until_idle();
    }
}

#[test]
fn planning_has_a_limit_of_its_own_and_holds_up_nobody() {
    let fixture = Fixture::small();
    let [sql, ..] = dear_to_plan();
    let mut hostile: Vec<_> = (0..9).map(|_| fixture.client()).collect();
    hostile.iter_mut().for_each(|client| client.send('Q', format!("{sql}\0").as_bytes()));
    assert_eq!(fixture.client().row("SELECT count(*) FROM bills"), "1000");
    hostile.truncate(1);
    assert_eq!(hostile[0].answer().state(), "54001");
}

#[test]
fn memory_counts_wherever_a_query_takes_it() {
    let fixture = Fixture::small();
    let (mut greedy, mut bystander) = (fixture.client(), fixture.client());
    let thousand = "lpad('', 1000, 'x')";
    let million = format!("replace({thousand}, 'x', {thousand})");
    // The first is worked out by the planner, and the second for a batch of rows.
    for sql in [
        format!("SELECT 'x' IN ({})", vec![format!("replace({million}, 'x', lpad('', 30, 'y'))"); 70].join(", ")),
        format!("SELECT max(length(replace({million}, 'x', lpad(epoch::text, 2, 'y')))) FROM bills"),
    ] {
        greedy.fails(&sql, "53200");
        assert_eq!(bystander.row("SELECT count(*) FROM bills"), "1000");
    }
    let status = std::fs::read_to_string(format!("/proc/{}/status", fixture.node())).unwrap();
    let peak_kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next()?.parse().ok());
    assert!(peak_kib.is_some_and(|kib: u64| kib < 200 << 10), "the node itself took {peak_kib:?} KiB");
}

#[test]
fn what_a_user_leaves_on_the_node_is_bounded_over_all_its_connections() {
    let fixture = Fixture::small();
    // A portal keeps its statement, even once that has been replaced.
    let parse = [b"\0SHOW timezone", &[b' '; 2][..], b"/*", &[b'x'; 1_000_000], b"*/\0\0\0"].concat();
    let mut clients = Vec::new();
    let refusal = (0..20).find_map(|_| {
        let mut client = fixture.client();
        client.rows("BEGIN");
        for portal in 0..30 {
            client.send('P', &parse);
            client.send('B', format!("{portal}\0\0\0\0\0\0\0\0").as_bytes());
        }
        client.send('S', b"");
        let error = client.answer().error;
        clients.push(client);
        error
    });
    assert_eq!(refusal.expect("600 MB of statements were kept").0, "53200");
    clients.iter_mut().for_each(|client| drop(client.query("ROLLBACK")));
    clients[0].send('P', &parse);
    clients[0].send('S', b"");
    assert_eq!(clients[0].answer().messages, "1Z");
}

#[test]
fn a_malformed_message_leaves_nothing_in_the_log() {
    let fixture = Fixture::small();
    let whole: [(char, &[u8]); 5] = [
        ('P', b"a\0SELECT 1\0\0\x01\0\0\0\x14"),
        ('B', b"\0\0\0\x01\0\0\0\x01\0\0\0\x011\0\x01\0\0"),
        ('E', b"\0\0\0\0\0"),
        ('D', b"S\0"),
        ('C', b"P\0"),
    ];
    for (kind, body) in whole {
        for length in 0..body.len() {
            let mut client = fixture.client();
            client.send(kind, &body[..length]);
            client.send('S', b"");
            let answer = client.answer();
            assert!(answer.closed && answer.state() == "08P01", "{kind} {:?}: {answer:?}", &body[..length]);
        }
    }
    let found = std::process::Command::new("grep").args(["-rlI", "panicked"]).arg(fixture.cluster.dir()).output();
    assert_eq!(String::from_utf8(found.unwrap().stdout).unwrap(), "");
}

#[test]
fn text_that_is_not_utf8_is_refused_and_never_repaired() {
    let fixture = Fixture::small();
    let mut client = fixture.client();
    client.send('Q', b"SELECT 'caf\xe9'\0");
    assert_eq!(client.answer().state(), "22021");
    assert_eq!(client.row("SELECT 1"), "1");
}

#[test]
fn no_client_holds_an_epoch_for_ever_by_keeping_busy() {
    let fixture = Fixture::small();
    let (address, _node) =
        fixture.another_node(|settings| weir_sql::Settings { hold_limit: Duration::from_secs(1), ..settings });

    let mut idle = Client::connect(&address);
    let mut talker = Client::connect(&address);
    let started = Instant::now();
    let mut answer = talker.query("BEGIN; SELECT 1");
    while !answer.closed {
        assert!(started.elapsed() < Duration::from_secs(30), "the transaction is still open");
        answer = talker.query("SELECT 1");
    }
    let mut computer = Client::connect(&address);
    assert_eq!(computer.query("SELECT max(value) FROM generate_series(1, 9000000000000) value").state(), "25P04");
    assert_eq!(idle.row("SHOW timezone"), "UTC", "it held nothing");
}

#[test]
fn clients_that_read_slowly_keep_no_query_waiting() {
    let fixture = Fixture::small();
    let mut readers = [fixture.client(), fixture.client()];
    for reader in &mut readers {
        reader.rows("BEGIN");
        reader.send('P', b"\0SELECT * FROM generate_series(1, 9000000000000) value\0\0\0");
        (0..25).for_each(|portal| reader.send('B', format!("{portal}\0\0\0\0\0\0\0\0").as_bytes()));
        reader.send('S', b"");
        assert_eq!(reader.answer().error, None);
    }
    assert_eq!(fixture.client().row("SELECT count(*) FROM bills"), "1000");
}

/// Sends `sql` to the console's SQL box, and reads nothing yet. Each of the other `headers` ends its own line.
fn ask_console(fixture: &Fixture, headers: &str, sql: &str) -> TcpStream {
    let address = fixture.cluster.config().machines[0].address(Role::Machine).to_string();
    let body = serde_json::json!({ "sql": sql }).to_string();
    let headers =
        format!("{headers}Host: {address}\r\nContent-Type: application/json\r\nContent-Length: {}", body.len());
    let mut console = TcpStream::connect(&address).unwrap();
    write!(console, "POST /api/sql HTTP/1.1\r\n{headers}\r\n\r\n{body}").unwrap();
    console
}

#[test]
fn a_query_that_the_console_has_given_up_on_stops() {
    let fixture = Fixture::small();
    let sql = "SET statement_timeout = 0; SELECT * FROM generate_series(1, 9000000000000) value";
    let (mut console, mut answer) = (ask_console(&fixture, "Connection: close\r\n", sql), String::new());
    console.read_to_string(&mut answer).unwrap();
    assert!(answer.contains(r#""is_cut_short":true"#), "{answer:.500}");
    fixture.wait_until_idle();
}

#[test]
fn the_console_keeps_only_so_many_answers_that_nobody_reads() {
    let fixture = Fixture::small();
    let ask = |sql: &str| {
        let (mut console, mut status) = (ask_console(&fixture, "", sql), [0; 12]);
        console.read_exact(&mut status).unwrap();
        (console, String::from_utf8_lossy(&status[9..]).into_owned())
    };
    // Six megabytes as JSON, which is more than a socket takes.
    let large = "SELECT repeat(chr(1), 1000000)";
    let unread: Vec<_> = (0..30).map(|_| ask(large)).collect();
    assert_eq!(unread[0].1, "200");
    assert!(unread.iter().any(|(_, status)| status == "429"));
    assert_eq!(ask("SELECT 1").1, "200");
    drop(unread);
    assert!((0..100).any(|_| ask(large).1 == "200"));
}

#[test]
fn a_backend_that_dies_is_an_error_and_none_outlives_its_node() {
    let fixture = Fixture::small();
    let mut client = fixture.client();
    let start_endless_query = |client: &mut Client| {
        client.send('P', b"\0SELECT max(value) FROM generate_series(1, 9000000000000) value\0\0\0");
        client.send('B', b"\0\0\0\0\0\0\0\0");
        client.send('S', b"");
        assert_eq!(client.answer().messages, "12Z");
        let [backend] = fixture.backends().try_into().unwrap();
        backend
    };
    let kill = |pid: u32| kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::KILL).unwrap();

    client.rows("BEGIN");
    kill(start_endless_query(&mut client));
    client.send('E', b"\0\0\0\0\0");
    client.send('S', b"");
    let answer = client.answer();
    assert_eq!(answer.messages, "EZ");
    assert_eq!(answer.state(), "XX000", "the query is not to blame");

    client.rows("ROLLBACK; BEGIN");
    let (backend, started) = (start_endless_query(&mut client), Instant::now());
    kill(fixture.node());
    while std::fs::read_to_string(format!("/proc/{backend}/stat")).is_ok_and(|stat| !stat.contains(") Z")) {
        assert!(started.elapsed() < Duration::from_secs(60), "the backend is still there");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn no_query_waits_for_a_paused_backend() {
    let fixture = Fixture::small();
    let pause_all = || {
        for pid in fixture.backends() {
            // One that is ending is no longer there to be paused.
            let _ = kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::STOP);
            let runs = |stat: String| !stat.contains(") T") && !stat.contains(") Z");
            while std::fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(runs) {
                std::thread::sleep(Duration::from_millis(5));
            }
        }
    };
    let mut client = fixture.client();
    client.rows("SET statement_timeout = '30s'; SELECT count(*) FROM bills");
    pause_all();
    assert_eq!(client.row("SELECT count(*) FROM held"), "1000");

    client.rows("BEGIN");
    client.send('P', b"\0SELECT max(value) FROM generate_series(1, 9000000000000) value\0\0\0");
    client.send('B', b"\0\0\0\0\0\0\0\0");
    client.send('S', b"");
    assert_eq!(client.answer().messages, "12Z");
    pause_all();
    client.send('E', b"\0\0\0\0\0");
    client.send('S', b"");
    let (_, message) = client.answer().error.unwrap();
    assert!(message.contains("paused"), "{message}");
}

/// Otherwise a reader with many short queries takes nearly all of a machine's CPU from the job.
#[test]
fn a_query_gives_way_to_the_job_however_short_it_is_if_its_user_runs_several() {
    let fixture = Fixture::small();
    let niceness = |pid: u32| getpriority_process(Pid::from_raw(pid as i32)).ok();
    let mut busy: Vec<_> = (0..4).map(|_| fixture.client()).collect();
    let endless = b"SELECT max(value) FROM generate_series(1, 9000000000000) value\0";
    busy.iter_mut().for_each(|client| client.send('Q', endless));
    let started = Instant::now();
    while fixture.backends().len() < busy.len() {
        assert!(started.elapsed() < Duration::from_secs(60), "the queries have not started");
        std::thread::sleep(Duration::from_millis(20));
    }

    // A portal with rows to come keeps its process, which uses next to no CPU.
    let open_portal = || {
        let (mut client, earlier) = (fixture.client(), fixture.backends());
        client.rows("BEGIN");
        client.send('P', b"\0SELECT * FROM generate_series(1, 9000000000000) value\0\0\0");
        client.send('B', b"\0\0\0\0\0\0\0\0");
        client.send('S', b"");
        assert_eq!(client.answer().error, None);
        let backend = fixture.backends().into_iter().find(|backend| !earlier.contains(backend));
        (niceness(backend.unwrap()).unwrap(), client)
    };
    let (among_many, _client) = open_portal();
    assert!(among_many >= 10, "{among_many}");
    drop(busy);
    fixture.wait_until_idle();
    assert_eq!(Some(open_portal().0), niceness(fixture.node()));
}

/// Each of these statements has more reads than it may run at once, and together they have more than their user may.
#[test]
fn statements_that_cannot_reach_their_data_fail_after_one_wait_and_not_one_for_each_read() {
    let fixture = Fixture::small();
    let sql = format!("SELECT sum(readings) FROM ({}) scans", ["SELECT readings FROM bills"; 40].join(" UNION ALL "));
    // A fifth would have a low priority, and on a busy computer it might not even be planned in time.
    let mut clients = [(); 4].map(|()| fixture.client());
    // This takes the newest epoch while the stores still answer, and reads nothing of `bills`.
    clients.iter_mut().for_each(|client| _ = client.rows("BEGIN; SELECT 1"));
    let stores = ["m1", "m2", "m3"].map(|machine| fixture.cluster.process(machine, Role::Store).unwrap());
    stores.iter().for_each(|store| store.pause());

    // A second wait of 20 s would pass this.
    clients.iter_mut().for_each(|it| it.send('Q', format!("SET statement_timeout = '39s'; {sql}\0").as_bytes()));
    let answers = clients.each_mut().map(Client::answer);
    stores.iter().for_each(|store| store.resume());
    for answer in answers {
        assert!(answer.state() == "57P03" && format!("{answer:?}").contains("files"), "{answer:?}");
    }
}

#[test]
fn savepoints_that_keep_copies_of_the_settings_count_against_their_user() {
    let fixture = Fixture::small();
    let settings = String::from_iter((0..64).map(|number| format!("SET my.own{number} = '{}';", "x".repeat(255))));
    let mut clients = Vec::from_iter((0..16).map(|_| fixture.client()));
    let mut states_after = |change: &str| {
        let savepoints = String::from_iter((0..450).map(|it| change.replace('N', &it.to_string()) + "SAVEPOINT s;"));
        Vec::from_iter(
            clients.iter_mut().map(|it| it.query(&format!("BEGIN; {settings} {savepoints}")).state().to_owned()),
        )
    };
    assert_eq!(states_after(""), ["no error"; 16]);
    assert_eq!(states_after("SET my.own0 = 'N';").last().unwrap(), "53200");
}

#[test]
fn queries_leave_more_of_the_disk_than_producers_need() {
    let fixture = Fixture::small();
    fixture.client().row("SELECT 1");
    let command = std::fs::read_to_string(format!("/proc/{}/cmdline", fixture.backends()[0])).unwrap();
    let spared: u64 =
        command.split('\0').skip_while(|it| *it != "--spared-disk-bytes").nth(1).unwrap().parse().unwrap();
    let disk = rustix::fs::statvfs(fixture.cluster.dir()).unwrap();
    assert!(spared > weir_store::Settings::new(1, 1).kept_from_input(disk.f_bavail * disk.f_frsize));
}
