// The SQL box. Every value comes as the ledger's own text, so no number passes through a float.

import { table, toned } from "./dom.js";
import { exactly, time } from "./format.js";

const form = document.getElementById("sql");
const [button, outcome, rows] = [form.querySelector("button"), document.getElementById("sql-outcome"), document.getElementById("rows")];

async function ask(sql) {
  const request = { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify({ sql }) };
  const response = await fetch(new URL("/api/sql", location.origin), request);
  const answer = await response.json();
  if (!response.ok) throw new Error(answer.error);
  return answer;
}

function show(answer, took) {
  const kind = (place) => (answer.rows.every((row) => /^-?[\d.]+$/.test(row[place] ?? "0")) ? "number" : null);
  const columns = answer.columns.map((name, place) => [name, (row) => row[place] ?? toned("quiet", "null"), kind(place)]);
  rows.replaceChildren(table(columns, answer.rows));
  const count = `${exactly(answer.rows.length)} ${answer.rows.length === 1 ? "row" : "rows"} in ${time(took)}`;
  outcome.replaceChildren(answer.is_cut_short ? toned("warning", `Only the first ${count}. Use psql for all.`) : count);
}

form.addEventListener("submit", async (event) => {
  event.preventDefault();
  if (button.disabled) return;
  button.disabled = true;
  outcome.replaceChildren("Running…");
  rows.replaceChildren();
  const began = performance.now();
  try {
    show(await ask(form.elements.sql.value), (performance.now() - began) / 1000);
  } catch (error) {
    outcome.replaceChildren(toned("critical", error.message));
  }
  button.disabled = false;
});

form.addEventListener("keydown", (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) form.requestSubmit();
});
