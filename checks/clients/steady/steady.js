// The producer of ../silence.py, with only the settings that docs/log.md asks of kafkajs. Arguments: brokers, client id, seconds.
const { Kafka, logLevel } = require("kafkajs");

async function main([brokers, clientId, seconds]) {
  const kafka = new Kafka({ clientId, brokers: brokers.split(","), logLevel: logLevel.NOTHING });
  const producer = kafka.producer({ idempotent: true, retry: { retries: Number.MAX_SAFE_INTEGER, maxRetryTime: 1000 } });
  await producer.connect();
  for (let [number, end] = [0, Date.now() + 1000 * seconds]; Date.now() < end; ) {
    const messages = [0, 1, 2, 3, 4, 5].map((partition) => ({ partition, value: `{"id":"kafkajs-${number++}"}` }));
    const sent = Date.now();
    await producer.send({ topic: "marks", messages });
    messages.forEach(({ value, partition }) => console.log(value, partition, sent, Date.now()));
    await new Promise((done) => setTimeout(done, 50));
  }
  await producer.disconnect();
}
main(process.argv.slice(2));
