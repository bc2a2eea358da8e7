#include "core/session/endpoint/peer_cipher.h"

#include <gtest/gtest.h>

#include <set>

namespace vuora {
namespace {

class PeerCipherTest : public testing::Test {
 protected:
  PeerCipherTest() { exchange_keys(desktop_, client_); }

  static void exchange_keys(PeerCipher& desktop, PeerCipher& client) {
    EXPECT_TRUE(desktop.add_peer(client.get_key_share()) && client.add_peer(desktop.get_key_share()));
    EXPECT_TRUE(desktop.select_peer(client.get_key_share().instance_id));
    EXPECT_TRUE(client.select_peer(desktop.get_key_share().instance_id));
  }

  static ByteVector seal_text(PeerCipher& cipher) {
    const ByteView sealed = cipher.seal_payload(kContext, view_as_bytes("screen content"));
    return {sealed.begin(), sealed.end()};
  }

  static bool can_open(PeerCipher& cipher, ByteVector sealed, const SealContext& context = kContext) {
    const auto plaintext = cipher.open_payload(context, sealed);
    return plaintext && view_as_text(plaintext->bytes) == "screen content";
  }

  static constexpr SealContext kContext{PayloadKind::frame, 7, 1};
  ByteView secret_ = view_as_bytes("the broker's secret");
  PeerCipher desktop_{5, Role::desktop, 1, secret_};
  PeerCipher client_{5, Role::client, 2, secret_};
};

TEST_F(PeerCipherTest, OpensOnlyAtTheOtherEnd) {
  EXPECT_TRUE(can_open(client_, seal_text(desktop_)));
  EXPECT_TRUE(can_open(desktop_, seal_text(client_)));
  ByteVector reflected = seal_text(desktop_);
  reflected[3] = 2;  // The client's id.
  EXPECT_FALSE(can_open(desktop_, reflected));
}

TEST_F(PeerCipherTest, RejectsEveryChangeOfPayloadOrContext) {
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

TEST_F(PeerCipherTest, RejectsKeyShareOfAnotherSecretSessionOrRole) {
  EXPECT_FALSE(desktop_.add_peer(PeerCipher(5, Role::client, 3, {}).get_key_share()));
  EXPECT_FALSE(desktop_.add_peer(PeerCipher(6, Role::client, 3, secret_).get_key_share()));
  const ObserverClaims watcher{4, parse_permissions("watch")};
  const KeyShare watcher_share = PeerCipher(5, Role::client, 3, secret_, watcher).get_key_share();
  EXPECT_FALSE(desktop_.add_peer(watcher_share));
  EXPECT_FALSE(
      PeerCipher(5, Role::desktop, 1, secret_, ObserverClaims{4, parse_permissions("input")}).add_peer(watcher_share));
  EXPECT_TRUE(PeerCipher(5, Role::desktop, 1, secret_, watcher).add_peer(watcher_share));
  EXPECT_FALSE(desktop_.add_peer(desktop_.get_key_share()));
  KeyShare substituted = PeerCipher(5, Role::client, 3, secret_).get_key_share();
  substituted.public_key = KeyPair().get_public_key();
  EXPECT_FALSE(desktop_.add_peer(substituted));
  EXPECT_FALSE(desktop_.select_peer(3));
}

TEST_F(PeerCipherTest, NeverReturnsToReplacedPeer) {
  const ByteVector recorded = seal_text(client_);
  PeerCipher successor(5, Role::client, 3, secret_);
  exchange_keys(desktop_, successor);

  EXPECT_TRUE(desktop_.add_peer(client_.get_key_share()));
  EXPECT_FALSE(desktop_.select_peer(2));
  EXPECT_FALSE(can_open(desktop_, recorded));
  EXPECT_FALSE(can_open(client_, seal_text(desktop_)));
}

TEST_F(PeerCipherTest, RepeatsNoKeyStreamAfterRestartWithTheSameInstanceId) {
  std::set<ByteVector> ciphertexts;
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    PeerCipher desktop(5, Role::desktop, 1, secret_);
    ASSERT_TRUE(desktop.add_peer(client_.get_key_share()) && desktop.select_peer(2));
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
