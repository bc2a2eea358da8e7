import type { ViewerMessage } from "../client/index.js";
import { getElement } from "./elements.js";
import type { Picture } from "./picture.js";

/** Each new layout costs a keyframe for every monitor, so the request waits until the window's size rests. */
const LAYOUT_REQUEST_DELAY_MS = 200;

/** Lets the user choose a monitor, and gives a resizable desktop's monitor the window's size while it is shown alone. */
export class MonitorControls {
  mayResize = false;
  readonly #monitorButton = getElement("monitor");
  readonly #fitButton = getElement("fit");
  #requestTimer: number | undefined;
  /** The monitor and the size of the last request. A desktop that gave less is not asked again. */
  #lastRequest = "";

  constructor(
    private readonly picture: Picture,
    private readonly sendMessage: (message: ViewerMessage) => void,
  ) {
    this.#monitorButton.onclick = () => {
      const nextId = (picture.selectedId ?? -1) + 1;
      picture.selectMonitor(nextId < (picture.layout?.monitors.length ?? 0) ? nextId : null);
    };
    this.#fitButton.onclick = () => {
      this.#fitButton.ariaPressed = String(this.#fitButton.ariaPressed !== "true");
      this.#lastRequest = "";
      this.updateControls();
    };
    addEventListener("resize", () => this.updateControls());
  }

  updateControls(): void {
    const { layout, selectedId } = this.picture;
    this.#monitorButton.hidden = (layout?.monitors.length ?? 1) === 1;
    this.#monitorButton.textContent = selectedId === null ? "All monitors" : `Monitor ${selectedId + 1}`;
    this.#fitButton.hidden =
      !this.mayResize || !layout?.isResizable || (selectedId === null && layout.monitors.length > 1);
    clearTimeout(this.#requestTimer);
    this.#requestTimer = setTimeout(() => this.#requestLayout(), LAYOUT_REQUEST_DELAY_MS);
  }

  #requestLayout(): void {
    if (this.#fitButton.hidden || this.#fitButton.ariaPressed !== "true") return;
    const id = this.picture.selectedId ?? 0;
    const size = { width: innerWidth & ~1, height: innerHeight & ~1 };
    const sizes = this.picture.layout?.monitors.map(({ width, height }) => ({ width, height })) ?? [];
    const previousRequest = this.#lastRequest;
    this.#lastRequest = JSON.stringify([id, size]);
    if (this.#lastRequest === previousRequest || JSON.stringify(sizes[id]) === JSON.stringify(size)) return;
    sizes[id] = size;
    this.sendMessage({ type: "layout", sizes });
  }
}
