export interface Point {
  x: number;
  y: number;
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
export function convertToDesktop(canvas: HTMLCanvasElement, point: Point): Point {
  const { x, y, scale } = measurePicture(canvas);
  const clampToSize = (value: number, size: number): number => Math.min(Math.max(Math.floor(value), 0), size - 1);
  return { x: clampToSize((point.x - x) / scale, canvas.width), y: clampToSize((point.y - y) / scale, canvas.height) };
}

export function convertToWindow(canvas: HTMLCanvasElement, point: Point): Point {
  const { x, y, scale } = measurePicture(canvas);
  return { x: x + point.x * scale, y: y + point.y * scale };
}
