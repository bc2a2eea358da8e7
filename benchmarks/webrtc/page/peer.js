// The sending or receiving end of each WebRTC session. browser_sessions.py serves this page and reads its reports.
const role = new URLSearchParams(location.search).get("role");
// Far more pictures than VP8 has reference frames.
const PICTURE_COUNT = 61;

const sendMessage = (path, value) => fetch(path, { method: "PUT", body: JSON.stringify(value) });
const receiveMessage = async (path) => (await fetch(path, { method: "DELETE" })).json();
const waitForEvent = (target, name) => new Promise((resolve) => target.addEventListener(name, resolve, { once: true }));
const getTimeMs = () => Date.now() - settings.startUnixMs;
const sleepUntil = (timeMs) => new Promise((resolve) => setTimeout(resolve, Math.ceil(timeMs - getTimeMs())));
onerror = (error) => sendMessage(`/${role}/report`, { error });
onunhandledrejection = ({ reason }) => onerror(String(reason));

// Returns an I420 picture of gray noise. The amplitude grows eightfold from the top to the bottom, so that the encoded
// size changes gradually with the quantizer.
function generatePicture({ width, height, amplitude }) {
  const pixelCount = width * height;
  const planes = new Uint8ClampedArray(pixelCount * 1.5).fill(128);
  for (let index = 0; index < pixelCount; index++) {
    planes[index] += amplitude * 8 ** ((index / pixelCount) ** 3) * (Math.random() + Math.random() - 1);
  }
  return planes;
}

async function sendDescription(connection, path) {
  await connection.setLocalDescription();
  while (!/ udp .* typ host/.test(connection.localDescription.sdp)) await waitForEvent(connection, "icecandidate");
  await sendMessage(path, connection.localDescription);
}

async function capturePictures(track, tickOffsetMs) {
  const writer = track.writable.getWriter();
  const layout = { format: "I420", codedWidth: settings.noise.width, codedHeight: settings.noise.height };
  // The ticks before the end of the signaling are not captured.
  const firstTickIndex = Math.ceil((getTimeMs() * settings.frameRate) / 1e3);
  for (let tickIndex = firstTickIndex; tickIndex < (settings.staticMs * settings.frameRate) / 1e3; tickIndex++) {
    await sleepUntil(tickOffsetMs + (tickIndex * 1e3) / settings.frameRate);
    const timestamp = Math.round(performance.now() * 1e3);
    await writer.write(new VideoFrame(pictures[tickIndex % PICTURE_COUNT], { ...layout, timestamp }));
  }
}

async function runSender(connection, transform, sessionIndex) {
  const track = new MediaStreamTrackGenerator({ kind: "video" });
  track.contentHint = "motion";
  // A limit of exactly the frame rate would drop frames whenever a timer fires early.
  const encoding = { maxBitrate: settings.maxBitrate, maxFramerate: 2 * settings.frameRate, scalabilityMode: "L1T1" };
  const transceiver = connection.addTransceiver(track, { direction: "sendonly", sendEncodings: [encoding] });
  const { codecs } = RTCRtpReceiver.getCapabilities("video");
  transceiver.setCodecPreferences(codecs.filter(({ mimeType }) => /VP8|rtx|red|fec/.test(mimeType)));
  const { sender } = transceiver;
  sender.transform = transform;
  await sender.setParameters({ ...sender.getParameters(), degradationPreference: "maintain-resolution" });
  await sendDescription(connection, `/offer/${sessionIndex}`);
  const { type, sdp } = await receiveMessage(`/answer/${sessionIndex}`);
  // Without a bandwidth line, the initial probes stop at 5 Mbps.
  const bandwidthLine = `b=AS:${(2 * settings.maxBitrate) / 1e3}\r\n`;
  await connection.setRemoteDescription({ type, sdp: sdp.replace(/^c=.*\r\n/m, (line) => line + bandwidthLine) });
  await capturePictures(track, settings.tickOffsetsMs[sessionIndex]);
}

async function runReceiver(connection, transform, sessionIndex, session) {
  session.decodedTimestamps = [];
  connection.ontrack = async ({ receiver, track }) => {
    receiver.transform = transform;
    receiver.jitterBufferTarget = 0;
    for await (const picture of new MediaStreamTrackProcessor({ track, maxBufferSize: settings.frameRate }).readable) {
      session.decodedTimestamps.push(picture.metadata().rtpTimestamp);
      picture.close();
    }
  };
  await connection.setRemoteDescription(await receiveMessage(`/offer/${sessionIndex}`));
  await sendDescription(connection, `/answer/${sessionIndex}`);
}

// Returns the session's records, with Chromium's own RTP statistics of each second.
async function runSession(sessionIndex) {
  const connection = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
  const transform = new RTCRtpScriptTransform(frameLog, { role, sessionIndex });
  const session = { statistics: [] };
  (role === "sender" ? runSender : runReceiver)(connection, transform, sessionIndex, session);
  for (let timeMs = 1e3; timeMs <= settings.endMs; timeMs += 1e3) {
    await sleepUntil(timeMs);
    const entries = [...(await connection.getStats()).values()];
    session.statistics.push(entries.find(({ type }) => type === (role === "sender" ? "outbound-rtp" : "inbound-rtp")));
  }
  return structuredClone(session);
}

const frameLog = new Worker("frame_log.js");
await waitForEvent(frameLog, "message");
await sendMessage(`/${role}/report`, {});
const settings = await receiveMessage(`/${role}/settings`);
const pictures = role === "sender" ? Array.from({ length: PICTURE_COUNT }, () => generatePicture(settings.noise)) : [];
await sleepUntil(0);
const sessions = await Promise.all(settings.tickOffsetsMs.map((_, sessionIndex) => runSession(sessionIndex)));
frameLog.postMessage(settings.startUnixMs);
const { data: frames } = await waitForEvent(frameLog, "message");
await sendMessage(`/${role}/report`, {
  sessions: sessions.map((session, sessionIndex) => ({ ...session, frames: frames[sessionIndex] })),
});
