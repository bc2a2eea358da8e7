#pragma once

#include <map>

#include "lab/check/analysis.h"
#include "lab/records/connection_rows.h"
#include "lab/records/placement_rows.h"
#include "lab/records/table_writer.h"
#include "platform/text/text_file.h"
#include "support/temporary_directory.h"

namespace vuora {

/// A period in which a session streams 50 fps through one gateway, from a keyframe on, and every frame is shown.
struct SyntheticStream {
  std::uint32_t session_id = 0;
  GatewayId gateway = 0;
  Duration begin{};
  Duration end = 6s;
  double offered_mbps = 1;
  double wire_mbps = 2;
  float pacing_mbps = 100;
};

/// The records of a run that a test composes row by row, with no product code, and then damages.
class SyntheticRun {
 public:
  static constexpr Duration kFrameInterval = 20ms;
  static constexpr Duration kSendInterval = 4ms;
  /// From capture to shown. It includes the default one-way delay of 10 ms.
  static constexpr Duration kFrameLatency = 26ms;

  [[nodiscard]] static std::string format_group(std::string_view name, int session_count, std::string_view keys = "") {
    return "\n[[groups]]\ntrace = 't.csv'\nname = '" + std::string(name) +
           "'\nsession_count = " + std::to_string(session_count) + "\n" + std::string(keys) + "\n";
  }

  /// Every event of the scenario counts as applied on time.
  explicit SyntheticRun(const std::string& scenario_text, const std::string& trace_rows = "0,1000,1\n",
                        int duration_s = 6) {
    write_text_file(get_path() / "t.csv", "timestamp_us,size_bytes,keyframe\n" + trace_rows);
    write_text_file(get_path() / "s.toml",
                    "duration_s = " + std::to_string(duration_s) + "\nwarmup_s = 1\n" + scenario_text);
    const Scenario scenario = load_scenario(get_path() / "s.toml");
    for (std::uint32_t index = 0; index < scenario.events.size(); ++index) {
      add_row(EventRow{.time = scenario.events[index].time, .event_index = index});
    }
  }

  [[nodiscard]] const std::filesystem::path& get_path() const { return directory_.get_path(); }

  template <typename Row>
  std::vector<Row>& get_rows() {
    return std::get<std::vector<Row>>(tables_);
  }

  template <typename Row>
  void add_row(const Row& row) {
    get_rows<Row>().push_back(row);
  }

  void add_ledger_row(std::string_view state, std::string_view cause, Traffic traffic, LedgerRow row = {}) {
    state.copy(row.state.data(), row.state.size());
    cause.copy(row.cause.data(), row.cause.size());
    row.traffic = traffic;
    add_row(row);
  }

  /// Adds an arrival at the relay, and records it as sent and delivered.
  void add_delivery(const WireRow& row) {
    add_row(row);
    for (const std::string_view state : {"sent", "delivered"}) {
      add_ledger_row(state, "", {row.datagram_count, {row.wire_bytes}},
                     {.session_id = row.session_id, .gateway = row.gateway});
    }
  }

  void add_stream(const SyntheticStream& stream) {
    const std::uint32_t session_id = stream.session_id;
    const auto frame_size =
        static_cast<std::uint32_t>((PayloadRate::from_mbps(stream.offered_mbps) * kFrameInterval).count);
    const auto send_size = static_cast<std::uint32_t>((WireRate::from_mbps(stream.wire_mbps) * kSendInterval).count);
    for (Duration time = stream.begin; time < stream.end; time += kFrameInterval) {
      const std::int64_t index = next_frame_indexes_[session_id]++;
      const bool is_keyframe = time == stream.begin;
      const auto checksum = static_cast<std::uint64_t>(1'000 + index);
      const Duration last_send_time = time + kFrameInterval - kSendInterval;
      add_row(CapturedRow{session_id, frame_size, index, time, is_keyframe ? -1 : index - 1, checksum, 0, is_keyframe});
      add_row(
          SendRow{session_id, stream.gateway, index, time, time, last_send_time, last_send_time, stream.pacing_mbps});
      add_row(OutcomeRow{session_id, stream.gateway, index, time + kFrameLatency, checksum, true, true});
      for (Duration send_time = time; send_size > 0 && send_time <= last_send_time; send_time += kSendInterval) {
        add_delivery({session_id, stream.gateway, send_time, (send_size / 1'500) + 1, send_size});
      }
    }
  }

  /// Turns the frames of `session_id` that were captured in `interval` into late ones, which are still decoded.
  void make_frames_late(Interval interval, std::uint32_t session_id = 0) {
    for (OutcomeRow& outcome : get_rows<OutcomeRow>()) {
      if (outcome.session_id != session_id || !interval.contains(outcome.time - kFrameLatency)) continue;
      outcome.is_shown = false;
      outcome.reason = LossReason::late;
    }
  }

  [[nodiscard]] std::int64_t count_violations(Clause clause) const {
    return analyze_rows().clauses[clause].violation_count;
  }

  /// Writes the run directory, and replaces what an earlier call wrote.
  void write_run() const {
    create_run_directory(get_path() / "s.toml", get_path(), RunKind::real);
    std::apply([&](const auto&... rows) { (write_table(rows), ...); }, tables_);
    finish_run_directory(get_path());
  }

  [[nodiscard]] RunAnalysis analyze_rows() const {
    write_run();
    return analyze_run(RunRecords(get_path()));
  }

  /// Returns the names of the clauses with a violation, separated by spaces.
  [[nodiscard]] std::string find_broken_clauses() const {
    const RunAnalysis analysis = analyze_rows();
    std::string names;
    for (const Clause clause : kEnumValues<Clause>) {
      if (analysis.clauses[clause].violation_count > 0)
        names.append(names.empty() ? "" : " ").append(get_enum_name(clause));
    }
    return names;
  }

 private:
  template <typename Row>
  void write_table(const std::vector<Row>& rows) const {
    TableWriter<Row> writer(get_path(), "test");
    for (const Row& row : rows) writer.append_row(row);
  }

  template <typename... Row>
  using Tables = std::tuple<std::vector<Row>...>;

  TemporaryDirectory directory_;
  Tables<CapturedRow, OutcomeRow, SendRow, WireRow, RelayDropRow, MessageRow, ChannelRow, UplinkRow, LedgerRow,
         EventRow, ProcessRow, RigDelayRow, HostLoadRow, HostTimeRow, TunnelUseRow, SessionHostRow, GatewayHostRow,
         ObserverGrantRow>
      tables_;
  std::map<std::uint32_t, std::int64_t> next_frame_indexes_;
};

}  // namespace vuora
