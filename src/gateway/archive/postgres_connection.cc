#include "gateway/archive/postgres_connection.h"

#include <fmt/core.h>
#include <libpq-fe.h>
#include <poll.h>

#include <boost/algorithm/string/erase.hpp>
#include <boost/algorithm/string/trim_all.hpp>
#include <boost/endian/buffers.hpp>
#include <boost/endian/conversion.hpp>
#include <future>
#include <thread>

#include "core/base/error.h"
#include "core/ledger/archive.h"
#include "gateway/archive/postgres_hosts.h"
#include "platform/io/clock.h"

namespace vuora {
namespace {

constexpr Oid kByteaOid = 17;
constexpr Oid kBigintOid = 20;
constexpr int kBinaryFormat = 1;
constexpr std::chrono::milliseconds kCancellationPollInterval = 100ms;
constexpr Duration kCancelRequestTimeout = 500ms;
/// PgBouncer accepts a connection, and then waits for its server.
constexpr Duration kRoleQueryTimeout = 3s;
/// How long a host may acknowledge nothing. A writer then looks for the new primary, whereas a reader's query fails.
constexpr const char* kWriterTcpTimeoutMs = "5000";
constexpr const char* kReaderTcpTimeoutMs = "30000";

/// libpq's parse errors are not reported, because they quote the URI with any password in it.
std::optional<PostgresSettings> parse_settings(const std::string& text) {
  PQconninfoOption* options = PQconninfoParse(text.c_str(), nullptr);
  return options != nullptr ? std::optional(convert_postgres_options(options)) : std::nullopt;
}

/// Returns an empty string to keep libpq's choice. libpq ignores sslmode on a Unix socket.
const char* choose_default_ssl_mode(PostgresSettings settings) {
  const std::vector<std::string> hosts = split_host_list(settings[settings.contains("hostaddr") ? "hostaddr" : "host"]);
  const bool is_loopback = std::ranges::all_of(
      hosts, [](const std::string& host) { return host == "localhost" || host == "127.0.0.1" || host == "::1"; });
  return is_loopback || std::getenv("PGSSLMODE") != nullptr ? "" : "verify-full";
}

/// Returns the settings of `uri`, with defaults for those that it lacks.
PostgresSettings create_settings(const std::string& uri, bool is_writer) {
  PostgresSettings settings = parse_settings(uri).value();
  std::erase_if(settings, [](const auto& setting) { return setting.second.empty(); });
  settings.insert({{"sslmode", choose_default_ssl_mode(settings)},
                   {"connect_timeout", "3"},
                   {"application_name", "vuora"},
                   {"keepalives_idle", "2"},
                   {"keepalives_interval", "1"},
                   {"tcp_user_timeout", is_writer ? kWriterTcpTimeoutMs : kReaderTcpTimeoutMs}});
  return settings;
}

std::string number_placeholders(std::string_view sql) {
  std::string result;
  int placeholder_count = 0;
  for (const char character : sql) {
    result += character == '?' ? '$' : character;
    if (character == '?') result += std::to_string(++placeholder_count);
  }
  return result;
}

class PostgresRow final : public SqlRow {
 public:
  explicit PostgresRow(const PGresult* result) : result_(result) {}

  [[nodiscard]] std::int64_t get_integer(int column) const override {
    const ByteView bytes = get_bytes(column);
    if (bytes.size() != sizeof(std::int64_t)) {
      throw ArchiveError(fmt::format("archive: column {} is not a BIGINT", PQfname(result_, column)));
    }
    return boost::endian::load_big_s64(bytes.data());
  }

  [[nodiscard]] ByteView get_bytes(int column) const override {
    return view_as_bytes({PQgetvalue(result_, 0, column), static_cast<std::size_t>(PQgetlength(result_, 0, column))});
  }

 private:
  const PGresult* result_;
};

/// Uses libpq's asynchronous calls, because its blocking ones wait forever for a stopped server.
class PostgresConnection final : public SqlConnection {
 public:
  PostgresConnection(const std::string& uri, SqlOptions options)
      : options_(std::move(options)), timeout_(options_.timeout) {
    static PostgresHostCache host_cache;
    PostgresSettings settings = create_settings(uri, options_.is_writer);
    // libpq would trust the state that PgBouncer cached before a failover, so verify_role queries it.
    const std::string role = settings["target_session_attrs"];
    const bool needs_primary = role.empty() || role == "read-write" || role == "primary";
    if (needs_primary) settings["target_session_attrs"] = "any";
    std::vector<PostgresHost> hosts = host_cache.order_hosts(uri);
    std::vector<PostgresHost> configured_hosts;
    std::string errors;
    do {
      set_hosts(settings, hosts);
      if (!connect_server(settings)) {
        errors += " " + get_error_message();
        break;
      }
      if (hosts.empty()) hosts = configured_hosts = list_configured_hosts(connection_.get());
      // A reader may name a standby as its only host.
      if (!needs_primary || (role.empty() && !options_.is_writer && configured_hosts.size() == 1)) return;
      const PostgresHost server = get_connected_host(connection_.get());
      const auto position =
          std::ranges::find_if(hosts, [&](const PostgresHost& host) { return host.matches_server(server); });
      hosts.erase(hosts.begin(), std::ranges::next(position, 1, hosts.end()));
      try {
        verify_role(hosts.empty() ? std::max(options_.timeout, kRoleQueryTimeout) : kRoleQueryTimeout);
        host_cache.record_primary(uri, configured_hosts, server);
        return;
      } catch (const ArchiveError& error) {
        errors += fmt::format(" server at \"{}\", port {}: {}.", server.name, server.port,
                              boost::erase_first_copy(std::string(error.what()), "archive: "));
      }
    } while (!hosts.empty());
    host_cache.erase_primary(uri);  // The hosts of a service file may have changed.
    throw ArchiveError("archive:" + errors);
  }

  [[nodiscard]] const SqlDialect& get_dialect() const override {
    static constexpr SqlDialect kDialect{
        .begin_snapshot = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY",
        // At a stricter default level, one of two gateways that update the same row would fail.
        .begin_write = "BEGIN ISOLATION LEVEL READ COMMITTED",
        // A gateway that dies silently within a transaction would otherwise keep the row locks that its successor
        // needs. With synchronous_commit off, a server crash loses commits that it has confirmed.
        .write_settings = R"(set_config('idle_in_transaction_session_timeout', '15s', true),
            CASE current_setting('synchronous_commit')
              WHEN 'off' THEN set_config('synchronous_commit', 'local', true) END)",
        .lock_schema = "SELECT pg_advisory_xact_lock(hashtext('ledger_schema'))",
        .list_tables = R"(SELECT relname::TEXT, COALESCE(has_table_privilege(oid, 'INSERT'), false)::INT::BIGINT,
                                 has_schema_privilege(current_schema(), 'CREATE')::INT::BIGINT
            FROM pg_class WHERE relkind IN ('r', 'p')
              AND relnamespace IN (SELECT oid FROM pg_namespace WHERE nspname = ANY (current_schemas(false))))",
        .match_connections = "{}",
        .can_read_accounts = "SELECT has_table_privilege('ledger_accounts', 'SELECT')::INT::BIGINT",
        .table_options = "",
        .least = "LEAST",
        .greatest = "GREATEST",
        .current_time_ms = "(extract(epoch FROM clock_timestamp()) * 1000)::BIGINT",
        .skip_locked = "FOR UPDATE SKIP LOCKED",
        .write_stamp = R"(((extract(epoch FROM pg_postmaster_start_time()) * 1e6)::bigint + txid_current() % 4294967296)
            # (SELECT oid::bigint << 31 FROM pg_database WHERE datname = current_database()))",
        .expected_stamp = R"(((extract(epoch FROM pg_postmaster_start_time()) * 1e6)::bigint + xmin::text::bigint)
            # (SELECT oid::bigint << 31 FROM pg_database WHERE datname = current_database()))"};
    return kDialect;
  }

  [[nodiscard]] std::string read_identity() override {
    std::string identity;
    execute_statement(R"(SELECT concat_ws(' ', extract(epoch FROM pg_postmaster_start_time()), current_database(),
                                          to_regclass('ledger_connections')::OID))",
                      {}, [&](const SqlRow& row) { identity = view_as_text(row.get_bytes(0)); });
    return identity;
  }

  /// Leaves 40% of the server's connections to queries, the policy log and the gateways that keep none.
  [[nodiscard]] ConnectionReuse read_reuse_limit() override {
    ConnectionReuse reuse = ConnectionReuse::briefly;
    execute_statement(R"(SELECT 1 FROM pg_stat_database
                         HAVING sum(numbackends) <= 0.6 * current_setting('max_connections')::INT)",
                      {}, [&](const SqlRow&) { reuse = ConnectionReuse::indefinitely; });
    return reuse;
  }

  void execute_statement(const std::string& sql, std::span<const SqlValue> parameters,
                         const SqlRowVisitor& visit_row) override {
    send_statement(number_placeholders(sql), parameters);
    while (const Result result = receive_result()) {
      const ExecStatusType status = PQresultStatus(result.get());
      check_call(status == PGRES_SINGLE_TUPLE || status == PGRES_TUPLES_OK || status == PGRES_COMMAND_OK);
      if (status == PGRES_SINGLE_TUPLE && visit_row) visit_row(PostgresRow(result.get()));
    }
  }

 private:
  using Result = std::unique_ptr<PGresult, decltype(&PQclear)>;

  /// Connects to the first host that answers. Returns whether one did.
  bool connect_server(const PostgresSettings& settings) {
    std::vector<const char*> keywords;
    std::vector<const char*> values;
    for (const auto& [keyword, value] : settings) {
      keywords.push_back(keyword.c_str());
      values.push_back(value.c_str());
    }
    keywords.push_back(nullptr);
    values.push_back(nullptr);
    connection_.reset(PQconnectdbParams(keywords.data(), values.data(), 0));
    if (PQstatus(connection_.get()) != CONNECTION_OK) return false;
    PQsetErrorVerbosity(connection_.get(), PQERRORS_TERSE);  // The details can quote a row.
    PQsetNoticeProcessor(connection_.get(), [](void*, const char*) {}, nullptr);
    return PQsetnonblocking(connection_.get(), 1) == 0;
  }

  /// Throws ArchiveError unless the server is a primary, and accepts the writes of a writer.
  void verify_role(Duration timeout) {
    const char* sql = options_.is_writer ? "SELECT 1 WHERE current_setting('transaction_read_only') = 'on'"
                                         : "SELECT 1 WHERE pg_is_in_recovery()";
    timeout_ = timeout;
    bool is_read_only = false;
    execute_statement(sql, {}, [&](const SqlRow&) { is_read_only = true; });
    timeout_ = options_.timeout;
    if (is_read_only) throw ArchiveError("session is read-only");
  }

  void send_statement(const std::string& sql, std::span<const SqlValue> parameters) {
    std::vector<boost::endian::big_int64_buf_t> integers;
    integers.reserve(parameters.size());
    std::vector<Oid> types;
    std::vector<const char*> values;
    std::vector<int> sizes;
    for (const SqlValue& parameter : parameters) {
      const auto* integer = std::get_if<std::int64_t>(&parameter);
      const ByteView bytes = integer != nullptr ? ByteView(integers.emplace_back(*integer).data(), sizeof(*integer))
                                                : ByteView(std::get<ByteVector>(parameter));
      types.push_back(integer != nullptr ? kBigintOid : kByteaOid);
      values.push_back(bytes.empty() ? "" : view_as_text(bytes).data());  // A null pointer would send NULL.
      sizes.push_back(static_cast<int>(bytes.size()));
    }
    const std::vector<int> formats(parameters.size(), kBinaryFormat);
    check_call(PQsendQueryParams(connection_.get(), sql.c_str(), static_cast<int>(parameters.size()), types.data(),
                                 values.data(), sizes.data(), formats.data(), kBinaryFormat) == 1);
    check_call(PQsetSingleRowMode(connection_.get()) == 1);
    while (const int flush_result = PQflush(connection_.get())) {
      check_call(flush_result == 1);
      wait_for_socket(POLLIN | POLLOUT);
    }
  }

  Result receive_result() {
    while (PQisBusy(connection_.get()) == 1) wait_for_socket(POLLIN);
    return {PQgetResult(connection_.get()), PQclear};
  }

  void wait_for_socket(std::int16_t events) {
    pollfd request{.fd = PQsocket(connection_.get()), .events = events};
    const Timestamp deadline = get_monotonic_time() + timeout_;
    while (::poll(&request, 1, kCancellationPollInterval.count()) <= 0) {
      const bool is_cancelled = options_.is_cancelled();
      if (!is_cancelled && get_monotonic_time() < deadline) continue;
      cancel_statement();
      if (is_cancelled) throw ArchiveError("archive: cancelled while waiting for the server");
      throw ArchiveError(fmt::format("archive: the server did not answer within {} s", to_seconds(timeout_)));
    }
    check_call(PQconsumeInput(connection_.get()) == 1);
  }

  /// A server process that waits for a lock or a standby does not notice a closed socket, and keeps its connection
  /// slot. PQcancel has no timeout, so it runs on a detached thread. PgBouncer forwards it only while the connection is
  /// open.
  void cancel_statement() {
    std::packaged_task<void()> task(
        [request = std::shared_ptr<PGcancel>(PQgetCancel(connection_.get()), PQfreeCancel)] {
          std::array<char, 256> message{};
          PQcancel(request.get(), message.data(), message.size());
        });
    const std::future<void> result = task.get_future();
    try {
      std::thread(std::move(task)).detach();
    } catch (const std::system_error& error) {
      throw ArchiveError(fmt::format("archive: cannot cancel a statement that got no answer: {}", error.what()));
    }
    result.wait_for(kCancelRequestTimeout);
  }

  void check_call(bool has_succeeded) const {
    if (!has_succeeded) throw ArchiveError("archive: " + get_error_message());
  }

  /// A failed connection has a line for each host and attempt, and the last one may hold the cause.
  [[nodiscard]] std::string get_error_message() const {
    return boost::trim_fill_copy(std::string(PQerrorMessage(connection_.get())), " ");
  }

  SqlOptions options_;
  Duration timeout_;  // Of the current statement.
  std::unique_ptr<PGconn, decltype(&PQfinish)> connection_{nullptr, PQfinish};
};

}  // namespace

bool is_postgres_connection_string(const std::string& text) { return parse_settings(text).has_value(); }

void validate_postgres_uri(const std::string& uri) {
  const std::optional<PostgresSettings> settings = parse_settings(uri);
  if (!settings) {
    throw InputError("archive is not a valid URI of the form postgresql://USER@HOST:PORT/DATABASE?KEYWORD=VALUE");
  }
  if (settings->contains("password") || settings->contains("sslpassword")) {
    throw InputError(
        "the archive URI must not contain a password: use its passfile parameter, PGPASSFILE or PGPASSWORD");
  }
}

std::unique_ptr<SqlConnection> open_postgres_connection(const std::string& uri, const SqlOptions& options) {
  return std::make_unique<PostgresConnection>(uri, options);
}

}  // namespace vuora
