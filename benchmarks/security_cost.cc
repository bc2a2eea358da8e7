// Measures the cost of the two AEAD implementations and of the TLS handshake.

#include <fmt/core.h>
#include <poll.h>

#include <latch>
#include <thread>

#include "core/protocol/gcm_key.h"
#include "platform/io/address.h"
#include "platform/io/clock.h"
#include "platform/io/key_file.h"
#include "platform/io/process_settings.h"
#include "platform/io/tcp_socket.h"
#include "platform/io/tls_acceptor.h"
#include "platform/io/tls_handshake.h"

namespace vuora {
namespace {

constexpr Duration kTimeout = 10s;

void measure_sealing(std::string_view name, const std::unique_ptr<GcmKey>& key) {
  constexpr int kMessageCount = 200'000;
  if (!key) return;
  for (const std::size_t size : {64, 1'400}) {
    const ByteVector header(20);
    const ByteVector plaintext(size);
    ByteVector output(size + kAeadTagSize);
    const Timestamp start_time = get_monotonic_time();
    for (int count = 0; count < kMessageCount; ++count) key->seal_message({}, header, plaintext, output.data());
    const Duration duration = (get_monotonic_time() - start_time) / kMessageCount;
    fmt::print("{}: {} ns to seal {} bytes\n", name, duration.count(), size);
  }
}

void measure_handshakes(std::size_t stalled_count) {
  constexpr int kHandshakeCount = 1'000;
  constexpr int kClientThreadCount = 4;  // Enough to keep the acceptor's one thread busy.
  const ClusterKey key = generate_cluster_key(1);
  std::latch accepted(kHandshakeCount);
  const TlsAcceptor acceptor(
      resolve_address("127.0.0.1:0"), Role::client, [&](std::uint32_t /*key_id*/) { return key; },
      [&](AcceptedConnection /*connection*/) { accepted.count_down(); });
  std::vector<FileDescriptor> stalled_sockets(stalled_count);
  for (FileDescriptor& socket : stalled_sockets) {
    socket = start_tcp_connect(acceptor.get_address());
    std::ignore = wait_for_socket(socket.get(), POLLOUT, get_monotonic_time() + kTimeout);
  }
  const Timestamp start_time = get_monotonic_time();
  std::array<std::jthread, kClientThreadCount> threads;
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int count = 0; count < kHandshakeCount / kClientThreadCount; ++count) {
        std::ignore = connect_tls(acceptor.get_address(), issue_token(key, {}), kTimeout);
      }
    });
  }
  accepted.wait();
  fmt::print("{:.0f} ms for {} handshakes after {} stalled ones\n", to_milliseconds(get_monotonic_time() - start_time),
             kHandshakeCount, stalled_count);
}

}  // namespace
}  // namespace vuora

int main() {
  using namespace vuora;
  raise_descriptor_limit();
  const std::array<std::uint8_t, GcmKeyBytes::extent> key{};
  measure_sealing("OpenSSL", create_openssl_gcm_key(key));
  measure_sealing("intel-ipsec-mb", create_ipsec_mb_gcm_key(key));
  for (const std::size_t stalled_count : {0, 5'000}) measure_handshakes(stalled_count);
}
