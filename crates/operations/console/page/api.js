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
  const response = await fetch(new URL(path, location.origin), request);
  const answer = await response.json();
  if (!response.ok) throw new Error(answer.error);
  return answer;
}

// Does `work` again and again while the page is in view.
export async function every(periodMs, work) {
  try {
    if (!document.hidden) await work();
  } finally {
    setTimeout(every, periodMs, periodMs, work);
  }
}
