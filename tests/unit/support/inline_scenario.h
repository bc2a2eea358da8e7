#pragma once

#include "lab/scenario/scenario.h"
#include "support/temporary_directory.h"
#include "text/text_file.h"

namespace vuora {

/// Loads a scenario from its text, in which the recorded traces are "traces/NAME.csv".
inline Scenario parse_scenario(std::string_view text) {
  const TemporaryDirectory directory;
  std::filesystem::create_directory_symlink(std::filesystem::absolute("data/traces"), directory.get_path() / "traces");
  write_text_file(directory.get_path() / "scenario.toml", text);
  return load_scenario(directory.get_path() / "scenario.toml");
}

}  // namespace vuora
