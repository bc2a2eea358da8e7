#pragma once

#include "lab/process/external_service.h"
#include "support/temporary_directory.h"

namespace vuora {

/// A running PostgreSQL server with an empty database.
struct TestPostgres {
  TestPostgres() { server->start_service(); }

  [[nodiscard]] std::string get_uri() const { return server->get_urls().front(); }

  TemporaryDirectory directory;
  PortAllocator ports;
  std::unique_ptr<ExternalService> server = create_postgres_server({directory.get_path(), directory.get_path()}, ports);
};

}  // namespace vuora
