#include "platform/http/server_certificate.h"

#include <fmt/core.h>
#include <httplib.h>
#include <spdlog/spdlog.h>

#include "core/base/error.h"
#include "core/base/time.h"
#include "platform/io/file.h"

namespace vuora {
namespace {

/// How long a connection waits while another one loads the certificate.
constexpr Duration kCertificateLoadTimeout = 500ms;

}  // namespace

ServerCertificate::ServerCertificate(CertificateFiles files) : files_(std::move(files)) {
  if (is_configured()) load_certificate();
}

void ServerCertificate::load_certificate() {
  std::string text = read_file(files_.certificate_file);
  if (!text.empty() && text == certificate_text_) return;
  auto owner = std::make_shared<httplib::SSLServer>(files_.certificate_file.c_str(), files_.private_key_file.c_str());
  // Loading does not detect a key of another algorithm than the certificate's.
  if (!owner->is_valid() || SSL_CTX_check_private_key(owner->ssl_context()) != 1) {
    throw InputError(fmt::format("cannot load the PEM certificate {} with the private key {}",
                                 files_.certificate_file.string(), files_.private_key_file.string()));
  }
  certificate_text_ = std::move(text);
  const std::scoped_lock lock(context_mutex_);
  context_ = {owner, owner->ssl_context()};
}

std::shared_ptr<SSL_CTX> ServerCertificate::refresh_context() {
  if (!is_configured()) return nullptr;
  // TSan does not intercept a lock with a steady_clock deadline.
  if (const std::unique_lock lock(load_mutex_, std::chrono::system_clock::now() + kCertificateLoadTimeout); lock) {
    try {
      load_certificate();
      has_load_failed_ = false;
    } catch (const std::exception& error) {
      if (!std::exchange(has_load_failed_, true)) spdlog::warn("keeping the previous certificate: {}", error.what());
    }
  }
  const std::scoped_lock lock(context_mutex_);
  return context_;
}

}  // namespace vuora
