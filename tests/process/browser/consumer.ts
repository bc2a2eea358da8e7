// An application of the npm package, which test_package.py compiles against the installed types.

import { type Bytes, ClientSession, type SessionEvent, type SessionOptions, VuoraError } from "@vuora/client";

export const events: SessionEvent[] = [];
export const frameIndexes: number[] = [];
export const audio: number[][] = [];
export let session: ClientSession;

export async function openSession(options: SessionOptions): Promise<void> {
  session = await ClientSession.open({
    ...options,
    handleEvent: (event) => events.push(event),
    handleFrame: (outcome) => frameIndexes.push(outcome.index),
    handleAudio: (_index, data) => audio.push([...data]),
    handleChannel: (channel) => void echoChannel(channel),
  });
}

let unwrittenBytes: Bytes = new Uint8Array();
let echo: Promise<unknown> = Promise.resolve();

/** Writes back what arrives. */
function echoChannel(channel: number): Promise<unknown> {
  return (echo = echo.then(async () => {
    do {
      if (unwrittenBytes.length === 0) unwrittenBytes = await session.readChannel(channel);
      if (unwrittenBytes.length === 0) return;
      unwrittenBytes = unwrittenBytes.subarray(await session.writeChannel(channel, unwrittenBytes));
    } while (unwrittenBytes.length === 0);
  }));
}

export function describeFailure(call: Promise<unknown>): Promise<string> {
  return call.then(
    () => "no failure",
    (error: unknown) => (error instanceof VuoraError ? `${error.code}: ${error.message}` : String(error)),
  );
}
