#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace vuora {

struct EtcdConfig {
  std::vector<std::string> endpoints;  // http://host:port or https://host:port.
  std::string key_prefix = "/vuora/gateways/";
  std::filesystem::path ca_file;
  std::filesystem::path certificate_file;
  std::filesystem::path private_key_file;
  std::string user;
  std::filesystem::path password_file;
};

}  // namespace vuora
