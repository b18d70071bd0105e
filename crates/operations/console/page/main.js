// Asks for the overview every two seconds while the page is in view, and draws each section from it.

import { every, read } from "./api.js";
import { checkpoints } from "./checkpoints.js";
import { nothing, update } from "./dom.js";
import { clock } from "./format.js";
import { graph } from "./graph.js";
import { figures, health, overdue, silence } from "./health.js";
import { lag } from "./lag.js";
import { groups, topics } from "./log.js";
import { counts, jobs, keys, machines, recoveries, withoutQuorum, workers } from "./tables.js";

const PERIOD_MS = 2000;
const LOG_PERIOD_MS = 6000;
// By how much an answer may take longer than the one before. A machine that has just fallen silent costs a second.
const SLACK_MS = 1500;
const LOOK_PERIOD_MS = 200;
const SECTIONS = { figures, lag, workers, graph, checkpoints, keys, counts, recoveries, jobs, machines };

let last = null;
// When what is shown ceases to be current. By the wall clock, which goes on while a laptop sleeps.
let currentUntil = Infinity;

function replace(id, draw) {
  const element = document.getElementById(id);
  update(element, [draw(element.clientWidth)].flat().filter(Boolean));
}

function lead(level, content, isStale) {
  document.getElementById("health").className = level;
  document.querySelector("main").classList.toggle("stale", isStale);
  document.title = { well: "Weir", warning: "Weir: needs a look", critical: "Weir: in trouble" }[level] ?? "Weir: no news";
  replace("health", () => content);
}

function show(overview) {
  last = overview;
  lead(overview.health.level, health(overview), false);
  document.getElementById("updated").textContent = `${location.host} · ${clock(overview.at_ms)}`;
  for (const [id, draw] of Object.entries(SECTIONS)) replace(id, (width) => draw(overview, width));
  if (!overview.has_quorum) showLog(withoutQuorum);
}

function showLog(draw) {
  for (const [id, section] of Object.entries({ topics, groups })) replace(id, () => draw(section));
}

function doubt() {
  if (Date.now() < currentUntil) return;
  currentUntil = Infinity;
  lead("unknown", overdue(last), true);
}

function refresh() {
  const began = Date.now();
  return read("/api/overview").then(
    (overview) => {
      const took = Date.now() - began;
      currentUntil = Date.now() + PERIOD_MS + took + SLACK_MS;
      show(overview);
    },
    (error) => {
      currentUntil = Infinity;
      lead("critical", silence(last, error), true);
    },
  );
}

setInterval(doubt, LOOK_PERIOD_MS);
document.addEventListener("visibilitychange", doubt);
every(PERIOD_MS, refresh);
every(LOG_PERIOD_MS, () =>
  read("/api/topics").then(
    (listing) => showLog((section) => section(listing)),
    (error) => showLog(() => nothing(error.message)),
  ),
);
