package billing.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import nexmark.NexmarkJob;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Runs Nexmark queries on the servers of {@link Cluster}, for scripts/nexmark. The arguments are a recording's folder, the
 * queries with commas between them, and then {@link Options}. Each query runs twice, and the second run finds its code compiled.
 */
public final class Nexmark {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final List<String> ROLES = List.of("taskmanager", "jobmanager", "broker");

    private final Path recording;
    private final Options options;
    private final Cluster cluster;
    private final Admin admin;

    private Nexmark(Path recording, Options options) throws Exception {
        this.recording = recording;
        this.options = options;
        cluster = new Cluster(options);
        admin = cluster.start();
    }

    public static void main(String[] arguments) {
        try {
            Nexmark nexmark = new Nexmark(Path.of(arguments[0]), new Options(Arrays.copyOfRange(arguments, 2, arguments.length)));
            nexmark.load();
            for (String query : arguments[1].split(",")) {
                Map<String, Object> cold = nexmark.run(query, query + "-cold"), warm = nexmark.run(query, query + "-warm");
                warm.put("cold", cold);
                System.out.println(JSON.writeValueAsString(warm));
            }
            System.exit(0);
        } catch (Throwable error) {
            Bench.fail(error);
        }
    }

    private Path file(int partition) { return recording.resolve("events-" + partition + ".json.gz"); }

    private void load() throws Exception {
        int partitions = 0;
        while (Files.exists(file(partitions))) partitions++;
        admin.createTopics(List.of(new NewTopic(NexmarkJob.INPUT, partitions, (short) 3))).all().get();
        Map<String, Object> settings = Map.of("bootstrap.servers", Cluster.BROKERS, "compression.type", "lz4", "batch.size", 262144,
            "linger.ms", 50, "max.in.flight.requests.per.connection", 1);
        Bench.inParallel(partitions, partition -> {
            try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
                 var unzipped = new GZIPInputStream(Files.newInputStream(file(partition)), 1 << 16);
                 var lines = new BufferedReader(new InputStreamReader(unzipped, StandardCharsets.UTF_8))) {
                lines.lines().forEach(line -> producer.send(new ProducerRecord<>(NexmarkJob.INPUT, partition, null, line), (sent, error) -> {
                    if (error != null) Bench.fail(error);
                }));
            }
        });
    }

    /** Counts CPU from the job's submission until a read_committed consumer has as many rows as the oracle. */
    private Map<String, Object> run(String query, String topic) throws Exception {
        List<String> expected = Files.readAllLines(recording.resolve(query + ".rows")), rows = new ArrayList<>();
        admin.createTopics(List.of(new NewTopic(topic, 1, (short) 3))).all().get();
        Bench.await("the TaskManagers", 60, () -> get("/overview").path("slots-available").asInt() >= options.parallelism());
        Map<String, Object> result = new LinkedHashMap<>(Map.of("query", query));
        Map<String, Object> settings = Map.of("bootstrap.servers", Cluster.BROKERS, "isolation.level", "read_committed", "auto.offset.reset", "earliest");
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(new TopicPartition(topic, 0)));
            Map<String, Double> before = cpuSeconds();
            double startMs = Bench.nowMs();
            JobClient job = submit(query, topic);
            while (rows.size() < expected.size() && Bench.nowMs() < startMs + 300_000) {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> rows.add(record.value()));
            }
            Map<String, Double> used = cpuSeconds();
            used.replaceAll((role, seconds) -> Math.round(100 * (seconds - before.get(role))) / 100.0);
            result.putAll(Map.of("cpu_seconds", used, "seconds", Math.round(Bench.nowMs() - startMs) / 1000.0, "checkpoints", checkpoints(job)));

            // Rows that should not be there could still come with the next commit.
            for (double untilMs = Bench.nowMs() + options.number("interval-ms") + 500; Bench.nowMs() < untilMs; ) {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> rows.add(record.value()));
            }
            job.cancel().get();
        }
        expected.sort(null);
        rows.sort(null);
        if (!rows.equals(expected)) throw new IllegalStateException("%s has %d rows, which are not the oracle's %d".formatted(topic, rows.size(), expected.size()));
        result.put("rows", rows.size());
        return result;
    }

    private JobClient submit(String query, String topic) throws Exception {
        Configuration configuration = Configuration.fromMap(cluster.flink);
        configuration.setString("execution.target", "remote");
        var env = new StreamExecutionEnvironment(configuration).setParallelism(options.parallelism());
        NexmarkJob.define(env, Cluster.BROKERS, query, topic);
        return env.executeAsync(topic);
    }

    private Map<String, Double> cpuSeconds() throws Exception {
        Map<String, Double> seconds = new LinkedHashMap<>();
        for (String role : ROLES) seconds.put(role, cluster.usage(role).cpuSeconds());
        return seconds;
    }

    private static int checkpoints(JobClient job) throws Exception {
        return get("/jobs/" + job.getJobID() + "/checkpoints").path("counts").path("completed").asInt();
    }

    private static JsonNode get(String path) throws Exception {
        return JSON.readTree(URI.create("http://127.0.0.1:" + Cluster.REST_PORT + path).toURL());
    }
}
