import { type ClientSession, type ViewerMessage, VuoraError } from "../client/index.js";

/** Sends input in order, and can hold it back until the clipboard has arrived. */
export class InputQueue {
  isSessionActive = false;
  /** Without it, messages are discarded. */
  hasInput = false;
  #tail: Promise<unknown> = Promise.resolve();
  #deferredPosition: ViewerMessage | null = null;

  constructor(
    private readonly session: ClientSession,
    private readonly handleLostInput: () => void,
  ) {}

  sendMessage(message: ViewerMessage): void {
    if (!this.hasInput) return;
    // During an outage, movements would fill the session's queue and leave no room for keys.
    if (message.type === "pointer" && !this.isSessionActive) {
      this.#deferredPosition = message;
      return;
    }
    if (this.#deferredPosition !== null && message.type !== "pointer") this.#appendMessage(this.#deferredPosition);
    this.#deferredPosition = null;
    this.#appendMessage(message);
  }

  /** Later messages wait for `condition`, which must not reject. */
  holdUntil(condition: Promise<unknown>): void {
    this.#tail = this.#tail.then(() => condition);
  }

  #appendMessage(message: ViewerMessage): void {
    this.#tail = this.#tail.then(() => {
      this.session.sendViewerMessage(message).catch((error: unknown) => {
        if (error instanceof VuoraError && error.code === "queue_full") this.handleLostInput();
      });
    });
  }
}
