#include "gateway/admin/policy_archive.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <boost/algorithm/string/replace.hpp>

#include "core/ledger/archive.h"
#include "core/protocol/codec.h"
#include "gateway/archive/sql_connection.h"
#include "platform/io/random.h"

namespace vuora {
namespace {

constexpr Duration kPolicyArchiveTimeout = 2s;
/// An attempt to write a bucket fails only if another gateway's succeeds.
constexpr int kMaxBucketWriteAttempts = 8;
/// After the buckets, a row for each gateway id records that this gateway has stored a synchronized table.
/// Its digest_tag is SqlDialect::write_stamp, and its entries are that table's latest changes, or empty in release
/// 0.2.0.
constexpr std::int64_t kFirstWriterRowIndex = PolicyTable::kBucketCount;
/// Replaces the stamps under a key once a gateway without that key has stored the table.
constexpr std::int64_t kOutdatedStamp = -1;
/// Replaces the stamps of a gateway that may use another archive.
constexpr std::int64_t kWithdrawnStamp = -2;

struct SealedBucket {
  Secret salt{};
  ByteView ciphertext;
};

void delete_key_row(SqlConnection& connection, std::int64_t key_tag, std::int64_t digest_tag) {
  connection.execute_statement("DELETE FROM policy_buckets WHERE key_tag = ? AND bucket_index = ? AND digest_tag = ?",
                               SqlValues{key_tag, std::int64_t{PolicyTable::kKeyBucketIndex}, digest_tag}, {});
}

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
      state_ = std::max(state_, ArchivedPolicy::incomplete);
      if (row.get_integer(1) == kOutdatedStamp) return;
      const bool is_original = row.get_integer(1) == row.get_integer(2);
      if (is_original) original_stamp_indexes_.insert(row.get_integer(0));
      state_ = std::max(state_, is_original ? ArchivedPolicy::current : ArchivedPolicy::complete);
    };
    connection_.execute_statement(
        fmt::format("SELECT bucket_index, digest_tag, {} FROM policy_buckets WHERE key_tag = ?",
                    connection_.get_dialect().expected_stamp),
        SqlValues{key_tag_}, read_row);
  }

  ArchivedPolicy reconcile_table(GatewayId local_id) {
    const bool was_synchronized = policy_.is_synchronized();
    const std::vector<PolicyEntry> changes = policy_.list_latest_changes();
    for (std::int64_t index = 0; index < kFirstWriterRowIndex; ++index) reconcile_bucket(index);
    const std::int64_t writer_index = kFirstWriterRowIndex + local_id;
    if (!was_synchronized) return has_writers_changes() ? state_ : ArchivedPolicy::incomplete;
    if (has_written_ || !original_stamp_indexes_.contains(writer_index)) write_stamp(writer_index, changes);
    return state_;
  }

  /// Deletes the row with the rotated keys, unless it has an entry that the policy lacks.
  void delete_key_bucket() {
    constexpr std::int64_t kIndex = PolicyTable::kKeyBucketIndex;
    const std::optional<std::vector<PolicyEntry>> entries = read_bucket(kIndex);
    if (!entries || entries->empty() || !policy_.has_applied_entries(*entries)) return;
    delete_key_row(connection_, key_tag_, digest_tags_[kIndex]);
  }

  /// Returns the digest_tag of a row with the policy's rotated keys.
  [[nodiscard]] std::int64_t derive_key_bucket_tag() const {
    return derive_tag("digest", policy_.get_digests()[PolicyTable::kKeyBucketIndex]);
  }

  [[nodiscard]] std::int64_t get_key_tag() const { return key_tag_; }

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
      if (const std::optional<std::vector<PolicyEntry>> entries = read_bucket(index)) {
        policy_.merge_entries(*entries);
      } else if (!policy_.is_synchronized()) {
        // Only a synchronized gateway has every entry of a damaged bucket. The cleared tag makes it rewrite the row.
        connection_.execute_statement("UPDATE policy_buckets SET digest_tag = 0 WHERE key_tag = ? AND bucket_index = ?",
                                      SqlValues{key_tag_, index}, {});
        state_ = ArchivedPolicy::incomplete;
        return;
      }
      if (is_bucket_equal(index) || write_bucket(index, policy_.copy_bucket(index))) return;
    }
  }

  /// Returns nothing if the row is damaged.
  [[nodiscard]] std::optional<std::vector<PolicyEntry>> read_bucket(std::int64_t index) {
    std::optional<std::vector<PolicyEntry>> entries(std::in_place);
    const auto read_row = [&](const SqlRow& row) {
      digest_tags_[index] = row.get_integer(0);
      entries = open_bucket(index, row.get_bytes(1));
    };
    connection_.execute_statement(
        "SELECT digest_tag, entries FROM policy_buckets WHERE key_tag = ? AND bucket_index = ?",
        SqlValues{key_tag_, index}, read_row);
    return entries;
  }

  /// Returns false if the policy lacks a change that a gateway has stored, as after the deletion or restore of one row.
  [[nodiscard]] bool has_writers_changes() {
    bool has_changes = true;
    const auto check_row = [&](const SqlRow& row) {
      const std::optional<std::vector<PolicyEntry>> changes = open_bucket(row.get_integer(0), row.get_bytes(1));
      has_changes = has_changes && changes && policy_.has_applied_entries(*changes);
    };
    connection_.execute_statement(
        "SELECT bucket_index, entries FROM policy_buckets WHERE key_tag = ? AND bucket_index >= ? AND length(entries) "
        "> 0",
        SqlValues{key_tag_, kFirstWriterRowIndex}, check_row);
    return has_changes;
  }

  [[nodiscard]] std::optional<std::vector<PolicyEntry>> open_bucket(std::int64_t index, ByteView bytes) const {
    const std::optional<SealedBucket> bucket = Decoder(bytes).decode_value<SealedBucket>();
    if (!bucket || bucket->ciphertext.size() < kAeadTagSize) return std::nullopt;
    ByteVector plaintext(bucket->ciphertext.size());
    if (!create_cipher(bucket->salt).open_message(index, {}, bucket->ciphertext, plaintext.data())) return std::nullopt;
    return Decoder(plaintext).decode_value<std::vector<PolicyEntry>>();
  }

  [[nodiscard]] ByteVector seal_bucket(std::int64_t index, const std::vector<PolicyEntry>& entries) const {
    ByteVector plaintext;
    encode_value(entries, plaintext);
    const auto salt = generate_random<Secret>();
    ByteVector ciphertext(plaintext.size() + kAeadTagSize);
    create_cipher(salt).seal_message(index, {}, plaintext, ciphertext.data());
    ByteVector bytes;
    encode_value(SealedBucket{salt, ciphertext}, bytes);
    return bytes;
  }

  /// Returns false if another gateway has changed the row since it was read.
  [[nodiscard]] bool write_bucket(std::int64_t index, const std::vector<PolicyEntry>& entries) {
    has_written_ = true;
    const std::int64_t digest_tag = derive_tag("digest", PolicyTable::compute_digest(entries));
    bool is_written = false;
    connection_.execute_statement(
        std::string(R"(INSERT INTO policy_buckets AS existing VALUES (?, ?, ?, ?) ON CONFLICT (key_tag, bucket_index)
           DO UPDATE SET digest_tag = excluded.digest_tag, entries = excluded.entries WHERE existing.digest_tag = ?
           RETURNING )")
            .append(connection_.get_dialect().write_settings),
        SqlValues{key_tag_, index, digest_tag, seal_bucket(index, entries), digest_tags_[index]},
        [&](const SqlRow&) { is_written = true; });
    return is_written;
  }

  void write_stamp(std::int64_t index, const std::vector<PolicyEntry>& changes) {
    const SqlDialect& dialect = connection_.get_dialect();
    connection_.execute_statement(
        fmt::format(R"(INSERT INTO policy_buckets VALUES (?, ?, {}, ?) ON CONFLICT (key_tag, bucket_index)
           DO UPDATE SET digest_tag = excluded.digest_tag, entries = excluded.entries RETURNING {})",
                    dialect.write_stamp, dialect.write_settings),
        SqlValues{key_tag_, index, seal_bucket(index, changes)}, {});
  }

  SqlConnection& connection_;
  PolicyStore& policy_;
  Secret secret_;
  std::int64_t key_tag_;
  std::map<std::int64_t, std::int64_t> digest_tags_;
  std::set<std::int64_t> original_stamp_indexes_;
  ArchivedPolicy state_ = ArchivedPolicy::unused;
  bool has_written_ = false;
};

bool has_table(SqlConnection& connection, std::string_view table) {
  bool is_found = false;
  connection.execute_statement(std::string(connection.get_dialect().list_tables), {}, [&](const SqlRow& row) {
    is_found = is_found || view_as_text(row.get_bytes(0)) == table;
  });
  return is_found;
}

void withdraw_stamps(SqlConnection& connection, const std::string& condition) {
  connection.execute_statement(fmt::format("UPDATE policy_buckets SET digest_tag = ? WHERE bucket_index >= ? AND "
                                           "digest_tag NOT IN (?, ?) AND {} RETURNING {}",
                                           condition, connection.get_dialect().write_settings),
                               SqlValues{kWithdrawnStamp, kFirstWriterRowIndex, kWithdrawnStamp, kOutdatedStamp}, {});
}

/// The rows under keys that a gateway lacks.
struct ForeignRows {
  bool has_entries = false;
  std::vector<std::int64_t> stamped_key_tags;
};

ForeignRows read_foreign_rows(SqlConnection& connection, const std::set<std::int64_t>& own_key_tags) {
  ForeignRows rows;
  connection.execute_statement(
      "SELECT key_tag, MIN(bucket_index), MAX(bucket_index) FROM policy_buckets WHERE digest_tag <> ? GROUP BY key_tag",
      SqlValues{kOutdatedStamp}, [&](const SqlRow& row) {
        if (own_key_tags.contains(row.get_integer(0))) return;
        rows.has_entries = rows.has_entries || row.get_integer(1) < kFirstWriterRowIndex;
        if (row.get_integer(2) >= kFirstWriterRowIndex) rows.stamped_key_tags.push_back(row.get_integer(0));
      });
  return rows;
}

/// Returns, for each key in the archive, a hash of its buckets' tags and of `digests`. It needs no key.
std::set<std::uint64_t> read_archive_fingerprints(SqlConnection& connection, const PolicyTable::Digests& digests,
                                                  const std::set<std::int64_t>& skipped_key_tags) {
  std::map<std::int64_t, ByteVector> tags_by_key;
  connection.execute_statement(
      "SELECT key_tag, digest_tag FROM policy_buckets WHERE bucket_index < ? ORDER BY bucket_index",
      SqlValues{kFirstWriterRowIndex},
      [&](const SqlRow& row) { encode_value(row.get_integer(1), tags_by_key[row.get_integer(0)]); });
  std::set<std::uint64_t> fingerprints;
  for (auto& [key_tag, bytes] : tags_by_key) {
    if (skipped_key_tags.contains(key_tag)) continue;
    encode_value(digests, bytes);
    fingerprints.insert(XXH3_64bits(bytes.data(), bytes.size()));
  }
  return fingerprints;
}

/// Deletes the rows with rotated keys that this gateway verified under a key that it has since lost, as in a restart
/// with a new key file. Returns the fingerprints that identify the present rows, together with the newest rotation.
std::set<std::uint64_t> delete_former_key_rows(SqlConnection& connection, const PolicyStore& policy,
                                               const std::set<std::int64_t>& own_key_tags,
                                               const std::set<std::int64_t>& own_digest_tags) {
  std::vector<KeyState> keys = policy.get_key_states();
  std::erase_if(keys, [](const KeyState& state) { return !state.rotation_time; });
  if (keys.empty()) return {};
  const auto compute_fingerprint = [](std::int64_t digest_tag, const KeyState& state) -> std::uint64_t {
    return XXH3_64bits_withSeed(&digest_tag, sizeof(digest_tag), state.key.key_id);
  };
  constexpr std::int64_t kIndex = PolicyTable::kKeyBucketIndex;
  std::map<std::int64_t, std::int64_t> former_digest_tags;
  const auto check_row = [&](const SqlRow& row) {
    const auto was_verified = [&](const KeyState& state) {
      return policy.has_archive_fingerprints({compute_fingerprint(row.get_integer(1), state)});
    };
    if (!own_key_tags.contains(row.get_integer(0)) && std::ranges::any_of(keys, was_verified))
      former_digest_tags[row.get_integer(0)] = row.get_integer(1);
  };
  connection.execute_statement("SELECT key_tag, digest_tag FROM policy_buckets WHERE bucket_index = ?",
                               SqlValues{kIndex}, check_row);
  for (const auto& [key_tag, digest_tag] : former_digest_tags) delete_key_row(connection, key_tag, digest_tag);
  std::set<std::uint64_t> fingerprints;
  for (const std::int64_t tag : own_digest_tags) fingerprints.insert(compute_fingerprint(tag, keys.front()));
  return fingerprints;
}

}  // namespace

ArchivedPolicy reconcile_policy_archive(const std::string& location, PolicyStore& policy, GatewayId local_id,
                                        bool is_only_writer) {
  const auto connection = open_sql_connection(location, {.is_writer = true, .timeout = kPolicyArchiveTimeout});
  // PostgreSQL checks the privilege to create a table even if the table exists.
  if (!has_table(*connection, "policy_buckets")) {
    connection->execute_statement(R"(CREATE TABLE IF NOT EXISTS policy_buckets (
      key_tag BIGINT, bucket_index BIGINT, digest_tag BIGINT NOT NULL, entries BYTEA NOT NULL,
      PRIMARY KEY (key_tag, bucket_index)))",
                                  {}, {});
  }
  const bool was_synchronized = policy.is_synchronized();
  const std::set<Secret> removed_secrets = policy.list_removed_secrets();
  ArchivedPolicy result = ArchivedPolicy::unused;
  std::set<std::int64_t> key_tags;
  std::set<std::int64_t> key_bucket_tags;
  for (const KeyState& state : policy.get_key_states()) {
    if (state.rotation_time) continue;
    ArchivedTable table(*connection, state.key.secret, policy);
    key_bucket_tags.insert(table.derive_key_bucket_tag());
    result = std::max(result, table.reconcile_table(local_id));
    key_bucket_tags.insert(table.derive_key_bucket_tag());  // The table can change before or after the row's write.
    key_tags.insert(table.get_key_tag());
  }
  const ForeignRows foreign_rows = read_foreign_rows(*connection, key_tags);
  if (foreign_rows.has_entries && result == ArchivedPolicy::unused &&
      !policy.has_archive_fingerprints(read_archive_fingerprints(*connection, policy.get_digests(), key_tags))) {
    result = ArchivedPolicy::incomplete;
  }
  if (was_synchronized) {
    std::set<std::uint64_t> fingerprints = delete_former_key_rows(*connection, policy, key_tags, key_bucket_tags);
    if (is_only_writer) fingerprints.merge(read_archive_fingerprints(*connection, policy.get_digests(), {}));
    policy.set_archive_fingerprints(std::move(fingerprints));
    for (const std::int64_t key_tag : foreign_rows.stamped_key_tags) {
      connection->execute_statement(
          fmt::format("UPDATE policy_buckets SET digest_tag = ? WHERE key_tag = ? AND bucket_index >= ? RETURNING {}",
                      connection->get_dialect().write_settings),
          SqlValues{kOutdatedStamp, key_tag, kFirstWriterRowIndex}, {});
    }
    for (const Secret& secret : removed_secrets) ArchivedTable(*connection, secret, policy).delete_key_bucket();
  }
  // An SQLite file may be one host's only, and its stamps do not change in a restore.
  return is_postgres_uri(location) ? result : std::min(result, ArchivedPolicy::complete);
}

std::set<GatewayId> list_policy_writers(const std::string& location) {
  const auto connection = open_sql_connection(location, {.is_writer = true, .timeout = kPolicyArchiveTimeout});
  std::set<GatewayId> ids;
  connection->execute_statement(
      R"(SELECT bucket_index FROM policy_buckets WHERE bucket_index >= ?
         EXCEPT SELECT bucket_index FROM policy_buckets WHERE digest_tag = ?)",
      SqlValues{kFirstWriterRowIndex, kWithdrawnStamp},
      [&](const SqlRow& row) { ids.insert(static_cast<GatewayId>(row.get_integer(0) - kFirstWriterRowIndex)); });
  return ids;
}

void withdraw_policy_writers(const std::string& previous_location, const std::string& location, GatewayId local_id) {
  std::exception_ptr error;
  const auto connect_database = [&](const std::string& uri) -> std::unique_ptr<SqlConnection> {
    try {
      auto connection = open_sql_connection(uri, {.is_writer = true, .timeout = kPolicyArchiveTimeout});
      if (has_table(*connection, "policy_buckets")) return connection;
    } catch (const ArchiveError&) {
      error = std::current_exception();
    }
    return nullptr;
  };
  const auto previous = connect_database(previous_location);
  const auto current = is_postgres_uri(location) ? connect_database(location) : nullptr;
  // If only one URI of a single database works, the gateways' next reconciliations restore the stamps.
  if (previous && current && previous->read_identity() == current->read_identity()) return;
  if (current) withdraw_stamps(*current, fmt::format("digest_tag <> {}", current->get_dialect().expected_stamp));
  if (previous) withdraw_stamps(*previous, fmt::format("bucket_index = {}", kFirstWriterRowIndex + local_id));
  if (error) std::rethrow_exception(error);
}

std::set<GatewayId> list_sqlite_archive_writers(const std::string& location) {
  const auto connection = open_sql_connection(location, {});
  std::set<GatewayId> ids;
  const auto add_ids = [&](const std::string& table, const std::string& expression) {
    if (!has_table(*connection, table)) return;
    connection->execute_statement("SELECT DISTINCT " + expression + " AS id FROM " + table + " WHERE id >= 0", {},
                                  [&](const SqlRow& row) { ids.insert(static_cast<GatewayId>(row.get_integer(0))); });
  };
  add_ids("policy_buckets", "bucket_index - " + std::to_string(kFirstWriterRowIndex));
  add_ids("ledger_watermarks", "uploader_id");
  return ids;
}

}  // namespace vuora
