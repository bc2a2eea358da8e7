#pragma once

// The operator commands. Each prints its result to standard output.

#include <filesystem>

#include "admin/token_request.h"

namespace vuora {

/// Appends a new key to the key file, which is created if it is missing.
void append_cluster_key(const std::filesystem::path& key_file);

struct TokenOutput {
  TableFormat format = TableFormat::table;
  std::filesystem::path directory;  // Optional. Each token is written to ROLE.token there, and is not printed.
};

/// Issues tokens with the first key of the key file, without a gateway.
void issue_tokens_offline(const std::filesystem::path& key_file, const TokenRequest& request,
                          const TokenOutput& output);

}  // namespace vuora
