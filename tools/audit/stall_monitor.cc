// Prints "due_ns,woken_ns,core" for each timer that fires over 1 ms late. At the highest real-time priority on one
// core, that is the time in which the hypervisor or the kernel withheld the core.
#include <sched.h>

#include <chrono>
#include <cstdio>
#include <thread>

int main() {
  using namespace std::chrono_literals;
  for (;;) {
    const auto due_time = std::chrono::steady_clock::now() + 1ms;
    std::this_thread::sleep_until(due_time);
    if (const auto now = std::chrono::steady_clock::now(); now - due_time > 1ms) {
      std::printf("%ld,%ld,%d\n", due_time.time_since_epoch().count(), now.time_since_epoch().count(), sched_getcpu());
      std::fflush(stdout);
    }
  }
}
