#pragma once

#include <vector>

#include "platform/http/http_client.h"

namespace vuora {

struct EtcdConfig {
  std::vector<std::string> endpoints;  // http://host:port or https://host:port.
  std::string key_prefix = "/vuora/gateways/";
  TlsClientFiles tls;
  std::string user;
  std::filesystem::path password_file;
};

}  // namespace vuora
