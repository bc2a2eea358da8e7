#include "endpoint/dial.h"

#include <boost/asio/generic/stream_protocol.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <list>

#include "core/base/error.h"
#include "endpoint/address_race.h"
#include "endpoint/weak_handler.h"
#include "platform/io/clock.h"
#include "platform/io/tcp_socket.h"

namespace vuora {
namespace {

namespace asio = boost::asio;
using asio::generic::stream_protocol;
using boost::system::error_code;

constexpr Duration kDialPollInterval = 5ms;
/// Once every address is being tried, only a refresh of the cache can add one.
constexpr Duration kExhaustedDialPollInterval = 100ms;
/// Longer than a handshake at a round trip of 600 ms, and leaves an application its answer within 3 s.
constexpr Duration kDialStallTimeout = 1800ms;
/// Allows for two retransmissions of the ClientHello.
constexpr Duration kHandshakeStallTimeout = 1s;
/// One address's rejection waits this long for the TCP handshake of the last address, which covers one lost SYN.
constexpr Duration kRejectionReportDelay = 1300ms;
/// Longer than any outage that a connection survives.
constexpr Duration kKeepaliveTimeout = 13s;

ConnectionError convert_proxy_status(int status_code) {
  // Some proxies answer wrong credentials with 401. A 5xx code says that the proxy cannot reach the gateway.
  if (status_code == 407 || status_code == 401) return ConnectionError::proxy_authentication_failed;
  return status_code / 100 == 5 ? ConnectionError::unreachable : ConnectionError::proxy_refused;
}

}  // namespace

/// The connection to one IP address. It has exactly one pending operation.
struct ConnectionAttempt {
  enum class Step : std::uint8_t { tcp_connect, proxy_request, tls_handshake };

  stream_protocol::socket socket;
  int descriptor = -1;  // Of `socket`.
  SocketAddress address;
  Step step = Step::tcp_connect;
  std::string proxy_response;
  std::unique_ptr<TlsHandshake> handshake;
  Timestamp start_time = get_monotonic_time();
  Timestamp handshake_stall_time = kNever;
};

class Dial : public std::enable_shared_from_this<Dial> {
 public:
  Dial(asio::io_context& context, const ConnectionOptions& options, Token token, DialRequest request,
       bool uses_min_segment_size, DialObserver& observer)
      : options_(options),
        token_(std::move(token)),
        request_(request),
        uses_min_segment_size_(uses_min_segment_size),
        observer_(observer),
        timer_(context) {}

  void select_route(const std::string& address) {
    try {
      target_ = split_address(address);
    } catch (const InputError&) {
      observer_.handle_dial_failure(ConnectionError::unreachable);
      return;
    }
    if (is_proxied(options_.proxy, target_)) {
      proxy_ = parse_proxy_url(options_.proxy.url);
      if (!proxy_) {
        observer_.handle_dial_failure(ConnectionError::proxy_invalid);
        return;
      }
    }
    advance_race();
  }

 private:
  friend ConnectionError get_pending_error(const Dial& dial);
  friend bool is_handshake_stalled(const Dial& dial);

  using Step = ConnectionAttempt::Step;

  void advance_race() {
    const Timestamp now = get_monotonic_time();
    const HostAndPort& next_hop = proxy_ ? proxy_->address : target_;
    const ResolvedHost host = options_.resolver->poll_addresses(next_hop.host, now);
    while (std::optional<SocketAddress> address = race_.poll_address(host, now)) {
      address->port = next_hop.port;
      start_attempt(*address);
      rejection_report_time_ = now + kRejectionReportDelay;
    }
    const bool has_connected = std::ranges::any_of(
        attempts_, [](const ConnectionAttempt& attempt) { return attempt.step != Step::tcp_connect; });
    if (race_.is_exhausted(host) &&
        (attempts_.empty() || (rejection_ && now >= rejection_report_time_ && !has_connected))) {
      observer_.handle_dial_failure(rejection_.value_or(get_current_error()));
      return;
    }
    timer_.expires_after(race_.is_exhausted(host) ? kExhaustedDialPollInterval : kDialPollInterval);
    timer_.async_wait(bind_weakly(*this, [this](error_code error) {
      if (!error) advance_race();
    }));
    if (now < stall_time_) return;
    stall_time_ = kNever;
    observer_.handle_dial_stall(get_current_error());
  }

  /// Names the step that the most advanced attempt has reached.
  [[nodiscard]] ConnectionError get_current_error() const {
    if (attempts_.empty()) {
      if (rejection_) return *rejection_;
      if (proxy_) return ConnectionError::proxy_unreachable;
      return race_.get_attempt_count() == 0 ? ConnectionError::name_not_resolved : ConnectionError::unreachable;
    }
    const Step step = std::ranges::max_element(attempts_, {}, &ConnectionAttempt::step)->step;
    if (step == Step::tcp_connect)
      return proxy_ ? ConnectionError::proxy_unreachable : ConnectionError::connect_timeout;
    return step == Step::proxy_request ? ConnectionError::proxy_timeout : ConnectionError::handshake_timeout;
  }

  void start_attempt(const SocketAddress& address) {
    sockaddr_storage storage{};
    const socklen_t length = encode_sockaddr(address, storage);
    const stream_protocol::endpoint endpoint(&storage, length);
    try {
      FileDescriptor descriptor = open_outgoing_tcp_socket(storage.ss_family);
      if (uses_min_segment_size_) select_min_segment_size(descriptor.get());
      // A client's heartbeats use UDP, so only this keeps the stream's NAT mapping, or detects its loss.
      if (token_.claims.role == Role::client) enable_tcp_keepalive(descriptor.get(), kKeepaliveTimeout);
      const int socket = descriptor.release();
      attempts_.push_back(
          {.socket = {timer_.get_executor(), endpoint.protocol(), stream_protocol::socket::native_handle_type(socket)},
           .descriptor = socket,
           .address = address});
    } catch (const std::system_error&) {
      race_.record_failure();
      return;
    }
    ConnectionAttempt& attempt = attempts_.back();
    attempt.socket.async_connect(
        endpoint, bind_weakly(*this, [this, &attempt](error_code error) { handle_connect_result(attempt, error); }));
  }

  void handle_connect_result(ConnectionAttempt& attempt, error_code error) {
    if (error) {
      abandon_attempt(attempt);
    } else if (proxy_) {
      attempt.step = Step::proxy_request;
      // An empty socket buffer holds the request. If the send fails, so does the read.
      std::ignore = send_to_socket(attempt.descriptor, view_as_bytes(format_connect_request(*proxy_, target_)));
      wait_for_input(attempt, &Dial::read_proxy_response);
    } else {
      start_handshake(attempt);
    }
  }

  void abandon_attempt(const ConnectionAttempt& attempt) {
    attempts_.remove_if([&](const ConnectionAttempt& other) { return &other == &attempt; });
    race_.record_failure();
    advance_race();
  }

  /// Another address may still work. authentication_failed takes precedence, because it makes a session switch tokens.
  void handle_rejection(const ConnectionAttempt& attempt, ConnectionError error) {
    if (!rejection_ || error == ConnectionError::authentication_failed) rejection_ = error;
    abandon_attempt(attempt);
  }

  void wait_for_input(ConnectionAttempt& attempt, void (Dial::*handler)(ConnectionAttempt&)) {
    attempt.socket.async_wait(asio::socket_base::wait_read, bind_weakly(*this, [this, &attempt, handler](error_code) {
                                std::invoke(handler, this, attempt);
                              }));
  }

  /// The gateway sends nothing before the ClientHello, so the read cannot take bytes of the handshake.
  void read_proxy_response(ConnectionAttempt& attempt) {
    std::array<std::uint8_t, 4'096> buffer;
    const TransferResult result = receive_from_socket(attempt.descriptor, buffer);
    attempt.proxy_response += view_as_text(ByteView(buffer).first(result.size));
    const std::optional<int> status_code = parse_connect_response(attempt.proxy_response);
    if (!status_code && (result.size > 0 || result.status == TransferStatus::would_block)) {
      wait_for_input(attempt, &Dial::read_proxy_response);
    } else if (status_code.value_or(0) / 100 == 2) {
      start_handshake(attempt);
    } else {
      handle_rejection(attempt, convert_proxy_status(status_code.value_or(0)));
    }
  }

  void start_handshake(ConnectionAttempt& attempt) {
    attempt.step = Step::tls_handshake;
    const Timestamp now = get_monotonic_time();
    attempt.handshake_stall_time = now + (now - attempt.start_time) + kHandshakeStallTimeout;
    attempt.handshake = std::make_unique<TlsHandshake>(attempt.descriptor, token_, request_);
    if (!parse_numeric_address(target_)) attempt.handshake->set_server_name(target_.host);
    advance_handshake(attempt);
  }

  void advance_handshake(ConnectionAttempt& attempt) {
    switch (attempt.handshake->advance_handshake()) {
      case HandshakeStatus::in_progress:
        wait_for_input(attempt, &Dial::advance_handshake);
        break;
      case HandshakeStatus::complete:
        finish_race(attempt);
        break;
      case HandshakeStatus::refused:
        // The gateway's other addresses would give the same answer. The copy outlives the dial.
        observer_.handle_dial_refusal(DialRefusal(attempt.handshake->get_refusal()));
        break;
      case HandshakeStatus::connection_closed:
        if (proxy_) {
          handle_rejection(attempt, ConnectionError::unreachable);  // The proxy itself was reached.
        } else {
          abandon_attempt(attempt);
        }
        break;
      case HandshakeStatus::authentication_failed:
        handle_rejection(attempt, ConnectionError::authentication_failed);
        break;
      case HandshakeStatus::version_mismatch:
        handle_rejection(attempt, ConnectionError::version_mismatch);
        break;
    }
  }

  void finish_race(ConnectionAttempt& winner) {
    if (race_.get_attempt_count() > 1) options_.resolver->set_preferred_version(winner.address.ip_version);
    observer_.handle_dial_success({.connection = {.socket = FileDescriptor(static_cast<int>(winner.socket.release())),
                                                  .secrets = winner.handshake->get_secrets()},
                                   .peer_address = winner.address,
                                   .is_proxied = proxy_.has_value()});
  }

  const ConnectionOptions& options_;
  Token token_;
  DialRequest request_;
  bool uses_min_segment_size_;
  DialObserver& observer_;
  asio::steady_timer timer_;
  Timestamp stall_time_ = get_monotonic_time() + kDialStallTimeout;
  HostAndPort target_;
  std::optional<HttpProxy> proxy_;
  AddressRace race_;
  std::optional<ConnectionError> rejection_;  // From an address that has answered.
  Timestamp rejection_report_time_ = kNever;
  std::list<ConnectionAttempt> attempts_;
};

std::shared_ptr<Dial> start_dial(asio::io_context& context, const ConnectionOptions& options,
                                 const std::string& address, const Token& token, DialRequest request,
                                 bool uses_min_segment_size, DialObserver& observer) {
  auto dial = std::make_shared<Dial>(context, options, token, request, uses_min_segment_size, observer);
  asio::post(context, bind_weakly(*dial, [&dial = *dial, address] { dial.select_route(address); }));
  return dial;
}

ConnectionError get_pending_error(const Dial& dial) { return dial.get_current_error(); }

bool is_handshake_stalled(const Dial& dial) {
  return std::ranges::any_of(dial.attempts_, [now = get_monotonic_time()](const ConnectionAttempt& attempt) {
    return now >= attempt.handshake_stall_time && has_unacknowledged_segments(attempt.descriptor);
  });
}

}  // namespace vuora
