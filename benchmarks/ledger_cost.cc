// Measures the ledger's cost on a sending thread and on its background threads.
// Usage: ledger_cost OUTPUT_DIRECTORY SESSION_COUNT SECONDS

#include <fmt/core.h>
#include <sys/resource.h>

#include <random>
#include <thread>

#include "cpu_time.h"
#include "gateway/archive/ledger_service.h"
#include "platform/io/clock.h"

namespace vuora {
namespace {

constexpr Duration kBatchInterval = 10ms;
constexpr std::size_t kSendsPerBatch = 1'300;  // 130,000 a second.

Duration read_background_time() {
  return read_cpu_time(CLOCK_PROCESS_CPUTIME_ID) - read_cpu_time(CLOCK_THREAD_CPUTIME_ID);
}

struct Connection {
  GatewayRecord record;
  std::unique_ptr<LedgerSlot> slot;

  void record_send() {
    constexpr Traffic kBurst{12, {17'000}};
    slot->write_intent(kBurst);
    ++record.version;
    record.transport.confirmed = {record.transport.sent, record.transport.sent};
    record.transport.sent += kBurst;
    slot->write_gateway_record(record);
  }
};

void measure_cost(const std::filesystem::path& directory, std::size_t session_count, Duration duration) {
  LedgerService service({.slot_count = (session_count * 4) + 1'024,
                         .data_directory = directory / "gateway",
                         .archive = directory / "archive.db"});
  std::mt19937_64 random(std::random_device{}());
  std::vector<Connection> connections(2 * session_count);  // Each session also has a standby.
  for (Connection& connection : connections) {
    connection.record.identity = {.connection_id = random(), .session_id = random()};
    connection.slot = service.get_sink().open_slot(connection.record.identity, "account");
    connection.slot->write_client_record({.identity = connection.record.identity});
  }
  std::size_t send_count = 0;
  Duration sender_time{};
  const Duration initial_background_time = read_background_time();
  const Timestamp start_time = get_monotonic_time();
  for (Timestamp time = start_time; time < start_time + duration; time += kBatchInterval) {
    std::this_thread::sleep_until(time);
    if (connections.empty()) continue;
    sender_time -= read_cpu_time(CLOCK_THREAD_CPUTIME_ID);
    for (std::size_t index = 0; index < kSendsPerBatch; ++index) {
      connections[random() % connections.size()].record_send();
    }
    sender_time += read_cpu_time(CLOCK_THREAD_CPUTIME_ID);
    send_count += kSendsPerBatch;
  }
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  fmt::print("{} ns per send, {:.2f}% of a core in the background, {} MB resident\n",
             sender_time.count() / std::max<std::size_t>(send_count, 1),
             100 * to_seconds(read_background_time() - initial_background_time) / to_seconds(duration),
             usage.ru_maxrss / 1'000);
}

}  // namespace
}  // namespace vuora

int main(int argc, char** argv) try {
  if (argc != 4) throw std::invalid_argument("usage: ledger_cost OUTPUT_DIRECTORY SESSION_COUNT SECONDS");
  vuora::measure_cost(argv[1], std::stoul(argv[2]), vuora::from_seconds(std::stod(argv[3])));
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
