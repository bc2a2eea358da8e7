/* Runs both ends of one session. The desktop answers a grant with a keyframe, the client answers the keyframe with an
 * input event, and the desktop echoes that event in a second frame.
 *
 * Usage: VUORA_DESKTOP_TOKEN=... VUORA_CLIENT_TOKEN=... ./echo DESKTOP_ADDRESS CLIENT_ADDRESS */
#include <pthread.h> /* With mingw-w64, semaphore.h needs its struct timespec. */
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <vuora/vuora.h>

enum { TIMEOUT_S = 20 };

struct application {
  vuora_session* desktop;
  vuora_session* client;
  sem_t echo_received;
};

static void handle_event(void* user_data, const vuora_session_event* event) {
  (void)user_data;
  if (event->state == VUORA_STATE_REFUSED) fprintf(stderr, "refused: %s\n", event->cause);
}

static void handle_keyframe_grant(void* user_data, const vuora_keyframe_grant* grant) {
  const struct application* application = user_data;
  (void)grant; /* A real encoder keeps the keyframe within grant->byte_budget. */
  const vuora_frame frame = {.data = (const uint8_t*)"login:", .size = 6, .is_keyframe = true};
  vuora_submit_frame(application->desktop, &frame, NULL);
}

static void handle_input(void* user_data, const uint8_t* data, size_t size) {
  const struct application* application = user_data;
  const vuora_frame frame = {.data = data, .size = size};
  vuora_submit_frame(application->desktop, &frame, NULL);
}

static void handle_frame(void* user_data, const vuora_frame_outcome* outcome) {
  struct application* application = user_data;
  if (outcome->loss_reason != NULL) {
    printf("lost: %s\n", outcome->loss_reason);
    return;
  }
  printf("shown: %.*s\n", (int)outcome->size, (const char*)outcome->data);
  if (outcome->is_keyframe) {
    vuora_send_input(application->client, "hello", 5, NULL);
  } else {
    sem_post(&application->echo_received);
  }
}

int main(int argc, char** argv) {
  if (argc != 3) {
    fprintf(stderr, "usage: %s DESKTOP_ADDRESS CLIENT_ADDRESS\n", argv[0]);
    return 2;
  }
  const char* desktop_address = argv[1];
  const char* client_address = argv[2];
  struct application application = {0};
  sem_init(&application.echo_received, 0, 0);

  const vuora_session_config common = {.gateway_count = 1, .user_data = &application, .handle_event = handle_event};
  vuora_desktop_config desktop = {
      .session = common, .handle_keyframe_grant = handle_keyframe_grant, .handle_input = handle_input};
  desktop.session.token = getenv("VUORA_DESKTOP_TOKEN");
  desktop.session.gateway_addresses = &desktop_address;
  vuora_client_config client = {.session = common, .handle_frame = handle_frame};
  client.session.token = getenv("VUORA_CLIENT_TOKEN");
  client.session.gateway_addresses = &client_address;

  const struct timespec deadline = {.tv_sec = time(NULL) + TIMEOUT_S};
  int exit_code = 1;
  if (vuora_open_desktop(&desktop, &application.desktop) != VUORA_OK ||
      vuora_open_client(&client, &application.client) != VUORA_OK) {
    fprintf(stderr, "%s\n", vuora_get_last_error());
  } else if (sem_timedwait(&application.echo_received, &deadline) != 0) {
    fprintf(stderr, "no echo within %d s\n", TIMEOUT_S);
  } else {
    exit_code = 0;
  }
  vuora_destroy_session(application.desktop);
  vuora_destroy_session(application.client);
  return exit_code;
}
