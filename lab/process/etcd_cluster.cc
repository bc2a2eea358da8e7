#include <fmt/format.h>
#include <httplib.h>

#include <list>

#include "lab/process/child_process.h"
#include "lab/process/external_service.h"
#include "platform/io/address.h"

namespace vuora {
namespace {

constexpr std::size_t kMemberCount = 3;

bool is_member_healthy(const std::string& url) {
  const httplib::Result response = httplib::Client(url).Get("/health");
  return response && response->status == 200;
}

class EtcdCluster final : public ExternalService {
 public:
  EtcdCluster(const ServiceDirectories& directories, PortAllocator& ports)
      : data_directory_(directories.data_directory / "etcd"), log_directory_(directories.log_directory) {
    for (std::size_t index = 0; index < kMemberCount; ++index) {
      const std::uint16_t port = ports.allocate_address().port;
      client_urls_.push_back(fmt::format("http://{}:{}", directories.public_host.value_or("127.0.0.1"), port));
      listen_urls_.push_back(fmt::format("http://{}:{}", directories.public_host ? "0.0.0.0" : "127.0.0.1", port));
      peer_urls_.push_back("http://" + format_address(ports.allocate_address()));
      initial_cluster_.push_back(fmt::format("etcd-{}={}", index, peer_urls_.back()));
    }
  }

  [[nodiscard]] std::vector<std::string> get_urls() const override { return client_urls_; }

  void start_service() override {
    for (std::size_t index = 0; index < kMemberCount; ++index) {
      const std::string name = fmt::format("etcd-{}", index);
      members_.emplace_back(ProcessOptions{
          .arguments = {"etcd", "--name=" + name, "--data-dir=" + (data_directory_ / name).string(),
                        "--listen-client-urls=" + listen_urls_[index], "--advertise-client-urls=" + client_urls_[index],
                        "--listen-peer-urls=" + peer_urls_[index], "--initial-advertise-peer-urls=" + peer_urls_[index],
                        fmt::format("--initial-cluster={}", fmt::join(initial_cluster_, ","))},
          .log_path = log_directory_ / (name + ".log")});
    }
    for (auto url = client_urls_.begin(); ChildProcess & member : members_) {
      member.wait_until_ready([&] { return is_member_healthy(*url); });
      ++url;
    }
  }

  void stop_service() override { members_.clear(); }
  void wipe_data() override { std::filesystem::remove_all(data_directory_); }

  void check_processes() override {
    for (ChildProcess& member : members_) {
      if (member.poll_exit()) throw std::runtime_error(member.describe_failure());
    }
  }

 private:
  std::filesystem::path data_directory_;
  std::filesystem::path log_directory_;
  std::vector<std::string> client_urls_;
  std::vector<std::string> listen_urls_;
  std::vector<std::string> peer_urls_;
  std::vector<std::string> initial_cluster_;
  std::list<ChildProcess> members_;
};

}  // namespace

std::unique_ptr<ExternalService> create_etcd_cluster(const ServiceDirectories& directories, PortAllocator& ports) {
  return std::make_unique<EtcdCluster>(directories, ports);
}

}  // namespace vuora
