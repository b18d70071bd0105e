// The log's topics and groups. Records are shown in the SQL box, where the query can be changed.

import { query, read } from "./api.js";
import { action, html, nothing, table } from "./dom.js";
import { bytes, exactly } from "./format.js";
import { quoted, recordsQuery, run } from "./sql.js";

const NEWEST = 10;
const ENOUGH_RECORDS = 100;
const MOST_CONDITIONS = 64;
// An answer may have only 1 MiB, and large records would push the newest ones out.
const LONGEST_TEXT = 500;

export function topics({ topics }) {
  if (!topics.length) return nothing("The log has no topic.");
  const settings = (topic) => Object.entries(topic.settings).map((pair) => pair.join("=")).join(", ");
  const columns = [
    ["Topic", (topic) => action(topic.name, () => run(() => newestQuery(topic))), "prose"],
    ["Partitions", (topic) => exactly(topic.ends.length), "number"],
    ["Records", (topic) => exactly(topic.records), "number"],
    ["One copy", (topic) => bytes(topic.bytes), "number"],
    ["Own settings", settings, "prose"],
  ];
  return table(columns, topics);
}

// A partition may have fewer records left than this asks for.
async function newestQuery(shown) {
  // What the page shows is some seconds old.
  const topic = (await read("/api/topics")).topics.find(({ name }) => name === shown.name) ?? shown;
  return `SET weir.expired_records = 'skip';\n${recordsQuery(topic.name, newest(await visibleEnds(topic)), LONGEST_TEXT)}`;
}

// By partition, where `log.TOPIC` ends. If the job reads the topic, that is at the newest epoch, and not at the newest record.
async function visibleEnds({ name, record_ends }) {
  const where = `topic = ${quoted("'", name)} AND epoch = (SELECT max(epoch) FROM epochs)`;
  const { rows } = await query(`SELECT log_partition, next_offset FROM epoch_offsets WHERE ${where}`);
  const covered = new Map(rows);
  const least = (one, other) => (one < other ? one : other);
  return record_ends.map(BigInt).map((end, number) => (rows.length ? least(end, BigInt(covered.get(`${number}`) ?? 0)) : end));
}

// Conditions for the last records of all partitions. Each reads a run of neighbours, and mostly just one.
function newest(ends) {
  const used = [...ends.entries()].filter(([, end]) => end > 0n);
  if (!used.length) return ["log_partition >= 0"];
  const count = BigInt(Math.min(NEWEST, Math.ceil(ENOUGH_RECORDS / used.length)));
  const last = ([number, end]) => `log_partition = ${number} AND log_offset BETWEEN ${end - count} AND ${end - 1n}`;
  const runs = Map.groupBy(used, (_, place) => Math.floor((place * MOST_CONDITIONS) / used.length));
  return [...runs.values()].map((neighbours) => {
    if (neighbours.length === 1) return last(neighbours[0]);
    const sorted = neighbours.map(([, end]) => end).sort((one, other) => Number(one - other));
    const offsets = `log_offset BETWEEN ${sorted[0] - count} AND ${sorted.at(-1) - 1n}`;
    return `log_partition BETWEEN ${neighbours[0][0]} AND ${neighbours.at(-1)[0]} AND ${offsets} AND (${neighbours.map(last).join(" OR ")})`;
  });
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
