// What the viewer tells the user while there is no current picture.

import type { SessionEvent } from "../client/index.js";
import type { PictureProblem } from "./monitor_decoder.js";

export interface StatusText {
  title: string;
  detail: string;
}

const RETRYING = "The viewer keeps trying.";
const NEW_LINK = "Sign in again to get a new link.";
const NO_ANSWER = `Your network, a firewall or a proxy may block the connection. ${RETRYING}`;

/** By the cause of a session event. */
const CAUSE_TEXTS: Readonly<Record<string, StatusText>> = {
  // A browser does not tell a page why a WebSocket failed.
  unreachable: {
    title: "Cannot reach the gateway",
    detail: `It is down, your network blocks it, or this browser does not trust its certificate. ${RETRYING}`,
  },
  connect_timeout: { title: "The gateway does not answer", detail: NO_ANSWER },
  handshake_timeout: { title: "The gateway does not answer", detail: NO_ANSWER },
  authentication_failed: {
    title: "The gateway does not accept this link",
    detail: `Its token is not valid here. ${NEW_LINK}`,
  },
  token_expired: { title: "This link has expired", detail: NEW_LINK },
  key_retired: { title: "This link is no longer valid", detail: NEW_LINK },
  secret_mismatch: {
    title: "The desktop could not be verified",
    detail: `Its secret differs from the one in this link, so nothing is shown or sent. ${NEW_LINK}`,
  },
  version_mismatch: {
    title: "This viewer does not match the gateway",
    detail: "They have different versions. Reload the page.",
  },
  fleet_full: { title: "The service is full", detail: `No gateway has room for this session. ${RETRYING}` },
  gateway_busy: { title: "The service is busy", detail: `Many users are connecting at once. ${RETRYING}` },
  gateway_not_ready: { title: "The gateway is starting", detail: RETRYING },
  peer_silent: {
    title: "The desktop does not answer",
    detail: `The gateway is connected, but does not hear the desktop. ${RETRYING}`,
  },
  session_closed: { title: "The session has ended", detail: "The desktop closed it." },
  session_ended: { title: "The session has ended", detail: "The service ended it." },
  observers_disabled: { title: "This desktop cannot be observed", detail: "Its agent admits no observers." },
  observer_limit: { title: "This desktop has too many observers", detail: RETRYING },
  session_revoked: { title: "The session has ended", detail: "The service withdrew access to it." },
  replaced: { title: "The desktop is open elsewhere", detail: "Another window or device has taken over this session." },
  system_error: { title: "The viewer has failed", detail: "Reload the page." },
};

export const PICTURE_TEXTS: Readonly<Record<PictureProblem, StatusText>> = {
  unknown_codec: { title: "The picture cannot be shown", detail: "The desktop sends neither H.264 nor HEVC video." },
  unsupported_codec: {
    title: "The picture cannot be shown",
    detail: "This browser cannot decode the desktop's video format.",
  },
  decoder_failed: {
    title: "The picture could not be decoded",
    detail: "The viewer has asked the desktop for a new one.",
  },
  decoder_too_slow: {
    title: "This device is too slow for the picture",
    detail: "Close other programs, or lower the desktop's resolution.",
  },
};

export const CONNECTING_TEXT: StatusText = { title: "Connecting", detail: "The viewer is contacting the gateway." };
export const NO_DESKTOP_TEXT: StatusText = {
  title: "Waiting for the desktop",
  detail: "The gateway answers, but the desktop has not connected to it.",
};
export const NO_FRAME_TEXT: StatusText = {
  title: "Waiting for the picture",
  detail: "The desktop is connected, but no picture has arrived yet.",
};
export const LISTENING_TEXT: StatusText = {
  title: "Sound only",
  detail: "This link does not permit watching. Click to start the sound.",
};
export const LOSSY_TEXT: StatusText = {
  title: "The picture is delayed",
  detail: "The connection is too slow or loses too much. The viewer is adapting to it.",
};
export const NO_LINK_TEXT: StatusText = {
  title: "This link names no session",
  detail: "Open the link that you got when you signed in.",
};
export const INSECURE_TEXT: StatusText = {
  title: "This page needs HTTPS",
  detail: "A browser decodes video only for a page that it loaded securely.",
};
export const OLD_BROWSER_TEXT: StatusText = {
  title: "This browser cannot show the desktop",
  detail: "It lacks WebCodecs. Use a current Chrome, Edge or Firefox.",
};

/** Returns undefined for a session that is active, or that is connecting with no known obstacle. */
export function describeEvent({ state, cause }: SessionEvent): StatusText | undefined {
  if (state === "active") return undefined;
  if (Object.hasOwn(CAUSE_TEXTS, cause)) return CAUSE_TEXTS[cause];
  if (state === "closed") return { title: "The session has ended", detail: `The cause is ${cause}.` };
  if (state === "refused")
    return { title: "The gateway refuses the session", detail: `The cause is ${cause}. ${RETRYING}` };
  return undefined;
}

export const RECONNECTING_TEXT: StatusText = {
  title: "Reconnecting",
  detail: "The connection to the gateway or the desktop was interrupted.",
};
