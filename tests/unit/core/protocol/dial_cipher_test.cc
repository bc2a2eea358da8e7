#include "core/protocol/dial_cipher.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

constexpr Secret kDialTestKey{1};
constexpr DialNonce kDialTestNonce{2};

TEST(DialCipherTest, OpensRequestOnlyWithTokenKeyAndUnchangedBytes) {
  ByteVector sealed = DialCipher(kDialTestKey, kDialTestNonce).append_request({}, {DialPurpose::standby, true});
  sealed.pop_back();
  const auto open_request = [](const Secret& key, ByteView bytes) {
    return DialCipher(key, DialCipher::read_nonce(bytes)).open_request(bytes);
  };
  const DialRequest request = open_request(kDialTestKey, sealed).value();
  EXPECT_EQ(request.purpose, DialPurpose::standby);
  EXPECT_TRUE(request.accepts_redirect);
  EXPECT_FALSE(open_request(Secret{9}, sealed));
  for (std::size_t index = 0; index < sealed.size(); ++index) {
    ByteVector changed = sealed;
    changed[index] ^= 2;
    EXPECT_FALSE(open_request(kDialTestKey, changed)) << index;
    EXPECT_FALSE(open_request(kDialTestKey, std::span(sealed).first(index))) << index;
  }
}

TEST(DialCipherTest, HidesRefusalAndBindsItToOneDial) {
  const DialRefusal refusal{RefusalReason::redirect, 40ms, {{7, "desktops.internal:1", "clients:2"}}};
  DialCipher cipher(kDialTestKey, kDialTestNonce);
  const ByteVector record = cipher.seal_refusal(refusal, ByteVector(32), 5);

  const DialRefusal opened = cipher.open_refusal(record).value();
  EXPECT_EQ(opened.reason, refusal.reason);
  EXPECT_EQ(opened.retry_delay, refusal.retry_delay);
  EXPECT_EQ(opened.gateways, refusal.gateways);
  EXPECT_EQ(view_as_text(record).find("desktops"), std::string_view::npos);
  EXPECT_FALSE(DialCipher(kDialTestKey, DialNonce{3}).open_refusal(record));
  EXPECT_FALSE(DialCipher(Secret{9}, kDialTestNonce).open_refusal(record));
  for (std::size_t size = 0; size < record.size(); ++size)
    EXPECT_FALSE(cipher.open_refusal(std::span(record).first(size))) << size;
}

TEST(DialCipherTest, LimitsRetryDelay) {
  DialCipher cipher(kDialTestKey, kDialTestNonce);
  EXPECT_EQ(cipher.open_refusal(cipher.seal_refusal({.retry_delay = 1h}, {}, 0)).value().retry_delay, kMaxRetryDelay);
  EXPECT_EQ(cipher.open_refusal(cipher.seal_refusal({.retry_delay = -1h}, {}, 2)).value().retry_delay, 0s);
}

}  // namespace
}  // namespace vuora
