export interface Point {
  x: number;
  y: number;
}

export interface Rectangle extends Point {
  width: number;
  height: number;
}

/** A canvas, and the point of the desktop at its top left corner. */
export interface DesktopView {
  readonly canvas: HTMLCanvasElement;
  readonly origin: Point;
}

export function computeUnion(areas: readonly Rectangle[]): Rectangle {
  const x = Math.min(...areas.map((area) => area.x));
  const y = Math.min(...areas.map((area) => area.y));
  const right = Math.max(...areas.map((area) => area.x + area.width));
  const bottom = Math.max(...areas.map((area) => area.y + area.height));
  return { x, y, width: right - x, height: bottom - y };
}

/** Returns where `object-fit: contain` puts the canvas's pixels in the window. */
function measurePicture(canvas: HTMLCanvasElement): Point & { scale: number } {
  const box = canvas.getBoundingClientRect();
  const scale = Math.min(box.width / canvas.width, box.height / canvas.height);
  return {
    x: box.left + (box.width - canvas.width * scale) / 2,
    y: box.top + (box.height - canvas.height * scale) / 2,
    scale,
  };
}

/** A point beside the picture maps to its edge. */
export function convertToDesktop({ canvas, origin }: DesktopView, point: Point): Point {
  const { x, y, scale } = measurePicture(canvas);
  const clampToSize = (value: number, size: number): number => Math.min(Math.max(Math.floor(value), 0), size - 1);
  return {
    x: origin.x + clampToSize((point.x - x) / scale, canvas.width),
    y: origin.y + clampToSize((point.y - y) / scale, canvas.height),
  };
}

export function convertToWindow({ canvas, origin }: DesktopView, point: Point): Point {
  const { x, y, scale } = measurePicture(canvas);
  return { x: x + (point.x - origin.x) * scale, y: y + (point.y - origin.y) * scale };
}
