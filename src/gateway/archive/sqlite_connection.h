#pragma once

#include "gateway/archive/sql_connection.h"

namespace vuora {

[[nodiscard]] std::unique_ptr<SqlConnection> open_sqlite_connection(const std::string& path, const SqlOptions& options);

}  // namespace vuora
