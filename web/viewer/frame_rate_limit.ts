const MIN_FRAME_RATE = 5;
/** A limit above this is no limit. */
const MAX_FRAME_RATE = 240;
/** The part of a saturated decoder's rate that it is offered, so that its queue drains. */
const DECODER_UTILIZATION = 0.8;
const RECOVERY_FACTOR = 1.1;
/** An interval with fewer frames cannot show that the decoder is saturated. */
const MIN_FRAME_COUNT = 3;

/** Finds the frame rate that the decoder sustains. WebCodecs shows no decoding time, only the length of its queue. */
export class FrameRateLimit {
  #limit = Infinity;
  #startTime = 0;
  #frameCount = 0;
  #hasQueueEmptied = false;

  recordDecodedFrame(queueSize: number): void {
    ++this.#frameCount;
    this.#hasQueueEmptied ||= queueSize === 0;
  }

  /** Call it about once a second. Returns the frames per second, or 0 for no limit. */
  updateLimit(nowMs: number): number {
    const decodedRate = (this.#frameCount * 1000) / (nowMs - this.#startTime);
    const isSaturated = this.#frameCount >= MIN_FRAME_COUNT && !this.#hasQueueEmptied;
    this.#limit = Math.max(
      isSaturated ? decodedRate * DECODER_UTILIZATION : this.#limit * RECOVERY_FACTOR,
      MIN_FRAME_RATE,
    );
    [this.#startTime, this.#frameCount, this.#hasQueueEmptied] = [nowMs, 0, false];
    return this.#limit > MAX_FRAME_RATE ? 0 : Math.floor(this.#limit);
  }
}
