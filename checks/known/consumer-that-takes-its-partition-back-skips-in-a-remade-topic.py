"""P114, P25. The newest librdkafka picks its own partition, reads 60 records, notes `position()`, which has their epoch, and unassigns.
The topic is made again with 100 records. The consumer's metadata is refreshed, as it is every five minutes, and it assigns that position again.
It gets 40 of 100, with no error, though auto.offset.reset is earliest. Before V171's fix it got all.
Cause: log/src/api/outliving.rs `check_fetch` takes a fetch with the new epoch for one whose position was checked. librdkafka checks
only partitions that it is fetching when the epoch changes, and not a position that it is assigned.
--control leaves out the refresh."""
from lib_log import *
servers = Cluster("--machines", "1", "--workers", "0").kafka
client, reader = admin(servers), consumer(servers, enable_auto_commit=False)


def fill_and_read(count, before_reading):
    create(client, "orders")
    producer, got = Producer({"bootstrap.servers": servers, "log_level": 0, "enable.idempotence": True}), []
    [producer.produce("orders", str(n)) for n in range(count)]
    assert producer.flush(40) == 0
    before_reading()
    end = time.time() + 40
    while time.time() < end and count - 1 not in got:
        if (record := reader.poll(0.3)) is not None and not record.error():
            got.append(int(record.value()))
    assert got
    return got


def take_back():
    CONTROL or reader.list_topics("orders", 10)
    reader.poll(2), reader.assign(position)


fill_and_read(60, lambda: reader.assign([TopicPartition("orders", 0)]))
position = reader.position([TopicPartition("orders", 0)])
assert position[0].leader_epoch
reader.unassign(), reader.poll(2)
client.delete_topics(["orders"])["orders"].result(30)
got = fill_and_read(100, take_back)
verdict(len(got) < 100, f"the consumer got {len(got)} of the new topic's 100 records")
