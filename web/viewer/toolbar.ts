import { getElement } from "./elements.js";
import type { Speaker } from "./speaker.js";
import { showNotice } from "./status_display.js";

/** Chromium's Keyboard Lock API, which passes the system's shortcuts to a full-screen page. */
type LockingNavigator = Navigator & { keyboard?: { lock(): Promise<void> } };

async function toggleFullscreen(): Promise<void> {
  if (document.fullscreenElement !== null) return document.exitFullscreen();
  await document.documentElement.requestFullscreen();
  await (navigator as LockingNavigator).keyboard?.lock().catch(() => {});
}

/** Resolves to the function that stops the device. `handleEnd` runs if it fails later. */
type DeviceStarter = (handleEnd: () => void) => Promise<() => void>;

/** Returns the function that turns the device off. */
function connectDeviceButton(name: string, startDevice: DeviceStarter): () => void {
  const button = getElement<HTMLButtonElement>(name);
  let stopDevice: (() => void) | undefined;
  const turnOff = (): void => {
    stopDevice?.();
    stopDevice = undefined;
    button.ariaPressed = "false";
  };
  button.onclick = async () => {
    if (stopDevice !== undefined) return turnOff();
    button.disabled = true;
    try {
      stopDevice = await startDevice(turnOff);
      button.ariaPressed = "true";
    } catch (error) {
      const isRefused = error instanceof Error && error.name === "NotAllowedError";
      showNotice(
        isRefused ? `The browser does not allow this page to use the ${name}.` : `No ${name} could be opened.`,
      );
    }
    button.disabled = false;
  };
  return turnOff;
}

/** Returns the function that turns the devices off. */
export function connectToolbar(
  speakers: readonly Speaker[],
  devices: Record<"microphone" | "camera", DeviceStarter>,
): () => void {
  const panel = getElement("toolbar-panel");
  getElement("toolbar-toggle").onclick = () => {
    panel.hidden = !panel.hidden;
    getElement("toolbar-toggle").ariaExpanded = String(!panel.hidden);
  };
  // The keyboard stays with the desktop.
  getElement("toolbar").onmousedown = (event) => event.preventDefault();
  getElement("sound").onclick = () => {
    const isEnabled = getElement("sound").ariaPressed !== "true";
    for (const speaker of speakers) speaker.isEnabled = isEnabled;
    getElement("sound").ariaPressed = String(isEnabled);
  };
  getElement("fullscreen").onclick = () =>
    toggleFullscreen().catch(() => showNotice("The browser does not allow full screen."));
  const stoppers = Object.entries(devices).map(([name, startDevice]) => connectDeviceButton(name, startDevice));
  return () => stoppers.forEach((stopDevice) => stopDevice());
}
