// The job's graph, with its rates, and how the workers spend their time on each stage.

import { html, meter, nothing, svg } from "./dom.js";
import { isMeasured, percent, rate } from "./format.js";
import { BOX_HEIGHT, layOut } from "./layout.js";

const [BOX_WIDTH, LEAST_GAP, MOST_GAP] = [136, 56, 150];
const LONGEST_NAME = 16;
// Less than this is normal while a barrier passes.
const HELD_BACK = 0.25;

export function graph({ job }, width) {
  if (!job) return nothing("No coordinator leads the job.");
  const { parts, stages } = isMeasured(job) ? job.graph : withoutFigures(job.graph);
  const { nodes, wires, columns, height } = layOut(parts);
  const gap = Math.min(Math.max((width - 2 - columns * BOX_WIDTH) / Math.max(columns - 1, 1), LEAST_GAP), MOST_GAP);
  const left = (node) => 1 + node.column * (BOX_WIDTH + gap);
  const drawn = svg(
    "svg",
    { width: columns * (BOX_WIDTH + gap) - gap + 2, height, role: "img", "aria-label": "The job's graph" },
    wires.map(({ from, to, exchange }) => wire(exchange, left(from) + BOX_WIDTH, from.y, left(to), to.y)),
    nodes.filter((node) => !node.part).map((lane) => wire(lane.exchange, left(lane), lane.y, left(lane) + BOX_WIDTH, lane.y)),
    nodes.filter((node) => node.part).map((node) => box(node.part, stages[node.part.stage], left(node), node.y)),
    wires
      .filter(({ from, exchange }) => from.part && exchange != null)
      .map(({ from, to, exchange }) => diamond(parts[exchange], left(to) - gap / 2, (from.y + to.y) / 2)),
  );
  return [drawn, html("div", { class: "stages" }, stages.map(stage))];
}

const withoutFigures = ({ parts, stages }) => ({
  parts: parts.map((part) => ({ ...part, records_per_second: null })),
  stages: stages.map(() => ({})),
});

function wire(exchange, x1, y1, x2, y2) {
  const middle = (x1 + x2) / 2;
  const shape = `M${x1},${y1} C${middle},${y1} ${middle},${y2} ${x2},${y2}`;
  return svg("path", { class: exchange == null ? "wire" : "wire exchange", d: shape });
}

const diamond = (exchange, x, y) =>
  svg(
    "path",
    { class: "diamond", d: `M${x - 8},${y} l8,-8 l8,8 l-8,8 z` },
    svg("title", {}, `The exchange into ${exchange.name}: ${rate(exchange.records_per_second)}`),
  );

function box({ name, kind, stage, records_per_second }, { backpressure }, x, y) {
  const isHeldBack = backpressure >= HELD_BACK && kind !== "sink";
  const load = isHeldBack ? `held back ${percent(backpressure)}` : `${kind}, stage ${stage}`;
  return svg(
    "g",
    { class: `part ${kind} ${isHeldBack ? "warning" : ""}`, transform: `translate(${x},${y - BOX_HEIGHT / 2})` },
    svg("title", {}, `${name}: ${kind}, stage ${stage}`),
    svg("rect", { class: "box", width: BOX_WIDTH, height: BOX_HEIGHT, rx: 8 }),
    svg("text", { class: "name", x: 10, y: 18 }, name.length > LONGEST_NAME ? `${name.slice(0, LONGEST_NAME - 1)}…` : name),
    svg("text", { x: 10, y: 33 }, rate(records_per_second)),
    svg("text", { class: "load", x: 10, y: 48 }, load),
  );
}

const stage = ({ busy, busiest, backpressure }, number) =>
  html(
    "div",
    {},
    html("b", {}, `Stage ${number}`),
    html("span", { class: "quiet", title: `${percent(busiest)} on the busiest worker` }, "busy"),
    meter(busy, percent(busy)),
    html("span", { class: "quiet" }, "held back"),
    meter(backpressure, percent(backpressure), "warning"),
  );
