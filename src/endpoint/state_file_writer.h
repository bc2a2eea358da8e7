#pragma once

#include <filesystem>
#include <memory>

#include "core/protocol/types.h"
#include "endpoint/replacement_marker.h"
#include "platform/io/os.h"

namespace vuora {

/// Keeps an endpoint's state in private memory, which a thread of its own copies to the state file. A blocked disk then
/// cannot stall the session, and a truncated or failing file cannot raise SIGBUS.
/// While that thread lags, a StateBackup has the changes.
class StateFileWriter {
 public:
  using FileAccessFactory = std::function<MappedFileAccess(const std::filesystem::path&, MappedRegion)>;

  /// Takes over the file at `path`, and throws, as open_state_file does.
  StateFileWriter(const std::filesystem::path& path, SessionId session_id,
                  const FileAccessFactory& access_file = access_mapped_file);
  StateFileWriter(const StateFileWriter&) = delete;
  StateFileWriter& operator=(const StateFileWriter&) = delete;
  /// Waits up to a second for the last write, and for the removal of a file without records.
  ~StateFileWriter();

  /// Returns the memory for EndpointConfig::record_region.
  [[nodiscard]] std::shared_ptr<std::uint8_t> get_region() const;
  /// Returns whether another instance had the file open at the start.
  [[nodiscard]] bool was_file_held() const { return held_file_ != nullptr; }
  /// Polls that instance's file on another thread, for up to a minute. The result tells that instance of its
  /// replacement by one that started at `start_time`, waits up to 50 ms for a last read, and returns the newest content
  /// with a frame position of `session_id`, or null. Until that call, a restart continues from that instance's
  /// frame position. Requires was_file_held.
  [[nodiscard]] std::function<MappedRegion()> watch_predecessor(SessionId session_id, Timestamp start_time) const;
  /// Returns whether a desktop that started after `start_time` has taken over the file and the session.
  [[nodiscard]] bool is_replaced(Timestamp start_time) const { return own_marker_.read_start_time() > start_time; }
  /// Call when a gateway admits this instance. Until then, a restart returns to the file of a running predecessor.
  void confirm_takeover();
  /// Starts a write if the region has changed. Call it from the thread that changes the region. It never blocks.
  void save_changes();
  /// As save_changes, and waits until a crash of the process would lose no change. It waits at most 50 ms for one
  /// write, and a quarter of the time in the long run.
  void flush_changes();
  /// Removes the file at `path` once the region's next change, which must include that file's records, is written.
  void schedule_removal(const std::filesystem::path& path);

 private:
  struct State;
  std::shared_ptr<State> state_;
  HeldFileReader held_file_;
  std::filesystem::path held_path_;         // Until confirm_takeover.
  std::filesystem::path predecessor_path_;  // A link to the held file, from watch_predecessor until its result's call.
  ReplacementMarker predecessor_marker_;
  ReplacementMarker own_marker_ = predecessor_marker_;  // They differ only if was_file_held.
};

}  // namespace vuora
