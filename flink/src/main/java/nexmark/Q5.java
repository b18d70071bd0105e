package nexmark;

import java.time.Duration;
import java.util.Arrays;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.functions.windowing.WindowFunction;
import org.apache.flink.streaming.api.windowing.assigners.SlidingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.util.Collector;

/** Hot items: the auctions with the most bids in the last ten seconds, every two seconds. Both shuffles have a combiner. */
public final class Q5 {
    private static final long SIZE_MS = 10_000, SLIDE_MS = 2_000;

    /** The bids on an auction in the slide or the window that begins at `start`. */
    public static final class Count {
        public long start, auction, bids;

        static Count of(long start, long auction, long bids) {
            Count count = new Count();
            count.start = start;
            count.auction = auction;
            count.bids = bids;
            return count;
        }
    }

    /** The auctions with the most bids in a window. */
    public static final class Top {
        public long start, bids;
        public long[] auctions;

        static Top of(long start, long bids, long... auctions) {
            Top top = new Top();
            top.start = start;
            top.bids = bids;
            top.auctions = auctions;
            return top;
        }

        Top merge(Top other) {
            if (bids != other.bids) return bids > other.bids ? this : of(start, other.bids, other.auctions);
            long[] both = Arrays.copyOf(auctions, auctions.length + other.auctions.length);
            System.arraycopy(other.auctions, 0, both, auctions.length, other.auctions.length);
            return of(start, bids, both);
        }
    }

    static DataStream<String> define(DataStream<Event> events) {
        return events.transform("count locally", TypeInformation.of(Count.class), new CountLocally())
            .keyBy(count -> count.auction, Types.LONG)
            .window(SlidingEventTimeWindows.of(Duration.ofMillis(SIZE_MS), Duration.ofMillis(SLIDE_MS)))
            .reduce((a, b) -> Count.of(a.start, a.auction, a.bids + b.bids), new NameWindow())
            .transform("top locally", TypeInformation.of(Top.class), new TopLocally())
            .keyBy(top -> top.start, Types.LONG)
            .window(TumblingEventTimeWindows.of(Duration.ofMillis(SLIDE_MS)))
            .reduce(Top::merge)
            .flatMap((Top top, Collector<String> out) -> {
                for (long auction : top.auctions) out.collect(top.start + " " + auction + " " + top.bids);
            }, Types.STRING);
    }

    private record Slice(long start, long auction) {}

    private static final class CountLocally extends Combiner<Event, Slice, Count> {
        @Override public void processElement(StreamRecord<Event> record) {
            Event bid = record.getValue();
            if (bid.kind != Event.BID) return;
            sums.computeIfAbsent(new Slice(bid.time - bid.time % SLIDE_MS, bid.auction), slice -> Count.of(slice.start, slice.auction, 0)).bids++;
        }

        @Override long timestamp(Count count) { return count.start + SLIDE_MS - 1; }
    }

    private static final class NameWindow implements WindowFunction<Count, Count, Long, TimeWindow> {
        @Override public void apply(Long auction, TimeWindow window, Iterable<Count> sum, Collector<Count> out) {
            out.collect(Count.of(window.getStart(), auction, sum.iterator().next().bids));
        }
    }

    private static final class TopLocally extends Combiner<Count, Long, Top> {
        @Override public void processElement(StreamRecord<Count> record) {
            Count count = record.getValue();
            sums.merge(count.start, Top.of(count.start, count.bids, count.auction), Top::merge);
        }

        @Override long timestamp(Top top) { return top.start + SIZE_MS - 1; }
    }
}
