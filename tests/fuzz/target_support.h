#pragma once

#include <stdexcept>

#include "core/base/bytes.h"
#include "platform/text/text_file.h"
#include "support/temporary_directory.h"

namespace vuora {

inline void check_property(bool holds, const char* violation) {
  if (!holds) throw std::logic_error(violation);
}

inline std::filesystem::path write_input_file(ByteView input) {
  static const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "input";
  write_text_file(path, view_as_text(input));
  return path;
}

}  // namespace vuora
