// A browser opens at most 6 connections to a node. There are 5 pollers with one request each, so requests that wait
// for an unavailable shard never delay the others.

const POLL_INTERVAL_MS = 1000;
/** Longer than the 15 s for which the job list waits for a shard. */
const REFRESH_TIMEOUT_MS = 60_000;
/** Longer than the 2 s for which the overview waits for a node. */
const STALE_AFTER_MS = 2700;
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

  async #runRefresh(signal) {
    const { refresh, markStale, isAdaptive } = this.#options;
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
    }
    this.#pollTimer = setTimeout(() => this.#runRefresh(signal), delayMs);
  }
}
