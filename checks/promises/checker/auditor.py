"""The Java auditor sends the readings, and its oracle judges every bill."""
import json
import os
import subprocess
from pathlib import Path

from .cluster import KAFKA, LEDGER
from .history import note
from .network import address

PROJECT = Path(os.path.abspath(__file__)).parents[3]
AUDIT, WORKLOADS = PROJECT / "checks/audit/audit", PROJECT / "checks/workloads/run"
HISTORY_END = 1796082300


class Auditor:
    def __init__(self, world):
        self.cluster, self.scenario, self.seed = world.cluster, world.scenario, world.seed
        self.history, self.stop_file = self.cluster.folder / "audit", self.cluster.folder / "load-is-over"
        self.imported = f"{self.seed},{HISTORY_END},{self.scenario.history_days}"
        self.workload = (f"{WORKLOADS} {self.scenario.workload} --meters {self.scenario.meters} "
                         f"--seconds {self.scenario.longest_load} --seed {self.seed}")

    def start(self, command, *options, heap="512m", collector="Serial", ledger=True):
        login = ""
        if self.cluster.secured:
            login = (f"?user=reader&password={self.cluster.password('reader')}&sslmode=verify-full"
                     f"&sslrootcert={self.cluster.credentials / 'authority.pem'}")
        nodes = ",".join(f"{address(machine)}:{LEDGER}{login}" for machine in self.cluster.founders)
        line = [AUDIT, command, "--kafka", self.cluster.addresses(KAFKA), "--history", self.history,
                *["--ledger", nodes] * ledger, *options]
        java = f"-Xmx{heap} -XX:+Use{collector}GC -Djava.io.tmpdir={self.cluster.folder}"
        with open(self.cluster.folder / "auditor.txt", "a") as log:
            return subprocess.Popen(list(map(str, line)), stdout=log, stderr=log, env=os.environ | {"JAVA_OPTS": java})

    def watch(self):
        return self.start("watch", "--readers", 1, *["--light"] * (self.scenario.meters > 200_000))

    def produce(self, part):
        """The timed part ends early once the stop file exists."""
        settings = ["request.timeout.ms=3000", "linger.ms=50", "batch.size=262144"]
        if self.cluster.secured:
            settings += ["security.protocol=SASL_SSL", "ssl.truststore.type=PEM", "sasl.mechanism=SCRAM-SHA-256",
                         f"ssl.truststore.location={self.cluster.credentials / 'authority.pem'}",
                         "sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required "
                         f'username="producer" password="{self.cluster.password("producer")}";']
        stop = f'NR % 500 == 0 && (getline line < "{self.stop_file}") >= 0 {{ exit }} 1'
        workload = f"until_stopped() {{ {self.workload} \"$@\" 2>/dev/null | awk '{stop}'; }}; until_stopped"
        # At full load, the serial collector in 1 GB made the producers fall behind their schedule.
        memory = {"heap": "4g", "collector": "G1"} if self.scenario.meters > 200_000 else {"heap": "1g"}
        return self.start("produce", "--part", part, "--workload", workload, "--shards", 2, "--patience", 300,
                          *(word for it in settings for word in ("--producer-config", it)), ledger=False, **memory)

    def check(self):
        """The judge applies the limits of time, since it knows when enough was alive."""
        memory = f"{max(2, self.scenario.meters // 500_000)}GB"  # It holds every record of the run.
        options = ["--max-lag", "Infinity", "--max-gap", "Infinity", "--memory", memory, "--sample", self.scenario.sample]
        code = self.start("check", *options, *["--imported", self.imported] * bool(self.scenario.history_days), heap="1500m").wait()
        report = self.history / "report.json"
        note("audit", code=code, report=json.loads(report.read_text()) if report.exists() else None)
