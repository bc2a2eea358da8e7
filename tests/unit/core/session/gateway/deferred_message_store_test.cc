#include "core/session/gateway/deferred_message_store.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

TEST(DeferredMessageStoreTest, FindsMessageOnlyForItsSessionAccountAndInstance) {
  DeferredMessageStore store;
  store.store_message({.session_id = 1, .account = "a"}, {7, view_as_bytes("end")});

  EXPECT_EQ(view_as_text(store.find_payload({.session_id = 1, .account = "a"}, 7).value()), "end");
  EXPECT_FALSE(store.find_payload({.session_id = 2, .account = "a"}, 7));
  EXPECT_FALSE(store.find_payload({.session_id = 1, .account = "b"}, 7));
  EXPECT_FALSE(store.find_payload({.session_id = 1, .account = "a"}, 8));
}

TEST(DeferredMessageStoreTest, IsBoundedForEachSessionAndInTotal) {
  DeferredMessageStore store;
  store.store_message({.session_id = 1}, {});
  for (std::uint64_t id = 0; id < DeferredMessageStore::kMaxMessageCount; ++id) {
    store.store_message({.session_id = 2}, {.client_instance_id = id});
  }
  EXPECT_TRUE(store.find_payload({.session_id = 1}, 0));
  EXPECT_FALSE(store.find_payload({.session_id = 2}, 0));

  for (SessionId id = 0; id < DeferredMessageStore::kMaxMessageCount; ++id) {
    store.store_message({.session_id = 3 + id}, {});
  }
  EXPECT_FALSE(store.find_payload({.session_id = 1}, 0));
  EXPECT_TRUE(store.find_payload({.session_id = 3}, 0));
}

}  // namespace
}  // namespace vuora
