#include "core/protocol/aead.h"

#include <gtest/gtest.h>

#include <set>

#include "core/protocol/gcm_key.h"
#include "core/protocol/hex.h"
#include "support/random_bytes.h"

namespace vuora {
namespace {

constexpr Secret kSecret{1, 2, 3};

ByteVector seal_text(AeadCipher& cipher, std::uint64_t sequence, std::string_view text) {
  ByteVector sealed(text.size() + kAeadTagSize);
  cipher.seal_message(sequence, view_as_bytes("header"), view_as_bytes(text), sealed.data());
  return sealed;
}

std::optional<std::string> open_text(AeadCipher& cipher, std::uint64_t sequence, ByteVector sealed,
                                     std::string_view header = "header") {
  if (!cipher.open_message(sequence, view_as_bytes(header), sealed, sealed.data())) return std::nullopt;
  return std::string(sealed.begin(), sealed.end() - kAeadTagSize);
}

TEST(AeadTest, DerivesFirstBlockOfRfc5869TestCase1) {
  Secret key{};
  boost::algorithm::unhex("077709362c2e32df0ddc3f0dc47bba6390b6c73bb50f9c3122ec844ad7c2b3e5", key.begin());
  EXPECT_EQ(format_hex(derive_secret(key, "\xf0\xf1\xf2\xf3\xf4", view_as_bytes("\xf5\xf6\xf7\xf8\xf9"))),
            "3cb25f25faacd57a90434f64d0362f2a2d2d0a90cf1a5a4c5db02d56ecc4c5bf");
}

TEST(AeadTest, MatchesGcmTestCase2) {
  const std::array<std::uint8_t, 16> zeros{};
  ByteVector sealed(zeros.size() + kAeadTagSize);
  create_openssl_gcm_key(zeros)->seal_message({}, {}, zeros, sealed.data());
  EXPECT_EQ(format_hex(sealed), "0388dace60b6a392f328c2b971b2fe78ab6e47d42cec13bdf53a67b21257bddf");
}

TEST(AeadTest, ImplementationsAgreeForEverySizeAndRandomPieces) {
  const std::array<std::uint8_t, 16> key_bytes{9, 8, 7};
  const std::array keys{create_openssl_gcm_key(key_bytes), create_ipsec_mb_gcm_key(key_bytes)};
  if (!keys[1]) GTEST_SKIP() << "intel-ipsec-mb needs x86-64 with AES-NI";
  std::mt19937 generator(1);
  for (std::size_t size = 0; size < 4'000; ++size) {
    const ByteVector plaintext = generate_bytes(size, generator);
    const ByteVector header = generate_bytes(size % 41, generator);
    const GcmNonce nonce{static_cast<std::uint8_t>(size), 5};
    ByteVector expected(size + kAeadTagSize);
    keys[size % 2]->seal_message(nonce, header, plaintext, expected.data());
    for (const auto& key : keys) {
      ByteVector bytes(expected.size());
      key->start_message(AeadOperation::seal, nonce, header);
      for (std::size_t offset = 0; offset < size;) {
        const std::size_t chunk_size = generator() % (size - offset + 1);
        key->process_bytes(std::span(plaintext).subspan(offset, chunk_size), &bytes[offset]);
        offset += chunk_size;
      }
      key->write_tag(&bytes[size]);
      ASSERT_EQ(bytes, expected) << "size " << size;
      ASSERT_TRUE(key->open_message(nonce, header, std::span(bytes).first(size), bytes.data()));
      ASSERT_TRUE(std::ranges::equal(std::span(bytes).first(size), plaintext));
    }
  }
}

TEST(AeadTest, RefusesEveryModification) {
  AeadCipher cipher(kSecret, 4);
  const ByteVector sealed = seal_text(cipher, 3, "keystroke");
  for (std::size_t index = 0; index < sealed.size(); ++index) {
    ByteVector modified = sealed;
    modified[index] ^= 1;
    EXPECT_FALSE(open_text(cipher, 3, modified));
    modified.resize(index);
    EXPECT_FALSE(open_text(cipher, 3, modified));
  }
  EXPECT_FALSE(open_text(cipher, 4, sealed));
  EXPECT_FALSE(open_text(cipher, 3 + (std::uint64_t{1} << 40), sealed));
  EXPECT_FALSE(open_text(cipher, 3, sealed, "HEADER"));
  EXPECT_EQ(open_text(cipher, 3, sealed), "keystroke");
}

TEST(AeadTest, OpensMessagesInAnyOrderAcrossKeyUpdates) {
  AeadCipher sender(kSecret, 2);
  AeadCipher receiver(kSecret, 2);
  std::vector<ByteVector> messages(40);
  for (std::uint64_t sequence = 0; sequence < messages.size(); ++sequence) {
    messages[sequence] = seal_text(sender, sequence, "frame");
  }
  EXPECT_EQ(std::set(messages.begin(), messages.end()).size(), messages.size());
  std::mt19937 generator(2);
  for (int count = 0; count < 200; ++count) {
    const std::uint64_t sequence = generator() % messages.size();
    ASSERT_EQ(open_text(receiver, sequence, messages[sequence]), "frame");
  }
  AeadCipher receiver_without_updates(kSecret, 63);
  EXPECT_TRUE(open_text(receiver_without_updates, 3, messages[3]));
  EXPECT_FALSE(open_text(receiver_without_updates, 4, messages[4]));
}

}  // namespace
}  // namespace vuora
