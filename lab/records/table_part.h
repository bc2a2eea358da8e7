#pragma once

// The storage of a table, independent of its row type. A part is the file tables/TABLE/PART.rows: a header, then rows.
// While a part is open, and after its writer was killed, its newest rows are in the ring file PART.ring beside it.

#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string_view>
#include <thread>

#include "core/base/bytes.h"
#include "platform/io/file_descriptor.h"

namespace vuora {

inline constexpr std::string_view kTablesDirectoryName = "tables";

struct TableLayout {
  std::string_view name;
  std::size_t row_size = 0;
};

/// Appends rows to a memory-mapped ring. A background thread copies them to the part file and
/// pre-faults the ring's next pages. The caller only wakes it after an idle interval, allocates the ring's disk
/// blocks, and writes to the file if the ring is full.
class PartWriter {
 public:
  PartWriter(const std::filesystem::path& run_directory, TableLayout layout, std::string_view part_name);
  PartWriter(const PartWriter&) = delete;
  PartWriter& operator=(const PartWriter&) = delete;
  ~PartWriter();

  /// Returns the storage of the next row, which commit_row then publishes.
  [[nodiscard]] void* reserve_row();
  void commit_row();

 private:
  [[nodiscard]] std::atomic_ref<std::uint64_t> get_committed_count() const;
  /// Copies the committed rows to the part file, and returns their count. Throws std::system_error.
  std::uint64_t flush_ring();
  /// A store to a page without a disk block raises SIGBUS if the disk is full. This throws std::system_error instead.
  void allocate_ring(std::size_t required_size);
  void prefault_ring(std::uint64_t row_count) const;
  void run_flush_loop(const std::stop_token& stop_token);

  std::size_t row_size_;
  std::filesystem::path part_path_;
  FileDescriptor part_file_;
  std::shared_ptr<std::uint8_t> ring_;
  std::size_t allocated_ring_size_ = 0;
  std::mutex flush_mutex_;
  std::atomic<std::uint64_t> flushed_count_ = 0;
  std::atomic<bool> is_flush_thread_idle_ = false;
  std::condition_variable_any flush_condition_;
  std::jthread flush_thread_;
};

/// Returns the names of a table's parts, in ascending order.
[[nodiscard]] std::vector<std::string> list_parts(const std::filesystem::path& run_directory,
                                                  std::string_view table_name);

/// Returns the row size that a part declares, or 0 if it is still empty.
[[nodiscard]] std::size_t read_row_size(const std::filesystem::path& run_directory, std::string_view table_name,
                                        std::string_view part_name);

/// Appends whole rows to a part that has no PartWriter. Throws InputError if a name is not a plain file name.
void append_part_rows(const std::filesystem::path& run_directory, TableLayout layout, std::string_view part_name,
                      ByteView rows);

/// Passes every row of a table, or of the part named `part_name`, to `handle_rows`, in batches that are aligned for any
/// row type. Writers may be running. Throws InputError for a damaged part, or one of another format version.
void read_parts(const std::filesystem::path& run_directory, TableLayout layout,
                std::optional<std::string_view> part_name, const std::function<void(ByteView)>& handle_rows);

}  // namespace vuora
