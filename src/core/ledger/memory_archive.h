#pragma once

#include <set>

#include "core/ledger/archive.h"

namespace vuora {

/// A simulated archive. Assigning an empty or an earlier copy simulates a wipe or a restored backup. Not thread-safe.
class MemoryArchive : public Archive {
 public:
  /// The connector refers to this object, and fails while the archive is unavailable.
  [[nodiscard]] ArchiveConnector get_connector();
  void set_available(bool is_available) { is_available_ = is_available; }
  [[nodiscard]] const LedgerContents& get_contents() const { return contents_; }
  [[nodiscard]] std::size_t get_max_batch_size() const { return max_batch_size_; }
  [[nodiscard]] std::vector<LogLoss>& get_losses() { return losses_; }

  [[nodiscard]] Watermarks read_watermarks(GatewayId uploader_id) override;
  void write_dependent_batch(GatewayId uploader_id, const std::vector<LedgerEntry>& entries,
                             const Watermarks& watermarks, const WatermarkSizes& required_sizes) override;
  [[nodiscard]] std::vector<LedgerEntry> read_uploaded_entries(GatewayId uploader_id, MinuteRange minutes) override;
  void write_loss(const LogLoss& loss) override;
  [[nodiscard]] bool has_pending_loss(GatewayId uploader_id, SegmentId segment_id) override;

 private:
  LedgerContents contents_;
  std::map<GatewayId, Watermarks> watermarks_;
  std::map<GatewayId, std::set<ConnectionKey>> uploaded_keys_;
  std::vector<LogLoss> losses_;
  std::size_t max_batch_size_ = 0;
  bool is_available_ = true;
};

}  // namespace vuora
