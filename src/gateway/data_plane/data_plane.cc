#include "gateway/data_plane/data_plane.h"

#include <netinet/in.h>
#include <spdlog/spdlog.h>

#include <cmath>
#include <future>

#include "gateway/data_plane/shard_steering.h"
#include "gateway/data_plane/worker_pool.h"
#include "gateway/webtransport/webtransport_acceptor.h"
#include "platform/io/clock.h"
#include "platform/io/process_settings.h"
#include "platform/io/socket_option.h"

namespace vuora {
namespace {

/// A thread usually carries two such workers. They get one each when small messages, such as audio, double their load.
constexpr WireRate kRatePerShard = WireRate::from_mbps(1'250);
constexpr double kSessionsPerShard = 250;
/// Longer than kMaxLoneStall, which moves no session.
constexpr Duration kStaleDialAge = 400ms;
constexpr Duration kStaleDialDelay = 1s;

void set_dscp(int socket, int dscp) {
  const int traffic_class = dscp << 2;  // The low two bits are for ECN.
  // An IPv6 socket uses IP_TOS for its IPv4 peers.
  set_socket_option(socket, IPPROTO_IP, IP_TOS, traffic_class);
  if (get_socket_option<int>(socket, SOL_SOCKET, SO_DOMAIN) == AF_INET6) {
    set_socket_option(socket, IPPROTO_IPV6, IPV6_TCLASS, traffic_class);
  }
}

/// Returns one socket per shard, all on `address`.
std::vector<FileDescriptor> open_shard_sockets(const SocketAddress& address, Role role, std::size_t shard_count,
                                               bool report_destination = false) {
  // Without this exclusive bind, a second gateway on the same port would silently join the first one's socket group.
  static_cast<void>(open_udp_socket(address, {}));
  const UdpSocketOptions options{.enable_gro = false,
                                 .reuse_port = true,
                                 .report_errors = role == Role::client,
                                 .report_destination = report_destination};
  std::vector<FileDescriptor> sockets(shard_count);
  for (FileDescriptor& socket : sockets) socket = open_udp_socket(address, options);
  attach_steering_program(sockets.front().get(), shard_count);
  const SocketBufferSizes sizes = get_buffer_sizes(sockets.front().get());
  if (role == Role::client &&
      (sizes.receive_bytes < options.receive_buffer_bytes || sizes.send_bytes < options.send_buffer_bytes)) {
    spdlog::warn(
        "UDP buffers are {} bytes for receiving and {} for sending; set net.core.rmem_max to {} and net.core.wmem_max "
        "to {}",
        sizes.receive_bytes, sizes.send_bytes, options.receive_buffer_bytes, options.send_buffer_bytes);
  }
  return sockets;
}

}  // namespace

std::size_t choose_shard_count(WireRate uplink_rate, std::size_t session_count) {
  const std::size_t max_count = std::clamp<std::size_t>(count_available_cores(), 1, kMaxShardCount);
  const double needed_count =
      std::max(uplink_rate / kRatePerShard, static_cast<double>(session_count) / kSessionsPerShard);
  return std::min(static_cast<std::size_t>(std::ceil(needed_count)), max_count);
}

double choose_handshake_core_count() {
  const double core_count = count_available_cores();
  return std::min(std::min(core_count, read_cpu_quota().value_or(core_count)) / 4, 2.0);
}

DataPlane::DataPlane(const DataPlaneConfig& config, const AccessPolicy& policy, LedgerSink& ledger)
    : core_(config.core, policy, ledger, get_monotonic_time()) {
  std::vector<std::unique_ptr<Worker>> workers;
  std::vector<FileDescriptor> ingest_sockets =
      open_shard_sockets(config.desktop_bind_address, Role::desktop, config.core.shard_count);
  const bool has_webtransport = config.browser_transport == BrowserTransport::webtransport;
  std::vector<FileDescriptor> client_sockets =
      open_shard_sockets(config.client_bind_address, Role::client, config.core.shard_count,
                         has_webtransport && config.client_bind_address.ip == SocketAddress{}.ip);
  if (has_webtransport) {
    const bool has_certificate = !config.browser_certificate.certificate_file.empty();
    quic_router_ = std::make_unique<QuicRouter>(config.core.shard_count, has_certificate);
    webtransport_acceptor_ = std::make_unique<WebTransportAcceptor>(*quic_router_, client_sockets.front().get());
  }
  for (FileDescriptor& socket : client_sockets) {
    set_dscp(socket.get(), config.dscp);
    const std::size_t shard_index = workers.size();
    workers.push_back(std::make_unique<Worker>(
        core_, shard_index, std::move(socket), std::move(ingest_sockets[shard_index]),
        config.create_tracer ? config.create_tracer(shard_index) : nullptr, quic_router_.get()));
  }
  pool_ = std::make_unique<WorkerPool>(std::move(workers), core_.get_uplink());
  const auto find_key = [&policy](std::uint32_t key_id) { return policy.find_key(key_id); };
  const auto assign_connection = [this, dscp = config.dscp](AcceptedConnection connection) {
    if (connection.claims.role == Role::client) set_dscp(connection.socket.get(), dscp);
    Worker& worker = *pool_->get_workers()[core_.get_shard_index(connection.claims.session_id)];
    worker.add_connection(std::move(connection));
  };
  const TlsAcceptor::Callbacks callbacks{.find_key = find_key,
                                         .handle_connection = assign_connection,
                                         .admit_dial = std::bind_front(&DataPlane::admit_dial, this),
                                         .record_cost = std::bind_front(&GatewayCore::record_handshake_cost, &core_)};
  const HandshakeLimits limits{
      .thread_count = static_cast<std::size_t>(std::ceil(config.core.handshake_budget.core_count)),
      .stale_dial_age = kStaleDialAge,
      .stale_dial_delay = kStaleDialDelay};
  acceptors_.push_back(std::make_unique<TlsAcceptor>(config.desktop_bind_address, Role::desktop, callbacks, limits));
  start_client_acceptors(config, callbacks, limits);
}

/// A browser's connection leaves the client acceptor for its WebSocket handshake, and then returns to it.
void DataPlane::start_client_acceptors(const DataPlaneConfig& config, TlsAcceptor::Callbacks callbacks,
                                       HandshakeLimits limits) {
  std::promise<TlsAcceptor*> client_acceptor;
  GreetingSource get_greeting;
  if (webtransport_acceptor_) get_greeting = [this] { return webtransport_acceptor_->list_certificate_hashes(); };
  websocket_acceptor_ = std::make_unique<WebSocketAcceptor>(
      config.browser_certificate,
      [acceptor = client_acceptor.get_future().share()](FileDescriptor socket, const SocketAddress& peer_address,
                                                        std::unique_ptr<StreamLayer> layer) {
        acceptor.get()->add_connection(std::move(socket), peer_address, std::move(layer));
      },
      WebSocketLimits{}, get_greeting);
  callbacks.is_foreign_connection = std::bind_front(&WebSocketAcceptor::supports_connection, websocket_acceptor_.get());
  callbacks.handle_foreign_connection = std::bind_front(&WebSocketAcceptor::add_connection, websocket_acceptor_.get());
  acceptors_.push_back(std::make_unique<TlsAcceptor>(config.client_bind_address, Role::client, callbacks, limits));
  client_acceptor.set_value(acceptors_.back().get());
}

std::optional<DialRefusal> DataPlane::admit_dial(const TokenClaims& claims, DialRequest request) {
  std::optional<DialRefusal> refusal = core_.admit_dial(claims, request, get_monotonic_time());
  const std::scoped_lock lock(dial_counter_mutex_);
  ++(refusal ? dial_counters_.refused_counts[refusal->reason] : dial_counters_.admitted_counts)[request.purpose];
  return refusal;
}

DialCounters DataPlane::get_dial_counters() const {
  const std::scoped_lock lock(dial_counter_mutex_);
  return dial_counters_;
}

DataPlane::~DataPlane() { websocket_acceptor_->stop_thread(); }

void DataPlane::check_access(std::optional<SessionId> session_id) {
  if (session_id) {
    pool_->get_workers()[core_.get_shard_index(*session_id)]->check_access(session_id);
    return;
  }
  for (const auto& worker : pool_->get_workers()) worker->check_access(std::nullopt);
}

GatewayStatus DataPlane::get_status() {
  GatewayStatus status;
  for (const auto& worker : pool_->get_workers()) worker->collect_status(status);
  for (const HandshakeCounters& handshakes :
       {acceptors_[0]->get_counters(), acceptors_[1]->get_counters(), websocket_acceptor_->get_counters(),
        webtransport_acceptor_ ? webtransport_acceptor_->get_counters() : HandshakeCounters{}}) {
    status.counters.rejection_counts[Rejection::handshake_failed] += handshakes.failed_count;
    status.counters.rejection_counts[Rejection::handshake_timeout] += handshakes.timeout_count;
    status.counters.rejection_counts[Rejection::handshake_limit] += handshakes.evicted_count;
  }
  return status;
}

}  // namespace vuora
