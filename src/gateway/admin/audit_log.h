#pragma once

#include "core/session/gateway/session_event.h"
#include "gateway/admin/json_table.h"
#include "platform/io/periodic_task.h"

namespace vuora {

/// Writes one JSON line to standard error for each token, policy change, connection and move, whatever the log's level
/// and format. Thread-safe.
class AuditLog final : public SessionEventSink {
 public:
  explicit AuditLog(GatewayId gateway_id);
  /// Writes the queued events.
  ~AuditLog() override;

  /// Writes the line before it returns. `fields` must hold no secret.
  void write_event(std::string_view name, const Json& fields) const;
  /// Queues `event` for another thread, so that a blocked standard error stalls no stream.
  void record_event(SessionEvent event) override;

 private:
  void write_line(WallTime time, std::string_view name, const Json& fields) const;
  void write_queued_events();

  GatewayId gateway_id_;
  std::mutex mutex_;
  std::vector<std::pair<WallTime, SessionEvent>> events_;
  std::uint64_t dropped_event_count_ = 0;
  std::optional<PeriodicTask> task_;
};

}  // namespace vuora
