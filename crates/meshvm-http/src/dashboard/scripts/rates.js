// Rates from successive samples of counters.

const lastSamples = new Map();

/** Returns the growth per second of the counter `name`; null at its first sample and after a reset. */
export function measureRate(name, count, generation, time = performance.now()) {
  const last = lastSamples.get(name);
  lastSamples.set(name, { count, time, generation });
  if (!last || last.generation !== generation || count < last.count || time <= last.time) return null;
  return (1000 * (count - last.count)) / (time - last.time);
}
