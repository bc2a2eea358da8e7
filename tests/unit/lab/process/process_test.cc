#include <fcntl.h>
#include <gmock/gmock.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/wait.h>

#include <set>

#include "lab/process/child_process.h"
#include "lab/process/port_allocator.h"
#include "lab/process/socket_blackhole.h"
#include "platform/io/address.h"
#include "platform/io/clock.h"
#include "platform/io/socket_option.h"
#include "platform/io/tcp_socket.h"
#include "platform/io/udp_socket.h"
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

TEST(ChildProcessTest, ForkedChildReleasesInheritedDescriptorsWhenParentDies) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::pipe2(ends.data(), O_CLOEXEC), 0);
  const FileDescriptor reader(ends[0]);
  const pid_t parent_id = fork_dependent_process();
  if (parent_id == 0) ::_exit(fork_dependent_process() == 0 ? ::pause() : 0);
  ::close(ends[1]);
  ASSERT_EQ(::waitpid(parent_id, nullptr, 0), parent_id);
  EXPECT_TRUE(wait_for_socket(reader.get(), POLLIN, get_monotonic_time() + 60s));
}

TEST(SocketBlackholeTest, PeerLearnsOfKillOnlyWhenBlackholeEnds) {
  if (!SocketBlackhole::is_supported()) GTEST_SKIP() << "this system forbids pidfd_getfd";
  const FileDescriptor listener = open_tcp_listener(resolve_address("127.0.0.1:0"));
  const SocketAddress address = get_local_address(listener.get());
  const FileDescriptor peer = start_tcp_connect(address);
  ASSERT_TRUE(wait_for_socket(listener.get(), POLLIN, get_monotonic_time() + 10s));
  const TemporaryDirectory directory;
  std::optional<SocketBlackhole> blackhole;
  {
    const FileDescriptor connection(::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
    const ChildProcess child({.arguments = {"sleep", "1000"},
                              .log_path = directory.get_path() / "child.log",
                              .inherited_descriptor = connection.get()});
    blackhole.emplace(child.get_process_id(), std::vector{address.port});
  }
  ASSERT_EQ(::send(peer.get(), "x", 1, MSG_NOSIGNAL), 1);
  EXPECT_FALSE(wait_for_socket(peer.get(), POLLIN, get_monotonic_time() + 100ms));
  EXPECT_EQ(get_socket_option<tcp_info>(peer.get(), IPPROTO_TCP, TCP_INFO).tcpi_unacked, 1);

  blackhole.reset();
  EXPECT_TRUE(wait_for_socket(peer.get(), POLLIN, get_monotonic_time() + 10s));
}

TEST(PortAllocatorTest, ConcurrentAllocatorsShareNoPort) {
  std::array<PortAllocator, 3> allocators;
  std::set<std::uint16_t> ports;
  for (std::size_t index = 0; index < 300; ++index) ports.insert(allocators.at(index % 3).allocate_address().port);
  EXPECT_EQ(ports.size(), 300);
}

TEST(PortAllocatorTest, ClaimsTheBlocksOfSavedPorts) {
  SocketAddress address = PortAllocator(std::vector<std::uint16_t>{}).allocate_address();
  PortAllocator restarted(std::vector{address.port});
  EXPECT_EQ(restarted.allocate_address().port, address.port);
  address.port -= address.port % 64;
  EXPECT_THROW(std::ignore = open_tcp_listener(address), std::system_error);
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
