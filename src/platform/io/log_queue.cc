#include "platform/io/log_queue.h"

#include <fcntl.h>
#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <fstream>
#include <map>
#include <thread>

#include "core/base/parse_number.h"
#include "platform/io/clock.h"
#include "platform/io/file.h"
#include "platform/io/process_settings.h"
#include "platform/io/thread_group.h"

namespace vuora {
namespace {

constexpr Duration kLogFlushTimeout = 200ms;
constexpr Duration kLogCloseTimeout = 1s;
constexpr Duration kLogWriteRetryInterval = 20ms;
constexpr Duration kBacklogRetryInterval = 1s;
constexpr Duration kMinBacklogDelay = 1s;
/// A day's blockage then makes about 4,000 small files.
constexpr Duration kBacklogDelayPerFile = 10ms;

}  // namespace

class LogQueue::Writer {
 public:
  Writer(int descriptor, std::filesystem::path directory, LogQueueLimits limits)
      : descriptor_(::fcntl(descriptor, F_DUPFD_CLOEXEC, 3)), directory_(std::move(directory)), limits_(limits) {
    std::error_code error;
    for (const auto& file : std::filesystem::directory_iterator(directory_, error)) {
      const auto index = parse_number<std::uint64_t>(file.path().filename().string());
      const std::size_t size = file.file_size(error);
      if (index && !error) file_sizes_[*index] = size;
    }
    if (!file_sizes_.empty()) next_index_ = file_sizes_.rbegin()->first + 1;
  }

  bool queue_line(std::string line) {
    const std::scoped_lock lock(mutex_);
    const Timestamp now = get_monotonic_time();
    const bool has_older_lines = !current_lines_.empty() || !file_sizes_.empty();
    if (has_older_lines && new_lines_.size() >= limits_.file_line_count && now >= next_save_time_) {
      std::ignore = save_thread_.try_start_task([this] { save_new_lines(); });
    }
    if (new_lines_.size() >= limits_.max_memory_line_count) return false;
    new_lines_.push_back({std::move(line), now});
    condition_.notify_all();
    return true;
  }

  void flush_lines() {
    std::unique_lock lock(mutex_);
    const Timestamp now = get_monotonic_time();
    const Duration age = now - std::min(get_oldest_queue_time(), now);
    condition_.wait_for(lock, kLogFlushTimeout - age, [&] { return get_oldest_queue_time() > now; });
  }

  void save_waiting_lines() {
    const std::scoped_lock lock(mutex_);
    const Timestamp now = get_monotonic_time();
    const Duration delay = std::max<Duration>(kMinBacklogDelay, kBacklogDelayPerFile * std::ssize(file_sizes_));
    const Lines& lines = has_current_file_ || current_lines_.empty() ? new_lines_ : current_lines_;
    if (lines.empty() || now - lines.front().queue_time < delay || now < next_save_time_) return;
    std::ignore = save_thread_.try_start_task([this] {
      save_current_lines();
      save_new_lines();
    });
  }

  /// Returns whether write_lines is about to return.
  bool close_queue() {
    std::unique_lock lock(mutex_);
    next_save_time_ = kNever;
    lock.unlock();
    save_thread_.wait_for_tasks();
    lock.lock();
    const bool is_idle =
        condition_.wait_for(lock, kLogCloseTimeout, [this] { return get_oldest_queue_time() == kNever; });
    is_closed_ = true;
    condition_.notify_all();
    if (!current_lines_.empty()) write_backlog_file(current_index_, current_lines_);
    if (!new_lines_.empty()) write_backlog_file(next_index_, new_lines_);
    return is_idle;
  }

  void write_lines() {
    std::unique_lock lock(mutex_);
    while (true) {
      condition_.wait(lock, [this] { return is_closed_ || get_oldest_queue_time() != kNever; });
      if (is_closed_) return;
      if (!current_lines_.empty()) {
        write_first_line(lock);
      } else if (!file_sizes_.empty()) {
        load_first_file(lock);
      } else {
        current_index_ = next_index_++;
        current_lines_.swap(new_lines_);
      }
      condition_.notify_all();
    }
  }

 private:
  struct Line {
    std::string text;
    Timestamp queue_time;
  };
  using Lines = std::deque<Line>;

  /// Returns kNever if no line waits.
  [[nodiscard]] Timestamp get_oldest_queue_time() const {
    if (!current_lines_.empty()) return current_lines_.front().queue_time;
    if (!file_sizes_.empty()) return {};
    return new_lines_.empty() ? kNever : new_lines_.front().queue_time;
  }

  /// One write for each line keeps it whole in a pipe that other processes share.
  void write_first_line(std::unique_lock<std::mutex>& lock) {
    const std::string text = current_lines_.front().text.substr(written_size_);
    lock.unlock();
    const ssize_t size = ::write(descriptor_.get(), text.data(), text.size());
    if (size < 0) std::this_thread::sleep_for(kLogWriteRetryInterval);
    lock.lock();
    written_size_ += std::max<ssize_t>(size, 0);
    if (size < std::ssize(text)) return;
    written_size_ = 0;
    current_lines_.pop_front();
    if (current_lines_.empty() && !is_closed_ && std::exchange(has_current_file_, false)) {
      lock.unlock();
      ::unlink(get_file_path(current_index_).c_str());
      lock.lock();
    }
  }

  [[nodiscard]] std::filesystem::path get_file_path(std::uint64_t index) const {
    return directory_ / std::to_string(index);
  }

  void load_first_file(std::unique_lock<std::mutex>& lock) {
    const std::uint64_t index = file_sizes_.begin()->first;
    lock.unlock();
    Lines lines;
    std::ifstream file(get_file_path(index));
    for (std::string text; std::getline(file, text);) lines.push_back({text + '\n'});
    lock.lock();
    file_sizes_.erase(index);
    if (is_closed_ || !file.eof()) return;  // The successor tries the file again.
    current_index_ = index;
    current_lines_ = std::move(lines);
    has_current_file_ = !current_lines_.empty();
  }

  /// They stay in memory too, because a write may be blocked on the first one.
  void save_current_lines() {
    std::unique_lock lock(mutex_);
    if (has_current_file_ || current_lines_.empty()) return;
    const std::uint64_t index = current_index_;
    const Lines lines = current_lines_;
    lock.unlock();
    if (!write_backlog_file(index, lines)) return;
    lock.lock();
    if (index == current_index_ && !current_lines_.empty()) {
      has_current_file_ = true;
      return;
    }
    lock.unlock();
    ::unlink(get_file_path(index).c_str());
  }

  void save_new_lines() {
    std::error_code error;
    const std::uintmax_t free_bytes = space(directory_.parent_path(), error).available;
    std::unique_lock lock(mutex_);
    std::size_t backlog_bytes = 0;
    for (const auto& [index, size] : file_sizes_) backlog_bytes += size;
    if (!new_lines_.empty() && backlog_bytes < limits_.max_backlog_bytes && free_bytes >= limits_.min_free_bytes) {
      const std::uint64_t index = next_index_++;
      const Lines lines = std::exchange(new_lines_, {});
      lock.unlock();
      const std::optional<std::size_t> size = write_backlog_file(index, lines);
      lock.lock();
      condition_.notify_all();
      if (size) {
        file_sizes_[index] = *size;
        return;
      }
      new_lines_.insert(new_lines_.begin(), lines.begin(), lines.end());
    }
    next_save_time_ = std::max(next_save_time_, get_monotonic_time() + kBacklogRetryInterval);
  }

  /// Returns the file's size, or nothing on failure.
  std::optional<std::size_t> write_backlog_file(std::uint64_t index, const Lines& lines) {
    std::string content;
    for (const Line& line : lines) content += line.text;
    try {
      create_directories_durably(directory_);
      write_file_atomically(get_file_path(index), content);
    } catch (const std::exception&) {
      return std::nullopt;
    }
    return content.size();
  }

  FileDescriptor descriptor_;
  std::filesystem::path directory_;
  LogQueueLimits limits_;
  std::mutex mutex_;
  std::condition_variable condition_;
  // The waiting lines, oldest first: `current_lines_`, the files by index, and `new_lines_`.
  Lines current_lines_;
  std::map<std::uint64_t, std::size_t> file_sizes_;
  Lines new_lines_;
  std::size_t written_size_ = 0;  // Of the first of `current_lines_`.
  std::uint64_t current_index_ = 0;
  bool has_current_file_ = false;  // Whether `current_lines_` came from a file.
  std::uint64_t next_index_ = 0;
  Timestamp next_save_time_;
  bool is_closed_ = false;
  ThreadGroup save_thread_{1};
};

LogQueue::LogQueue(int descriptor, std::filesystem::path backlog_directory, LogQueueLimits limits)
    : writer_(std::make_shared<Writer>(descriptor, std::move(backlog_directory), limits)), thread_([writer = writer_] {
        set_thread_name("vuora-log");
        writer->write_lines();
      }) {}

LogQueue::~LogQueue() { close_queue(); }

void LogQueue::close_queue() {
  std::call_once(close_flag_, [this] {
    if (writer_->close_queue()) {
      thread_.join();
    } else {
      thread_.detach();
    }
  });
}

bool LogQueue::queue_line(std::string line) { return writer_->queue_line(std::move(line)); }

void LogQueue::flush_lines() { writer_->flush_lines(); }

void LogQueue::save_waiting_lines() { writer_->save_waiting_lines(); }

}  // namespace vuora
