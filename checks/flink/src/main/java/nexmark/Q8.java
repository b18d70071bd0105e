package nexmark;

import java.time.Duration;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.functions.windowing.WindowFunction;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.Collector;

/** New users: those who joined and opened an auction in the same ten seconds. A window keeps one small value, not its events. */
public final class Q8 {
    /** What a person has done. `name` is null unless they have joined. */
    public static final class Activity {
        public long person;
        public String name;
        public boolean sells;

        static Activity of(long person, String name, boolean sells) {
            Activity activity = new Activity();
            activity.person = person;
            activity.name = name;
            activity.sells = sells;
            return activity;
        }
    }

    static DataStream<String> define(DataStream<Event> events) {
        return events.flatMap((Event event, Collector<Activity> out) -> {
                if (event.kind == Event.PERSON) out.collect(Activity.of(event.id, event.name, false));
                if (event.kind == Event.AUCTION) out.collect(Activity.of(event.seller, null, true));
            }, TypeInformation.of(Activity.class))
            .keyBy(activity -> activity.person, Types.LONG)
            .window(TumblingEventTimeWindows.of(Duration.ofSeconds(10)))
            .reduce((a, b) -> Activity.of(a.person, a.name != null ? a.name : b.name, a.sells || b.sells), new NewSellers());
    }

    private static final class NewSellers implements WindowFunction<Activity, String, Long, TimeWindow> {
        @Override public void apply(Long person, TimeWindow window, Iterable<Activity> sum, Collector<String> out) {
            Activity activity = sum.iterator().next();
            if (activity.name != null && activity.sells) out.collect(person + " " + activity.name + " " + window.getStart());
        }
    }
}
