// The subcommands of vuora-media, which shares cli/main.cc with vuora.

#include "media/commands.h"

#include <csignal>

#include "cli/command.h"
#include "media/libav.h"

namespace vuora {
namespace {

struct Options {
  SessionOptions session;
  std::string input_path;
  std::string output_path;
  DisplayOptions display;
  ViewOptions view;
  std::string chroma = "420";
};

std::shared_ptr<Options> define_session_options(CLI::App& command, const std::string& role) {
  auto options = std::make_shared<Options>();
  command
      .add_option("--gateway", options->session.gateway_addresses, "A gateway's " + role + " address; may be repeated")
      ->type_name("HOST:PORT")
      ->required();
  command
      .add_option("--token-file", options->session.token_path,
                  "File with the " + role + " token; read again to renew it")
      ->required();
  command.add_option("--secret-file", options->session.secret_path,
                     "File with the session's broker secret on one line; the same at both ends");
  command.add_option(
      "--state-file", options->session.state_path,
      "File that keeps this end's ledger records across a crash; by default, one in $XDG_STATE_HOME/vuora");
  return options;
}

CommandAction create_action(std::function<void()> run_command) {
  return [run_command = std::move(run_command)] {
    av_log_set_level(AV_LOG_ERROR);
    std::signal(SIGPIPE, SIG_IGN);  // A closed output pipe becomes an error, so that the session closes in order.
    run_command();
    return 0;
  };
}

CommandAction define_send_options(CLI::App& command) {
  const auto options = define_session_options(command, "desktop");
  CLI::App* source = command.add_option_group("Source")->require_option(1);
  source->add_option("--input", options->input_path, "H.264 or HEVC file, raw or in a container; - is standard input");
  CLI::Option* display =
      source->add_option("--display", options->display.display_name, "X display to stream, such as :0");
  command.add_option("--fps", options->display.frame_rate, "Most frames per second of the display")
      ->check(CLI::Range(10, 240))
      ->capture_default_str()
      ->needs(display);
  command
      .add_flag("--audio", options->session.records_audio,
                "Send the default audio input, and play the viewer's microphone")
      ->needs(display);
  command.add_option("--chroma", options->chroma, "444 keeps colored text sharp; 420 suits every decoder")
      ->check(CLI::IsMember({"420", "444"}))
      ->capture_default_str()
      ->needs(display);
  command
      .add_flag("--resizable", options->display.is_resizable,
                "Let the viewer choose the size and number of monitors; only for a virtual display")
      ->needs(display);
  command
      .add_flag("--allow-observers", options->display.admits_observers,
                "Admit observers' tokens, and log each observer")
      ->needs(display);
  command
      .add_option("--camera-output", options->display.camera_path,
                  "File or FIFO for the viewer's camera, as raw H.264; - is standard output")
      ->needs(display);
  return create_action([options, display] {
    options->display.has_full_chroma = options->chroma == "444";
    options->session.plays_audio = options->session.records_audio;
    if (*display) {
      send_display(options->session, options->display);
    } else {
      send_clip(options->session, options->input_path);
    }
  });
}

CommandAction define_receive_options(CLI::App& command) {
  const auto options = define_session_options(command, "client");
  command.add_option("--output", options->output_path, "File to replace; - is standard output")->required();
  return create_action([options] { receive_clip(options->session, options->output_path); });
}

CommandAction define_view_options(CLI::App& command) {
  const auto options = define_session_options(command, "client");
  options->session.plays_audio = true;
  command.add_flag("--microphone", options->session.records_audio, "Send the default audio input");
  command.add_flag("--show-late-frames", options->view.shows_late_frames,
                   "Also display frames that arrive after their deadline, as behind a download");
  command.add_option("--camera", options->view.camera_path,
                     "Video file or pipe to send as the camera; - is standard input");
  command.add_flag("--take-input", options->view.takes_input,
                   "As an observer, take the keyboard and mouse from the user");
  command.add_option("--monitor-count", options->view.monitor_count, "Ask a resizable desktop for this many monitors")
      ->check(CLI::Range(1, VUORA_MAX_MONITOR_COUNT));
  return create_action([options] { view_display(options->session, options->view); });
}

CommandAction define_record_options(CLI::App& command) {
  const auto options = define_session_options(command, "client");
  command.get_option("--token-file")->description("File with an observer's token; read again to renew it");
  command.add_option("--output", options->output_path, "Matroska file; if it exists, the name gets a number")
      ->required();
  return create_action([options] { record_session(options->session, options->output_path); });
}

CommandAction define_split_options(CLI::App& command) {
  const auto options = std::make_shared<Options>();
  command.add_option("--input", options->input_path, "H.264 or HEVC file")->required();
  command.add_option("--output", options->output_path, "Frame file to create")->required()->check(CLI::NonexistentPath);
  return create_action([options] { split_clip(options->input_path, options->output_path); });
}

const CommandRegistration kSendCommand("send", "Stream a clip or an X display as a session's desktop",
                                       define_send_options);
const CommandRegistration kReceiveCommand("receive", "Write a session's first monitor as a raw stream",
                                          define_receive_options);
const CommandRegistration kViewCommand("view", "Show a session in windows, and send its keys and pointer",
                                       define_view_options);
const CommandRegistration kRecordCommand("record", "As an observer, record a session's monitors and sound",
                                         define_record_options);
const CommandRegistration kSplitCommand("split", "Split a clip into frames; `vuora run` calls this for the key `video`",
                                        define_split_options);

}  // namespace
}  // namespace vuora
