//! An S3-compatible server: s3s-fs, which keeps its objects in a folder and checks signatures.

use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use tempfile::TempDir;

const BUCKET: &str = "snapshots";
const KEY_ID: &str = "weir-test-key";

/// One server on loopback, with one bucket, until it is dropped.
pub struct S3Server {
    address: SocketAddr,
    process: Option<Child>,
    folder: TempDir,
}

impl S3Server {
    /// The only secret that it accepts.
    pub const SECRET: &str = "weir-test-secret";

    /// Starts one, and waits until it answers.
    pub fn start() -> S3Server {
        let address = crate::reserved_address();
        let mut server = S3Server { address, process: None, folder: tempfile::tempdir().unwrap() };
        std::fs::create_dir_all(server.bucket_folder()).unwrap();
        server.write_credentials(S3Server::SECRET);
        server.restart();
        server
    }

    /// The section of connections that puts snapshots here.
    pub fn section(&self) -> String {
        let (address, credentials) = (self.address, self.credentials_file());
        format!(
            "[s3]\nbucket = '{BUCKET}'\nprefix = 'some/job'\nendpoint = 'http://{address}'\ncredentials_file = '{}'\n",
            credentials.display()
        )
    }

    /// The file that the section names.
    pub fn credentials_file(&self) -> PathBuf {
        self.folder.path().join("credentials")
    }

    /// Writes the file of credentials.
    pub fn write_credentials(&self, secret: &str) {
        let keys = format!("aws_access_key_id = {KEY_ID}\naws_secret_access_key = {secret}\n");
        let text = format!("[other]\naws_access_key_id = other\n\n[default]\n{keys}");
        std::fs::write(self.credentials_file(), text).unwrap();
    }

    /// Sends it `SIGKILL`.
    pub fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            let _ = process.kill().and_then(|()| process.wait());
        }
    }

    /// Kills it if it runs, and starts it with the same port and objects.
    pub fn restart(&mut self) {
        self.kill();
        let mut command = Command::new(program());
        command.args(["--host", "127.0.0.1", "--port", &self.address.port().to_string()]);
        command.args(["--access-key", KEY_ID, "--secret-key", S3Server::SECRET]).arg(self.folder.path().join("data"));
        let process = command.stdout(Stdio::null()).spawn().expect("this needs s3s-fs: run scripts/install-test-tools");
        let process = self.process.insert(process);
        while TcpStream::connect(self.address).is_err() {
            assert!(process.try_wait().unwrap().is_none(), "s3s-fs has stopped");
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    /// The folder that is the bucket.
    pub fn bucket_folder(&self) -> PathBuf {
        self.folder.path().join("data").join(BUCKET)
    }

    /// The file of each object.
    pub fn objects(&self) -> Vec<PathBuf> {
        files_in(&self.bucket_folder())
    }
}

impl Drop for S3Server {
    fn drop(&mut self) {
        self.kill();
    }
}

/// Where `scripts/install-test-tools` puts it.
fn program() -> PathBuf {
    let home = std::env::var_os("HOME").expect("HOME is set");
    Path::new(&home).join(".cache/weir-test-tools/bin/s3s-fs")
}

fn files_in(path: &Path) -> Vec<PathBuf> {
    match path.read_dir() {
        Ok(entries) => entries.flatten().flat_map(|entry| files_in(&entry.path())).collect(),
        Err(_) => vec![path.to_owned()],
    }
}
