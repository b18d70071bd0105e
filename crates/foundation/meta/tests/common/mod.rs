//! Voters on loopback, each on a thread and in a folder of its own.

#![allow(dead_code, clippy::disallowed_methods, reason = "each test uses a part, and real threads are the point")]

use std::net::TcpListener;
use std::thread::JoinHandle;

use tempfile::TempDir;
use tokio::sync::oneshot;
use weir_catalog::sessions::ClusterId;
use weir_meta::{Identity, Settings};
use weir_runtime::{Address, real};

pub struct RealVoters {
    cluster: ClusterId,
    addresses: Vec<Address>,
    running: Vec<Running>,
}

struct Running {
    stop: Option<oneshot::Sender<()>>,
    thread: Option<JoinHandle<()>>,
    _folder: TempDir,
}

impl RealVoters {
    pub fn start(count: usize) -> RealVoters {
        let ports: Vec<_> = (0..count).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()).collect();
        let addresses: Vec<_> =
            ports.into_iter().map(|port| Address::new("127.0.0.1", port.local_addr().unwrap().port())).collect();
        let cluster = ClusterId(u128::from(std::process::id()) << 16 | u128::from(addresses[0].port));
        let mut voters = RealVoters { cluster, addresses, running: Vec::new() };
        voters.running = (0..count).map(|slot| voters.run(slot, true)).collect();
        voters
    }

    pub fn tool(&self) -> Identity {
        Identity::tool(self.cluster, self.addresses.clone())
    }

    pub fn wipe_and_restart(&mut self, slot: usize) {
        drop(self.running.remove(slot));
        self.running.insert(slot, self.run(slot, false));
    }

    fn run(&self, slot: usize, is_founding: bool) -> Running {
        let settings = Settings::new(self.cluster, self.addresses.clone(), slot);
        let (folder, (stop, stopped)) = (TempDir::new().unwrap(), oneshot::channel());
        let path = folder.path().to_owned();
        let thread = std::thread::spawn(move || {
            real::run(&path, async |host| {
                if is_founding {
                    weir_meta::format(&host, &settings).await.unwrap();
                }
                tokio::select! {
                    biased;
                    _ = stopped => {}
                    error = weir_meta::serve(&host, settings) => panic!("{error}"),
                }
            });
        });
        Running { stop: Some(stop), thread: Some(thread), _folder: folder }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        drop(self.stop.take());
        let _ = self.thread.take().map(JoinHandle::join);
    }
}
