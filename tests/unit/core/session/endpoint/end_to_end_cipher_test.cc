#include "core/session/endpoint/common/end_to_end_cipher.h"

#include <gtest/gtest.h>

#include <set>

namespace vuora {
namespace {

class EndToEndCipherTest : public testing::Test {
 protected:
  EndToEndCipherTest() { exchange_keys(desktop_, client_); }

  static void exchange_keys(EndToEndCipher& desktop, EndToEndCipher& client) {
    EXPECT_TRUE(desktop.add_counterpart(client.get_key_share()) && client.add_counterpart(desktop.get_key_share()));
    EXPECT_TRUE(desktop.select_counterpart(client.get_key_share().instance_id));
    EXPECT_TRUE(client.select_counterpart(desktop.get_key_share().instance_id));
  }

  static ByteVector seal_text(EndToEndCipher& cipher) {
    const ByteView sealed = cipher.seal_payload(kContext, view_as_bytes("screen content"));
    return {sealed.begin(), sealed.end()};
  }

  static bool can_open(EndToEndCipher& cipher, ByteVector sealed, const SealContext& context = kContext) {
    const auto plaintext = cipher.open_payload(context, sealed);
    return plaintext && view_as_text(plaintext->bytes) == "screen content";
  }

  static constexpr SealContext kContext{PayloadKind::frame, 7, 1};
  ByteView secret_ = view_as_bytes("the broker's secret");
  EndToEndCipher desktop_{5, Role::desktop, 1, secret_};
  EndToEndCipher client_{5, Role::client, 2, secret_};
};

TEST_F(EndToEndCipherTest, OpensOnlyAtTheOtherEnd) {
  EXPECT_TRUE(can_open(client_, seal_text(desktop_)));
  EXPECT_TRUE(can_open(desktop_, seal_text(client_)));
  ByteVector reflected = seal_text(desktop_);
  reflected[3] = 2;  // The client's id.
  EXPECT_FALSE(can_open(desktop_, reflected));
}

TEST_F(EndToEndCipherTest, RejectsEveryChangeOfPayloadOrContext) {
  const ByteVector sealed = seal_text(desktop_);
  for (std::size_t index = 0; index < sealed.size(); ++index) {
    ByteVector changed = sealed;
    changed[index] ^= 1;
    EXPECT_FALSE(client_.open_payload(kContext, changed)) << index;
    changed = sealed;
    EXPECT_FALSE(client_.open_payload(kContext, std::span(changed).first(index))) << index;
  }
  EXPECT_FALSE(can_open(client_, sealed, {PayloadKind::cursor, 7, 1}));
  EXPECT_FALSE(can_open(client_, sealed, {PayloadKind::frame, 8, 1}));
  EXPECT_FALSE(can_open(client_, sealed, {PayloadKind::frame, 7, 0}));
}

TEST_F(EndToEndCipherTest, RejectsKeyShareOfAnotherSecretSessionOrRole) {
  EXPECT_FALSE(desktop_.add_counterpart(EndToEndCipher(5, Role::client, 3, {}).get_key_share()));
  EXPECT_FALSE(desktop_.add_counterpart(EndToEndCipher(6, Role::client, 3, secret_).get_key_share()));
  const ObserverClaims watcher{4, parse_permissions("watch")};
  const KeyShare watcher_share = EndToEndCipher(5, Role::client, 3, secret_, watcher).get_key_share();
  EXPECT_FALSE(desktop_.add_counterpart(watcher_share));
  EXPECT_FALSE(EndToEndCipher(5, Role::desktop, 1, secret_, ObserverClaims{4, parse_permissions("input")})
                   .add_counterpart(watcher_share));
  EXPECT_TRUE(EndToEndCipher(5, Role::desktop, 1, secret_, watcher).add_counterpart(watcher_share));
  EXPECT_FALSE(desktop_.add_counterpart(desktop_.get_key_share()));
  KeyShare substituted = EndToEndCipher(5, Role::client, 3, secret_).get_key_share();
  substituted.public_key = KeyPair().get_public_key();
  EXPECT_FALSE(desktop_.add_counterpart(substituted));
  EXPECT_FALSE(desktop_.select_counterpart(3));
}

TEST_F(EndToEndCipherTest, NeverReturnsToReplacedCounterpart) {
  const ByteVector recorded = seal_text(client_);
  EndToEndCipher successor(5, Role::client, 3, secret_);
  exchange_keys(desktop_, successor);

  EXPECT_TRUE(desktop_.add_counterpart(client_.get_key_share()));
  EXPECT_FALSE(desktop_.select_counterpart(2));
  EXPECT_FALSE(can_open(desktop_, recorded));
  EXPECT_FALSE(can_open(client_, seal_text(desktop_)));
}

TEST_F(EndToEndCipherTest, RepeatsNoKeyStreamAfterRestartWithTheSameInstanceId) {
  std::set<ByteVector> ciphertexts;
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    EndToEndCipher desktop(5, Role::desktop, 1, secret_);
    ASSERT_TRUE(desktop.add_counterpart(client_.get_key_share()) && desktop.select_counterpart(2));
    for (int index = 0; index < 5'000; ++index) {
      const ByteVector sealed = seal_text(desktop);
      ciphertexts.emplace(sealed.begin() + (kSealOverhead - kAeadTagSize), sealed.end() - kAeadTagSize);
    }
  }
  EXPECT_EQ(ciphertexts.size(), 15'000);
}

TEST(KeyPairTest, RejectsPointOfSmallOrder) {
  EXPECT_FALSE(KeyPair().compute_shared_secret({}));
  EXPECT_FALSE(KeyPair().compute_shared_secret({1}));
}

}  // namespace
}  // namespace vuora
