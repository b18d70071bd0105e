#!/usr/bin/env python3
"""Promise: N7, and docs/log.md "Delayed requests": the broker "closes a connection, and changes nothing", and Java's admin client "asks again by itself".
Steps: no fault. Java's admin client stays open. Another one deletes the topic `old`. The first then creates `old` and eight new topics in one call.
It gets TopicExistsException for topics that never existed before the call. The same with deleteTopics: UnknownTopicOrPartitionException for topics
that this call has deleted. 0.2.0 reports no error. In the control the first client does the deletions itself.
Cause: `create` and `deleting::topics` (services/log/src/api) send one command for each topic, and `submit(..).await?` closes the connection at the
first that is overtaken. Those before it are done, their answers are dropped, and the client repeats the whole request."""
from lib_log import *

SOURCE = """import java.util.*; import org.apache.kafka.clients.admin.*; import org.apache.kafka.common.*;
public class Half {
  static void tell(Map<String, KafkaFuture<Void>> all) { all.forEach((name, it) -> { try { it.get(); } catch (Exception e) { System.out.println(name + ":" + e.getCause().getClass().getSimpleName()); } }); }
  static List<NewTopic> topics(List<String> names) { return names.stream().map(it -> new NewTopic(it, 1, (short) 1)).toList(); }
  public static void main(String[] words) throws Exception {
    Admin first = Admin.create(Map.of("bootstrap.servers", words[0])), other = words.length > 1 ? first : Admin.create(Map.of("bootstrap.servers", words[0]));
    List<String> old = List.of("old"), all = List.of("a", "b", "c", "d", "p", "q", "r", "s", "old");
    first.createTopics(topics(old)).all().get();
    other.deleteTopics(old).all().get();
    Thread.sleep(1000);
    tell(first.createTopics(topics(all)).values());
    Admin third = words.length > 1 ? first : Admin.create(Map.of("bootstrap.servers", words[0]));
    third.deleteTopics(old).all().get();
    third.createTopics(topics(old)).all().get();
    Thread.sleep(1000);
    tell(first.deleteTopics(all).topicNameValues());
    System.exit(0);
  } }"""
c = log_cluster()
open(f"{TMP}/Half.java", "w").write(SOURCE)
java = ["java", "-Xmx256m", "-cp", os.path.expanduser("~/.cache/weir-clients/java/lib/*"), f"{TMP}/Half.java", c.kafka] + ["control"] * CONTROL
errors = [it for it in subprocess.run(java, capture_output=True, text=True, check=True, timeout=120).stdout.splitlines() if it.endswith("Exception")]
verdict(bool(errors), f"{len(errors)} false errors {errors[:2] + errors[-2:]}")
