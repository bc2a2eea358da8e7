import type { Bytes } from "./types.js";

/** Holds 300 ms of 100 Mbps while the worker is busy. */
const MAX_UNREAD_DATAGRAM_COUNT = 4096;
const MAX_UNSENT_DATAGRAM_COUNT = 64;
/** An older datagram would arrive too late to be useful. */
const MAX_UNSENT_AGE_MS = 100;
/** Chromium delays a page's handshakes more for each that has recently failed. */
const MIN_REOPEN_DELAY_MS = 1000;
const MAX_REOPEN_DELAY_MS = 60_000;

/** The members of the specification's later drafts, which replace others. */
interface DatagramStream extends WebTransportDatagramDuplexStream {
  createWritable?(): WritableStream;
}

/** The datagrams of one connection. It opens a new WebTransport session whenever one fails. */
export class WebTransportChannel {
  #transport: WebTransport | undefined;
  #writer: WritableStreamDefaultWriter | undefined;
  #waitingDatagram: Bytes | undefined;
  #hasFailed = false;
  #isClosed = false;

  /** `certificateHashes` is the gateway's greeting: SHA-256 values in hexadecimal, separated by spaces. */
  constructor(address: string, certificateHashes: string, handleDatagram: (bytes: Bytes) => void) {
    const serverCertificateHashes = certificateHashes.split(" ").map((text) => ({
      algorithm: "sha-256",
      value: Uint8Array.from(text.match(/../g) ?? [], (digits) => parseInt(digits, 16)),
    }));
    void this.#runSessions(`https://${address}/`, { serverCertificateHashes }, handleDatagram);
  }

  /** Returns false from a session's failure until the next is open. During the first handshake, the newest waits. */
  sendDatagram(view: Bytes): boolean {
    if (this.#writer === undefined) {
      this.#waitingDatagram = this.#hasFailed ? undefined : view.slice();
      return !this.#hasFailed;
    }
    if ((this.#writer.desiredSize ?? 0) > -MAX_UNSENT_DATAGRAM_COUNT) this.#writer.write(view.slice()).catch(() => {});
    return true;
  }

  close(): void {
    this.#isClosed = true;
    // Chromium counts the end of a pending handshake as a failure.
    const transport = this.#transport;
    transport?.ready.then(() => transport.close()).catch(() => {});
  }

  async #runSessions(url: string, options: WebTransportOptions, handleDatagram: (bytes: Bytes) => void): Promise<void> {
    for (let delayMs = MIN_REOPEN_DELAY_MS; !this.#isClosed; delayMs = Math.min(2 * delayMs, MAX_REOPEN_DELAY_MS)) {
      const reader = await this.#openSession(url, options).catch(() => undefined);
      while (reader !== undefined) {
        const result = await reader.read().catch(() => undefined);
        if (result === undefined || result.done || this.#isClosed) break;
        delayMs = MIN_REOPEN_DELAY_MS;
        handleDatagram(result.value);
      }
      this.#hasFailed = true;
      this.#writer = this.#waitingDatagram = undefined;
      await new Promise((resolve) => setTimeout(resolve, delayMs));
    }
  }

  async #openSession(url: string, options: WebTransportOptions): Promise<ReadableStreamDefaultReader<Bytes>> {
    const transport = (this.#transport = new WebTransport(url, options));
    transport.closed.catch(() => {});
    const datagrams: DatagramStream = Object.assign(transport.datagrams, {
      incomingHighWaterMark: MAX_UNREAD_DATAGRAM_COUNT,
      incomingMaxBufferedDatagrams: MAX_UNREAD_DATAGRAM_COUNT,
      outgoingHighWaterMark: MAX_UNSENT_DATAGRAM_COUNT,
      outgoingMaxBufferedDatagrams: MAX_UNSENT_DATAGRAM_COUNT,
      outgoingMaxAge: MAX_UNSENT_AGE_MS,
    });
    await transport.ready;
    this.#writer = (datagrams.createWritable?.() ?? datagrams.writable).getWriter();
    if (this.#waitingDatagram !== undefined) this.sendDatagram(this.#waitingDatagram);
    return datagrams.readable.getReader();
  }
}
