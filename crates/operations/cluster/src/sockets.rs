//! What this computer's TCP connections have carried, by the kernel's count.

use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

/// The headers of IP and TCP, with timestamps.
const HEADER_BYTES: u64 = 52;

/// One end of a connection.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Socket {
    /// Its own address and port.
    pub local: String,
    /// Those of the other end.
    pub remote: String,
    /// With headers, since it was opened.
    pub sent: u64,
    /// Likewise.
    pub received: u64,
}

impl Socket {
    /// All that are connected, each with the id of its process. Those of other users' processes may be left out.
    pub fn list() -> Result<Vec<(u32, Socket)>> {
        let listing = Command::new("ss").args(["-tinpHO", "state", "established"]).output();
        let listing = listing.context("cannot run `ss`, which counts the traffic: install iproute2")?;
        ensure!(listing.status.success(), "`ss` failed: {}", String::from_utf8_lossy(&listing.stderr));
        Ok(String::from_utf8_lossy(&listing.stdout).lines().filter_map(Socket::parse).collect())
    }

    /// What the other end would say.
    pub fn reversed(&self) -> Socket {
        Socket { local: self.remote.clone(), remote: self.local.clone(), sent: self.received, received: self.sent }
    }

    fn parse(line: &str) -> Option<(u32, Socket)> {
        let mut words = line.split_whitespace().skip(2).map(str::to_owned);
        let count = |name| number_after(line, name).unwrap_or(0);
        let socket = Socket {
            local: words.next()?,
            remote: words.next()?,
            sent: count(" bytes_sent:") + HEADER_BYTES * count(" segs_out:"),
            received: count(" bytes_received:") + HEADER_BYTES * count(" segs_in:"),
        };
        Some((number_after(line, ",pid=")?.try_into().ok()?, socket))
    }
}

fn number_after(line: &str, name: &str) -> Option<u64> {
    line.split_once(name)?.1.split(|it: char| !it.is_ascii_digit()).next()?.parse().ok()
}

#[test]
fn a_line_of_ss_gives_both_directions_with_their_headers() {
    let line = r#"0 0 10.0.0.1:7 10.0.0.2:9 users:(("weir",pid=41,fd=9)) bbr bytes_sent:900 segs_out:2 segs_in:1 data_segs_out:1"#;
    let socket = Socket { local: "10.0.0.1:7".into(), remote: "10.0.0.2:9".into(), sent: 1004, received: 52 };
    assert_eq!(Socket::parse(line), Some((41, socket)));
    assert_eq!(Socket::parse("0 0 10.0.0.1:7 10.0.0.2:9 bbr bytes_sent:900"), None);
}
