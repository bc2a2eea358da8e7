// The messages between a ClientSession and its worker.

import type {
  Bytes,
  CameraTarget,
  ErrorCode,
  Permissions,
  SessionHandlers,
  SessionStatistics,
  ViewerMessage,
} from "./types.js";

export interface WorkerMethods {
  openSession(
    token: string,
    scheme: string,
    addresses: string[],
    secret: Uint8Array | undefined,
    usesWebTransport: boolean,
  ): void;
  sendInput(data: Uint8Array): number;
  sendViewerMessage(message: ViewerMessage): number;
  /** `captureTimeMs` is on the clock of getSharedTime, here and below. */
  sendAudio(data: Uint8Array, captureTimeMs: number): void;
  getCameraTarget(): CameraTarget;
  submitCameraFrame(data: Uint8Array, isKeyframe: boolean, captureTimeMs: number): number;
  getPermissions(): Permissions;
  requestInput(isRequested: boolean): void;
  requestKeyframe(monitorId: number | undefined): void;
  setMaxFrameRate(framesPerSecond: number): void;
  setLateFrameDisplay(isEnabled: boolean): void;
  writeChannel(channel: number, data: Uint8Array): number;
  readChannel(channel: number, maxSize: number): Bytes;
  getChannelBacklog(channel: number): number;
  renewToken(token: string): void;
  getStatistics(): SessionStatistics;
  /** Returns once the session has closed and its sockets have sent their last messages. */
  closeSession(): void;
}

export type MethodName = keyof WorkerMethods;
export type HandlerName = keyof SessionHandlers;

export interface WorkerRequest {
  id: number;
  method: MethodName;
  parameters: unknown[];
}

export type WorkerMessage =
  | { type: "result"; id: number; value: unknown }
  | { type: "error"; id: number; code: ErrorCode; message: string }
  | { type: "event"; handler: HandlerName; parameters: unknown[]; sendTimeMs: number };

/** Returns the milliseconds of a clock that a page and its workers share. */
export function getSharedTime(): number {
  return performance.timeOrigin + performance.now();
}
