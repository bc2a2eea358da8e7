/* Runs one end of a session until its standard input ends, and prints a line for each event. The desktop streams a
 * test pattern at about 60 fps. The client verifies each frame, and answers each keyframe with an input event.
 *
 * Usage: VUORA_TOKEN=... ./stream desktop|client ADDRESS... */
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <vuora/vuora.h>

enum { FRAME_SIZE = 4000, FRAME_INTERVAL_NS = 16000000 };

struct application {
  vuora_session* session;
  atomic_bool has_grant;
  atomic_bool is_stopping;
};

static void print_line(const char* event, const char* detail) {
  printf("%s %s\n", event, detail);
  fflush(stdout);
}

static void fill_pattern(uint8_t data[FRAME_SIZE], uint8_t first_byte) {
  for (size_t offset = 0; offset < FRAME_SIZE; ++offset) data[offset] = (uint8_t)(first_byte + (offset % 251));
}

static void handle_event(void* user_data, const vuora_session_event* event) {
  static const char* const state_names[] = {[VUORA_STATE_CONNECTING] = "connecting",
                                            [VUORA_STATE_ACTIVE] = "active",
                                            [VUORA_STATE_REFUSED] = "refused",
                                            [VUORA_STATE_CLOSED] = "closed"};
  (void)user_data;
  char gateway_id[16];
  snprintf(gateway_id, sizeof(gateway_id), "%u", (unsigned)event->gateway_id);
  print_line(state_names[event->state], event->state == VUORA_STATE_ACTIVE ? gateway_id : event->cause);
}

static void handle_keyframe_grant(void* user_data, const vuora_keyframe_grant* grant) {
  struct application* application = user_data;
  (void)grant; /* A real encoder keeps the keyframe within grant->byte_budget. */
  application->has_grant = true;
}

static void handle_input(void* user_data, const uint8_t* data, size_t size) {
  (void)user_data;
  char text[VUORA_MAX_MESSAGE_SIZE + 1] = {0};
  print_line("input", memcpy(text, data, size));
}

static void handle_frame(void* user_data, const vuora_frame_outcome* outcome) {
  const struct application* application = user_data;
  if (outcome->loss_reason != NULL) {
    print_line("lost", outcome->loss_reason);
    return;
  }
  uint8_t expected[FRAME_SIZE];
  fill_pattern(expected, outcome->data[0]);
  const bool is_intact = outcome->size == FRAME_SIZE && memcmp(outcome->data, expected, FRAME_SIZE) == 0;
  print_line(is_intact ? "shown" : "corrupt", outcome->is_keyframe ? "keyframe" : "delta");
  if (outcome->is_keyframe) vuora_send_input(application->session, "hello", 5, NULL);
}

static void* submit_frames(void* user_data) {
  struct application* application = user_data;
  const struct timespec interval = {.tv_nsec = FRAME_INTERVAL_NS};
  while (!application->has_grant && !application->is_stopping) nanosleep(&interval, NULL);
  for (uint8_t first_byte = 0; !application->is_stopping; ++first_byte) {
    uint8_t data[FRAME_SIZE];
    fill_pattern(data, first_byte);
    const vuora_frame frame = {
        .data = data, .size = FRAME_SIZE, .is_keyframe = atomic_exchange(&application->has_grant, false)};
    vuora_submit_frame(application->session, &frame, NULL);
    nanosleep(&interval, NULL);
  }
  return NULL;
}

int main(int argc, char** argv) {
  if (argc < 3 || (strcmp(argv[1], "desktop") != 0 && strcmp(argv[1], "client") != 0)) {
    fprintf(stderr, "usage: %s desktop|client ADDRESS...\n", argv[0]);
    return 2;
  }
  const bool is_desktop = strcmp(argv[1], "desktop") == 0;
  struct application application = {0};
  const vuora_session_config common = {.token = getenv("VUORA_TOKEN"),
                                       .gateway_addresses = (const char* const*)&argv[2],
                                       .gateway_count = (size_t)argc - 2,
                                       .user_data = &application,
                                       .handle_event = handle_event};
  const vuora_desktop_config desktop = {.session = common,
                                        .ignores_targets = true,
                                        .handle_keyframe_grant = handle_keyframe_grant,
                                        .handle_input = handle_input};
  const vuora_client_config client = {.session = common, .handle_frame = handle_frame};
  const vuora_status status = is_desktop ? vuora_open_desktop(&desktop, &application.session)
                                         : vuora_open_client(&client, &application.session);
  if (status != VUORA_OK) {
    fprintf(stderr, "%s\n", vuora_get_last_error());
    return 1;
  }

  pthread_t encoder;
  const bool has_encoder = is_desktop && pthread_create(&encoder, NULL, submit_frames, &application) == 0;
  while (has_encoder == is_desktop && getchar() != EOF) {
  }
  application.is_stopping = true;
  if (has_encoder) pthread_join(encoder, NULL);
  vuora_destroy_session(application.session);
  return has_encoder == is_desktop ? 0 : 1;
}
