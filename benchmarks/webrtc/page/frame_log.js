// A worker whose encoded transforms record each frame and pass it on. Its first message says that it is ready.
// It answers a Unix time in ms with each session's records, whose times are then relative to that time.

// Returns the Unix time at which performance.now() was 0. Date.now() is exact only at the moment that it increments.
function measureTimeOrigin() {
  const samples = [];
  for (let previous = Date.now(); samples.length < 51; ) {
    const current = Date.now();
    if (current !== previous) samples.push(current - performance.now());
    previous = current;
  }
  return samples.sort((left, right) => left - right)[samples.length >> 1];
}

const timeOrigin = measureTimeOrigin();
const sessions = [];

onrtctransform = ({ transformer }) => {
  const records = (sessions[transformer.options.sessionIndex] = []);
  const recorder = new TransformStream({
    transform(frame, controller) {
      // A receiver's transform runs up to a frame interval after receiveTime, the arrival of the frame's last packet.
      const { rtpTimestamp, timestamp, receiveTime } = frame.getMetadata();
      const timeMs = transformer.options.role === "receiver" ? receiveTime : performance.now();
      records.push({ rtpTimestamp, timestamp, size: frame.data.byteLength, type: frame.type, timeMs });
      controller.enqueue(frame);
    },
  });
  transformer.readable.pipeThrough(recorder).pipeTo(transformer.writable);
};

onmessage = ({ data: startUnixMs }) => {
  const shiftTime = (record) => ({ ...record, timeMs: record.timeMs + timeOrigin - startUnixMs });
  postMessage(sessions.map((records) => records.map(shiftTime)));
};

postMessage("ready");
