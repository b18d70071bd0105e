// The sections that are plain tables.

import { action, html, meter, nothing, table, toned } from "./dom.js";
import { bytes, clock, date, duration, exactly, isMeasured, percent, rate, roughly, seconds } from "./format.js";
import { quoted, run } from "./sql.js";

// Of a thousand, only the worst are worth drawing every two seconds.
const MOST_WORKERS = 40;

export function workers({ job, health }) {
  if (!job?.workers.length) return nothing("The job is not running.");
  const isSuspect = (worker) => worker.name === health.suspect;
  const strain = (worker) => (isSuspect(worker) ? Infinity : Math.round(5 * (worker.load.busy + seconds(worker.load.answer_time))));
  const shown = job.workers.toSorted((one, other) => strain(other) - strain(one)).slice(0, MOST_WORKERS);
  const measured = (draw) => ({ load }) => (load.is_unmeasured ? "–" : draw(load));
  const columns = [
    ["Worker", (worker) => worker.name],
    ["Busy", measured((load) => meter(load.busy, percent(load.busy)))],
    ["Held back", measured((load) => meter(load.backpressure, percent(load.backpressure), "warning"))],
    ["Answers in", ({ load }) => (seconds(load.answer_time) ? duration(load.answer_time) : "–"), "number"],
    ["Handles", measured((load) => rate(load.records_per_second)), "number"],
    ["Unread", ({ backlog }) => (backlog == null ? "–" : roughly(backlog)), "number"],
  ];
  const rest = job.workers.length - shown.length;
  return [table(columns, shown, isSuspect), rest > 0 && nothing(`And ${exactly(rest)} that are under no more strain.`)];
}

export function keys({ job }) {
  if (!job) return nothing("No coordinator leads the job.");
  if (!job.hot_keys.length) return nothing(isMeasured(job) ? "No key stands out." : "They are not known now.");
  const columns = [
    ["Key", (hot) => html("code", {}, hot.key), "prose"],
    ["Operator", (hot) => hot.operator],
    ["Worker", (hot) => hot.worker],
    ["Share there", (hot) => meter(hot.share, percent(hot.share))],
    ["Rate", (hot) => rate(hot.records_per_second), "number"],
  ];
  return table(columns, job.hot_keys);
}

export function counts({ job }) {
  if (!job) return nothing("No coordinator leads the job.");
  const latest = (name, label) => new Map(Object.entries(job.latest_counts[name] ?? {})).get(label) ?? 0;
  const rows = Object.entries(job.counts).flatMap(([name, labels]) => {
    const sum = Object.values(labels).reduce((sum, total) => sum + total, 0);
    const row = ([label, total]) => ({ name, label, total, share: total / sum, latest: latest(name, label) });
    return Object.entries(labels).map(row).sort((one, other) => other.total - one.total);
  });
  if (!rows.length) return nothing(Object.keys(job.counts).length ? "None so far." : "Nothing is counted: see count_by.");
  const columns = [
    ["What", (row) => row.name],
    ["Reason", (row) => html("code", {}, row.name === "rejects" ? rejected(row.label, Object.keys(job.counts.rejects)) : row.label), "prose"],
    ["Share", (row) => meter(row.share, percent(row.share))],
    ["Last epoch", (row) => exactly(row.latest), "number"],
    ["In all", (row) => exactly(row.total), "number"],
  ];
  return table(columns, rows);
}

// These stand for all reasons that have no label of their own. A job in SQL counts every reject as malformed.
const CATCH_ALLS = ["malformed", "(others)"];

function rejected(label, labels) {
  const others = labels.filter((other) => other !== label).map((other) => quoted("'", other));
  const rest = others.length ? ` WHERE reason NOT IN (${others.join(", ")})` : "";
  const where = CATCH_ALLS.includes(label) ? rest : ` WHERE reason = ${quoted("'", label)}`;
  return action(label, () => run(() => `SELECT * FROM rejects${where} ORDER BY epoch DESC LIMIT 20`));
}

export function recoveries({ recoveries }) {
  if (!recoveries.length) return nothing("None is known.");
  const unfinished = (recovery) => (recovery === recoveries.at(-1) ? toned("warning", "under way") : "cut short");
  const columns = [
    ["When", (recovery) => `${date(recovery.began_at_ms)}, ${clock(recovery.began_at_ms)}`],
    ["Kind", ({ is_failure, is_planned }) => (is_failure ? toned("warning", "failure") : is_planned ? "planned" : "start")],
    ["Cause", (recovery) => recovery.cause, "prose"],
    ["Running again after", (recovery) => (recovery.took ? duration(recovery.took) : unfinished(recovery)), "number"],
  ];
  return table(columns, recoveries.toReversed());
}

export const withoutQuorum = () => nothing("This is not known without a quorum.");

export function jobs({ jobs, has_quorum }) {
  if (!has_quorum) return withoutQuorum();
  if (!jobs.length) return nothing("There is none. See weir job add.");
  const trouble = (job) => Number(job.state !== "running");
  const used = ({ usage }) => usage.own_bytes + usage.held_bytes;
  const columns = [
    ["Job", (job) => action(job.name, () => run(() => tablesOf(job)))],
    ["State", (job) => (job.state === "running" ? job.sentence : toned("warning", job.sentence)), "prose"],
    ["Epoch", (job) => exactly(job.epoch), "number"],
    ["Workers", (job) => job.workers, "number"],
    ["Budget used", (job) => meter(Math.min(1, used(job) / (job.disk_mib * 2 ** 20)), bytes(used(job)))],
  ];
  return table(columns, jobs.toSorted((one, other) => trouble(other) - trouble(one)));
}

const tablesOf = ({ name }) =>
  `SELECT table_schema, table_name FROM information_schema.tables WHERE table_schema = ${quoted("'", name)}`;

export function machines({ machines, job, health }) {
  const isSuspect = (machine) => machine.name === health.suspect;
  const trouble = (machine) => 4 * isSuspect(machine) + 2 * !machine.is_up + (machine.problems.length > 0);
  const running = Map.groupBy(job?.workers ?? [], (worker) => worker.name.split(" of ").at(-1));
  const columns = [
    ["Machine", (machine) => machine.name],
    ["State", state, "prose"],
    ["Console", (machine) => machine.console],
    ["Roles", (machine) => machine.roles.join(", ")],
    ["Leads", (machine) => machine.leads.join(", ")],
    ["Workers", (machine) => running.get(machine.name)?.length ?? 0, "number"],
    ["Disk used", ({ disk }) => (disk ? fullness(disk) : "–")],
    ["Free", ({ disk }) => (disk ? bytes(disk.free_bytes) : "–"), "number"],
    ["A write takes", ({ disk }) => duration(disk?.sync_time), "number"],
  ];
  return table(columns, machines.toSorted((one, other) => trouble(other) - trouble(one)), isSuspect);
}

function state({ is_up, problems }) {
  if (!is_up) return toned("critical", "down");
  return problems.length ? toned("warning", problems.join(" ")) : "up";
}

function fullness({ used_bytes, free_bytes }) {
  const share = used_bytes / (used_bytes + free_bytes);
  return meter(share, bytes(used_bytes), share > 0.9 ? "critical" : null);
}
