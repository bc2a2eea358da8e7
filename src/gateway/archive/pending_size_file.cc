#include "gateway/archive/pending_size_file.h"

#include "gateway/archive/value_file.h"

namespace vuora {
namespace {

constexpr const char* kPendingSizeFileName = "pending_sizes.v1";

struct PendingSize {
  SegmentId id;
  std::uint64_t size = 0;
};

}  // namespace

WatermarkSizes read_pending_sizes(const std::filesystem::path& ledger_directory) {
  WatermarkSizes sizes;
  try {
    const auto items = read_value_file<std::vector<PendingSize>>(ledger_directory / kPendingSizeFileName);
    for (const auto& [id, size] : items.value_or(std::vector<PendingSize>{})) sizes[id] = size;
    return sizes;
  } catch (const std::runtime_error&) {
    return {};  // A gateway starts with a failing disk, which the log writer reports.
  }
}

void write_pending_sizes(const std::filesystem::path& ledger_directory, const WatermarkSizes& sizes) {
  std::vector<PendingSize> items;
  for (const auto& [id, size] : sizes) items.push_back({id, size});
  write_value_file(ledger_directory / kPendingSizeFileName, items, kQueryFileMode);
}

}  // namespace vuora
