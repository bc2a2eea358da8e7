const H264_SPS_TYPE = 7;
const HEVC_VPS_HEADER = [0x40, 0x01];
/** Main profile, level 5.1. A decoder takes the true values from the stream. */
const HEVC_CODEC = "hev1.1.6.L153.B0";

/** Returns the WebCodecs name of an Annex B keyframe's codec, or null if it has no parameter set of H.264 or HEVC. */
export function findCodecName(keyframe: Uint8Array): string | null {
  for (let offset = keyframe.indexOf(1, 2); offset >= 0; offset = keyframe.indexOf(1, offset + 1)) {
    if (keyframe[offset - 1] !== 0 || keyframe[offset - 2] !== 0) continue;
    const [header = 0, ...fields] = keyframe.subarray(offset + 1, offset + 5);
    if (header === HEVC_VPS_HEADER[0] && fields[0] === HEVC_VPS_HEADER[1]) return HEVC_CODEC;
    if ((header & 0x9f) === H264_SPS_TYPE && fields.length === 3) {
      return `avc1.${fields.map((field) => field.toString(16).padStart(2, "0")).join("")}`;
    }
  }
  return null;
}
