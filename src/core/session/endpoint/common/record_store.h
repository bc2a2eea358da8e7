#pragma once

#include <memory>

#include "core/protocol/codec.h"
#include "core/protocol/messages.h"

namespace vuora {

using EndpointRecord = std::variant<GatewayRecord, ClientRecord, SignedCheckpoint>;

/// Keeps an endpoint's newest ledger records in memory that outlives its process. They are the only copy of a lost
/// host's last traffic, so the endpoint's successor hands them over.
class RecordStore {
 public:
  /// A session that is not moving uses the first 5 KB.
  static constexpr std::size_t kRegionSize = 32'768;
  /// The end of the region belongs to FramePositionStore in a desktop, and to LinkStateStore in a client.
  static constexpr std::size_t kReservedSize = 152;

  /// `region` has kRegionSize bytes, aligned to 8, with any content. If it is null, nothing is stored.
  explicit RecordStore(std::shared_ptr<std::uint8_t> region) : region_(std::move(region)) {}

  /// Returns the intact records of `session_id`, and frees the other slots. Call it first.
  [[nodiscard]] std::vector<EndpointRecord> load_records(SessionId session_id);
  /// Replaces the connection's record of the same type. A full store drops the record that it has had longest.
  void save_record(const EndpointRecord& record);
  /// Does nothing if a newer record has replaced `record`.
  void erase_record(const EndpointRecord& record);

  /// Returns bytes of the last slot for another use, or none once a record has needed that slot.
  [[nodiscard]] static MutableByteView get_spare_bytes(std::uint8_t* region);

 private:
  struct Slot;
  struct UsedSlot {
    std::pair<ConnectionId, std::size_t> key;  // The second is the record's type.
    Slot* slot = nullptr;
  };

  std::shared_ptr<std::uint8_t> region_;
  std::vector<UsedSlot> used_slots_;  // Oldest first.
  std::vector<Slot*> free_slots_;
  Encoder encoder_;
};

}  // namespace vuora
