// Forwards Ethernet frames between two TAP devices after a constant delay, for kernels without netem.
//
// Usage: delay_line DELAY_NS DESCRIPTOR DESCRIPTOR
// Prints "due_ns,forwarded_ns", on the monotonic clock, for each frame that it forwards over 2 ms late.
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdio>
#include <deque>
#include <string>

namespace {

using Clock = std::chrono::steady_clock;
using namespace std::chrono_literals;

struct DelayedFrame {
  Clock::time_point due_time;
  std::string bytes;
};

void read_frames(int descriptor, Clock::duration delay, std::deque<DelayedFrame>& queue) {
  std::array<char, 2048> buffer{};
  for (ssize_t size = 0; (size = read(descriptor, buffer.data(), buffer.size())) > 0;) {
    queue.push_back({Clock::now() + delay, std::string(buffer.data(), static_cast<size_t>(size))});
  }
}

void write_due_frames(int descriptor, std::deque<DelayedFrame>& queue) {
  for (; !queue.empty() && queue.front().due_time <= Clock::now(); queue.pop_front()) {
    const DelayedFrame& frame = queue.front();
    if (const auto now = Clock::now(); now - frame.due_time > 2ms) {
      std::printf("%ld,%ld\n", frame.due_time.time_since_epoch().count(), now.time_since_epoch().count());
    }
    if (write(descriptor, frame.bytes.data(), frame.bytes.size()) < 0) std::perror("delay_line: write");
  }
  std::fflush(stdout);
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 4) {
    std::fputs("usage: delay_line DELAY_NS DESCRIPTOR DESCRIPTOR\n", stderr);
    return 2;
  }
  const std::chrono::nanoseconds delay(std::stoll(argv[1]));
  std::array<pollfd, 2> devices{{{std::stoi(argv[2]), POLLIN, 0}, {std::stoi(argv[3]), POLLIN, 0}}};
  std::array<std::deque<DelayedFrame>, 2> queues;
  while (((devices[0].revents | devices[1].revents) & ~POLLIN) == 0) {
    auto wake_time = Clock::now() + 500ms;
    for (size_t index = 0; index < 2; ++index) {
      if (devices[index].revents != 0) read_frames(devices[index].fd, delay, queues[index]);
      write_due_frames(devices[1 - index].fd, queues[index]);
      if (!queues[index].empty()) wake_time = std::min(wake_time, queues[index].front().due_time);
    }
    const timespec timeout{0, std::max(wake_time - Clock::now(), Clock::duration::zero()).count()};
    ppoll(devices.data(), devices.size(), &timeout, nullptr);
  }
  std::fputs("delay_line: a TAP device was closed\n", stderr);
  return 1;
}
