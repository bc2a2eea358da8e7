#include "gateway/admin/audit_log.h"

#include <fmt/chrono.h>

#include <nlohmann/json.hpp>

#include "gateway/access/token_request.h"
#include "platform/io/address.h"
#include "platform/io/clock.h"

namespace vuora {
namespace {

/// About 15 MB. The start of 1,000 sessions causes 5,000 events.
constexpr std::size_t kMaxQueuedEventCount = 100'000;

Json describe_event(const ConnectionEvent& event) {
  Json fields{{"session_id", event.claims.session_id},
              {"account", event.claims.account},
              {"role", event.claims.get_role_name()},
              {"address", format_address(event.peer_address)}};
  if (event.claims.observer) fields.update(describe_observer(*event.claims.observer));
  switch (event.kind) {
    case ConnectionEventKind::connection_opened:
      fields["key_id"] = event.claims.key_id;
      break;
    case ConnectionEventKind::connection_closed:
      fields["reason"] = get_enum_name(event.close_reason);
      break;
    case ConnectionEventKind::session_activated:
      fields.update({{"cause", get_enum_name(event.cause)}, {"epoch", event.epoch}});
      break;
  }
  return fields;
}

}  // namespace

AuditLog::AuditLog(GatewayId gateway_id, LogQueue& output) : gateway_id_(gateway_id), output_(output) {
  task_.emplace("vuora-audit", [this] {
    write_queued_events();
    output_.save_waiting_lines();
    return 1s;  // For `events_dropped` and the waiting lines. record_event requests the other iterations.
  });
}

AuditLog::~AuditLog() {
  task_.reset();
  write_queued_events();
}

void AuditLog::write_event(std::string_view name, const Json& fields) const {
  write_line(get_wall_time(), name, fields);
  output_.flush_lines();
}

void AuditLog::record_event(ConnectionEvent event) {
  const std::scoped_lock lock(mutex_);
  if (events_.empty()) task_->request_iteration();
  if (events_.size() < kMaxQueuedEventCount) {
    events_.emplace_back(get_wall_time(), std::move(event));
  } else {
    ++dropped_event_count_;
  }
}

void AuditLog::write_line(WallTime time, std::string_view name, const Json& fields) const {
  if (!queue_line(time, name, fields)) ++dropped_event_count_;
}

bool AuditLog::queue_line(WallTime time, std::string_view name, const Json& fields) const {
  Json line{{"time", fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(std::chrono::system_clock::to_time_t(time)),
                                 time.time_since_epoch() % 1s / 1ms)},
            {"level", "info"},
            {"gateway_id", gateway_id_},
            {"message", "audit"},
            {"event", name}};
  line.update(fields);
  return output_.queue_line(format_json(line) + '\n');
}

void AuditLog::write_queued_events() {
  std::unique_lock lock(mutex_);
  const auto events = std::exchange(events_, {});
  lock.unlock();
  for (const auto& [time, event] : events) write_line(time, get_enum_name(event.kind), describe_event(event));
  const std::uint64_t count = dropped_event_count_;
  if (count > 0 && queue_line(get_wall_time(), "events_dropped", {{"count", count}})) dropped_event_count_ -= count;
}

}  // namespace vuora
