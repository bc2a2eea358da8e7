#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "lab/process/port_allocator.h"

namespace vuora {

/// A real server, run as child processes. They are killed when the thread that started them ends.
class ExternalService {
 public:
  virtual ~ExternalService() = default;

  /// Returns the addresses for a gateway's configuration. They are the same after a restart.
  [[nodiscard]] virtual std::vector<std::string> get_urls() const = 0;
  /// Returns once the service answers. Throws std::runtime_error with the server's log.
  virtual void start_service() = 0;
  /// Stops the servers as a crash would.
  virtual void stop_service() = 0;
  /// Deletes the data of a stopped service.
  virtual void wipe_data() = 0;
  /// Throws std::runtime_error if a server has exited by itself.
  virtual void check_processes() = 0;
};

struct ServiceDirectories {
  std::filesystem::path data_directory;  // Absolute. The service creates a subdirectory.
  std::filesystem::path log_directory;
  bool is_durable = false;  // The initial data must survive a power loss, which makes the first start slower.
  /// The name under which other hosts reach the service, which then listens on every address. By default it is on
  /// loopback.
  std::optional<std::string> public_host;
  std::size_t client_count = 0;  // Of the gateways, if there may be dozens.
};

/// Returns the URI of the server that create_postgres_server started at `address`, with a local copy of its `pgpass`.
[[nodiscard]] std::string format_postgres_url(std::string_view address, const std::filesystem::path& password_file);

/// Three etcd members, not yet started. `ports` must outlive them.
[[nodiscard]] std::unique_ptr<ExternalService> create_etcd_cluster(const ServiceDirectories& directories,
                                                                   PortAllocator& ports);
/// A PostgreSQL server with a random password, not yet started. Under root it runs as the user `nobody`.
[[nodiscard]] std::unique_ptr<ExternalService> create_postgres_server(const ServiceDirectories& directories,
                                                                      PortAllocator& ports);

}  // namespace vuora
