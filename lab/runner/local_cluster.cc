#include "lab/runner/local_cluster.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <toml++/toml.h>

#include <boost/algorithm/string/replace.hpp>
#include <deque>
#include <iostream>
#include <nlohmann/json.hpp>

#include "core/base/error.h"
#include "gateway/gateway_config.h"
#include "lab/process/child_process.h"
#include "lab/process/external_service.h"
#include "lab/runner/viewer_server.h"
#include "platform/io/address.h"
#include "platform/io/clock.h"
#include "platform/io/file.h"
#include "platform/io/key_file.h"
#include "platform/text/toml_table.h"

namespace vuora {
namespace {

constexpr std::string_view kClusterFileName = "cluster.toml";
constexpr std::string_view kViewerLinkFileName = "viewer.url";
constexpr timespec kSupervisionInterval{.tv_nsec = Duration{200ms}.count()};
/// Longer than a failover, so that a killed gateway's sessions move.
constexpr Duration kGatewayRestartDelay = 3s;

std::string quote_for_shell(const std::string& text) {
  const bool is_plain = std::ranges::all_of(text, [](unsigned char character) {
    return std::isalnum(character) != 0 || std::strchr("/._-", character) != nullptr;
  });
  return is_plain ? text : "'" + boost::replace_all_copy(text, "'", R"('\'')") + "'";
}

std::filesystem::path find_sibling_program(std::string_view name) {
  return std::filesystem::read_symlink("/proc/self/exe").replace_filename(name);
}

FileDescriptor lock_cluster_directory(const std::filesystem::path& directory) {
  const std::filesystem::path lock_file = directory / "cluster.lock";
  if (directory.empty() ||
      (exists(directory) && !exists(lock_file) && !(is_directory(directory) && is_empty(directory)))) {
    throw InputError(
        fmt::format("--directory must be new, empty or an earlier cluster's, got \"{}\"", directory.string()));
  }
  create_directories_durably(directory);
  FileDescriptor lock = open_file(lock_file, O_WRONLY | O_CREAT, lock_file.native());
  if (::flock(lock.get(), LOCK_EX | LOCK_NB) != 0)
    throw InputError(directory.string() + " is in use by another cluster");
  return lock;
}

/// The contents of cluster.toml.
struct SavedCluster {
  std::uint32_t gateway_count = 3;
  bool uses_etcd = false;
  bool uses_postgres = false;
  std::vector<std::uint16_t> ports;
};

SavedCluster load_cluster(const LocalClusterOptions& options) {
  SavedCluster cluster;
  if (const std::filesystem::path path = options.directory / kClusterFileName; exists(path)) {
    TomlTable table = TomlTable::parse_file(path);
    table.require_keys({"gateway_count", "etcd", "postgres", "addresses"});
    cluster.gateway_count = table.read_integer("gateway_count", 1, kMaxLocalGatewayCount).value();
    cluster.uses_etcd = table.read_boolean("etcd").value();
    cluster.uses_postgres = table.read_boolean("postgres").value();
    const std::vector<std::string> addresses = table.read_strings("addresses").value();
    for (const std::string& address : addresses) cluster.ports.push_back(split_address(address).port);
    table.reject_unknown_keys();
  }
  if (cluster.uses_etcd && options.gateway_count && options.gateway_count < cluster.gateway_count) {
    throw InputError(fmt::format(
        "--gateway-count must be at least {}, because with etcd a starting gateway waits for its previous peers",
        cluster.gateway_count));
  }
  return {options.gateway_count.value_or(cluster.gateway_count), cluster.uses_etcd || options.uses_etcd,
          cluster.uses_postgres || options.uses_postgres, cluster.ports};
}

class LocalCluster {
 public:
  LocalCluster(const std::filesystem::path& directory, const SavedCluster& saved)
      : directory_(canonical(directory)), ports_(saved.ports) {
    // Unused services get their ports too, so that adding one changes no gateway's address.
    etcd_ = create_etcd_cluster({directory_, directory_}, ports_);
    if (!saved.uses_etcd) etcd_.reset();
    if (saved.uses_postgres) {
      postgres_ = create_postgres_server({directory_, directory_, true}, ports_);
    } else {
      std::ignore = ports_.allocate_address();
    }
    const auto allocate_address = [this] { return format_address(ports_.allocate_address()); };
    for (GatewayId id = 0; id < saved.gateway_count; ++id) {
      Gateway& gateway = gateways_.emplace_back();
      gateway.member = {{id, allocate_address(), allocate_address()}, allocate_address()};
      gateway.admin_address = allocate_address();
      gateway.config_file = directory_ / fmt::format("gateway-{}.toml", id);
    }
    viewer_address_ = allocate_address();
    write_file_atomically(
        directory_ / kClusterFileName,
        fmt::format("gateway_count = {}\netcd = {}\npostgres = {}\naddresses = ['127.0.0.1:{}']\n", saved.gateway_count,
                    saved.uses_etcd, saved.uses_postgres, fmt::join(ports_.get_ports(), "', '127.0.0.1:")));
    if (!exists(directory_ / "cluster.key")) std::ignore = append_generated_key(directory_ / "cluster.key");
    for (const Gateway& gateway : gateways_) write_config(gateway);
  }

  void start_processes() {
    for (ExternalService* service : {etcd_.get(), postgres_.get()}) {
      if (service != nullptr) service->start_service();
    }
    for (Gateway& gateway : gateways_) gateway.start_process();
    for (Gateway& gateway : gateways_) {
      gateway.process->wait_until_ready([&] { return is_gateway_ready(gateway.admin_address); });
    }
  }

  /// Writes the tokens of the first session id that is not revoked.
  void write_tokens() const {
    AdminClient client(apply_admin_defaults({}, gateways_.front().config_file));
    const SessionId last_id = client.send_get("/v1/gateways/local").at("policy_entries").get<SessionId>() + 1;
    for (SessionId id = 1;; ++id) {
      try {
        for (const Json& token : client.send_post("/v1/tokens", {{"session_id", id}, {"account", "local"}})) {
          write_file_atomically(directory_ / (token.at("role").get<std::string>() + ".token"),
                                token.at("token").get<std::string>() + "\n");
        }
        return;
      } catch (const InputError&) {
        if (id == last_id) throw;
      }
    }
  }

  /// Call it after write_tokens.
  void start_viewer() {
    const std::filesystem::path site_directory = find_sibling_program("web");
    remove(directory_ / kViewerLinkFileName);
    if (!exists(site_directory / "index.html")) return;
    viewer_.emplace(viewer_address_, site_directory);
    std::vector<std::string> addresses;
    for (const Gateway& gateway : gateways_) addresses.push_back(gateway.member.addresses.client_address);
    write_file_atomically(directory_ / kViewerLinkFileName,
                          viewer_->format_link(read_file(directory_ / "client.token"), addresses) + "\n");
  }

  void print_instructions() const {
    Json rows;
    for (const Gateway& gateway : gateways_) {
      rows.emplace_back(describe_member(gateway.member))["admin_url"] = "http://" + gateway.admin_address;
    }
    print_json_rows(std::cout, TableFormat::table, rows);
    const Gateway& first = gateways_.front();
    fmt::print(R"(
Stream the X display :1 (or a clip, with --input FILE), and view it:
  {0} send --gateway {1} --token-file {2} --display :1
  {0} view --gateway {3} --token-file {4}

{7}

Operator commands take a gateway's configuration:
  {5} status --config {6}

The cluster is ready. Press Ctrl-C to stop it.
)",
               quote_for_shell(find_sibling_program("vuora-media")), first.member.addresses.desktop_address,
               quote_for_shell(directory_ / "desktop.token"), first.member.addresses.client_address,
               quote_for_shell(directory_ / "client.token"), quote_for_shell(find_sibling_program("vuora")),
               quote_for_shell(first.config_file),
               viewer_ ? fmt::format("Or view it in a browser:\n  xdg-open \"$(cat {})\"",
                                     quote_for_shell(directory_ / kViewerLinkFileName))
                       : "To view it in a browser, run scripts/build-web and start the cluster again.");
    std::fflush(stdout);
  }

  void restart_exited_processes() {
    for (Gateway& gateway : gateways_) {
      if (gateway.restart_time == kNever && gateway.process->poll_exit()) {
        fmt::print(stderr, "restarting in {} s: {}\n", to_seconds(kGatewayRestartDelay),
                   gateway.process->describe_failure());
        gateway.restart_time = get_monotonic_time() + kGatewayRestartDelay;
      }
      if (get_monotonic_time() >= gateway.restart_time) gateway.start_process();
    }
    for (ExternalService* service : {etcd_.get(), postgres_.get()}) {
      try {
        if (service != nullptr) service->check_processes();
      } catch (const std::runtime_error& error) {
        fmt::print(stderr, "restarting: {}\n", error.what());
        service->stop_service();
        service->start_service();
      }
    }
  }

  /// Lets the gateways write their ledgers to the archive.
  void stop_gateways() {
    for (const Gateway& gateway : gateways_) gateway.process->send_signal(SIGTERM);
    for (Gateway& gateway : gateways_) {
      gateway.process->wait_until_ready([&] { return gateway.process->poll_exit().has_value(); });
    }
  }

 private:
  struct Gateway {
    FleetMember member;
    std::string admin_address;
    std::filesystem::path config_file;
    std::unique_ptr<ChildProcess> process;
    Timestamp restart_time = kNever;

    void start_process() {
      restart_time = kNever;
      process = std::make_unique<ChildProcess>(
          ProcessOptions{.arguments = {find_sibling_program("vuora"), "gateway", "--config", config_file},
                         .log_path = std::filesystem::path(config_file).replace_extension("log")});
    }
  };

  /// Keeps the other settings that the user has added to the file.
  void write_config(const Gateway& gateway) const {
    toml::table config{{"uplink_mbps", 1'000}, {"max_sessions", 250}};
    if (exists(gateway.config_file)) {
      std::ignore = load_gateway_config({gateway.config_file});
      config = toml::parse(read_file(gateway.config_file));
    }
    toml::array members;
    toml::array etcd_urls;
    for (const std::string& url : etcd_ ? etcd_->get_urls() : std::vector<std::string>{}) etcd_urls.push_back(url);
    for (const Gateway& peer : gateways_) {
      const std::string zone = exists(peer.config_file) ? load_gateway_config({peer.config_file}).core.zone : "";
      members.push_back(toml::table{{"id", peer.member.addresses.gateway_id},
                                    {"zone", zone},
                                    {"desktop_address", peer.member.addresses.desktop_address},
                                    {"client_address", peer.member.addresses.client_address},
                                    {"peer_address", peer.member.peer_address}});
    }
    toml::table result{{"gateway_id", gateway.member.addresses.gateway_id},
                       {"data_directory", gateway.config_file.stem().string()},
                       {"key_file", "cluster.key"},
                       {"archive", postgres_ ? postgres_->get_urls().front() : "archive.sqlite"},
                       {"desktop_bind", gateway.member.addresses.desktop_address},
                       {"client_bind", gateway.member.addresses.client_address},
                       {"peer_bind", gateway.member.peer_address},
                       {"admin_bind", gateway.admin_address},
                       {"etcd_endpoints", etcd_urls},
                       {"gateways", etcd_ ? toml::array{} : members}};
    result.insert(config.begin(), config.end());
    std::ostringstream text;
    text << result << '\n';
    write_file_atomically(gateway.config_file, text.str());
  }

  std::filesystem::path directory_;
  PortAllocator ports_;
  std::unique_ptr<ExternalService> etcd_;
  std::unique_ptr<ExternalService> postgres_;
  std::deque<Gateway> gateways_;
  std::string viewer_address_;
  std::optional<ViewerServer> viewer_;
};

}  // namespace

void run_local_cluster(const LocalClusterOptions& options) {
  const FileDescriptor lock = lock_cluster_directory(options.directory);
  LocalCluster cluster(options.directory, load_cluster(options));
  cluster.start_processes();
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) sigaddset(&stop_signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);
  cluster.write_tokens();
  cluster.start_viewer();
  cluster.print_instructions();
  while (sigtimedwait(&stop_signals, nullptr, &kSupervisionInterval) < 0) cluster.restart_exited_processes();
  cluster.stop_gateways();
}

}  // namespace vuora
