import type { StreamHandlers, Transport } from "./core.js";
import type { Bytes } from "./types.js";

/** How long closed sockets may take to send their last messages. */
const LINGER_TIMEOUT_MS = 1000;

/** One WebSocket for each connection. Message boundaries have no meaning. */
export class WebSocketTransport implements Transport {
  readonly #sockets = new Map<number, WebSocket>();
  readonly #closingSockets = new Set<Promise<unknown>>();

  constructor(
    private readonly scheme: string,
    private readonly handlers: StreamHandlers,
  ) {}

  openStream(handle: number, address: string): void {
    let socket: WebSocket;
    try {
      socket = new WebSocket(`${this.scheme}//${address}/`);
    } catch {
      // The address is malformed, or the browser forbids it to this page.
      setTimeout(() => this.handlers.handleStreamClosed(handle));
      return;
    }
    socket.binaryType = "arraybuffer";
    socket.onopen = () => this.handlers.handleStreamOpened(handle);
    socket.onclose = () => this.handlers.handleStreamClosed(handle);
    socket.onmessage = ({ data }: MessageEvent<ArrayBuffer | string>) =>
      typeof data === "string"
        ? this.handlers.handleStreamClosed(handle)
        : this.handlers.handleStreamBytes(handle, data);
    this.#sockets.set(handle, socket);
  }

  writeStream(handle: number, bytes: Bytes): void {
    const socket = this.#sockets.get(handle);
    if (socket?.readyState === WebSocket.OPEN) socket.send(bytes);
  }

  getUnsentSize(handle: number): number {
    return this.#sockets.get(handle)?.bufferedAmount ?? 0;
  }

  closeStream(handle: number): void {
    const socket = this.#sockets.get(handle);
    this.#sockets.delete(handle);
    if (socket === undefined || socket.readyState === WebSocket.CLOSED) return;
    socket.onopen = socket.onmessage = null;
    const closing: Promise<unknown> = new Promise((resolve) => {
      socket.onclose = resolve;
      setTimeout(resolve, LINGER_TIMEOUT_MS);
    }).then(() => this.#closingSockets.delete(closing));
    this.#closingSockets.add(closing);
    socket.close();
  }

  async waitForClosingStreams(): Promise<void> {
    await Promise.all(this.#closingSockets);
  }
}
