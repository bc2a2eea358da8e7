#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

namespace vuora {
namespace {

/// Creates the default logger before any thread starts, as a gateway does. TSan cannot see the guard of its first use,
/// which is inside the uninstrumented library.
class LoggerEnvironment : public testing::Environment {
 public:
  void SetUp() override { std::ignore = spdlog::default_logger(); }
};

[[maybe_unused]] const testing::Environment* const kLoggerEnvironment =
    testing::AddGlobalTestEnvironment(new LoggerEnvironment);

}  // namespace
}  // namespace vuora
