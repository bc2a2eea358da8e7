#include "lab/records/table_part.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>

#include <algorithm>
#include <csignal>

#include "core/base/error.h"
#include "core/base/time.h"
#include "platform/io/file.h"

namespace vuora {
namespace {

namespace fs = std::filesystem;

/// Raise it when a row's layout changes without a change of its size.
constexpr std::uint32_t kFormatVersion = 1;
/// At 100,000 rows/s, the ring absorbs a flush that the disk delays by half a second.
constexpr std::uint64_t kRingRowCount = 65'536;
constexpr Duration kFlushInterval = 100ms;
/// The ring file starts with the part's committed row count, on a cache line of its own.
constexpr std::size_t kRingHeaderSize = 64;
/// Most parts stay small, so a ring gets its disk blocks in steps that double from this size.
constexpr std::size_t kMinRingAllocationSize = 65'536;
/// A batch fits the L2 cache.
constexpr std::uint64_t kReadBatchRowCount = 4'096;

struct PartHeader {
  std::array<char, 8> magic{'V', 'U', 'O', 'R', 'A', 'T', 'B', 'L'};
  std::uint32_t format_version = kFormatVersion;
  std::uint32_t row_size = 0;

  bool operator==(const PartHeader&) const = default;
};

PartHeader create_header(std::size_t row_size) { return {.row_size = static_cast<std::uint32_t>(row_size)}; }

fs::path get_part_path(const fs::path& run_directory, std::string_view table_name, std::string_view part_name) {
  return run_directory / kTablesDirectoryName / table_name / fmt::format("{}.rows", part_name);
}

fs::path get_ring_path(fs::path part_path) { return part_path.replace_extension(".ring"); }

std::size_t get_part_offset(std::uint64_t row_index, std::size_t row_size) {
  return sizeof(PartHeader) + (row_index * row_size);
}

std::size_t get_ring_offset(std::uint64_t row_index, std::size_t row_size) {
  return kRingHeaderSize + (row_index % kRingRowCount * row_size);
}

/// Returns how many of the rows from `begin` to `end` precede the ring's wraparound.
std::uint64_t count_contiguous_rows(std::uint64_t begin, std::uint64_t end) {
  return std::min(end - begin, kRingRowCount - (begin % kRingRowCount));
}

FileDescriptor open_table_file(const fs::path& path, int flags) {
  return open_file(path, flags, "open " + path.string());
}

std::size_t get_file_size(const FileDescriptor& file) {
  return check_system_call(::lseek(file.get(), 0, SEEK_END), "lseek");
}

void write_bytes(const FileDescriptor& file, ByteView bytes, std::size_t offset) {
  while (!bytes.empty()) {
    const std::size_t written_size = check_system_call(
        ::pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)), "write a table of the run");
    bytes = bytes.subspan(written_size);
    offset += written_size;
  }
}

/// Reads a consistent prefix of one part.
class PartReader {
 public:
  // The ring is opened first, because a writer removes it only after the part file is complete.
  PartReader(fs::path path, std::size_t row_size)
      : path_(std::move(path)),
        row_size_(row_size),
        ring_file_(::open(get_ring_path(path_).c_str(), O_RDONLY | O_CLOEXEC)),
        part_file_(open_table_file(path_, O_RDONLY)) {}

  void read_rows(const std::function<void(ByteView)>& handle_rows) const {
    const bool has_ring = ring_file_.get() >= 0 && get_file_size(ring_file_) > 0;
    const std::size_t file_size = get_file_size(part_file_);
    if (file_size == 0) return;  // Its writer has only just created it.
    PartHeader header;
    read_bytes(part_file_, &header, sizeof(header), 0);
    if (header != create_header(row_size_)) reject_part("is not a table of this version of vuora");
    const std::uint64_t row_count = (file_size - sizeof(header)) / row_size_;
    if (!has_ring && get_part_offset(row_count, row_size_) != file_size) reject_part("ends with a partial row");
    const ByteVector unflushed_rows = has_ring ? read_ring(row_count) : ByteVector();

    ByteVector batch;
    for (std::uint64_t index = 0; index < row_count; index += kReadBatchRowCount) {
      batch.resize(std::min(kReadBatchRowCount, row_count - index) * row_size_);
      read_bytes(part_file_, batch.data(), batch.size(), get_part_offset(index, row_size_));
      handle_rows(batch);
    }
    if (!unflushed_rows.empty()) handle_rows(unflushed_rows);
  }

 private:
  [[nodiscard]] ByteVector read_ring(std::uint64_t begin) const {
    std::uint64_t end = 0;
    read_bytes(ring_file_, &end, sizeof(end), 0);
    if (end <= begin) return {};
    if (end - begin > kRingRowCount) reject_part("lacks rows that its ring no longer holds");
    ByteVector rows((end - begin) * row_size_);
    for (std::uint64_t index = begin; index < end; index += count_contiguous_rows(index, end)) {
      read_bytes(ring_file_, &rows[(index - begin) * row_size_], count_contiguous_rows(index, end) * row_size_,
                 get_ring_offset(index, row_size_));
    }
    return rows;
  }

  void read_bytes(const FileDescriptor& file, void* output, std::size_t size, std::size_t offset) const {
    const ssize_t read_size = ::pread(file.get(), output, size, static_cast<off_t>(offset));
    if (std::cmp_not_equal(check_system_call(read_size, "read a table of the run"), size)) reject_part("is truncated");
  }

  [[noreturn]] void reject_part(std::string_view problem) const {
    throw InputError(fmt::format("{} {}", path_.string(), problem));
  }

  fs::path path_;
  std::size_t row_size_;
  FileDescriptor ring_file_;
  FileDescriptor part_file_;
};

}  // namespace

PartWriter::PartWriter(const fs::path& run_directory, TableLayout layout, std::string_view part_name)
    : row_size_(layout.row_size), part_path_(get_part_path(run_directory, layout.name, part_name)) {
  fs::create_directories(part_path_.parent_path());
  part_file_ = open_table_file(part_path_, O_WRONLY | O_CREAT);
  const PartHeader header = create_header(row_size_);
  write_bytes(part_file_, {reinterpret_cast<const std::uint8_t*>(&header), sizeof(header)}, 0);
  flushed_count_ = (get_file_size(part_file_) - sizeof(header)) / row_size_;

  const std::size_t ring_size = kRingHeaderSize + (kRingRowCount * row_size_);
  const FileDescriptor ring_file = open_table_file(get_ring_path(part_path_), O_RDWR | O_CREAT);
  check_system_call(::ftruncate(ring_file.get(), static_cast<off_t>(ring_size)), "ftruncate a table's ring");
  allocate_ring(kRingHeaderSize);
  ring_ = map_memory(ring_size, PROT_READ | PROT_WRITE, MAP_SHARED, ring_file.get(), "mmap a table's ring");
  ::madvise(ring_.get(), ring_size, MADV_RANDOM);  // Otherwise the first fault reads ahead, and zeroes megabytes.
  // The ring of a killed writer is ahead of its part file. A new ring starts where the part file ends.
  get_committed_count() = std::max(get_committed_count().load(), flushed_count_.load());
  flush_thread_ = std::jthread([this](const std::stop_token& stop_token) { run_flush_loop(stop_token); });
}

PartWriter::~PartWriter() {
  flush_thread_.request_stop();
  flush_thread_.join();
  if (flushed_count_ == get_committed_count()) ::unlink(get_ring_path(part_path_).c_str());
}

std::atomic_ref<std::uint64_t> PartWriter::get_committed_count() const {
  return std::atomic_ref(*reinterpret_cast<std::uint64_t*>(ring_.get()));
}

void PartWriter::allocate_ring(std::size_t required_size) {
  const std::size_t size =
      std::min(std::max(2 * required_size, kMinRingAllocationSize), kRingHeaderSize + (kRingRowCount * row_size_));
  const fs::path path = get_ring_path(part_path_);
  const int error = ::posix_fallocate(open_table_file(path, O_RDWR).get(), 0, static_cast<off_t>(size));
  if (error != 0) throw std::system_error(error, std::generic_category(), "allocate " + path.string());
  allocated_ring_size_ = size;
}

void* PartWriter::reserve_row() {
  const std::uint64_t row_index = get_committed_count().load(std::memory_order_relaxed);
  if (row_index - flushed_count_.load(std::memory_order_acquire) == kRingRowCount) flush_ring();
  const std::size_t offset = get_ring_offset(row_index, row_size_);
  if (offset + row_size_ > allocated_ring_size_) allocate_ring(offset + row_size_);
  return ring_.get() + offset;
}

void PartWriter::commit_row() {
  const std::atomic_ref committed_count = get_committed_count();
  committed_count.store(committed_count.load(std::memory_order_relaxed) + 1, std::memory_order_release);
  // A lost notification is harmless: the ring keeps the row, and the next row notifies again.
  if (is_flush_thread_idle_.load(std::memory_order_relaxed)) flush_condition_.notify_one();
}

std::uint64_t PartWriter::flush_ring() {
  const std::scoped_lock lock(flush_mutex_);
  const std::uint64_t begin = flushed_count_;
  const std::uint64_t end = get_committed_count().load(std::memory_order_acquire);
  for (std::uint64_t index = begin; index < end; index += count_contiguous_rows(index, end)) {
    const ByteView rows(ring_.get() + get_ring_offset(index, row_size_), count_contiguous_rows(index, end) * row_size_);
    write_bytes(part_file_, rows, get_part_offset(index, row_size_));
  }
  flushed_count_ = end;
  return end - begin;
}

void PartWriter::prefault_ring(std::uint64_t row_count) const {
  const std::uint64_t begin = flushed_count_;
  const std::uint64_t end = begin + std::min(row_count, kRingRowCount);
  for (std::uint64_t index = begin; index < end; index += count_contiguous_rows(index, end)) {
    const std::size_t offset = get_ring_offset(index, row_size_);
    const std::size_t offset_in_page = offset % ::getpagesize();
    ::madvise(ring_.get() + offset - offset_in_page, offset_in_page + (count_contiguous_rows(index, end) * row_size_),
              MADV_POPULATE_WRITE);
  }
}

void PartWriter::run_flush_loop(const std::stop_token& stop_token) {
  sigset_t signals;  // The process's signals belong to its other threads.
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);

  std::mutex mutex;
  std::unique_lock lock(mutex);
  try {
    while (!flush_condition_.wait_for(lock, stop_token, kFlushInterval, [&] { return stop_token.stop_requested(); })) {
      const std::uint64_t row_count = flush_ring();
      // Writeback write-protects pages again, so each interval pre-faults what the next one needs, with a margin.
      prefault_ring(2 * row_count);
      if (row_count > 0) continue;
      is_flush_thread_idle_ = true;
      flush_condition_.wait(lock, stop_token, [this] { return get_committed_count() != flushed_count_; });
      is_flush_thread_idle_ = false;
    }
    flush_ring();
  } catch (const std::system_error& error) {
    // The rows stay in the ring. Once it is full, reserve_row repeats the write, and throws if it fails again.
    fmt::print(stderr, "{}: {}\n", part_path_.string(), error.what());
  }
}

std::vector<std::string> list_parts(const fs::path& run_directory, std::string_view table_name) {
  const fs::path table_directory = run_directory / kTablesDirectoryName / table_name;
  if (!fs::exists(table_directory)) return {};
  std::vector<fs::path> paths;
  for (const fs::directory_entry& entry : fs::directory_iterator(table_directory)) {
    if (entry.path().extension() == ".rows") paths.push_back(entry.path());
  }
  std::ranges::sort(paths);
  std::vector<std::string> names(paths.size());
  std::ranges::transform(paths, names.begin(), [](const fs::path& path) { return path.stem().string(); });
  return names;
}

std::size_t read_row_size(const fs::path& run_directory, std::string_view table_name, std::string_view part_name) {
  PartHeader header;
  check_system_call(::read(open_table_file(get_part_path(run_directory, table_name, part_name), O_RDONLY).get(),
                           &header, sizeof(header)),
                    "read a table of the run");
  return header.row_size;
}

void append_part_rows(const fs::path& run_directory, TableLayout layout, std::string_view part_name, ByteView rows) {
  for (const std::string_view name : {layout.name, part_name}) {
    if (name.find_first_of("/.") != std::string_view::npos)
      throw InputError(fmt::format("a table or a part must have a plain name, got {}", name));
  }
  const fs::path path = get_part_path(run_directory, layout.name, part_name);
  fs::create_directories(path.parent_path());
  const FileDescriptor file = open_table_file(path, O_WRONLY | O_CREAT);
  const PartHeader header = create_header(layout.row_size);
  if (get_file_size(file) == 0) write_bytes(file, {reinterpret_cast<const std::uint8_t*>(&header), sizeof(header)}, 0);
  write_bytes(file, rows, get_file_size(file));
}

void read_parts(const fs::path& run_directory, TableLayout layout, std::optional<std::string_view> part_name,
                const std::function<void(ByteView)>& handle_rows) {
  const auto read_part = [&](std::string_view name) {
    const fs::path path = get_part_path(run_directory, layout.name, name);
    if (fs::exists(path)) PartReader(path, layout.row_size).read_rows(handle_rows);
  };
  if (part_name) {
    read_part(*part_name);
  } else {
    for (const std::string& name : list_parts(run_directory, layout.name)) read_part(name);
  }
}

}  // namespace vuora
