import java.nio.file.*;
import java.sql.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.errors.*;
import org.apache.kafka.common.serialization.*;

/** Apache Kafka's Java client and pgjdbc, run in the folder of a secured cluster. */
public class SecuredClients {
    static final String TOPIC = "secured";
    static final String AUTHORITY = "credentials/authority.pem";
    static final int RECORDS = 5_000;
    static String broker;

    public static void main(String[] arguments) throws Exception {
        broker = arguments[0];
        var topic = List.of(new NewTopic(TOPIC, 3, (short) 1));
        refused(SaslAuthenticationException.class, () -> create(settings("admin", "reader"), topic));
        refused(TopicAuthorizationException.class, () -> create(settings("producer", "producer"), topic));
        create(settings("admin", "admin"), topic);

        refused(ClusterAuthorizationException.class, () -> produce("reader"));
        produce("producer");
        refused(GroupAuthorizationException.class, () -> consume("producer", "group"));
        refused(GroupAuthorizationException.class, () -> consume("reader", "hold:job"));
        check(consume("reader", "group").size() == RECORDS, "every record is read");

        var url = "jdbc:postgresql://" + arguments[1] + "/weir?sslmode=verify-full&sslrootcert=" + AUTHORITY;
        refused(SQLException.class, () -> DriverManager.getConnection(url, "reader", password("admin")));
        try (var connection = DriverManager.getConnection(url, "reader", password("reader"))) {
            var statement = connection.createStatement();
            var row = statement.executeQuery("SELECT 6 * 7");
            check(row.next() && row.getLong(1) == 42, "the ledger answers");
            // The driver cancels over a connection of its own, in plain text.
            statement.setQueryTimeout(1);
            var endless = "SELECT max(value) FROM generate_series(1, 1000000000000) value";
            var error = refused(SQLException.class, () -> statement.executeQuery(endless));
            check(error.getSQLState().equals("57014"), "the query is cancelled");
        }
    }

    static Object create(Map<String, Object> settings, List<NewTopic> topics) throws Exception {
        try (Admin admin = Admin.create(settings)) {
            return admin.createTopics(topics).all().get();
        }
    }

    static Object produce(String user) throws Exception {
        var settings = settings(user, user);
        settings.put("enable.idempotence", "true");
        var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        try {
            List<Future<RecordMetadata>> sent = new ArrayList<>();
            for (int number = 0; number < RECORDS; number++) {
                sent.add(producer.send(new ProducerRecord<>(TOPIC, "" + number % 100, "" + number)));
                sent.get(0).get();
            }
            for (var receipt : sent) {
                receipt.get();
            }
            return sent;
        } finally {
            producer.close(Duration.ZERO);
        }
    }

    static Set<String> consume(String user, String group) throws Exception {
        var settings = settings(user, user);
        settings.putAll(Map.of("group.id", group, "auto.offset.reset", "earliest"));
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.subscribe(List.of(TOPIC));
            Set<String> values = new HashSet<>();
            while (values.size() < RECORDS) {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> check(values.add(record.value()), "no repeats"));
            }
            consumer.commitSync();
            return values;
        }
    }

    /** Logs in as `user`, with the password of `owner`. */
    static Map<String, Object> settings(String user, String owner) throws Exception {
        var login = "org.apache.kafka.common.security.scram.ScramLoginModule required username=\"%s\" password=\"%s\";";
        return new HashMap<>(Map.of(
                "bootstrap.servers", broker,
                "security.protocol", "SASL_SSL",
                "ssl.truststore.type", "PEM",
                "ssl.truststore.location", AUTHORITY,
                "sasl.mechanism", "SCRAM-SHA-256",
                "sasl.jaas.config", login.formatted(user, password(owner))));
    }

    static String password(String user) throws Exception {
        return Files.readString(Path.of("credentials/passwords", user)).strip();
    }

    static <E> E refused(Class<E> expected, Callable<?> action) {
        try {
            action.call();
        } catch (Exception error) {
            for (Throwable cause = error; cause != null; cause = cause.getCause()) {
                if (expected.isInstance(cause)) {
                    return expected.cast(cause);
                }
            }
            throw new AssertionError("expected " + expected, error);
        }
        throw new AssertionError("not refused with " + expected);
    }

    static void check(boolean holds, String claim) {
        if (!holds) {
            throw new AssertionError("not true: " + claim);
        }
    }
}
