// Requests to the machine that serves the page.

// Without a quorum, an answer takes about four seconds.
const PATIENCE_MS = 8000;

export const read = (path) => ask(path, { signal: AbortSignal.timeout(PATIENCE_MS) });

// Every value comes as the ledger's own text, so no number passes through a float.
export const query = (sql) =>
  ask("/api/sql", { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify({ sql }) });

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
