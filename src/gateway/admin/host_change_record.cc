#include "gateway/admin/host_change_record.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <xxhash.h>

#include "core/base/parse_number.h"
#include "core/protocol/codec.h"
#include "platform/io/file.h"

namespace vuora {
namespace {

constexpr std::string_view kChangeRecordPrefix = "/dev/shm/vuora-policy-";
constexpr std::string_view kArchiveLinkName = "archive_directory";

/// A gateway in another container has other paths, so a record must also be unchanged for kSessionRetention.
void remove_stale_change_records() {
  for (const auto& entry :
       std::filesystem::directory_iterator(std::filesystem::path(kChangeRecordPrefix).parent_path())) {
    const std::filesystem::path link = entry.path() / kArchiveLinkName;
    std::error_code error;  // The record may be another user's, or another gateway may remove it.
    if (entry.path().native().starts_with(kChangeRecordPrefix) && is_symlink(link, error) && !exists(link, error) &&
        !error &&
        entry.last_write_time(error) < std::filesystem::file_time_type::clock::now() - PolicyTable::kSessionRetention) {
      remove_all(entry.path(), error);
    }
  }
}

std::filesystem::path get_record_directory(const std::filesystem::path& archive) {
  const std::filesystem::path path = weakly_canonical(absolute(archive));
  return fmt::format("{}{:016x}", kChangeRecordPrefix, XXH3_64bits(path.c_str(), path.native().size()));
}

/// Returns false if `directory` is missing, or if another user made it.
bool is_authentic(const std::filesystem::path& directory) {
  struct stat status{};
  return ::lstat(directory.c_str(), &status) == 0 && status.st_uid == ::geteuid();
}

std::uint64_t compute_record_id(const std::filesystem::path& directory) {
  struct stat status{};
  check_system_call(::stat(directory.c_str(), &status), directory.native());
  const std::string text =
      fmt::format("{} {} {}", read_file("/proc/sys/kernel/random/boot_id"), status.st_dev, status.st_ino);
  return XXH3_64bits(text.data(), text.size());
}

std::set<GatewayId> list_recorded_gateways(const std::filesystem::path& directory) {
  std::set<GatewayId> ids;
  if (!is_authentic(directory)) return ids;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (const auto id = parse_number<GatewayId>(entry.path().filename().native())) ids.insert(*id);
  }
  return ids;
}

}  // namespace

std::set<GatewayId> list_archive_users(const std::filesystem::path& archive) {
  return list_recorded_gateways(get_record_directory(archive));
}

HostChangeRecord::HostChangeRecord(const std::filesystem::path& archive, GatewayId gateway_id,
                                   const PolicyStore& policy)
    : policy_(policy),
      gateway_id_(gateway_id),
      directory_(get_record_directory(archive)),
      loaded_changes_(policy.list_latest_changes()) {
  if (::mkdir(directory_.c_str(), S_IRWXU) == 0) {
    remove_stale_change_records();
    create_symlink(weakly_canonical(absolute(archive)).parent_path(), directory_ / kArchiveLinkName);
  }
  if (!is_authentic(directory_)) return;
  id_ = compute_record_id(directory_);
  std::ignore = open_file(directory_ / std::to_string(gateway_id), O_WRONLY | O_CREAT, directory_.native());
  previous_entries_ = read_entries(gateway_id);
}

void HostChangeRecord::record_changes(const std::vector<PolicyEntry>& changes, bool is_synchronized) {
  // The changes of a gateway that is catching up say nothing about the entries before them.
  if (!is_synchronized && !previous_entries_) return;
  std::set<PolicyEntry> entries(changes.begin(), changes.end());
  // The disk does not keep the order of merging, so the previous record stays for each bucket that has not changed.
  std::set<std::size_t> changed_indexes;
  for (const PolicyEntry& entry : changes) {
    if (std::ranges::count(loaded_changes_, entry) == 0)
      changed_indexes.insert(PolicyTable::get_bucket_index(entry.kind, entry.subject_id));
  }
  for (const PolicyEntry& entry : previous_entries_.value_or(std::vector<PolicyEntry>{})) {
    const bool is_obsolete = changed_indexes.contains(PolicyTable::get_bucket_index(entry.kind, entry.subject_id)) ||
                             !policy_.has_applied_entries({&entry, 1});
    if (!is_synchronized || !is_obsolete) entries.insert(entry);
  }
  if (entries == written_entries_ || !is_authentic(directory_)) return;
  write_file_atomically(directory_ / std::to_string(gateway_id_), view_as_text(Encoder().encode_message(entries)));
  written_entries_ = std::move(entries);
}

bool HostChangeRecord::remove_moved_gateway(GatewayId gateway_id, std::uint64_t record_id) const {
  std::error_code error;
  return id_ != 0 && record_id != 0 && record_id != id_ && remove(directory_ / std::to_string(gateway_id), error);
}

std::set<GatewayId> HostChangeRecord::list_gateways() const { return list_recorded_gateways(directory_); }

bool HostChangeRecord::is_table_current() const {
  bool has_record = false;
  for (const GatewayId id : list_gateways()) {
    if (is_empty(directory_ / std::to_string(id))) continue;
    const std::optional<std::vector<PolicyEntry>> entries = read_entries(id);
    if (!entries || !policy_.has_applied_entries(*entries)) return false;
    has_record = true;
  }
  return has_record;
}

bool HostChangeRecord::lacks_own_change() const {
  return previous_entries_ && !policy_.has_applied_entries(*previous_entries_);
}

std::optional<std::vector<PolicyEntry>> HostChangeRecord::read_entries(GatewayId gateway_id) const {
  // Release 0.2.0 stores one optional entry, which has the encoding of a list.
  return Decoder(view_as_bytes(read_file(directory_ / std::to_string(gateway_id))))
      .decode_value<std::vector<PolicyEntry>>();
}

}  // namespace vuora
