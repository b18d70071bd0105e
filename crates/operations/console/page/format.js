// Numbers as people read them.

export const seconds = (duration) => duration.secs + duration.nanos / 1e9;

export const duration = (value) => (value ? time(seconds(value)) : "–");

export function time(count) {
  if (count < 0.001) return count ? "<1 ms" : "0";
  if (count < 1) return `${Math.round(count * 1000)} ms`;
  if (count < 9.95) return `${+count.toFixed(1)} s`;
  if (count < 300) return `${Math.round(count)} s`;
  return count < 18000 ? `${Math.round(count / 60)} min` : `${Math.round(count / 3600)} h`;
}

const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const roughly = (count) => (count < 10 ? `${+count.toFixed(1)}` : compact.format(Math.round(count)));

export const exactly = (count) => count.toLocaleString("en");

export const rate = (count) => (count == null ? "–" : `${roughly(count)}/s`);

// Otherwise the job's rates and shares of time are unknown, though they are given as 0.
export const isMeasured = (job) => job?.workers.length > 0 && !job.workers.some(({ load }) => load.is_unmeasured);

export const percent = (share) => (share == null ? "–" : `${Math.round(share * 100)}%`);

export function bytes(count) {
  const power = Math.min(Math.floor(Math.log2(count || 1) / 10), 5);
  const scaled = count / 1024 ** power;
  return `${+scaled.toFixed(scaled < 10 ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
}

export const clock = (milliseconds) => new Date(milliseconds).toLocaleTimeString("en-GB");

export const date = (milliseconds) => new Date(milliseconds).toLocaleDateString("en-GB", { day: "numeric", month: "short" });
