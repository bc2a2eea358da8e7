import { ClientSession, type SessionHandlers, VuoraError } from "../client/index.js";
import { startCamera } from "./camera.js";
import { Clipboard } from "./clipboard.js";
import { Cursor } from "./cursor.js";
import { getElement } from "./elements.js";
import { InputOwnership } from "./input_ownership.js";
import { InputQueue } from "./input_queue.js";
import { Keyboard } from "./keyboard.js";
import { startMicrophone } from "./microphone.js";
import { MonitorControls } from "./monitor_controls.js";
import { Picture } from "./picture.js";
import { Pointer } from "./pointer.js";
import { SessionLink } from "./session_link.js";
import { Speaker } from "./speaker.js";
import { showNotice, showStatus, StatusDisplay } from "./status_display.js";
import { INSECURE_TEXT, NO_LINK_TEXT, OLD_BROWSER_TEXT } from "./status_text.js";
import { connectToolbar } from "./toolbar.js";

const QUALITY_INTERVAL_MS = 1000;

/** The status already says that the session has closed. */
function ignoreClosedError(error: unknown): void {
  if (!(error instanceof VuoraError && error.code === "closed")) reportError(error);
}

async function renewToken(session: ClientSession, link: SessionLink): Promise<void> {
  try {
    const token = await link.fetchToken();
    await session.renewToken(token);
    link.saveToken(token);
  } catch (error) {
    console.warn("the token was not renewed:", error); // The session asks again.
  }
}

async function runViewer(link: SessionLink, token: string): Promise<void> {
  const canvas = getElement<HTMLCanvasElement>("picture");
  const showInputNotice = (): void => showNotice("Some of your input may not have reached the desktop.");
  // No handler runs before the constants below exist, because open resolves first.
  const handlers: SessionHandlers = {
    handleEvent(event) {
      input.isSessionActive = event.state === "active";
      status.handleEvent(event);
      if (event.state === "closed") stopDevices();
    },
    handleFrame: (outcome) => picture.handleFrame(outcome),
    handleCursor: (data) => cursor.handlePosition(data),
    handleCursorShape: (data) => cursor.handleShape(data),
    handleAudio: (_index, data) => speaker.handlePacket(data),
    handleUserAudio: (_index, data) => userSpeaker.handlePacket(data),
    handleInputOwnership: (hasInput) => ownership.handleChange(hasInput),
    handleChannel(channel) {
      if (channel === clipboard.channel.channel) clipboard.channel.handleChange();
    },
    handleInputUnconfirmed: showInputNotice,
    handleTokenExpiring: () => void renewToken(session, link),
  };
  const session = await ClientSession.open({ token, gateways: link.gateways, secret: link.secret, ...handlers });
  const picture = new Picture(
    canvas,
    (monitorId) => void session.requestKeyframe(monitorId).catch(ignoreClosedError),
    () => {
      status.updateStatus();
      monitorControls.updateControls();
      cursor.drawCursor();
    },
  );
  const status: StatusDisplay = new StatusDisplay(picture);
  const input = new InputQueue(session, showInputNotice);
  const ownership = new InputOwnership(session, input);
  const clipboard = new Clipboard(session, showNotice);
  const cursor = new Cursor(picture, () => input.hasInput);
  const [speaker, userSpeaker] = [new Speaker(), new Speaker()];
  const sendInput = input.sendMessage.bind(input);
  const keyboard = new Keyboard(sendInput, () => input.holdUntil(clipboard.waitForPaste()));
  const monitorControls: MonitorControls = new MonitorControls(picture, sendInput);
  new Pointer(picture, sendInput, (event) => keyboard.synchronizeModifiers(event));
  const stopDevices = connectToolbar([speaker, userSpeaker], {
    microphone: (handleEnd) =>
      startMicrophone((packet) => void session.sendAudio(packet).catch(ignoreClosedError), handleEnd),
    camera: (handleEnd) => startCamera(session, handleEnd),
  });
  setInterval(() => {
    session.getStatistics().then(
      (statistics) => status.updateQuality(statistics),
      () => {},
    );
    session.setMaxFrameRate(picture.updateFrameRateLimit(performance.now())).catch(() => {});
  }, QUALITY_INTERVAL_MS);
  status.updateStatus();
  const permissions = await session.getPermissions();
  ownership.applyPermissions(permissions);
  monitorControls.mayResize = clipboard.isEnabled = permissions.user;
  status.expectsPicture = permissions.watch;
  for (const id of ["camera", "clipboard"]) getElement(id).hidden = !permissions.user;
  getElement("microphone").hidden = !permissions.input;
  getElement("sound").hidden = !permissions.listen;
}

const link = new SessionLink();
getElement("reconnect").onclick = () => location.reload();
// Opening another link in this tab changes only the fragment, which loads no page.
addEventListener("hashchange", () => location.reload());
if (link.token === null) {
  showStatus(NO_LINK_TEXT);
} else if (typeof VideoDecoder === "undefined") {
  showStatus(isSecureContext ? OLD_BROWSER_TEXT : INSECURE_TEXT);
} else {
  runViewer(link, link.token).catch((error: unknown) => {
    const isLinkInvalid = error instanceof VuoraError && error.code === "invalid_argument";
    const title = isLinkInvalid ? "This link is damaged" : "The viewer could not start";
    showStatus({ title, detail: `The cause: ${error instanceof Error ? error.message : String(error)}.` });
  });
}
