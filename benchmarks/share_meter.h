#pragma once

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <vector>

#include "core/base/time.h"

namespace vuora {

/// Measures how equally backlogged flows of one weight are served. Not thread-safe.
class ShareMeter {
 public:
  ShareMeter(Timestamp begin, Timestamp end) : begin_(begin), bin_count_((end - begin) / kBinDuration) {}

  /// Ignores a `time` outside the measured interval.
  void record_bytes(std::size_t flow_id, std::int64_t byte_count, Timestamp time) {
    const std::int64_t bin_index = (time - begin_) / kBinDuration;
    if (time < begin_ || bin_index >= bin_count_) return;
    flows_.try_emplace(flow_id, bin_count_ + 1).first->second[bin_index + 1] += static_cast<double>(byte_count);
  }

  /// Returns the worst deviation of one of the `flow_count` largest flows from their mean, over all 1 s windows.
  [[nodiscard]] double compute_max_error_percent(std::size_t flow_count) const {
    std::vector<std::vector<double>> totals;
    for (const auto& [flow_id, bins] : flows_) {
      std::partial_sum(bins.begin(), bins.end(), std::back_inserter(totals.emplace_back()));
    }
    std::ranges::sort(totals, std::greater{}, [](const auto& total) { return total.back(); });
    totals.resize(flow_count, std::vector<double>(bin_count_ + 1));
    double max_error = 0;
    for (std::int64_t end = kWindowBinCount; end <= bin_count_; ++end) {
      const auto get_size = [&](const auto& total) { return total[end] - total[end - kWindowBinCount]; };
      double mean = 0;
      for (const auto& total : totals) mean += get_size(total) / static_cast<double>(flow_count);
      for (const auto& total : totals) {
        max_error = std::max(max_error, mean > 0 ? std::abs((get_size(total) / mean) - 1) : 1);
      }
    }
    return 100 * max_error;
  }

 private:
  static constexpr Duration kBinDuration = 10ms;
  static constexpr std::int64_t kWindowBinCount = 1s / kBinDuration;

  Timestamp begin_;
  std::int64_t bin_count_;
  std::map<std::size_t, std::vector<double>> flows_;  // Bytes per bin, after one leading zero.
};

}  // namespace vuora
