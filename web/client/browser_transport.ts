import type { TransportHandlers, Transport } from "./core.js";
import type { Bytes } from "./types.js";
import { WebTransportChannel } from "./webtransport_channel.js";

/** How long closed sockets may take to send their last messages. */
const LINGER_TIMEOUT_MS = 1000;

interface Connection {
  address: string;
  socket: WebSocket;
  certificateHashes?: string;
  channel?: WebTransportChannel;
}

/**
 * Each connection has a WebSocket, whose message boundaries have no meaning. A gateway that offers WebTransport sends
 * its certificates' hashes first, as text.
 */
export class BrowserTransport implements Transport {
  readonly #connections = new Map<number, Connection>();
  readonly #closingSockets = new Set<Promise<unknown>>();

  constructor(
    private readonly scheme: string,
    private readonly usesWebTransport: boolean,
    private readonly handlers: TransportHandlers,
  ) {}

  openStream(handle: number, address: string): void {
    let socket: WebSocket;
    try {
      socket = new WebSocket(`${this.scheme}//${address}/${this.usesWebTransport ? "webtransport" : ""}`);
    } catch {
      // The address is malformed, or the browser forbids it to this page.
      setTimeout(() => this.handlers.handleStreamClosed(handle));
      return;
    }
    const connection: Connection = { address, socket };
    socket.binaryType = "arraybuffer";
    socket.onopen = () => this.handlers.handleStreamOpened(handle);
    socket.onclose = () => this.handlers.handleStreamClosed(handle);
    socket.onmessage = ({ data }: MessageEvent<ArrayBuffer | string>) =>
      typeof data === "string" ? (connection.certificateHashes = data) : this.handlers.handleStreamBytes(handle, data);
    this.#connections.set(handle, connection);
  }

  openDatagrams(handle: number): void {
    const connection = this.#connections.get(handle);
    if (connection?.certificateHashes === undefined) return;
    connection.channel = new WebTransportChannel(connection.address, connection.certificateHashes, (bytes) =>
      this.handlers.handleDatagram(handle, bytes),
    );
  }

  sendDatagram(handle: number, bytes: Bytes): boolean {
    return this.#connections.get(handle)?.channel?.sendDatagram(bytes) ?? false;
  }

  writeStream(handle: number, bytes: Bytes): void {
    const socket = this.#connections.get(handle)?.socket;
    if (socket?.readyState === WebSocket.OPEN) socket.send(bytes);
  }

  getUnsentSize(handle: number): number {
    return this.#connections.get(handle)?.socket.bufferedAmount ?? 0;
  }

  closeStream(handle: number): void {
    const { socket, channel } = this.#connections.get(handle) ?? {};
    this.#connections.delete(handle);
    channel?.close();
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
