"""Rolls clusters back, as if their whole computers were."""
from lib_outside import *
from lib_sqljobs import saved, change_job, answer, produce
from confluent_kafka import Producer, Consumer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic, NewPartitions

T0 = time.time()
def say(*a): print(f"[{time.time()-T0:5.0f}]", *a, flush=True)
def run(c, *w):
    d = c.weir(*map(str, w), check=False); say("weir", *w, "->", d.returncode, " ".join((d.stdout + d.stderr).split())[-450 if d.returncode else -160:]); return d
def admin(c): return AdminClient({"bootstrap.servers": c.kafka, "log_level": 0})
def offer(c, topic="readings", t=20, v="x"):
    """Gives (offset or None, seconds)."""
    p, got, t0 = Producer({"bootstrap.servers": c.kafka, "log_level": 0, "enable.idempotence": True, "reconnect.backoff.max.ms": 200}), [], time.time()
    p.produce(topic, key="k", value=v, partition=0, on_delivery=lambda e, m: got.append(None if e else m.offset())); p.flush(t); p.purge(blocking=False)
    return (got[0] if got else None), round(time.time() - t0, 1)
def timed(c, t, *w):
    t0 = time.time(); d = subprocess.run(["timeout", "--foreground", str(t), lib.WEIR, *w, "--dir", c.dir], capture_output=True, text=True)
    say("weir", *w, "->", d.returncode, f"{time.time()-t0:.1f}s", " ".join((d.stdout + d.stderr).split())[-600 if d.returncode else -200:]); return d
def closed(c): return c.status().get("closed")
def sh(x): subprocess.run(x, shell=True, check=True, cwd=TMP)
def blank(name):
    c = Cluster.__new__(Cluster); c.dir, c.env = os.path.join(TMP, name), dict(os.environ); lib.clusters.append(c); return c
def roll_back(name, image):
    sh(f"for m in $(cd {name}; ls -d m[0-9]); do find {name}/$m -mindepth 1 ! -path {name}/$m/meta -delete; cp -a {image}/$m/. {name}/$m; rm -f {name}/$m/meta/birth {name}/$m/meta/sighting; done")
