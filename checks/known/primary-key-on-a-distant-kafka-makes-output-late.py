#!/usr/bin/env python3
"""Promise: B5. With no failures, output lags input by at most two checkpoint intervals. 0.2.0 keeps it here.
Steps: six brokers of Apache Kafka lie behind proxies, with a round trip of 60 ms (BROKERS, ROUND_TRIP). A source with a primary key takes ten
records a second, with checkpoints of 1 s. Nearly all take over 2 s to appear. 0.2.0 needs about half a second. The control has no primary key.
--order (100 ms; its control is ROUND_TRIP=0.06): deletes rows as soon as they are visible, in another partition. sql-jobs.md says that the job knows that order, but the view fails.
Cause (read): U8's fix. `Sightings::end_epoch` in sqljob/src/sightings.rs holds each barrier for up to 2 s, for `all_ends`. That makes several
requests for metadata, and then `list_offsets` in kafka/src/offsets.rs asks the leaders one after another. Each request has a new connection
(`Client::ask`: "such requests are rare"). So the wait grows with brokers times round trip, and TLS and SASL would add to it.
Past the 2 s, the epoch commits without its sighting."""
from lib_upgrades import *
import lib_connectors, psycopg, queue, threading

BROKERS, ROUND_TRIP = int(os.environ.get("BROKERS", 6)), float(os.environ.get("ROUND_TRIP", 0.1 if "--order" in sys.argv else 0.06))
delay, links = [0], [0]
spawn = lambda work, *arguments: threading.Thread(target=work, args=arguments, daemon=True).start()


def carry(source, sink):
    line = queue.Queue()
    def pass_on():
        try:
            while (item := line.get())[1]:
                time.sleep(max(0, item[0] - time.time()))
                sink.sendall(item[1])
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass
    spawn(pass_on)
    try:
        while data := source.recv(1 << 16):
            line.put((time.time() + delay[0] / 2, data))
    except OSError:
        pass
    line.put((0, b""))


def proxy(listener, port):
    while True:
        near = listener.accept()[0]
        links[0] += 1
        try:
            far = socket.create_connection(("127.0.0.1", port))
        except OSError:
            near.close()
            continue
        for one, other in ((near, far), (far, near)):
            one.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            spawn(carry, one, other)


class FarBroker(Broker):
    def __init__(self, *arguments):
        listener = socket.create_server(("127.0.0.1", 0))
        self.far = f"127.0.0.1:{listener.getsockname()[1]}"
        super().__init__(*arguments[:-1], {"advertised.listeners": "PLAINTEXT://" + self.far})
        spawn(proxy, listener, self.port)


def lags(seconds):
    """From each acknowledgement until the row can be read."""
    acknowledged, found, end, producer = {}, [], time.time() + seconds, kafka.producer({"linger.ms": 0})
    def load():
        while time.time() < end:
            n = next(numbers)
            send(kafka, "plans", [{"key": json.dumps({"customer": n}), "value": json.dumps({"customer": n})}], producer)
            acknowledged[n] = time.time()
            time.sleep(0.03)
    spawn(load)
    with psycopg.connect(f"postgresql://weir@{c.ledger}/weir", autocommit=True) as link:
        while time.time() < end + 0.5 or acknowledged:
            asked = time.time()
            found += [asked - acknowledged.pop(n) for n, in link.execute("SELECT customer FROM prices") if n in acknowledged]
            time.sleep(0.03)
    return sorted(found)


lib_connectors.Broker = FarBroker
kafka = Kafka(BROKERS, heap="250m")
kafka.toml = f"[kafka]\nbrokers = {json.dumps([it.far for it in kafka.brokers])}\n"
kafka.create("plans", 12)
job_file = sql_file(f"CREATE SOURCE plans (customer BIGINT {'' if CONTROL else 'PRIMARY KEY'}) WITH (topic = 'plans');"
                    "CREATE MATERIALIZED VIEW prices AS SELECT customer FROM plans;")
c = Cluster("--machines", "1", "--interval", "1s", "--job", job_file, "--connections", write("kafka.toml", kafka.toml))
assert commits(c, 60)
delay[0] = ROUND_TRIP
lags(5)
if "--order" in sys.argv:
    producer = kafka.producer({"linger.ms": 0})
    for n in range(-8, 0):
        row, query = json.dumps({"customer": n}), f"SELECT count(*) FROM prices WHERE customer = {n}"
        send(kafka, "plans", [{"key": str(n), "value": row, "partition": 0}], producer)
        assert until(lambda: answer(c, query) == "1", 60, 0.02)
        send(kafka, "plans", [{"key": row, "value": None, "partition": 1}], producer)
        assert until(lambda: answer(c, query) != "1", 60, 0.02)
        if (said := answer(c, query)) != "0":
            break
    verdict(said != "0", "after the deletion of a committed row: " + said[:200])
links[0], first = 0, epoch(c)
found = lags(20)
late = sum(it > 2 for it in found)
verdict(late > len(found) / 10, f"{late} of {len(found)} records took over two intervals. Median {found[len(found) // 2]:.2f} s, "
        f"longest {found[-1]:.2f} s. {epoch(c) - first} epochs, and {links[0]} new connections to Kafka")
