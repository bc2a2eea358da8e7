#pragma once

#include <deque>

#include "protocol/messages.h"

namespace vuora {

/// Holds the last ledger records of past connections until two gateways have confirmed that they are on disk.
class HandoverQueue {
 public:
  using Record = std::variant<GatewayRecord, ClientRecord, SignedCheckpoint>;

  /// The progress of one link. A handover's id is the serial number of its last record.
  struct Cursor {
    std::uint64_t sent_serial = 0;
    std::uint64_t confirmed_serial = 0;
    Timestamp retry_time = Timestamp::min();
  };

  /// A full queue drops its oldest record.
  void add_record(const Record& record);

  /// Returns the message to send to `gateway_id`, if one is due. It is repeated until its receipt arrives.
  [[nodiscard]] std::optional<LedgerHandover> poll_handover(GatewayId gateway_id, Cursor& cursor, Timestamp now);
  void handle_receipt(GatewayId gateway_id, const LedgerReceipt& receipt, Timestamp now);
  /// Returns whether the last poll_handover with `cursor` found no record that its gateway has yet to confirm.
  [[nodiscard]] bool is_confirmed(const Cursor& cursor) const { return cursor.confirmed_serial == last_serial_; }

 private:
  struct Entry {
    std::uint64_t serial = 0;
    Record record;
    std::optional<GatewayId> first_holder;
    Timestamp expiry_time = kNever;
  };

  std::deque<Entry> entries_;
  std::uint64_t last_serial_ = 0;
};

}  // namespace vuora
