#include "core/ledger/ledger_reader.h"

#include "core/ledger/log_format.h"
#include "core/ledger/slot_table.h"

namespace vuora {

std::vector<std::string> visit_gateway_entries(const GatewayLedgerView& ledger, const std::set<SegmentId>& skipped_ids,
                                               const EntryVisitor& visit_entry, std::optional<SessionId> session_id) {
  // Slots come first, because a record that leaves its slot meanwhile is then in the log.
  const RecordOrigin slot_origin = ledger.is_running ? RecordOrigin::live : RecordOrigin::final;
  for (const LedgerEntry& entry : SlotTable::read_entries(ledger.slot_region, slot_origin)) visit_entry(entry);

  std::vector<std::string> damaged_names;
  for (const SegmentFile& segment : list_segments(ledger.storage)) {
    const bool is_history = segment.kind == SegmentKind::history;
    if (is_history ? skipped_ids.contains(segment.id) : ledger.is_running) continue;
    const auto visit_frame = [&](LedgerEntry& entry, std::size_t) {
      if (!ledger.is_running && !is_history) mark_interrupted(entry);
      visit_entry(entry);
    };
    const SegmentDamage damage = scan_segment(ledger.storage, segment, 0, visit_frame, session_id);
    // A running gateway may be in the middle of an append.
    if (damage > (ledger.is_running ? SegmentDamage::torn : SegmentDamage::none)) {
      damaged_names.push_back(segment.get_name());
    }
  }
  return damaged_names;
}

void read_gateway_ledger(const GatewayLedgerView& ledger, LedgerContents& contents) {
  visit_gateway_entries(ledger, {}, [&](const LedgerEntry& entry) { contents[entry.get_key()].add_entry(entry); });
}

}  // namespace vuora
