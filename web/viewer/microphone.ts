import { SAMPLE_RATE } from "./speaker.js";

const BITS_PER_SECOND = 32_000;

/**
 * Passes the microphone's sound to `sendPacket` as Opus packets of 20 ms. Returns the function that stops it.
 * `handleEnd` runs if the device or the encoder fails. Rejects if the user or the browser refuses.
 */
export async function startMicrophone(
  sendPacket: (packet: Uint8Array) => void,
  handleEnd: () => void,
): Promise<() => void> {
  const encoder = new AudioEncoder({
    output(chunk) {
      const packet = new Uint8Array(chunk.byteLength);
      chunk.copyTo(packet);
      sendPacket(packet);
    },
    error: handleEnd,
  });
  encoder.configure({ codec: "opus", sampleRate: SAMPLE_RATE, numberOfChannels: 1, bitrate: BITS_PER_SECOND });
  const context = new AudioContext({ sampleRate: SAMPLE_RATE });
  let tracks: MediaStreamTrack[] = [];
  const stopMicrophone = (): void => {
    for (const track of tracks) track.stop();
    if (encoder.state !== "closed") encoder.close();
    void context.close();
  };
  try {
    await context.audioWorklet.addModule(new URL("./microphone_worklet.js", import.meta.url));
    const stream = await navigator.mediaDevices.getUserMedia({ audio: { echoCancellation: true } });
    tracks = stream.getTracks();
    for (const track of tracks) track.onended = handleEnd;
    const node = new AudioWorkletNode(context, "microphone", { channelCount: 1, channelCountMode: "explicit" });
    let sampleCount = 0;
    node.port.onmessage = ({ data }: MessageEvent<Float32Array<ArrayBuffer>>) => {
      if (encoder.state !== "configured") return;
      const timestamp = (sampleCount * 1e6) / SAMPLE_RATE;
      const layout = { sampleRate: SAMPLE_RATE, numberOfChannels: 1, numberOfFrames: data.length };
      const audio = new AudioData({ format: "f32-planar", ...layout, timestamp, data });
      sampleCount += data.length;
      encoder.encode(audio);
      audio.close();
    };
    // The node's output is silent. A node runs only while it leads to the destination.
    context.createMediaStreamSource(stream).connect(node).connect(context.destination);
    return stopMicrophone;
  } catch (error) {
    stopMicrophone();
    throw error;
  }
}
