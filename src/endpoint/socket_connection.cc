#include "endpoint/socket_connection.h"

#include <boost/asio/generic/stream_protocol.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>

#include "endpoint/address_change_detector.h"
#include "endpoint/datagram_socket.h"
#include "platform/io/clock.h"
#include "platform/io/os.h"
#include "platform/io/record_stream.h"
#include "platform/io/tcp_socket.h"

namespace vuora {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;
using Descriptor = asio::basic_stream_socket<asio::generic::stream_protocol, asio::io_context::executor_type>;

/// Holds the Membership of several thousand gateways.
constexpr std::size_t kMaxIncomingMessageSize = 2'000'000;
/// A connection with more unsent bytes fails. A desktop stops sending frames long before.
constexpr std::size_t kMaxUnsentSize = 32'000'000;
/// A tunnelled datagram is dropped if this many bytes are unsent, because it would arrive too late to be useful.
constexpr std::size_t kMaxUnsentSizeForDatagram = 64'000;
/// Bounds the turn of a connection that is flooded on both routes.
constexpr int kMaxStreamReadsPerTurn = 4;
/// A waiting client writes every 50 ms, and an MTU black hole lets the acknowledgments pass.
constexpr Duration kMinOutageDuration = 500ms;

/// Registers a socket of any protocol with the event loop, without owning it.
struct SocketWatcher : Descriptor {
  SocketWatcher(asio::io_context& context, native_handle_type socket)
      : Descriptor(context, protocol_type(AF_UNSPEC, 0), socket) {}
  ~SocketWatcher() {
    error_code ignored_error;
    release(ignored_error);
  }
};

class AsioConnection final : public SocketConnection,
                             private DialObserver,
                             public std::enable_shared_from_this<AsioConnection> {
 public:
  AsioConnection(ConnectionEnvironment& environment, ConnectionOwner& owner, ConnectionHandle connection_handle)
      : environment_(environment), owner_(&owner), connection_handle_(connection_handle) {}

  void open_connection(const std::string& address, const Token& token, DialRequest request) {
    role_ = token.claims.role;
    address_ = address;
    dial_ = start_dial(environment_.context, owner_->get_options(), address, token, request,
                       owner_->needs_min_segment_size(address), *this);
  }

  void send_stream_message(ByteView message, ByteView payload) override {
    if (!stream_) return;
    if (stream_->get_unsent_size() > kMaxUnsentSize) {
      shut_down_socket(stream_->get_socket(), ShutdownMode::both);  // read_stream then reports the failure.
      return;
    }
    stream_->queue_message(message, payload);
    if (!is_output_blocked_) write_stream();
  }

  void send_datagram(ByteView datagram, bool is_tunnelled) override {
    if (!is_tunnelled && datagram_socket_) {
      datagram_socket_->send_datagram(datagram);
      // read_stream then reports the failure, and the session dials the same gateway as after a reset.
      if (address_change_detector_ && address_change_detector_->poll_address_change(get_monotonic_time()))
        shut_down_socket(stream_->get_socket(), ShutdownMode::both);
    } else if (role_ == Role::client && stream_ && stream_->get_unsent_size() < kMaxUnsentSizeForDatagram) {
      has_used_tunnel_ = true;
      record_tunnel_request();
      stream_->queue_datagram(datagram);
      if (!is_output_blocked_) write_stream();
    }
  }

  [[nodiscard]] std::size_t get_unsent_size() const override { return stream_ ? stream_->get_unsent_size() : 0; }

  [[nodiscard]] std::optional<std::uint32_t> read_final_drop_count() const override {
    return datagram_socket_ ? datagram_socket_->read_final_drop_count() : std::nullopt;
  }

  [[nodiscard]] Duration get_stream_silence() const override {
    return stream_ ? get_tcp_silence(stream_->get_socket()) : Duration{};
  }

  [[nodiscard]] std::optional<ConnectionError> get_dial_error() const override {
    return dial_ ? std::optional(get_pending_error(*dial_)) : std::nullopt;
  }

  [[nodiscard]] const std::string& get_address() const override { return address_; }

  [[nodiscard]] bool suspects_mtu_black_hole() const override {
    if (role_ != Role::client) return false;
    if (dial_) return is_handshake_stalled(*dial_);
    return request_time_ != kNever && !has_lost_acknowledgments_ &&
           is_tcp_answer_overdue(stream_->get_socket(), get_monotonic_time() - request_time_);
  }

  /// Closing a socket with unread input resets the connection and discards its output, so an open connection
  /// half-closes and reads on until the gateway closes.
  void close_connection() override {
    owner_ = nullptr;
    datagram_watcher_.reset();
    address_change_detector_.reset();
    if (!stream_ || stream_->has_failed()) {
      dial_.reset();
      stream_watcher_.reset();
      return;
    }
    ++environment_.closing_connection_count;
    linger_timer_.expires_after(environment_.handle_discard ? 24h : kSocketLingerTimeout);
    linger_timer_.async_wait([self = shared_from_this()](error_code /*error*/) {
      self->stream_watcher_.reset();
      --self->environment_.closing_connection_count;
    });
    if (!is_output_blocked_) write_stream();
  }

  void read_tunnel() override {
    if (has_used_tunnel_) deliver_records();
  }

 private:
  /// Calls `handler` once the socket is ready, unless `watcher`, a member of this connection, is reset first.
  void wait_until_ready(const std::unique_ptr<SocketWatcher>& watcher, Descriptor::wait_type type,
                        void (AsioConnection::*handler)()) {
    if (!watcher) return;
    watcher->async_wait(type, [self = shared_from_this(), &watcher, handler](error_code error) {
      if (!error && watcher) std::invoke(handler, self);
    });
  }

  void record_tunnel_request() {
    const Timestamp now = get_monotonic_time();
    request_time_ = std::min(request_time_, now);
    // After a pause of this process the stream is silent too, but every segment has been acknowledged.
    if (now - request_time_ >= kMinOutageDuration && get_stream_silence() >= kMinOutageDuration &&
        has_unacknowledged_segments(stream_->get_socket())) {
      has_lost_acknowledgments_ = true;
    }
  }

  void handle_dial_stall(ConnectionError error) override {
    ConnectionOwner& owner = *owner_;
    owner.get_endpoint().handle_connection_stalled(connection_handle_, error, get_monotonic_time());
    owner.update_timer();
  }

  void handle_dial_failure(ConnectionError error) override {
    dial_.reset();
    owner_->handle_connection_failure(connection_handle_, error);
  }

  void handle_dial_refusal(const DialRefusal& refusal) override {
    dial_.reset();
    ConnectionOwner& owner = *owner_;
    owner.get_endpoint().handle_connection_refused(connection_handle_, refusal, get_monotonic_time());
    owner.update_timer();
  }

  void handle_dial_success(DialResult result) override {
    dial_.reset();
    peer_address_ = result.peer_address;
    if (!result.is_proxied && (role_ == Role::desktop || owner_->get_options().opens_datagram_socket)) {
      try {
        datagram_socket_ = std::make_unique<DatagramSocket>(peer_address_, owner_->get_options());
      } catch (const std::system_error&) {
        datagram_socket_.reset();  // The host forbids UDP, so the stream carries everything.
      }
    }
    if (datagram_socket_) {
      datagram_watcher_ = std::make_unique<SocketWatcher>(environment_.context, datagram_socket_->get_socket());
      if (role_ == Role::client)
        address_change_detector_.emplace(environment_.context, datagram_socket_->get_socket(), peer_address_);
    }
    const ConnectionSecrets& secrets = result.connection.secrets;
    stream_ = std::make_unique<RecordStream>(std::move(result.connection.socket), secrets.stream,
                                             kMaxIncomingMessageSize, environment_.pool);
    request_time_ = get_monotonic_time();
    stream_watcher_ = std::make_unique<SocketWatcher>(environment_.context, stream_->get_socket());
    wait_until_ready(stream_watcher_, Descriptor::wait_read, &AsioConnection::read_stream);
    wait_until_ready(datagram_watcher_, Descriptor::wait_read, &AsioConnection::read_datagrams);
    ConnectionOwner& owner = *owner_;
    owner.get_endpoint().handle_connection_opened(connection_handle_, secrets.datagram, get_monotonic_time());
    owner.update_timer();
  }

  void write_stream() {
    stream_->flush_output();
    is_output_blocked_ = stream_->get_unsent_size() > 0;
    if (is_output_blocked_) {
      wait_until_ready(stream_watcher_, Descriptor::wait_write, &AsioConnection::write_stream);
    } else if (owner_ == nullptr) {
      shut_down_socket(stream_->get_socket(), ShutdownMode::send);
    }
  }

  void read_stream() {
    deliver_records();
    if (!stream_->has_failed()) {
      wait_until_ready(stream_watcher_, Descriptor::wait_read, &AsioConnection::read_stream);
    } else if (owner_ != nullptr) {
      owner_->handle_connection_failure(connection_handle_, ConnectionError::connection_closed);
    } else {
      linger_timer_.cancel();
    }
  }

  /// The connection may close after any delivery, and would count as lost what the other route has overtaken. So the
  /// datagrams in the UDP socket precede the records, and the stream is read again after them.
  void deliver_records() {
    bool has_udp_arrival = true;
    for (int count = 0; std::exchange(has_udp_arrival, false) && count < kMaxStreamReadsPerTurn; ++count) {
      bool is_first_record = true;
      stream_->receive_records(environment_.stream_scratch, [&](const StreamRecord& record) {
        request_time_ = kNever;
        has_lost_acknowledgments_ = false;
        if (address_change_detector_) address_change_detector_->record_stream_arrival();
        if (std::exchange(is_first_record, false) && datagram_watcher_ && role_ == Role::client) {
          has_udp_arrival = deliver_datagrams().has_value();
          socket_drop_count_ = datagram_socket_->get_drop_count();
        }
        if (owner_ != nullptr) {
          deliver_record(*owner_, record);
        } else if (record.type == RecordType::datagram && environment_.handle_discard) {
          environment_.handle_discard(address_, record.body.get_bytes());
        }
      });
    }
  }

  void deliver_record(ConnectionOwner& owner, const StreamRecord& record) const {
    const Timestamp now = get_monotonic_time();
    if (record.type == RecordType::message) {
      owner.get_endpoint().handle_stream_message(connection_handle_, record.body.get_bytes(), now);
    } else {
      const DatagramArrival arrival{.bytes = record.body.get_bytes(),
                                    .route = {.address = peer_address_, .is_tunnelled = true},
                                    .arrival_time = now,
                                    .socket_drop_count = socket_drop_count_};
      owner.get_endpoint().handle_datagram(connection_handle_, arrival, now);
    }
    owner.update_timer();
  }

  void read_datagrams() {
    if (const std::optional<Timestamp> arrival_time = deliver_datagrams()) {
      environment_.read_position = *arrival_time;
      read_tunnel();
    }
    wait_until_ready(datagram_watcher_, Descriptor::wait_read, &AsioConnection::read_datagrams);
  }

  /// Returns the arrival time of the first, if there were any.
  std::optional<Timestamp> deliver_datagrams() {
    std::optional<Timestamp> first_arrival_time;
    ConnectionOwner& owner = *owner_;
    datagram_socket_->receive_datagrams([&](const DatagramArrival& arrival, Timestamp now) {
      if (!first_arrival_time) first_arrival_time = arrival.arrival_time;
      if (address_change_detector_) address_change_detector_->record_arrival();
      environment_.max_read_delay = std::max(environment_.max_read_delay, now - arrival.arrival_time);
      if (owner_ != nullptr) owner_->get_endpoint().handle_datagram(connection_handle_, arrival, now);
    });
    owner.update_timer();
    return first_arrival_time;
  }

  ConnectionEnvironment& environment_;
  ConnectionOwner* owner_;  // Null once closed, which any call into the endpoint may cause.
  ConnectionHandle connection_handle_;
  Role role_ = Role::client;
  std::string address_;
  std::shared_ptr<Dial> dial_;
  asio::steady_timer linger_timer_{environment_.context};
  SocketAddress peer_address_;
  std::unique_ptr<RecordStream> stream_;
  std::unique_ptr<DatagramSocket> datagram_socket_;  // If null, as behind a proxy, all datagrams are tunnelled.
  std::unique_ptr<SocketWatcher> stream_watcher_;    // The watchers are destroyed before their sockets.
  std::unique_ptr<SocketWatcher> datagram_watcher_;
  std::optional<AddressChangeDetector> address_change_detector_;
  Timestamp request_time_ = kNever;  // Of the Hello, or of the first tunnelled datagram since the last record arrived.
  std::uint32_t socket_drop_count_ = 0;
  bool has_lost_acknowledgments_ = false;  // Since `request_time_`.
  bool is_output_blocked_ = false;
  bool has_used_tunnel_ = false;  // Until then, the gateway tunnels nothing either.
};

}  // namespace

std::shared_ptr<SocketConnection> open_socket_connection(ConnectionEnvironment& environment, ConnectionOwner& owner,
                                                         ConnectionHandle connection_handle, const std::string& address,
                                                         const Token& token, DialRequest request) {
  auto connection = std::make_shared<AsioConnection>(environment, owner, connection_handle);
  connection->open_connection(address, token, request);
  return connection;
}

}  // namespace vuora
