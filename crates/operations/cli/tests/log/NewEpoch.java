import java.util.*;
import java.util.concurrent.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.serialization.*;

/** A refusal has the producer begin a new epoch. Its next record equals a stored one, as a batch in doubt would. */
public class NewEpoch {
    public static void main(String[] arguments) throws Exception {
        Map<String, Object> settings = Map.of("bootstrap.servers", arguments[0], "max.request.size", 4 << 20);
        try (Admin admin = Admin.create(settings)) {
            admin.createTopics(List.of(new NewTopic("orders", 1, (short) 3))).all().get();
        }
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            expect(producer, "order", null);
            expect(producer, "x".repeat(2 << 20), RecordTooLargeException.class);
            expect(producer, "order", InvalidRecordException.class);
            expect(producer, "next", null);
        }
    }

    static void expect(Producer<String, String> producer, String value, Class<?> failure) throws Exception {
        Throwable outcome = null;
        try {
            producer.send(new ProducerRecord<>("orders", 0, 1_000L, "key", value)).get();
        } catch (ExecutionException error) {
            outcome = error.getCause();
        }
        if (failure != (outcome == null ? null : outcome.getClass())) {
            throw new AssertionError("expected " + failure, outcome);
        }
    }
}
