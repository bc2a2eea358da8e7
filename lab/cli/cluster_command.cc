#include "cli/common_options.h"
#include "lab/runner/local_cluster.h"

namespace vuora {
namespace {

CommandAction define_cluster_options(CLI::App& command) {
  const auto options = std::make_shared<LocalClusterOptions>();
  add_path_option(command, "--directory", options->directory, "Directory of the key, the data and the logs")
      ->required();
  add_integer_option<std::uint32_t>(command, "--gateway-count", options->gateway_count,
                                    "Default: that of the previous start, or 3", 1, kMaxLocalGatewayCount);
  command.add_flag("--etcd", options->uses_etcd, "Use etcd instead of a static list, from now on");
  command.add_flag("--postgres", options->uses_postgres, "Use PostgreSQL instead of SQLite, from now on");
  return [options] {
    run_local_cluster(*options);
    return 0;
  };
}

const CommandRegistration kClusterCommand("cluster", "Run a local fleet that keeps its data", define_cluster_options);

}  // namespace
}  // namespace vuora
