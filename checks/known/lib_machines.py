"""Clusters of "real machines" (`weir configure`, `format`, `machine`), each machine on a loopback address of its own."""
from lib import *
import random

CONTROL, NET, running = "--control" in sys.argv, f"127.{random.randrange(1, 250)}.{random.randrange(250)}.", []


@atexit.register
def stop_machines():
    for process in running:
        process.kill()
        process.wait()
    time.sleep(0.5)


sys.excepthook = lambda *e: (sys.__excepthook__(*e), stop_machines(), clean(), os._exit(2))


def weir(*words, check=True, timeout=180):
    done = subprocess.run([WEIR, *words], capture_output=True, text=True, timeout=timeout)
    done.said = " ".join((done.stdout + done.stderr).split())
    assert not (check and done.returncode), f"weir {words}: {done.said}"
    return done


def until(condition, seconds):
    end = time.time() + seconds
    while time.time() < end:
        try:
            if result := condition():
                return result
        except Exception:
            pass
        time.sleep(0.3)


def sql_job():
    with open(path := TMP + "/job.sql", "w") as file:
        file.write("CREATE SOURCE events (n BIGINT) WITH (topic = 'events');\n"
                   "CREATE MATERIALIZED VIEW total AS SELECT count(*) AS records, sum(n) AS n FROM events;\n")
    return path


class Machines(Cluster):
    """`hosts` are the last numbers of the addresses."""

    def __init__(self, name, hosts, *options):
        os.makedirs(folder := os.path.join(TMP, name))
        self.dir, self.config, self.processes, self.names = folder, folder + "/cluster.toml", {}, [f"m{n + 1}" for n in range(len(hosts))]
        self.weir("configure", "--hosts", ",".join(f"{NET}{host}@z{n + 1}" for n, host in enumerate(hosts)), *options)
        self.use(hosts[-1])

    def use(self, host):
        self.kafka, self.ledger = f"{NET}{host}:9092", f"{NET}{host}:5432"

    def weir(self, *words, **more):
        return weir(*words, "--config", self.config, **more)

    def on(self, name, *words, **more):
        return self.weir(*words, "--name", name, "--dir", f"{self.dir}/{name}", **more)

    def start(self, name):
        with open(f"{self.dir}/{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen([WEIR, "machine", "--config", self.config, "--name", name, "--dir", f"{self.dir}/{name}"], stdout=log, stderr=log)
        running.append(self.processes[name])

    def stop(self, *names):
        for name in names or list(self.processes):
            self.processes[name].kill()
            self.processes.pop(name).wait()
        time.sleep(1)

    def found(self, *words):
        """Runs `weir format`, or else `words`, on every machine, and starts them."""
        for name in self.names:
            self.on(name, *(words or ["format"]))
        for name in self.names:
            self.start(name)
        assert until(lambda: self.sql("SELECT max(epoch) FROM epochs"), 90), self.weir("status", check=False).said
        return self

    def replace(self, old, new, host, zone):
        """The runbook's "Replacing a machine"."""
        self.weir("add", new, "--host", f"{NET}{host}", "--zone", zone, "--roles", "store,log,ledger,coordinator", "--timeout", "0s", check=False)
        self.start(new)
        assert until(lambda: "has not joined" not in self.weir("plan").stdout, 60)
        self.weir("drain", old)
        said = until(lambda: self.weir("remove", old).stdout, 60)
        if "[[machine]]" in said:
            with open(self.config, "a") as file:
                file.write("\n" + said[said.index("[[machine]]"):])
        self.stop(old)
        shutil.rmtree(f"{self.dir}/{old}")

    def send(self, numbers):
        sender = Sender(self, {"enable.idempotence": True})
        for n in (numbers := list(numbers)):
            sender.send("events", 0, {"n": n})
        sender.flush()
        assert len(sender.acked) == len(numbers), sender.failed[:1]
