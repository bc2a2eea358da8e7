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

void remove_stale_change_records() {
  for (const auto& entry :
       std::filesystem::directory_iterator(std::filesystem::path(kChangeRecordPrefix).parent_path())) {
    const std::filesystem::path link = entry.path() / kArchiveLinkName;
    std::error_code error;  // The record may be another user's, or another gateway may remove it.
    if (entry.path().native().starts_with(kChangeRecordPrefix) && is_symlink(link, error) && !exists(link, error) &&
        !error) {
      remove_all(entry.path(), error);
    }
  }
}

}  // namespace

HostChangeRecord::HostChangeRecord(const std::filesystem::path& archive)
    : archive_(weakly_canonical(absolute(archive))),
      directory_(
          fmt::format("{}{:016x}", kChangeRecordPrefix, XXH3_64bits(archive_.c_str(), archive_.native().size()))) {}

void HostChangeRecord::register_gateway(GatewayId gateway_id) const {
  if (::mkdir(directory_.c_str(), S_IRWXU) == 0) {
    remove_stale_change_records();
    create_symlink(archive_.parent_path(), directory_ / kArchiveLinkName);
  }
  if (!is_authentic()) return;
  std::ignore = open_file(directory_ / std::to_string(gateway_id), O_WRONLY | O_CREAT, directory_.native());
}

void HostChangeRecord::record_table(GatewayId gateway_id, const PolicyStore& policy) const {
  const std::scoped_lock lock(write_mutex_);
  if (!is_authentic() || !is_empty(directory_ / std::to_string(gateway_id))) return;
  std::optional<PolicyEntry> newest;
  for (std::size_t index = 0; index < PolicyTable::kBucketCount; ++index) {
    for (const PolicyEntry& entry : policy.copy_bucket(index)) {
      if (!newest || newest->time_ns < entry.time_ns) newest = entry;
    }
  }
  write_entry(gateway_id, newest);
}

void HostChangeRecord::record_change(GatewayId gateway_id, const PolicyEntry& entry) const {
  const std::scoped_lock lock(write_mutex_);
  if (is_authentic()) write_entry(gateway_id, entry);
}

std::set<GatewayId> HostChangeRecord::list_gateways() const {
  std::set<GatewayId> ids;
  if (!is_authentic()) return ids;
  for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
    if (const auto id = parse_number<GatewayId>(entry.path().filename().native())) ids.insert(*id);
  }
  return ids;
}

bool HostChangeRecord::is_table_current(const PolicyStore& policy) const {
  bool has_record = false;
  for (const GatewayId id : list_gateways()) {
    const std::string content = read_file(directory_ / std::to_string(id));
    if (content.empty()) continue;
    const auto record = Decoder(view_as_bytes(content)).decode_value<std::optional<PolicyEntry>>();
    if (!record || (*record && !policy.has_applied_entry(**record))) return false;
    has_record = true;
  }
  return has_record;
}

bool HostChangeRecord::is_authentic() const {
  struct stat status{};
  return ::lstat(directory_.c_str(), &status) == 0 && status.st_uid == ::geteuid();
}

void HostChangeRecord::write_entry(GatewayId gateway_id, std::optional<PolicyEntry> entry) const {
  if (entry) entry->secret.reset();
  write_file_atomically(directory_ / std::to_string(gateway_id), view_as_text(Encoder().encode_message(entry)));
}

}  // namespace vuora
