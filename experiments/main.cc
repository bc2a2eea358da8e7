#include "experiment.h"
#include "platform/io/process_settings.h"

int main(int argc, char** argv) try {
  if (argc != 3) throw vuora::InputError("expected the arguments SCENARIO VARIANT");
  vuora::raise_descriptor_limit();
  vuora::minimize_timer_slack();
  vuora::run_experiment(vuora::load_scenario(argv[1]), argv[2]);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}: {}\n", argv[0], error.what());
  return 1;
}
