#include "lab/runner/service_console.h"

#include <fmt/format.h>

#include <istream>

#include "core/base/error.h"
#include "lab/runner/service_supervisor.h"
#include "platform/text/quote_text.h"

namespace vuora {

void run_service_console(Service kind, const std::filesystem::path& directory, std::istream& input,
                         std::ostream& output) {
  std::filesystem::create_directories(directory);
  if (!std::filesystem::is_empty(directory)) throw InputError(directory.string() + " must be an empty directory");
  PortAllocator ports;
  const auto service = create_service(kind, {std::filesystem::canonical(directory), directory}, ports);
  service->start_service();
  output << fmt::format("{}\n", fmt::join(service->get_urls(), " ")) << std::flush;
  for (std::string action; input >> action;) {
    if (action != "stop" && action != "wipe" && action != "start") {
      throw InputError(fmt::format("an action must be stop, wipe or start, got {}", quote_text(action)));
    }
    service->stop_service();
    if (action == "wipe") service->wipe_data();
    if (action == "start") service->start_service();
    output << "done\n" << std::flush;
  }
}

}  // namespace vuora
