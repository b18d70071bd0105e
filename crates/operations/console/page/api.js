// Requests to the machine that serves the page.

// Without a quorum, an answer takes about four seconds.
const PATIENCE_MS = 8000;
// The machine gives up sooner: it tries for 8 s to connect, and lets a query run for 16.
const QUERY_PATIENCE_MS = 26_000;

export const read = (path) => ask(path, { signal: AbortSignal.timeout(PATIENCE_MS) });

// Every value comes as the ledger's own text, so no number passes through a float.
export function query(sql) {
  const [headers, signal] = [{ "Content-Type": "application/json" }, AbortSignal.timeout(QUERY_PATIENCE_MS)];
  return ask("/api/sql", { method: "POST", headers, body: JSON.stringify({ sql }), signal }).catch((error) => {
    throw signal.aborted ? new Error(`This console's machine has not answered in ${QUERY_PATIENCE_MS / 1000} s.`) : error;
  });
}

async function ask(path, request) {
  const silent = (cause) => Promise.reject(new Silence("This console's machine does not answer.", { cause }));
  const response = await fetch(new URL(path, location.origin), request).catch(silent);
  const answer = await response.json().catch(silent);
  if (!response.ok) throw new Error(answer.error);
  return answer;
}

// No answer has come, or none that is Weir's.
export class Silence extends Error {}

// Does `work` again and again while the page is in view, and at once when it comes back into view.
export async function every(periodMs, work) {
  let wake = () => {};
  document.addEventListener("visibilitychange", () => wake());
  for (;;) {
    if (!document.hidden) await work().catch(reportError);
    await new Promise((resolve) => setTimeout((wake = resolve), periodMs));
  }
}
