#pragma once

#include <memory>
#include <mutex>
#include <string>

#include "core/base/time.h"

struct gnutls_certificate_credentials_st;

namespace vuora {

using QuicCredentials = std::shared_ptr<gnutls_certificate_credentials_st>;

/// The self-signed certificates of WebTransport. A page gets their hashes through its WebSocket, and a browser accepts
/// such a certificate only if it is valid for at most 14 days. So each period has its own. Thread-safe.
class QuicCertificates {
 public:
  static constexpr std::chrono::days kPeriod{5};
  /// A certificate is valid for this long before and after its period, for the browser's clock.
  static constexpr std::chrono::days kClockTolerance{4};

  [[nodiscard]] QuicCredentials get_credentials(WallTime now);
  /// Returns the SHA-256 of this period's certificate and of the next one's, in hexadecimal, with a space between.
  [[nodiscard]] std::string list_hashes(WallTime now);

 private:
  struct Certificate {
    std::int64_t period_index = -1;
    QuicCredentials credentials;
    std::string hash;
  };

  [[nodiscard]] static Certificate generate_certificate(std::int64_t period_index);
  void rotate_certificates(WallTime now);

  std::mutex mutex_;
  Certificate current_;
  Certificate next_;
};

}  // namespace vuora
