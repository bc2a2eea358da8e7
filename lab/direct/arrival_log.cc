#include "lab/direct/arrival_log.h"

#include "core/base/overhead.h"
#include "core/transport/datagram_format.h"
#include "platform/io/udp_socket.h"

namespace vuora {
namespace {

struct FlowBalance {
  Traffic missing;
  Duration last_send_time{};
  std::vector<ArrivalRow> gaps;
};

}  // namespace

void ArrivalLog::record_burst(const PacketHeader& header, ByteView bytes, Timestamp arrival_time) {
  const std::size_t datagram_count = count_segments(bytes.size(), header.segment_size);
  ArrivalRow row{
      .session_id = static_cast<std::uint32_t>(header.session_id),
      .gateway = header.gateway,
      .time = arrival_time - start_time_,
      .datagram_count = static_cast<std::uint32_t>(datagram_count),
      .wire_bytes = static_cast<std::uint32_t>(compute_wire_size(bytes.size(), IpVersion::v4, datagram_count).count)};
  const ByteView last = get_segment(bytes, header.segment_size, datagram_count - 1);
  if (last.size() >= sizeof(GatewayHeader)) {
    Traffic& total = totals_[header.flow_id];
    const auto last_header = load_header<GatewayHeader>(last);
    const Traffic sent{expand_counter(last_header.sequence, total.datagram_count) + 1,
                       WireBytes{expand_counter(last_header.wire_offset, total.wire_bytes.count)} +
                           compute_wire_size(last.size(), IpVersion::v4)};
    const Traffic gap = sent - total - Traffic{row.datagram_count, {row.wire_bytes}};
    if (gap.datagram_count > 0 && gap.wire_bytes.count > 0) {
      row.gap_datagram_count = static_cast<std::uint32_t>(gap.datagram_count);
      row.gap_wire_bytes = static_cast<std::uint32_t>(gap.wire_bytes.count);
    }
    if (sent.datagram_count > total.datagram_count) total = sent;
  }
  table_.append_row(row);
}

void record_host_network_losses(const std::filesystem::path& run_directory) {
  boost::unordered_flat_map<std::pair<std::uint32_t, GatewayId>, FlowBalance> flows;
  for (const std::string& part_name : list_parts(run_directory, WireRow::kTableName)) {
    if (!part_name.starts_with(get_enum_name(ProcessRole::tap))) continue;
    visit_table<WireRow>(
        run_directory,
        [&](const WireRow& row) {
          FlowBalance& flow = flows[{row.session_id, row.gateway}];
          flow.missing += {row.datagram_count, {row.wire_bytes}};
          flow.last_send_time = row.time;
        },
        part_name);
  }
  visit_table<ArrivalRow>(run_directory, [&](const ArrivalRow& row) {
    FlowBalance& flow = flows[{row.session_id, row.gateway}];
    flow.missing = flow.missing - Traffic{row.datagram_count, {row.wire_bytes}};
    if (row.gap_datagram_count > 0) flow.gaps.push_back(row);
  });
  TableWriter<RelayDropRow> table(run_directory, "host-network");
  for (auto& entry : flows) {
    FlowBalance& flow = entry.second;
    const auto add_loss = [&](Duration time, Traffic loss) {
      // Reordered and tunnelled datagrams also leave gaps, so the totals bound the losses.
      loss = {std::min(loss.datagram_count, flow.missing.datagram_count),
              std::min(loss.wire_bytes, flow.missing.wire_bytes)};
      if (loss.datagram_count <= 0 && loss.wire_bytes.count <= 0) return;
      flow.missing = flow.missing - loss;
      table.append_row({entry.first.first, entry.first.second, time,
                        static_cast<std::uint32_t>(std::max<std::int64_t>(loss.datagram_count, 0)),
                        static_cast<std::uint32_t>(std::max<std::int64_t>(loss.wire_bytes.count, 0)),
                        RelayDropCause::host_network});
    };
    for (const ArrivalRow& gap : flow.gaps) add_loss(gap.time, {gap.gap_datagram_count, {gap.gap_wire_bytes}});
    add_loss(flow.last_send_time, flow.missing);
  }
}

}  // namespace vuora
