#include "platform/websocket/upgrade_request.h"

#include <fmt/core.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/websocket/rfc6455.hpp>

namespace vuora {
namespace {

namespace beast = boost::beast;

/// 16 bytes in Base64.
constexpr std::size_t kWebSocketKeySize = 24;
constexpr std::string_view kRefusalText = "This is a Vuora Desk gateway. It accepts only WebSocket connections.\n";

/// RFC 6455, section 4.2.2.
std::string compute_accept_value(std::string key) {
  key += "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";
  std::array<std::uint8_t, SHA_DIGEST_LENGTH> digest{};
  SHA1(view_as_bytes(key).data(), key.size(), digest.data());
  std::array<std::uint8_t, 2 * SHA_DIGEST_LENGTH> text{};
  return {text.begin(), text.begin() + EVP_EncodeBlock(text.data(), digest.data(), digest.size())};
}

}  // namespace

UpgradeAnswer answer_upgrade_request(ByteView input) {
  beast::http::request_parser<beast::http::empty_body> parser;
  parser.header_limit(kMaxUpgradeRequestSize);
  beast::error_code error;
  const std::size_t size = parser.put(boost::asio::const_buffer(input.data(), input.size()), error);
  const auto& request = parser.get();
  const std::string key(request[beast::http::field::sec_websocket_key]);
  if (error || !parser.is_done() || !beast::websocket::is_upgrade(request) || key.size() != kWebSocketKeySize ||
      request[beast::http::field::sec_websocket_version] != "13") {
    return {
        .request_size = input.size(),
        .response = fmt::format("HTTP/1.1 426 Upgrade Required\r\nUpgrade: websocket\r\nConnection: Upgrade, close\r\n"
                                "Sec-WebSocket-Version: 13\r\nContent-Type: text/plain\r\nContent-Length: {}\r\n\r\n{}",
                                kRefusalText.size(), kRefusalText)};
  }
  return {.request_size = size,
          .is_accepted = true,
          .requests_greeting = request.target() == "/webtransport",
          .response = fmt::format("HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                                  "Sec-WebSocket-Accept: {}\r\n\r\n",
                                  compute_accept_value(key))};
}

}  // namespace vuora
