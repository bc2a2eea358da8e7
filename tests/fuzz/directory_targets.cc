#include <httplib.h>

#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

#include "gateway/directory/etcd_client.h"
#include "gateway/directory/fleet_member.h"
#include "target_support.h"
#include "targets.h"

namespace vuora {
namespace {

/// A loopback server. The first line of its responses answers every call, and the other lines answer a watch.
class MockEtcd {
 public:
  MockEtcd() {
    server_.set_tcp_nodelay(true);
    server_.Post(".*", [this](const httplib::Request& request, httplib::Response& response) {
      const std::scoped_lock lock(mutex_);
      const std::size_t line_end = responses_.find('\n');
      response.body = request.path == "/v3/watch" ? responses_.substr(line_end + 1) : responses_.substr(0, line_end);
    });
    port_ = server_.bind_to_any_port("127.0.0.1");
    check_property(port_ > 0, "the mock etcd has no port");
    thread_ = std::jthread([this] { server_.listen_after_bind(); });
  }
  ~MockEtcd() { server_.stop(); }

  [[nodiscard]] std::string get_url() const { return "http://127.0.0.1:" + std::to_string(port_); }

  void set_responses(std::string_view responses) {
    const std::scoped_lock lock(mutex_);
    responses_.assign(responses).push_back('\n');
  }

 private:
  std::mutex mutex_;
  std::string responses_;
  httplib::Server server_;
  int port_ = 0;
  std::jthread thread_;
};

/// The directory treats any std::exception as a failed call or an invalid entry.
bool try_call(const std::function<void()>& call) {
  try {
    call();
    return true;
  } catch (const std::exception&) {
    return false;
  }
}

}  // namespace

void fuzz_etcd_response(ByteView input) {
  static MockEtcd etcd;
  static EtcdClient client({.endpoints = {etcd.get_url()}, .key_prefix = "/g/"});
  etcd.set_responses(view_as_text(input));
  try_call([] { std::ignore = client.renew_lease(client.grant_lease(std::chrono::seconds{3})); });
  try_call([] {
    std::ignore = client.list_entries();
    std::ignore = client.verify_history();
    client.watch_entries([](const EtcdEntries& /*entries*/) {});
  });
}

void fuzz_fleet_member(ByteView input) {
  FleetMember member;
  if (!try_call([&] { member = parse_member(nlohmann::ordered_json::parse(view_as_text(input))); })) return;
  check_property(parse_member(nlohmann::ordered_json::parse(describe_member(member).dump())) == member,
                 "a member changed in a round trip");
}

void fuzz_policy_replica_ids(ByteView input) {
  std::set<GatewayId> ids;
  if (!try_call([&] { ids = parse_gateway_ids(view_as_text(input)); })) return;
  for (const GatewayId id : ids) {
    check_property(view_as_text(input).find(std::to_string(id)) != std::string_view::npos, "an id is not in the input");
  }
}

}  // namespace vuora
