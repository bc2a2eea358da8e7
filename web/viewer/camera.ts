import type { CameraTarget, ClientSession } from "../client/index.js";

const FRAME_RATE = 30;
const MAX_BITS_PER_SECOND = 2_500_000;
/** Constrained Baseline, level 3.1, which every encoder has. */
const CAMERA_CODEC = "avc1.42e01f";
/** A browser may start again with a keyframe at each new rate, so smaller changes are ignored. */
const MIN_RATE_CHANGE = 0.2;

/** Encodes a video element's pictures as H.264, and follows the session's camera target. */
class CameraEncoder {
  readonly #encoder: VideoEncoder;
  #config: VideoEncoderConfig | undefined;
  #isBusy = false;

  constructor(
    private readonly session: ClientSession,
    private readonly handleError: () => void,
  ) {
    this.#encoder = new VideoEncoder({
      output(chunk) {
        const data = new Uint8Array(chunk.byteLength);
        chunk.copyTo(data);
        session.submitCameraFrame(data, chunk.type === "key", chunk.timestamp / 1000).catch(handleError);
      },
      error: handleError,
    });
  }

  /** Skips the picture while the previous one is in progress. */
  async encodePicture(video: HTMLVideoElement): Promise<void> {
    if (this.#isBusy || this.#encoder.encodeQueueSize > 0) return;
    this.#isBusy = true;
    try {
      const target = await this.session.getCameraTarget();
      if (target.bitsPerSecond === 0 || this.#encoder.state === "closed") return;
      this.#configureEncoder(video, target);
      const frame = new VideoFrame(video, { timestamp: Math.floor(performance.now()) * 1000 });
      this.#encoder.encode(frame, { keyFrame: target.keyframeBudget > 0 });
      frame.close();
    } catch {
      this.handleError();
    } finally {
      this.#isBusy = false;
    }
  }

  close(): void {
    if (this.#encoder.state !== "closed") this.#encoder.close();
  }

  #configureEncoder(video: HTMLVideoElement, target: CameraTarget): void {
    const bitrate = Math.min(target.bitsPerSecond, MAX_BITS_PER_SECOND);
    if (Math.abs(bitrate / (this.#config?.bitrate ?? Infinity) - 1) < MIN_RATE_CHANGE) return;
    this.#config = {
      codec: CAMERA_CODEC,
      avc: { format: "annexb" },
      width: video.videoWidth & ~1,
      height: video.videoHeight & ~1,
      bitrate,
      framerate: FRAME_RATE,
      latencyMode: "realtime",
    };
    this.#encoder.configure(this.#config);
  }
}

/**
 * Sends the camera to the desktop. Returns the function that stops it. `handleEnd` runs if the device or the encoder
 * fails. Rejects if the user or the browser refuses.
 */
export async function startCamera(session: ClientSession, handleEnd: () => void): Promise<() => void> {
  const encoder = new CameraEncoder(session, handleEnd);
  let tracks: MediaStreamTrack[] = [];
  let timer: number | undefined;
  const stopCamera = (): void => {
    clearInterval(timer);
    for (const track of tracks) track.stop();
    encoder.close();
  };
  try {
    const stream = await navigator.mediaDevices.getUserMedia({
      video: { width: 640, height: 480, frameRate: FRAME_RATE },
    });
    tracks = stream.getTracks();
    for (const track of tracks) track.onended = handleEnd;
    const video = Object.assign(document.createElement("video"), { srcObject: stream, muted: true });
    await video.play();
    // A video element's own frame callback stops in a hidden tab.
    timer = setInterval(
      () => void encoder.encodePicture(video),
      1000 / (tracks[0]?.getSettings().frameRate ?? FRAME_RATE),
    );
    return stopCamera;
  } catch (error) {
    stopCamera();
    throw error;
  }
}
