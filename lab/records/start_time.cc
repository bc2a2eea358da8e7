#include "lab/records/start_time.h"

#include "lab/records/run_directory.h"
#include "platform/text/text_file.h"

namespace vuora {
namespace {

std::filesystem::path get_start_time_path(const std::filesystem::path& run_directory) {
  return run_directory / kNodesDirectoryName / "start_time_ns";
}

}  // namespace

void publish_start_time(const std::filesystem::path& run_directory, Timestamp start_time) {
  const std::filesystem::path temporary_path = get_start_time_path(run_directory).replace_extension(".new");
  write_text_file(temporary_path, std::to_string(start_time.time_since_epoch().count()));
  std::filesystem::rename(temporary_path, get_start_time_path(run_directory));
}

std::optional<Timestamp> read_start_time(const std::filesystem::path& run_directory) {
  const std::filesystem::path path = get_start_time_path(run_directory);
  if (!std::filesystem::exists(path)) return std::nullopt;
  return Timestamp{Duration{std::stoll(read_text_file(path))}};
}

}  // namespace vuora
