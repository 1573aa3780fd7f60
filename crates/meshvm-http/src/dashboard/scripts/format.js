// Numbers and times as text.

const COUNT_FORMAT = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
// This locale writes dates as ISO 8601 does.
const TIME_FORMAT = new Intl.DateTimeFormat("sv-SE", { dateStyle: "short", timeStyle: "medium" });

export const formatCount = (count) => (count == null ? "–" : COUNT_FORMAT.format(count));
export const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
export const formatTime = (unixTimeMs) => TIME_FORMAT.format(unixTimeMs);

export function formatBytes(byteCount) {
  if (byteCount == null) return "–";
  const exponent = Math.min(3, Math.floor(Math.log2(Math.max(byteCount, 1)) / 10));
  return `${(byteCount / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "KiB", "MiB", "GiB"][exponent]}`;
}

export function formatDuration(durationMs) {
  const [unit, unitMs] =
    durationMs < 120_000 ? ["s", 1000] : durationMs < 7_200_000 ? ["min", 60_000] : ["h", 3_600_000];
  return `${(durationMs / unitMs).toFixed(1)} ${unit}`;
}
