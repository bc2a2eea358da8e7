#include "endpoint/http_proxy.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "core/base/error.h"

namespace vuora {
namespace {

bool uses_proxy(std::string_view target, const std::string& exclusions) {
  return is_proxied({.url = "proxy.test", .exclusions = exclusions}, split_address(target));
}

TEST(HttpProxyTest, NeverProxiesLoopback) {
  for (const char* target : {"localhost:1", "LOCALHOST.:1", "a.localhost:1", "127.9.0.1:1", "[::1]:1",
                             "[::ffff:127.0.0.1]:1", "0.0.0.0:1"}) {
    EXPECT_FALSE(uses_proxy(target, "")) << target;
  }
  EXPECT_TRUE(uses_proxy("notlocalhost:1", ""));
  EXPECT_FALSE(is_proxied({}, split_address("gateway.test:443")));
}

TEST(HttpProxyTest, ExcludesDomains) {
  for (const char* list : {"*", "corp.test", ".corp.test", "*.corp.test", "a, GW.Corp.Test", "corp.test:443"}) {
    EXPECT_FALSE(uses_proxy("gw.corp.test:443", list)) << list;
  }
  for (const char* list : {"", ",", ".", "orp.test", "gw", "corp.test:80", "0.0.0.0/0", "corp.test:x"}) {
    EXPECT_TRUE(uses_proxy("gw.corp.test:443", list)) << list;
  }
}

TEST(HttpProxyTest, ExcludesAddressesAndNetworks) {
  for (const char* list : {"192.0.2.130", "192.0.2.130:443", "192.0.2.128/25", "0.0.0.0/0"}) {
    EXPECT_FALSE(uses_proxy("192.0.2.130:443", list)) << list;
  }
  for (const char* list : {"192.0.2.13", "2.130", "192.0.2.0/25", "192.0.2.130/999", "192.0.2.130/", "::/0"}) {
    EXPECT_TRUE(uses_proxy("192.0.2.130:443", list)) << list;
  }
  for (const char* list : {"2001:db8::1", "[2001:db8::1]", "[2001:db8:0::1]:443", "2001:db8::/32"}) {
    EXPECT_FALSE(uses_proxy("[2001:db8::1]:443", list)) << list;
  }
}

TEST(HttpProxyTest, ParsesUrl) {
  const auto describe_proxy = [](std::string_view url) {
    const HttpProxy proxy = parse_proxy_url(url).value();
    return proxy.address.host + " " + std::to_string(proxy.address.port) + " " + proxy.credentials;
  };
  EXPECT_EQ(describe_proxy("proxy.test:3128"), "proxy.test 3128 ");
  EXPECT_EQ(describe_proxy("HTTP://user@[::1]/"), "::1 80 user:");
  EXPECT_EQ(describe_proxy("http://corp%5Cann:p@s%2fs%4%@proxy.test:1/"), "proxy.test 1 corp\\ann:p@s/s%4%");
  for (const char* url : {"http://", "https://proxy.test", "socks5://a:b@proxy.test:1", "proxy.test:70000", "a b"}) {
    EXPECT_FALSE(parse_proxy_url(url)) << url;
  }
}

TEST(HttpProxyTest, FormatsRequest) {
  EXPECT_EQ(format_connect_request({.credentials = "ann:pw\n"}, split_address("[2001:db8::1]:443")),
            "CONNECT [2001:db8::1]:443 HTTP/1.1\r\nHost: [2001:db8::1]:443\r\n"
            "Proxy-Authorization: Basic YW5uOnB3Cg==\r\n\r\n");
  EXPECT_THROW(std::ignore = split_address("[gateway\r\nHeader: x]:443"), InputError);
}

TEST(HttpProxyTest, KnownBugCredentialsCannotUseTlsToTheProxy) {
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(parse_proxy_url("https://ann:pw@proxy.test").has_value()), "has_value");
}

TEST(HttpProxyTest, ParsesResponse) {
  const std::string response = "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.0 200 OK\r\nVia: a\r\n\r\n";
  for (std::size_t size = 0; size < response.size(); ++size) {
    EXPECT_EQ(parse_connect_response(response.substr(0, size)), std::nullopt) << size;
  }
  EXPECT_EQ(parse_connect_response(response), 200);
  EXPECT_EQ(parse_connect_response("HTTP/1.1 407\r\n\r\n<html>"), 407);
  EXPECT_EQ(parse_connect_response("HTTP/1.1 100 Continue\n\nHTTP/1.0 200 OK\nVia: a\n\n"), 200);
  EXPECT_EQ(parse_connect_response("HTTP/1.\n\n"), 0);
  EXPECT_EQ(parse_connect_response("SSH-2.0"), 0);
  EXPECT_EQ(parse_connect_response("HTTP/1.\r\n\r\n"), 0);
  EXPECT_EQ(parse_connect_response("HTTP/1.1 200 " + std::string(20'000, 'a')), 0);
}

}  // namespace
}  // namespace vuora
