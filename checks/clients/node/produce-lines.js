// For each line of input, has kafkajs send each of its words to all three partitions of a new topic, in calls that are
// under way together. It prints "sending", and then how they went. The line "read" prints what a consumer gets.
// With the word "large", the last partition gets a record that is too large.
const { Kafka, logLevel } = require("kafkajs");

async function read(kafka, admin, topic) {
  const count = (await admin.fetchTopicOffsets(topic)).reduce((sum, { high }) => sum + Number(high), 0);
  const [consumer, values] = [kafka.consumer({ groupId: "reader" }), []];
  await consumer.connect();
  await consumer.subscribe({ topic, fromBeginning: true });
  await new Promise((done) => consumer.run({ eachMessage: async ({ message }) => values.push(`${message.value}`) == count && done() }));
  return values.sort().join(" ");
}

async function main([address, topic]) {
  const kafka = new Kafka({ clientId: "lines", brokers: address.split(","), logLevel: logLevel.NOTHING });
  const [admin, producer] = [kafka.admin(), kafka.producer({ idempotent: true, retry: { retries: 30, maxRetryTime: 1000 } })];
  await Promise.all([admin.connect(), producer.connect()]);
  await admin.createTopics({ topics: [{ topic, numPartitions: 3 }] });
  await admin.disconnect();
  for await (const line of require("readline").createInterface({ input: process.stdin })) {
    if (line == "read") {
      await admin.connect();
      console.log(await read(kafka, admin, topic));
      continue;
    }
    const record = (value, partition) => ({ partition, value: value == "large" && partition == 2 ? "x".repeat(2 << 20) : value });
    const send = (value) => producer.send({ topic, messages: [0, 1, 2].map((partition) => record(value, partition)) });
    const outcome = Promise.all(line.split(" ").map(send)).then(() => "stored", (error) => error.type ?? error.name);
    console.log("sending");
    console.log(await outcome);
  }
}
main(process.argv.slice(2)).then(() => process.exit(0));
