#pragma once

#include <map>

#include "lab/process/child_process.h"
#include "lab/records/table_writer.h"
#include "lab/runner/core_allocation.h"
#include "lab/runner/run_plan.h"

namespace vuora {

/// The node processes of one host. Writes a ProcessRow when one exits. Use it from one thread, which must outlive it.
class NodeSet {
 public:
  /// `cores` must outlive the set.
  NodeSet(std::filesystem::path run_directory, std::string_view part_name, const CoreAllocation& cores);

  /// Makes the nodes that start from now on compete for cores by role.
  void enable_priorities() { has_priorities_ = true; }
  /// Makes reap_nodes pass a failed node and its description to `handle_failure`, in place of throwing.
  void set_failure_handler(std::function<void(NodeId, const std::string&)> handle_failure) {
    handle_failure_ = std::move(handle_failure);
  }
  /// Ends a node that does not respond. reap_nodes then takes it for failed.
  void abort_node(NodeId id) {
    stop_node(id, SIGKILL);
    nodes_.at(id).stop_signal = 0;
  }

  /// The node must not be running.
  void start_node(NodeId id);
  void wait_until_ready(NodeId id, const std::function<bool()>& is_ready);
  /// Sends a signal that ends the node.
  void stop_node(NodeId id, int signal_number);
  /// The node runs again once each pause has had its resume.
  void pause_node(NodeId id);
  void resume_node(NodeId id);

  /// Reaps exited nodes. Throws std::runtime_error for one that failed, and for a server that exited unexpectedly.
  void reap_nodes();
  [[nodiscard]] bool is_running(NodeId id) const;
  /// The node must be running.
  [[nodiscard]] pid_t get_process_id(NodeId id) const { return nodes_.at(id).process->get_process_id(); }
  [[nodiscard]] std::vector<NodeId> get_running_nodes(ProcessRole role) const;

 private:
  struct Node {
    std::unique_ptr<ChildProcess> process;
    std::uint32_t start_count = 0;
    int pause_count = 0;
    int stop_signal = 0;
  };

  void send_signal(NodeId id, int signal_number);

  std::filesystem::path run_directory_;
  const CoreAllocation& cores_;
  std::filesystem::path program_;
  TableWriter<ProcessRow> process_table_;
  std::map<NodeId, Node> nodes_;
  bool has_priorities_ = false;
  std::function<void(NodeId, const std::string&)> handle_failure_ = [](NodeId /*id*/, const std::string& text) {
    throw std::runtime_error(text);
  };
};

}  // namespace vuora
