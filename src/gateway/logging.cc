#include "gateway/logging.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "platform/text/json_table.h"

namespace vuora {
namespace {

class JsonMessageFlag final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& event, const std::tm&, spdlog::memory_buf_t& output) override {
    output.append(quote_json_string({event.payload.data(), event.payload.size()}));
  }

  [[nodiscard]] std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<JsonMessageFlag>();
  }
};

class LogQueueSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  explicit LogQueueSink(std::weak_ptr<LogQueue> queue) : queue_(std::move(queue)) {}

 protected:
  void sink_it_(const spdlog::details::log_msg& event) override {
    spdlog::memory_buf_t line;
    formatter_->format(event, line);
    if (const std::shared_ptr<LogQueue> queue = queue_.lock()) queue->queue_line(fmt::to_string(line));
  }

  void flush_() override {}

 private:
  std::weak_ptr<LogQueue> queue_;
};

}  // namespace

std::shared_ptr<LogQueue> configure_logging(const GatewayConfig& config) {
  constexpr std::string_view kTimePattern = "%Y-%m-%dT%H:%M:%S.%eZ";
  const GatewayId gateway_id = config.core.gateway_id;
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<JsonMessageFlag>('J').set_pattern(
      config.log_format == LogFormat::json
          ? fmt::format(R"({{"time":"{}","level":"%l","gateway_id":{},"message":%J}})", kTimePattern, gateway_id)
          : fmt::format("{} %l gateway {}: %v", kTimePattern, gateway_id));
  auto queue = std::make_shared<LogQueue>(STDERR_FILENO, config.data_directory / "log_backlog.v1");
  auto logger = std::make_shared<spdlog::logger>("gateway", std::make_shared<LogQueueSink>(queue));
  logger->set_formatter(std::move(formatter));
  spdlog::set_default_logger(std::move(logger));
  set_log_level(config.log_level);
  return queue;
}

void set_log_level(LogLevel level) {
  constexpr EnumArray<LogLevel, spdlog::level::level_enum> kLevels{
      {spdlog::level::debug, spdlog::level::info, spdlog::level::warn, spdlog::level::err}};
  spdlog::set_level(kLevels[level]);
}

}  // namespace vuora
