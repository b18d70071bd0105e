-- What was passed over when the cluster was restored. Every recovery copies it from the catalog.

CREATE TABLE IF NOT EXISTS log_gaps (
    topic text, log_partition bigint, first_offset bigint NOT NULL, next_offset bigint NOT NULL, epoch bigint,
    PRIMARY KEY (epoch, topic, log_partition)
);

-- The last epoch of each gap. It counts as expired for ever, so no reader of changes crosses the gap unawares.
CREATE TABLE IF NOT EXISTS lost_epochs (epoch bigint PRIMARY KEY);
