package nexmark;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import org.apache.flink.api.common.serialization.DeserializationSchema;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.connector.kafka.source.reader.deserializer.KafkaRecordDeserializationSchema;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** The fields of an event that q5 and q8 need. */
public final class Event {
    /** The first letters of the kinds. */
    static final char PERSON = 'p', AUCTION = 'a', BID = 'b', TICK = 't';

    public char kind;
    public long time, id, auction, seller;
    public String name;

    /** Scans each whole record, builds no string that is not needed, and passes on only ticks and the `wanted` kinds. */
    static final class Decoder implements KafkaRecordDeserializationSchema<Event> {
        private static final JsonFactory JSON = new JsonFactory();
        private final String wanted;
        private transient Event event;

        Decoder(char... wanted) { this.wanted = new String(wanted) + TICK; }

        @Override public void open(DeserializationSchema.InitializationContext context) { event = new Event(); }

        @Override public void deserialize(ConsumerRecord<byte[], byte[]> record, Collector<Event> out) throws IOException {
            try (JsonParser parser = JSON.createParser(record.value())) {
                if (parser.nextToken() != JsonToken.START_OBJECT) throw new IOException("not an object");
                for (String field; (field = parser.nextFieldName()) != null; ) {
                    parser.nextToken();
                    switch (field) {
                        case "kind" -> event.kind = parser.getTextCharacters()[parser.getTextOffset()];
                        case "date_time" -> event.time = parser.getLongValue();
                        case "id" -> event.id = parser.getLongValue();
                        case "auction" -> event.auction = parser.getLongValue();
                        case "seller" -> event.seller = parser.getLongValue();
                        case "name" -> event.name = parser.getText();
                        default -> parser.skipChildren();
                    }
                }
            }
            if (wanted.indexOf(event.kind) >= 0) out.collect(event);
        }

        @Override public TypeInformation<Event> getProducedType() { return TypeInformation.of(Event.class); }
    }
}
