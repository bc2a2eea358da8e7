import type { ViewerMessage } from "../client/index.js";
import { KEY_NAMES } from "./key_names.js";

const MAX_LATIN1_KEYSYM = 0xff;
const UNICODE_KEYSYM_OFFSET = 0x1000000;

/** Returns 0 for a key that has no character. */
function convertToKeysym(key: string): number {
  if ([...key].length !== 1) return 0;
  const codePoint = key.toLowerCase().codePointAt(0) ?? 0;
  return codePoint <= MAX_LATIN1_KEYSYM ? codePoint : UNICODE_KEYSYM_OFFSET + codePoint;
}

function isPasteShortcut(event: KeyboardEvent): boolean {
  return (
    ((event.ctrlKey || event.metaKey) && event.key.toLowerCase() === "v") || (event.shiftKey && event.key === "Insert")
  );
}

/** Sends the page's key events to the desktop, unless a control of the viewer has the focus. */
export class Keyboard {
  /** By KeyboardEvent.code. The layout can change before the release. */
  readonly #heldKeys = new Map<string, { keysym: number; keyName: string }>();

  /** `handlePasteShortcut` runs before that key is sent. The browser's paste event follows. */
  constructor(
    private readonly sendMessage: (message: ViewerMessage) => void,
    handlePasteShortcut: () => void,
  ) {
    addEventListener("keydown", (event) => {
      if (event.target !== document.body) return;
      const isPaste = isPasteShortcut(event);
      if (!isPaste || event.repeat) event.preventDefault();
      this.synchronizeModifiers(event);
      if (isPaste && !event.repeat) handlePasteShortcut();
      this.#sendLocks(event);
      this.#pressKey(event.code || event.key, convertToKeysym(event.key));
    });
    addEventListener("keyup", (event) => {
      if (event.target === document.body) event.preventDefault();
      this.#releaseKey(event.code || event.key);
      // macOS reports no release of a key while Command is held.
      if (event.key === "Meta") this.#releaseKeys((code) => !/^(Shift|Control|Alt)/.test(code));
    });
    addEventListener("blur", () => this.#releaseKeys(() => true));
  }

  /** Corrects the modifiers that changed while the page had no focus, or that an on-screen keyboard never reports. */
  synchronizeModifiers(event: KeyboardEvent | MouseEvent): void {
    const key = event instanceof KeyboardEvent ? event : { code: "", key: "" };
    const isCapital = /^[A-Z]$/.test(key.key) && !event.getModifierState("CapsLock");
    for (const [modifier, isHeld] of [
      ["Shift", event.shiftKey || isCapital],
      ["Control", event.ctrlKey],
    ] as const) {
      // A key such as Caps Lock may be mapped to a modifier.
      if (key.code.startsWith(modifier) || key.key === modifier) continue;
      const isSameModifier = (code: string): boolean => code.startsWith(modifier);
      if (!isHeld) {
        this.#releaseKeys(isSameModifier);
      } else if (![...this.#heldKeys.keys()].some(isSameModifier)) {
        this.#pressKey(`${modifier}Left`, 0);
      }
    }
  }

  #sendLocks(event: KeyboardEvent): void {
    if (/^(Shift|Control|Alt|AltGraph|Meta|CapsLock|NumLock)$/.test(event.key)) return;
    // A Mac has no Num Lock, and its keypad always types digits.
    const isNumLockOn =
      event.getModifierState("NumLock") ||
      (/^Numpad(\d|Decimal)/.test(event.code) && event.key.length === 1 && !event.shiftKey);
    this.sendMessage({ type: "lock", isCapsLockOn: event.getModifierState("CapsLock"), isNumLockOn });
  }

  /** Also repeats a held key, which the desktop does not. */
  #pressKey(code: string, keysym: number): void {
    const key = this.#heldKeys.get(code) ?? { keysym, keyName: KEY_NAMES.get(code) ?? "" };
    if (key.keysym === 0 && key.keyName === "") return;
    this.#heldKeys.set(code, key);
    this.sendMessage({ type: "key", ...key, isPressed: true });
  }

  #releaseKey(code: string): void {
    const key = this.#heldKeys.get(code);
    if (this.#heldKeys.delete(code) && key) this.sendMessage({ type: "key", ...key, isPressed: false });
  }

  #releaseKeys(isSelected: (code: string) => boolean): void {
    for (const code of [...this.#heldKeys.keys()].filter(isSelected)) this.#releaseKey(code);
  }
}
