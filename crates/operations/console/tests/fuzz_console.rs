//! The fuzz target for the console's port: HTTP, the guard, and each route's JSON.
//!
//! Instrument: `weir-console`, `hyper`, `httparse`.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use weir_console::serve_detached;
use weir_fuzz::{Limit, Target};
use weir_runtime::Standing;
use weir_security::{Users, UsersFile};

const BODIES: [&str; 7] = [
    r#"{"path":"/bin/job","drops":["a"],"is_rehearsal":true,"digest":"00"}"#,
    r#"{"path":"/bin/job"}"#,
    r#"{"name":"meter","key":[17,"a"],"savepoint":null,"most":10}"#,
    r#"{"sql":"select 1"}"#,
    r#"{"rescale":3}"#,
    r#"{"interval":"10s"}"#,
    r#"{"add":{"name":"m9","host":"h","roles":["store"],"ports":{"console":1}}}"#,
];

/// The first byte says who calls, and the rest is what it sends.
fn seeds() -> Vec<String> {
    let mut seeds = Vec::new();
    for route in weir_console::routes().into_iter().filter(|route| !route.path.starts_with("/page/")) {
        let head = format!(
            "{} {} HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n",
            route.method, route.path
        );
        seeds.push(format!("0{head}Authorization: Weir AAAA\r\nOrigin: http://localhost\r\n\r\n"));
        seeds.push(format!(
            "1{head}Authorization: Basic YTpi\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{{}}\r\n0\r\n\r\n"
        ));
        let bodies = BODIES.iter().filter(|_| route.method == "POST");
        seeds.extend(bodies.map(|body| format!("2{head}Content-Length: {}\r\n\r\n{body}", body.len())));
    }
    seeds
}

#[test]
fn requests() {
    // Each password is hashed 4,096 times.
    let target = Target::new("console").limit(Limit { cpu_per_byte: Duration::from_micros(200), ..Limit::DEFAULT });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("users.toml");
    UsersFile::edit(&path, |_| Ok(())).unwrap();
    let users = Users::open(path);

    target.seeds(seeds()).run(|input| {
        let Some((caller, requests)) = input.split_first() else { return };
        let (standing, users) = match caller % 3 {
            0 => (Standing::Stranger, None),
            1 => (Standing::Stranger, Some(users.clone())),
            _ => (Standing::Trusted, Some(users.clone())),
        };
        let (mut near, far) = tokio::io::duplex(requests.len() + 4096);
        let call = async {
            near.write_all(requests).await.unwrap();
            // Hanging up at once would cancel the requests.
            for _ in 0..4 {
                tokio::task::yield_now().await;
            }
            near.shutdown().await.unwrap();
            while near.read(&mut [0; 4096]).await.is_ok_and(|count| count > 0) {}
        };
        runtime.block_on(async { tokio::join!(biased; call, serve_detached(far, standing, users)) });
    });
}
