#pragma once

#include <memory>
#include <span>
#include <string_view>

#include "core/protocol/ledger_records.h"

namespace vuora {

class PrefetchList;

/// The storage of one open connection's records. What a call wrote survives a crash of the process at any later
/// instruction. Only the thread that owns the connection calls it, and no call blocks or allocates.
/// The owner writes the closed gateway record before it destroys the slot.
class LedgerSlot {
 public:
  virtual ~LedgerSlot() = default;

  /// Declares that a send call with `traffic` is about to start. The next gateway record settles it.
  virtual void write_intent(Traffic traffic) = 0;
  virtual void write_gateway_record(const GatewayRecord& record) = 0;
  virtual void write_client_record(const ClientRecord& record) = 0;
  virtual void write_account(std::string_view account) = 0;
  /// Asks for the records to go to the archive at once, because neither endpoint has confirmed a copy of them.
  virtual void request_upload() = 0;
  virtual void list_hot_memory(PrefetchList& list) const = 0;
};

/// The ledger as sending threads see it. Thread-safe. No call waits for a disk.
class LedgerSink {
 public:
  virtual ~LedgerSink() = default;

  /// Returns null if every slot is in use. The gateway then refuses the connection.
  [[nodiscard]] virtual std::unique_ptr<LedgerSlot> open_slot(const ConnectionIdentity& identity,
                                                              std::string_view account) = 0;

  /// Stores records that an endpoint carried from another connection. Returns a ticket for is_durable, or nothing if
  /// the backlog is full or the session exceeded its rate. The caller has verified each record's session id.
  [[nodiscard]] virtual std::optional<std::uint64_t> store_handover(std::span<const GatewayRecord> gateway_records,
                                                                    std::span<const ClientRecord> client_records,
                                                                    std::string_view account) = 0;
  [[nodiscard]] virtual bool is_durable(std::uint64_t ticket) const = 0;
};

}  // namespace vuora
