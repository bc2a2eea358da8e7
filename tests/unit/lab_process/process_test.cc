#include <gmock/gmock.h>

#include <set>

#include "io/udp_socket.h"
#include "lab/process/child_process.h"
#include "lab/process/port_allocator.h"
#include "support/temporary_directory.h"

namespace vuora {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

void wait_for_program(std::vector<std::string> arguments, Duration timeout = 60s) {
  const TemporaryDirectory directory;
  ChildProcess({std::move(arguments), directory.get_path() / "node-7.log"})
      .wait_until_ready([] { return false; }, timeout);
}

TEST(ChildProcessTest, ReportsExitCodeAndLog) {
  const auto run_program = [] { wait_for_program({"sh", "-c", "echo disk full >&2; exit 5"}); };
  EXPECT_THAT(run_program,
              ThrowsMessage<std::runtime_error>(AllOf(HasSubstr("node-7 exited with code 5"), HasSubstr("disk full"))));
}

TEST(ChildProcessTest, ReportsMissingProgram) {
  EXPECT_THAT([] { wait_for_program({"vuora-missing"}); },
              ThrowsMessage<std::runtime_error>(HasSubstr("check that vuora-missing is installed")));
}

TEST(ChildProcessTest, KillsProcessThatIsNotReadyInTime) {
  const auto run_program = [] { wait_for_program({"sleep", "1000"}, 10ms); };
  EXPECT_THAT(run_program, ThrowsMessage<std::runtime_error>(HasSubstr("did not respond in time")));
}

TEST(PortAllocatorTest, ConcurrentAllocatorsShareNoPort) {
  std::array<PortAllocator, 3> allocators;
  std::set<std::uint16_t> ports;
  for (std::size_t index = 0; index < 300; ++index) ports.insert(allocators.at(index % 3).allocate_address().port);
  EXPECT_EQ(ports.size(), 300);
}

TEST(PortAllocatorTest, SkipsPortThatIsBoundForUdp) {
  PortAllocator allocator;
  SocketAddress address = allocator.allocate_address();
  ++address.port;
  const FileDescriptor socket = open_udp_socket(address, {});
  EXPECT_GT(allocator.allocate_address().port, address.port);
}

}  // namespace
}  // namespace vuora
