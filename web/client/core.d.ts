// The WebAssembly module that web/wasm/browser_client.cc defines.

import type {
  Bytes,
  CameraTarget,
  ErrorCode,
  Permissions,
  SessionState,
  SessionStatistics,
  ViewerMessage,
} from "./types.js";

export type Result<Value> = { value: Value; code?: undefined } | { code: ErrorCode; message: string };

// An array that the core passes is a view of its memory, valid until the method returns. No method may throw or call
// the core.

/** Carries the byte stream and the datagrams of each connection. */
export interface Transport {
  /** `address` is HOST:PORT. */
  openStream(handle: number, address: string): void;
  writeStream(handle: number, bytes: Bytes): void;
  getUnsentSize(handle: number): number;
  /** Called once the gateway has admitted the connection, so that a refused dial costs it no QUIC handshake. */
  openDatagrams(handle: number): void;
  /** Returns false if the stream must carry the datagram. */
  sendDatagram(handle: number, bytes: Bytes): boolean;
  /** Sends the written bytes first. The connection has no further event. */
  closeStream(handle: number): void;
}

export interface CoreObserver {
  handleState(state: SessionState, gatewayId: number, epoch: number, cause: string): void;
  handleFrame(
    index: number,
    lossReason: string | null,
    data: Bytes,
    isKeyframe: boolean,
    ageMs: number,
    monitorId: number | null,
  ): void;
  handleCursor(data: Bytes): void;
  handleCursorShape(data: Bytes): void;
  handleAudio(index: number, data: Bytes, ageMs: number): void;
  handleUserAudio(index: number, data: Bytes, ageMs: number): void;
  handleInputOwnership(hasInput: boolean): void;
  handleChannel(channel: number): void;
  handleInputUnconfirmed(firstIndex: number, eventCount: number): void;
  handleTokenExpiring(): void;
}

export interface TransportHandlers {
  handleStreamOpened(handle: number): void;
  handleStreamBytes(handle: number, bytes: ArrayBuffer): void;
  handleStreamClosed(handle: number): void;
  handleDatagram(handle: number, bytes: Bytes): void;
}

export interface CoreClient extends TransportHandlers {
  /** Must succeed before any other method is called. */
  openSession(token: string, addresses: string[], secret: Uint8Array | undefined): Result<void>;
  handleTimeout(): void;
  /** Call it after every other method. Returns the milliseconds until handleTimeout is due, or Infinity. */
  finishEvent(): number;
  isClosed(): boolean;

  sendInput(data: Uint8Array): Result<number>;
  sendViewerMessage(message: ViewerMessage): Result<number>;
  sendAudio(data: Uint8Array, ageMs: number): Result<void>;
  getCameraTarget(): Result<CameraTarget>;
  submitCameraFrame(data: Uint8Array, isKeyframe: boolean, ageMs: number): Result<number>;
  getPermissions(): Result<Permissions>;
  requestInput(isRequested: boolean): Result<void>;
  requestKeyframe(): Result<void>;
  requestMonitorKeyframe(monitorId: number): Result<void>;
  setMaxFrameRate(framesPerSecond: number): Result<void>;
  setLateFrameDisplay(isEnabled: boolean): Result<void>;
  writeChannel(channel: number, data: Uint8Array): Result<number>;
  readChannel(channel: number, maxSize: number): Result<Bytes>;
  getChannelBacklog(channel: number): Result<number>;
  renewToken(token: string): Result<void>;
  getStatistics(): Result<SessionStatistics>;
  closeSession(): Result<void>;
}

export default function loadCore(): Promise<{
  CoreClient: new (transport: Transport, observer: CoreObserver) => CoreClient;
}>;
