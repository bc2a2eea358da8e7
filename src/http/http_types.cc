#include "http/http_types.h"

#include <boost/algorithm/string/trim.hpp>

#include "base/byte_order_mark.h"
#include "base/error.h"
#include "io/file.h"

namespace vuora {

std::string read_secret_file(const std::filesystem::path& path) {
  std::string secret(skip_byte_order_mark(read_file(path)));
  boost::algorithm::trim(secret);
  if (secret.empty() || secret.find_first_of("\r\n") != std::string::npos) {
    throw InputError(path.string() + " must hold exactly one non-empty line");
  }
  return secret;
}

}  // namespace vuora
