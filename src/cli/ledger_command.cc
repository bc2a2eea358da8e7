#include <fmt/core.h>

#include <iostream>

#include "cli/common_options.h"
#include "gateway/admin/fleet_ledger.h"
#include "gateway/archive/archive_list.h"
#include "gateway/archive/ledger_table.h"
#include "gateway/ledger_peer_list.h"
#include "platform/io/clock.h"
#include "platform/io/key_file.h"
#include "platform/text/calendar_time.h"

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
      "Gateways' data directories; with neither this nor --archive, both come from the configuration");
}

void define_filter_options(CLI::App& command, LedgerFilter& filter) {
  command.add_option("--account", filter.account, "Only this account");
  add_integer_option<SessionId>(command, "--session", filter.session_id, "Only this session");
  add_integer_option<GatewayId>(command, "--gateway", filter.gateway_id, "Only this gateway");
  command.add_option_function<std::string>(
      "--from",
      [&filter](const std::string& text) { filter.minutes.start = floor_to_minute(parse_wall_time(text, "--from")); },
      "Start time, rounded down to a minute, such as 2027-01-08 or 2027-01-08T09:30+02:00; UTC without an offset");
  command.add_option_function<std::string>(
      "--to",
      [&filter](const std::string& text) {
        filter.minutes.end = std::chrono::ceil<std::chrono::minutes>(parse_wall_time(text, "--to"));
      },
      "Exclusive end time, rounded up to a minute");
}

StoreReader create_fleet_reader(const GatewayConfig& config, const LedgerSources& sources) {
  std::vector<FleetMember> peers = list_ledger_peers(config);
  if (peers.empty()) return {};
  // The key file is not needed if the archive covers every peer.
  return create_peer_reader(sources, std::move(peers),
                            [key_file = config.key_file](const FleetMember& peer, const LedgerRequest& request) {
                              return call_peer(peer, read_key_file(key_file), request);
                            });
}

void print_ledger(const LedgerOptions& options, const std::optional<GatewayConfig>& config) {
  LedgerQuery query = options.query;
  std::vector<std::string> gaps;
  query.sources.report_gap = [&](const std::string& gap) { gaps.push_back(gap); };
  if (config && !config->archive.empty()) query.sources.read_peers = create_fleet_reader(*config, query.sources);
  query.now = get_wall_time();
  const LedgerGroups groups = run_ledger_query(query);
  // The intact entries of a damaged log stay readable with --data-directory.
  if (gaps.empty() || !config) print_ledger_groups(std::cout, options.format, query.group_by, groups);
  if (gaps.empty()) return;
  if (!config) throw std::runtime_error(describe_gaps(gaps));
  throw std::runtime_error(describe_gaps(gaps) +
                           "; if a gateway will not return, run `vuora gateway retire ID`, or pass --archive or "
                           "--data-directory to read only those");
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
  return [options, &query] {
    std::optional<GatewayConfig> config;
    if (query.sources.archive.empty() && query.sources.data_directories.empty()) {
      config = load_gateway_config({options->config_file});
      query.sources.archive = config->archive;
      if (has_ledger_directory(config->data_directory)) query.sources.data_directories = {config->data_directory};
    }
    if (options->shows_history) query.group_by.insert(GroupColumn::minute);
    // Before the gateway's first start with a new archive, that may not exist yet.
    if (!query.sources.archive.empty()) {
      check_previous_archives(query.sources.archive, query.sources.get_sql_options(),
                              config ? std::vector{config->data_directory} : std::vector<std::filesystem::path>{});
    }
    validate_ledger_query(query);
    print_ledger(*options, config);
    return 0;
  };
}

const CommandRegistration kLedgerCommand("ledger",
                                         "Print traffic and picture quality by account, session, gateway and time",
                                         define_options);

}  // namespace
}  // namespace vuora
