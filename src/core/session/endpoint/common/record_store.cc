#include "core/session/endpoint/common/record_store.h"

#include "core/base/double_buffer.h"
#include "core/base/overloaded.h"
#include "core/session/endpoint/common/checksum.h"

namespace vuora {
namespace {

/// The checksum detects a slot that a power loss tore, or a file with other content, and identifies the format version.
struct EncodedRecord {
  std::uint32_t checksum = 0;
  std::uint32_t size = 0;
  std::array<std::uint8_t, 592> bytes{};

  [[nodiscard]] std::uint32_t compute_checksum(std::uint8_t format_version) const {
    return extend_checksum(extend_checksum(0, &format_version, sizeof(format_version)), bytes.data(), size);
  }

  [[nodiscard]] std::optional<EndpointRecord> decode_record() const {
    for (std::uint8_t version = kRecordFormatVersion; version > 0 && size <= bytes.size(); --version) {
      if (checksum == compute_checksum(version)) {
        return Decoder(std::span(bytes).first(size), version).decode_value<EndpointRecord>();
      }
    }
    return std::nullopt;
  }
};

// The encoding of a counter under 2^48 is a byte shorter than the counter, which leaves room for the identifiers and
// the array sizes. So only a forged record does not fit.
static_assert(sizeof(EncodedRecord::bytes) >= sizeof(EndpointRecord));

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
  for (Slot& slot : std::span(reinterpret_cast<Slot*>(region_.get()), (kRegionSize - kReservedSize) / sizeof(Slot))) {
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
  const ByteView bytes = encoder_.encode_message(record);
  if (bytes.size() > sizeof(EncodedRecord::bytes)) return;
  auto used = std::ranges::find(used_slots_, get_record_key(record), &UsedSlot::key);
  if (used == used_slots_.end()) {
    if (free_slots_.empty()) {
      free_slots_.push_back(used_slots_.front().slot);
      used_slots_.erase(used_slots_.begin());
    }
    used = used_slots_.insert(used_slots_.end(), {get_record_key(record), free_slots_.back()});
    free_slots_.pop_back();
  }
  EncodedRecord encoded{.size = static_cast<std::uint32_t>(bytes.size())};
  std::copy_n(bytes.data(), bytes.size(), encoded.bytes.data());
  encoded.checksum = encoded.compute_checksum(kRecordFormatVersion);
  used->slot->write_value(encoded, offsetof(EncodedRecord, bytes) + bytes.size());
}

void RecordStore::erase_record(const EndpointRecord& record) {
  const auto used = std::ranges::find(used_slots_, get_record_key(record), &UsedSlot::key);
  if (used == used_slots_.end() || used->slot->read_snapshot().value.decode_record() != record) return;
  used->slot->write_value({});
  free_slots_.push_back(used->slot);
  used_slots_.erase(used);
}

MutableByteView RecordStore::get_spare_bytes(std::uint8_t* region) {
  const MutableByteView slot(region + (((kRegionSize / sizeof(Slot)) - 1) * sizeof(Slot)), sizeof(Slot));
  const ByteView control_word = slot.first(sizeof(std::uint64_t));
  return std::ranges::all_of(control_word, std::logical_not{}) ? slot.subspan(control_word.size()) : MutableByteView{};
}

}  // namespace vuora
