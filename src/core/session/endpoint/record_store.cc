#include "core/session/endpoint/record_store.h"

#include <boost/crc.hpp>

#include "core/base/double_buffer.h"
#include "core/base/overloaded.h"

namespace vuora {
namespace {

/// The checksum detects a slot that a power loss tore, and a file with other content or another format version.
struct EncodedRecord {
  std::uint32_t checksum = 0;
  std::uint32_t size = 0;
  std::array<std::uint8_t, 592> bytes{};

  [[nodiscard]] std::uint32_t compute_checksum() const {
    boost::crc_32_type crc;
    crc.process_byte(kRecordFormatVersion);
    crc.process_bytes(bytes.data(), size);
    return crc.checksum();
  }

  [[nodiscard]] std::optional<EndpointRecord> decode_record() const {
    if (size > bytes.size() || checksum != compute_checksum()) return std::nullopt;
    return Decoder(std::span(bytes).first(size)).decode_value<EndpointRecord>();
  }
};

// An integer's encoding is at most a quarter longer than the integer.
static_assert(sizeof(EncodedRecord::bytes) >= sizeof(EndpointRecord) * 5 / 4);

ConnectionIdentity get_record_identity(const EndpointRecord& record) {
  return std::visit(Overloaded{[](const SignedCheckpoint& checkpoint) { return checkpoint.record.identity; },
                               [](const auto& other) { return other.identity; }},
                    record);
}

std::pair<ConnectionId, std::size_t> get_record_key(const EndpointRecord& record) {
  return {get_record_identity(record).connection_id, record.index()};
}

}  // namespace

struct RecordStore::Slot : DoubleBuffer<EncodedRecord> {};

std::vector<EndpointRecord> RecordStore::load_records(SessionId session_id) {
  std::vector<EndpointRecord> records;
  if (!region_) return records;
  for (Slot& slot : std::span(reinterpret_cast<Slot*>(region_.get()), kRegionSize / sizeof(Slot))) {
    const std::optional<EndpointRecord> record = slot.read_snapshot().value.decode_record();
    if (record && get_record_identity(*record).session_id == session_id) {
      used_slots_.push_back({get_record_key(*record), &slot});
      records.push_back(*record);
    } else {
      free_slots_.insert(free_slots_.begin(), &slot);
    }
  }
  return records;
}

void RecordStore::save_record(const EndpointRecord& record) {
  if (!region_) return;
  auto used = std::ranges::find(used_slots_, get_record_key(record), &UsedSlot::key);
  if (used == used_slots_.end()) {
    if (free_slots_.empty()) {
      free_slots_.push_back(used_slots_.front().slot);
      used_slots_.erase(used_slots_.begin());
    }
    used = used_slots_.insert(used_slots_.end(), {get_record_key(record), free_slots_.back()});
    free_slots_.pop_back();
  }
  const ByteView bytes = encoder_.encode_message(record);
  EncodedRecord encoded{.size = static_cast<std::uint32_t>(bytes.size())};
  std::ranges::copy(bytes, encoded.bytes.begin());
  encoded.checksum = encoded.compute_checksum();
  used->slot->write_value(encoded);
}

void RecordStore::erase_record(const EndpointRecord& record) {
  const auto used = std::ranges::find(used_slots_, get_record_key(record), &UsedSlot::key);
  if (used == used_slots_.end() || used->slot->read_snapshot().value.decode_record() != record) return;
  used->slot->write_value({});
  free_slots_.push_back(used->slot);
  used_slots_.erase(used);
}

}  // namespace vuora
