/** The largest cursor update, input event or audio message, in bytes. */
export const MAX_MESSAGE_SIZE = 1024;
export const MAX_MONITOR_COUNT = 16;
/** Reliable channels are numbered from 0, and all are always open. */
export const CHANNEL_COUNT = 16;
/** A channel holds this many unacknowledged bytes at its writer, and as many unread bytes at its reader. */
export const CHANNEL_BUFFER_SIZE = 2_097_152;

export type Bytes = Uint8Array<ArrayBuffer>;

/** `connecting` covers the start and every failover. `refused` keeps trying. `closed` is final. */
export type SessionState = "connecting" | "active" | "refused" | "closed";

export interface SessionEvent {
  state: SessionState;
  /** When active. */
  gatewayId: number;
  /** Increases with each move. */
  epoch: number;
  /** Such as `gateway_silent` or `session_revoked`. May be empty. */
  cause: string;
}

/** Decode the frame if `data` is not empty. Show it if `lossReason` is null. A `late` frame is only decoded. */
export interface FrameOutcome {
  index: number;
  lossReason: string | null;
  data: Bytes;
  isKeyframe: boolean;
  /** From the capture to this callback, if `data` is not empty. */
  ageMs: number;
  /** Each monitor needs its own decoder. Null for a static tick, and for a lost frame of which only the index is known. */
  monitorId: number | null;
}

/** What a camera's encoder should make of its next picture. */
export interface CameraTarget {
  /** If 0, skip the picture without encoding it. */
  bitsPerSecond: number;
  /** Unless 0, make a keyframe of at most this many bytes. */
  keyframeBudget: number;
}

/** The user's client has all. `user` stands for channels and the camera, which no observer has. */
export type Permissions = Record<"watch" | "listen" | "input" | "user", boolean>;

export interface AudioStatistics {
  /** The frames that arrived. */
  count: number;
  /** After repair. */
  lostCount: number;
  /** As in RFC 3550. */
  jitterMs: number;
}

/** Counters are cumulative. */
export interface SessionStatistics {
  state: SessionState;
  gatewayId: number;
  epoch: number;
  hasStandby: boolean;
  /** Whether the WebSocket carries the datagrams, and not WebTransport. */
  isTunnelled: boolean;
  /** The minimum to the gateway. */
  roundTripMs: number;
  /** With queues. */
  currentRoundTripMs: number;
  /** What limited the picture in the last second, as in `vuora status`. */
  bottleneck: string;
  incomingAudio: AudioStatistics;
  /** As the desktop has reported it. */
  outgoingAudio: AudioStatistics;
  /** Of the frames whose `lossReason` was null. */
  frameCount: number;
  frameBytes: number;
  /** By loss reason. */
  lostFrameCounts: Record<string, number>;
}

/** The input that `vuora-media send` accepts. src/media/input_event.h describes the fields. */
export type ViewerMessage =
  | { type: "key"; keysym: number; keyName: string; isPressed: boolean }
  | { type: "lock"; isCapsLockOn: boolean; isNumLockOn: boolean }
  | { type: "button"; button: number; isPressed: boolean }
  | { type: "pointer"; x: number; y: number }
  | { type: "layout"; sizes: readonly { width: number; height: number }[] }
  | { type: "close" };

/** All are optional, and run on the thread that opened the session. */
export interface SessionHandlers {
  handleEvent?: (event: SessionEvent) => void;
  /** Called exactly once for each frame index, in increasing order. */
  handleFrame?: (outcome: FrameOutcome) => void;
  /** Never called with an older update after a newer one. */
  handleCursor?: (data: Bytes) => void;
  /** Gets the desktop's newest shape, also after a restart of either end. */
  handleCursorShape?: (data: Bytes) => void;
  /** A gap in `index` is a lost frame. For lip sync, compare `ageMs` with that of video frames. */
  handleAudio?: (index: number, data: Bytes, ageMs: number) => void;
  /** For an observer: the same for the audio that the user's client sends. */
  handleUserAudio?: (index: number, data: Bytes, ageMs: number) => void;
  /** This end has gained or lost the input. At first the user's client has it, and an observer has not. */
  handleInputOwnership?: (hasInput: boolean) => void;
  /** Bytes of `channel` have arrived or were acknowledged, or it was reset. */
  handleChannel?: (channel: number) => void;
  /** These input events may or may not have been applied, and are never sent again. */
  handleInputUnconfirmed?: (firstIndex: number, eventCount: number) => void;
  /** Half of the token's lifetime has passed, or its key will retire. Repeats until `renewToken` succeeds. */
  handleTokenExpiring?: () => void;
}

export interface SessionOptions extends SessionHandlers {
  /** A client's or an observer's token. It is sent to no server: the handshake only proves that the page has it. */
  token: string;
  /** `wss://HOST:PORT` of client ports, or `ws://` on loopback. One live gateway tells the session the rest. */
  gateways: readonly string[];
  /** The broker's secret, of at least 16 bytes. A string stands for its UTF-8. */
  secret?: Uint8Array | string;
  /** If false, the WebSocket carries everything. The default is true. */
  useWebTransport?: boolean;
}

/** `channel_reset`: the other end restarted or was replaced, and the next call starts a new stream. */
export type ErrorCode = "invalid_argument" | "queue_full" | "closed" | "channel_reset" | "not_permitted" | "system";

export class VuoraError extends Error {
  override readonly name = "VuoraError";

  constructor(
    readonly code: ErrorCode,
    message: string,
  ) {
    super(message);
  }
}
