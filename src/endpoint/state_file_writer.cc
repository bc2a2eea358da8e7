#include "endpoint/state_file_writer.h"

#include <condition_variable>
#include <future>
#include <mutex>
#include <thread>

#include "core/session/endpoint/common/record_store.h"
#include "core/session/endpoint/desktop/frame_position_store.h"
#include "endpoint/state_backup.h"
#include "endpoint/state_file.h"
#include "platform/io/clock.h"
#include "platform/io/process_settings.h"

namespace vuora {
namespace {

constexpr Duration kLastWriteTimeout = 1s;
/// A write to the page cache takes microseconds, so these limits apply only to a slow disk or an overloaded host.
constexpr Duration kMaxFlushDuration = 50ms;
constexpr int kFlushTimeDivisor = 4;
/// A kill can end a write only between two pages.
constexpr std::size_t kStatePageSize = 4'096;
constexpr Duration kPredecessorPollInterval = 10ms;
constexpr int kPredecessorPollCount = 6'000;
/// A predecessor that has just found no ReplacementMarker saves that frame within this time.
constexpr Duration kLastFrameDelay = 5ms;

struct PredecessorCopy {
  std::mutex mutex;
  MappedRegion region;
};

/// Saves in `region` the frame position of the file at `predecessor_path`, if that exists and is further. Returns
/// whether it did.
bool adopt_position_from_file(const std::filesystem::path& predecessor_path, SessionId session_id,
                              MappedRegion region) {
  const auto bytes = std::make_shared<ByteVector>(read_state_region(resolve_held_file(predecessor_path)));
  return FramePositionStore(session_id, std::move(region)).adopt_later_position({session_id, {bytes, bytes->data()}});
}

}  // namespace

struct StateFileWriter::State {
  void write_changes(const MappedFileAccess& file) {
    ByteVector bytes(RecordStore::kRegionSize);
    for (std::unique_lock lock(mutex);; lock.lock()) {
      if (!has_changes) {
        if (std::exchange(has_flush_timed_out, false)) backup.remove_file();
        is_written = true;
        condition.notify_all();
      }
      condition.wait(lock, [this] { return has_changes || is_closing; });
      if (!std::exchange(has_changes, false)) return;
      bytes = snapshot;
      const std::vector<std::filesystem::path> paths = std::exchange(obsolete_paths, {});
      lock.unlock();
      // Backward, so that each DoubleBuffer's value is written before the control word that selects it.
      for (std::size_t end = bytes.size(); end > 0; end -= kStatePageSize) {
        file.write_bytes(end - kStatePageSize, ByteView(bytes).first(end).last(kStatePageSize));
      }
      std::error_code ignored_error;
      for (const std::filesystem::path& path : paths) remove(path, ignored_error);
    }
  }

  ByteVector region = ByteVector(RecordStore::kRegionSize);
  Duration flush_budget = kMaxFlushDuration;  // At `flush_end_time`.
  Timestamp flush_end_time;
  std::vector<std::filesystem::path> adopted_paths;  // Since the last `snapshot`.
  StateBackup backup;                                // It has `snapshot` while `has_flush_timed_out`.

  std::mutex mutex;
  std::condition_variable condition;
  ByteVector snapshot;                                // Of `region`, at the last save_changes.
  std::vector<std::filesystem::path> obsolete_paths;  // `snapshot` has their records.
  bool has_changes = false;
  bool is_written = true;            // The file has `snapshot`.
  bool has_flush_timed_out = false;  // Since `is_written` was last true.
  bool is_closing = false;
  bool is_closed = false;
};

StateFileWriter::StateFileWriter(const std::filesystem::path& path, SessionId session_id,
                                 const FileAccessFactory& access_file)
    : state_(std::make_shared<State>()),
      held_path_(restore_held_file(path)),
      predecessor_path_(absolute(path).replace_extension("predecessor") += path.extension()),
      predecessor_marker_(path, session_id) {
  const StateBackup inherited_backup(path);
  // Until the file has been read, `snapshot` is empty, and a failure must leave the file in place.
  MappedRegion mapping = take_over_file(
      path, RecordStore::kRegionSize,
      [state = state_, session_id](const MappedRegion&) {
        const std::shared_ptr<std::uint8_t> region(state, state->snapshot.data());
        return !state->snapshot.empty() && RecordStore(region).load_records(session_id).empty() &&
               !FramePositionStore(session_id, region).has_unconfirmed_end();
      },
      &held_file_);
  MappedFileAccess file = access_file(path, std::move(mapping));
  if (const ByteVector bytes = inherited_backup.read_bytes(); !bytes.empty()) file.write_bytes(0, bytes);
  inherited_backup.remove_file();
  state_->backup = StateBackup(path);
  state_->backup.remove_file();  // That of a deleted file.
  own_marker_ = {path, session_id};
  own_marker_.remove_file();
  file.read_bytes(state_->region);
  if (adopt_position_from_file(predecessor_path_, session_id, get_region())) file.write_bytes(0, state_->region);
  std::error_code ignored_error;
  remove(predecessor_path_, ignored_error);
  state_->snapshot = state_->region;
  start_detached_thread([state = state_, file = std::move(file), own_path = absolute(path),
                         predecessor_path = predecessor_path_]() mutable {
    set_thread_name("vuora-state");
    state->write_changes(file);
    file = {};
    if (std::error_code error; !exists(own_path, error)) remove(predecessor_path, error);
    const std::scoped_lock lock(state->mutex);
    state->is_closed = true;
    state->condition.notify_all();
  });
}

StateFileWriter::~StateFileWriter() {
  own_marker_.remove_file();
  predecessor_marker_.remove_file();
  save_changes();
  std::unique_lock lock(state_->mutex);
  state_->is_closing = true;
  state_->condition.notify_all();
  state_->condition.wait_for(lock, kLastWriteTimeout, [this] { return state_->is_closed; });
}

std::shared_ptr<std::uint8_t> StateFileWriter::get_region() const { return {state_, state_->region.data()}; }

std::function<MappedRegion()> StateFileWriter::watch_predecessor(SessionId session_id, Timestamp start_time) const {
  // Unlike `held_path_`, this link outlasts the admission and the predecessor's close.
  std::error_code ignored_error;
  create_hard_link(held_path_, predecessor_path_, ignored_error);
  const auto copy = std::make_shared<PredecessorCopy>();
  const auto update_copy = [copy, read_bytes = held_file_, session_id] {
    const auto bytes = std::make_shared<ByteVector>(RecordStore::kRegionSize);
    read_bytes(*bytes);
    const MappedRegion region(bytes, bytes->data());
    const std::scoped_lock lock(copy->mutex);
    // A read that overlaps the predecessor's write fails the checksum.
    if (FramePositionStore(session_id, region).get_next_index() > 0) copy->region = region;
  };
  update_copy();
  const auto takeover = std::make_shared<std::promise<void>>();  // Its destruction ends the thread too.
  const auto last_read = std::make_shared<std::promise<void>>();
  start_detached_thread([update_copy, last_read, request = takeover->get_future().share()] {
    for (int count = 0; count < kPredecessorPollCount; ++count) {
      if (request.wait_for(kPredecessorPollInterval) == std::future_status::ready) break;
      update_copy();
    }
    request.wait();
    std::this_thread::sleep_for(kLastFrameDelay);
    update_copy();
    last_read->set_value();
  });
  return [copy, takeover, last_read, marker = predecessor_marker_, start_time, state = state_,
          predecessor_path = predecessor_path_] {
    marker.write_start_time(start_time);
    state->adopted_paths.push_back(predecessor_path);
    const std::future<void> result = last_read->get_future();
    takeover->set_value();
    std::ignore = result.wait_for(kMaxFlushDuration);
    const std::scoped_lock lock(copy->mutex);
    return copy->region;
  };
}

void StateFileWriter::save_changes() {
  // Only this function changes `snapshot`, so the comparison needs no lock.
  if (state_->snapshot == state_->region) return;
  const std::scoped_lock lock(state_->mutex);
  state_->snapshot = state_->region;
  state_->has_changes = true;
  state_->is_written = false;
  std::ranges::copy(std::exchange(state_->adopted_paths, {}), std::back_inserter(state_->obsolete_paths));
  if (state_->has_flush_timed_out) state_->backup.write_bytes(state_->snapshot);
  state_->condition.notify_all();
}

void StateFileWriter::flush_changes() {
  save_changes();
  std::unique_lock lock(state_->mutex);
  if (state_->is_written || state_->has_flush_timed_out) return;
  const Timestamp start_time = get_monotonic_time();
  const Duration timeout =
      std::min(kMaxFlushDuration, state_->flush_budget + ((start_time - state_->flush_end_time) / kFlushTimeDivisor));
  state_->has_flush_timed_out = !state_->condition.wait_for(lock, timeout, [this] { return state_->is_written; });
  if (state_->has_flush_timed_out) state_->backup.write_bytes(state_->snapshot);
  state_->flush_end_time = get_monotonic_time();
  state_->flush_budget = std::max(timeout - (state_->flush_end_time - start_time), Duration{});
}

void StateFileWriter::confirm_takeover() {
  if (was_file_held() && !held_path_.empty()) schedule_removal(std::exchange(held_path_, {}));
}

void StateFileWriter::schedule_removal(const std::filesystem::path& path) { state_->adopted_paths.push_back(path); }

}  // namespace vuora
