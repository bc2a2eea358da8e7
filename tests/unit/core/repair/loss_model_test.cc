#include "core/repair/loss_model.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace vuora {
namespace {

std::vector<bool> draw_losses(double loss_rate, double continuation_rate) {
  std::mt19937 random(7);
  const double burst_rate = loss_rate * (1 - continuation_rate) / (1 - loss_rate);
  std::vector<bool> losses(400'000);
  for (std::size_t index = 1; index < losses.size(); ++index) {
    losses[index] = std::bernoulli_distribution(losses[index - 1] ? continuation_rate : burst_rate)(random);
  }
  return losses;
}

double measure_failure_rate(const std::vector<bool>& losses, int data_count, int parity_count) {
  const int block_size = data_count + parity_count;
  double block_count = 0;
  double failure_count = 0;
  for (auto block = losses.begin(); losses.end() - block >= block_size; block += block_size, ++block_count) {
    if (std::count(block, block + block_size, true) > parity_count) ++failure_count;
  }
  return failure_count / block_count;
}

TEST(LossModelTest, ComputesLeastParityThatMeetsFailureRate) {
  constexpr double kFailureRate = 0.005;
  for (const double continuation_rate : {0.02, 0.3, 0.67}) {
    const std::vector<bool> losses = draw_losses(0.02, continuation_rate);
    LossModel model;
    model.add_sample({100'000, 2'000, static_cast<std::int64_t>(2'000 * continuation_rate)});
    for (const int data_count : {1, 5, 20}) {
      SCOPED_TRACE(testing::Message() << "continuation_rate " << continuation_rate << ", data_count " << data_count);
      const auto parity_count = static_cast<int>(model.compute_parity_count(data_count, kFailureRate));
      EXPECT_LT(measure_failure_rate(losses, data_count, parity_count), kFailureRate * 1.25);
      EXPECT_GT(measure_failure_rate(losses, data_count, parity_count - 1), kFailureRate * 0.75);
    }
  }
}

TEST(LossModelTest, CleanPathNeedsNoParity) {
  LossModel model;
  model.add_sample({.datagram_count = 500});
  EXPECT_EQ(model.compute_parity_count(64, 0.0005), 0);
}

}  // namespace
}  // namespace vuora
