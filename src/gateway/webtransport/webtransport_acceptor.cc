#include "gateway/webtransport/webtransport_acceptor.h"

#include <fcntl.h>

#include "core/protocol/datagram_prefix.h"
#include "core/session/gateway/shard_hash.h"
#include "platform/io/clock.h"
#include "platform/io/process_settings.h"

namespace vuora {
namespace {

/// No peer is authenticated during these handshakes.
constexpr double kMaxAcceptorCpuFraction = 0.5;

}  // namespace

WebTransportAcceptor::WebTransportAcceptor(QuicRouter& router, int udp_socket)
    : router_(router), socket_(check_system_call(::fcntl(udp_socket, F_DUPFD_CLOEXEC, 0), "duplicate UDP socket")) {
  epoll_.change_interest(EPOLL_CTL_ADD, stop_event_.get_descriptor(), EPOLLIN);
  epoll_.change_interest(EPOLL_CTL_ADD, router_.get_inbox(QuicRouter::kAcceptor).get_descriptor(), EPOLLIN);
  thread_ = std::jthread(std::bind_front(&WebTransportAcceptor::run_thread, this));
}

WebTransportAcceptor::~WebTransportAcceptor() {
  thread_.request_stop();
  stop_event_.signal_event();
  thread_.join();
}

std::string WebTransportAcceptor::list_certificate_hashes() { return certificates_.list_hashes(get_wall_time()); }

QuicCredentials WebTransportAcceptor::get_credentials() { return certificates_.get_credentials(get_wall_time()); }

HandshakeCounters WebTransportAcceptor::get_counters() const {
  const std::scoped_lock lock(counter_mutex_);
  return counters_;
}

void WebTransportAcceptor::run_thread(const std::stop_token& stop_token) {
  set_thread_name("vuora-quic");
  CpuBudget budget(kMaxAcceptorCpuFraction);
  std::array<epoll_event, 2> events{};
  while (!stop_token.stop_requested()) {
    std::this_thread::sleep_until(budget.get_ready_time());
    if (!listener_.has_ready_turn()) {
      const Duration timeout = std::clamp<Duration>(listener_.get_next_timeout() - get_monotonic_time(), 0s, 1h);
      std::ignore = epoll_.read_events(events, timeout);
    }
    const Duration start_time = get_thread_cpu_time();
    read_packets();
    // A flood of first packets leaves half of the time to the peers that have proved their address.
    const Duration end_time = 2 * get_thread_cpu_time() - start_time;
    while (listener_.has_ready_turn()) {
      listener_.run_turn(get_monotonic_time());
      if (get_thread_cpu_time() >= end_time) break;
    }
    budget.charge_time(get_thread_cpu_time() - start_time, get_monotonic_time());
    const std::scoped_lock lock(counter_mutex_);
    counters_ = listener_.get_counters();
  }
}

void WebTransportAcceptor::read_packets() {
  router_.get_inbox(QuicRouter::kAcceptor).take_batch(batch_);
  const Timestamp now = get_monotonic_time();
  batch_.visit_packets([&](const QuicPacket& packet, Timestamp arrival_time) {
    // The connection may have moved while the packet was queued.
    const std::optional<QuicKey> key = read_quic_key(packet.bytes);
    if (key && router_.find_owner(*key).value_or(QuicRouter::kAcceptor) != QuicRouter::kAcceptor) {
      std::ignore = router_.route_packet(packet, arrival_time, QuicRouter::kAcceptor);
    } else {
      listener_.handle_packet(packet, now);
    }
  });
  listener_.handle_timeout(now);
}

bool WebTransportAcceptor::send_packet(const QuicPacket& packet) {
  OutgoingSegments segments{packet.bytes, packet.bytes.size(), packet.peer_address};
  if (packet.local_address != SocketAddress{}) segments.source = &packet.local_address;
  sender_.send_batch(socket_.get(), {&segments, 1});
  return segments.accepted_count > 0;
}

void WebTransportAcceptor::handle_connection(OpenedConnection opened, std::vector<ByteVector> unread_packets) {
  const std::size_t owner =
      compute_shard_index(read_session_id(opened.first_datagram).value_or(0), router_.get_shard_count());
  QuicInbox& inbox = router_.get_inbox(owner);
  QuicPacket packet{.peer_address = opened.peer_address};
  // The worker may remove the key as soon as it has the connection. A packet that arrives in between is lost.
  router_.set_owner(opened.connection->get_key(), owner, opened.peer_address);
  inbox.push_connection(std::move(opened));
  for (const ByteVector& bytes : unread_packets) {
    packet.bytes = bytes;
    std::ignore = inbox.push_packet(packet, get_monotonic_time(), true);
  }
}

}  // namespace vuora
