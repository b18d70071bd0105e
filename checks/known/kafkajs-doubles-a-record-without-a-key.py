#!/usr/bin/env python3
"""Promise (docs/log.md): an idempotent producer's retries add nothing.
Steps: kafkajs, with the manual's settings, sends orders without a key to a topic that no job reads. A relay resets its connection in
place of one answer. It retries, and reports one success. It needs Node, and kafkajs where checks/clients/install puts it.
Control: the records have keys.
Cause: kafkajs chooses partitions anew for each try, so the retry is a new record of another partition."""
from lib_clients import *
import threading

SENDER = """const [address, keyed] = process.argv.slice(1), { Kafka } = require("kafkajs"), net = require("net");
const [host, port] = address.split(":"), socketFactory = ({ onConnect }) => net.connect({ host, port }, onConnect);
const producer = new Kafka({ brokers: [address], socketFactory, logLevel: 0 })
  .producer({ idempotent: true, retry: { retries: Number.MAX_SAFE_INTEGER, maxRetryTime: 1000 } });
(async () => {
  await producer.connect();
  for (let id = 1; id <= 10; id++) await producer.send({ topic: "orders", messages: [{ key: keyed && `${id}`, value: JSON.stringify({ id }) }] });
  await producer.disconnect();
  console.log("all sent");
})();"""
c = Cluster("--machines", "1", "--workers", "0")
create(c, "orders", 4)
host, port = c.kafka.split(",")[0].split(":")
door, lost = socket.create_server(("127.0.0.1", 0)), []


def relay(client):
    """Passes all on, but resets the connection in place of the first answer to the fifth order."""
    broker, is_doomed = socket.create_connection((host, int(port))), []

    def upwards():
        while data := client.recv(65536):
            if b'{"id":5}' in data and not lost:
                is_doomed.append(True), lost.append(True)
            broker.sendall(data)
    threading.Thread(target=upwards, daemon=True).start()
    while (data := broker.recv(65536)) and not is_doomed:
        client.sendall(data)
    client.shutdown(socket.SHUT_RDWR)


def serve():
    while True:
        threading.Thread(target=relay, args=door.accept()[:1], daemon=True).start()


threading.excepthook = lambda _: None
threading.Thread(target=serve, daemon=True).start()
done = subprocess.run(["node", "-e", SENDER, f"127.0.0.1:{door.getsockname()[1]}"] + ["keyed"] * CONTROL, capture_output=True, text=True,
                      timeout=90, env={**os.environ, "NODE_PATH": f"{CLIENTS}/node/node_modules"})
assert "all sent" in done.stdout and lost, done.stdout + done.stderr
stored = len(c.read("orders"))
verdict(stored != 10, f"10 orders were acknowledged once each, and the topic has {stored}")
