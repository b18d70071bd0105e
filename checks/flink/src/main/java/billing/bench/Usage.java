package billing.bench;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Runs usage.sql on the servers of {@link Cluster}, for scripts/usage-billing. It sends events like those of `usage-bench --billing`,
 * checks each customer's balance, and prints the CPU for each id after the warm-up. The arguments are the rate, and then {@link Options}.
 */
public final class Usage {
    private static final ObjectMapper JSON = new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);
    private static final List<String> ROLES = List.of("taskmanager", "jobmanager", "broker");
    private static final int CUSTOMERS = Integer.parseInt(System.getenv().getOrDefault("CUSTOMERS", "10000")), REPEAT_EVERY = 500;
    private static final long JANUARY_MS = 1_798_761_600_000L;

    private final int rate;
    private final Options options;
    private final Cluster cluster;
    /** For each customer, of the events up to the number `counted`. */
    private final long[] units = new long[CUSTOMERS];
    private long counted = -1;

    private Usage(int rate, Options options) throws Exception {
        this.rate = rate;
        this.options = options;
        cluster = new Cluster(options);
        var topics = Stream.of("events", "credits", "usage", "balances", "alerts").map(it -> new NewTopic(it, options.parallelism(), (short) 3));
        cluster.start().createTopics(topics.toList()).all().get();
    }

    public static void main(String[] arguments) {
        try {
            new Usage(Integer.parseInt(arguments[0]), new Options(Arrays.copyOfRange(arguments, 1, arguments.length))).run();
            System.exit(0);
        } catch (Throwable error) {
            Bench.fail(error);
        }
    }

    private void run() throws Exception {
        submit();
        Map<String, Object> settings = Map.of("bootstrap.servers", Cluster.BROKERS, "compression.type", "lz4", "batch.size", 262144, "linger.ms", 50);
        var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        for (int customer = 0; customer < CUSTOMERS; customer++) {
            String key = "{\"customer\":" + customer, since = key + ",\"since\":\"2027-01-01T00:00:00Z\"";
            producer.send(new ProducerRecord<>("prices", since + "}", since + ",\"until\":\"2027-02-01T00:00:00Z\",\"price\":0.25}"));
            producer.send(new ProducerRecord<>("credits", key + "}", key + ",\"credit\":9000.5}"));
        }
        long warm = (long) rate * options.number("warmup"), ids = (long) rate * options.number("seconds");
        send(producer, 0, warm);
        awaitBalances();
        double[] before = cpuSeconds();
        double dueMs = Bench.nowMs() + 1000.0 * options.number("seconds");
        send(producer, warm, warm + ids);
        awaitBalances();
        double[] after = cpuSeconds();
        System.out.printf("each of %d ids counted once; the last one's lag %.1f s%n", ids, (Bench.nowMs() - dueMs) / 1000);
        for (int role = 0; role < ROLES.size(); role++) {
            System.out.printf("%s: %.0f ns of CPU for each id%n", ROLES.get(role), (after[role] - before[role]) * 1e9 / ids);
        }
    }

    private void submit() throws Exception {
        Configuration configuration = Configuration.fromMap(cluster.flink);
        Map.of("execution.target", "remote", "parallelism.default", "" + options.parallelism(), "table.local-time-zone", "UTC",
            "table.exec.mini-batch.enabled", "true", "table.exec.mini-batch.allow-latency", options.text("interval-ms") + "ms",
            "table.exec.mini-batch.size", "100000", "table.optimizer.agg-phase-strategy", "TWO_PHASE",
            "table.exec.sink.upsert-materialize", "NONE").forEach(configuration::setString);
        options.flinkOverrides.forEach(configuration::setString);
        String text = new String(Usage.class.getResourceAsStream("/usage.sql").readAllBytes(), StandardCharsets.UTF_8)
            .replace("%SINK%", "'sink.delivery-guarantee' = 'exactly-once', 'properties.transaction.timeout.ms' = '900000', "
                + "'properties.compression.type' = 'lz4', 'properties.linger.ms' = '500', 'properties.batch.size' = '262144', %KEYED%")
            .replace("%KEYED%", "'connector' = 'upsert-kafka', 'key.format' = 'json', 'key.json.timestamp-format.standard' = 'ISO-8601', %JSON%")
            .replace("%JSON%", "'properties.bootstrap.servers' = '" + Cluster.BROKERS + "', 'value.format' = 'json', "
                + "'value.json.timestamp-format.standard' = 'ISO-8601'");
        TableEnvironment tables = TableEnvironment.create(configuration);
        for (String statement : text.split(";\n")) tables.executeSql(statement);
    }

    /** Three customers have half of the events, and an hour goes by in a minute. */
    private void send(KafkaProducer<String, String> producer, long first, long end) {
        double beganMs = Bench.nowMs();
        var chance = new SplittableRandom(first);
        for (long newest = first; newest < end; newest++) {
            if (newest % 1000 == 0) Bench.sleepUntil(beganMs + 1000.0 * (newest - first) / rate);
            for (long number : (newest + 1) % REPEAT_EVERY == 0 ? new long[] {newest, chance.nextLong(newest + 1)} : new long[] {newest}) {
                var own = new SplittableRandom((long) options.number("seed") << 40 | number);
                int customer = own.nextInt(number % 2 == 0 ? 3 : CUSTOMERS);
                String event = "{\"id\":\"" + new UUID(own.nextLong(), own.nextLong()) + "\",\"customer\":" + customer + ",\"units\":"
                    + (1 + number % 1000) + ",\"used_at\":\"" + Instant.ofEpochMilli(JANUARY_MS + number * 60_000 / rate) + "\"}";
                producer.send(new ProducerRecord<>("events", chance.nextInt(options.parallelism()), null, event));
                if (number > counted) units[customer] += 1 + (counted = number) % 1000;
            }
        }
        producer.flush();
    }

    private void awaitBalances() throws Exception {
        Map<String, Object> settings = Map.of("bootstrap.servers", Cluster.BROKERS, "isolation.level", "read_committed", "auto.offset.reset", "earliest",
            "max.poll.records", 1_000_000);
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(IntStream.range(0, options.parallelism()).mapToObj(it -> new TopicPartition("balances", it)).toList());
            long[] charged = new long[CUSTOMERS];
            Bench.await("the right balances", 600, () -> {
                for (var record : consumer.poll(Duration.ofMillis(100))) {
                    BigDecimal balance = record.value() == null ? new BigDecimal("9000.5") : JSON.readTree(record.value()).get("balance").decimalValue();
                    charged[JSON.readTree(record.key()).get("customer").asInt()] = 36002 - balance.multiply(BigDecimal.valueOf(4)).longValueExact();
                }
                return Arrays.equals(charged, units);
            });
        }
    }

    private double[] cpuSeconds() throws Exception {
        double[] seconds = new double[ROLES.size()];
        for (int role = 0; role < seconds.length; role++) seconds[role] = cluster.usage(ROLES.get(role)).cpuSeconds();
        return seconds;
    }
}
