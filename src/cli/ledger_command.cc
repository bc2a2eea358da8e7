#include <fmt/core.h>

#include <iostream>

#include "cli/common_options.h"
#include "core/base/error.h"
#include "gateway/admin/fleet_ledger.h"
#include "gateway/archive/archive_list.h"
#include "gateway/archive/ledger_table.h"
#include "gateway/ledger_peer_list.h"
#include "platform/io/clock.h"
#include "platform/io/key_file.h"

namespace vuora {
namespace {

struct LedgerOptions {
  std::filesystem::path config_file;
  LedgerQuery query{.group_by = {GroupColumn::account, GroupColumn::session, GroupColumn::epoch, GroupColumn::gateway}};
  bool shows_history = false;
  TableFormat format = TableFormat::table;
};

void define_source_options(CLI::App& command, LedgerSources& sources) {
  command.add_option("--archive", sources.archive, "SQLite file or postgresql:// URI");
  command.add_option_function<std::vector<std::string>>(
      "--data-directory",
      [&sources](const auto& paths) { sources.data_directories.assign(paths.begin(), paths.end()); },
      "Gateways' data directories; with neither this nor --archive, the configured fleet is queried");
}

void define_filter_options(CLI::App& command, LedgerFilter& filter) {
  command.add_option("--account", filter.account, "Only this account");
  add_integer_option<SessionId>(command, "--session", filter.session_id, "Only this session");
  add_integer_option<GatewayId>(command, "--gateway", filter.gateway_id, "Only this gateway");
  command.add_option_function<std::string>(
      "--from", [&filter](const std::string& text) { filter.minutes.start = parse_range_start(text, "--from"); },
      "Start time, rounded down to a minute, such as 2027-01-08 or 2027-01-08T09:30+02:00; UTC without an offset");
  command.add_option_function<std::string>(
      "--to", [&filter](const std::string& text) { filter.minutes.end = parse_range_end(text, "--to"); },
      "Exclusive end time, rounded up to a minute");
}

LedgerFleet describe_ledger_fleet(const GatewayConfig& config) {
  LedgerFleet fleet{list_ledger_peers(config), config.core.gateway_id, config.data_directory};
  fleet.gateways.push_back(config.get_local_member());
  // The key file is not needed if the archive covers every gateway.
  fleet.request_upload = [key_file = config.key_file](const FleetMember& gateway, const UploadRequest& request) {
    return call_peer(gateway, read_key_file(key_file), request).upload.value();
  };
  return fleet;
}

LedgerGroups query_named_sources(const LedgerQuery& query) {
  const LedgerSources& sources = query.sources;
  if (!sources.archive.empty()) check_previous_archives(sources.archive, sources.get_sql_options());
  validate_ledger_sources(sources);
  if (sources.data_directories.empty() && query.filter.minutes != MinuteRange{}) check_archived_range(query);
  return run_ledger_query(query);
}

void print_ledger(const LedgerOptions& options) {
  LedgerQuery query = options.query;
  if (query.filter.minutes.start >= query.filter.minutes.end) throw InputError("--from must be earlier than --to");
  if (options.shows_history) query.group_by.insert(GroupColumn::minute);
  std::vector<std::string> gaps;
  query.sources.report_gap = [&](const std::string& gap) { gaps.push_back(gap); };
  query.now = get_wall_time();
  if (!query.sources.archive.empty() || !query.sources.data_directories.empty()) {
    // What the named sources have stays readable, whatever they lack.
    print_ledger_groups(std::cout, options.format, query.group_by, query_named_sources(query));
    if (!gaps.empty()) throw std::runtime_error(describe_gaps(gaps));
    return;
  }
  const GatewayConfig config = load_gateway_config({options.config_file});
  query.sources.archive = config.archive;
  if (config.archive.empty() && has_ledger_directory(config.data_directory))
    query.sources.data_directories = {config.data_directory};
  const LedgerGroups groups =
      config.archive.empty() ? query_named_sources(query) : run_fleet_query(query, describe_ledger_fleet(config));
  if (!gaps.empty()) {
    throw std::runtime_error(describe_gaps(gaps) +
                             "; if a gateway will not return, run `vuora gateway retire ID`, or pass --archive or "
                             "--data-directory to read only those");
  }
  print_ledger_groups(std::cout, options.format, query.group_by, groups);
}

CommandAction define_options(CLI::App& command) {
  const auto options = std::make_shared<LedgerOptions>();
  LedgerQuery& query = options->query;
  add_config_option(command, options->config_file);
  define_source_options(command, query.sources);
  define_filter_options(command, query.filter);
  const auto store_columns = [&query](const std::vector<std::string>& names) {
    query.group_by.clear();
    for (const std::string& name : names) query.group_by.insert(parse_enum<GroupColumn>(name).value());
  };
  command
      .add_option_function<std::vector<std::string>>("--group-by", store_columns, "Print one row for each combination")
      ->delimiter(',')
      ->check(CLI::IsMember(std::vector<std::string>(kEnumNames<GroupColumn>.begin(), kEnumNames<GroupColumn>.end())))
      ->default_str("account,session,epoch,gateway");
  command.add_flag("--history", options->shows_history, "Also group by minute");
  add_format_option(command, options->format);
  return [options] {
    print_ledger(*options);
    return 0;
  };
}

const CommandRegistration kLedgerCommand("ledger",
                                         "Print traffic and picture quality by account, session, gateway and time",
                                         define_options);

}  // namespace
}  // namespace vuora
