#pragma once

#include <deque>

#include "core/session/endpoint/common/record_store.h"

namespace vuora {

/// Holds the last ledger records of past connections until two gateways have confirmed that they are on disk.
class HandoverQueue {
 public:
  /// The progress of one connection. A new connection repeats what its gateway has confirmed, because the gateway may
  /// have lost its disk since. A handover's id is the serial number of its last record.
  struct Cursor {
    std::uint64_t sent_serial = 0;
    std::uint64_t confirmed_serial = 0;
    Timestamp retry_time = Timestamp::min();
  };

  /// Queues the records that the endpoint's predecessor left in `region`, which may be null. See RecordStore.
  HandoverQueue(SessionId session_id, std::shared_ptr<std::uint8_t> region);

  /// Saves the record of an open connection, which is handed over only if the endpoint crashes.
  void save_open_record(const EndpointRecord& record) { store_.save_record(record); }
  /// A full queue drops its oldest record.
  void add_record(const EndpointRecord& record);

  /// Returns the message to send on the connection of `cursor`, if one is due. It is repeated until its receipt
  /// arrives.
  [[nodiscard]] std::optional<LedgerHandover> poll_handover(Cursor& cursor, Timestamp now);
  void handle_receipt(GatewayId gateway_id, Cursor& cursor, const LedgerReceipt& receipt, Timestamp now);
  /// Forgets the records that one gateway has confirmed, because a closed session expects no successor.
  void erase_stored_records();
  /// Returns whether the last poll_handover with `cursor` found no record that its gateway has yet to confirm.
  [[nodiscard]] bool is_confirmed(const Cursor& cursor) const { return cursor.confirmed_serial == last_serial_; }
  [[nodiscard]] bool is_empty() const { return entries_.empty(); }

 private:
  struct Entry {
    std::uint64_t serial = 0;
    EndpointRecord record;
    std::optional<GatewayId> first_gateway_id;
    Timestamp expiry_time = kNever;
  };

  void erase_entries(const auto& predicate);

  RecordStore store_;
  std::deque<Entry> entries_;
  std::uint64_t last_serial_ = 0;
};

}  // namespace vuora
