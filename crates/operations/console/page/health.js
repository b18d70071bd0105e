// The sentence that leads the page, and the few figures under it.

import { Silence } from "./api.js";
import { html } from "./dom.js";
import { clock, duration, exactly, isMeasured, rate, roughly, seconds } from "./format.js";

const MOST_LINKS = 8;

export function health({ health: { sentence, advice, suspect }, problems, awaits_take_over }) {
  const place = suspect ? sentence.indexOf(suspect) : -1;
  const stressed = [sentence.slice(0, place), html("strong", {}, suspect), sentence.slice(place + suspect?.length)];
  // The checkpoints' table tells of a slow one. Here it would come and go, and might name a victim.
  const lasting = problems.filter((problem) => !problem.startsWith("A checkpoint is slow") && !sentence.includes(problem.slice(1)));
  return [
    html("h1", {}, place < 0 ? sentence : stressed),
    advice && html("p", {}, advice),
    awaits_take_over && html("p", {}, "The bucket keeps the former incarnation's objects until `weir take-over`."),
    lasting.length > 0 && html("ul", {}, lasting.map((problem) => html("li", {}, problem))),
  ];
}

// For when this page's own machine gives no overview. `last` is the latest that it did give, if any.
export function silence(last, error) {
  const isRefusal = !(error instanceof Silence);
  const what = isRefusal ? `refuses to answer: ${error.message}` : "does not answer, so the cluster's health is unknown";
  return withoutNews(last, what);
}

// For while the next overview is later than it should be. A page that is out of view asks for none.
export const overdue = (last) => withoutNews(last, `has given no news since ${clock(last.at_ms)}`);

function withoutNews(last, what) {
  const others = (last?.machines ?? []).filter((machine) => machine.is_up && machine.console !== location.host);
  const link = (machine) => html("a", { href: `${location.protocol}//${machine.console}/` }, machine.name);
  return [
    html("h1", {}, `This console's machine, ${location.host}, ${what}.`),
    last && html("p", {}, `What follows is from ${clock(last.at_ms)}.`),
    others.length > 0 && html("p", {}, "Every machine has the same console. Try", others.slice(0, MOST_LINKS).map(link)),
  ];
}

export function figures({ lag, promise, job, epoch, machines, missing_copies, unavailable_files }) {
  const sources = job?.graph.parts.filter((part) => part.kind === "source") ?? [];
  const input = sources.reduce((sum, source) => sum + source.records_per_second, 0);
  const up = machines.filter((machine) => machine.is_up).length;
  const latest = job?.checkpoints.at(-1);
  const copies = unavailable_files ? `${exactly(unavailable_files)} with no copy at all` : "files with too few copies";
  return [
    figure("Lag", duration(lag), `promised: ${duration(promise)}`, lag && seconds(lag) > seconds(promise) && "critical"),
    figure("Reading", isMeasured(job) ? rate(input) : "–", job && `${roughly(job.lag.uncommitted_records)} records not committed`),
    figure("Epoch", epoch == null ? "–" : exactly(epoch), latest && `its checkpoint took ${duration(latest.total)}`),
    figure("Machines up", `${up} of ${machines.length}`, job && `${exactly(job.workers.length)} workers run`, up < machines.length && "warning"),
    figure("Missing copies", missing_copies == null ? "unknown" : exactly(missing_copies), copies, missing_copies !== 0 && "warning"),
  ];
}

const figure = (name, value, note, tone) =>
  html("div", {}, html("small", {}, name), html("b", { class: tone || null }, value), html("small", {}, note));
