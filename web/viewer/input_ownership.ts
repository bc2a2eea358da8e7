import type { ClientSession, Permissions } from "../client/index.js";
import { getElement } from "./elements.js";
import type { InputQueue } from "./input_queue.js";
import { showNotice } from "./status_display.js";

/** Follows which end has the keyboard and the mouse, and lets an observer take them. */
export class InputOwnership {
  readonly #button = getElement("control");
  #isUser = false;

  constructor(
    session: ClientSession,
    private readonly input: InputQueue,
  ) {
    this.#button.onclick = () => void session.requestInput(!input.hasInput).catch(() => {});
  }

  applyPermissions({ user, input }: Permissions): void {
    this.#isUser = user;
    this.#button.hidden = user || !input;
    this.#setInput(user);
  }

  handleChange(hasInput: boolean): void {
    if (hasInput === this.input.hasInput) return;
    this.#setInput(hasInput);
    const otherEnd = this.#isUser ? "An observer" : "Someone else";
    showNotice(`${hasInput ? "You control" : `${otherEnd} controls`} the keyboard and the mouse.`);
  }

  #setInput(hasInput: boolean): void {
    this.input.hasInput = hasInput;
    this.#button.ariaPressed = document.body.dataset["input"] = String(hasInput);
  }
}
