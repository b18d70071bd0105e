import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.errors.*;
import org.apache.kafka.common.serialization.*;

/** Drives the log with Apache Kafka's Java client, which has its default settings unless a line says otherwise. */
public class JavaClient {
    static final String TOPIC = "codecs";
    static final int PARTITIONS = 7;
    static final Duration POLL = Duration.ofMillis(100);
    static String bootstrap;

    public static void main(String[] arguments) throws Exception {
        bootstrap = arguments[0];
        try (Admin admin = Admin.create(settings())) {
            var topic = List.of(new NewTopic(TOPIC, PARTITIONS, (short) 3));
            admin.createTopics(topic).all().get();
            refused(TopicExistsException.class, () -> admin.createTopics(topic).all().get());
            check(admin.listTopics().names().get().contains(TOPIC), "the topic is listed");
            check(admin.describeCluster().nodes().get().size() == 5, "five brokers are listed");
            var description = admin.describeTopics(List.of(TOPIC)).allTopicNames().get().get(TOPIC);
            check(description.partitions().size() == PARTITIONS, "the topic is described");

            Map<String, String> acknowledged = produce();
            readAssigned(acknowledged);
            readAsGroup(acknowledged);
            var committed = admin.listConsumerGroupOffsets("pair").partitionsToOffsetAndMetadata().get().values();
            check(committed.stream().mapToLong(OffsetAndMetadata::offset).sum() == acknowledged.size(), "offsets stay");
            admin.deleteConsumerGroups(List.of("pair")).all().get();
        }
        sendBadInput();
    }

    /** Returns each record's value by its place. */
    static Map<String, String> produce() throws Exception {
        Map<String, String> acknowledged = new HashMap<>();
        long timestamp = 0;
        for (String codec : List.of("none", "gzip", "snappy", "lz4", "zstd")) {
            try (var producer = producer("compression.type", codec)) {
                Map<String, Future<RecordMetadata>> sent = new HashMap<>();
                for (int number = 0; number < 10_000; number++) {
                    var record = new ProducerRecord<>(TOPIC, null, timestamp++, "" + number % 100, codec + " " + number);
                    record.headers().add("header", new byte[] {1, 2, 3});
                    sent.put(record.value(), producer.send(record));
                }
                for (var entry : sent.entrySet()) {
                    RecordMetadata place = entry.getValue().get();
                    acknowledged.put(place.partition() + "@" + place.offset(), entry.getKey());
                }
            }
        }
        check(acknowledged.size() == 50_000, "each record has a place of its own");
        return acknowledged;
    }

    static void readAssigned(Map<String, String> acknowledged) {
        try (var consumer = consumer("group.id", "assigned")) {
            var partitions = consumer.partitionsFor(TOPIC).stream().map(p -> new TopicPartition(TOPIC, p.partition())).toList();
            consumer.assign(partitions);
            consumer.seekToBeginning(partitions);
            Map<String, String> read = new HashMap<>();
            ConsumerRecord<String, String> landmark = null;
            while (read.size() < acknowledged.size()) {
                for (var record : consumer.poll(POLL)) {
                    check(read.put(record.partition() + "@" + record.offset(), record.value()) == null, "no repeats");
                    check(record.headers().lastHeader("header").value().length == 3, "headers are kept");
                    landmark = record.timestamp() == 31_234 ? record : landmark;
                }
            }
            check(read.equals(acknowledged), "each record is at its offset");

            var partition = new TopicPartition(TOPIC, landmark.partition());
            var found = consumer.offsetsForTimes(Map.of(partition, 31_234L)).get(partition);
            check(found.offset() == landmark.offset(), "a record is found by its timestamp");
            consumer.commitSync();
            long end = consumer.endOffsets(List.of(partition)).get(partition);
            check(consumer.committed(Set.of(partition)).get(partition).offset() == end, "the commit is kept");
        }
    }

    /** Two members share the partitions. When one leaves, the other takes them all. */
    static void readAsGroup(Map<String, String> acknowledged) throws Exception {
        Map<String, String> read = new ConcurrentHashMap<>();
        var shares = new AtomicIntegerArray(2);
        var wasShared = new AtomicBoolean();
        List<Callable<Object>> members = new ArrayList<>();
        for (int index : new int[] {0, 1}) {
            members.add(Executors.callable(() -> {
                try (var consumer = consumer("group.id", "pair", "auto.offset.reset", "earliest")) {
                    consumer.subscribe(List.of(TOPIC));
                    while (!wasShared.get() || read.size() < acknowledged.size() || index == 0 && shares.get(0) < PARTITIONS) {
                        consumer.poll(POLL).forEach(record -> read.put(record.partition() + "@" + record.offset(), record.value()));
                        shares.set(index, consumer.assignment().size());
                        wasShared.compareAndSet(false, shares.get(0) * shares.get(1) == 3 * 4);
                    }
                }
            }));
        }
        ExecutorService threads = Executors.newFixedThreadPool(2);
        var outcomes = threads.invokeAll(members);
        threads.shutdown();
        for (var outcome : outcomes) {
            outcome.get();
        }
        check(read.equals(acknowledged), "the group reads every record");
    }

    static void sendBadInput() throws Exception {
        try (var producer = producer("max.request.size", "9999999")) {
            var huge = new ProducerRecord<>("readings", "key", "x".repeat(2 << 20));
            refused(RecordTooLargeException.class, () -> producer.send(huge).get());
            check(producer.send(new ProducerRecord<>("readings", "key", "small")).get().offset() == 0, "nothing was stored");
        }
        try (var producer = producer("transactional.id", "id")) {
            refused(KafkaException.class, Executors.callable(() -> producer.initTransactions()));
        }
    }

    static KafkaProducer<String, String> producer(String... pairs) {
        return new KafkaProducer<>(settings(pairs), new StringSerializer(), new StringSerializer());
    }

    static KafkaConsumer<String, String> consumer(String... pairs) {
        return new KafkaConsumer<>(settings(pairs), new StringDeserializer(), new StringDeserializer());
    }

    static Map<String, Object> settings(String... pairs) {
        Map<String, Object> settings = new HashMap<>(Map.of("bootstrap.servers", bootstrap));
        for (int index = 0; index < pairs.length; index += 2) {
            settings.put(pairs[index], pairs[index + 1]);
        }
        return settings;
    }

    /** The action must fail with exactly that class, and so not by timing out. */
    static void refused(Class<?> expected, Callable<?> action) {
        try {
            action.call();
        } catch (Exception error) {
            Throwable cause = error instanceof ExecutionException ? error.getCause() : error;
            check(cause.getClass() == expected, cause + " is a " + expected);
            return;
        }
        check(false, "it is refused with " + expected);
    }

    static void check(boolean holds, String claim) {
        if (!holds) {
            throw new AssertionError("not true: " + claim);
        }
    }
}
