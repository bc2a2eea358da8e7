import type { Bytes } from "../client/index.js";
import { getElement } from "./elements.js";
import { convertToWindow, type DesktopView, type Point } from "./picture_geometry.js";

const SHAPE_HEADER_SIZE = 8;
/** Browsers ignore a larger CSS cursor. */
const MAX_SHAPE_SIDE = 128;
const POSITION_SIZE = 8;
/** For this long after a local movement, the desktop's positions are echoes of it. */
const LOCAL_CONTROL_MS = 1000;

/**
 * Gives the local pointer the desktop's shape, so that it moves without delay, and draws it where the desktop moves it.
 */
export class Cursor {
  readonly #image = getElement<HTMLImageElement>("cursor");
  #hotspot: Point | null = null;
  #localMoveTime = -Infinity;
  #position: Bytes | null = null;

  constructor(
    private readonly view: DesktopView,
    hasInput: () => boolean,
  ) {
    view.canvas.addEventListener("pointermove", () => {
      if (!hasInput()) return;
      this.#position = null;
      this.#localMoveTime = performance.now();
      this.#image.hidden = true;
    });
    addEventListener("resize", () => this.drawCursor());
  }

  handlePosition(message: Bytes): void {
    if (message.length < POSITION_SIZE || performance.now() - this.#localMoveTime < LOCAL_CONTROL_MS) return;
    this.#position = message;
    this.drawCursor();
  }

  /** Call it also when the picture has moved in the window. */
  drawCursor(): void {
    const message = this.#position;
    if (message === null || this.#hotspot === null || this.view.canvas.width === 0) return;
    const fields = new DataView(message.buffer, message.byteOffset);
    const { x, y } = convertToWindow(this.view, { x: fields.getInt32(0), y: fields.getInt32(4) });
    this.#image.style.translate = `${x - this.#hotspot.x}px ${y - this.#hotspot.y}px`;
    this.#image.hidden = false;
  }

  handleShape(message: Bytes): void {
    if (message.length < SHAPE_HEADER_SIZE) return;
    const fields = new DataView(message.buffer, message.byteOffset);
    const [width = 0, height = 0, x = 0, y = 0] = [0, 2, 4, 6].map((offset) => fields.getUint16(offset));
    const pixels = new Uint8ClampedArray(message.subarray(SHAPE_HEADER_SIZE));
    if (Math.max(width, height) > MAX_SHAPE_SIDE || pixels.length !== width * height * 4) return;
    if (pixels.length === 0) {
      this.#hotspot = null;
      this.#image.hidden = true;
      this.view.canvas.style.cursor = "none";
      return;
    }
    const shape = Object.assign(document.createElement("canvas"), { width, height });
    shape.getContext("2d")?.putImageData(new ImageData(pixels, width), 0, 0);
    this.#hotspot = { x, y };
    this.#image.src = shape.toDataURL();
    this.view.canvas.style.cursor = `url(${this.#image.src}) ${x} ${y}, default`;
    this.drawCursor();
  }
}
