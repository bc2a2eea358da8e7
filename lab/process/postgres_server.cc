#include <fcntl.h>
#include <fmt/format.h>
#include <libpq-fe.h>

#include <fstream>

#include "core/base/bytes.h"
#include "core/protocol/hex.h"
#include "lab/process/child_process.h"
#include "lab/process/external_service.h"
#include "platform/io/file.h"
#include "platform/io/random.h"

namespace vuora {
namespace {

namespace fs = std::filesystem;

/// PostgreSQL refuses to run as root.
constexpr UserIds kNobody{65'534, 65'534};

/// Covers the archive's writes, queries and the policy.
constexpr std::size_t kConnectionsPerGateway = 6;

/// Debian keeps the server programs out of PATH, in one directory for each version.
fs::path find_program(std::string_view name) {
  fs::path newest_directory;
  std::error_code error;
  for (const fs::directory_entry& version : fs::directory_iterator("/usr/lib/postgresql", error)) {
    if (fs::exists(version.path() / "bin/postgres")) {
      newest_directory = std::max(newest_directory, version.path() / "bin");
    }
  }
  return newest_directory / name;
}

class PostgresServer final : public ExternalService {
 public:
  PostgresServer(const ServiceDirectories& directories, PortAllocator& ports)
      : directory_(directories.data_directory / "postgres"),
        password_file_(directories.data_directory / "pgpass"),
        log_path_(directories.log_directory / "postgres.log"),
        port_(ports.allocate_address().port),
        is_durable_(directories.is_durable),
        public_host_(directories.public_host),
        max_connection_count_(std::max<std::size_t>(300, kConnectionsPerGateway * directories.client_count)) {
    fs::create_directories(directory_);
    if (!fs::exists(directory_ / "data")) {
      const std::string password = format_hex(generate_random<std::array<std::uint8_t, 16>>());
      write_file_atomically(directory_ / "password", password);
      write_file_atomically(password_file_, "*:*:*:vuora:" + password + "\n");
    }
    directory_descriptor_ = open_file(directory_, O_PATH | O_DIRECTORY, directory_.native());
    if (::geteuid() != 0) return;
    user_ = kNobody;
    for (const fs::path& path : {directory_ / "password", directory_}) {
      check_system_call(::chown(path.c_str(), kNobody.user_id, kNobody.group_id), "chown " + path.string());
    }
  }

  [[nodiscard]] std::vector<std::string> get_urls() const override {
    return {format_postgres_url(fmt::format("{}:{}", public_host_.value_or("127.0.0.1"), port_), password_file_)};
  }

  void start_service() override {
    // The server reaches its directory through an inherited descriptor, because its user may lack access to the
    // parents.
    const std::string directory = fmt::format("/proc/self/fd/{}", directory_descriptor_.get());
    if (!fs::exists(directory_ / "data")) {
      ProcessOptions options = create_options({find_program("initdb"), "--pgdata=" + directory + "/data",
                                               "--username=vuora", "--pwfile=" + directory + "/password",
                                               "--auth=scram-sha-256", "--encoding=UTF8", "--no-locale"});
      if (!is_durable_) options.arguments.emplace_back("--no-sync");
      ChildProcess initdb(std::move(options));
      initdb.wait_until_ready([&] { return initdb.poll_exit().has_value(); });
      if (initdb.poll_exit().value().wait_status != 0) throw std::runtime_error(initdb.describe_failure());
      if (public_host_)
        std::ofstream(directory_ / "data/pg_hba.conf", std::ios::app) << "host all vuora 0.0.0.0/0 scram-sha-256\n";
    }
    server_.emplace(create_options(
        {find_program("postgres"), "-D", directory + "/data", fmt::format("--port={}", port_),
         public_host_ ? "--listen_addresses=0.0.0.0" : "--listen_addresses=127.0.0.1", "--unix_socket_directories=",
         "--dynamic_shared_memory_type=mmap", fmt::format("--max_connections={}", max_connection_count_)}));
    server_->wait_until_ready([url = get_urls().front()] { return PQping(url.c_str()) == PQPING_OK; });
  }

  void stop_service() override { server_.reset(); }
  void wipe_data() override { fs::remove_all(directory_ / "data"); }

  void check_processes() override {
    if (server_ && server_->poll_exit()) throw std::runtime_error(server_->describe_failure());
  }

 private:
  /// SIGQUIT is PostgreSQL's immediate shutdown. SIGKILL would leave its other processes and shared memory behind.
  [[nodiscard]] ProcessOptions create_options(std::vector<std::string> arguments) const {
    return {std::move(arguments), log_path_, SIGQUIT, user_, directory_descriptor_.get()};
  }

  fs::path directory_;
  fs::path password_file_;
  fs::path log_path_;
  std::uint16_t port_;
  bool is_durable_;
  std::optional<std::string> public_host_;
  std::size_t max_connection_count_;
  FileDescriptor directory_descriptor_;
  std::optional<UserIds> user_;
  std::optional<ChildProcess> server_;
};

}  // namespace

std::string format_postgres_url(std::string_view address, const fs::path& password_file) {
  return fmt::format("postgresql://vuora@{}/postgres?sslmode=disable&passfile=%{:02x}", address,
                     fmt::join(view_as_bytes(password_file.native()), "%"));
}

std::unique_ptr<ExternalService> create_postgres_server(const ServiceDirectories& directories, PortAllocator& ports) {
  return std::make_unique<PostgresServer>(directories, ports);
}

}  // namespace vuora
