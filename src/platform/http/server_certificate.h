#pragma once

#include <filesystem>
#include <memory>
#include <mutex>

struct ssl_ctx_st;

namespace vuora {

/// In PEM. Both are empty if there is no certificate.
struct CertificateFiles {
  std::filesystem::path certificate_file;
  std::filesystem::path private_key_file;
};

/// A TLS server's certificate chain and key. A renewed certificate applies from the next connection at which both
/// files are valid. Thread-safe.
class ServerCertificate {
 public:
  /// Throws InputError if a file is invalid.
  explicit ServerCertificate(CertificateFiles files);

  [[nodiscard]] bool is_configured() const { return !files_.certificate_file.empty(); }
  /// Returns the TLS context for a new connection, or null without a certificate.
  [[nodiscard]] std::shared_ptr<ssl_ctx_st> refresh_context();

 private:
  /// Replaces the TLS context if the certificate has changed. Throws InputError if a file is invalid.
  void load_certificate();

  CertificateFiles files_;
  std::timed_mutex load_mutex_;  // Held during file I/O, which may hang.
  std::string certificate_text_;
  bool has_load_failed_ = false;
  std::mutex context_mutex_;
  std::shared_ptr<ssl_ctx_st> context_;
};

}  // namespace vuora
