#include "gateway/admin/policy_archive.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>

#include "core/ledger/archive.h"
#include "core/protocol/codec.h"
#include "gateway/archive/sql_connection.h"
#include "platform/io/random.h"

namespace vuora {
namespace {

/// A broker's request waits this long for an archive that does not answer.
constexpr Duration kPolicyArchiveTimeout = 2s;
/// An attempt to write a bucket fails only if another gateway's succeeds.
constexpr int kMaxBucketWriteAttempts = 8;
/// After the buckets, an empty row for each gateway id records that this gateway has stored a synchronized table.
/// Its digest_tag is SqlDialect::write_stamp.
constexpr std::int64_t kFirstWriterRowIndex = PolicyTable::kBucketCount;

struct SealedBucket {
  Secret salt{};
  ByteView ciphertext;
};

/// The rows that one key encrypts. Each write is a compare-and-swap, so a gateway that stalls holds no lock.
class ArchivedTable {
 public:
  ArchivedTable(SqlConnection& connection, const Secret& key_secret, PolicyStore& policy)
      : connection_(connection),
        policy_(policy),
        secret_(derive_secret(key_secret, "vuora policy archive", {})),
        key_tag_(derive_tag("key", 0)) {
    const auto read_row = [&](const SqlRow& row) {
      digest_tags_[row.get_integer(0)] = row.get_integer(1);
      if (row.get_integer(0) < kFirstWriterRowIndex) return;
      const bool is_original = row.get_integer(1) == row.get_integer(2);
      state_ = std::max(state_, is_original ? ArchivedPolicy::current : ArchivedPolicy::complete);
    };
    connection_.execute_statement(
        fmt::format("SELECT bucket_index, digest_tag, {} FROM policy_buckets WHERE key_tag = ?",
                    connection_.get_dialect().expected_stamp),
        SqlValues{key_tag_}, read_row);
  }

  ArchivedPolicy reconcile_table(GatewayId local_id) {
    const bool was_synchronized = policy_.is_synchronized();
    for (std::int64_t index = 0; index < kFirstWriterRowIndex; ++index) reconcile_bucket(index);
    const std::int64_t writer_index = kFirstWriterRowIndex + local_id;
    if (was_synchronized && (state_ != ArchivedPolicy::current || !digest_tags_.contains(writer_index)))
      write_stamp(writer_index);
    return state_;
  }

 private:
  /// Unlike a plain digest, a tag reveals nothing about a key.
  [[nodiscard]] std::int64_t derive_tag(std::string_view label, std::uint64_t value) const {
    using Words = std::array<std::int64_t, sizeof(Secret) / sizeof(std::int64_t)>;
    return std::bit_cast<Words>(derive_secret(secret_, label, Encoder().encode_message(value))).front();
  }

  [[nodiscard]] AeadCipher create_cipher(const Secret& salt) const {
    return {derive_secret(secret_, "bucket", salt), 0};
  }

  [[nodiscard]] bool is_bucket_equal(std::int64_t index) const {
    const std::uint64_t digest = policy_.get_digests().at(index);
    const auto tag = digest_tags_.find(index);
    return tag == digest_tags_.end() ? digest == 0 : tag->second == derive_tag("digest", digest);
  }

  void reconcile_bucket(std::int64_t index) {
    for (int attempt = 0; !is_bucket_equal(index); ++attempt) {
      if (attempt == kMaxBucketWriteAttempts)
        throw ArchiveError("archive: other gateways keep changing the policy table");
      if (!merge_bucket(index) && !policy_.is_synchronized()) {
        // Only a synchronized gateway has every entry of a damaged bucket. The cleared tag makes it rewrite the row.
        connection_.execute_statement("UPDATE policy_buckets SET digest_tag = 0 WHERE key_tag = ? AND bucket_index = ?",
                                      SqlValues{key_tag_, index}, {});
        state_ = ArchivedPolicy::incomplete;
        return;
      }
      if (is_bucket_equal(index) || write_bucket(index, policy_.copy_bucket(index))) return;
    }
  }

  /// Returns false if the row is damaged.
  [[nodiscard]] bool merge_bucket(std::int64_t index) {
    bool is_intact = true;
    const auto merge_row = [&](const SqlRow& row) {
      digest_tags_[index] = row.get_integer(0);
      const std::optional<std::vector<PolicyEntry>> entries = open_bucket(index, row.get_bytes(1));
      is_intact = entries.has_value();
      if (entries) policy_.merge_entries(*entries);
    };
    connection_.execute_statement(
        "SELECT digest_tag, entries FROM policy_buckets WHERE key_tag = ? AND bucket_index = ?",
        SqlValues{key_tag_, index}, merge_row);
    return is_intact;
  }

  [[nodiscard]] std::optional<std::vector<PolicyEntry>> open_bucket(std::int64_t index, ByteView bytes) const {
    const std::optional<SealedBucket> bucket = Decoder(bytes).decode_value<SealedBucket>();
    if (!bucket || bucket->ciphertext.size() < kAeadTagSize) return std::nullopt;
    ByteVector plaintext(bucket->ciphertext.size());
    if (!create_cipher(bucket->salt).open_message(index, {}, bucket->ciphertext, plaintext.data())) return std::nullopt;
    return Decoder(plaintext).decode_value<std::vector<PolicyEntry>>();
  }

  /// Returns false if another gateway has changed the row since it was read.
  [[nodiscard]] bool write_bucket(std::int64_t index, const std::vector<PolicyEntry>& entries) {
    ByteVector plaintext;
    encode_value(entries, plaintext);
    const auto salt = generate_random<Secret>();
    ByteVector ciphertext(plaintext.size() + kAeadTagSize);
    create_cipher(salt).seal_message(index, {}, plaintext, ciphertext.data());
    ByteVector bytes;
    encode_value(SealedBucket{salt, ciphertext}, bytes);
    const std::int64_t digest_tag = derive_tag("digest", PolicyTable::compute_digest(entries));
    bool is_written = false;
    connection_.execute_statement(
        std::string(R"(INSERT INTO policy_buckets AS existing VALUES (?, ?, ?, ?) ON CONFLICT (key_tag, bucket_index)
           DO UPDATE SET digest_tag = excluded.digest_tag, entries = excluded.entries WHERE existing.digest_tag = ?
           RETURNING )")
            .append(connection_.get_dialect().write_settings),
        SqlValues{key_tag_, index, digest_tag, std::move(bytes), digest_tags_[index]},
        [&](const SqlRow&) { is_written = true; });
    return is_written;
  }

  void write_stamp(std::int64_t index) {
    const SqlDialect& dialect = connection_.get_dialect();
    connection_.execute_statement(
        fmt::format(R"(INSERT INTO policy_buckets VALUES (?, ?, {}, '') ON CONFLICT (key_tag, bucket_index)
           DO UPDATE SET digest_tag = excluded.digest_tag RETURNING {})",
                    dialect.write_stamp, dialect.write_settings),
        SqlValues{key_tag_, index}, {});
  }

  SqlConnection& connection_;
  PolicyStore& policy_;
  Secret secret_;
  std::int64_t key_tag_;
  std::map<std::int64_t, std::int64_t> digest_tags_;
  ArchivedPolicy state_ = ArchivedPolicy::incomplete;
};

}  // namespace

ArchivedPolicy reconcile_policy_archive(const std::string& location, PolicyStore& policy, GatewayId local_id) {
  const auto connection = open_sql_connection(location, {.is_writer = true, .timeout = kPolicyArchiveTimeout});
  connection->execute_statement(R"(CREATE TABLE IF NOT EXISTS policy_buckets (
      key_tag BIGINT, bucket_index BIGINT, digest_tag BIGINT NOT NULL, entries BYTEA NOT NULL,
      PRIMARY KEY (key_tag, bucket_index)))",
                                {}, {});
  ArchivedPolicy result = ArchivedPolicy::incomplete;
  for (const KeyState& state : policy.get_key_states()) {
    if (!state.rotation_time)
      result = std::max(result, ArchivedTable(*connection, state.key.secret, policy).reconcile_table(local_id));
  }
  // An SQLite file may be one host's only, and its stamps do not change in a restore.
  return is_postgres_uri(location) ? result : std::min(result, ArchivedPolicy::complete);
}

std::set<GatewayId> list_sqlite_archive_writers(const std::string& location) {
  const auto connection = open_sql_connection(location, {});
  std::set<GatewayId> ids;
  const auto add_ids = [&](const std::string& table, const std::string& expression) {
    bool has_table = false;
    connection->execute_statement("SELECT 1 FROM sqlite_schema WHERE name = '" + table + "'", {},
                                  [&](const SqlRow&) { has_table = true; });
    if (!has_table) return;
    connection->execute_statement("SELECT DISTINCT " + expression + " AS id FROM " + table + " WHERE id >= 0", {},
                                  [&](const SqlRow& row) { ids.insert(static_cast<GatewayId>(row.get_integer(0))); });
  };
  add_ids("policy_buckets", "bucket_index - " + std::to_string(kFirstWriterRowIndex));
  add_ids("ledger_watermarks", "uploader_id");
  return ids;
}

}  // namespace vuora
