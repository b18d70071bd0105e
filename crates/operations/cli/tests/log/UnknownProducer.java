import java.lang.reflect.Field;
import java.util.Map;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.ProducerIdAndEpoch;

/** A producer with the default settings that goes on under an id which the log never gave out, as it would after a restore. */
public class UnknownProducer {
    public static void main(String[] arguments) throws Exception {
        Map<String, Object> settings = Map.of("bootstrap.servers", arguments[0]);
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            for (long sent = 0; sent < 4; sent++) {
                if (sent == 2) {
                    changeId(producer);
                }
                long offset = producer.send(new ProducerRecord<>("readings", 0, "key", "value")).get().offset();
                if (offset != sent || (retries(producer) > 0) != (sent >= 2)) {
                    throw new AssertionError("record " + sent + " is at offset " + offset + " after " + retries(producer) + " retries");
                }
            }
        }
    }

    /** Its sequence numbers stay as they are. */
    static void changeId(KafkaProducer<?, ?> producer) throws Exception {
        Object manager = field(producer, "transactionManager").get(producer);
        Object partitions = field(manager, "txnPartitionMap").get(manager);
        var id = new ProducerIdAndEpoch(7, (short) 0);
        field(manager, "producerIdAndEpoch").set(manager, id);
        for (Object partition : ((Map<?, ?>) field(partitions, "topicPartitions").get(partitions)).values()) {
            field(partition, "producerIdAndEpoch").set(partition, id);
        }
    }

    static Field field(Object owner, String name) throws Exception {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }

    static double retries(KafkaProducer<?, ?> producer) {
        var totals = producer.metrics().values().stream().filter(it -> it.metricName().name().equals("record-retry-total"));
        return totals.mapToDouble(it -> (Double) it.metricValue()).sum();
    }
}
