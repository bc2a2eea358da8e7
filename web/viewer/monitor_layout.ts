import { MAX_MONITOR_COUNT } from "../client/index.js";
import type { Rectangle } from "./picture_geometry.js";

export interface MonitorLayout {
  /** By monitor id. */
  monitors: Rectangle[];
  isResizable: boolean;
}

const MAX_SEI_SIZE = 1024;
const MAX_COORDINATE = 32_767;
const SEI_PATTERN = /^\0\0\0\x01\x06\x05\xff*[^\xff]vuora-monitors-1([^\x80]*)/;
const GEOMETRY_PATTERN = /^(\d+)x(\d+)\+(\d+)\+(\d+)$/;

/** Returns null unless `keyframe` starts with a valid layout. docs/media.md defines the encoding. */
export function decodeLayout(keyframe: Uint8Array): MonitorLayout | null {
  const words = SEI_PATTERN.exec(String.fromCharCode(...keyframe.subarray(0, MAX_SEI_SIZE)))?.[1]?.split(" ") ?? [];
  const monitors: Rectangle[] = [];
  for (const word of words.filter((word) => /^\d/.test(word))) {
    const [width = 0, height = 0, x = 0, y = 0] = GEOMETRY_PATTERN.exec(word)?.slice(1).map(Number) ?? [];
    if (width * height === 0 || Math.max(width, height, x, y) > MAX_COORDINATE) return null;
    monitors.push({ x, y, width, height });
  }
  const isValid = monitors.length > 0 && monitors.length <= MAX_MONITOR_COUNT;
  return isValid ? { monitors, isResizable: words.includes("resizable") } : null;
}
