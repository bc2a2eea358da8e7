import { getElement } from "./elements.js";
import { startMicrophone } from "./microphone.js";
import type { Speaker } from "./speaker.js";
import { showNotice } from "./status_display.js";

/** Chromium's Keyboard Lock API, which passes the system's shortcuts to a full-screen page. */
type LockingNavigator = Navigator & { keyboard?: { lock(): Promise<void> } };

async function toggleFullscreen(): Promise<void> {
  if (document.fullscreenElement !== null) return document.exitFullscreen();
  await document.documentElement.requestFullscreen();
  await (navigator as LockingNavigator).keyboard?.lock().catch(() => {});
}

/** Returns the function that turns the microphone off. */
function connectMicrophoneButton(sendPacket: (packet: Uint8Array) => void): () => void {
  const button = getElement<HTMLButtonElement>("microphone");
  let stopMicrophone: (() => void) | undefined;
  const turnOff = (): void => {
    stopMicrophone?.();
    stopMicrophone = undefined;
    button.ariaPressed = "false";
  };
  button.onclick = async () => {
    if (stopMicrophone !== undefined) return turnOff();
    button.disabled = true;
    try {
      stopMicrophone = await startMicrophone(sendPacket, turnOff);
      button.ariaPressed = "true";
    } catch (error) {
      const isRefused = error instanceof Error && error.name === "NotAllowedError";
      showNotice(
        isRefused ? "The browser does not allow this page to use the microphone." : "No microphone could be opened.",
      );
    }
    button.disabled = false;
  };
  return turnOff;
}

/** Returns the function that turns the microphone off. */
export function connectToolbar(speaker: Speaker, sendAudioPacket: (packet: Uint8Array) => void): () => void {
  const panel = getElement("toolbar-panel");
  getElement("toolbar-toggle").onclick = () => {
    panel.hidden = !panel.hidden;
    getElement("toolbar-toggle").ariaExpanded = String(!panel.hidden);
  };
  // The keyboard stays with the desktop.
  getElement("toolbar").onmousedown = (event) => event.preventDefault();
  getElement("sound").onclick = () => {
    speaker.isEnabled = !speaker.isEnabled;
    getElement("sound").ariaPressed = String(speaker.isEnabled);
  };
  getElement("fullscreen").onclick = () =>
    toggleFullscreen().catch(() => showNotice("The browser does not allow full screen."));
  return connectMicrophoneButton(sendAudioPacket);
}
