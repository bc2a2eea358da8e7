/* Runs both ends of a video call on a desktop with two monitors. The client sends one camera picture and one audio
 * frame, and gets both monitors' first frames and the cursor's shape.
 *
 * Usage: VUORA_DESKTOP_TOKEN=... VUORA_CLIENT_TOKEN=... ./call DESKTOP_ADDRESS CLIENT_ADDRESS */
#include <pthread.h> /* With mingw-w64, semaphore.h needs its struct timespec. */
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <vuora/vuora.h>

enum { TIMEOUT_S = 20, MONITOR_COUNT = 2, EXPECTED_ARRIVAL_COUNT = MONITOR_COUNT + 3, SAMPLE_DURATION_NS = 20000000 };

struct application {
  vuora_session* desktop;
  vuora_session* client;
  bool is_call_started;
  sem_t arrivals;
};

static void handle_monitor_grant(void* user_data, uint32_t monitor_id, const vuora_keyframe_grant* grant) {
  const struct application* application = user_data;
  (void)grant; /* Each monitor has its own encoder, which keeps the keyframe within grant->byte_budget. */
  const vuora_frame frame = {.data = (const uint8_t*)"picture", .size = 7, .is_keyframe = true};
  vuora_submit_monitor_frame(application->desktop, monitor_id, &frame, NULL);
}

static void handle_camera_frame(void* user_data, const vuora_frame_outcome* outcome) {
  struct application* application = user_data;
  printf("camera: %s\n", outcome->loss_reason != NULL ? outcome->loss_reason : "shown");
  sem_post(&application->arrivals);
}

static void handle_audio_frame(void* user_data, const vuora_audio_frame* frame) {
  struct application* application = user_data;
  printf("audio: %zu bytes, %d ms old\n", frame->size, (int)(frame->age_ns / 1000000));
  sem_post(&application->arrivals);
}

/* A real client does this at each tick of its camera and microphone. */
static void start_call(vuora_session* client) {
  vuora_camera_target target = {.struct_size = sizeof target};
  if (vuora_get_camera_target(client, &target) == VUORA_OK && target.bits_per_second > 0) {
    const vuora_frame frame = {.data = (const uint8_t*)"face", .size = 4, .is_keyframe = target.keyframe_budget > 0};
    vuora_submit_camera_frame(client, &frame, NULL);
  }
  vuora_send_audio_frame(client, "voice", 5, vuora_get_time_ns() - SAMPLE_DURATION_NS);
}

static void handle_monitor_frame(void* user_data, uint32_t monitor_id, const vuora_frame_outcome* outcome) {
  struct application* application = user_data;
  if (outcome->loss_reason != NULL) return;
  printf("monitor %u: %.*s\n", (unsigned)monitor_id, (int)outcome->size, (const char*)outcome->data);
  if (!application->is_call_started) start_call(application->client);
  application->is_call_started = true;
  sem_post(&application->arrivals);
}

static void handle_cursor_shape(void* user_data, const uint8_t* data, size_t size) {
  struct application* application = user_data;
  (void)data;
  printf("cursor shape: %zu bytes\n", size);
  sem_post(&application->arrivals);
}

static int wait_for_arrivals(struct application* application) {
  const struct timespec deadline = {.tv_sec = time(NULL) + TIMEOUT_S};
  for (int count = 0; count < EXPECTED_ARRIVAL_COUNT; ++count) {
    if (sem_timedwait(&application->arrivals, &deadline) == 0) continue;
    fprintf(stderr, "only %d of %d arrivals within %d s\n", count, EXPECTED_ARRIVAL_COUNT, TIMEOUT_S);
    return 1;
  }
  vuora_link_statistics link = {.struct_size = sizeof link};
  vuora_get_link_statistics(application->client, &link);
  printf("round trip %.2f ms, loss %.1f%%, bottleneck %s\n", (double)link.round_trip_ns / 1e6, link.loss_fraction * 100,
         link.bottleneck);
  return 0;
}

int main(int argc, char** argv) {
  if (argc != 3) {
    fprintf(stderr, "usage: %s DESKTOP_ADDRESS CLIENT_ADDRESS\n", argv[0]);
    return 2;
  }
  const char* desktop_address = argv[1];
  const char* client_address = argv[2];
  struct application application = {0};
  sem_init(&application.arrivals, 0, 0);

  vuora_desktop_config desktop = {.session = {.gateway_count = 1, .user_data = &application}};
  vuora_client_config client = {.session = desktop.session};
  desktop.session.token = getenv("VUORA_DESKTOP_TOKEN");
  desktop.session.gateway_addresses = &desktop_address;
  client.session.token = getenv("VUORA_CLIENT_TOKEN");
  client.session.gateway_addresses = &client_address;
  const vuora_session_options desktop_options = {.struct_size = sizeof desktop_options,
                                                 .handle_audio_frame = handle_audio_frame,
                                                 .handle_camera_frame = handle_camera_frame,
                                                 .monitor_count = MONITOR_COUNT,
                                                 .handle_monitor_grant = handle_monitor_grant};
  const vuora_session_options client_options = {.struct_size = sizeof client_options,
                                                .handle_cursor_shape = handle_cursor_shape,
                                                .handle_monitor_frame = handle_monitor_frame};

  static const uint8_t shape[64 * 64 * 4];
  int exit_code = 1;
  if (vuora_open_desktop_with_options(&desktop, &desktop_options, &application.desktop) != VUORA_OK ||
      vuora_set_cursor_shape(application.desktop, shape, sizeof shape) != VUORA_OK ||
      vuora_open_client_with_options(&client, &client_options, &application.client) != VUORA_OK) {
    fprintf(stderr, "%s\n", vuora_get_last_error());
  } else {
    exit_code = wait_for_arrivals(&application);
  }
  vuora_destroy_session(application.desktop);
  vuora_destroy_session(application.client);
  return exit_code;
}
