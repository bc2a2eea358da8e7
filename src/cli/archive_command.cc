#include <fmt/core.h>

#include "cli/common_options.h"
#include "core/base/error.h"
#include "gateway/archive/archive_copy.h"
#include "gateway/archive/ledger_sources.h"
#include "gateway/archive/log_losses.h"
#include "gateway/gateway_config.h"
#include "platform/io/clock.h"

namespace vuora {
namespace {

struct ArchiveOptions {
  std::filesystem::path config_file;
  std::optional<std::string> source;
  std::string target;
  std::optional<GatewayId> damaged_gateway_id;
};

void print_archive_copy(const std::string& source, const std::string& target) {
  const ArchiveCopyResult result = copy_archive(source, target, get_wall_time());
  fmt::print("copied {} entries\n", result.entry_count);
  if (result.pending_count == 0) return;
  fmt::print("{} gateways have a previous archive that is not copied yet; `vuora ledger` names them\n",
             result.pending_count);
}

void print_archive_discard(const std::optional<std::string>& source, const std::string& target) {
  const std::vector<UsedArchive> archives = discard_previous_archives(target, source);
  if (archives.empty()) fmt::print("no such previous archive is pending\n");
  for (const UsedArchive& used : archives)
    fmt::print("discarded the previous archive of gateway {}: {}\n", used.gateway_id, used.location);
}

void print_loss_discard(GatewayId gateway_id, const std::string& target) {
  if (is_missing_archive(target)) throw InputError(fmt::format("archive {}: no such file", target));
  const std::vector<LogLoss> losses = discard_log_losses(*open_sql_connection(target, {.is_writer = true}), gateway_id);
  if (losses.empty()) fmt::print("no loss of a damaged log of gateway {} is pending\n", gateway_id);
  for (const LogLoss& loss : losses) fmt::print("discarded the {}\n", describe_log_loss(loss));
}

CommandAction define_archive_options(CLI::App& command) {
  const auto options = std::make_shared<ArchiveOptions>();
  command.require_subcommand(1);
  CLI::App* copy = command.add_subcommand("copy", "Merge a previous archive into the current one; it may be repeated");
  copy->add_option("--from", options->source, "SQLite file or postgresql:// URI of the previous archive")->required();
  CLI::App* discard = command.add_subcommand("discard", "Let queries do without the history in previous archives");
  discard->add_option("--from", options->source, "Only the previous archive at this location");
  add_integer_option<GatewayId>(*discard, "--damaged-logs", options->damaged_gateway_id,
                                "Instead, the entries that this gateway's damaged log files have lost")
      ->excludes("--from");
  for (CLI::App* action : {copy, discard}) {
    action->add_option("--to", options->target, "The current archive; default: the one in --config");
    add_config_option(*action, options->config_file);
  }
  return [options, copy] {
    const std::string target =
        options->target.empty() ? load_gateway_config({options->config_file}).archive : options->target;
    if (target.empty()) throw InputError("--to is required without a configuration that sets archive");
    if (copy->parsed()) {
      print_archive_copy(options->source.value(), target);
    } else if (options->damaged_gateway_id) {
      print_loss_discard(*options->damaged_gateway_id, target);
    } else {
      print_archive_discard(options->source, target);
    }
    return 0;
  };
}

const CommandRegistration kArchiveCommand("archive", "Copy or discard the history in a previous archive",
                                          define_archive_options);

}  // namespace
}  // namespace vuora
