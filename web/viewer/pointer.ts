import type { ViewerMessage } from "../client/index.js";
import { convertToDesktop, type DesktopView, type Point } from "./picture_geometry.js";

/** The X button of each bit of MouseEvent.buttons: left, right, middle, back and forward. */
const X_BUTTONS = [1, 3, 2, 8, 9];
/** The X buttons that turn each wheel backward and forward. */
const WHEEL_BUTTONS = { x: [6, 7], y: [4, 5] } as const;
/** One notch of a wheel for each WheelEvent.deltaMode: pixels, lines and pages. */
const NOTCH_SIZES = [100, 3, 1];
const MAX_NOTCHES_PER_EVENT = 10;

/** Sends the mouse, pen and touch events on the picture to the desktop. */
export class Pointer {
  #heldButtons = 0;
  #position: Point = { x: -1, y: -1 };
  readonly #wheelNotches = { x: 0, y: 0 };

  /** `handleButtonEvent` runs before a button or a wheel is sent. */
  constructor(
    private readonly view: DesktopView,
    private readonly sendMessage: (message: ViewerMessage) => void,
    private readonly handleButtonEvent: (event: MouseEvent) => void,
  ) {
    const { canvas } = view;
    for (const type of ["pointerdown", "pointermove", "pointerup"] as const) {
      canvas.addEventListener(type, (event) => this.#handlePointerEvent(event));
    }
    canvas.addEventListener("pointerdown", (event) => canvas.setPointerCapture(event.pointerId));
    canvas.addEventListener("pointercancel", () => this.#setButtons(0));
    addEventListener("blur", () => this.#setButtons(0));
    canvas.addEventListener("wheel", (event) => this.#handleWheelEvent(event), { passive: false });
    // The side buttons would leave the page.
    for (const type of ["contextmenu", "mouseup"]) canvas.addEventListener(type, (event) => event.preventDefault());
  }

  #handlePointerEvent(event: PointerEvent): void {
    if (!event.isPrimary || this.view.canvas.width === 0) return;
    const hasButtonChange = event.buttons !== this.#heldButtons;
    this.#sendPosition(event, hasButtonChange);
    if (hasButtonChange) this.handleButtonEvent(event);
    this.#setButtons(event.buttons);
  }

  #handleWheelEvent(event: WheelEvent): void {
    event.preventDefault();
    if (this.view.canvas.width === 0) return;
    this.#sendPosition(event, false);
    this.handleButtonEvent(event);
    for (const [axis, delta] of [
      ["x", event.deltaX],
      ["y", event.deltaY],
    ] as const) {
      this.#wheelNotches[axis] += delta / (NOTCH_SIZES[event.deltaMode] ?? 1);
      const notchCount = Math.trunc(this.#wheelNotches[axis]);
      this.#wheelNotches[axis] -= notchCount;
      const button = WHEEL_BUTTONS[axis][notchCount < 0 ? 0 : 1];
      for (let index = 0; index < Math.min(Math.abs(notchCount), MAX_NOTCHES_PER_EVENT); ++index) {
        for (const isPressed of [true, false]) this.sendMessage({ type: "button", button, isPressed });
      }
    }
  }

  #sendPosition(event: MouseEvent, isRepeatNeeded: boolean): void {
    const position = convertToDesktop(this.view, { x: event.clientX, y: event.clientY });
    if (position.x === this.#position.x && position.y === this.#position.y && !isRepeatNeeded) return;
    this.#position = position;
    this.sendMessage({ type: "pointer", ...position });
  }

  #setButtons(buttons: number): void {
    for (const [bit, button] of X_BUTTONS.entries()) {
      const mask = 1 << bit;
      if (((buttons ^ this.#heldButtons) & mask) !== 0) {
        this.sendMessage({ type: "button", button, isPressed: (buttons & mask) !== 0 });
      }
    }
    this.#heldButtons = buttons;
  }
}
