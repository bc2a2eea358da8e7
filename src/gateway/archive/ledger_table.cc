#include "gateway/archive/ledger_table.h"

#include <fmt/format.h>

#include "platform/text/calendar_time.h"

namespace vuora {
namespace {

/// Builds the cells of a row. The first row also yields the column names, so that names and cells cannot diverge.
class RowBuilder {
 public:
  RowBuilder(TableFormat format, const std::set<GroupColumn>& group_by)
      : is_compact_(format == TableFormat::table), group_by_(group_by) {
    build_row({}, {});
  }

  [[nodiscard]] const std::vector<std::string>& get_column_names() const { return column_names_; }

  std::span<const Cell> build_row(const GroupKey& key, const LedgerTotals& totals) {
    cells_.clear();
    add_key_cells(key);
    add_cell({"record"}, describe_records(totals, totals.incomplete_record_count));
    add_counter("sent", {}, totals.sent);
    add_counter("delivered", {}, totals.delivered);
    add_counter("recovered", {}, sum_causes(totals.recovered));
    add_counter("dropped", {}, sum_causes(totals.dropped));
    add_counter("in_flight", {}, totals.in_flight);
    add_counter("discarded", {}, sum_causes(totals.discarded));
    add_cell({"shown_frames"}, totals.shown_frame_count);
    add_cell({"lost_frames"}, sum_causes(totals.lost_frame_counts));
    add_cell({"smooth_seconds"}, totals.smooth_seconds);
    add_cell({"observed_seconds"}, add_saturating(totals.smooth_seconds, totals.unsmooth_seconds));
    add_cell({"bottleneck"}, get_enum_name(totals.get_main_bottleneck()));
    add_causes("moves", totals.move_counts, "by_cause", std::optional(MoveCause::count));
    add_causes("dropped", totals.dropped);
    add_causes("discarded", totals.discarded);
    add_causes("lost_frames", totals.lost_frame_counts);
    if (!is_compact_) {
      add_causes("recovered", totals.recovered);
      add_causes("bottleneck_seconds", totals.bottleneck_seconds, {}, std::optional(Bottleneck::desktop_link));
    }
    add_causes("sent", totals.sent_by_kind, "by_kind");
    add_counter("upstream_channel", {}, totals.upstream_channels);
    add_cell({"frame_record"}, describe_records(totals, totals.incomplete_frame_record_count));
    if (is_compact_) return cells_;
    add_counter("bottleneck_seconds", "desktop_link", totals.bottleneck_seconds[Bottleneck::desktop_link]);
    add_counter("moves", "count", totals.move_counts[MoveCause::count]);
    add_audio_cells("downstream_audio", totals.downstream_audio);
    add_audio_cells("upstream_audio", totals.upstream_audio);
    add_cell({"audio_record"}, describe_records(totals, totals.incomplete_audio_record_count));
    add_counter("sent_to_observers", {}, totals.sent_to_observers);
    add_cell({"reroutes"}, totals.reroute_count);
    return cells_;
  }

 private:
  static const char* describe_records(const LedgerTotals& totals, std::int64_t incomplete_count) {
    if (incomplete_count > 0) return "may_lack_tail";
    return totals.open_record_count > 0 ? "open" : "complete";
  }

  static std::int64_t get_compact_value(std::int64_t count) { return count; }
  static std::int64_t get_compact_value(Traffic traffic) { return traffic.wire_bytes.count; }

  void add_cell(std::initializer_list<std::string_view> name_parts, Cell cell) {
    cells_.push_back(std::move(cell));
    if (cells_.size() <= column_names_.size()) return;
    std::vector parts(name_parts);
    std::erase(parts, "");
    column_names_.push_back(fmt::to_string(fmt::join(parts, "_")));
  }

  void add_key_cells(const GroupKey& key) {
    if (group_by_.contains(GroupColumn::account)) add_cell({"account"}, key.account);
    if (group_by_.contains(GroupColumn::session)) add_cell({"session_id"}, key.session_id);
    if (group_by_.contains(GroupColumn::minute)) add_cell({"minute"}, format_wall_time(key.minute));
    if (group_by_.contains(GroupColumn::epoch)) add_cell({"epoch"}, key.epoch);
    if (group_by_.contains(GroupColumn::gateway)) add_cell({"gateway"}, key.gateway_id);
  }

  void add_audio_cells(std::string_view name, const AudioTotals& audio) {
    add_cell({name, "received"}, audio.received_count);
    add_cell({name, "repaired"}, audio.repaired_count);
    add_cell({name, "lost"}, audio.lost_count);
  }

  void add_counter(std::string_view name, std::string_view cause, std::int64_t count) {
    add_cell({name, cause}, count);
  }

  void add_counter(std::string_view name, std::string_view cause, Traffic traffic) {
    if (!is_compact_) add_cell({name, cause, "datagrams"}, traffic.datagram_count);
    add_cell({name, cause, "bytes"}, traffic.wire_bytes.count);
  }

  /// The caller adds the column of `later_cause` last, so that released columns keep their indexes.
  template <typename Cause, typename Value>
  void add_causes(std::string_view name, const EnumArray<Cause, Value>& by_cause,
                  std::string_view list_suffix = "by_cause", std::optional<Cause> later_cause = std::nullopt) {
    std::string list;
    for (const Cause cause : kEnumValues<Cause>) {
      if (!is_compact_) {
        if (cause != later_cause) add_counter(name, get_enum_name(cause), by_cause[cause]);
      } else if (by_cause[cause] != Value{}) {
        list +=
            fmt::format("{}{}={}", list.empty() ? "" : ",", get_enum_name(cause), get_compact_value(by_cause[cause]));
      }
    }
    if (is_compact_) add_cell({name, list_suffix}, list.empty() ? Cell() : Cell(std::move(list)));
  }

  bool is_compact_;
  const std::set<GroupColumn>& group_by_;
  std::vector<std::string> column_names_;
  std::vector<Cell> cells_;
};

}  // namespace

void print_ledger_groups(std::ostream& output, TableFormat format, const std::set<GroupColumn>& group_by,
                         const LedgerGroups& groups) {
  RowBuilder builder(format, group_by);
  TablePrinter printer(output, format, builder.get_column_names());
  for (const auto& [key, totals] : groups) printer.add_row(builder.build_row(key, totals));
  printer.finish_table();
}

}  // namespace vuora
