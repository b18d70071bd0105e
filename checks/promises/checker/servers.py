"""Real outside systems, as scripts/install-test-tools installs them. Each has a network namespace, as a machine has."""
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
from contextlib import closing, suppress
from pathlib import Path

import psycopg

from .auditor import PROJECT
from .cluster import KAFKA, LEDGER, send
from .history import wait_until
from .network import CLIENTS, LOOPBACK, address

NOBODY = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]  # PostgreSQL refuses to run as root.


class Server:
    def __init__(self, cluster, place):
        self.cluster, self.place, self.folder = cluster, place, cluster.folder / place
        self.folder.mkdir()
        cluster.network.add(place)
        cluster.servers.append(self)

    def start(self):
        with open(self.cluster.folder / f"{self.place}.txt", "a") as log:
            self.process = subprocess.Popen(self.cluster.network.inside(self.place) + self.line, stdout=log, stderr=log, cwd=self.folder)

    def serves(self):
        with suppress(OSError), socket.create_connection((address(self.place), self.port), timeout=2):
            return True

    def signal(self, number):
        return send(self.cluster.processes(self.place), number)

    def kill(self):
        self.signal(signal.SIGSTOP)
        wait_until(lambda: not self.signal(signal.SIGKILL), 20, 0.02)
        self.process.wait()


def start(servers):
    for server in servers:
        server.start()
    if not wait_until(lambda: all(it.serves() for it in servers), 180):
        raise RuntimeError("an outside system did not start")


class Postgres(Server):
    def __init__(self, cluster, place):
        super().__init__(cluster, place)
        self.programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
        cluster.folder.chmod(0o711)
        os.chown(self.folder, 65534, 65534)
        subprocess.run([*NOBODY, self.programs / "initdb", "-D", "data", "-U", "postgres", "--encoding=UTF8", "--no-locale", "--no-sync"],
                       cwd=self.folder, check=True, capture_output=True)
        (self.folder / "data/pg_hba.conf").write_text("host all all all trust\n")
        (self.folder / "data/postgresql.conf").write_text(
            f"port = {LEDGER}\nlisten_addresses = '*'\nunix_socket_directories = ''\nmax_prepared_transactions = 30\n"
            "max_connections = 200\ndynamic_shared_memory_type = mmap\nmax_wal_size = 200MB\n")
        self.line = [*NOBODY, self.programs / "postgres", "-D", "data"]
        start([self])
        self.ask("CREATE ROLE weir LOGIN", "postgres")
        self.empty()

    def ask(self, statement, database="weir"):
        with closing(psycopg.connect(host=address(self.place), user="postgres", dbname=database, autocommit=True, connect_timeout=3)) as link:
            answer = link.execute(statement)
            return answer.fetchall() if answer.description else []

    def serves(self):
        with suppress(psycopg.Error):
            return self.ask("SELECT 1", "postgres")

    def empty(self):
        self.ask("DROP DATABASE IF EXISTS weir WITH (FORCE)", "postgres")
        self.ask("CREATE DATABASE weir OWNER weir", "postgres")

    def client(self, program, *words, text=None):
        line = [self.programs / program, "-h", address(self.place), "-U", "postgres", "-d", "weir", *words]
        return subprocess.run(line, input=text, capture_output=True, check=True).stdout

    def restore(self, dump):
        self.empty()
        self.client("psql", "-v", "ON_ERROR_STOP=1", text=dump)


class Broker(Server):
    """One node of Apache Kafka, which is both a broker and a controller."""
    port = KAFKA

    def __init__(self, cluster, place, peers, identity):
        super().__init__(cluster, place)
        if not (jars := cluster.folder / "class-path").exists():
            subprocess.run(["mvn", "--batch-mode", "--quiet", "--file", PROJECT / "crates/verification/servers/pom.xml",
                            "dependency:build-classpath", f"-Dmdep.outputFile={jars}"], check=True)
        (self.folder / "settings").write_text(f"""process.roles=broker,controller
            node.id={place[1:]}
            controller.quorum.voters={",".join(f"{it[1:]}@{address(it)}:9093" for it in peers)}
            controller.listener.names=CONTROLLER
            listeners=PLAINTEXT://{address(place)}:{KAFKA},CONTROLLER://{address(place)}:9093
            log.dirs=data
            log.cleaner.dedupe.buffer.size=4000000
            auto.create.topics.enable=false
            min.insync.replicas={len(peers) // 2 + 1}
            replica.lag.time.max.ms=10000
            offsets.topic.replication.factor={len(peers)}
            offsets.topic.num.partitions=3
            transaction.state.log.replication.factor={len(peers)}
            transaction.state.log.min.isr={len(peers) // 2 + 1}
            transaction.state.log.num.partitions=3""")
        java = ["java", "-Xmx400m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData", "-cp", jars.read_text()]
        subprocess.run([*java, "kafka.tools.StorageTool", "format", "-t", identity, "-c", "settings"],
                       cwd=self.folder, check=True, capture_output=True)
        self.line = [*java, "kafka.Kafka", "settings"]

    def back_up(self, name):
        """It must be down."""
        subprocess.run(["cp", "-a", "--sparse=always", "data", name], cwd=self.folder, check=True)

    def put_back(self, name):
        shutil.rmtree(self.folder / "data")
        (self.folder / name).rename(self.folder / "data")


class S3(Server):
    """One bucket, which each machine reaches through a server on its own loopback. Those outlive their machines."""
    port, program = 9000, Path.home() / ".cache/weir-test-tools/bin/s3s-fs"
    options = ["--port", str(port), "--access-key", "weir", "--secret-key", "right", "data"]

    def __init__(self, cluster, place):
        super().__init__(cluster, place)
        self.bucket = self.folder / "data/snapshots"
        self.bucket.mkdir(parents=True)
        self.give_secret("right")
        start([self])

    def give_secret(self, secret):
        (draft := self.cluster.folder / "s3-draft").write_text(f"aws_access_key_id = weir\naws_secret_access_key = {secret}\n")
        draft.rename(self.cluster.folder / "s3-keys")

    def objects(self):
        """Each one's path and bytes."""
        found = {}
        for path in self.bucket.glob("job/*/*"):
            with suppress(FileNotFoundError):
                found[path] = path.read_bytes()
        return found

    def start(self):
        self.processes = []
        for place in [*self.cluster.machines, CLIENTS]:
            if not (folder := self.folder / place).exists():
                (folder / "data").mkdir(parents=True)
                (folder / "data" / self.bucket.name).symlink_to(self.bucket)
                shutil.copy(self.program, folder / "loopback-s3")
            line = [*self.cluster.network.inside(place), "./loopback-s3", "--host", address(LOOPBACK), *self.options]
            self.processes.append(subprocess.Popen(line, stdout=subprocess.DEVNULL, cwd=folder))

    def serves(self):
        return all(f":{self.port:04X} 00000000:0000 0A" in Path(f"/proc/{it.pid}/net/tcp").read_text() for it in self.processes)

    def signal(self, number):
        return send([it.pid for it in self.processes if it.poll() is None], number)

    def kill(self):
        wait_until(lambda: not self.signal(signal.SIGKILL), 20, 0.02)


class DistantS3(S3):
    """One server for all machines, behind relay.py."""

    def set_weather(self, **weather):
        (draft := self.folder / "draft").write_text(json.dumps(weather))
        draft.rename(self.folder / "weather")

    def start(self):
        self.set_weather()
        server = [self.program, "--host", address(LOOPBACK), "--port", str(self.port + 1), *self.options[2:]]
        holders = [os.getpid(), *(self.cluster.network.holders[it] for it in self.cluster.machines)]
        relay = [sys.executable, Path(__file__).with_name("relay.py"), str(self.port), "weather", *(f"/proc/{it}/ns/net" for it in holders)]
        with open(self.cluster.folder / "requests.txt", "a") as requests:
            self.processes = [subprocess.Popen(server, stdout=subprocess.DEVNULL, cwd=self.folder),
                              subprocess.Popen(relay, stdout=requests, cwd=self.folder)]
