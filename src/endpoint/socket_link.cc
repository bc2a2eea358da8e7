#include "endpoint/socket_link.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

#include "core/base/error.h"
#include "endpoint/datagram_socket.h"
#include "platform/io/address.h"
#include "platform/io/clock.h"
#include "platform/io/record_stream.h"
#include "platform/io/socket_option.h"
#include "platform/io/tcp_socket.h"
#include "platform/io/tls_handshake.h"

namespace vuora {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;
using Descriptor = asio::posix::basic_stream_descriptor<asio::io_context::executor_type>;

/// Holds the Membership of several thousand gateways.
constexpr std::size_t kMaxIncomingMessageSize = 2'000'000;
/// A link with more unsent bytes fails. A desktop stops sending frames long before.
constexpr std::size_t kMaxUnsentSize = 32'000'000;
/// A tunnelled datagram is dropped if this many bytes are unsent, because it would arrive too late to be useful.
constexpr std::size_t kMaxUnsentSizeForDatagram = 64'000;
/// Bounds the turn of a link that is flooded on both routes.
constexpr int kMaxStreamReadsPerTurn = 4;
/// How long a closed link waits for the gateway to read its last messages.
constexpr Duration kLingerTimeout = 1s;

/// Registers a socket with the event loop without owning it.
struct SocketWatcher : Descriptor {
  using Descriptor::Descriptor;
  ~SocketWatcher() { release(); }
};

SocketAddress convert_endpoint(const asio::ip::tcp::endpoint& endpoint) {
  sockaddr_storage storage{};
  std::memcpy(&storage, endpoint.data(), endpoint.size());
  return decode_sockaddr(storage);
}

class AsioLink final : public SocketLink, public std::enable_shared_from_this<AsioLink> {
 public:
  AsioLink(LinkEnvironment& environment, LinkOwner& owner, LinkId link_id, Token token)
      : environment_(environment), owner_(&owner), link_id_(link_id), token_(std::move(token)) {}

  void resolve_and_connect(const std::string& address_text) {
    if (owner_ == nullptr) return;
    try {
      const HostAndPort address = split_address(address_text);
      const std::optional<SocketAddress> numeric_address = parse_numeric_address(address);
      if (!numeric_address) {
        resolve_host(address);
        return;
      }
      untried_addresses_ = {*numeric_address};
    } catch (const InputError&) {
      untried_addresses_.clear();  // A malformed address is unreachable.
    }
    connect_next_address();
  }

  void send_stream_message(ByteView message, ByteView payload) override {
    if (!stream_) return;
    if (stream_->get_unsent_size() > kMaxUnsentSize) {
      ::shutdown(stream_->get_socket(), SHUT_RDWR);  // read_stream then reports the failure.
      return;
    }
    stream_->queue_message(message, payload);
    if (!is_output_blocked_) write_stream();
  }

  void send_datagram(ByteView datagram, bool is_tunnelled) override {
    if (!is_tunnelled) {
      if (datagram_socket_) datagram_socket_->send_datagram(datagram);
    } else if (stream_ && stream_->get_unsent_size() < kMaxUnsentSizeForDatagram) {
      has_used_tunnel_ = true;
      stream_->queue_datagram(datagram);
      if (!is_output_blocked_) write_stream();
    }
  }

  [[nodiscard]] std::size_t get_unsent_size() const override { return stream_ ? stream_->get_unsent_size() : 0; }

  /// Closing a socket with unread input resets the connection and discards its output, so an open link half-closes and
  /// reads on until the gateway closes.
  void close_link() override {
    owner_ = nullptr;
    datagram_watcher_.reset();
    if (!stream_ || stream_->has_failed()) {
      resolver_.cancel();
      stream_watcher_.reset();
      return;
    }
    ++environment_.closing_link_count;
    linger_timer_.expires_after(kLingerTimeout);
    linger_timer_.async_wait([self = shared_from_this()](error_code /*error*/) {
      self->stream_watcher_.reset();
      --self->environment_.closing_link_count;
    });
    if (!is_output_blocked_) write_stream();
  }

  void read_tunnel() override {
    if (has_used_tunnel_) deliver_records();
  }

 private:
  /// Calls `handler` once the socket is ready, unless `watcher`, a member of this link, is reset first.
  void wait_until_ready(const std::unique_ptr<SocketWatcher>& watcher, Descriptor::wait_type type,
                        void (AsioLink::*handler)()) {
    if (!watcher) return;
    watcher->async_wait(type, [self = shared_from_this(), &watcher, handler](error_code error) {
      if (!error && watcher) std::invoke(handler, self);
    });
  }

  void resolve_host(const HostAndPort& address) {
    resolver_.async_resolve(address.host, std::to_string(address.port),
                            [self = shared_from_this()](error_code /*error*/, const auto& results) {
                              for (const auto& result : results) {
                                self->untried_addresses_.push_back(convert_endpoint(result.endpoint()));
                              }
                              if (self->owner_ != nullptr) self->connect_next_address();
                            });
  }

  void connect_next_address() {
    stream_watcher_.reset();
    while (!untried_addresses_.empty()) {
      peer_address_ = untried_addresses_.front();
      untried_addresses_.erase(untried_addresses_.begin());
      if (open_sockets()) {
        wait_until_ready(stream_watcher_, Descriptor::wait_write, &AsioLink::start_handshake);
        return;
      }
    }
    owner_->handle_link_failure(link_id_, LinkError::unreachable);
  }

  bool open_sockets() {
    try {
      if (token_.claims.role == Role::client) {
        datagram_socket_ = std::make_unique<DatagramSocket>(peer_address_, owner_->get_options());
      }
      handshake_socket_ = start_tcp_connect(peer_address_);
    } catch (const std::system_error&) {
      return false;
    }
    stream_watcher_ = std::make_unique<SocketWatcher>(environment_.context, handshake_socket_.get());
    return true;
  }

  void start_handshake() {
    if (get_socket_option<int>(handshake_socket_.get(), SOL_SOCKET, SO_ERROR) != 0) {
      connect_next_address();
      return;
    }
    handshake_ = std::make_unique<TlsHandshake>(handshake_socket_.get(), token_);
    advance_handshake();
  }

  void advance_handshake() {
    switch (handshake_->advance_handshake()) {
      case HandshakeStatus::in_progress:
        wait_until_ready(stream_watcher_, Descriptor::wait_read, &AsioLink::advance_handshake);
        break;
      case HandshakeStatus::complete:
        start_records();
        break;
      case HandshakeStatus::connection_closed:
        connect_next_address();
        break;
      case HandshakeStatus::authentication_failed:
        owner_->handle_link_failure(link_id_, LinkError::authentication_failed);
        break;
      case HandshakeStatus::version_mismatch:
        owner_->handle_link_failure(link_id_, LinkError::version_mismatch);
        break;
    }
  }

  void start_records() {
    const ConnectionSecrets secrets = std::exchange(handshake_, nullptr)->export_secrets();
    stream_ = std::make_unique<RecordStream>(std::move(handshake_socket_), secrets.stream, kMaxIncomingMessageSize,
                                             environment_.pool);
    if (datagram_socket_) {
      datagram_watcher_ = std::make_unique<SocketWatcher>(environment_.context, datagram_socket_->get_socket());
    }
    wait_until_ready(stream_watcher_, Descriptor::wait_read, &AsioLink::read_stream);
    wait_until_ready(datagram_watcher_, Descriptor::wait_read, &AsioLink::read_datagrams);
    LinkOwner& owner = *owner_;
    owner.get_endpoint().handle_link_opened(link_id_, secrets.datagram, get_monotonic_time());
    owner.update_timer();
  }

  void write_stream() {
    stream_->flush_output();
    is_output_blocked_ = stream_->get_unsent_size() > 0;
    if (is_output_blocked_) {
      wait_until_ready(stream_watcher_, Descriptor::wait_write, &AsioLink::write_stream);
    } else if (owner_ == nullptr) {
      ::shutdown(stream_->get_socket(), SHUT_WR);
    }
  }

  void read_stream() {
    deliver_records();
    if (!stream_->has_failed()) {
      wait_until_ready(stream_watcher_, Descriptor::wait_read, &AsioLink::read_stream);
    } else if (owner_ != nullptr) {
      owner_->handle_link_failure(link_id_, LinkError::connection_closed);
    } else {
      linger_timer_.cancel();
    }
  }

  /// The link may close after any delivery, and would count as lost what the other route has overtaken. So the
  /// datagrams in the UDP socket precede the records, and the stream is read again after them.
  void deliver_records() {
    bool has_udp_arrival = true;
    for (int count = 0; std::exchange(has_udp_arrival, false) && count < kMaxStreamReadsPerTurn; ++count) {
      bool is_first_record = true;
      stream_->receive_records(environment_.stream_scratch, [&](const StreamRecord& record) {
        if (std::exchange(is_first_record, false) && datagram_watcher_) {
          has_udp_arrival = deliver_datagrams();
          socket_drop_count_ = datagram_socket_->get_drop_count();
        }
        if (owner_ != nullptr) deliver_record(*owner_, record);
      });
    }
  }

  void deliver_record(LinkOwner& owner, const StreamRecord& record) const {
    const Timestamp now = get_monotonic_time();
    if (record.type == RecordType::message) {
      owner.get_endpoint().handle_stream_message(link_id_, record.body.get_bytes(), now);
    } else {
      const DatagramArrival arrival{.bytes = record.body.get_bytes(),
                                    .route = {.address = peer_address_, .is_tunnelled = true},
                                    .arrival_time = now,
                                    .socket_drop_count = socket_drop_count_};
      owner.get_endpoint().handle_datagram(link_id_, arrival, now);
    }
    owner.update_timer();
  }

  void read_datagrams() {
    if (deliver_datagrams()) read_tunnel();
    wait_until_ready(datagram_watcher_, Descriptor::wait_read, &AsioLink::read_datagrams);
  }

  /// Returns whether there were any.
  bool deliver_datagrams() {
    bool has_arrival = false;
    LinkOwner& owner = *owner_;
    datagram_socket_->receive_datagrams([this, &has_arrival](const DatagramArrival& arrival, Timestamp now) {
      has_arrival = true;
      environment_.max_read_delay = std::max(environment_.max_read_delay, now - arrival.arrival_time);
      if (owner_ != nullptr) owner_->get_endpoint().handle_datagram(link_id_, arrival, now);
    });
    owner.update_timer();
    return has_arrival;
  }

  LinkEnvironment& environment_;
  LinkOwner* owner_;  // Null once closed, which any call into the endpoint may cause.
  LinkId link_id_;
  Token token_;
  asio::ip::tcp::resolver resolver_{environment_.context};
  asio::steady_timer linger_timer_{environment_.context};
  std::vector<SocketAddress> untried_addresses_;
  SocketAddress peer_address_;
  FileDescriptor handshake_socket_;
  std::unique_ptr<TlsHandshake> handshake_;
  std::unique_ptr<RecordStream> stream_;
  std::unique_ptr<DatagramSocket> datagram_socket_;
  std::unique_ptr<SocketWatcher> stream_watcher_;  // The watchers are destroyed before their sockets.
  std::unique_ptr<SocketWatcher> datagram_watcher_;
  std::uint32_t socket_drop_count_ = 0;
  bool is_output_blocked_ = false;
  bool has_used_tunnel_ = false;  // Until then, the gateway tunnels nothing either.
};

}  // namespace

std::shared_ptr<SocketLink> open_socket_link(LinkEnvironment& environment, LinkOwner& owner, LinkId link_id,
                                             const std::string& address, const Token& token) {
  auto link = std::make_shared<AsioLink>(environment, owner, link_id, token);
  // Posted, because even an immediate failure must not call back into the endpoint.
  asio::post(environment.context, [link, address] { link->resolve_and_connect(address); });
  return link;
}

}  // namespace vuora
