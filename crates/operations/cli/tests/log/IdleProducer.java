import java.util.Map;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;

/** A producer with the default settings that pauses between records, until the log has forgotten it once. */
public class IdleProducer {
    public static void main(String[] arguments) throws Exception {
        Map<String, Object> settings = Map.of("bootstrap.servers", arguments[0]);
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            for (long sent = 0; retries(producer) == 0; sent++) {
                Thread.sleep(sent == 0 ? 0 : 2_000);
                long offset = producer.send(new ProducerRecord<>("readings", 0, "key", "value")).get().offset();
                if (offset != sent) {
                    throw new AssertionError("record " + sent + " is at offset " + offset);
                }
            }
        }
    }

    static double retries(KafkaProducer<?, ?> producer) {
        var totals = producer.metrics().values().stream().filter(it -> it.metricName().name().equals("record-retry-total"));
        return totals.mapToDouble(it -> (Double) it.metricValue()).sum();
    }
}
