// SRT in live mode with AES-128 and its largest payload. Timed delivery is off, which removes its fixed 120 ms delay.

#include <fmt/format.h>
#include <srt/srt.h>

#include <thread>
#include <unordered_map>

#include "peer_transport.h"
#include "platform/io/address.h"
#include "platform/io/clock.h"

namespace vuora {
namespace {

int check_srt_call(int result, std::string_view operation) {
  if (result == SRT_ERROR) throw std::runtime_error(fmt::format("{}: {}", operation, srt_getlasterror_str()));
  return result;
}

template <typename Value>
void set_srt_option(SRTSOCKET socket, SRT_SOCKOPT option, const Value& value) {
  check_srt_call(srt_setsockflag(socket, option, &value, sizeof(value)), "set SRT option");
}

class SrtTransport final : public PeerTransport {
 public:
  explicit SrtTransport(const PeerSettings& settings) : settings_(settings) {
    check_srt_call(srt_startup(), "start libsrt");
    srt_setloglevel(LOG_CRIT);  // It logs each packet that meets a full buffer.
    epoll_ = check_srt_call(srt_epoll_create(), "create SRT epoll");
    srt_epoll_set(epoll_, SRT_EPOLL_ENABLE_EMPTY);  // Closed sockets leave it at the end of a run.
  }
  ~SrtTransport() override { srt_cleanup(); }

  void open_listener(Role role, const SocketAddress& address) override {
    listeners_[role] = open_socket(address, srt_bind);
    check_srt_call(srt_listen(listeners_[role], SOMAXCONN), "listen for SRT");
  }

  void accept_stream(Role role) override {
    const SRTSOCKET socket = check_srt_call(srt_accept(listeners_[role], nullptr, nullptr), "accept SRT connection");
    if (role == Role::client && settings_.max_session_rate) {
      set_srt_option(socket, SRTO_MAXBW, (*settings_.max_session_rate * 1s).count);
    }
    add_stream(socket);
  }

  void connect_stream(const SocketAddress& address) override { add_stream(open_socket(address, srt_connect)); }

  std::span<const std::size_t> wait_for_streams(Timestamp deadline) override {
    // libsrt counts whole milliseconds and oversleeps by up to 10 ms, so a shorter wait must not use it.
    const Duration timeout = std::min<Duration>(deadline - get_monotonic_time(), 1s);
    const bool is_short = timeout < 100ms;
    if (is_short) std::this_thread::sleep_for(std::min<Duration>(timeout, 1ms));
    const int event_count = check_srt_call(
        srt_epoll_uwait(epoll_, events_.data(), static_cast<int>(events_.size()), is_short ? 0 : timeout / 1ms),
        "wait for SRT events");
    ready_indexes_.clear();
    for (const SRT_EPOLL_EVENT& event : std::span(events_).first(event_count)) {
      ready_indexes_.push_back(stream_indexes_.at(event.fd));
    }
    return ready_indexes_;
  }

  ByteView read_bytes(std::size_t stream_index, MutableByteView buffer) override {
    std::size_t size = 0;
    while (size + SRT_LIVE_MAX_PLSIZE <= buffer.size()) {
      const int result =
          srt_recvmsg(streams_[stream_index].socket, reinterpret_cast<char*>(&buffer[size]), SRT_LIVE_MAX_PLSIZE);
      if (result <= 0) break;
      size += result;
    }
    return buffer.first(size);
  }

  void write_bytes(std::size_t stream_index, ByteView bytes) override {
    Stream& stream = streams_[stream_index];
    while (!bytes.empty()) {
      const std::string_view message = view_as_text(bytes).substr(0, SRT_LIVE_MAX_PLSIZE);
      if (srt_sendmsg(stream.socket, message.data(), message.size(), /*ttl=*/-1, /*inorder=*/1) <= 0) break;
      bytes = bytes.subspan(message.size());
    }
    stream.unsent_bytes = ByteVector(bytes.begin(), bytes.end());
  }

  bool flush_output(std::size_t stream_index) override {
    write_bytes(stream_index, streams_[stream_index].unsent_bytes);
    return streams_[stream_index].unsent_bytes.empty();
  }

 private:
  struct Stream {
    SRTSOCKET socket;
    ByteVector unsent_bytes;
  };

  /// `attach_socket` is srt_bind or srt_connect.
  SRTSOCKET open_socket(const SocketAddress& address, int (*attach_socket)(SRTSOCKET, const sockaddr*, int)) const {
    const SRTSOCKET socket = check_srt_call(srt_create_socket(), "create SRT socket");
    set_srt_option(socket, SRTO_PASSPHRASE, settings_.secret);
    set_srt_option(socket, SRTO_PAYLOADSIZE, SRT_LIVE_MAX_PLSIZE);
    set_srt_option(socket, SRTO_TSBPDMODE, false);
    set_srt_option(socket, SRTO_TLPKTDROP, false);
    sockaddr_storage storage{};
    const auto length = static_cast<int>(encode_sockaddr(address, storage));
    check_srt_call(attach_socket(socket, reinterpret_cast<const sockaddr*>(&storage), length),
                   "open SRT socket for " + format_address(address));
    return socket;
  }

  void add_stream(SRTSOCKET socket) {
    set_srt_option(socket, SRTO_RCVSYN, false);
    set_srt_option(socket, SRTO_SNDSYN, false);
    const auto events = static_cast<int>(SRT_EPOLL_IN | SRT_EPOLL_OUT | SRT_EPOLL_ET);
    check_srt_call(srt_epoll_add_usock(epoll_, socket, &events), "add socket to SRT epoll");
    stream_indexes_[socket] = streams_.size();
    streams_.push_back({socket});
    events_.resize(streams_.size());
  }

  PeerSettings settings_;
  int epoll_ = -1;
  EnumArray<Role, SRTSOCKET> listeners_;
  std::vector<Stream> streams_;
  std::unordered_map<SRTSOCKET, std::size_t> stream_indexes_;
  std::vector<SRT_EPOLL_EVENT> events_;
  std::vector<std::size_t> ready_indexes_;
};

}  // namespace

std::unique_ptr<PeerTransport> create_srt_transport(const PeerSettings& settings) {
  return std::make_unique<SrtTransport>(settings);
}

}  // namespace vuora
