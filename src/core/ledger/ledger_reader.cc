#include "core/ledger/ledger_reader.h"

#include "core/ledger/log_format.h"
#include "core/ledger/slot_table.h"

namespace vuora {

std::size_t count_skipped_bytes(const WatermarkSizes& skipped_sizes, const SegmentFile& segment) {
  const auto position = skipped_sizes.find(segment.id);
  return position != skipped_sizes.end() ? std::min(position->second, segment.size) : 0;
}

std::vector<std::string> visit_gateway_entries(const GatewayLedgerView& ledger, const WatermarkSizes& skipped_sizes,
                                               const EntryVisitor& visit_entry, std::optional<SessionId> session_id) {
  // This is the order in which a record moves, so one that moves meanwhile is found in its next location.
  const RecordOrigin slot_origin = ledger.is_running ? RecordOrigin::live : RecordOrigin::final;
  for (const LedgerEntry& entry : SlotTable::read_entries(ledger.slot_region, slot_origin)) visit_entry(entry);
  for (const LedgerEntry& entry : ledger.read_backlog()) visit_entry(entry);

  const SegmentDamage tolerated_damage =
      ledger.is_running || ledger.may_have_partial_append ? SegmentDamage::torn : SegmentDamage::none;
  std::map<std::string, bool> is_damaged_by_name;
  std::vector<std::string> damaged_names;
  // A file that vanishes reads as damaged. The gateway has then replaced it, so the files are listed again.
  for (bool needs_listing = true; std::exchange(needs_listing, false);) {
    damaged_names.clear();
    for (const SegmentFile& segment : list_segments(ledger.storage)) {
      const bool is_history = segment.kind == SegmentKind::history;
      const std::size_t offset = count_skipped_bytes(skipped_sizes, segment);
      if (is_history ? offset == segment.size : ledger.is_running) continue;
      const auto visit_frame = [&](LedgerEntry& entry, std::size_t) {
        if (!is_history) mark_interrupted(entry);
        visit_entry(entry);
      };
      const auto [position, is_new] = is_damaged_by_name.try_emplace(segment.get_name());
      if (is_new) {
        const SegmentDamage damage = scan_segment(ledger.storage, segment, offset, visit_frame, session_id);
        position->second = damage > tolerated_damage;
        needs_listing = needs_listing || damage != SegmentDamage::none;
      }
      if (position->second) damaged_names.push_back(position->first);
    }
  }
  return damaged_names;
}

void read_gateway_ledger(const GatewayLedgerView& ledger, LedgerContents& contents) {
  visit_gateway_entries(ledger, {}, [&](const LedgerEntry& entry) { contents[entry.get_key()].add_entry(entry); });
}

}  // namespace vuora
