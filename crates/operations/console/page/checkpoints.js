// The latest checkpoints, each as a bar of its phases.

import { html, nothing, piece, table } from "./dom.js";
import { bytes, clock, duration, seconds, time } from "./format.js";

const PHASES = { aligning: "alignment", saving: "upload", deciding: "decision", committing: "commit" };
const SHOWN = 30;

export function checkpoints({ job }) {
  const shown = job?.checkpoints.slice(-SHOWN).reverse() ?? [];
  const longest = Math.max(...shown.map((checkpoint) => seconds(checkpoint.total)));
  const legend = [...Object.keys(PHASES), "other"].map((phase) => html("span", { class: `legend ${phase}` }, phase));
  const columns = [
    ["Epoch", (checkpoint) => checkpoint.epoch],
    ["Committed", (checkpoint) => clock(checkpoint.committed_at_ms)],
    ["Took", (checkpoint) => duration(checkpoint.total), "number"],
    [legend, (checkpoint) => bar(checkpoint, longest), "stretch"],
    ["Pause", (checkpoint) => duration(checkpoint.pause), "number"],
    ["State written", (checkpoint) => bytes(checkpoint.state_bytes), "number"],
    ["Finished last", (checkpoint) => checkpoint.slowest],
    ["Worked longest", (checkpoint) => checkpoint.busiest],
  ];
  const done = shown.length ? table(columns, shown) : nothing("This coordinator has committed none yet.");
  return [job?.straggler && underWay(job.straggler), done];
}

// The phases are different workers', so they may add up to more than the whole, or to less.
function bar(checkpoint, longest) {
  const total = seconds(checkpoint.total);
  const phases = Object.entries(PHASES).map(([phase, field]) => [phase, seconds(checkpoint[field])]);
  const sum = phases.reduce((sum, [, took]) => sum + took, 0);
  phases.push(["other", Math.max(total - sum, 0)]);
  const pieces = phases.map(([phase, took]) => piece(took / Math.max(sum, total), phase, `${phase}: ${time(took)}`));
  const whole = html("div", { class: "phases" }, pieces);
  whole.style.width = `${(total / longest) * 100}%`;
  return whole;
}

function underWay({ epoch, waited, worker, cause }) {
  let why = cause === "Upload" ? ", which is saving its part" : "";
  if (cause.Barrier) why = `, which waits for the barrier from ${cause.Barrier}`;
  if (cause.Queue) why = `, whose ${cause.Queue.operator} has ${bytes(cause.Queue.bytes)} queued`;
  return nothing(`Epoch ${epoch} has waited ${duration(waited)} for ${worker}${why}.`);
}
