// For each line of input, has kafkajs send that line to all three partitions of a new topic, and prints how it went.
// Before that, it prints a line for each broker that answers.
const { Kafka, logLevel } = require("kafkajs");

async function main([address, topic]) {
  const kafka = new Kafka({ brokers: address.split(","), logLevel: logLevel.NOTHING });
  const [admin, producer] = [kafka.admin(), kafka.producer({ idempotent: true, retry: { retries: 30, maxRetryTime: 1000 } })];
  await Promise.all([admin.connect(), producer.connect()]);
  await admin.createTopics({ topics: [{ topic, numPartitions: 3 }] });
  producer.on(producer.events.REQUEST, ({ payload }) => payload.apiName == "Produce" && console.log("answered"));
  for await (const value of require("readline").createInterface({ input: process.stdin })) {
    const sending = producer.send({ topic, messages: [0, 1, 2].map((partition) => ({ partition, value })) });
    console.log(await sending.then(() => "stored", (error) => error.name));
  }
}
main(process.argv.slice(2)).then(() => process.exit(0));
