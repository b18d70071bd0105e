#!/usr/bin/env python3
"""A cluster with a bucket loses one zone of three, and with it the first of the two name servers in /etc/resolv.conf. The bucket's
name still resolves, after the resolver's default 5 s. But no process can make a new connection to it, so nothing commits again.

Promise: commits resume within 60 s when one zone is lost (docs/guarantees.md, "The faults"). A bucket's endpoint is nearly
always a name, even where the machines are given by address.

Steps: three machines, given by address. The bucket is s3.weir.test. Billing runs under load, with its state there.
 The machine that coordinates is killed,
and the first name server falls silent. The bucket closes its open connections once, as when its balancer was in that zone, and as Amazon
does with idle ones. With --control the second name server falls silent in place of the first.

Cause: `names::resolve` (crates/foundation/runtime/src/real/network/names.rs) serves only Weir's own `dial`. The bucket's client
(crates/weir/src/s3/answers.rs) looks its host up anew for each connection, within object_store's default limit of 5 s for connecting.
That does not double with the request's patience, and the late answer is thrown away.
"""
from lib_disks import *
from lib_core import Bucket
import socket

silent = set()


def serve_names(host):
    """Answers at once that every name is 127.0.0.1."""
    (listener := socket.socket(type=socket.SOCK_DGRAM)).bind((host, 53))
    while True:
        question, asker = listener.recvfrom(512)
        end = question.index(b"\0", 12) + 5
        answer = b"\xc0\x0c\0\1\0\1\0\0\1\0\0\4\x7f\0\0\1" * (question[end - 4:end - 2] == b"\0\1")
        host in silent or listener.sendto(question[:2] + b"\x85\x80\0\1\0" + bytes([bool(answer)]) + b"\0\0\0\0" + question[12:end] + answer, asker)


servers = ["127.0.0.53", "127.0.0.54"]
[threading.Thread(target=serve_names, args=(it,), daemon=True).start() for it in servers]
subprocess.run(["mount", "--bind", saved("resolv.conf", "".join(f"nameserver {it}\n" for it in servers)), "/etc/resolv.conf"], check=True)  # Only this script sees that.


class Balanced(Bucket):
    connected = []

    async def serve(self, reader, writer):
        self.connected.append(writer)
        await super().serve(reader, writer)


bucket = Balanced(TMP)
connections = saved("named.toml", open(bucket.connections).read().replace("127.0.0.1", "s3.weir.test"))
cluster = Cluster("123", "--interval", "2s", "--partitions", "3", "--workers", "3", "--connections", connections, megabytes=1500).until_it_commits()
subprocess.Popen([WEIR, "load", "--config", cluster.config, "--meters", "100000", "--seconds", "200", "--patience", "5m"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
assert wait_for(lambda: sum(len(it) > 125_000 for it in list(bucket.objects.values())) > 20, 60) and wait_for(cluster.is_whole, 60), cluster.summary()
victim, = (it["machine"] for it in cluster.status()["processes"] if it["role"] == "coordinator" and it["leader"])
silent.add(servers[CONTROL]), cluster.kill(victim)
[bucket.loop.call_soon_threadsafe(it.close) for it in list(bucket.connected)]
began = now()
assert socket.gethostbyname("s3.weir.test") == "127.0.0.1"
say(f"{victim} is gone. Looking the bucket's name up takes {now() - began:.1f} s")
time.sleep(max(0, began + 10 - now()))
first = wait_for(cluster.epoch, 30)
goes_on = wait_for(lambda: cluster.epoch() > first + 3, began + 75 - now(), 1)
say("requests that have reached the bucket since:", sum(time.time() - at < now() - began - 1 for at, *_ in list(bucket.requests)))
say(cluster.summary())
verdict(not goes_on, f"{now() - began:.0f} s after one zone of three was lost, commits have " + ("resumed" if goes_on else "not resumed"))
