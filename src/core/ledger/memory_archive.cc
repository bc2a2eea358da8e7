#include "core/ledger/memory_archive.h"

#include <boost/core/null_deleter.hpp>

namespace vuora {

ArchiveConnector MemoryArchive::get_connector() {
  return [this] {
    if (!is_available_) throw ArchiveError("the simulated archive is unavailable");
    return std::shared_ptr<Archive>(this, boost::null_deleter());
  };
}

Watermarks MemoryArchive::read_watermarks(GatewayId uploader_id) { return watermarks_[uploader_id]; }

void MemoryArchive::write_dependent_batch(GatewayId uploader_id, const std::vector<LedgerEntry>& entries,
                                          const Watermarks& watermarks, const WatermarkSizes& required_sizes) {
  for (const auto& [id, size] : required_sizes) {
    const Watermarks& stored = watermarks_[uploader_id];
    if ((stored.contains(id) ? stored.at(id).size : 0) < size) throw ArchiveError(kLostWatermarkMessage);
  }
  max_batch_size_ = std::max(max_batch_size_, entries.size());
  for (const LedgerEntry& entry : entries) {
    contents_[entry.get_key()].add_entry(entry);
    uploaded_keys_[uploader_id].insert(entry.get_key());
  }
  for (const auto& [id, watermark] : watermarks) {
    watermarks_[uploader_id][id] = watermark;
    if (watermark.size == 0) watermarks_[uploader_id].erase(id);
  }
}

std::vector<LedgerEntry> MemoryArchive::read_uploaded_entries(GatewayId uploader_id, MinuteRange minutes) {
  std::vector<LedgerEntry> entries;
  for (const ConnectionKey& key : uploaded_keys_[uploader_id]) {
    for (const auto& [minute, entry] : contents_.at(key).get_entries()) {
      if (minutes.contains(minute)) entries.push_back(entry);
    }
  }
  return entries;
}

void MemoryArchive::write_loss(const LogLoss& loss) { losses_.push_back(loss); }

bool MemoryArchive::has_pending_loss(GatewayId uploader_id, SegmentId segment_id) {
  return std::ranges::any_of(
      losses_, [&](const LogLoss& loss) { return loss.uploader_id == uploader_id && loss.segment_id == segment_id; });
}

}  // namespace vuora
