#include "core/session/endpoint/common/handover_queue.h"

#include "core/base/overloaded.h"

namespace vuora {
namespace {

constexpr std::size_t kMaxQueuedRecordCount = 256;
// Covers a round trip and a disk sync.
constexpr Duration kReceiptTimeout = 600ms;
// A record waits this long for a second gateway. The first one has normally uploaded it within seconds.
constexpr Duration kSecondCopyTimeout = 60s;

}  // namespace

HandoverQueue::HandoverQueue(SessionId session_id, std::shared_ptr<std::uint8_t> region) : store_(std::move(region)) {
  for (const EndpointRecord& record : store_.load_records(session_id)) add_record(record);
}

void HandoverQueue::erase_entries(const auto& predicate) {
  for (const Entry& entry : entries_) {
    if (predicate(entry)) store_.erase_record(entry.record);
  }
  std::erase_if(entries_, predicate);
}

void HandoverQueue::add_record(const EndpointRecord& record) {
  store_.save_record(record);
  if (entries_.size() == kMaxQueuedRecordCount) entries_.pop_front();
  entries_.push_back({.serial = ++last_serial_, .record = record});
}

std::optional<LedgerHandover> HandoverQueue::poll_handover(Cursor& cursor, Timestamp now) {
  if (is_confirmed(cursor)) return std::nullopt;
  erase_entries([&](const Entry& entry) { return now >= entry.expiry_time; });
  LedgerHandover handover;
  std::size_t record_count = 0;
  for (const Entry& entry : entries_) {
    if (entry.serial <= cursor.confirmed_serial) continue;
    if (record_count++ == LedgerHandover::kMaxRecordCount) break;
    std::visit(Overloaded{[&](const GatewayRecord& record) { handover.gateway_records.push_back(record); },
                          [&](const ClientRecord& record) { handover.client_records.push_back(record); },
                          [&](const SignedCheckpoint& record) { handover.signed_checkpoints.push_back(record); }},
               entry.record);
    handover.handover_id = entry.serial;
  }
  if (record_count == 0) cursor.confirmed_serial = last_serial_;
  if (record_count == 0 || (handover.handover_id <= cursor.sent_serial && now < cursor.retry_time)) return std::nullopt;
  cursor.sent_serial = handover.handover_id;
  cursor.retry_time = now + kReceiptTimeout;
  return handover;
}

void HandoverQueue::erase_stored_records() {
  erase_entries([](const Entry& entry) { return entry.first_gateway_id.has_value(); });
}

void HandoverQueue::handle_receipt(GatewayId gateway_id, Cursor& cursor, const LedgerReceipt& receipt, Timestamp now) {
  if (receipt.handover_id > cursor.sent_serial) return;
  cursor.confirmed_serial = std::max(cursor.confirmed_serial, receipt.handover_id);
  for (Entry& entry : entries_) {
    if (entry.serial > receipt.handover_id || entry.first_gateway_id) continue;
    entry.first_gateway_id = gateway_id;
    entry.expiry_time = now + kSecondCopyTimeout;
  }
  erase_entries(
      [&](const Entry& entry) { return entry.serial <= receipt.handover_id && entry.first_gateway_id != gateway_id; });
}

}  // namespace vuora
