package nexmark;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.PrimitiveArrayTypeInfo;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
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
            .process(new SlidingCounts())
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

    /** Sliding windows from slices, with one entry and one timer for an auction. Flink's own assigner keeps five of each for a slice. */
    private static final class SlidingCounts extends KeyedProcessFunction<Long, Count, Count> {
        /** The end of the next window to fire, and then each slice's start and bids. */
        private transient ValueState<long[]> state;

        @Override public void open(OpenContext context) {
            state = getRuntimeContext().getState(new ValueStateDescriptor<>("slices", PrimitiveArrayTypeInfo.LONG_PRIMITIVE_ARRAY_TYPE_INFO));
        }

        @Override public void processElement(Count count, Context context, Collector<Count> out) throws IOException {
            long[] held = state.value();
            if (held == null) held = new long[] {Long.MAX_VALUE};
            int at = 1;
            while (at < held.length && held[at] != count.start) at += 2;
            if (at == held.length) {
                state.update(held = Arrays.copyOf(held, at + 2));
                held[at] = count.start;
            }
            held[at + 1] += count.bids;
            if (count.start + SLIDE_MS < held[0]) context.timerService().registerEventTimeTimer((held[0] = count.start + SLIDE_MS) - 1);
        }

        @Override public void onTimer(long time, OnTimerContext context, Collector<Count> out) throws IOException {
            long[] held = state.value();
            if (held == null) return;
            while (held[0] != Long.MAX_VALUE && held[0] - 1 <= context.timerService().currentWatermark()) {
                long end = held[0], bids = 0, next = Long.MAX_VALUE;
                for (int at = 1; at < held.length; at += 2) {
                    if (held[at] >= end - SIZE_MS && held[at] < end) bids += held[at + 1];
                    if (held[at] >= end + SLIDE_MS - SIZE_MS) next = Math.min(next, Math.max(end, held[at]) + SLIDE_MS);
                }
                out.collect(Count.of(end - SIZE_MS, context.getCurrentKey(), bids));
                held[0] = next;
            }
            // Spent slices go with the last one, which suits auctions: they are short.
            if (held[0] == Long.MAX_VALUE) state.clear();
            else context.timerService().registerEventTimeTimer(held[0] - 1);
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
