#include "lab/runner/node_set.h"

#include "lab/records/run_directory.h"
#include "lab/runner/host_connection.h"

namespace vuora {
namespace {

bool is_endpoint(NodeId id) { return id.role == ProcessRole::desktop || id.role == ProcessRole::client; }

/// A late relay looks like a slow, lossy link, and the repairs add load. A late desktop only sheds load at its source.
/// journal/test-rig.md compares other values.
int get_nice_increment(ProcessRole role) {
  if (role == ProcessRole::relay) return 0;
  if (role == ProcessRole::gateway) return 10;
  return role == ProcessRole::client ? 12 : 15;
}

}  // namespace

NodeSet::NodeSet(std::filesystem::path run_directory, std::string_view part_name, const CoreAllocation& cores)
    : run_directory_(std::move(run_directory)),
      cores_(cores),
      program_(std::filesystem::read_symlink("/proc/self/exe")),
      process_table_(run_directory_, part_name) {}

void NodeSet::start_node(NodeId id) {
  Node& node = nodes_[id];
  ProcessOptions options{{program_, std::string(get_enum_name(id.role)), "--run-directory=" + run_directory_.string()},
                         run_directory_ / kLogsDirectoryName / (format_node_name(id) + ".log")};
  if (id.role == ProcessRole::gateway) {
    options.arguments.push_back("--config=" + get_node_path(run_directory_, id, ".toml").string());
  } else if (is_endpoint(id)) {
    options.arguments.push_back("--index=" + std::to_string(id.index));
    options.arguments.push_back("--restart-count=" + std::to_string(node.start_count));
  }
  if (has_priorities_) options.nice_increment = get_nice_increment(id.role);
  const ScopedAffinity affinity(id.role == ProcessRole::gateway ? cores_.gateway_cores.at(id.index) : cores_.rig_cores);
  node.process = std::make_unique<ChildProcess>(std::move(options));
  node.stop_signal = 0;
  ++node.start_count;
}

void NodeSet::wait_until_ready(NodeId id, const std::function<bool()>& is_ready) {
  nodes_.at(id).process->wait_until_ready(is_ready, kHostConnectTimeout);
}

void NodeSet::stop_node(NodeId id, int signal_number) {
  nodes_.at(id).stop_signal = signal_number;
  send_signal(id, signal_number);
}

void NodeSet::pause_node(NodeId id) {
  ++nodes_.at(id).pause_count;
  send_signal(id, SIGSTOP);
}

void NodeSet::resume_node(NodeId id) {
  if (--nodes_.at(id).pause_count == 0) send_signal(id, SIGCONT);
}

void NodeSet::reap_nodes() {
  for (auto& [id, node] : nodes_) {
    const std::optional<ProcessExit> exit = node.process ? node.process->poll_exit() : std::nullopt;
    if (!exit) continue;
    process_table_.append_row({id.role, id.index, exit->cpu_s, exit->max_rss_bytes});
    const bool was_killed = node.stop_signal == SIGKILL && WTERMSIG(exit->wait_status) == SIGKILL;
    const bool has_finished = exit->wait_status == 0 && (node.stop_signal != 0 || is_endpoint(id));
    if (!was_killed && !has_finished) handle_failure_(id, node.process->describe_failure());
    node.process.reset();
  }
}

bool NodeSet::is_running(NodeId id) const { return nodes_.at(id).process != nullptr; }

std::vector<NodeId> NodeSet::get_running_nodes(ProcessRole role) const {
  std::vector<NodeId> ids;
  for (const auto& [id, node] : nodes_) {
    if (id.role == role && node.process) ids.push_back(id);
  }
  return ids;
}

void NodeSet::send_signal(NodeId id, int signal_number) {
  if (is_running(id)) nodes_.at(id).process->send_signal(signal_number);
}

}  // namespace vuora
