#include "lab/check/export.h"

#include <fmt/format.h>

#include <map>
#include <sstream>

#include "lab/check/messages.h"
#include "lab/check/session_table.h"
#include "lab/check/shard_plan.h"
#include "lab/check/stored_analysis.h"
#include "lab/records/connection_rows.h"
#include "lab/records/placement_rows.h"
#include "platform/text/quote_text.h"
#include "platform/text/table_printer.h"

namespace vuora {
namespace {

struct ExportContext {
  const std::filesystem::path& run_directory;
  const Scenario& scenario;
  TablePrinter& printer;

  template <typename Row>
  void visit_rows(const auto& handle_row) const {
    visit_table<Row>(run_directory, [&](const Row& row) {
      validate_row(row, scenario);
      handle_row(row);
    });
  }
};

Cell to_cell(Duration time) { return time == kNoTime ? Cell() : Cell(time.count()); }

/// Rounds to whole bits per second, which drops the digits that a conversion from single precision adds.
Cell to_cell(float mbps) { return std::round(double{mbps} * 1e6) / 1e6; }

void export_sessions(const ExportContext& context) {
  for (const SessionPlan& session : context.scenario.sessions) {
    const Group& group = context.scenario.groups[session.group_index];
    context.printer.add_row({session.session_id, group.name, group.weight, session.link_index});
  }
}

void export_captured(const ExportContext& context) {
  context.visit_rows<CapturedRow>([&](const CapturedRow& row) {
    context.printer.add_row({row.session_id, row.frame_index, to_cell(row.capture_time), row.size_bytes,
                             row.is_keyframe, row.reference_index, row.checksum, to_cell(row.target_mbps),
                             row.is_skipped, row.deferral * CapturedRow::kDeferralUnit / 1ms, int{row.monitor_id}});
  });
}

void export_outcomes(const ExportContext& context) {
  context.visit_rows<OutcomeRow>([&](const OutcomeRow& row) {
    context.printer.add_row({row.session_id, row.frame_index, to_cell(row.time), row.is_shown ? "shown" : "lost",
                             row.is_shown ? Cell() : Cell(get_enum_name(row.reason)), row.gateway, row.checksum,
                             row.is_decoded});
  });
}

void export_wire(const ExportContext& context) {
  context.visit_rows<WireRow>([&](const WireRow& row) {
    context.printer.add_row({row.session_id, row.gateway, to_cell(row.time), row.datagram_count, row.wire_bytes});
  });
}

void export_relay_drops(const ExportContext& context) {
  std::map<std::tuple<SessionId, GatewayId, RelayDropCause>, Traffic> totals;
  context.visit_rows<RelayDropRow>([&](const RelayDropRow& row) {
    totals[{row.session_id, row.gateway, row.cause}] += {row.datagram_count, {row.wire_bytes}};
  });
  for (const auto& [key, traffic] : totals) {
    const auto& [session_id, gateway, cause] = key;
    context.printer.add_row(
        {session_id, gateway, get_enum_name(cause), traffic.datagram_count, traffic.wire_bytes.count});
  }
}

void export_sends(const ExportContext& context) {
  for (std::vector<SendRow>& sends : read_session_table<SendRow>(context.run_directory, context.scenario)) {
    merge_send_rows(sends);
    for (const SendRow& row : sends) {
      context.printer.add_row({row.session_id, row.gateway, row.frame_index, to_cell(row.enqueue_time),
                               to_cell(row.first_send_time), to_cell(row.last_send_time), to_cell(row.dequeue_time),
                               to_cell(row.pacing_mbps), to_cell(row.estimate_mbps),
                               row.is_discarded ? Cell(get_enum_name(row.reason)) : Cell()});
    }
  }
}

/// Calls `add_row(session_id, message)` for the messages of both channels.
void visit_messages(const ExportContext& context, MessageChannel first, MessageChannel second, const auto& add_row) {
  SessionTable<MessageRow> table = read_session_table<MessageRow>(context.run_directory, context.scenario);
  for (SessionId session_id = 0; session_id < table.size(); ++session_id) {
    for (const JoinedMessage& message : join_messages(std::move(table[session_id]))) {
      if (message.channel == first || message.channel == second) add_row(session_id, message);
    }
  }
}

void export_channels(const ExportContext& context, MessageChannel first, MessageChannel second) {
  visit_messages(context, first, second, [&](SessionId session_id, const JoinedMessage& message) {
    context.printer.add_row({session_id, get_enum_name(message.channel), message.index, to_cell(message.sent_time),
                             to_cell(message.received_time), message.received_count, message.is_unconfirmed});
  });
}

void export_messages(const ExportContext& context) {
  export_channels(context, MessageChannel::cursor, MessageChannel::input);
}

void export_audio(const ExportContext& context) {
  export_channels(context, MessageChannel::audio_down, MessageChannel::audio_up);
}

void export_media(const ExportContext& context) {
  visit_messages(
      context, MessageChannel::cursor_shape, MessageChannel::camera,
      [&](SessionId session_id, const JoinedMessage& message) {
        context.printer.add_row({session_id, get_enum_name(message.channel), message.index, to_cell(message.sent_time),
                                 to_cell(message.received_time), message.size_kilobits});
      });
}

void export_ledger(const ExportContext& context) {
  context.visit_rows<LedgerRow>([&](const LedgerRow& row) {
    context.printer.add_row({row.session_id, row.epoch, row.gateway, row.get_state(), row.get_cause(),
                             row.traffic.datagram_count, row.traffic.wire_bytes.count, row.is_complete});
  });
}

void export_events(const ExportContext& context) {
  std::vector<EventRow> rows = read_valid_table<EventRow>(context.run_directory, context.scenario);
  std::ranges::stable_sort(rows, {}, &EventRow::time);
  for (const EventRow& row : rows) {
    const Event& event = context.scenario.events[row.event_index];
    const Cell group_name = event.group_index ? Cell(context.scenario.groups[*event.group_index].name) : Cell();
    context.printer.add_row(
        {to_cell(row.time), get_enum_name(event.action), event.gateway, group_name, to_cell(row.end_time)});
  }
}

void export_processes(const ExportContext& context) {
  context.visit_rows<ProcessRow>([&](const ProcessRow& row) {
    context.printer.add_row({get_enum_name(row.role), row.index, row.cpu_s, row.max_rss_bytes});
  });
}

void export_uplink(const ExportContext& context) {
  context.visit_rows<UplinkRow>([&](const UplinkRow& row) {
    const UplinkSample& status = row.status;
    context.printer.add_row({row.gateway, to_cell(row.time), status.pacing_rate.to_mbps(),
                             status.share_per_weight.to_mbps(), status.offered_rate.to_mbps(), status.debt.count,
                             status.forgiven_debt.count, status.sent.count});
  });
}

void export_rig_delays(const ExportContext& context) {
  context.visit_rows<RigDelayRow>([&](const RigDelayRow& row) {
    context.printer.add_row(
        {get_enum_name(row.role), row.index, to_cell(row.time), to_cell(row.lateness), row.overflow_count});
  });
}

void export_host_load(const ExportContext& context) {
  context.visit_rows<HostLoadRow>([&](const HostLoadRow& row) {
    context.printer.add_row(
        {row.host_index, to_cell(row.start_time), to_cell(row.end_time), row.idle_percent, row.steal_percent});
  });
}

void export_host_time(const ExportContext& context) {
  context.visit_rows<HostTimeRow>([&](const HostTimeRow& row) {
    context.printer.add_row({row.host_index, to_cell(row.start_time), to_cell(row.end_time), row.user_s, row.kernel_s,
                             row.disk_wait_s, row.steal_s, row.idle_s, row.sent_bytes, row.received_bytes,
                             row.sent_packets, row.received_packets, row.dropped_packets});
  });
}

void export_session_hosts(const ExportContext& context) {
  context.visit_rows<SessionHostRow>(
      [&](const SessionHostRow& row) { context.printer.add_row({row.session_id, row.host_index, row.process_index}); });
}

void export_gateway_hosts(const ExportContext& context) {
  context.visit_rows<GatewayHostRow>(
      [&](const GatewayHostRow& row) { context.printer.add_row({row.gateway, row.host_index}); });
}

void export_reliable_channels(const ExportContext& context) {
  context.visit_rows<ChannelRow>([&](const ChannelRow& row) {
    context.printer.add_row({row.session_id, get_enum_name(row.direction), row.stream_id, get_enum_name(row.stage),
                             to_cell(row.time), row.byte_count, row.is_corrupt});
  });
}

void export_connections(const ExportContext& context) {
  context.visit_rows<ConnectionRow>([&](const ConnectionRow& row) {
    context.printer.add_row({to_cell(row.time), row.session_id, get_enum_name(row.role), row.gateway,
                             get_enum_name(row.cause), get_enum_name(row.result)});
  });
}

void export_states(const ExportContext& context) {
  context.visit_rows<StateRow>([&](const StateRow& row) {
    context.printer.add_row({to_cell(row.time), row.session_id, get_enum_name(row.role), get_enum_name(row.state),
                             row.state == SessionState::active ? Cell(row.gateway) : Cell(), row.get_cause()});
  });
}

void export_observer_grants(const ExportContext& context) {
  context.visit_rows<ObserverGrantRow>(
      [&](const ObserverGrantRow& row) { context.printer.add_row({to_cell(row.time), row.session_id}); });
}

void export_exemptions(const ExportContext& context) {
  const ExemptionTable table = compute_exemptions(RunRecords(context.run_directory));
  const auto print_list = [&](const Cell& session_id, const ExemptionList& list) {
    for (const Exemption& row : list.get_rows()) {
      context.printer.add_row(
          {session_id, row.gateway, get_enum_name(row.clause), to_cell(std::max(row.interval.begin, Duration{})),
           to_cell(row.interval.end < kEndOfTime ? row.interval.end : kNoTime), get_enum_name(row.reason)});
    }
  };
  for (SessionId session_id = 0; session_id < table.sessions.size(); ++session_id)
    print_list(session_id, table.sessions[session_id]);
  print_list({}, table.gateways);
}

struct ExportDefinition {
  std::string_view name;
  void (*export_rows)(const ExportContext&);
  std::string_view header;
};

constexpr std::string_view kMessageHeader =
    "session_id,channel,message_index,sent_ns,received_ns,received_count,unconfirmed";

constexpr auto kExportDefinitions = std::to_array<ExportDefinition>({
    {"sessions", export_sessions, "session_id,group,weight,link_index"},
    {"captured", export_captured,
     "session_id,frame_index,capture_ns,size_bytes,keyframe,reference_index,checksum,target_mbps,skipped,deferral_ms,"
     "monitor"},
    {"outcomes", export_outcomes, "session_id,frame_index,time_ns,outcome,reason,gateway,checksum,decoded"},
    {"wire", export_wire, "session_id,gateway,time_ns,datagram_count,wire_bytes"},
    {"relay_drops", export_relay_drops, "session_id,gateway,cause,datagram_count,wire_bytes"},
    {"sends", export_sends,
     "session_id,gateway,frame_index,enqueue_ns,first_send_ns,last_send_ns,dequeue_ns,pacing_mbps,estimate_mbps,"
     "discard_reason"},
    {"messages", export_messages, kMessageHeader},
    {"ledger", export_ledger, "session_id,epoch,gateway,state,cause,datagram_count,wire_bytes,complete"},
    {"events", export_events, "time_ns,action,gateway,group,end_ns"},
    {"processes", export_processes, "role,index,cpu_s,max_rss_bytes"},
    {"audio", export_audio, kMessageHeader},
    {"media", export_media, "session_id,channel,message_index,sent_ns,received_ns,size_kilobits"},
    {"uplink", export_uplink,
     "gateway,time_ns,pacing_mbps,share_per_weight_mbps,offered_mbps,debt_bytes,forgiven_bytes,sent_bytes"},
    {"rig_delays", export_rig_delays, "role,index,time_ns,lateness_ns,overflow_count"},
    {"host_load", export_host_load, "host,start_ns,end_ns,idle_percent,steal_percent"},
    {"host_time", export_host_time,
     "host,start_ns,end_ns,user_s,kernel_s,disk_wait_s,steal_s,idle_s,sent_bytes,received_bytes,sent_packets,"
     "received_packets,dropped_packets"},
    {"session_hosts", export_session_hosts, "session_id,host,process"},
    {"gateway_hosts", export_gateway_hosts, "gateway,host"},
    {"channels", export_reliable_channels, "session_id,direction,stream_id,stage,time_ns,byte_count,corrupt"},
    {"connections", export_connections, "time_ns,session_id,role,gateway,cause,result"},
    {"states", export_states, "time_ns,session_id,role,state,gateway,cause"},
    {"observer_grants", export_observer_grants, "time_ns,session_id"},
    {"exemptions", export_exemptions, "session_id,gateway,clause,begin_ns,end_ns,reason"},
});

}  // namespace

std::vector<std::string> get_export_table_names() {
  std::vector<std::string> names(kExportDefinitions.size());
  std::ranges::transform(kExportDefinitions, names.begin(), &ExportDefinition::name);
  return names;
}

void export_table(const std::filesystem::path& run_directory, std::string_view table_name, std::ostream& output) {
  const auto* definition = std::ranges::find(kExportDefinitions, table_name, &ExportDefinition::name);
  if (definition == kExportDefinitions.end()) {
    throw InputError(fmt::format("TABLE must be one of {}, got {}", fmt::join(get_export_table_names(), ", "),
                                 quote_text(table_name)));
  }
  const RunStatus status = read_run_status(run_directory);
  const Scenario scenario = load_run_scenario(run_directory);
  std::vector<std::string> column_names;
  std::istringstream header{std::string(definition->header)};
  for (std::string name; std::getline(header, name, ',');) column_names.push_back(name);
  TablePrinter printer(output, TableFormat::csv, column_names);
  definition->export_rows({run_directory, scenario, printer});
  printer.finish_table();
  if (has_stored_analysis(run_directory) &&
      (is_divided_table(table_name) || table_name == "audio" || table_name == "media" || table_name == "exemptions")) {
    throw std::runtime_error(
        "the check was divided, so each host's output directory has only its own rows of this table");
  }
  if (!status.is_finished) throw std::runtime_error("the run did not finish, so the table may be incomplete");
}

}  // namespace vuora
