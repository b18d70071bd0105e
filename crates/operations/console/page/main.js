// Asks for the overview every two seconds while the page is in view, and draws each section from it.

import { every, read } from "./api.js";
import { checkpoints } from "./checkpoints.js";
import { nothing } from "./dom.js";
import { clock } from "./format.js";
import { graph } from "./graph.js";
import { figures, health, silence } from "./health.js";
import { lag } from "./lag.js";
import { groups, topics } from "./log.js";
import { counts, keys, machines, recoveries, workers } from "./tables.js";

const PERIOD_MS = 2000;
const LOG_PERIOD_MS = 6000;
const SECTIONS = { figures, lag, workers, graph, checkpoints, keys, counts, recoveries, machines };

let last = null;

function replace(id, draw) {
  const element = document.getElementById(id);
  // Somebody may be copying a key or a name.
  if (id !== "health" && getSelection().type === "Range" && element.contains(getSelection().anchorNode)) return;
  element.replaceChildren(...[draw(element.clientWidth)].flat().filter(Boolean));
}

function lead(level, content, isStale) {
  document.getElementById("health").className = level;
  document.querySelector("main").classList.toggle("stale", isStale);
  document.title = { well: "Weir", warning: "Weir: needs a look", critical: "Weir: in trouble" }[level];
  replace("health", () => content);
}

function show(overview) {
  last = overview;
  lead(overview.health.level, health(overview), false);
  document.getElementById("updated").textContent = `${location.host} · ${clock(overview.at_ms)}`;
  for (const [id, draw] of Object.entries(SECTIONS)) replace(id, (width) => draw(overview, width));
}

function showLog(draw) {
  for (const [id, section] of Object.entries({ topics, groups })) replace(id, () => draw(section));
}

every(PERIOD_MS, () => read("/api/overview").then(show, (error) => lead("critical", silence(last, error), true)));
every(LOG_PERIOD_MS, () =>
  read("/api/topics").then(
    (listing) => showLog((section) => section(listing)),
    (error) => showLog(() => nothing(error.message)),
  ),
);
