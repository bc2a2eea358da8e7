// Runs the C++ core of one session. The core measures the link by when bytes reach this thread, so nothing else runs on
// it.

import { BrowserTransport } from "./browser_transport.js";
import loadCore, { type CoreClient, type CoreObserver, type Result } from "./core.js";
import { CoreTimer } from "./core_timer.js";
import { type Bytes, type SessionHandlers, VuoraError } from "./types.js";
import {
  getSharedTime,
  type HandlerName,
  type MethodName,
  type WorkerMessage,
  type WorkerMethods,
  type WorkerRequest,
} from "./worker_messages.js";

function sendMessage(message: WorkerMessage, transferredBytes?: Bytes): void {
  postMessage(message, { transfer: transferredBytes ? [transferredBytes.buffer] : [] });
}

function sendEvent<Name extends HandlerName>(
  handler: Name,
  parameters: Parameters<Required<SessionHandlers>[Name]>,
  transferredBytes?: Bytes,
): void {
  sendMessage({ type: "event", handler, parameters, sendTimeMs: getSharedTime() }, transferredBytes);
}

const observer: CoreObserver = {
  handleState: (state, gatewayId, epoch, cause) => sendEvent("handleEvent", [{ state, gatewayId, epoch, cause }]),
  handleFrame(index, lossReason, view, isKeyframe, ageMs, monitorId) {
    const data = view.slice();
    sendEvent("handleFrame", [{ index, lossReason, data, isKeyframe, ageMs, monitorId }], data);
  },
  handleCursor: (view) => sendEvent("handleCursor", [view.slice()]),
  handleCursorShape: (view) => sendEvent("handleCursorShape", [view.slice()]),
  handleAudio: (index, view, ageMs) => sendEvent("handleAudio", [index, view.slice(), ageMs]),
  handleUserAudio: (index, view, ageMs) => sendEvent("handleUserAudio", [index, view.slice(), ageMs]),
  handleInputOwnership: (hasInput) => sendEvent("handleInputOwnership", [hasInput]),
  handleChannel: (channel) => sendEvent("handleChannel", [channel]),
  handleInputUnconfirmed: (firstIndex, eventCount) => sendEvent("handleInputUnconfirmed", [firstIndex, eventCount]),
  handleTokenExpiring: () => sendEvent("handleTokenExpiring", []),
};

let client: CoreClient;
let transport: BrowserTransport;
let handleClose: (() => void) | undefined;
const timer = new CoreTimer(() => finishEvent(client.handleTimeout()));

/** Follows every call of the core, and passes its result on. */
function finishEvent<Value>(result: Value): Value {
  timer.requestTimeout(client.finishEvent());
  if (handleClose !== undefined && client.isClosed()) handleClose();
  return result;
}

function unwrapResult<Value>(result: Result<Value>): Value {
  if (result.code !== undefined) throw new VuoraError(result.code, result.message);
  return result.value;
}

const finishCall = <Value>(result: Result<Value>): Value => unwrapResult(finishEvent(result));

type MaybeAsync<Method extends (...parameters: never[]) => unknown> = (
  ...parameters: Parameters<Method>
) => ReturnType<Method> | Promise<ReturnType<Method>>;

const methods: { [Name in MethodName]: MaybeAsync<WorkerMethods[Name]> } = {
  async openSession(token, scheme, addresses, secret, usesWebTransport) {
    transport = new BrowserTransport(scheme, usesWebTransport && "WebTransport" in globalThis, {
      handleStreamOpened: (handle) => finishEvent(client.handleStreamOpened(handle)),
      handleStreamBytes: (handle, bytes) => finishEvent(client.handleStreamBytes(handle, bytes)),
      handleStreamClosed: (handle) => finishEvent(client.handleStreamClosed(handle)),
      handleDatagram: (handle, bytes) => finishEvent(client.handleDatagram(handle, bytes)),
    });
    client = new (await loadCore()).CoreClient(transport, observer);
    finishEvent(unwrapResult(client.openSession(token, addresses, secret)));
  },
  sendInput: (data) => finishCall(client.sendInput(data)),
  sendViewerMessage: (message) => finishCall(client.sendViewerMessage(message)),
  sendAudio: (data, captureTimeMs) => finishCall(client.sendAudio(data, getSharedTime() - captureTimeMs)),
  getCameraTarget: () => finishCall(client.getCameraTarget()),
  submitCameraFrame: (data, isKeyframe, captureTimeMs) =>
    finishCall(client.submitCameraFrame(data, isKeyframe, getSharedTime() - captureTimeMs)),
  getPermissions: () => finishCall(client.getPermissions()),
  requestInput: (isRequested) => finishCall(client.requestInput(isRequested)),
  requestKeyframe: (monitorId) =>
    finishCall(monitorId === undefined ? client.requestKeyframe() : client.requestMonitorKeyframe(monitorId)),
  setMaxFrameRate: (framesPerSecond) => finishCall(client.setMaxFrameRate(framesPerSecond)),
  setLateFrameDisplay: (isEnabled) => finishCall(client.setLateFrameDisplay(isEnabled)),
  writeChannel: (channel, data) => finishCall(client.writeChannel(channel, data)),
  readChannel: (channel, maxSize) => finishCall(client.readChannel(channel, maxSize)),
  getChannelBacklog: (channel) => finishCall(client.getChannelBacklog(channel)),
  renewToken: (token) => finishCall(client.renewToken(token)),
  getStatistics: () => finishCall(client.getStatistics()),
  async closeSession() {
    await new Promise<void>((resolve) => {
      handleClose = resolve;
      finishCall(client.closeSession());
    });
    await transport.waitForClosingStreams();
  },
};

onmessage = async ({ data: { id, method, parameters } }: MessageEvent<WorkerRequest>) => {
  try {
    const value: unknown = await Reflect.apply(methods[method], undefined, parameters);
    sendMessage({ type: "result", id, value }, value instanceof Uint8Array ? (value as Bytes) : undefined);
  } catch (error) {
    // The bindings throw a TypeError or a BindingError for an argument of the wrong type.
    const isArgumentError = error instanceof TypeError || (error instanceof Error && error.name === "BindingError");
    const code = error instanceof VuoraError ? error.code : isArgumentError ? "invalid_argument" : "system";
    sendMessage({ type: "error", id, code, message: error instanceof Error ? error.message : String(error) });
  }
};
