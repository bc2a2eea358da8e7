#pragma once

#include "core/session/gateway/connection_event.h"
#include "platform/io/log_queue.h"
#include "platform/io/periodic_task.h"
#include "platform/text/json_table.h"

namespace vuora {

/// Writes one JSON line to the log's output for each token, policy change, connection and move, whatever the log's
/// level and format. Thread-safe.
class AuditLog final : public ConnectionEventSink {
 public:
  AuditLog(GatewayId gateway_id, LogQueue& output);
  /// Writes the queued events.
  ~AuditLog() override;

  /// Writes the line before it returns, unless the output is blocked. `fields` must hold no secret.
  void write_event(std::string_view name, const Json& fields) const;
  /// Queues `event` for another thread, which formats it.
  void record_event(ConnectionEvent event) override;

 private:
  void write_line(WallTime time, std::string_view name, const Json& fields) const;
  /// Returns false if the output dropped the line.
  [[nodiscard]] bool queue_line(WallTime time, std::string_view name, const Json& fields) const;
  void write_queued_events();

  GatewayId gateway_id_;
  LogQueue& output_;
  std::mutex mutex_;
  std::vector<std::pair<WallTime, ConnectionEvent>> events_;
  mutable std::atomic<std::uint64_t> dropped_event_count_ = 0;
  std::optional<PeriodicTask> task_;
};

}  // namespace vuora
