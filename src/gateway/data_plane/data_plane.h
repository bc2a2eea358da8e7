#pragma once

#include <functional>
#include <memory>

#include "core/session/gateway/gateway_core.h"
#include "core/session/gateway/gateway_tracer.h"
#include "gateway/data_plane/cpu_quota_monitor.h"
#include "gateway/webtransport/browser_transport.h"
#include "platform/io/tls_acceptor.h"
#include "platform/websocket/websocket_acceptor.h"

namespace vuora {

class QuicRouter;
class WebTransportAcceptor;
class WorkerPool;

struct DataPlaneConfig {
  GatewayCoreConfig core;  // One worker runs each shard.
  SocketAddress desktop_bind_address;
  SocketAddress client_bind_address;  // TCP and UDP.
  int dscp = 0;                       // Marks what is sent to clients.
  CertificateFiles browser_certificate;
  BrowserTransport browser_transport = BrowserTransport::webtransport;
  /// Optional. Called once for each shard.
  std::function<std::unique_ptr<GatewayTracer>(std::size_t shard_index)> create_tracer;
};

/// Returns the number of workers that suits `uplink_rate` and `session_count` on this machine.
[[nodiscard]] std::size_t choose_shard_count(WireRate uplink_rate, std::size_t session_count);

/// Returns HandshakeBudget::core_count for this machine: a quarter of its cores, and at most two.
[[nodiscard]] double choose_handshake_core_count();

/// The gateway's sockets, handshake threads and worker threads. Every method is thread-safe.
class DataPlane {
 public:
  /// Binds the sockets and starts the threads. Throws if an address cannot be bound.
  DataPlane(const DataPlaneConfig& config, const AccessPolicy& policy, LedgerSink& ledger);
  /// Closes every connection and its ledger record, which takes at most a second.
  ~DataPlane();

  [[nodiscard]] GatewayCore& get_core() { return core_; }
  /// Waits for one cycle of each worker.
  [[nodiscard]] GatewayStatus get_status();
  [[nodiscard]] DialCounters get_dial_counters() const;
  /// Applies the access policy to one session, or to all. Returns once the resulting messages have been sent.
  void check_access(std::optional<SessionId> session_id);

 private:
  std::optional<DialRefusal> admit_dial(const TokenClaims& claims, DialRequest request);
  void start_client_acceptors(const DataPlaneConfig& config, TlsAcceptor::Callbacks callbacks, HandshakeLimits limits);

  GatewayCore core_;
  CpuQuotaMonitor quota_monitor_{core_.get_uplink().get_cpu_meter()};
  mutable std::mutex dial_counter_mutex_;
  DialCounters dial_counters_;
  std::unique_ptr<QuicRouter> quic_router_;  // Null without WebTransport, like its acceptor.
  std::unique_ptr<WorkerPool> pool_;
  std::unique_ptr<WebTransportAcceptor> webtransport_acceptor_;
  std::unique_ptr<WebSocketAcceptor> websocket_acceptor_;
  std::vector<std::unique_ptr<TlsAcceptor>> acceptors_;
};

}  // namespace vuora
