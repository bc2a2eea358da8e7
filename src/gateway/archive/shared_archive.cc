#include "gateway/archive/shared_archive.h"

#include <thread>

#include "platform/io/clock.h"

namespace vuora {
namespace {

/// The budget of the connections that may not stay open. 1,000 gateways then open at most 250 a second.
constexpr Duration kBriefConnectionInterval = 4s;
constexpr int kBriefConnectionBurstCount = 4;
constexpr Duration kBudgetPollInterval = 50ms;
/// An open connection that fails within this time was closed by its server, or its database has changed.
constexpr Duration kMaxStaleFailureDelay = 1s;

}  // namespace

class SharedArchive::Handle final : public Archive {
 public:
  explicit Handle(SharedArchive& owner) : owner_(owner) { ++owner_.handle_count_; }
  Handle(const Handle&) = delete;
  Handle& operator=(const Handle&) = delete;
  ~Handle() override {
    --owner_.handle_count_;
    // A running operation releases the connection when it ends.
    if (const std::unique_lock lock(owner_.mutex_, std::try_to_lock); lock) owner_.release_connection();
  }

  Watermarks read_watermarks(GatewayId uploader_id) override {
    Watermarks watermarks;
    owner_.run_operation([&](SqlArchive& archive) { watermarks = archive.read_watermarks(uploader_id); });
    return watermarks;
  }

  void write_dependent_batch(GatewayId uploader_id, const std::vector<LedgerEntry>& entries,
                             const Watermarks& watermarks, const WatermarkSizes& required_sizes) override {
    owner_.run_operation(
        [&](SqlArchive& archive) { archive.write_dependent_batch(uploader_id, entries, watermarks, required_sizes); });
  }

  std::vector<LedgerEntry> read_uploaded_entries(GatewayId uploader_id, MinuteRange minutes) override {
    std::vector<LedgerEntry> entries;
    owner_.run_operation([&](SqlArchive& archive) { entries = archive.read_uploaded_entries(uploader_id, minutes); });
    return entries;
  }

  void write_loss(const LogLoss& loss) override {
    owner_.run_operation([&](SqlArchive& archive) { archive.write_loss(loss); });
  }

  bool has_pending_loss(GatewayId uploader_id, SegmentId segment_id) override {
    bool has_loss = false;
    owner_.run_operation([&](SqlArchive& archive) { has_loss = archive.has_pending_loss(uploader_id, segment_id); });
    return has_loss;
  }

 private:
  SharedArchive& owner_;
};

std::shared_ptr<Archive> SharedArchive::create_handle() { return std::make_shared<Handle>(*this); }

void SharedArchive::run_operation(const std::function<void(SqlArchive&)>& operation) {
  const std::scoped_lock lock(mutex_);
  while (true) {
    const Timestamp retry_deadline = archive_ ? get_monotonic_time() + kMaxStaleFailureDelay : Timestamp::min();
    try {
      if (!archive_) open_connection();
      operation(*archive_);
      return release_connection();
    } catch (const std::exception&) {
      archive_.reset();
      if (get_monotonic_time() >= retry_deadline) throw;
    }
  }
}

void SharedArchive::open_connection() {
  while (get_monotonic_time() < next_connection_time_ && !is_cancelled_())
    std::this_thread::sleep_for(kBudgetPollInterval);
  archive_ = connect_archive_();
  reuse_ = archive_->get_connection().read_reuse_limit();
  if (reuse_ != ConnectionReuse::briefly) return;
  const Timestamp full_budget_time =
      get_monotonic_time() - ((kBriefConnectionBurstCount - 1) * kBriefConnectionInterval);
  next_connection_time_ = std::max(next_connection_time_, full_budget_time) + kBriefConnectionInterval;
}

void SharedArchive::release_connection() {
  if (reuse_ == ConnectionReuse::never || (reuse_ == ConnectionReuse::briefly && handle_count_ == 0)) archive_.reset();
}

}  // namespace vuora
