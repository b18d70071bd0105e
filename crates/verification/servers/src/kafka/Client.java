import java.util.*;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.*;
import org.apache.kafka.common.resource.*;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Reads one command a line, and says "done" after each.
 *
 * <pre>
 * create TOPIC PARTITIONS [SETTING=VALUE ...]
 * grow TOPIC PARTITIONS
 * delete TOPIC
 * allow TOPIC USER                             lets the user read it, and no more
 * cut TOPIC PARTITION OFFSET                   deletes the records before the offset
 * begin NAME, commit NAME, abort NAME          a transaction of the producer of that name
 * send NAME TOPIC PARTITION VALUE ...          each VALUE is its own key; the name "-" has no transactions
 * </pre>
 */
public class Client {
    static String broker;
    static Admin admin;
    static final Map<String, Producer<String, String>> producers = new HashMap<>();

    public static void main(String[] arguments) throws Exception {
        broker = arguments[0];
        admin = Admin.create(Map.<String, Object>of("bootstrap.servers", broker));
        for (var lines = new Scanner(System.in); lines.hasNextLine(); ) {
            obey(List.of(lines.nextLine().split(" ")));
            System.out.println("done");
        }
    }

    static void obey(List<String> words) throws Exception {
        var name = words.get(1);
        switch (words.get(0)) {
            case "create" -> create(name, Integer.parseInt(words.get(2)), words.subList(3, words.size()));
            case "grow" -> {
                admin.createPartitions(Map.of(name, NewPartitions.increaseTo(Integer.parseInt(words.get(2))))).all().get();
                forgetTopics();
            }
            case "delete" -> {
                admin.deleteTopics(List.of(name)).all().get();
                forgetTopics();
            }
            case "allow" -> {
                var right = new AccessControlEntry("User:" + words.get(2), "*", AclOperation.READ, AclPermissionType.ALLOW);
                var topic = new ResourcePattern(ResourceType.TOPIC, name, PatternType.LITERAL);
                admin.createAcls(List.of(new AclBinding(topic, right))).all().get();
            }
            case "cut" -> {
                var partition = new TopicPartition(name, Integer.parseInt(words.get(2)));
                admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(Long.parseLong(words.get(3))))).all().get();
            }
            case "begin" -> producer(name).beginTransaction();
            case "commit" -> producer(name).commitTransaction();
            case "abort" -> producer(name).abortTransaction();
            case "send" -> send(producer(name), words.get(2), Integer.parseInt(words.get(3)), words.subList(4, words.size()));
            default -> throw new IllegalArgumentException(words.get(0));
        }
    }

    static void create(String topic, int partitions, List<String> settings) throws Exception {
        var configs = new HashMap<String, String>();
        settings.forEach(setting -> configs.put(setting.split("=")[0], setting.split("=")[1]));
        admin.createTopics(List.of(new NewTopic(topic, partitions, (short) 1).configs(configs))).all().get();
    }

    static void send(Producer<String, String> producer, String topic, int partition, List<String> values) throws Exception {
        var receipts = new ArrayList<Future<RecordMetadata>>();
        values.forEach(value -> receipts.add(producer.send(new ProducerRecord<>(topic, partition, value, value))));
        producer.flush();
        for (var receipt : receipts) receipt.get();
    }

    /** A producer would carry its sequence numbers over into another topic of the same name. */
    static void forgetTopics() {
        Optional.ofNullable(producers.remove("-")).ifPresent(Producer::close);
    }

    static Producer<String, String> producer(String name) {
        return producers.computeIfAbsent(name, ignored -> {
            var settings = new HashMap<String, Object>(Map.of("bootstrap.servers", broker));
            // Otherwise a batch that a new partition's leader is not yet ready for could be overtaken.
            settings.put("max.in.flight.requests.per.connection", 1);
            if (!name.equals("-")) settings.put("transactional.id", name);
            var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
            if (!name.equals("-")) producer.initTransactions();
            return producer;
        });
    }
}
