import java.util.Properties;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** A producer of ../waits.py. Arguments: records a second, how many in a hundred have the hot key, seconds, settings. */
public class Hot {
    public static void main(String[] args) throws Exception {
        var settings = new Properties();
        for (int place = 3; place < args.length; place++) {
            settings.put(args[place].split("=", 2)[0], args[place].split("=", 2)[1]);
        }
        long rate = Long.parseLong(args[0]), hot = Long.parseLong(args[1]), count = rate * Long.parseLong(args[2]);
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            producer.partitionsFor("marks");
            System.out.println("begun");
            long began = System.currentTimeMillis();
            for (long number = 0; number < count; number++) {
                long due = number * 1000 / rate, ahead = began + due - System.currentTimeMillis();
                if (ahead > 0) {
                    Thread.sleep(ahead);
                }
                boolean isSample = number % 97 == 0;
                String key = number % 100 < hot ? "hot" : "" + number % 50_000;
                producer.send(new ProducerRecord<>("marks", key, "{\"id\":\"" + number + "\"}"), (stored, error) -> {
                    if (error != null || isSample) {
                        System.out.println(error != null ? error : due + " " + (System.currentTimeMillis() - began - due));
                    }
                });
            }
        }
    }
}
