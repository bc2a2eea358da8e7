#include "platform/quic/quic_certificates.h"

#include <gmock/gmock.h>
#include <gnutls/x509.h>

#include "core/protocol/crypto.h"
#include "core/protocol/hex.h"

namespace vuora {
namespace {

using std::chrono::days;

constexpr WallTime kStartTime{days{20'000}};

std::string hash_certificate(const QuicCredentials& credentials) {
  gnutls_datum_t encoding{};
  EXPECT_EQ(gnutls_certificate_get_crt_raw(credentials.get(), 0, 0, &encoding), 0);
  return format_hex(compute_sha256({encoding.data, encoding.size}));
}

TEST(QuicCertificatesTest, AnnouncedHashesCoverAtLeastOnePeriod) {
  QuicCertificates certificates;
  for (WallTime now = kStartTime; now < kStartTime + days{30}; now += QuicCertificates::kPeriod) {
    const std::string hashes = certificates.list_hashes(now);
    const std::string current_hash = hash_certificate(certificates.get_credentials(now));
    const std::string next_hash = hash_certificate(certificates.get_credentials(now + QuicCertificates::kPeriod));
    EXPECT_NE(current_hash, next_hash);
    EXPECT_EQ(hashes, current_hash + " " + next_hash);
  }
}

TEST(QuicCertificatesTest, BrowserAcceptsTheValidityAfterAnyStepOfTheClock) {
  QuicCertificates certificates;
  for (const WallTime now : {kStartTime, kStartTime + days{5} - 1s, kStartTime + days{400}, kStartTime - days{6}}) {
    gnutls_x509_crt_t* chain = nullptr;
    unsigned count = 0;
    ASSERT_EQ(gnutls_certificate_get_x509_crt(certificates.get_credentials(now).get(), 0, &chain, &count), 0);
    const WallTime start_time{std::chrono::seconds{gnutls_x509_crt_get_activation_time(*chain)}};
    const WallTime end_time{std::chrono::seconds{gnutls_x509_crt_get_expiration_time(*chain)}};
    EXPECT_TRUE(start_time <= now - days{4} && end_time >= now + days{4} && end_time - start_time <= days{14});
    gnutls_x509_crt_deinit(*chain);
    gnutls_free(chain);
  }
}

}  // namespace
}  // namespace vuora
