#!/usr/bin/env python3
"""Promise: P24 (an idempotent producer's retries add nothing).
Steps: idempotent kafkajs sends one record without a key. It is stored, the answer is lost, and the connection is reset. The retry is stored too.
In the control the record has a key. It needs Node, and the clients that checks/clients/install fetches.
Cause: kafkajs chooses partitions anew for each try, in turn. To the log, the retry is a new record of another partition."""
from lib_history import *
from confluent_kafka.admin import NewTopic

SENDER = """const [address, key] = process.argv.slice(1), { Kafka } = require("kafkajs");
const producer = new Kafka({ brokers: address.split(","), logLevel: 0 }).producer({ idempotent: true, retry: { retries: 100, maxRetryTime: 1000 } });
require("readline").createInterface({ input: process.stdin }).on("line", async (value) => {
  await producer.connect();
  await producer.send({ topic: "orders", messages: [{ key, value }] });
  console.log("stored");
});"""
c = Cluster(isolate(), "123", "--workers", 0)
assert wait_for(c.is_whole, 90), "the cluster did not start"
tools = admin(c)
tools.create_topics([NewTopic("orders", 64)])["orders"].result(60)
node = subprocess.Popen(["node", "-e", SENDER, c.kafka] + ["key"] * ("--control" in sys.argv), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
                        env={**os.environ, "NODE_PATH": os.path.expanduser("~/.cache/weir-clients/node/node_modules")})
print("first", file=node.stdin, flush=True)
assert node.stdout.readline() == "stored\n"
mend = c.cut([(m, CLIENTS) for m in c.machines], "tcp flags & rst == 0")
print("order", file=node.stdin, flush=True)
time.sleep(1)
stop = c.cut([(CLIENTS, m) for m in c.machines], "meta l4proto tcp", "reject with tcp reset")
time.sleep(4), stop(), mend()
assert node.stdout.readline() == "stored\n"
stored = read_all(c.kafka, "orders").count("order")
verdict(stored != 1, f"1 acknowledged, and {stored} in the log")
