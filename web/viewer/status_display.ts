import type { SessionEvent, SessionStatistics } from "../client/index.js";
import { getElement } from "./elements.js";
import type { Picture } from "./picture.js";
import * as texts from "./status_text.js";

/** A failover is over by then, so it does not cover the picture with a message. */
const INTERRUPTION_DELAY_MS = 1500;
/** A session that reaches no gateway has reported the cause by then. */
const DIAL_REPORT_TIME_MS = 3000;
const NOTICE_DURATION_MS = 5000;
/** The upper limits of the picture's median delay and of the share of lost frames. */
const QUALITY_LIMITS = [
  { name: "good", delayMs: 100, lostShare: 0.01 },
  { name: "fair", delayMs: 200, lostShare: 0.1 },
];

export function showStatus(text: texts.StatusText | undefined, offersReconnect = false): void {
  getElement("status").hidden = text === undefined;
  getElement("reconnect").hidden = !offersReconnect;
  // A screen reader announces every assignment.
  for (const [id, content] of [
    ["status-title", text?.title],
    ["status-detail", text?.detail],
  ] as const) {
    if (getElement(id).textContent !== (content ?? "")) getElement(id).textContent = content ?? "";
  }
}

let noticeTimer: number | undefined;

export function showNotice(text: string): void {
  const notice = Object.assign(getElement("notice"), { textContent: text, hidden: false });
  clearTimeout(noticeTimer);
  noticeTimer = setTimeout(() => (notice.hidden = true), NOTICE_DURATION_MS);
}

/** A tick of an unchanged screen is no frame. */
function countLostFrames({ lostFrameCounts }: SessionStatistics): number {
  return Object.entries(lostFrameCounts).reduce(
    (sum, [reason, count]) => sum + (reason === "encoder_skipped" ? 0 : count),
    0,
  );
}

/** Shows the session's state and quality, and why there is no current picture. */
export class StatusDisplay {
  expectsPicture = true;
  #event: SessionEvent = { state: "connecting", gatewayId: 0, epoch: 0, cause: "" };
  #stateTime = performance.now();
  #previous: { statistics: SessionStatistics; time: number } | undefined;
  /** Since when the picture has not been current, or Infinity. */
  #interruptionTime = Infinity;
  #isLosingAllFrames = false;

  constructor(private readonly picture: Picture) {}

  handleEvent(event: SessionEvent): void {
    if (event.state !== this.#event.state) this.#stateTime = performance.now();
    this.#event = event;
    document.body.dataset["state"] = event.state;
    this.updateStatus();
  }

  updateStatus(): void {
    const now = performance.now();
    const text = this.#selectText(now);
    this.#interruptionTime = text === undefined ? Infinity : Math.min(this.#interruptionTime, now);
    const isClosed = this.#event.state === "closed";
    const isDue = isClosed || !this.picture.hasPicture || now - this.#interruptionTime >= INTERRUPTION_DELAY_MS;
    showStatus(isDue ? text : undefined, isClosed);
  }

  /** Call it about once a second. */
  updateQuality(statistics: SessionStatistics): void {
    const time = performance.now();
    const previous = this.#previous ?? { statistics, time: 0 };
    this.#previous = { statistics, time };
    const seconds = (time - previous.time) / 1000;
    const frameCount = statistics.frameCount - previous.statistics.frameCount;
    const lostCount = countLostFrames(statistics) - countLostFrames(previous.statistics);
    const lostShare = lostCount / Math.max(frameCount + lostCount, 1);
    const mbps = ((statistics.frameBytes - previous.statistics.frameBytes) * 8) / seconds / 1e6;
    const ages = this.picture.drawAges.splice(0).sort((first, second) => first - second);
    const delayMs = ages[Math.floor(ages.length / 2)];
    const isActive = statistics.state === "active";
    const level = QUALITY_LIMITS.find((limit) => (delayMs ?? 0) <= limit.delayMs && lostShare <= limit.lostShare);
    const quality = isActive ? (level?.name ?? "poor") : "none";
    this.#isLosingAllFrames = lostCount > 0 && frameCount === 0;
    getElement("toolbar").dataset["quality"] = quality;
    getElement("toolbar-toggle").title = getElement("quality").textContent = isActive
      ? [
          `Gateway ${statistics.gatewayId}: ${quality}`,
          `${Math.round(ages.length / seconds)} fps`,
          `${mbps.toFixed(mbps < 1 ? 2 : 1)} Mbps`,
          ...(delayMs === undefined ? [] : [`${Math.round(delayMs)} ms delay`]),
          `${Math.round(statistics.roundTripMs)} ms round trip`,
          `${Math.round(lostShare * 100)}% lost`,
          statistics.isTunnelled ? "WebSocket" : "WebTransport",
        ].join(" · ")
      : "Not connected";
    this.updateStatus();
  }

  #selectText(now: number): texts.StatusText | undefined {
    if (this.#event.state !== "active") {
      const hasWaited = now - this.#stateTime >= DIAL_REPORT_TIME_MS;
      const waitingText = this.picture.hasPicture
        ? texts.RECONNECTING_TEXT
        : hasWaited
          ? texts.NO_DESKTOP_TEXT
          : texts.CONNECTING_TEXT;
      return texts.describeEvent(this.#event) ?? waitingText;
    }
    if (this.picture.problem !== null) return texts.PICTURE_TEXTS[this.picture.problem];
    if (this.#isLosingAllFrames) return texts.LOSSY_TEXT;
    return this.picture.hasPicture ? undefined : this.expectsPicture ? texts.NO_FRAME_TEXT : texts.LISTENING_TEXT;
  }
}
