#include "lab/process/memory_reserve.h"

#include <sys/mman.h>

#include <algorithm>
#include <thread>
#include <vector>

#include "platform/io/file.h"
#include "platform/io/process_settings.h"

namespace vuora {
namespace {

/// Half of the kernel's block, because consecutive pages of a mapping are only mostly adjacent in physical memory.
constexpr std::size_t kReserveStride = 1 << 20;

}  // namespace

MemoryReserve::MemoryReserve(std::size_t size) {
  const std::size_t page_size = ::sysconf(_SC_PAGESIZE);
  size = std::min(size, ::sysconf(_SC_AVPHYS_PAGES) * page_size / 4) / kReserveStride * kReserveStride;
  if (size == 0) return;
  size_ = size;
  mapping_ = map_memory(size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, "mmap the memory reserve");
  std::uint8_t* const address = mapping_.get();
  ::madvise(address, size, MADV_NOHUGEPAGE);  // The kernel does not free a part of a huge page.

  const std::size_t thread_count = count_available_cores();
  std::vector<std::jthread> threads;
  while (threads.size() < thread_count) {
    threads.emplace_back([&, first_offset = threads.size() * kReserveStride] {
      for (std::size_t begin = first_offset; begin < size; begin += thread_count * kReserveStride) {
        for (std::size_t offset = begin; offset < begin + kReserveStride; offset += page_size) address[offset] = 1;
      }
    });
  }
  threads.clear();
  for (std::size_t begin = 0; begin < size; begin += kReserveStride) {
    ::madvise(&address[begin + page_size], kReserveStride - page_size, MADV_DONTNEED);
  }
}

}  // namespace vuora
