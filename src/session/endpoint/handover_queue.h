#pragma once

#include <deque>

#include "protocol/messages.h"

namespace vuora {

/// Holds the last ledger records of past connections until a gateway confirms that they are on its disk.
class HandoverQueue {
 public:
  using Record = std::variant<GatewayRecord, ClientRecord>;

  /// A full queue ignores the record. The connection's own gateway has written the first copy.
  void add_record(const Record& record);
  [[nodiscard]] bool is_empty() const { return records_.empty(); }
  [[nodiscard]] bool is_due(Timestamp now) const { return !is_empty() && now >= retry_time_; }
  /// Returns the gateway whose connections the next handover describes. The queue must not be empty.
  [[nodiscard]] GatewayId get_origin_gateway() const;

  /// Returns the message to send. It is due again, unchanged, until its receipt arrives.
  [[nodiscard]] LedgerHandover start_handover(Timestamp now);
  void handle_receipt(const LedgerReceipt& receipt);

 private:
  std::deque<Record> records_;
  std::uint64_t handover_id_ = 1;
  std::size_t unconfirmed_count_ = 0;  // The leading records that handover `handover_id_` holds.
  Timestamp retry_time_ = Timestamp::min();
};

}  // namespace vuora
