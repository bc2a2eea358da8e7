// The client and the observer of feature_end.cc, on the npm package. Times are in ms on the wall clock.
import { ClientSession } from "./client/index.js";

const TICKS_PER_SECOND = 50;
const BLOCK_SIZE = 2000;
const MAX_BACKLOG = 60_000;
const CHANNELS = [0, 15];
const STATES = ["connecting", "active", "refused", "closed"];
const EXPECTED_ERRORS = ["queue_full", "closed", "not_permitted"];

const getTimeMs = () => performance.timeOrigin + performance.now();

export class FeaturePage {
  isIdle = false;
  #rows = [];
  #sequences = {};
  #partialBlocks = { 0: [], 15: [] };
  #gatewayId = 0;
  #epoch = 0;
  #hasStarted = false;
  #isClosing = false;
  #session;
  #settings;
  #workload;

  async openSession(settings) {
    const printAudio = (label) => (index, bytes, ageMs) =>
      this.#printRow("received", "audio", { bytes, label, index, value: Math.round(ageMs * 1e6) });
    this.#settings = settings;
    this.#session = await ClientSession.open({
      ...settings,
      handleEvent: ({ state, gatewayId, epoch, cause }) => {
        if (state === "active") [this.#gatewayId, this.#epoch] = [gatewayId, epoch];
        this.#printRow("event", "state", { label: cause, value: STATES.indexOf(state) });
      },
      handleFrame: ({ data: bytes, lossReason, ageMs, ...fields }) => {
        this.#hasStarted = true;
        const value = Math.round(ageMs * 1e6);
        this.#printRow("received", "video", { bytes, label: lossReason ?? "shown", value, ...fields });
      },
      handleCursor: (bytes) => this.#printRow("received", "cursor", { bytes }),
      handleCursorShape: (bytes) => this.#printRow("received", "cursor_shape", { bytes }),
      handleAudio: printAudio("other_end"),
      handleUserAudio: printAudio("user"),
      handleInputOwnership: (hasInput) => this.#printRow("event", "ownership", { value: Number(hasInput) }),
      handleInputUnconfirmed: (firstIndex, eventCount) => {
        for (let index = firstIndex; index < firstIndex + eventCount; index++) {
          this.#printRow("event", "unconfirmed", { index });
        }
      },
    });
    this.#workload = this.#runWorkload();
  }

  /** Returns the rows. */
  async closeSession() {
    this.#isClosing = true;
    await this.#workload;
    await this.#session.close();
    return this.#rows.join("");
  }

  #printRow(action, stream, fields) {
    const { bytes = new Uint8Array(), label = "", index = 0, value = 0, isKeyframe = false, monitorId = 0 } = fields;
    const timeMs = fields.timeMs ?? getTimeMs();
    const header = bytes.length >= 8 ? new Uint32Array(bytes.slice(0, 8).buffer) : [0, 0];
    let checksum = 2166136261;
    for (let offset = 0; offset < bytes.length; offset++) checksum = Math.imul(checksum ^ bytes[offset], 16777619);
    const columns = [timeMs, action, stream, label, index, value, Number(isKeyframe), monitorId ?? -1, ...header];
    this.#rows.push(`${[...columns, bytes.length, checksum >>> 0, this.#gatewayId, this.#epoch]}\n`);
  }

  async #sendMessage(stream, size, send, isKeyframe = false) {
    const bytes = crypto.getRandomValues(new Uint8Array(size));
    const timeMs = getTimeMs();
    new Uint32Array(bytes.buffer, 0, 2).set([this.#settings.instance, (this.#sequences[stream] ??= 0)]);
    const index = (await send(bytes)) ?? 0;
    this.#printRow("sent", stream, { bytes, index, isKeyframe, timeMs, value: stream === "camera" ? index - 1 : 0 });
    this.#sequences[stream]++;
  }

  async #sendCameraFrame() {
    const { bitsPerSecond, keyframeBudget } = await this.#session.getCameraTarget();
    if (bitsPerSecond === 0) return;
    const size = Math.max(32, Math.min(3000, keyframeBudget || Math.floor((bitsPerSecond * 3) / 8 / TICKS_PER_SECOND)));
    const isKeyframe = keyframeBudget > 0;
    await this.#sendMessage("camera", size, (bytes) => this.#session.submitCameraFrame(bytes, isKeyframe), isKeyframe);
  }

  async #writeChannel(channel) {
    if ((await this.#session.getChannelBacklog(channel)) > MAX_BACKLOG) return;
    await this.#sendMessage(`channel${channel}`, BLOCK_SIZE, async (bytes) => {
      const size = await this.#session.writeChannel(channel, bytes);
      if (size !== BLOCK_SIZE) throw new Error(`writeChannel accepted ${size} of ${BLOCK_SIZE} bytes`);
    });
  }

  async #readChannel(channel) {
    const buffer = this.#partialBlocks[channel];
    for (const byte of await this.#session.readChannel(channel)) buffer.push(byte);
    while (buffer.length >= BLOCK_SIZE) {
      this.#printRow("received", `channel${channel}`, { bytes: Uint8Array.from(buffer.splice(0, BLOCK_SIZE)) });
    }
  }

  #startCalls(tick) {
    const session = this.#session;
    const calls = tick % 5 === 0 ? CHANNELS.map((channel) => this.#readChannel(channel)) : [];
    if (this.isIdle) return calls;
    calls.push(this.#sendMessage("audio", 120, (bytes) => session.sendAudio(bytes)));
    if (tick % 2 === 0) calls.push(this.#sendMessage("input", 16, (bytes) => session.sendInput(bytes)));
    if (tick % 3 === 0) calls.push(this.#sendCameraFrame());
    if (tick % 10 === 0) calls.push(this.#writeChannel(CHANNELS[(tick / 10) % 2]));
    if (this.#settings.role === "observer" && tick % (4 * TICKS_PER_SECOND) === 0) {
      calls.push(session.requestInput((tick / (4 * TICKS_PER_SECOND)) % 2 === 1));
    }
    return calls;
  }

  async #runWorkload() {
    for (let tick = 0; !this.#isClosing; tick++) {
      const timer = new Promise((resolve) => setTimeout(resolve, 1000 / TICKS_PER_SECOND));
      for (const { reason } of await Promise.allSettled(this.#hasStarted ? this.#startCalls(tick) : [])) {
        if (reason?.code === "channel_reset") this.#printRow("event", "channel_reset", {});
        else if (reason && !EXPECTED_ERRORS.includes(reason.code)) throw reason;
      }
      await timer;
    }
  }
}
