#pragma once

#include "gateway/archive/sql_connection.h"

namespace vuora {

/// Returns whether libpq accepts `text` as a URI or as a list of keywords and values.
[[nodiscard]] bool is_postgres_connection_string(const std::string& text);
/// Throws InputError, without quoting `uri`, if it is malformed or holds a password.
void validate_postgres_uri(const std::string& uri);
/// Verifies the server's certificate, unless the host is local or `uri` or PGSSLMODE sets another sslmode.
[[nodiscard]] std::unique_ptr<SqlConnection> open_postgres_connection(const std::string& uri,
                                                                      const SqlOptions& options);

}  // namespace vuora
