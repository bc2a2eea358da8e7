#include "platform/io/address.h"

#include <gtest/gtest.h>

#include "core/base/error.h"

namespace vuora {
namespace {

TEST(AddressTest, RoundTripsThroughTextAndSockaddr) {
  for (const char* text : {"127.0.0.1:7000", "0.0.0.0:0", "[::1]:65535", "[2001:db8::7]:443"}) {
    sockaddr_storage storage{};
    encode_sockaddr(resolve_address(text), storage);
    EXPECT_EQ(format_address(decode_sockaddr(storage)), text);
  }
}

TEST(AddressTest, ConvertsMappedAddressToIpv4) {
  EXPECT_EQ(resolve_address("[::ffff:127.0.0.1]:80"), resolve_address("127.0.0.1:80"));
}

TEST(AddressTest, DoesNotParseHostNameAsNumeric) { EXPECT_FALSE(parse_numeric_address(split_address("localhost:80"))); }

TEST(AddressTest, RefusesMalformedText) {
  for (const char* text :
       {"", "7000", "host", "host:", ":80", "host:65536", "host:-1", "host:80x", "::1:80", "[::1]"}) {
    EXPECT_THROW(std::ignore = split_address(text), InputError) << text;
  }
}

}  // namespace
}  // namespace vuora
