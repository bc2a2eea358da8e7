#include "core/session/endpoint/frame_position_store.h"

#include <boost/crc.hpp>
#include <cstring>

#include "core/session/endpoint/record_store.h"

namespace vuora {

FramePositionStore::FramePositionStore(SessionId session_id, std::shared_ptr<std::uint8_t> region)
    : session_id_(session_id), region_(std::move(region)) {
  if (!region_) return;
  Position stored;
  std::memcpy(&stored, get_stored_bytes(), sizeof(stored));
  if (stored.format_version == position_.format_version && stored.checksum == compute_checksum(stored)) {
    position_ = stored;
  }
}

bool FramePositionStore::is_skipped(FrameIndex index) const {
  return ((position_.skipped_bits[index % kHistoryLength / 8] >> (index % 8)) & 1) != 0;
}

void FramePositionStore::save_frame(FrameIndex index, bool is_skipped) {
  if (std::exchange(position_.next_index, index + 1) != index) position_.skipped_bits = {};
  std::uint8_t& bits = position_.skipped_bits[index % kHistoryLength / 8];
  const unsigned mask = 1U << (index % 8);
  bits = static_cast<std::uint8_t>(is_skipped ? bits | mask : bits & ~mask);
  write_position();
}

void FramePositionStore::save_client_id(std::uint64_t client_id) {
  position_.client_id = client_id;
  write_position();
}

std::uint8_t* FramePositionStore::get_stored_bytes() const {
  static_assert(sizeof(Position) == RecordStore::kReservedSize);
  return region_.get() + RecordStore::kRegionSize - sizeof(Position);
}

std::uint32_t FramePositionStore::compute_checksum(Position position) const {
  position.checksum = 0;
  boost::crc_32_type crc;
  crc.process_bytes(&session_id_, sizeof(session_id_));
  crc.process_bytes(&position, sizeof(position));
  return crc.checksum();
}

void FramePositionStore::write_position() {
  if (!region_) return;
  position_.checksum = compute_checksum(position_);
  std::memcpy(get_stored_bytes(), &position_, sizeof(position_));
}

}  // namespace vuora
