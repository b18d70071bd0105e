"""A temporary folder with a cluster in it, and the servers that the cluster needs."""

import fcntl
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Self

PATIENCE_S = 120
PORTS_PER_MACHINE = 16
# PostgreSQL refuses to run as root.
NOBODY = 65534
KAFKA_POM = Path(__file__).resolve().parents[3] / "crates/verification/servers/pom.xml"


class Site:
    """The catalog holds the addresses of PostgreSQL, Apache Kafka and the bucket, so each case has fixed ports, which it locks."""

    def __init__(self, first_port: int, programs: Path, release: str, has_later_build: bool = False) -> None:
        self.release, self.is_of_first_release = release, release == "0.1.0"
        self.has_later_build = has_later_build
        self.first_port, self.server_port, self.programs = first_port, first_port + 60, programs
        self.lock = open(f"/tmp/weir-released-{os.getuid()}-{first_port}", "w")  # noqa: SIM115
        fcntl.flock(self.lock, fcntl.LOCK_EX)
        self.folder = Path(tempfile.mkdtemp(prefix="weir-released-"))
        self.servers: list[tuple[subprocess.Popen[bytes], Path]] = []
        self.seen: dict[str, list[str]] = {}
        self.environment = os.environ | {
            "PATH": f"{programs}:{os.environ['PATH']}",
            "LC_ALL": "C",
            "PGHOST": "127.0.0.1",
            "PGPORT": str(first_port + 1),
            "PGUSER": "weir",
            "PGDATABASE": "weir",
            "KCAT": f"kcat -q -b 127.0.0.1:{first_port}",
        }

    def __enter__(self) -> Self:
        return self

    def __exit__(self, failure: object, *_: object) -> None:
        if failure:
            print(self.run("weir status --dir cluster; tail -n 8 cluster/*/logs/*.log; true"), file=sys.stderr)
        self.run("weir down --dir cluster; true")
        self.stop_servers()
        shutil.rmtree(self.folder)
        self.lock.close()

    def run(self, command: str) -> str:
        """Runs it in the folder, and gives what it printed."""
        shell = ["bash", "-o", "pipefail", "-c", command]
        done = subprocess.run(
            shell, cwd=self.folder, env=self.environment, capture_output=True, timeout=3 * PATIENCE_S, check=False
        )
        if done.returncode:
            raise RuntimeError(f"{command}: {(done.stdout + done.stderr).decode(errors='replace')}")
        return done.stdout.decode(errors="replace")

    def weir(self, words: str) -> str:
        return self.run(f"weir {words} --dir cluster")

    def sql(self, query: str) -> str:
        return self.run(f'psql -XAt -v ON_ERROR_STOP=1 -c "{query}" | sort').strip()

    def note(self, what: str, text: str) -> None:
        """Every build must see the same `text` here as the release did."""
        assert what not in self.seen and text, what
        self.seen[what] = text.splitlines()

    def found(self, options: str) -> None:
        self.weir(f"up --partitions 2 {options}")
        self.move_to_own_ports()

    def move_to_own_ports(self) -> None:
        self.weir("down")
        config = self.folder / "cluster/cluster.toml"
        ports = (self.first_port + machine * PORTS_PER_MACHINE + role for machine in range(3) for role in range(4))
        pattern = r"(?m)^(kafka|ledger|console|internal) = \d+$"
        text = re.sub(pattern, lambda line: f"{line[1]} = {next(ports)}", config.read_text())
        config.write_text(re.sub(r"most_workers = \d+", "most_workers = 9", text))
        self.weir("up")

    def settle(self, topics: list[str], schema: str = "") -> None:
        """Waits until the ledger covers the whole log, and for the epochs in which windows then close."""
        asked = " ".join(f"-t {topic}:{partition}:-1" for topic in topics for partition in range(2))
        records = sum(int(line.split()[-1]) for line in self.run(f"$KCAT -Q {asked}").splitlines())
        prefix = schema and f"{schema}."
        newest = f"SELECT coalesce(max(epoch), 0) FROM {prefix}epochs"
        covered = f"SELECT sum(next_offset) FROM {prefix}epoch_offsets WHERE epoch = ({newest})"
        wait_until("the job to cover the log", lambda: self.sql(covered) == str(records))
        epoch = int(self.sql(newest))
        wait_until("further epochs", lambda: int(self.sql(newest)) >= epoch + 4)

    def start_postgres(self) -> None:
        versions = sorted(Path("/usr/lib/postgresql").glob("*/bin/initdb"))
        programs = (versions[0] if versions else Path(shutil.which("initdb") or "initdb")).parent
        data, user = Path(tempfile.mkdtemp(prefix="weir-postgres-")), None if os.getuid() else NOBODY
        os.chown(data, user or -1, -1)
        options = ["-U", "postgres", "--auth=trust", "--encoding=UTF8", "--no-locale", "--no-sync"]
        subprocess.run([programs / "initdb", data, *options], user=user, cwd=data, check=True, capture_output=True)
        settings = ["-p", str(self.server_port), "-k", "", "--max_prepared_transactions=8"]
        self.serve([str(programs / "postgres"), "-D", str(data), *settings], data, user)
        self.environment["PGPORT"] = str(self.server_port)
        wait_until("PostgreSQL", lambda: "accepting" in self.run("pg_isready; true"))
        self.run("psql -XU postgres postgres -c 'CREATE ROLE weir LOGIN' -c 'CREATE DATABASE weir OWNER weir'")

    def start_s3(self) -> None:
        (self.folder / "s3/snapshots").mkdir(parents=True, exist_ok=True)
        self.environment |= {"AWS_ACCESS_KEY_ID": "weir-test-key", "AWS_SECRET_ACCESS_KEY": "weir-test-secret"}
        program = Path.home() / ".cache/weir-test-tools/bin/s3s-fs"
        address = ["--host", "127.0.0.1", "--port", str(self.server_port)]
        keys = ["--access-key", "weir-test-key", "--secret-key", "weir-test-secret"]
        self.serve([str(program), *address, *keys, str(self.folder / "s3")], Path(tempfile.mkdtemp()), None)

    def start_kafka(self, *more: str) -> None:
        """Its records lie in the folder `kafka`. A topic is made when it is first asked for."""
        scratch = Path(tempfile.mkdtemp(prefix="weir-kafka-"))
        address, controller = (f"127.0.0.1:{self.server_port + number}" for number in range(2))
        settings = ["process.roles=broker,controller", "node.id=1", f"controller.quorum.voters=1@{controller}"]
        settings += [
            f"listeners=PLAINTEXT://{address},CONTROLLER://{controller}",
            "controller.listener.names=CONTROLLER",
        ]
        settings += [f"log.dirs={self.folder}/kafka", "log.retention.ms=-1", "num.partitions=2"]
        # The groups that witness each partition's end must last as long as the archive.
        settings += ["offsets.retention.minutes=100000000"]
        settings += ["offsets.topic.replication.factor=1", "offsets.topic.num.partitions=1"]
        (scratch / "settings").write_text("\n".join([*settings, *more]))
        listing = f"dependency:build-classpath -Dmdep.outputFile='{scratch}/class-path'"
        self.run(f"mvn --batch-mode --quiet --file '{KAFKA_POM}' {listing}")
        java = ["java", "-Xmx1g", "-cp", (scratch / "class-path").read_text()]
        if not (self.folder / "kafka").exists():
            words = ["kafka.tools.StorageTool", "format", "-t", "AAAAAAAAAAAAAAAAAAAAQQ", "-c", "settings"]
            subprocess.run([*java, *words], cwd=scratch, check=True, capture_output=True)
        self.serve([*java, "kafka.Kafka", "settings"], scratch, None)
        self.environment["KCAT"] = f"kcat -q -b {address}"

    def serve(self, command: list[str], folder: Path, user: int | None) -> None:
        quiet = subprocess.DEVNULL
        self.servers.append((subprocess.Popen(command, cwd=folder, user=user, stdout=quiet, stderr=quiet), folder))

        def answers() -> bool:
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", self.server_port)) == 0

        wait_until(command[0], answers)

    def stop_servers(self) -> None:
        while self.servers:
            server, folder = self.servers.pop()
            # Java goes on ignoring SIGINT if it was started so, as by a script in the background.
            server.send_signal(signal.SIGTERM if "kafka.Kafka" in str(server.args) else signal.SIGINT)
            server.wait()
            shutil.rmtree(folder)


def wait_until(what: str, is_so: Callable[[], object]) -> None:
    end = time.monotonic() + PATIENCE_S
    while not is_so():
        if time.monotonic() > end:
            raise TimeoutError(f"waited {PATIENCE_S} s for {what}")
        time.sleep(0.2)
