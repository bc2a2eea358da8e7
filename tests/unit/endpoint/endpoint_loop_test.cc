#include "endpoint/endpoint_loop.h"

#include <gmock/gmock.h>
#include <poll.h>

#include <future>

#include "platform/io/clock.h"
#include "platform/io/record_stream.h"
#include "platform/io/tcp_socket.h"
#include "platform/io/test_acceptor.h"

namespace vuora {
namespace {

using testing::ElementsAre;

/// Records each event as text, and then runs the test's reaction to it.
struct RecordingEndpoint final : Endpoint {
  struct Script {
    std::vector<std::string> events;
    std::map<std::string, std::function<void()>> reactions;
    Timestamp timeout;
    std::uint32_t socket_drop_count = 0;
    bool is_closed = false;
  };

  explicit RecordingEndpoint(Script& test_script) : script(test_script) {}

  void record_event(std::string_view event) {
    if (const auto& reaction = script.reactions[script.events.emplace_back(event)]) reaction();
  }

  void handle_connection_opened(ConnectionHandle, const ChannelSecrets&, Timestamp) override { record_event("opened"); }
  void handle_connection_failed(ConnectionHandle, ConnectionError error, Timestamp) override {
    record_event(get_enum_name(error));
    script.is_closed = true;
  }
  void handle_stream_message(ConnectionHandle, ByteView message, Timestamp) override {
    record_event(view_as_text(message));
  }
  void handle_datagram(ConnectionHandle, const DatagramArrival& arrival, Timestamp now) override {
    EXPECT_LE(arrival.arrival_time, now);
    script.socket_drop_count = arrival.socket_drop_count;
    record_event((arrival.route.is_tunnelled ? "tunnel " : "udp ") + std::string(view_as_text(arrival.bytes)));
  }
  void handle_timeout(Timestamp now) override {
    EXPECT_LE(std::exchange(script.timeout, kNever), now);
    record_event("timeout");
  }
  void close_session(Timestamp) override { script.is_closed = true; }
  [[nodiscard]] Timestamp get_next_timeout() const override { return script.timeout; }
  [[nodiscard]] bool is_closed() const override { return script.is_closed; }

  Script& script;
};

class EndpointLoopTest : public testing::Test, protected RecordingEndpoint::Script {
 protected:
  static constexpr ConnectionHandle kConnection = 7;

  void run_connection(const std::string& address, const Token& token = issue_test_token()) {
    timeout = kNever;
    is_closed = false;
    loop_.add_endpoint(
        [&](EndpointIo& io, Timestamp) {
          io_ = &io;
          io.open_connection(kConnection, address, token, {});
          return std::make_unique<RecordingEndpoint>(static_cast<Script&>(*this));
        },
        options_);
    std::future<void> result = std::async(std::launch::async, [&] { loop_.run_until_closed(); });
    if (result.wait_for(kTestTimeout) == std::future_status::timeout) {
      ADD_FAILURE() << "the loop did not end";
      loop_.stop_loop();
    }
    result.get();
  }

  RecordStream accept_stream() {
    AcceptedConnection connection = acceptor_->wait_for_connection();
    return {std::move(connection.socket), connection.secrets.stream, kMaxFrameSize.count, gateway_pool_};
  }

  std::optional<TestAcceptor> acceptor_{std::in_place};
  std::string address_ = format_address(acceptor_->get_address());
  BufferPool gateway_pool_;
  ConnectionOptions options_;
  EndpointLoop loop_;
  EndpointIo* io_ = nullptr;
};

TEST_F(EndpointLoopTest, ResolvesHostNameAndDeliversRecordsBeforeClose) {
  reactions["opened"] = [&] {
    RecordStream stream = accept_stream();
    stream.queue_message(view_as_bytes("wel"), view_as_bytes("come"));
    stream.queue_datagram(view_as_bytes("video"));
    stream.flush_output();
  };
  options_.resolver = std::make_shared<HostResolver>([](const std::string& /*host*/, IpVersion ip_version) {
    return std::vector{resolve_address(ip_version == IpVersion::v4 ? "127.0.0.1:0" : "[::1]:0")};
  });
  options_.address_overrides[address_] = "gateway.test:" + std::to_string(acceptor_->get_address().port);
  run_connection(address_);
  EXPECT_THAT(events, ElementsAre("opened", "welcome", "tunnel video", "connection_closed"));
}

TEST_F(EndpointLoopTest, CallsSendHandlerForEachMessageAndDatagram) {
  loop_.set_send_handler([&] { events.emplace_back("send"); });
  reactions["opened"] = [&] {
    const RecordStream stream = accept_stream();
    io_->send_stream_message(kConnection, view_as_bytes("frame"), {});
    io_->send_datagram(kConnection, view_as_bytes("feedback"), true);
    is_closed = true;
  };
  run_connection(address_);
  EXPECT_THAT(events, ElementsAre("opened", "send", "send"));
}

TEST_F(EndpointLoopTest, ReportsCauseOfFailedConnection) {
  const FileDescriptor closed_listener = open_tcp_listener(resolve_address("127.0.0.1:0"));
  const std::string closed_address = format_address(get_local_address(closed_listener.get()));
  ::shutdown(closed_listener.get(), SHUT_RDWR);
  run_connection(closed_address);
  run_connection("no port");
  run_connection(address_, issue_test_token(Role::desktop));
  EXPECT_THAT(events, ElementsAre("unreachable", "unreachable", "authentication_failed"));
}

TEST_F(EndpointLoopTest, SendsWholeBacklogAfterCloseAndDeliversNoFurtherEvent) {
  constexpr std::size_t kFrameCount = 3;
  const ByteVector frame(kMaxFrameSize.count, 0xab);
  std::future<std::size_t> received_size = std::async(std::launch::async, [&] {
    RecordStream stream = accept_stream();
    stream.queue_message(view_as_bytes("unread"));
    stream.flush_output();
    ByteVector scratch(65'536);
    std::size_t total_size = 0;
    while (wait_for_socket(stream.get_socket(), POLLIN, get_monotonic_time() + kTestTimeout)) {
      const ssize_t size = ::recv(stream.get_socket(), scratch.data(), scratch.size(), 0);
      if (size <= 0) break;
      total_size += size;
    }
    return total_size;
  });
  reactions["opened"] = [&] {
    for (std::size_t count = 0; count < kFrameCount; ++count) io_->send_stream_message(kConnection, {}, frame);
    io_->close_connection(kConnection);
    is_closed = true;
  };
  run_connection(address_);
  EXPECT_EQ(received_size.get(), kFrameCount * RecordWriter::get_message_record_size(frame.size()));
  EXPECT_THAT(events, ElementsAre("opened"));
}

TEST_F(EndpointLoopTest, ReadsInputBeforeFiringTimerAfterPauseAndReportsLateness) {
  constexpr Duration kPause = 50ms;
  Duration reported_lateness{};
  loop_.set_lateness_handler(2ms, [&](Duration lateness, Timestamp) { reported_lateness += lateness; });
  std::optional<RecordStream> stream;
  const auto send_text = [&](std::string_view text) {
    stream->queue_message(view_as_bytes(text));
    stream->flush_output();
  };
  reactions["opened"] = [&] {
    stream = accept_stream();
    stream->queue_message(view_as_bytes("set timer"));
    send_text("pause");
  };
  reactions["set timer"] = [&] { timeout = get_monotonic_time(); };
  reactions["pause"] = [&] {
    send_text("echo");
    std::this_thread::sleep_for(kPause);
  };
  reactions["timeout"] = [&] { stream.reset(); };
  run_connection(address_);
  EXPECT_THAT(events, ElementsAre("opened", "set timer", "pause", "echo", "timeout", "connection_closed"));
  EXPECT_GE(reported_lateness, kPause);
}

class DatagramBacklogTest : public EndpointLoopTest {
 protected:
  static constexpr std::size_t kEchoCount = 100;  // Several batches.

  /// Before the endpoint reads, the gateway echoes its datagram kEchoCount times, tunnels a last one and closes.
  void SetUp() override {
    while (::bind(socket_.get(), get_address(), encode_sockaddr(acceptor_->get_address(), storage_)) != 0) {
      ASSERT_EQ(errno, EADDRINUSE);  // A free TCP port may be in use for UDP.
      address_ = format_address(acceptor_.emplace().get_address());
    }
    reactions["opened"] = [this] {
      RecordStream stream = accept_stream();
      io_->send_datagram(kConnection, view_as_bytes("ping"), false);
      ASSERT_TRUE(wait_for_socket(socket_.get(), POLLIN, get_monotonic_time() + kTestTimeout));
      std::array<char, 16> buffer{};
      socklen_t length = sizeof(storage_);
      const ssize_t size = ::recvfrom(socket_.get(), buffer.data(), buffer.size(), 0, get_address(), &length);
      for (std::size_t count = 0; count < kEchoCount; ++count) {
        ::sendto(socket_.get(), buffer.data(), size, 0, get_address(), length);
      }
      stream.queue_datagram(view_as_bytes("last"));
      stream.flush_output();
    };
  }

 private:
  sockaddr* get_address() { return reinterpret_cast<sockaddr*>(&storage_); }

  FileDescriptor socket_{::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0)};
  sockaddr_storage storage_{};
};

TEST_F(DatagramBacklogTest, PrecedesLaterStreamRecordsOnFastAndPortablePaths) {
  std::vector<std::string> expected{"opened", "tunnel last", "connection_closed"};
  expected.insert(expected.begin() + 1, kEchoCount, "udp ping");
  for (const bool use_fast_path : {true, false}) {
    events.clear();
    options_.use_fast_path = use_fast_path;
    run_connection(address_);
    EXPECT_EQ(events, expected);
  }
}

TEST_F(DatagramBacklogTest, ReadsTheTunnelBeforeATimerCanCloseTheConnection) {
  reactions["opened"] = [this, send_backlog = reactions["opened"]] {
    io_->send_datagram(kConnection, view_as_bytes("trial"), true);
    reactions["timeout"] = send_backlog;
    timeout = get_monotonic_time();
  };
  reactions["udp ping"] = [this] {
    if (timeout != kNever) return;
    reactions["timeout"] = [this] { is_closed = true; };
    timeout = get_monotonic_time();
    std::this_thread::sleep_for(1ms);  // Ends the loop's time slice for input.
  };
  run_connection(address_);
  EXPECT_THAT(events, testing::Contains("tunnel last"));
}

TEST_F(DatagramBacklogTest, TunnelledDatagramReportsPrecedingOverflow) {
  options_.receive_buffer_bytes = 10'000;
  run_connection(address_);
  EXPECT_GT(socket_drop_count, 0U);
  EXPECT_EQ(std::ranges::count(events, "udp ping") + socket_drop_count, kEchoCount);
}

TEST_F(DatagramBacklogTest, OnlyAnEmptySocketReportsItsFinalOverflow) {
  options_.receive_buffer_bytes = 20'000;
  std::vector<std::optional<std::uint32_t>> drop_counts;
  reactions["udp ping"] = [&] { drop_counts.push_back(io_->read_final_drop_count(kConnection)); };
  run_connection(address_);
  ASSERT_FALSE(drop_counts.empty());
  EXPECT_EQ(drop_counts.front(), std::nullopt);
  EXPECT_EQ(drop_counts.back(), kEchoCount - drop_counts.size());
}

TEST_F(DatagramBacklogTest, PortablePathInfersAnOverflowOnlyFromAFullBuffer) {
  options_.use_fast_path = false;
  run_connection(address_);
  EXPECT_EQ(socket_drop_count, 0U);
  options_.receive_buffer_bytes = 10'000;
  run_connection(address_);
  EXPECT_GT(socket_drop_count, 0U);
}

TEST_F(DatagramBacklogTest, CountsAsLateness) {
  constexpr Duration kPause = 20ms;
  Duration reported_lateness{};
  loop_.set_lateness_handler(2ms, [&](Duration lateness, Timestamp) { reported_lateness += lateness; });
  reactions["opened"] = [&, send_backlog = reactions["opened"]] {
    // The kernel enables receive timestamps asynchronously when the first socket asks for them.
    std::this_thread::sleep_for(5 * kPause);
    send_backlog();
    std::this_thread::sleep_for(kPause);
  };
  run_connection(address_);
  EXPECT_GE(reported_lateness, kPause);
}

TEST_F(EndpointLoopTest, DeliversTunnelledDatagramBeforeADueTimer) {
  std::optional<RecordStream> stream;
  reactions["opened"] = [&] {
    stream = accept_stream();
    io_->send_datagram(kConnection, view_as_bytes("trial"), true);
    stream->queue_datagram(view_as_bytes("challenge"));
    stream->flush_output();
    timeout = get_monotonic_time();
    std::this_thread::sleep_for(1ms);  // Ends the loop's time slice for input.
  };
  reactions["timeout"] = [&] {
    stream.reset();
    is_closed = true;
  };
  run_connection(address_);
  EXPECT_THAT(events, ElementsAre("opened", "tunnel challenge", "timeout"));
}

TEST_F(EndpointLoopTest, EndsAlthoughGatewayNeverCloses) {
  reactions["opened"] = [&] { loop_.close_endpoints(); };
  run_connection(address_);
  EXPECT_THAT(events, ElementsAre("opened"));
}

}  // namespace
}  // namespace vuora
