#include "platform/websocket/websocket_connection.h"

#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>

#include "platform/websocket/client_frames.h"
#include "platform/websocket/upgrade_request.h"
#include "support/random_bytes.h"

namespace vuora {
namespace {

WebSocketConnection open_connection() {
  WebSocketConnection connection(nullptr);
  connection.handle_input(view_as_bytes(kUpgradeRequest));
  connection.get_output().clear();
  return connection;
}

TEST(WebSocketConnectionTest, AcceptsUpgradeThatArrivesByteByByte) {
  WebSocketConnection connection(nullptr);
  for (const std::uint8_t& byte : view_as_bytes(kUpgradeRequest)) {
    EXPECT_EQ(connection.get_state(), WebSocketState::handshake);
    connection.handle_input({&byte, 1});
  }
  EXPECT_EQ(connection.get_state(), WebSocketState::open);
  EXPECT_THAT(std::string(view_as_text(connection.get_output())),
              testing::HasSubstr("Sec-WebSocket-Accept: s3pPLMBiTxaQ9kYGzzhZRbK+xOo=\r\n"));
}

TEST(WebSocketConnectionTest, SendsTheGreetingAsTextOnlyIfTheTargetRequestsIt) {
  for (const auto& [target, expected_end] : {std::pair{"/ ", "\r\n\r\n"}, {"/webtransport ", "\r\n\r\n\x81\x02hi"}}) {
    WebSocketConnection connection(nullptr, [] { return "hi"; });
    connection.handle_input(view_as_bytes(boost::replace_first_copy(std::string(kUpgradeRequest), "/ ", target)));
    EXPECT_THAT(std::string(view_as_text(connection.get_output())), testing::EndsWith(expected_end));
  }
}

TEST(WebSocketConnectionTest, RefusesOtherRequests) {
  const std::string padding(kMaxUpgradeRequestSize, 'a');
  for (const auto& [part, replacement] :
       std::vector<std::pair<std::string, std::string>>{{"GET", "POST"},
                                                        {"1.1", "1.0"},
                                                        {"websocket", "h2c"},
                                                        {": 13", ": 8"},
                                                        {"ZQ==", ""},
                                                        {"Host: gateway", "Content-Length: 5"},
                                                        {"gateway", padding},
                                                        {"\r\n\r\n", padding},
                                                        {"Host:", "\x01"}}) {
    WebSocketConnection connection(nullptr);
    connection.handle_input(view_as_bytes(boost::replace_first_copy(std::string(kUpgradeRequest), part, replacement)));
    EXPECT_EQ(connection.get_state(), WebSocketState::closed) << part;
    EXPECT_TRUE(view_as_text(connection.get_output()).starts_with("HTTP/1.1 426 ")) << part;
  }
}

TEST(WebSocketConnectionTest, DecodesFragmentedMessagesOfEverySizeInAnyPieces) {
  std::mt19937 generator(1);
  ByteVector input(kUpgradeRequest.begin(), kUpgradeRequest.end());
  ByteVector expected_payload;
  for (const std::size_t size : {0, 1, 125, 126, 65'535, 65'536}) {
    for (const std::uint8_t first_byte : {0x82, 0x02, 0x00, 0x80}) {
      const ByteVector payload = generate_bytes(size, generator);
      append_client_frame(first_byte, payload, input);
      append_client_frame(0x8a, view_as_bytes("pong"), input);
      expected_payload.insert(expected_payload.end(), payload.begin(), payload.end());
    }
  }
  WebSocketConnection connection(nullptr);
  for (ByteView rest = input; !rest.empty();) {
    const std::size_t size = std::min<std::size_t>(rest.size(), generator() % 20);
    connection.handle_input(std::exchange(rest, rest.subspan(size)).first(size));
  }
  EXPECT_EQ(connection.get_state(), WebSocketState::open);
  EXPECT_EQ(connection.get_payload(), expected_payload);
}

TEST(WebSocketConnectionTest, KeepsEarlierPayloadAndEndsAtCloseOrInvalidFrame) {
  // Close, text, a reserved bit, a continuation without a start, a fragmented ping and a long ping.
  for (const auto& [first_byte, size] : std::vector<std::pair<std::uint8_t, std::size_t>>{
           {0x88, 0}, {0x81, 1}, {0xc2, 1}, {0x80, 1}, {0x09, 1}, {0x89, 126}}) {
    ByteVector input;
    append_client_frame(kBinaryFrameByte, ByteVector{7}, input);
    append_client_frame(first_byte, ByteVector(size), input);
    append_client_frame(kBinaryFrameByte, ByteVector{8}, input);
    WebSocketConnection connection = open_connection();
    connection.handle_input(input);
    EXPECT_EQ(connection.get_state(), WebSocketState::closed) << int{first_byte};
    EXPECT_EQ(connection.get_payload(), ByteVector{7});
  }
  WebSocketConnection connection = open_connection();
  connection.handle_input(ByteVector{kBinaryFrameByte, 1});  // Unmasked.
  EXPECT_EQ(connection.get_state(), WebSocketState::closed);
}

TEST(WebSocketConnectionTest, AnswersPingsOnlyWhileOutputIsRead) {
  WebSocketConnection connection = open_connection();
  ByteVector ping;
  append_client_frame(0x89, ByteVector{5}, ping);
  for (int count = 0; count < 100; ++count) connection.handle_input(ping);
  EXPECT_EQ(connection.get_output(), (ByteVector{0x8a, 1, 5}));
}

}  // namespace
}  // namespace vuora
