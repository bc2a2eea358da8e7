#include "session/endpoint/handover_queue.h"

#include "base/overloaded.h"

namespace vuora {
namespace {

constexpr std::size_t kMaxQueuedRecordCount = 256;
// Covers a round trip and a disk sync, and leaves time for a second gateway while the session closes.
constexpr Duration kReceiptTimeout = 600ms;

GatewayId get_gateway_id(const HandoverQueue::Record& record) {
  return std::visit([](const auto& alternative) { return alternative.identity.gateway_id; }, record);
}

}  // namespace

void HandoverQueue::add_record(const Record& record) {
  if (records_.size() < kMaxQueuedRecordCount) records_.push_back(record);
}

GatewayId HandoverQueue::get_origin_gateway() const { return get_gateway_id(records_.front()); }

LedgerHandover HandoverQueue::start_handover(Timestamp now) {
  const std::size_t max_count = unconfirmed_count_ > 0 ? unconfirmed_count_ : LedgerHandover::kMaxRecordCount;
  LedgerHandover handover{.handover_id = handover_id_};
  unconfirmed_count_ = 0;
  for (const Record& record : records_) {
    if (unconfirmed_count_ == max_count || get_gateway_id(record) != get_origin_gateway()) break;
    std::visit(Overloaded{[&](const GatewayRecord& value) { handover.gateway_records.push_back(value); },
                          [&](const ClientRecord& value) { handover.client_records.push_back(value); }},
               record);
    ++unconfirmed_count_;
  }
  retry_time_ = now + kReceiptTimeout;
  return handover;
}

void HandoverQueue::handle_receipt(const LedgerReceipt& receipt) {
  if (receipt.handover_id != handover_id_) return;
  for (; unconfirmed_count_ > 0; --unconfirmed_count_) records_.pop_front();
  ++handover_id_;
  retry_time_ = Timestamp::min();
}

}  // namespace vuora
