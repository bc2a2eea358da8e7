// Passes the microphone's samples from the audio thread to the page. TypeScript has no library for this scope.

declare const AudioWorkletProcessor: new () => { port: MessagePort };
declare function registerProcessor(name: string, processor: typeof AudioWorkletProcessor): void;

registerProcessor(
  "microphone",
  class extends AudioWorkletProcessor {
    process(inputs: Float32Array[][]): boolean {
      const samples = inputs[0]?.[0];
      if (samples !== undefined) this.port.postMessage(samples);
      return true;
    }
  },
);

export {};
