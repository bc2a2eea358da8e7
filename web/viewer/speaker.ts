import type { Bytes } from "../client/index.js";

export const SAMPLE_RATE = 48_000;
/** Playback starts this far ahead, which absorbs the jitter of arrivals. */
const START_DELAY_S = 0.06;
/** Packets beyond this backlog are dropped, so that a burst leaves no lasting delay. */
const MAX_DELAY_S = 0.15;

/** Plays one stream of Opus packets. A browser permits sound only after the user's first key or click. */
export class Speaker {
  isEnabled = true;
  #context: AudioContext | undefined;
  #decoder: AudioDecoder | undefined;
  #endTime = 0;

  constructor() {
    for (const type of ["keydown", "pointerup"]) addEventListener(type, () => void this.#context?.resume());
  }

  handlePacket(data: Bytes): void {
    if (!this.isEnabled || data.length === 0 || typeof AudioDecoder === "undefined") return;
    const context = (this.#context ??= new AudioContext({ sampleRate: SAMPLE_RATE }));
    if (context.state !== "running") return;
    if (this.#decoder?.state !== "configured") {
      // An invalid packet closes the decoder, and the next one gets another.
      this.#decoder = new AudioDecoder({ output: (audio) => this.#playAudio(context, audio), error: () => {} });
      this.#decoder.configure({ codec: "opus", sampleRate: SAMPLE_RATE, numberOfChannels: 2 });
    }
    this.#decoder.decode(new EncodedAudioChunk({ type: "key", timestamp: 0, data }));
  }

  #playAudio(context: AudioContext, audio: AudioData): void {
    if (this.#endTime < context.currentTime) this.#endTime = context.currentTime + START_DELAY_S;
    if (this.#endTime - context.currentTime <= MAX_DELAY_S && audio.numberOfFrames > 0) {
      const buffer = context.createBuffer(audio.numberOfChannels, audio.numberOfFrames, audio.sampleRate);
      for (let planeIndex = 0; planeIndex < audio.numberOfChannels; ++planeIndex) {
        audio.copyTo(buffer.getChannelData(planeIndex), { planeIndex, format: "f32-planar" });
      }
      const source = new AudioBufferSourceNode(context, { buffer });
      source.connect(context.destination);
      source.start(this.#endTime);
      this.#endTime += buffer.duration;
    }
    audio.close();
  }
}
