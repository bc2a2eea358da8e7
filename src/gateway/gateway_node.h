#pragma once

#include <atomic>

#include "admin/policy_store.h"
#include "archive/ledger_service.h"
#include "gateway/data_plane.h"
#include "gateway/gateway_config.h"

namespace vuora {

using TracerFactory = decltype(DataPlaneConfig::create_tracer);

/// A running gateway. Its members start in declaration order and stop in reverse order.
class GatewayNode {
 public:
  /// `config` must be valid. `create_tracer` may be empty.
  GatewayNode(GatewayConfig config, const TracerFactory& create_tracer);

  void start_drain();
  [[nodiscard]] std::size_t get_active_session_count() { return data_plane_.get_core().get_active_session_count(); }
  /// Returns whether another gateway can take a session.
  [[nodiscard]] bool has_drain_destination() const;

 private:
  GatewayConfig config_;
  std::atomic<bool> is_draining_ = false;
  PolicyStore policy_;
  LedgerService ledger_;
  DataPlane data_plane_;
  std::optional<HttpServer> admin_server_;
};

}  // namespace vuora
