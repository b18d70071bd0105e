//! PostgreSQL, from the system's package.

use std::fs;
use std::os::unix::fs::{MetadataExt, chown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, geteuid, kill_process};
use tempfile::TempDir;

/// PostgreSQL refuses to run as root.
const NOBODY: u32 = 65534;
const PATIENCE: Duration = Duration::from_secs(120);

/// One PostgreSQL server on loopback, until it is dropped.
///
/// The role `weir`, which is no superuser and needs no password, owns the database `weir`.
pub struct Server {
    /// Where it listens, on 127.0.0.1.
    pub port: u16,
    process: Child,
    folder: TempDir,
}

impl Server {
    /// Starts one with `settings` as further lines of postgresql.conf, and waits until it serves.
    pub fn start(settings: &str) -> Server {
        let folder = tempfile::Builder::new().prefix("weir-postgres-").tempdir().unwrap();
        if geteuid().is_root() {
            chown(&folder, Some(NOBODY), Some(NOBODY)).unwrap();
        }
        let options = ["-D", "data", "-U", "postgres", "--auth=trust", "--encoding=UTF8", "--no-locale", "--no-sync"];
        succeed(as_owner(folder.path(), program("initdb")).args(options));
        let port = crate::reserved_address().port();
        // With `mmap`, a server that is killed leaves nothing in /dev/shm.
        let settings = format!(
            "port = {port}\nlisten_addresses = '127.0.0.1'\nunix_socket_directories = ''
             dynamic_shared_memory_type = mmap\n{settings}\n"
        );
        fs::write(folder.path().join("data/postgresql.conf"), settings).unwrap();
        let mut server = Server { port, process: launch(folder.path()), folder };
        server.await_service();
        for statement in ["CREATE ROLE weir LOGIN", "CREATE DATABASE weir OWNER weir"] {
            succeed(server.psql("postgres").args(["-c", statement]));
        }
        // After a crash the server syncs every file, and half of them are the templates'.
        for template in ["template0", "template1"] {
            server.query(&format!("ALTER DATABASE {template} IS_TEMPLATE false"));
            server.query(&format!("DROP DATABASE {template}"));
        }
        server
    }

    /// Runs `statements` in the database `weir` as a superuser, and gives a line for each row, with `|` between cells.
    pub fn query(&self, statements: &str) -> String {
        self.query_in("weir", statements)
    }

    /// Like [`Server::query`], in another database.
    pub fn query_in(&self, database: &str, statements: &str) -> String {
        succeed(self.psql(database).args(["-c", statements])).trim_end().to_owned()
    }

    /// Copies the database `weir` into that of `other`, by a dump.
    pub fn copy_to(&self, other: &Server) {
        let (dump, port) = (self.folder.path().join("dump.sql"), self.port.to_string());
        let options = ["-h", "127.0.0.1", "-p", &port, "-U", "postgres", "-d", "weir", "-f"];
        succeed(Command::new(program("pg_dump")).args(options).arg(&dump));
        succeed(other.psql("weir").args(["-v", "ON_ERROR_STOP=1", "-f"]).arg(&dump));
    }

    /// Sends SIGKILL to all of its processes.
    pub fn kill(&mut self) {
        let postmaster = Pid::from_child(&self.process);
        // Stopped first, it starts no more children.
        kill_process(postmaster, Signal::STOP).unwrap();
        for child in children_of(self.process.id()) {
            let _ = kill_process(child, Signal::KILL);
        }
        self.process.kill().and_then(|()| self.process.wait()).unwrap();
    }

    /// Starts it again after [`Server::kill`], and waits until it serves.
    pub fn restart(&mut self) {
        self.process = launch(self.folder.path());
        self.await_service();
    }

    /// Lets `weir` in only over TLS, and with `password`. Gives the file of the authority that vouches for `localhost`.
    pub fn demand_tls_and(&mut self, password: &str) -> PathBuf {
        let data = self.folder.path().join("data");
        let request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes";
        for options in [
            "-subj /CN=authority -keyout authority.key -out authority.crt",
            "-subj /CN=localhost -keyout server.key -out server.crt -CA authority.crt -CAkey authority.key \
             -addext subjectAltName=DNS:localhost -addext basicConstraints=CA:FALSE",
        ] {
            succeed(as_owner(&data, "openssl".into()).args(request.split(' ')).args(options.split_whitespace()));
        }
        let rules = "host all postgres 127.0.0.1/32 trust\nhostssl all weir 127.0.0.1/32 scram-sha-256\n";
        fs::write(data.join("pg_hba.conf"), rules).unwrap();
        self.query(&format!("ALTER ROLE weir PASSWORD '{password}'"));
        self.query("ALTER SYSTEM SET ssl = on");
        self.kill();
        self.restart();
        data.join("authority.crt")
    }

    fn psql(&self, database: &str) -> Command {
        let mut psql = Command::new(program("psql"));
        psql.args(["-XqAt", "-h", "127.0.0.1", "-p", &self.port.to_string(), "-U", "postgres", "-d", database]);
        // What a test sets up must survive a kill, whatever the server's default.
        psql.env("PGCLIENTENCODING", "UTF8").env("PGOPTIONS", "-c synchronous_commit=on");
        psql
    }

    fn await_service(&mut self) {
        let began = Instant::now();
        while !self.psql("postgres").args(["-c", "SELECT"]).output().unwrap().status.success() {
            assert!(began.elapsed() < PATIENCE, "{}", fs::read_to_string(self.folder.path().join("log")).unwrap());
            // It refuses to start while a process that was killed still holds the old shared memory.
            if self.process.try_wait().unwrap().is_some() {
                self.process = launch(self.folder.path());
            }
            std::thread::sleep(Duration::from_millis(10));
        }
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        if let Ok(None) = self.process.try_wait() {
            let _ = kill_process(Pid::from_child(&self.process), Signal::QUIT);
            let _ = self.process.wait();
        }
    }
}

fn launch(folder: &Path) -> Child {
    let log = fs::File::options().create(true).append(true).open(folder.join("log")).unwrap();
    as_owner(folder, program("postgres")).args(["-D", "data"]).stdout(Stdio::null()).stderr(log).spawn().unwrap()
}

/// Runs in `folder`, as the user who owns it.
fn as_owner(folder: &Path, program: PathBuf) -> Command {
    let (mut command, owner) = (Command::new(program), fs::metadata(folder).unwrap());
    if geteuid().is_root() {
        command.uid(owner.uid()).gid(owner.gid());
    }
    command.current_dir(folder).env("HOME", folder);
    command
}

/// Debian keeps the server's programs off the path. The ledger's SQL follows version 15, so that one comes first.
fn program(name: &str) -> PathBuf {
    if let Some(folder) = std::env::var_os("WEIR_TEST_PGBIN") {
        return Path::new(&folder).join(name);
    }
    let versions = fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
    let folders = versions.map(|version| version.path().join("bin")).filter(|it| it.join("postgres").exists());
    folders.max_by_key(|folder| (folder.ends_with("15/bin"), folder.clone())).unwrap_or_default().join(name)
}

fn succeed(command: &mut Command) -> String {
    let output = command.output().expect("this needs PostgreSQL and OpenSSL: run scripts/install-test-tools");
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

fn children_of(parent: u32) -> Vec<Pid> {
    let child = |entry: fs::DirEntry| {
        let pid = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
        let stat = fs::read_to_string(entry.path().join("stat")).ok()?;
        (stat.rsplit_once(") ")?.1.split(' ').nth(1)?.parse() == Ok(parent)).then_some(pid)
    };
    fs::read_dir("/proc").unwrap().flatten().filter_map(child).collect()
}
