#include "gateway/policy/policy_database.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <bit>

#include "core/ledger/archive.h"
#include "core/protocol/codec.h"
#include "gateway/archive/archive_schema.h"
#include "gateway/policy/sealed_row.h"
#include "platform/io/clock.h"
#include "platform/io/file.h"
#include "platform/io/random.h"

namespace vuora {
namespace {

constexpr Duration kPolicyDatabaseTimeout = 3s;
/// A kept connection that fails within this time was closed by its server, so a new one may work.
constexpr Duration kMaxReconnectDelay = 500ms;
constexpr std::int64_t kPolicyFormatVersion = 1;
/// A snapshot is due once the blocks exceed the previous one's size by this much.
constexpr std::int64_t kMinSpareSize = 1'000'000;

template <typename Value>
ByteVector encode_bytes(const Value& value) {
  ByteVector bytes;
  encode_value(value, bytes);
  return bytes;
}

std::int64_t compute_key_digest(std::span<const ClusterKey> keys) {
  std::int64_t digest = 0;
  for (const ClusterKey& key : keys)
    digest ^= std::bit_cast<std::array<std::int64_t, 4>>(derive_secret(key.secret, "vuora policy keys", {})).front();
  return digest;
}

}  // namespace

std::string get_policy_location(const std::string& archive) {
  return is_postgres_uri(archive) ? archive : weakly_canonical(std::filesystem::absolute(archive)).native() + "-policy";
}

PolicyDatabase::PolicyDatabase(std::string location, std::function<bool()> is_cancelled)
    : location_(std::move(location)), is_cancelled_(std::move(is_cancelled)) {}

SqlConnection& PolicyDatabase::get_connection() {
  if (connection_) return *connection_;
  connection_ = open_sql_connection(
      location_, {.is_writer = true, .timeout = kPolicyDatabaseTimeout, .is_cancelled = is_cancelled_});
  if (!is_postgres_uri(location_)) {
    const std::string identity = connection_->read_identity();
    file_stamp_ = static_cast<std::int64_t>(XXH3_64bits(identity.data(), identity.size()));
    mark_.emplace(identity);
  }
  if (has_table(*connection_, "policy_head") && has_table(*connection_, "policy_log")) return *connection_;
  begin_transaction();
  create_missing_table(*connection_, "policy_head",
                       R"(format_version BIGINT PRIMARY KEY, database_id BIGINT NOT NULL, position BYTEA NOT NULL,
                          stamp BIGINT NOT NULL, key_digest BIGINT NOT NULL, spare_size BIGINT NOT NULL)");
  create_missing_table(*connection_, "policy_log",
                       "revision BIGINT PRIMARY KEY, hash BIGINT NOT NULL, content BYTEA NOT NULL");
  connection_->execute_statement("COMMIT", {}, {});
  return *connection_;
}

void PolicyDatabase::begin_transaction() {
  // The base class does not pause for SQLite's readers, as a long upload does.
  connection_->SqlConnection::begin_write_transaction();
  // A gateway that stalls within the transaction blocks the fleet's changes for this long.
  if (!mark_) connection_->execute_statement("SET LOCAL idle_in_transaction_session_timeout = '2s'", {}, {});
}

DatabaseReply PolicyDatabase::handle_request(const DatabaseRequest& request, std::span<const ClusterKey> file_keys) {
  const Timestamp retry_deadline = connection_ ? get_monotonic_time() + kMaxReconnectDelay : Timestamp::min();
  try {
    DatabaseReply reply = run_request(request, file_keys);
    // An open SQLite connection would not notice that its file has been replaced.
    if (!request.keeps_connection || mark_) close_connection();
    return reply;
  } catch (const std::exception&) {
    close_connection();
    if (get_monotonic_time() >= retry_deadline) throw;
  }
  return handle_request(request, file_keys);
}

DatabaseReply PolicyDatabase::run_request(const DatabaseRequest& request, std::span<const ClusterKey> file_keys) {
  std::ignore = get_connection();
  const std::int64_t key_digest = compute_key_digest(file_keys);
  const std::optional<DatabaseState>& expected_state = request.expected_state;
  if (expected_state && !request.update.is_empty()) {
    if (const std::optional<std::int64_t> spare_size = write_update(*expected_state, request.update, file_keys)) {
      if (request.update.snapshot) {
        sealed_key_digest_ = key_digest;
        is_damaged_ = false;
      }
      return {.state = {expected_state->database_id, request.update.get_end_position()},
              .is_written = true,
              .needs_snapshot = *spare_size < 0};
    }
  }
  HeadRow head = read_head();
  if (expected_state && request.update.is_empty()) {
    head = renew_id(expected_state->database_id);
  } else if (!head.is_original) {
    head = renew_id(std::nullopt);
  }
  if (head.key_digest == key_digest) sealed_key_digest_ = key_digest;
  DatabaseReply reply{head.state};
  if (!request.position.has_reached(head.state.head))
    reply.update = read_update(request.position, head.state.head, file_keys);
  reply.needs_snapshot = is_damaged_ || sealed_key_digest_ != key_digest;
  return reply;
}

PolicyDatabase::HeadRow PolicyDatabase::read_head() {
  const std::optional<MarkedState> marked_state = mark_ ? mark_->read_state() : std::nullopt;
  HeadRow head;
  connection_->execute_statement(
      fmt::format(R"(SELECT database_id, position, stamp, CAST({} AS BIGINT), key_digest, spare_size, format_version
                     FROM policy_head)",
                  connection_->get_dialect().expected_stamp),
      {}, [&](const SqlRow& row) {
        const std::optional<LogPosition> position = Decoder(row.get_bytes(1)).decode_value<LogPosition>();
        if (row.get_integer(6) != kPolicyFormatVersion)
          throw ArchiveError("archive: the policy log needs a later release");
        head = {{static_cast<std::uint64_t>(row.get_integer(0)), position.value_or(LogPosition{})},
                position && row.get_integer(2) == (mark_ ? file_stamp_ : row.get_integer(3)),
                row.get_integer(4),
                row.get_integer(5)};
      });
  const LogPosition& position = head.state.head;
  if (marked_state && std::pair(position.term, position.revision) <
                          std::pair(marked_state->state.position.term, marked_state->state.position.revision)) {
    head.is_original = false;
  }
  return head;
}

PolicyDatabase::HeadRow PolicyDatabase::renew_id(std::optional<std::uint64_t> stale_id) {
  begin_transaction();
  const HeadRow head = read_head();
  if (!head.is_original || head.state.database_id == stale_id) {
    connection_->execute_statement(fmt::format(R"(INSERT INTO policy_head AS existing VALUES (?, ?, ?, ({}) + ?, 0, 0)
                       ON CONFLICT (format_version) DO UPDATE SET database_id = excluded.database_id, stamp = excluded.stamp
                       WHERE existing.database_id = ?)",
                                               connection_->get_dialect().write_stamp),
                                   encode_row(kPolicyFormatVersion, generate_random<std::uint64_t>() | 1U,
                                              encode_bytes(LogPosition{}), file_stamp_, head.state.database_id),
                                   {});
    if (mark_) mark_->write_state({{head.state.head}});
  }
  HeadRow renewed_head = read_head();
  if (!renewed_head.is_original) {
    connection_->execute_statement("DELETE FROM policy_head", {}, {});  // Its position is damaged.
    renewed_head = {};
  }
  connection_->execute_statement("COMMIT", {}, {});
  return renewed_head;
}

std::optional<std::int64_t> PolicyDatabase::write_update(const DatabaseState& expected_state, const LogUpdate& update,
                                                         std::span<const ClusterKey> file_keys) {
  const LogPosition& position = update.get_end_position();
  ByteVector content = seal_row(file_keys, encode_bytes(update));
  const auto size = static_cast<std::int64_t>(content.size());
  SqlValues values = encode_row(encode_bytes(position), file_stamp_);
  if (update.snapshot) values.emplace_back(compute_key_digest(file_keys));
  std::ranges::move(encode_row(update.snapshot ? size + kMinSpareSize : size, expected_state.database_id,
                               encode_bytes(expected_state.head), file_stamp_),
                    std::back_inserter(values));
  const SqlDialect& dialect = connection_->get_dialect();
  begin_transaction();
  std::optional<std::int64_t> spare_size;
  if (!mark_ || read_head().is_original) {
    connection_->execute_statement(
        fmt::format(R"(UPDATE policy_head SET position = ?, stamp = ({}) + ?, {}
                       WHERE database_id = ? AND position = ? AND stamp = ({}) + ? RETURNING spare_size)",
                    dialect.write_stamp,
                    update.snapshot ? "key_digest = ?, spare_size = ?" : "spare_size = spare_size - ?",
                    dialect.expected_stamp),
        values, [&](const SqlRow& row) { spare_size = row.get_integer(0); });
  }
  if (spare_size) {
    // The restore of `policy_head` alone leaves later rows.
    connection_->execute_statement("DELETE FROM policy_log WHERE revision >= ?",
                                   encode_row(update.snapshot ? 0 : position.revision), {});
    connection_->execute_statement("INSERT INTO policy_log VALUES (?, ?, ?)",
                                   encode_row(position.revision, position.hash, std::move(content)), {});
    if (mark_) mark_->write_state({{position}});
  }
  connection_->execute_statement("COMMIT", {}, {});
  return spare_size;
}

LogUpdate PolicyDatabase::read_update(const LogPosition& position, const LogPosition& head,
                                      std::span<const ClusterKey> file_keys) {
  LogUpdate update;
  std::uint64_t next_revision = 0;  // 0 before the first row.
  bool is_intact = true;
  const auto add_row = [&](const SqlRow& row) {
    const std::optional<ByteVector> bytes = open_row(file_keys, row.get_bytes(0));
    std::optional<LogUpdate> part = bytes ? Decoder(*bytes).decode_value<LogUpdate>() : std::nullopt;
    is_intact = is_intact && part && !part->is_empty() &&
                (part->snapshot ||
                 part->get_end_position().revision == (next_revision > 0 ? next_revision : position.revision + 1));
    if (!is_intact) return;
    next_revision = part->get_end_position().revision + 1;
    if (part->snapshot) update.snapshot = std::move(part->snapshot);
    std::ranges::move(part->blocks, std::back_inserter(update.blocks));
  };
  // It starts after `position` if the log has it, and otherwise at the snapshot.
  connection_->execute_statement(R"(SELECT content FROM policy_log WHERE revision > COALESCE(
                                      (SELECT revision FROM policy_log WHERE revision = ? AND hash = ?), -1)
                                    ORDER BY revision)",
                                 encode_row(position.revision, position.hash), add_row);
  is_damaged_ = is_damaged_ || !is_intact || next_revision <= head.revision;
  return update;
}

std::uint64_t compute_sqlite_file_id(const std::string& location) {
  if (is_postgres_uri(location)) return 0;
  const std::filesystem::path path = weakly_canonical(std::filesystem::absolute(location));
  std::error_code error;  // The first connection reports it.
  create_directories(path.parent_path(), error);
  // A container has other paths, and the file itself may be replaced.
  struct stat status{};
  ::stat(path.parent_path().c_str(), &status);
  const std::string text = fmt::format("{} {} {} {}", read_file("/proc/sys/kernel/random/boot_id"), status.st_dev,
                                       status.st_ino, path.filename().native());
  return XXH3_64bits(text.data(), text.size()) | 1U;
}

}  // namespace vuora
