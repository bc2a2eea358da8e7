#pragma once

#include <future>
#include <thread>

#include "lab/process/external_service.h"
#include "lab/scenario/scenario.h"

namespace vuora {

[[nodiscard]] std::unique_ptr<ExternalService> create_service(Service kind, const ServiceDirectories& directories,
                                                              PortAllocator& ports);

/// Runs one external service and applies its `stop_service` events. A start takes seconds, so it has its own thread.
class ServiceSupervisor {
 public:
  /// `scenario` and `ports` must outlive the supervisor. See ServiceDirectories for `public_host`.
  ServiceSupervisor(const Scenario& scenario, Service kind, std::filesystem::path run_directory,
                    const std::optional<std::string>& public_host, PortAllocator& ports);

  [[nodiscard]] const std::vector<std::string>& get_urls() const { return urls_; }
  /// Returns whether the service is running. Throws if it has failed.
  [[nodiscard]] bool check_service();

 private:
  void run_service(const std::stop_token& stop_token, ExternalService& service);

  const Scenario& scenario_;
  Service kind_;
  std::filesystem::path run_directory_;
  std::vector<std::string> urls_;
  std::atomic<bool> is_running_ = false;
  std::future<void> result_;
  std::jthread thread_;
};

}  // namespace vuora
