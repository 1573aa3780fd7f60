// A browser opens at most 6 connections to a node. There are 5 pollers with one request each and one probe, so
// requests that wait for an unavailable shard never delay the others.

const POLL_INTERVAL_MS = 1000;
/** Longer than the 15 s for which the job list waits for a shard. */
const REFRESH_TIMEOUT_MS = 60_000;
const STALE_AFTER_MS = 2700;
/** A refresh that takes this long asks the serving node whether it is alive. */
const PROBE_AFTER_MS = 500;
const BACKOFF_MAX_MS = 10_000;

const formatCurrentTime = () => new Date().toLocaleTimeString("en-GB");

export class Poller {
  #options;
  #controller;
  #pollTimer;
  #staleTimer;
  #lastUpdateTime;

  /**
   * `refresh(signal)` fetches and renders, and returns true if the data is final. `markStale(reason, error)` is called
   * when it fails, and without `error` when it is overdue. With `isAdaptive`, a slow refresh delays the next one.
   * With `probePath`, an answer from there extends the deadline of a slow refresh once.
   */
  constructor(options) {
    this.#options = options;
    document.addEventListener("visibilitychange", () => this.restart());
  }

  /** Aborts the current refresh and, if the page is visible, begins another. */
  restart() {
    this.#controller?.abort();
    this.#controller = new AbortController();
    clearTimeout(this.#pollTimer);
    clearTimeout(this.#staleTimer);
    if (document.hidden) return this.#options.markStale("the page was hidden");
    this.#setDeadline(STALE_AFTER_MS);
    this.#runRefresh(this.#controller.signal);
  }

  #setDeadline(timeoutMs) {
    const reason = `no response since ${formatCurrentTime()}`;
    this.#staleTimer = setTimeout(() => this.#options.markStale(reason), timeoutMs);
  }

  async #sendProbe(signal) {
    const response = await fetch(this.#options.probePath, { signal }).catch(() => null);
    await response?.text().catch(() => null);
    if (!response?.ok || signal.aborted) return;
    clearTimeout(this.#staleTimer);
    this.#setDeadline(STALE_AFTER_MS);
  }

  async #runRefresh(signal) {
    const { refresh, markStale, isAdaptive, probePath } = this.#options;
    const probe = new AbortController();
    if (probePath) setTimeout(() => this.#sendProbe(AbortSignal.any([signal, probe.signal])), PROBE_AFTER_MS);
    const startTime = performance.now();
    let delayMs = POLL_INTERVAL_MS;
    try {
      const isFinal = await refresh(AbortSignal.any([signal, AbortSignal.timeout(REFRESH_TIMEOUT_MS)]));
      if (signal.aborted) return;
      clearTimeout(this.#staleTimer);
      this.#lastUpdateTime = isFinal ? null : formatCurrentTime();
      if (isFinal) return;
      const durationMs = performance.now() - startTime;
      delayMs = Math.max(POLL_INTERVAL_MS - durationMs, isAdaptive ? Math.min(durationMs, BACKOFF_MAX_MS) : 0);
      this.#setDeadline(STALE_AFTER_MS + (isAdaptive ? Math.min(delayMs, STALE_AFTER_MS) : 0));
    } catch (error) {
      if (signal.aborted) return;
      clearTimeout(this.#staleTimer);
      markStale(error.message + (this.#lastUpdateTime ? ` (last update at ${this.#lastUpdateTime})` : ""), error);
    } finally {
      probe.abort();
    }
    this.#pollTimer = setTimeout(() => this.#runRefresh(signal), delayMs);
  }
}
