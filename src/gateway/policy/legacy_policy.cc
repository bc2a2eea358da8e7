#include "gateway/policy/legacy_policy.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <sstream>

#include "core/base/error.h"
#include "core/protocol/codec.h"
#include "gateway/policy/sealed_row.h"
#include "platform/io/file.h"

namespace vuora {
namespace {

/// In the archive, the rows with higher indexes name the gateways that have written the table.
constexpr std::int64_t kLegacyBucketCount = 62;

struct BucketFile {
  std::uint64_t digest = 0;
  std::vector<PolicyEntry> entries;
};

struct SealedBucket {
  Secret salt{};
  ByteView ciphertext;
};

std::uint64_t compute_bucket_digest(std::span<const PolicyEntry> entries) {
  Encoder encoder;
  std::uint64_t digest = 0;
  for (const PolicyEntry& entry : entries) {
    const ByteView bytes = encoder.encode_message(entry);
    digest ^= XXH3_64bits(bytes.data(), bytes.size());
  }
  return digest;
}

std::optional<std::vector<PolicyEntry>> open_bucket(const Secret& secret, std::int64_t index, ByteView bytes) {
  const std::optional<SealedBucket> bucket = Decoder(bytes).decode_value<SealedBucket>();
  if (!bucket) return std::nullopt;
  const auto plaintext = open_ciphertext(derive_secret(secret, "bucket", bucket->salt), index, bucket->ciphertext);
  return plaintext ? Decoder(*plaintext).decode_value<std::vector<PolicyEntry>>() : std::nullopt;
}

}  // namespace

LegacyPolicy read_legacy_files(const std::filesystem::path& directory, WallTime now) {
  LegacyPolicy policy;
  for (std::int64_t index = 0; index < kLegacyBucketCount; ++index) {
    const std::filesystem::path path = directory / fmt::format("bucket-{:02}.v1", index);
    if (!exists(path)) continue;
    const std::optional<BucketFile> file = Decoder(view_as_bytes(read_file(path))).decode_value<BucketFile>();
    if (!file || file->digest != compute_bucket_digest(file->entries)) {
      throw InputError(path.string() + " is corrupt and may hold revocations; delete it to restore it from the fleet");
    }
    std::ranges::copy(file->entries, std::back_inserter(policy.entries));
  }
  std::istringstream issue_times(exists(directory / "issue_times.v1") ? read_file(directory / "issue_times.v1") : "");
  for (PolicyEntry seen{PolicyKind::offline_token_seen}; issue_times >> seen.subject_id >> seen.time_ns;) {
    if (seen.get_time() > now) policy.entries.push_back(seen);
  }
  for (const char* name : {"synchronized", "former_peers.v1"}) {
    std::istringstream words(exists(directory / name) ? read_file(directory / name) : "");
    for (GatewayId id = 0; words >> id;) policy.peer_ids.insert(id);
  }
  return policy;
}

LegacyPolicy read_legacy_rows(SqlConnection& connection, std::span<const ClusterKey> file_keys) {
  LegacyPolicy policy;
  if (!has_table(connection, "policy_buckets")) return policy;
  for (const ClusterKey& key : file_keys) {
    const Secret secret = derive_secret(key.secret, "vuora policy archive", {});
    const Secret key_tag = derive_secret(secret, "key", Encoder().encode_message(std::uint64_t{0}));
    connection.execute_statement(
        "SELECT bucket_index, entries FROM policy_buckets WHERE key_tag = ? AND bucket_index < ?",
        SqlValues{std::bit_cast<std::array<std::int64_t, 4>>(key_tag).front(), kLegacyBucketCount},
        [&](const SqlRow& row) {
          const auto entries = open_bucket(secret, row.get_integer(0), row.get_bytes(1));
          if (entries) std::ranges::copy(*entries, std::back_inserter(policy.entries));
          policy.is_incomplete = policy.is_incomplete || !entries;
        });
  }
  if (policy.entries.empty()) {
    connection.execute_statement("SELECT 1 FROM policy_buckets WHERE bucket_index < ? LIMIT 1",
                                 SqlValues{kLegacyBucketCount}, [&](const SqlRow&) { policy.is_incomplete = true; });
  }
  return policy;
}

}  // namespace vuora
