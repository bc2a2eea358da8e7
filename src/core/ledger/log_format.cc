#include "core/ledger/log_format.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <boost/endian/conversion.hpp>
#include <charconv>

#include "core/protocol/codec.h"

namespace vuora {
namespace {

constexpr std::string_view kMagic = "VLOG";
constexpr std::size_t kChecksumOffset = 4;
constexpr std::size_t kVersionOffset = 12;
constexpr std::size_t kSizeOffset = 14;
constexpr std::size_t kHeaderSize = 16;

std::uint64_t compute_checksum(ByteView frame, SegmentId segment_id) {
  const ByteView covered = frame.subspan(kVersionOffset);
  return XXH3_64bits_withSeed(covered.data(), covered.size(), segment_id.time_since_epoch().count());
}

/// Returns the unverified frame at the start of `bytes`, or an empty view if `bytes` ends first.
ByteView get_first_frame(ByteView bytes) {
  if (bytes.size() < kHeaderSize) return {};
  const std::size_t frame_size = kHeaderSize + boost::endian::load_little_u16(&bytes[kSizeOffset]);
  return frame_size <= bytes.size() ? bytes.first(frame_size) : ByteView{};
}

bool verify_frame(ByteView frame, SegmentId segment_id) {
  return view_as_text(frame).starts_with(kMagic) &&
         boost::endian::load_little_u64(&frame[kChecksumOffset]) == compute_checksum(frame, segment_id);
}

/// Returns whether `bytes`, which end before the frame that their header describes, can be the start of one.
bool is_frame_prefix(ByteView bytes, SegmentId segment_id) {
  if (!kMagic.starts_with(view_as_text(bytes).substr(0, kMagic.size()))) return false;
  if (bytes.size() < kHeaderSize) return true;
  // A whole frame whose size field is damaged verifies with its true size.
  ByteVector frame(bytes.begin(), bytes.end());
  boost::endian::store_little_u16(&frame[kSizeOffset], frame.size() - kHeaderSize);
  return !verify_frame(frame, segment_id);
}

/// The start of a LedgerEntry's encoding, which is a small part of it.
struct EntryPrefix {
  WallTime time;
  ByteView account;
  std::optional<ConnectionIdentity> gateway_identity;
};

bool is_other_session(ByteView frame, SessionId session_id) {
  if (boost::endian::load_little_u16(&frame[kVersionOffset]) > kRecordFormatVersion) return false;
  const std::optional<EntryPrefix> prefix = Decoder(frame.subspan(kHeaderSize)).decode_value<EntryPrefix>();
  return prefix && prefix->gateway_identity && prefix->gateway_identity->session_id != session_id;
}

/// Releases up to 0.2.0 stored any reading of the wall clock as an entry's time, which is its first member.
ByteVector clamp_encoded_time(ByteView payload) {
  Decoder decoder(payload);
  ByteVector bytes;
  encode_value(clamp_entry_time(WallTime{Duration{decoder.decode_value<std::int64_t>().value_or(0)}}), bytes);
  std::ranges::copy(decoder.get_remaining_bytes(), std::back_inserter(bytes));
  return bytes;
}

LedgerEntry decode_frame(ByteView frame, const SegmentFile& segment) {
  const std::uint16_t version = boost::endian::load_little_u16(&frame[kVersionOffset]);
  auto entry = Decoder(frame.subspan(kHeaderSize), version).decode_value<LedgerEntry>();
  if (!entry) entry = Decoder(clamp_encoded_time(frame.subspan(kHeaderSize)), version).decode_value<LedgerEntry>();
  if (version > kRecordFormatVersion || !entry || !(entry->gateway || entry->client)) {
    throw StorageError(
        fmt::format("{} has an entry that needs a later release (format version {})", segment.get_name(), version));
  }
  return std::move(*entry);
}

}  // namespace

std::string SegmentFile::get_name() const {
  return fmt::format("{}-{:019}.log", get_enum_name(kind), id.time_since_epoch().count());
}

std::vector<SegmentFile> list_segments(const LogStorage& storage) {
  std::vector<SegmentFile> segments;
  for (const auto& [name, size] : storage.list_files()) {
    const std::size_t separator = name.find('-');
    const auto kind = parse_enum<SegmentKind>(name.substr(0, separator));
    if (!kind || separator == std::string::npos) continue;
    std::int64_t nanoseconds = 0;
    std::from_chars(name.data() + separator + 1, name.data() + name.size(), nanoseconds);
    const SegmentFile segment{*kind, SegmentId{Duration{nanoseconds}}, size};
    if (segment.get_name() == name) segments.push_back(segment);
  }
  return segments;
}

void append_frame(const LedgerEntry& entry, SegmentId segment_id, ByteVector& output) {
  const std::size_t start_offset = output.size();
  output.resize(start_offset + kHeaderSize);
  encode_value(entry, output);
  const MutableByteView frame = MutableByteView(output).subspan(start_offset);
  std::ranges::copy(view_as_bytes(kMagic), frame.begin());
  boost::endian::store_little_u16(&frame[kVersionOffset], kRecordFormatVersion);
  boost::endian::store_little_u16(&frame[kSizeOffset], frame.size() - kHeaderSize);
  boost::endian::store_little_u64(&frame[kChecksumOffset], compute_checksum(frame, segment_id));
}

SegmentDamage scan_segment(const LogStorage& storage, const SegmentFile& segment, std::size_t offset,
                           const FrameVisitor& visit_frame, std::optional<SessionId> session_id) {
  const ByteVector bytes = storage.read_file(segment.get_name(), offset, segment.size - offset);
  SegmentDamage damage = offset + bytes.size() < segment.size ? SegmentDamage::torn : SegmentDamage::none;
  for (std::size_t position = 0; position < bytes.size();) {
    const ByteView frame = get_first_frame(ByteView(bytes).subspan(position));
    if (verify_frame(frame, segment.id)) {
      position += frame.size();
      if (session_id && is_other_session(frame, *session_id)) continue;
      LedgerEntry entry = decode_frame(frame, segment);
      visit_frame(entry, offset + position);
    } else {
      const ByteView rest = ByteView(bytes).subspan(position);
      position = view_as_text(bytes).find(kMagic, position + 1);
      const bool is_torn = frame.empty() && position == std::string_view::npos && is_frame_prefix(rest, segment.id);
      damage = std::max(damage, is_torn ? SegmentDamage::torn : SegmentDamage::corrupt);
    }
  }
  return damage;
}

}  // namespace vuora
