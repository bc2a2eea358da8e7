#include "lab/direct/arrival_log.h"

#include <gmock/gmock.h>

#include "core/transport/datagram_format.h"
#include "support/temporary_directory.h"

namespace vuora {
namespace {

constexpr std::uint32_t kPayloadSize = 100;
constexpr std::uint32_t kWireSize = kPayloadSize + 66;

/// A gateway sends the datagrams 0 to 9, each at its number in milliseconds. Returns the time and count of each loss.
std::vector<std::pair<Duration, std::uint32_t>> find_losses(const std::vector<std::uint32_t>& arrived_sequences) {
  const TemporaryDirectory directory;
  {
    TableWriter<WireRow> wire(directory.get_path(), "tap-0");
    for (int index = 0; index < 10; ++index) wire.append_row({3, 1, index * 1ms, 1, kWireSize});
    TableWriter<WireRow>(directory.get_path(), "client-0").append_row({3, 1, 4ms, 1, kWireSize});  // A tunnelled one.
    ArrivalLog log(directory.get_path(), "client-0", Timestamp{});
    for (const std::uint32_t sequence : arrived_sequences) {
      const GatewayHeader header{.sequence = sequence, .wire_offset = sequence * kWireSize};
      ByteVector datagram(kPayloadSize);
      std::memcpy(datagram.data(), &header, sizeof(header));
      log.record_burst({.gateway = 1, .session_id = 3, .segment_size = kPayloadSize}, datagram,
                       Timestamp{100ms + (sequence * 1ms)});
    }
  }
  record_host_network_losses(directory.get_path());
  std::vector<std::pair<Duration, std::uint32_t>> losses;
  for (const RelayDropRow& row : read_table<RelayDropRow>(directory.get_path())) {
    EXPECT_EQ(row.wire_bytes, row.datagram_count * kWireSize);
    losses.emplace_back(row.time, row.datagram_count);
  }
  return losses;
}

TEST(ArrivalLogTest, DatesLossByItsGapOrByLastSend) {
  using testing::Pair;
  EXPECT_THAT(find_losses({0, 1, 4, 5, 6, 7, 8}), testing::ElementsAre(Pair(104ms, 2), Pair(9ms, 1)));
}

TEST(ArrivalLogTest, CountsNoLossForReorderedDatagram) {
  EXPECT_THAT(find_losses({0, 2, 1, 3, 4, 5, 6, 7, 8, 9}), testing::IsEmpty());
}

}  // namespace
}  // namespace vuora
