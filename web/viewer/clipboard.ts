import type { ClientSession } from "../client/index.js";
import { getElement } from "./elements.js";
import { MAX_CHANNEL_MESSAGE_SIZE, ReliableMessageChannel } from "./message_channel.js";

const CLIPBOARD_CHANNEL = 0;
/** A paste shortcut without a paste event, as with an empty clipboard, is sent after this time. */
const PASTE_EVENT_TIMEOUT_MS = 100;
const DELIVERY_TIMEOUT_MS = 3000;

const sleep = (durationMs: number): Promise<void> => new Promise((resolve) => setTimeout(resolve, durationMs));

/**
 * Copies the desktop's text to the local clipboard. Local text goes to the desktop only when the user pastes or sends
 * it.
 */
export class Clipboard {
  /** An observer has no channels. */
  isEnabled = false;
  readonly channel: ReliableMessageChannel;
  #desktopText = "";
  /** What the local clipboard held at the last paste, or since the desktop's text was written to it. */
  #localText: string | null = null;
  #isLocalWritePending = false;
  #handlePaste: ((delivery: Promise<unknown>) => void) | undefined;

  constructor(
    session: ClientSession,
    private readonly showNotice: (text: string) => void,
  ) {
    this.channel = new ReliableMessageChannel(session, CLIPBOARD_CHANNEL, (message) => {
      this.#desktopText = new TextDecoder("utf-8", { ignoreBOM: true }).decode(message);
      this.#isLocalWritePending = true;
      this.#writeLocalClipboard();
    });
    // Firefox permits the write only during a user's action.
    for (const type of ["keyup", "pointerup"]) addEventListener(type, () => this.#writeLocalClipboard());
    // The user may copy something else, which the desktop's older text must not replace.
    addEventListener("blur", () => (this.#isLocalWritePending = false));
    addEventListener("paste", (event) => this.#handlePasteEvent(event));

    const text = getElement<HTMLTextAreaElement>("clipboard-text");
    getElement("clipboard").onclick = () => {
      text.value = this.#desktopText;
      getElement<HTMLDialogElement>("clipboard-dialog").showModal();
    };
    getElement("clipboard-send").onclick = () => void this.#sendText(text.value);
  }

  /** Resolves when the desktop has the text of the paste event that follows a shortcut. */
  waitForPaste(): Promise<unknown> {
    return new Promise((resolve) => {
      this.#handlePaste = resolve;
      setTimeout(resolve, PASTE_EVENT_TIMEOUT_MS);
    });
  }

  #handlePasteEvent(event: ClipboardEvent): void {
    if (!this.isEnabled || event.target instanceof HTMLTextAreaElement) return;
    const text = event.clipboardData?.getData("text/plain") ?? "";
    // While a write is pending, the desktop's text is the newer one.
    const isNew = text !== "" && !(this.#isLocalWritePending && text === this.#localText);
    this.#localText = text;
    this.#handlePaste?.(isNew ? this.#sendText(text) : Promise.resolve());
  }

  async #sendText(text: string): Promise<void> {
    const bytes = new TextEncoder().encode(text);
    if (bytes.length > MAX_CHANNEL_MESSAGE_SIZE) {
      return this.showNotice("The text was not sent, because it is larger than 1 MiB.");
    }
    this.#desktopText = text;
    this.#isLocalWritePending = false;
    await Promise.race([this.channel.sendMessage(bytes), sleep(DELIVERY_TIMEOUT_MS)]);
  }

  #writeLocalClipboard(): void {
    if (!this.#isLocalWritePending) return;
    this.#isLocalWritePending = false;
    if (!document.hasFocus()) return;
    const text = this.#desktopText;
    navigator.clipboard.writeText(text).then(
      () => (this.#localText = text),
      () => (this.#isLocalWritePending = document.hasFocus()),
    );
  }
}
