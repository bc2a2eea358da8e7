#include "lab/runner/run_plan.h"

#include <fmt/core.h>

#include "core/base/error.h"
#include "core/protocol/codec.h"
#include "lab/records/placement_rows.h"
#include "lab/records/run_directory.h"
#include "lab/records/table_writer.h"
#include "platform/io/file.h"

namespace vuora {

namespace {

std::filesystem::path get_plan_path(const std::filesystem::path& run_directory) {
  return run_directory / kNodesDirectoryName / "plan.bin";
}

}  // namespace

std::string format_node_name(NodeId node) { return fmt::format("{}-{}", get_enum_name(node.role), node.index); }

std::filesystem::path get_node_path(const std::filesystem::path& run_directory, NodeId node,
                                    std::string_view extension) {
  return run_directory / kNodesDirectoryName / format_node_name(node).append(extension);
}

std::filesystem::path get_key_path(const std::filesystem::path& run_directory) {
  return run_directory / kNodesDirectoryName / "cluster.key";
}

void write_placement_tables(const std::filesystem::path& run_directory, const RunPlan& plan) {
  TableWriter<SessionHostRow> session_table(run_directory, "runner");
  for (std::uint32_t index = 0; index < plan.endpoint_processes.size(); ++index) {
    const EndpointProcessPlan& process = plan.endpoint_processes[index];
    for (const SessionId session_id : process.session_ids) {
      session_table.append_row({static_cast<std::uint32_t>(session_id), process.host_index, index});
    }
  }
  TableWriter<GatewayHostRow> gateway_table(run_directory, "runner");
  for (GatewayId gateway = 0; gateway < plan.relay.gateways.size(); ++gateway) {
    gateway_table.append_row({gateway, plan.relay.gateways[gateway].host_index});
  }
}

void write_run_plan(const std::filesystem::path& run_directory, const RunPlan& plan) {
  write_file_atomically(get_plan_path(run_directory), view_as_text(Encoder().encode_message(plan)));
}

RunPlan read_run_plan(const std::filesystem::path& run_directory) {
  const std::filesystem::path path = get_plan_path(run_directory);
  std::optional<RunPlan> plan = Decoder(view_as_bytes(read_file(path))).decode_value<RunPlan>();
  if (!plan) throw InputError(path.string() + " was not written by this version of `vuora run`");
  return std::move(*plan);
}

}  // namespace vuora
