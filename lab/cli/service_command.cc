#include "cli/common_options.h"
#include "lab/runner/service_console.h"

namespace vuora {
namespace {

struct ServiceOptions {
  Service service = Service::directory;
  std::filesystem::path output_directory;
};

CommandAction define_service_options(CLI::App& command) {
  const auto options = std::make_shared<ServiceOptions>();
  add_enum_option<Service>(command, "service", options->service, "etcd or PostgreSQL")->required();
  command.add_option("--output", options->output_directory, "Directory for the data and logs")->required();
  command.footer("Prints the URLs, then reads stop, wipe or start from standard input until it ends.");
  return [options] {
    run_service_console(options->service, options->output_directory, std::cin, std::cout);
    return 0;
  };
}

const CommandRegistration kServiceCommand("service", "Run a test etcd cluster or PostgreSQL server on loopback",
                                          define_service_options);

}  // namespace
}  // namespace vuora
