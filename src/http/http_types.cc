#include "http/http_types.h"

#include <boost/algorithm/string/trim.hpp>

#include "base/error.h"
#include "io/file.h"

namespace vuora {

std::string read_secret_file(const std::filesystem::path& path) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  std::string secret = read_file(path);
  if (secret.starts_with(kByteOrderMark)) secret.erase(0, kByteOrderMark.size());
  boost::algorithm::trim(secret);
  if (secret.empty() || secret.find_first_of("\r\n") != std::string::npos) {
    throw InputError(path.string() + " must hold exactly one non-empty line");
  }
  return secret;
}

}  // namespace vuora
