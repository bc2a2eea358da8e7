#pragma once

#include "lab/scenario/scenario.h"
#include "platform/text/text_file.h"
#include "support/temporary_directory.h"

namespace vuora {

/// Writes a scenario file, in which the recorded traces are "traces/NAME.csv", and returns its path.
inline std::filesystem::path write_scenario(const TemporaryDirectory& directory, std::string_view text) {
  std::filesystem::create_directory_symlink(std::filesystem::absolute("data/traces"), directory.get_path() / "traces");
  std::filesystem::path path = directory.get_path() / "scenario.toml";
  write_text_file(path, text);
  return path;
}

inline Scenario parse_scenario(std::string_view text) {
  const TemporaryDirectory directory;
  return load_scenario(write_scenario(directory, text));
}

}  // namespace vuora
