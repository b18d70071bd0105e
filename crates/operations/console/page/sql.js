// The SQL box. A row that names a place in the log, as those of `rejects` do, gets a link to its record.

import { query } from "./api.js";
import { action, table, toned } from "./dom.js";
import { exactly, time } from "./format.js";

const form = document.getElementById("sql");
const [button, outcome, rows] = [form.querySelector("button"), document.getElementById("sql-outcome"), document.getElementById("rows")];

const PLACE = ["topic", "log_partition", "log_offset"];
// An answer may have only 1 MiB, and a key and a value of this many characters each fit in that.
const LONGEST_RECORD = 100_000;

export const quoted = (mark, text) => mark + text.replaceAll(mark, mark + mark) + mark;

// Puts the statement that `write` gives, or promises, in the box, and runs it.
export function run(write) {
  execute(async () => (form.elements.sql.value = await write()));
  form.scrollIntoView();
}

// Each condition gets a query of its own, which reads only the stretch that it names. Texts are cut to the `longest`.
export function recordsQuery(topic, conditions, longest) {
  const whole = (name) => `coalesce(${name}, ${name}_bytes::text)`;
  const texts = ["key", "value"].map((name) => `left(${whole(name)}, ${longest}) AS ${name}`);
  const select = `SELECT log_partition, log_offset, timestamp, ${texts.join(", ")} FROM log.${quoted('"', topic)}`;
  return conditions.map((condition) => `${select} WHERE ${condition}`).join("\nUNION ALL ");
}

function show(answer, took) {
  const kind = (place) => (answer.rows.every((row) => /^-?[\d.]+(e[-+]?\d+)?$/.test(row[place] ?? "0")) ? "number" : null);
  const columns = answer.columns.map((name, place) => [name, (row) => row[place] ?? toned("quiet", "null"), kind(place)]);
  if (PLACE.every((name) => answer.columns.includes(name))) {
    const link = ([topic, partition, offset]) => () =>
      run(() => recordsQuery(topic ?? "", [`log_partition = ${BigInt(partition ?? -1)} AND log_offset = ${BigInt(offset ?? -1)}`], LONGEST_RECORD));
    columns.push(["", (row) => action("record", link(PLACE.map((name) => row[answer.columns.indexOf(name)])))]);
  }
  rows.replaceChildren(table(columns, answer.rows));
  const count = `${exactly(answer.rows.length)} ${answer.rows.length === 1 ? "row" : "rows"} in ${time(took)}`;
  outcome.replaceChildren(answer.is_cut_short ? toned("warning", `Only the first ${count}. Use psql for all.`) : count);
}

// A statement that is given while another runs comes next. Only the latest of those is kept.
let next = null;
let running = null;

async function execute(write) {
  next = button.disabled ? write : null;
  if (next) return;
  button.disabled = true;
  outcome.replaceChildren("Running…");
  rows.replaceChildren();
  const began = performance.now();
  try {
    running = await write();
    show(await query(running), (performance.now() - began) / 1000);
  } catch (error) {
    outcome.replaceChildren(toned("critical", error.message));
  }
  [button.disabled, running] = [false, null];
  if (next) execute(next);
}

form.addEventListener("submit", (event) => {
  event.preventDefault();
  if (form.elements.sql.value !== running) execute(() => form.elements.sql.value);
});

form.addEventListener("keydown", (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) form.requestSubmit();
});
