#include "platform/io/key_file.h"

#include <fmt/core.h>

#include <algorithm>
#include <sstream>
#include <utility>

#include "core/base/byte_order_mark.h"
#include "core/base/error.h"
#include "core/protocol/hex.h"
#include "platform/io/file.h"
#include "platform/io/random.h"

namespace vuora {
namespace {

std::optional<ClusterKey> parse_key(std::istream& fields) {
  std::int64_t key_id = 0;
  std::string secret_text;
  if (!(fields >> key_id >> secret_text) || !(fields >> std::ws).eof()) return std::nullopt;
  const std::optional<ByteVector> secret = parse_hex(secret_text);
  if (!std::in_range<std::uint32_t>(key_id) || !secret || secret->size() != sizeof(Secret)) return std::nullopt;
  ClusterKey key{.key_id = static_cast<std::uint32_t>(key_id)};
  std::ranges::copy(*secret, key.secret.begin());
  return key;
}

std::string format_key_line(const ClusterKey& key) {
  return fmt::format("{} {}\n", key.key_id, format_hex(key.secret));
}

}  // namespace

ClusterKey generate_cluster_key(std::uint32_t key_id) {
  return {.key_id = key_id, .secret = generate_random<Secret>()};
}

std::vector<ClusterKey> read_key_file(const std::filesystem::path& path) {
  std::istringstream lines{std::string(skip_byte_order_mark(read_file(path)))};
  std::vector<ClusterKey> keys;
  std::string line;
  for (int line_number = 1; std::getline(lines, line); ++line_number) {
    std::istringstream fields(line.substr(0, line.find('#')));
    if ((fields >> std::ws).eof()) continue;
    const std::string location = fmt::format("{}:{}", path.string(), line_number);
    const std::optional<ClusterKey> key = parse_key(fields);
    if (!key) throw InputError(location + ": expected a key id from 0 to 4294967295, then 64 hexadecimal digits");
    if (std::ranges::count(keys, key->key_id, &ClusterKey::key_id) > 0) {
      throw InputError(fmt::format("{}: duplicate key id {}", location, key->key_id));
    }
    keys.push_back(*key);
  }
  if (keys.empty()) throw InputError(path.string() + ": the file contains no key");
  return keys;
}

void write_key_file(const std::filesystem::path& path, const std::vector<ClusterKey>& keys) {
  std::string content = "# Vuora cluster keys: id and secret. Anyone who reads this file can issue tokens.\n";
  for (const ClusterKey& key : keys) content += format_key_line(key);
  write_file_atomically(path, content);
}

std::uint32_t append_generated_key(const std::filesystem::path& path) {
  // Two concurrent calls would otherwise choose the same id, or replace each other's new file.
  const FileDescriptor lock = lock_path(absolute(path).parent_path());
  if (!exists(path)) {
    write_key_file(path, {generate_cluster_key(1)});
    return 1;
  }
  const std::uint32_t key_id = std::ranges::max(read_key_file(path), {}, &ClusterKey::key_id).key_id + 1;
  if (key_id == 0) throw InputError(path.string() + ": no key id follows 4294967295");
  const char* separator = read_file(path).ends_with('\n') ? "" : "\n";
  append_file_durably(path, separator + format_key_line(generate_cluster_key(key_id)), std::filesystem::perms{0600});
  return key_id;
}

}  // namespace vuora
