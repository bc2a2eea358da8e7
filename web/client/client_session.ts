import {
  type Bytes,
  type CameraTarget,
  CHANNEL_BUFFER_SIZE,
  CHANNEL_COUNT,
  type FrameOutcome,
  MAX_MONITOR_COUNT,
  type Permissions,
  type SessionHandlers,
  type SessionOptions,
  type SessionStatistics,
  type ViewerMessage,
  VuoraError,
} from "./types.js";
import { getSharedTime, type MethodName, type WorkerMessage, type WorkerMethods } from "./worker_messages.js";

const DEFAULT_PORTS: Readonly<Record<string, string>> = { "wss:": "443", "ws:": "80" };

function parseGateways(gateways: readonly string[]): { scheme: string; addresses: string[] } {
  const urls = gateways.map((gateway) => {
    const url = URL.canParse(gateway) ? new URL(gateway) : undefined;
    if (url === undefined || !(url.protocol in DEFAULT_PORTS) || url.href !== `${url.origin}/`) {
      throw new VuoraError("invalid_argument", `a gateway must be wss://HOST:PORT or ws://HOST:PORT, got "${gateway}"`);
    }
    return url;
  });
  const scheme = urls[0]?.protocol;
  if (scheme === undefined || urls.some((url) => url.protocol !== scheme)) {
    throw new VuoraError("invalid_argument", "gateways must have at least one URL, and all the same scheme");
  }
  return { scheme, addresses: urls.map((url) => `${url.hostname}:${url.port || DEFAULT_PORTS[scheme]}`) };
}

function requireInteger(name: string, value: number, maximum: number, minimum = 0): number {
  if (Number.isInteger(value) && value >= minimum && value <= maximum) return value;
  throw new VuoraError("invalid_argument", `${name} must be an integer from ${minimum} to ${maximum}, got ${value}`);
}

const requireChannel = (channel: number): number => requireInteger("channel", channel, CHANNEL_COUNT - 1);

function requireToken(token: string): string {
  if (typeof token === "string") return token;
  throw new VuoraError("invalid_argument", `token must be a string, got ${typeof token}`);
}

function requireViewerMessage(message: ViewerMessage): ViewerMessage {
  if (message.type === "key") requireInteger("keysym", message.keysym, 2 ** 32 - 1);
  if (message.type === "button") requireInteger("button", message.button, 255);
  if (message.type === "pointer") {
    for (const axis of ["x", "y"] as const) requireInteger(axis, message[axis], 2 ** 31 - 1, -(2 ** 31));
  }
  if (message.type === "layout") {
    requireInteger("sizes.length", message.sizes.length, MAX_MONITOR_COUNT, 1);
    for (const size of message.sizes) {
      for (const side of ["width", "height"] as const) requireInteger(side, size[side], 2 ** 16 - 1);
    }
  }
  return message;
}

/** Returns the time on the clock that the worker shares. */
function convertCaptureTime(captureTimeMs: number): number {
  if (captureTimeMs >= 0 && captureTimeMs <= performance.now()) return performance.timeOrigin + captureTimeMs;
  throw new VuoraError("invalid_argument", `captureTimeMs must come from performance.now(), got ${captureTimeMs}`);
}

/** Copies at most a channel's buffer. A message to a worker would copy the whole ArrayBuffer behind a view. */
function copyData(data: Uint8Array): Bytes {
  if (data instanceof Uint8Array) return data.slice(0, CHANNEL_BUFFER_SIZE);
  throw new VuoraError("invalid_argument", `data must be a Uint8Array, got ${typeof data}`);
}

/**
 * The user's end of a session. The protocol runs in a worker of its own, so every method is asynchronous. Calls take
 * effect in their order, copy their data at once, and reject with a VuoraError.
 */
export class ClientSession {
  readonly #worker = new Worker(new URL("./worker.js", import.meta.url), { type: "module" });
  readonly #handlers: SessionHandlers;
  readonly #pendingCalls = new Map<number, { resolve(value: unknown): void; reject(error: VuoraError): void }>();
  #nextCallId = 0;
  #endError: VuoraError | undefined;
  #closing: Promise<void> | undefined;
  #finalStatistics: SessionStatistics | undefined;
  #isOpen = false;

  /** Resolves before the first handler runs, and connects in the background. */
  static async open(options: SessionOptions): Promise<ClientSession> {
    const { scheme, addresses } = parseGateways(options.gateways);
    const secret = typeof options.secret === "string" ? new TextEncoder().encode(options.secret) : options.secret;
    const session = new ClientSession(options);
    try {
      await session.#callWorker(
        "openSession",
        requireToken(options.token),
        scheme,
        addresses,
        secret && copyData(secret),
        options.useWebTransport ?? true,
      );
    } catch (error) {
      session.#worker.terminate();
      throw error;
    }
    session.#isOpen = true;
    return session;
  }

  private constructor(handlers: SessionHandlers) {
    this.#handlers = handlers;
    this.#worker.onmessage = ({ data }: MessageEvent<WorkerMessage>) => this.#handleMessage(data);
    this.#worker.onerror = (event) => {
      this.#endWorker(new VuoraError("system", event.message || "the session's worker could not be loaded"));
      if (this.#isOpen) handlers.handleEvent?.({ state: "closed", gatewayId: 0, epoch: 0, cause: "system_error" });
    };
  }

  /** Returns the event's index. Rejects with `queue_full` if too much input is unacknowledged. */
  async sendInput(data: Uint8Array): Promise<number> {
    return this.#callWorker("sendInput", copyData(data));
  }

  /** As `sendInput`, in the encoding of `vuora-media`. */
  async sendViewerMessage(message: ViewerMessage): Promise<number> {
    return this.#callWorker("sendViewerMessage", requireViewerMessage(message));
  }

  /** Sent ahead of other traffic. `captureTimeMs` is that of the first sample, from `performance.now()`. */
  async sendAudio(data: Uint8Array, captureTimeMs = performance.now()): Promise<void> {
    return this.#callWorker("sendAudio", copyData(data), convertCaptureTime(captureTimeMs));
  }

  /** Call it before encoding each of the camera's pictures. */
  async getCameraTarget(): Promise<CameraTarget> {
    return this.#callWorker("getCameraTarget");
  }

  /** Returns the frame's index. A delta frame is predicted from the previous frame. */
  async submitCameraFrame(data: Uint8Array, isKeyframe: boolean, captureTimeMs = performance.now()): Promise<number> {
    return this.#callWorker("submitCameraFrame", copyData(data), isKeyframe, convertCaptureTime(captureTimeMs));
  }

  async getPermissions(): Promise<Permissions> {
    return this.#callWorker("getPermissions");
  }

  /** An observer takes the input, or returns it. Until `handleInputOwnership`, its input rejects with `not_permitted`. */
  async requestInput(isRequested: boolean): Promise<void> {
    return this.#callWorker("requestInput", isRequested);
  }

  /** The decoder of one monitor, or of all, has failed: its frames are `reference_lost` until the requested keyframe. */
  async requestKeyframe(monitorId?: number): Promise<void> {
    if (monitorId !== undefined) requireInteger("monitorId", monitorId, MAX_MONITOR_COUNT - 1);
    return this.#callWorker("requestKeyframe", monitorId);
  }

  /** Tells the encoder how many frames per second the decoder sustains. 0 is no limit. */
  async setMaxFrameRate(framesPerSecond: number): Promise<void> {
    return this.#callWorker("setMaxFrameRate", requireInteger("framesPerSecond", framesPerSecond, 2 ** 32 - 1));
  }

  /** States that the page displays `late` frames that have data, which then need no replacement. */
  async setLateFrameDisplay(isEnabled: boolean): Promise<void> {
    return this.#callWorker("setLateFrameDisplay", isEnabled);
  }

  /** Returns how many leading bytes were accepted. After fewer than all, write the rest in `handleChannel`. */
  async writeChannel(channel: number, data: Uint8Array): Promise<number> {
    return this.#callWorker("writeChannel", requireChannel(channel), copyData(data));
  }

  /**
   * Returns the bytes that have arrived, possibly none. After the last byte of a closed session, rejects with `closed`.
   */
  async readChannel(channel: number, maxSize = CHANNEL_BUFFER_SIZE): Promise<Bytes> {
    const size = Math.min(requireInteger("maxSize", maxSize, Number.MAX_SAFE_INTEGER), CHANNEL_BUFFER_SIZE);
    return this.#callWorker("readChannel", requireChannel(channel), size);
  }

  /** Returns the number of written bytes that the other end has not acknowledged. */
  async getChannelBacklog(channel: number): Promise<number> {
    return this.#callWorker("getChannelBacklog", requireChannel(channel));
  }

  async renewToken(token: string): Promise<void> {
    return this.#callWorker("renewToken", requireToken(token));
  }

  /** Also works after the session has closed. */
  async getStatistics(): Promise<SessionStatistics> {
    return this.#finalStatistics ?? this.#callWorker("getStatistics");
  }

  /**
   * Closes the session in order, which takes at most 10 s, and ends the worker. The desktop waits for another client.
   */
  close(): Promise<void> {
    return (this.#closing ??= this.#closeSession());
  }

  async #closeSession(): Promise<void> {
    if (this.#endError !== undefined) return;
    await this.#callWorker("closeSession");
    this.#finalStatistics = await this.getStatistics();
    this.#endWorker(new VuoraError("closed", "the session is closed"));
  }

  #endWorker(error: VuoraError): void {
    this.#worker.terminate();
    this.#endError = error;
    for (const call of this.#pendingCalls.values()) call.reject(error);
    this.#pendingCalls.clear();
  }

  #callWorker<Name extends MethodName>(
    method: Name,
    ...parameters: Parameters<WorkerMethods[Name]>
  ): Promise<ReturnType<WorkerMethods[Name]>> {
    return new Promise((resolve, reject) => {
      if (this.#endError !== undefined) throw this.#endError;
      const id = this.#nextCallId++;
      this.#worker.postMessage({ id, method, parameters });
      this.#pendingCalls.set(id, { resolve, reject });
    });
  }

  #handleMessage(message: WorkerMessage): void {
    if (message.type === "event") {
      const delayMs = Math.max(getSharedTime() - message.sendTimeMs, 0);
      if (message.handler === "handleFrame") (message.parameters[0] as FrameOutcome).ageMs += delayMs;
      if (message.handler === "handleAudio" || message.handler === "handleUserAudio") {
        (message.parameters[2] as number) += delayMs;
      }
      const handler = this.#handlers[message.handler];
      if (handler !== undefined) Reflect.apply(handler, this.#handlers, message.parameters);
      return;
    }
    const call = this.#pendingCalls.get(message.id);
    this.#pendingCalls.delete(message.id);
    if (message.type === "result") {
      call?.resolve(message.value);
    } else {
      call?.reject(new VuoraError(message.code, message.message));
    }
  }
}
