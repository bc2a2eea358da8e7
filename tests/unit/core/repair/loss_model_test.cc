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

TEST(LossModelTest, FailureRatesMatchDrawnLosses) {
  for (const double continuation_rate : {0.02, 0.3, 0.67}) {
    const std::vector<bool> losses = draw_losses(0.02, continuation_rate);
    for (const int data_count : {1, 5, 20}) {
      const FailureRates rates = compute_failure_rates({0.02, continuation_rate}, data_count);
      for (int parity_count = 0; parity_count < 8; ++parity_count) {
        const double expected_rate = measure_failure_rate(losses, data_count, parity_count);
        EXPECT_NEAR(rates.at(parity_count), expected_rate, (expected_rate * 0.15) + 0.0005)
            << "continuation_rate " << continuation_rate << ", data_count " << data_count << ", parity_count "
            << parity_count;
      }
    }
  }
}

TEST(LossModelTest, FitsLossRateAndContinuationRate) {
  LossModel model;
  model.add_sample({.datagram_count = 500});
  EXPECT_EQ(model.compute_loss_rate_bound(), 0);
  model.add_sample({100'000, 2'000, 600});
  EXPECT_NEAR(model.get_loss_rate(), 0.02, 0.0002);
  EXPECT_NEAR(model.compute_loss_rate_bound(), 0.023, 0.0003);
  EXPECT_NEAR(model.compute_continuation_rate(), 0.3, 0.02);
}

}  // namespace
}  // namespace vuora
