#include "endpoint/address_change_detector.h"

#include <boost/asio/generic/stream_protocol.hpp>
#include <boost/asio/io_context.hpp>

#include "platform/io/address.h"
#include "platform/io/clock.h"

namespace vuora {

/// A TCP connection attempt that sends no data.
struct TcpProbe {
  boost::asio::generic::stream_protocol::socket socket;
  Timestamp connect_time = kNever;
};

namespace {

using boost::asio::generic::stream_protocol;
using boost::system::error_code;

/// How often a client whose datagrams get no answer checks its route. A failover starts much later.
constexpr Duration kAddressCheckInterval = 100ms;
/// Covers one lost SYN at a round trip of 600 ms. It is also the least time between two series of probes from one
/// address.
constexpr Duration kProbeTimeout = 2s;
/// Allows for jitter between the answers to the two probes.
constexpr Duration kOldAddressGracePeriod = 50ms;

stream_protocol::endpoint convert_to_endpoint(const SocketAddress& address) {
  sockaddr_storage storage{};
  const socklen_t length = encode_sockaddr(address, storage);
  return {&storage, static_cast<std::size_t>(length)};
}

/// Returns the local address of `socket` with port 0.
SocketAddress get_source_address(int socket) {
  SocketAddress address = get_local_address(socket);
  address.port = 0;
  return address;
}

SocketAddress look_up_route_source(const SocketAddress& peer_address) {
  const stream_protocol::endpoint peer = convert_to_endpoint(peer_address);
  const FileDescriptor socket = open_nonblocking_socket(peer.protocol().family(), SOCK_DGRAM);
  check_system_call(::connect(socket.get(), peer.data(), static_cast<socklen_t>(peer.size())), "connect UDP socket");
  return get_source_address(socket.get());
}

/// Appends to `probes`, unless `source_address` cannot be bound. Releasing a probe closes its socket.
void start_probe(boost::asio::io_context& context, const SocketAddress& source_address,
                 const SocketAddress& peer_address, std::vector<std::shared_ptr<TcpProbe>>& probes) {
  const stream_protocol::endpoint source = convert_to_endpoint(source_address);
  FileDescriptor descriptor = open_nonblocking_socket(source.protocol().family(), SOCK_STREAM);
  if (::bind(descriptor.get(), source.data(), static_cast<socklen_t>(source.size())) != 0) return;
  auto probe = std::make_shared<TcpProbe>(TcpProbe{
      .socket = {context, source.protocol(), stream_protocol::socket::native_handle_type(descriptor.release())}});
  probe->socket.async_connect(convert_to_endpoint(peer_address), [weak_probe = std::weak_ptr(probe)](error_code error) {
    if (const auto self = weak_probe.lock(); self && !error) self->connect_time = get_monotonic_time();
  });
  probes.push_back(std::move(probe));
}

Timestamp find_first_connect_time(const std::vector<std::shared_ptr<TcpProbe>>& probes) {
  Timestamp time = kNever;
  for (const auto& probe : probes) time = std::min(time, probe->connect_time);
  return time;
}

}  // namespace

bool AddressChangeDetector::poll_address_change(Timestamp now) {
  check_time_ = std::min(check_time_, now + kAddressCheckInterval);
  if (now >= check_time_) {
    check_time_ = now + kAddressCheckInterval;
    try {
      update_probes(now);
    } catch (const std::runtime_error&) {
      cancel_probes();  // A new connection would fail too.
    }
  }
  const Timestamp connect_time = find_first_connect_time(new_address_probes_);
  if (connect_time == kNever) return false;
  if (old_address_probes_.empty()) return true;
  const bool does_old_address_work = has_stream_arrival_ || find_first_connect_time(old_address_probes_) != kNever;
  return !does_old_address_work && now - connect_time >= kOldAddressGracePeriod;
}

void AddressChangeDetector::record_arrival() {
  check_time_ = kNever;
  cancel_probes();
}

void AddressChangeDetector::update_probes(Timestamp now) {
  const SocketAddress old_address = get_source_address(socket_);
  const SocketAddress new_address = look_up_route_source(peer_address_);
  if (new_address == old_address) {
    cancel_probes();
    return;
  }
  if (new_address != probed_address_ || now >= probe_expiry_time_) {
    cancel_probes();
    probed_address_ = new_address;
    probe_expiry_time_ = now + kProbeTimeout;
    has_stream_arrival_ = false;
  } else if (new_address_probes_.empty() || find_first_connect_time(new_address_probes_) != kNever) {
    return;
  }
  // The kernel would repeat a lost SYN only after the session has failed over.
  start_probe(context_, old_address, peer_address_, old_address_probes_);
  start_probe(context_, new_address, peer_address_, new_address_probes_);
}

void AddressChangeDetector::cancel_probes() {
  new_address_probes_.clear();
  old_address_probes_.clear();
}

}  // namespace vuora
