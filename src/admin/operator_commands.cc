#include "admin/operator_commands.h"

#include <fmt/core.h>

#include <iostream>
#include <nlohmann/json.hpp>

#include "io/clock.h"
#include "io/file.h"
#include "io/key_file.h"

namespace vuora {
namespace {

void print_tokens(Json tokens, const TokenOutput& output) {
  if (!output.directory.empty()) {
    create_directories(output.directory);
    for (Json& token : tokens) {
      const std::filesystem::path path = output.directory / (token.at("role").get<std::string>() + ".token");
      write_file_atomically(path, token.at("token").get<std::string>() + "\n");
      token.erase("token");
      token["token_file"] = path.string();
    }
  }
  print_json_rows(std::cout, output.format, tokens);
}

}  // namespace

void append_cluster_key(const std::filesystem::path& key_file) {
  std::vector<ClusterKey> keys;
  if (exists(key_file)) keys = read_key_file(key_file);
  const std::uint32_t key_id = keys.empty() ? 1 : std::ranges::max(keys, {}, &ClusterKey::key_id).key_id + 1;
  keys.push_back(generate_cluster_key(key_id));
  write_key_file(key_file, keys);
  fmt::print("added key {} to {}\n", key_id, key_file.string());
}

void issue_tokens_offline(const std::filesystem::path& key_file, const TokenRequest& request,
                          const TokenOutput& output) {
  print_tokens(issue_session_tokens(read_key_file(key_file).front(), request, get_wall_time()), output);
}

}  // namespace vuora
