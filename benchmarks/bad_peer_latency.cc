// Measures one session's frame latency on loopback while a bad peer loads the same worker thread.
//
// Usage: bad_peer_latency [WORKER_COUNT]    (default: 1)

#include <fmt/core.h>
#include <vuora/vuora.h>

#include "core/transport/datagram_format.h"
#include "gateway/data_plane/data_plane.h"
#include "platform/io/address.h"
#include "platform/io/process_settings.h"
#include "platform/io/tcp_socket.h"
#include "platform/io/udp_socket.h"
#include "support/gateway_fakes.h"
#include "support/raw_endpoint.h"

namespace vuora {
namespace {

constexpr SessionId kGoodSessionId = 1;
constexpr int kFrameCount = 500;
constexpr Duration kFrameInterval = 3ms;

class MeasuredSession {
 public:
  explicit MeasuredSession(const DataPlaneConfig& gateway) {
    open_endpoint(vuora_open_desktop, vuora_desktop_config{.handle_keyframe_grant = handle_grant}, Role::desktop,
                  gateway.desktop_bind_address, desktop_);
    open_endpoint(vuora_open_client, vuora_client_config{.handle_frame = handle_frame}, Role::client,
                  gateway.client_bind_address, client_);
    if (!wait_until([&] { return has_grant_.load(); })) throw std::runtime_error("the session did not start");
  }

  ~MeasuredSession() {
    vuora_destroy_session(desktop_);
    vuora_destroy_session(client_);
  }

  /// Returns the sorted latencies of the shown frames. Each frame carries its submit time.
  std::vector<Duration> stream_frames() {
    ByteVector payload(4'000);
    for (int index = 0; index < kFrameCount; ++index) {
      const Timestamp now = get_monotonic_time();
      std::memcpy(payload.data(), &now, sizeof(now));
      const vuora_frame frame{
          .data = payload.data(), .size = payload.size(), .is_keyframe = has_grant_.exchange(false)};
      vuora_submit_frame(desktop_, &frame, nullptr);
      std::this_thread::sleep_for(kFrameInterval);
    }
    const std::scoped_lock lock(mutex_);
    std::ranges::sort(latencies_);
    return std::exchange(latencies_, {});
  }

 private:
  void open_endpoint(auto open, auto config, Role role, const SocketAddress& address, vuora_session*& session) {
    const std::string token = format_token(FakePolicy::create_token(kGoodSessionId, role));
    const std::string address_text = format_address(address);
    const char* const address_pointer = address_text.c_str();
    config.session = {token.c_str(), &address_pointer, 1, this};
    if (open(&config, &session) != VUORA_OK) throw std::runtime_error(vuora_get_last_error());
  }

  static void handle_grant(void* self, const vuora_keyframe_grant* /*grant*/) {
    static_cast<MeasuredSession*>(self)->has_grant_ = true;
  }

  static void handle_frame(void* self, const vuora_frame_outcome* outcome) {
    if (outcome->loss_reason != nullptr) return;
    auto& session = *static_cast<MeasuredSession*>(self);
    const std::scoped_lock lock(session.mutex_);
    session.latencies_.push_back(get_monotonic_time() -
                                 Timestamp{Duration{load_header<std::int64_t>({outcome->data, outcome->size})}});
  }

  std::atomic<bool> has_grant_ = false;
  std::mutex mutex_;
  std::vector<Duration> latencies_;
  vuora_session* desktop_ = nullptr;
  vuora_session* client_ = nullptr;
};

SocketAddress find_free_address() { return get_local_address(open_tcp_listener(resolve_address("127.0.0.1:0")).get()); }

void run_benchmark(std::size_t worker_count) {
  raise_descriptor_limit();
  const FakePolicy policy;
  FakeLedger ledger;
  const DataPlaneConfig config{.core = {.shard_count = worker_count},
                               .desktop_bind_address = find_free_address(),
                               .client_bind_address = find_free_address()};
  DataPlane gateway(config, policy, ledger);
  MeasuredSession session(config);

  const auto measure_case = [&](std::string_view name, Rejection rejection, const std::function<void()>& misbehave) {
    const std::uint64_t start_count = gateway.get_status().counters.rejection_counts[rejection];
    const std::jthread bad_peer([&](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(100us)) misbehave();
    });
    const std::vector<Duration> latencies = session.stream_frames();
    fmt::print("{},{},{:.3f},{:.3f},{}\n", name, latencies.size(), to_milliseconds(latencies.at(latencies.size() / 2)),
               to_milliseconds(latencies.at(latencies.size() * 99 / 100)),
               gateway.get_status().counters.rejection_counts[rejection] - start_count);
  };
  const auto measure_flood = [&](std::string_view name, const DesktopToGateway& message) {
    RawEndpoint desktop(config.desktop_bind_address, FakePolicy::create_token(kGoodSessionId + 1, Role::desktop));
    desktop.send_messages(Hello{});
    measure_case(name, Rejection::message_rate_limit, [&] { desktop.send_messages(message, 1'000); });
  };

  session.stream_frames();
  fmt::print("case,shown_frames,p50_ms,p99_ms,rejections\n");
  measure_case("none", Rejection::message_rate_limit, [] {});

  const FileDescriptor socket = open_udp_socket(resolve_address("127.0.0.1:0"), {});
  const ClientHeader header{.type = DatagramType::feedback, .session_id = kGoodSessionId, .nonce = 1 << 30};
  ByteVector datagram(100);
  std::memcpy(datagram.data(), &header, sizeof(header));
  std::vector batch(4, OutgoingSegments{datagram, datagram.size(), config.client_bind_address});
  measure_case("forged_datagrams", Rejection::invalid_datagram, [&] { UdpSender().send_batch(socket.get(), batch); });

  std::vector<FileDescriptor> sockets;
  measure_case("stalled_handshakes", Rejection::handshake_limit, [&] {
    if (sockets.size() < 5'000) sockets.push_back(start_tcp_connect(config.client_bind_address));
  });

  const ByteVector payload(1'000);
  measure_flood("cursor_flood", CursorUpdate{});
  measure_flood("audio_flood", EndToEndMessage{EndToEndChannel::audio, payload});
  measure_flood("unread_replies", Activate{});
}

}  // namespace
}  // namespace vuora

int main(int argc, char** argv) { vuora::run_benchmark(argc > 1 ? std::stoul(argv[1]) : 1); }
