import { type Bytes, type ClientSession, VuoraError } from "../client/index.js";

const LENGTH_SIZE = 4;
export const MAX_CHANNEL_MESSAGE_SIZE = 1_048_576;

const isReset = (error: unknown): boolean => error instanceof VuoraError && error.code === "channel_reset";

/**
 * Messages on a reliable channel, each after its size. Only the newest message matters, so an unsent one is replaced.
 */
export class ReliableMessageChannel {
  #input: Bytes = new Uint8Array();
  #skippedSize = 0;
  #output: Bytes = new Uint8Array();
  #unsentMessage: Bytes | null = null;
  #work: Promise<void> = Promise.resolve();
  #deliveryWaiters: (() => void)[] = [];

  constructor(
    private readonly session: ClientSession,
    readonly channel: number,
    private readonly handleMessage: (message: Bytes) => void,
  ) {}

  /** Resolves when the other end has acknowledged the message or a newer one. */
  sendMessage(message: Uint8Array): Promise<void> {
    this.#unsentMessage = new Uint8Array(LENGTH_SIZE + message.length);
    new DataView(this.#unsentMessage.buffer).setUint32(0, message.length);
    this.#unsentMessage.set(message, LENGTH_SIZE);
    this.handleChange();
    return new Promise((resolve) => this.#deliveryWaiters.push(resolve));
  }

  /** Call it from the session's `handleChannel`. */
  handleChange(): void {
    this.#work = this.#work
      .then(() => this.#readMessages())
      .then(() => this.#writeMessages())
      .catch((error: unknown) => {
        if (!(error instanceof VuoraError)) reportError(error);
        if (isReset(error)) this.handleChange();
      });
  }

  async #readMessages(): Promise<void> {
    for (;;) {
      const bytes = await this.session.readChannel(this.channel).catch((error: unknown) => {
        this.#input = new Uint8Array();
        this.#skippedSize = 0;
        throw error;
      });
      if (bytes.length === 0) return;
      this.#appendInput(bytes);
    }
  }

  #appendInput(bytes: Bytes): void {
    let input = new Uint8Array(this.#input.length + bytes.length);
    input.set(this.#input);
    input.set(bytes, this.#input.length);
    for (;;) {
      const skippedSize = Math.min(this.#skippedSize, input.length);
      this.#skippedSize -= skippedSize;
      this.#input = input = input.subarray(skippedSize);
      if (input.length < LENGTH_SIZE) return;
      const size = new DataView(input.buffer, input.byteOffset).getUint32(0);
      if (size <= MAX_CHANNEL_MESSAGE_SIZE) {
        if (input.length < LENGTH_SIZE + size) return;
        this.handleMessage(input.subarray(LENGTH_SIZE, LENGTH_SIZE + size));
      }
      this.#skippedSize = LENGTH_SIZE + size;
    }
  }

  async #writeMessages(): Promise<void> {
    while (this.#output.length > 0 || this.#unsentMessage !== null) {
      if (this.#output.length === 0) [this.#output, this.#unsentMessage] = [this.#unsentMessage as Bytes, null];
      const writtenSize = await this.session.writeChannel(this.channel, this.#output).catch((error: unknown) => {
        // The new stream starts with the whole message.
        this.#unsentMessage ??= new Uint8Array(this.#output.buffer);
        this.#output = new Uint8Array();
        throw error;
      });
      this.#output = this.#output.subarray(writtenSize);
      if (this.#output.length > 0) return;
    }
    if (this.#deliveryWaiters.length === 0) return;
    if ((await this.session.getChannelBacklog(this.channel)) > 0 || this.#unsentMessage !== null) return;
    for (const resolve of this.#deliveryWaiters.splice(0)) resolve();
  }
}
