"""What the scripts share that upgrade views of the topic `sales`."""
from lib_sqljobs import *
from confluent_kafka import TopicPartition
M = lambda name, query: f"CREATE MATERIALIZED VIEW {name} AS {query};\n"
SOURCE = "CREATE SOURCE sales (id INT, customer INT, qty INT, cents INT) WITH (topic = 'sales');\n"


def sell(c, ids):
    produce(c.kafka, "sales", [(i, dict(id=i, customer=i % 10, qty=1, cents=10)) for i in ids])
    c.covered("sales", ids.stop)


def fill(c):
    """1,010 sales of 10 cents. The first 1,000 are deleted once the job has counted them, as retention would."""
    sell(c, range(1000))
    admin = AdminClient({"bootstrap.servers": c.kafka, "log_level": 0})
    places = [TopicPartition("sales", p, -1) for p in admin.list_topics("sales").topics["sales"].partitions]
    for _ in range(30):
        if not any([it.exception() for it in admin.delete_records(places).values()]):
            return sell(c, range(1000, 1010))
        time.sleep(1)
    raise RuntimeError("cannot delete the records")


def settled(c, query):
    time.sleep(2)
    return answer(c, query)


def rows_in(c, topic):
    """How many keys of the sink's topic have a row."""
    time.sleep(3)
    words = ["kcat", "-b", c.kafka, "-C", "-t", topic, "-e", "-q", "-f", "%k\t%s\n"]
    lines = subprocess.run(words, capture_output=True, text=True, timeout=60).stdout.splitlines()
    return sum(map(bool, dict(line.split("\t") for line in lines).values()))
