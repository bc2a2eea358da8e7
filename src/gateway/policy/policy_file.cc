#include "gateway/policy/policy_file.h"

#include <sys/stat.h>
#include <xxhash.h>

#include "core/protocol/codec.h"
#include "platform/io/clock.h"
#include "platform/io/file.h"

namespace vuora {
namespace {

constexpr std::size_t kMinCompactedSize = 1'000'000;

struct PolicyRecord {
  std::uint64_t checksum = 0;
  ByteView content;  // A DiskState, then a LogUpdate.
};

/// Returns the device of `path`, or of its nearest ancestor that exists.
std::uint64_t read_nearest_device(std::filesystem::path path) {
  struct stat status{};
  while (::stat(path.c_str(), &status) != 0 && path.has_relative_path()) path = path.parent_path();
  return status.st_dev;
}

}  // namespace

PolicyFile::PolicyFile(const std::filesystem::path& data_directory, std::string_view owner_name)
    : path_(absolute(data_directory) / "policy" / "log.v1"),
      mark_(weakly_canonical(path_).native().c_str() + std::string(owner_name)),
      device_(read_nearest_device(path_)) {}

MarkedState PolicyFile::load_log(const std::function<void(const LogUpdate&)>& apply_update) {
  const std::string content = exists(path_) ? read_file(path_) : "";
  DiskState state;
  for (Decoder decoder(view_as_bytes(content)); const auto record = decoder.decode_value<PolicyRecord>();) {
    if (record->checksum != XXH3_64bits(record->content.data(), record->content.size())) break;
    Decoder record_decoder(record->content);
    const auto record_state = record_decoder.decode_value<DiskState>();
    const auto update = record_decoder.decode_value<LogUpdate>();
    if (!record_state || !update) break;
    apply_update(*update);
    state = *record_state;
    size_ = content.size() - decoder.get_remaining_bytes().size();
    if (first_record_size_ == 0) first_record_size_ = size_;
  }
  const std::optional<MarkedState> marked = mark_.read_state();
  const Timestamp now = get_monotonic_time();
  const Timestamp tick_time = marked && marked->state == state ? std::min(marked->tick_time, now) : now;
  state.trust = judge_disk_trust(state, marked ? std::optional(marked->state) : std::nullopt);
  return {state, tick_time};
}

void PolicyFile::write_update(const LogUpdate& update, const MarkedState& marked_state) {
  ByteVector content;
  encode_value(marked_state.state, content);
  encode_value(update, content);
  ByteVector record;
  encode_value(PolicyRecord{XXH3_64bits(content.data(), content.size()), content}, record);
  if (update.snapshot || size_ == 0) {
    if (read_nearest_device(path_) != device_)
      throw std::runtime_error("the file system of " + path_.string() + " is not mounted");
    create_directories_durably(path_.parent_path());
    write_file_atomically(path_, view_as_text(record));
    size_ = first_record_size_ = record.size();
  } else {
    if (!is_intact()) throw std::runtime_error(path_.string() + " was deleted or changed");
    append_file_durably(path_, view_as_text(record), std::filesystem::perms{0600});
    size_ += record.size();
  }
  mark_.write_state(marked_state);
}

bool PolicyFile::needs_compaction() const { return size_ > (2 * first_record_size_) + kMinCompactedSize; }

bool PolicyFile::is_intact() const {
  std::error_code error;
  return size_ == 0 || file_size(path_, error) == size_;
}

}  // namespace vuora
