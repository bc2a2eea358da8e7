import type { FrameOutcome } from "../client/index.js";
import { MonitorDecoder, type PictureProblem } from "./monitor_decoder.js";
import { decodeLayout, type MonitorLayout } from "./monitor_layout.js";
import { computeUnion, type DesktopView, type Point, type Rectangle } from "./picture_geometry.js";

interface Monitor {
  decoder: MonitorDecoder;
  /** It stays open, because a static monitor sends no other when the canvas must be drawn again. */
  frame: VideoFrame | null;
  /** Null once the frame has been drawn. */
  captureTime: number | null;
}

/** Draws the newest frames of all monitors, or of a selected one, as the desktop arranges them. */
export class Picture implements DesktopView {
  origin: Point = { x: 0, y: 0 };
  /** Without one, only the first monitor is shown. */
  layout: MonitorLayout | null = null;
  /** The ages in milliseconds at which frames were drawn, since the owner last emptied the list. */
  readonly drawAges: number[] = [];
  readonly #context: CanvasRenderingContext2D;
  readonly #monitors = new Map<number, Monitor>();
  #selectedId: number | null = null;
  /** The areas that the canvas was last cleared for, as JSON. */
  #drawnAreas = "";
  #isDrawScheduled = false;

  /** `handleChange` runs when the problem or the arrangement has changed. */
  constructor(
    readonly canvas: HTMLCanvasElement,
    private readonly requestKeyframe: (monitorId: number) => void,
    private readonly handleChange: () => void,
  ) {
    this.#context = canvas.getContext("2d", { alpha: false }) as CanvasRenderingContext2D;
  }

  get hasPicture(): boolean {
    return this.canvas.width > 0;
  }

  get problem(): PictureProblem | null {
    return [...this.#monitors.values()].find(({ decoder }) => decoder.problem !== null)?.decoder.problem ?? null;
  }

  /** Null stands for all monitors. */
  get selectedId(): number | null {
    return this.#selectedId;
  }

  selectMonitor(monitorId: number | null): void {
    this.#selectedId = monitorId;
    this.#scheduleDraw();
  }

  handleFrame(outcome: FrameOutcome): void {
    if (outcome.data.length === 0) return;
    if (outcome.isKeyframe) this.layout = decodeLayout(outcome.data);
    const monitorCount = this.layout?.monitors.length ?? 1;
    for (const [id, { decoder, frame }] of this.#monitors) {
      if (id < monitorCount) continue;
      decoder.close();
      frame?.close();
      this.#monitors.delete(id);
    }
    if (monitorCount === 1 || (this.#selectedId ?? 0) >= monitorCount) this.#selectedId = null;
    const id = outcome.monitorId ?? 0;
    if (id < monitorCount) (this.#monitors.get(id) ?? this.#addMonitor(id)).decoder.handleFrame(outcome);
  }

  /** Call it about once a second. Returns the frames per second that every decoder sustains, or 0 for no limit. */
  updateFrameRateLimit(nowMs: number): number {
    const limits = [...this.#monitors.values()].map(({ decoder }) => decoder.frameRateLimit.updateLimit(nowMs));
    return limits.some((limit) => limit > 0) ? Math.min(...limits.filter((limit) => limit > 0)) : 0;
  }

  #addMonitor(id: number): Monitor {
    const showFrame = (frame: VideoFrame, captureTime: number): void => {
      monitor.frame?.close();
      Object.assign(monitor, { frame, captureTime });
      this.#scheduleDraw();
    };
    const decoder = new MonitorDecoder(showFrame, () => this.requestKeyframe(id), this.handleChange);
    const monitor: Monitor = { decoder, frame: null, captureTime: null };
    this.#monitors.set(id, monitor);
    return monitor;
  }

  /** A hidden tab gets no animation frame, so it only decodes. */
  #scheduleDraw(): void {
    if (!this.#isDrawScheduled) requestAnimationFrame(() => this.#drawFrames());
    this.#isDrawScheduled = true;
  }

  #listShownAreas(): [id: number, area: Rectangle][] {
    const frame = this.#monitors.get(0)?.frame;
    const areas =
      this.layout?.monitors ?? (frame ? [{ x: 0, y: 0, width: frame.displayWidth, height: frame.displayHeight }] : []);
    return [...areas.entries()].filter(([id]) => id === (this.#selectedId ?? id));
  }

  #drawFrames(): void {
    this.#isDrawScheduled = false;
    const areas = this.#listShownAreas();
    if (areas.length === 0) return;
    const previousAreas = this.#drawnAreas;
    this.#drawnAreas = JSON.stringify([areas, this.layout]);
    const hasChanged = this.#drawnAreas !== previousAreas;
    if (hasChanged) {
      const { x, y, width, height } = computeUnion(areas.map(([, area]) => area));
      this.origin = { x, y };
      Object.assign(this.canvas, { width, height });
    }
    for (const [id, { x, y, width, height }] of areas) {
      const monitor = this.#monitors.get(id);
      if (!monitor?.frame || (monitor.captureTime === null && !hasChanged)) continue;
      this.#context.drawImage(monitor.frame, x - this.origin.x, y - this.origin.y, width, height);
      if (monitor.captureTime !== null && !hasChanged) this.drawAges.push(performance.now() - monitor.captureTime);
      monitor.captureTime = null;
    }
    if (hasChanged) this.handleChange();
  }
}
