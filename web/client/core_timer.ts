/** A one-shot timer without the 4 ms minimum that a browser gives to a timer which another timer's callback has set. */
export class CoreTimer {
  readonly #channel = new MessageChannel();
  #timer: number | undefined;
  #dueTime = Infinity;

  /** `handleTimeout` runs after the socket events that were already queued, and may run early. */
  constructor(handleTimeout: () => void) {
    this.#channel.port1.onmessage = () => {
      this.#dueTime = Infinity;
      handleTimeout();
    };
  }

  /** Keeps an earlier timeout, which saves a timer for most datagrams. */
  requestTimeout(delayMs: number): void {
    const dueTime = performance.now() + delayMs;
    if (dueTime >= this.#dueTime) return;
    this.#dueTime = dueTime;
    clearTimeout(this.#timer);
    const fireTimer = (): void => {
      this.#dueTime = -Infinity;
      this.#channel.port2.postMessage(null);
    };
    if (delayMs === 0) {
      fireTimer();
    } else {
      this.#timer = setTimeout(fireTimer, Math.ceil(delayMs));
    }
  }
}
