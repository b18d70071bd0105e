//! What TLS costs on one thread that plays both ends: `cargo run --release -p weir-security --example handshakes`.

use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::join_all;
use weir_runtime::{Address, Credentials, Host, real};
use weir_security::Authority;

const LARGEST_FRAME: usize = 1 << 20;
const CALLERS: u32 = 1000;

fn main() -> anyhow::Result<()> {
    let dir = tempfile::tempdir()?;
    let folder = Authority::create(&dir.path().join("credentials"))?.issue_to_machine("m1", "127.0.0.1")?;
    for (name, credentials) in [("bare", None), ("TLS", Some(Credentials::load(&folder)?))] {
        let port = std::net::TcpListener::bind("127.0.0.1:0")?.local_addr()?.port();
        let address = Address::new("127.0.0.1", port);
        real::run_as(dir.path(), credentials, async |host| {
            println!("{name}: {CALLERS} callers at once take {:.2?}", storm(&host, &address).await?);
            for (bytes, frames) in [(200, 100_000), (16 << 10, 50_000), (LARGEST_FRAME, 2000)] {
                println!("{name}: a frame of {bytes} bytes takes {:.1?}", pass(&host, &address, bytes, frames).await?);
            }
            anyhow::Ok(())
        })?;
    }
    Ok(())
}

async fn storm(host: &Host, address: &Address) -> anyhow::Result<Duration> {
    let (mut listener, started) = (host.listen(address, LARGEST_FRAME).await?, Instant::now());
    let accepting = async {
        for _ in 0..CALLERS {
            listener.accept().await;
        }
    };
    let (calls, ()) = futures::join!(join_all((0..CALLERS).map(|_| host.connect(address, LARGEST_FRAME))), accepting);
    let elapsed = started.elapsed();
    calls.into_iter().try_for_each(|call| call.map(drop))?;
    Ok(elapsed)
}

/// The time to send one frame and receive it.
async fn pass(host: &Host, address: &Address, bytes: usize, frames: u32) -> anyhow::Result<Duration> {
    let mut listener = host.listen(address, LARGEST_FRAME).await?;
    let (client, mut server) = futures::join!(host.connect(address, LARGEST_FRAME), listener.accept());
    let (mut client, frame, started) = (client?, Bytes::from(vec![7; bytes]), Instant::now());
    for _ in 0..frames {
        futures::try_join!(client.sender.send(vec![vec![frame.clone()]]), server.receiver.receive())?;
    }
    Ok(started.elapsed() / frames)
}
