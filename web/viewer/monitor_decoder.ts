import type { FrameOutcome } from "../client/index.js";
import { findCodecName } from "./codec_name.js";
import { FrameRateLimit } from "./frame_rate_limit.js";

export type PictureProblem = "unknown_codec" | "unsupported_codec" | "decoder_failed" | "decoder_too_slow";

/** A frame that has waited longer in this page is decoded but not drawn. */
const MAX_WAIT_MS = 250;
/** A decoder that is this many frames behind starts again at a keyframe. */
const MAX_DECODER_BACKLOG = 60;
const KEYFRAME_REQUEST_INTERVAL_MS = 1000;

interface PendingFrame {
  isShown: boolean;
  arrivalTime: number;
  captureTime: number;
}

/** Decodes one monitor's frames. The browser decodes on threads of its own. */
export class MonitorDecoder {
  problem: PictureProblem | null = null;
  readonly frameRateLimit = new FrameRateLimit();
  /** By frame index, which is also the timestamp. */
  readonly #pendingFrames = new Map<number, PendingFrame>();
  #decoder: VideoDecoder | null = null;
  #codec: string | null = null;
  #keyframeRequestTime = -Infinity;
  #keyframeTimer: number | undefined;

  /** `showFrame` owns the frame. */
  constructor(
    private readonly showFrame: (frame: VideoFrame, captureTime: number) => void,
    private readonly requestKeyframe: () => void,
    private readonly handleProblemChange: () => void,
  ) {}

  close(): void {
    clearTimeout(this.#keyframeTimer);
    this.#closeDecoder();
  }

  handleFrame({ index, data, isKeyframe, lossReason, ageMs }: FrameOutcome): void {
    if (data.length === 0) return;
    const now = performance.now();
    if ((this.#decoder?.decodeQueueSize ?? 0) > MAX_DECODER_BACKLOG) this.#failDecoder("decoder_too_slow");
    // A decoder has no output for some frames, such as the leading pictures of an open GOP.
    for (const pendingIndex of this.#pendingFrames.keys()) {
      if (this.#pendingFrames.size <= 2 * MAX_DECODER_BACKLOG) break;
      this.#pendingFrames.delete(pendingIndex);
    }
    if (isKeyframe) this.#configureDecoder(data);
    if (this.#decoder?.state !== "configured") return;
    this.#pendingFrames.set(index, { isShown: lossReason === null, arrivalTime: now, captureTime: now - ageMs });
    try {
      this.#decoder.decode(new EncodedVideoChunk({ type: isKeyframe ? "key" : "delta", timestamp: index, data }));
    } catch {
      this.#failDecoder("decoder_failed");
    }
  }

  #configureDecoder(keyframe: Uint8Array): void {
    const codec = findCodecName(keyframe) ?? this.#codec;
    if (codec === null) return this.#failDecoder("unknown_codec");
    clearTimeout(this.#keyframeTimer);
    if (codec === this.#codec && this.#decoder?.state === "configured") return;
    this.#closeDecoder();
    this.#codec = codec;
    this.#decoder = new VideoDecoder({
      output: (frame) => this.#handleDecodedFrame(frame),
      // A browser also closes the idle decoder of a hidden tab.
      error: (error) => this.#failDecoder(error.name === "NotSupportedError" ? "unsupported_codec" : "decoder_failed"),
    });
    this.#decoder.configure({ codec, optimizeForLatency: true });
  }

  #closeDecoder(): void {
    if (this.#decoder?.state === "configured") this.#decoder.close();
    this.#decoder = null;
    this.#pendingFrames.clear();
  }

  #failDecoder(problem: PictureProblem): void {
    this.#closeDecoder();
    this.problem = problem;
    this.handleProblemChange();
    if (problem === "decoder_failed" || problem === "decoder_too_slow") this.#scheduleKeyframeRequest();
  }

  #scheduleKeyframeRequest(): void {
    clearTimeout(this.#keyframeTimer);
    this.#keyframeTimer = setTimeout(
      () => {
        this.#keyframeRequestTime = performance.now();
        this.requestKeyframe();
      },
      this.#keyframeRequestTime + KEYFRAME_REQUEST_INTERVAL_MS - performance.now(),
    );
  }

  #handleDecodedFrame(frame: VideoFrame): void {
    this.frameRateLimit.recordDecodedFrame(this.#decoder?.decodeQueueSize ?? 0);
    const pending = this.#pendingFrames.get(frame.timestamp);
    this.#pendingFrames.delete(frame.timestamp);
    // The last frame in the decoder's queue is drawn however long it has waited, because a static screen sends no
    // other.
    const isSuperseded = (this.#decoder?.decodeQueueSize ?? 0) > 0;
    const isLate = pending && performance.now() - pending.arrivalTime > MAX_WAIT_MS && isSuperseded;
    if (!pending?.isShown || isLate) return frame.close();
    this.showFrame(frame, pending.captureTime);
    if (this.problem === null) return;
    this.problem = null;
    this.handleProblemChange();
  }
}
