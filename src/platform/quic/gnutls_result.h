#pragma once

#include <gnutls/gnutls.h>

#include <stdexcept>
#include <string>

namespace vuora {

/// Throws if `result` is one of GnuTLS's error codes.
inline void check_gnutls_result(int result) {
  if (result < 0) throw std::runtime_error(std::string("GnuTLS failed: ") + gnutls_strerror(result));
}

}  // namespace vuora
