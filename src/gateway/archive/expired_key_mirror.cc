#include "gateway/archive/expired_key_mirror.h"

#include "core/ledger/error_tracker.h"
#include "gateway/archive/archive_reader.h"

namespace vuora {

void ExpiredKeyMirror::add_keys(std::span<const ConnectionKey> keys, Minute expiry_minute) const {
  if (!keys.empty()) SqlArchive(path_, {.is_writer = true}).write_expired_keys(keys, expiry_minute);
}

void ExpiredKeyMirror::restore_keys(const SqlArchiveConnector& connect_archive,
                                    const std::function<bool()>& is_cancelled) const {
  if (!exists(path_)) return;
  SqlArchive mirror(path_, {.is_cancelled = is_cancelled});
  const std::shared_ptr<SqlArchive> archive = connect_archive();
  if (archive->has_expired_keys(mirror)) return;
  std::optional<ConnectionKey> last_key;
  while (!is_cancelled() && archive->copy_expired_keys(mirror, last_key)) {
  }
}

std::vector<ConnectionKey> ExpiredKeyMirror::find_keys(std::span<const ConnectionKey> keys) const {
  std::vector<ConnectionKey> expired_keys;
  ErrorTracker<std::runtime_error>().run_attempt([&] {
    if (!keys.empty() && exists(path_)) expired_keys = ArchiveReader(path_, {.timeout = 2s}).find_expired_keys(keys);
  });
  return expired_keys;
}

}  // namespace vuora
