import java.util.Properties;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** The producer of ../silence.py, with default settings. Arguments: brokers, client id, seconds. */
public class Steady {
    public static void main(String[] args) throws Exception {
        var settings = new Properties();
        settings.put("bootstrap.servers", args[0]);
        settings.put("client.id", args[1]);
        long end = System.currentTimeMillis() + 1000 * Long.parseLong(args[2]);
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            for (int number = 0; System.currentTimeMillis() < end; number++) {
                long sent = System.currentTimeMillis();
                String value = "{\"id\":\"java-" + number + "\"}";
                producer.send(new ProducerRecord<>("marks", number % 6, null, value), (stored, error) -> System.out.println(
                        error == null ? value + " " + stored.partition() + " " + sent + " " + System.currentTimeMillis() : error));
                Thread.sleep(50);
            }
        }
    }
}
