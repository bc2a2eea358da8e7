#include "gateway/archive/sql_connection.h"

#include <fmt/core.h>

#include "core/base/error.h"
#include "gateway/archive/postgres_connection.h"
#include "gateway/archive/sqlite_connection.h"

namespace vuora {

bool has_table(SqlConnection& connection, std::string_view name) {
  bool is_found = false;
  connection.execute_statement(std::string(connection.get_dialect().list_tables), {}, [&](const SqlRow& row) {
    is_found = is_found || view_as_text(row.get_bytes(0)) == name;
  });
  return is_found;
}

void create_missing_table(SqlConnection& connection, std::string_view name, std::string_view columns) {
  if (has_table(connection, name)) return;
  connection.execute_statement(std::string(connection.get_dialect().lock_schema), {}, {});
  connection.execute_statement(fmt::format("CREATE TABLE IF NOT EXISTS {} ({})", name, columns), {}, {});
}

bool is_postgres_uri(std::string_view location) {
  return location.starts_with("postgresql://") || location.starts_with("postgres://");
}

bool is_sqlite_path(const std::string& location) {
  return !location.empty() && location.find("://") == std::string::npos && !is_postgres_connection_string(location);
}

void validate_archive_location(const std::string& location) {
  if (is_postgres_uri(location)) {
    validate_postgres_uri(location);
  } else if (!is_sqlite_path(location)) {
    throw InputError("archive must be the path of an SQLite file, or a URI that starts with postgresql://");
  }
}

std::unique_ptr<SqlConnection> open_sql_connection(const std::string& location, const SqlOptions& options) {
  validate_archive_location(location);
  return is_postgres_uri(location) ? open_postgres_connection(location, options)
                                   : open_sqlite_connection(location, options);
}

}  // namespace vuora
