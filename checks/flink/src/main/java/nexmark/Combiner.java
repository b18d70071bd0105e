package nexmark;

import java.util.HashMap;
import java.util.Map;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;

/** Sums up before a shuffle, as the first half of Flink SQL's two-phase aggregation does. It holds nothing past a watermark or a barrier. */
abstract class Combiner<I, K, O> extends AbstractStreamOperator<O> implements OneInputStreamOperator<I, O> {
    protected transient Map<K, O> sums;

    abstract long timestamp(O sum);

    @Override public void open() { sums = new HashMap<>(); }

    @Override public void processWatermark(Watermark watermark) throws Exception {
        flush();
        super.processWatermark(watermark);
    }

    @Override public void prepareSnapshotPreBarrier(long checkpoint) { flush(); }

    private void flush() {
        StreamRecord<O> record = new StreamRecord<>(null);
        sums.values().forEach(sum -> output.collect(record.replace(sum, timestamp(sum))));
        sums.clear();
    }
}
