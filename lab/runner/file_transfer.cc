#include "lab/runner/file_transfer.h"

#include <algorithm>
#include <boost/scope_exit.hpp>
#include <fstream>
#include <future>

#include "lab/check/shard_plan.h"
#include "lab/records/run_directory.h"
#include "lab/records/table_part.h"

namespace vuora {
namespace {

namespace fs = std::filesystem;

constexpr std::array kGatheredDirectoryNames{kTablesDirectoryName, kLogsDirectoryName, kVideoDirectoryName};
constexpr std::size_t kChunkSize = 1'000'000;

// Each file is sent as its relative path, its chunks and an empty chunk. An empty path ends the transfer.

void send_file(HostChannel& channel, const fs::path& run_directory, const fs::path& path) {
  channel.send_message(path.lexically_relative(run_directory).string());
  std::ifstream file(path, std::ios::binary);
  std::string chunk(kChunkSize, '\0');
  while (file.read(chunk.data(), kChunkSize).gcount() > 0) {
    channel.send_message(view_as_bytes(chunk).first(file.gcount()));
  }
  if (!file.eof()) throw std::runtime_error("cannot read " + path.string());
  channel.send_message(ByteView{});
}

void send_files(HostChannel& channel, const fs::path& run_directory, CheckMode mode) {
  for (const std::string_view name : kGatheredDirectoryNames) {
    if (!fs::exists(run_directory / name)) continue;
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(run_directory / name)) {
      if (mode == CheckMode::divided && is_divided_table(entry.path().parent_path().filename().native())) continue;
      if (entry.is_regular_file()) send_file(channel, run_directory, entry.path());
    }
  }
  channel.send_message(std::string{});
}

void receive_file(HostChannel& channel, const fs::path& path) {
  fs::create_directories(path.parent_path());
  if (fs::exists(path)) throw std::runtime_error("two hosts have the file " + path.string());
  const fs::path partial_path = fs::path(path) += ".partial";
  BOOST_SCOPE_EXIT_ALL(&) {
    std::error_code ignored_error;
    fs::remove(partial_path, ignored_error);
  };
  std::ofstream file(partial_path, std::ios::binary);
  for (ByteView chunk; !(chunk = channel.receive_message<ByteView>()).empty();) file << view_as_text(chunk);
  if (!file.flush()) throw std::runtime_error("cannot write " + path.string());
  fs::rename(partial_path, path);
}

void receive_files(HostChannel& channel, const fs::path& run_directory) {
  while (true) {
    const fs::path path = fs::path(channel.receive_message<std::string>()).lexically_normal();
    if (path.empty()) return;
    if (std::ranges::count(kGatheredDirectoryNames, path.begin()->native()) == 0) {
      throw std::runtime_error("another host sent a file from outside its run directory: " + path.string());
    }
    receive_file(channel, run_directory / path);
  }
}

}  // namespace

void gather_run_files(HostGroup& hosts, const fs::path& run_directory, CheckMode mode) {
  std::vector<std::future<void>> transfers;
  for (HostChannel& channel : hosts.get_channels()) {
    transfers.push_back(std::async(std::launch::async, [&] {
      hosts.use_channel(channel, [&] {
        hosts.is_first_host() ? receive_files(channel, run_directory) : send_files(channel, run_directory, mode);
      });
    }));
  }
  for (std::future<void>& transfer : transfers) transfer.get();
  hosts.wait_for_hosts();
}

}  // namespace vuora
