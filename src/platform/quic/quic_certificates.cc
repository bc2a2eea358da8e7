#include "platform/quic/quic_certificates.h"

#include <gnutls/x509.h>

#include <boost/endian/arithmetic.hpp>

#include "core/protocol/aead.h"
#include "core/protocol/hex.h"
#include "platform/io/random.h"
#include "platform/quic/gnutls_result.h"

namespace vuora {
namespace {

template <typename Object>
std::shared_ptr<Object> create_gnutls_object(int (*initialize)(Object**), void (*destroy)(Object*)) {
  Object* object = nullptr;
  check_gnutls_result(initialize(&object));
  return {object, destroy};
}

}  // namespace

QuicCertificates::Certificate QuicCertificates::generate_certificate(std::int64_t period_index) {
  const auto key = create_gnutls_object(gnutls_x509_privkey_init, gnutls_x509_privkey_deinit);
  check_gnutls_result(
      gnutls_x509_privkey_generate(key.get(), GNUTLS_PK_ECDSA, GNUTLS_CURVE_TO_BITS(GNUTLS_ECC_CURVE_SECP256R1), 0));

  const auto owner = create_gnutls_object(gnutls_x509_crt_init, gnutls_x509_crt_deinit);
  gnutls_x509_crt_t certificate = owner.get();
  // Firefox refuses two certificates of one issuer and serial number, which must be positive and minimally encoded.
  const boost::endian::big_uint64_t serial_number = (generate_random<std::uint64_t>() >> 2) | (1ULL << 62);
  const std::chrono::seconds start_time = kPeriod * period_index;
  check_gnutls_result(gnutls_x509_crt_set_version(certificate, 3));
  check_gnutls_result(gnutls_x509_crt_set_serial(certificate, serial_number.data(), sizeof(serial_number)));
  check_gnutls_result(gnutls_x509_crt_set_dn(certificate, "CN=vuora", nullptr));
  check_gnutls_result(gnutls_x509_crt_set_activation_time(certificate, (start_time - kClockTolerance).count()));
  check_gnutls_result(
      gnutls_x509_crt_set_expiration_time(certificate, (start_time + kPeriod + kClockTolerance).count()));
  check_gnutls_result(gnutls_x509_crt_set_key(certificate, key.get()));
  check_gnutls_result(gnutls_x509_crt_set_key_usage(certificate, GNUTLS_KEY_DIGITAL_SIGNATURE));
  check_gnutls_result(gnutls_x509_crt_sign2(certificate, certificate, key.get(), GNUTLS_DIG_SHA256, 0));

  Secret hash{};
  std::size_t hash_size = hash.size();
  check_gnutls_result(gnutls_x509_crt_get_fingerprint(certificate, GNUTLS_DIG_SHA256, hash.data(), &hash_size));
  QuicCredentials credentials =
      create_gnutls_object(gnutls_certificate_allocate_credentials, gnutls_certificate_free_credentials);
  check_gnutls_result(gnutls_certificate_set_x509_key(credentials.get(), &certificate, 1, key.get()));
  return {period_index, std::move(credentials), format_hex(hash)};
}

void QuicCertificates::rotate_certificates(WallTime now) {
  const std::int64_t period_index = std::max<std::int64_t>(now.time_since_epoch() / kPeriod, 1);
  if (period_index == current_.period_index) return;
  current_ = period_index == next_.period_index ? next_ : generate_certificate(period_index);
  next_ = generate_certificate(period_index + 1);
}

QuicCredentials QuicCertificates::get_credentials(WallTime now) {
  const std::scoped_lock lock(mutex_);
  rotate_certificates(now);
  return current_.credentials;
}

std::string QuicCertificates::list_hashes(WallTime now) {
  const std::scoped_lock lock(mutex_);
  rotate_certificates(now);
  return current_.hash + " " + next_.hash;
}

}  // namespace vuora
