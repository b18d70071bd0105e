// The log's topics and groups. Records are shown in the SQL box, where the query can be changed.

import { action, html, nothing, table } from "./dom.js";
import { bytes, exactly } from "./format.js";
import { showRecords } from "./sql.js";

const NEWEST = 10n;
const MOST_PARTITIONS = 4;

export function topics({ topics }) {
  if (!topics.length) return nothing("The log has no topic.");
  const settings = (topic) => Object.entries(topic.settings).map((pair) => pair.join("=")).join(", ");
  const columns = [
    ["Topic", (topic) => action(topic.name, () => showRecords(topic.name, newest(topic.ends))), "prose"],
    ["Partitions", (topic) => exactly(topic.ends.length), "number"],
    ["Records", (topic) => exactly(topic.records), "number"],
    ["One copy", (topic) => bytes(topic.bytes), "number"],
    ["Own settings", settings, "prose"],
  ];
  return table(columns, topics);
}

// Conditions for the last records of the first few partitions that have had any.
function newest(ends) {
  const last = (end, number) => (end === "0" ? [] : [`log_partition = ${number} AND log_offset >= ${BigInt(end) - NEWEST}`]);
  const conditions = ends.flatMap(last).slice(0, MOST_PARTITIONS);
  return conditions.length ? conditions : ["log_partition = 0"];
}

export function groups({ groups, has_more_groups }) {
  if (!groups.length) return nothing("No group has committed an offset.");
  const rows = groups.flatMap(({ id, lag }) => {
    const byTopic = Object.entries(lag).map(([topic, count]) => ({ id, topic, lag: exactly(count) }));
    return byTopic.length ? byTopic : [{ id, topic: "–", lag: "–" }];
  });
  const columns = [
    ["Group", (row) => html("code", {}, row.id), "prose"],
    ["Topic", (row) => row.topic, "prose"],
    ["Lag", (row) => row.lag, "number"],
  ];
  return [table(columns, rows), has_more_groups && nothing("There are more. kafka-consumer-groups.sh lists all.")];
}
