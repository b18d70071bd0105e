// Lag over time. It grows by a second every second, and falls at each commit.

import { query } from "./api.js";
import { nothing, svg } from "./dom.js";
import { clock, seconds, time } from "./format.js";

const [HEIGHT, LEFT, RIGHT, TOP, BOTTOM] = [190, 46, 8, 10, 22];
const SHORTEST_SPAN_MS = 30_000;
const ENOUGH_COMMITS = 30;

// The commits before the epoch `before`.
let recalled = { before: null, commits: [] };

export function lag(overview, width) {
  if (!overview.lag) return nothing("Lag is not known yet.");
  const promise = seconds(overview.promise);
  const points = history(overview);
  const start = Math.min(points[0][0], overview.at_ms - SHORTEST_SPAN_MS);
  const step = roundUp(Math.max(promise * 1.15, ...points.map(([, lag]) => lag)) / 4);
  const x = (at) => LEFT + ((at - start) / (overview.at_ms - start)) * (width - LEFT - RIGHT);
  const y = (lag) => HEIGHT - BOTTOM - (lag / (4 * step)) * (HEIGHT - TOP - BOTTOM);
  const across = (lag, kind) => svg("line", { class: kind, x1: LEFT, x2: width - RIGHT, y1: y(lag), y2: y(lag) });
  const level = (lag) => [across(lag, "grid"), svg("text", { x: LEFT - 7, y: y(lag) + 4, "text-anchor": "end" }, time(lag))];
  const moment = (anchor, place) => {
    const at = start + ((overview.at_ms - start) * place) / 2;
    return svg("text", { x: x(at), y: HEIGHT - 4, "text-anchor": anchor }, clock(at));
  };
  const curve = points.map(([at, lag]) => `${x(at)},${y(lag)}`).join(" ");
  return svg(
    "svg",
    { width, height: HEIGHT, role: "img", "aria-label": "Lag over time" },
    [0, 1, 2, 3, 4].flatMap((count) => level(count * step)),
    ["start", "middle", "end"].map(moment),
    svg("polygon", { class: "area", points: `${x(points[0][0])},${y(0)} ${curve} ${x(overview.at_ms)},${y(0)}` }),
    svg("polyline", { class: "curve", points: curve }),
    across(promise, "promise"),
    svg("text", { class: "promise", x: LEFT + 6, y: y(promise) - 6 }, `promised: ${time(promise)}`),
  );
}

// Pairs of a time and the lag then, in seconds.
function history({ job, at_ms, lag }) {
  const commits = withEarlier(job?.checkpoints ?? []);
  const age = (at, commit) => [at, Math.max(at - commit.covers_ms, 0) / 1000];
  const teeth = commits.flatMap((commit, place) => {
    const after = age(commit.committed_at_ms, commit);
    return place === 0 ? [after] : [age(commit.committed_at_ms, commits[place - 1]), after];
  });
  const past = teeth.length ? teeth : [[at_ms - seconds(lag) * 1000, 0]];
  return [...past, [Math.max(at_ms, past.at(-1)[0]), seconds(lag)]];
}

// A new coordinator knows of few commits. The ledger has the times of those before, and lag was at least the time since each.
function withEarlier(commits) {
  const before = commits[0]?.epoch;
  if (!(before > 1) || commits.length >= ENOUGH_COMMITS) return commits;
  if (recalled.before !== before) {
    const asked = (recalled = { before, commits: [] });
    const sql = `SELECT extract(epoch FROM committed_at) * 1000 FROM epochs WHERE epoch < ${before} ORDER BY epoch DESC LIMIT ${ENOUGH_COMMITS}`;
    const note = ({ rows }) => (asked.commits = rows.map(([at]) => ({ committed_at_ms: +at, covers_ms: +at })).reverse());
    // A job that writes to PostgreSQL has no such table here.
    query(sql).then(note, () => {});
  }
  return [...recalled.commits, ...commits].slice(-ENOUGH_COMMITS);
}

function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return [1, 1.5, 2, 3, 4, 5, 6, 8, 10].map((factor) => factor * power).find((round) => round >= value);
}
