#include "lab/runner/service_supervisor.h"

#include "lab/records/run_directory.h"
#include "lab/records/start_time.h"
#include "lab/runner/fault_injector.h"
#include "platform/io/clock.h"

namespace vuora {
namespace {

constexpr Duration kServicePollInterval = 10ms;

}  // namespace

std::unique_ptr<ExternalService> create_service(Service kind, const ServiceDirectories& directories,
                                                PortAllocator& ports) {
  return kind == Service::directory ? create_etcd_cluster(directories, ports)
                                    : create_postgres_server(directories, ports);
}

ServiceSupervisor::ServiceSupervisor(const Scenario& scenario, Service kind, std::filesystem::path run_directory,
                                     const std::optional<std::string>& public_host, PortAllocator& ports)
    : scenario_(scenario), kind_(kind), run_directory_(std::move(run_directory)) {
  auto service = create_service(kind,
                                {.data_directory = run_directory_ / kNodesDirectoryName,
                                 .log_directory = run_directory_ / kLogsDirectoryName,
                                 .public_host = public_host,
                                 .client_count = scenario.cluster.gateway_count},
                                ports);
  urls_ = service->get_urls();
  std::packaged_task<void(std::stop_token)> task(
      [this, service = std::move(service)](const std::stop_token& stop_token) { run_service(stop_token, *service); });
  result_ = task.get_future();
  thread_ = std::jthread(std::move(task));
}

bool ServiceSupervisor::check_service() {
  if (result_.wait_for(0s) == std::future_status::ready) result_.get();
  return is_running_;
}

void ServiceSupervisor::run_service(const std::stop_token& stop_token, ExternalService& service) {
  Timestamp start_time = kNever;
  const auto get_scenario_time = [&] {
    if (start_time == kNever) start_time = read_start_time(run_directory_).value_or(kNever);
    return get_monotonic_time() - start_time;
  };
  const auto wait_until = [&](Duration time) {
    while (!stop_token.stop_requested() && get_scenario_time() < time) {
      service.check_processes();
      std::this_thread::sleep_for(kServicePollInterval);
    }
    return !stop_token.stop_requested();
  };

  TableWriter<EventRow> event_table(run_directory_, get_enum_name(kind_));
  service.start_service();
  is_running_ = true;
  for (std::uint32_t index = 0; index < scenario_.events.size(); ++index) {
    const Event& event = scenario_.events[index];
    if (event.action != Action::stop_service || event.service != kind_ || !wait_until(event.time)) continue;
    const Duration stop_time = get_scenario_time();
    is_running_ = false;
    service.stop_service();
    if (event.wipe) service.wipe_data();
    if (!wait_until(get_fault_end_time(scenario_, event))) break;
    service.start_service();
    event_table.append_row({stop_time, get_scenario_time(), index});
    is_running_ = true;
  }
  wait_until(Duration::max());
  service.stop_service();
  // The members' preallocated logs take 400 MB, and hold only leases that have expired.
  if (kind_ == Service::directory) service.wipe_data();
}

}  // namespace vuora
