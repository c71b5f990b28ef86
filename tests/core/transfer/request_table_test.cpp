#include <gtest/gtest.h>

#include "transfer/request_table_model.h"

namespace tessera::transfer {
namespace {

TEST(RequestTable, AnswersAndOrdersAsItsModelDoes) {
  Tally met = play_seeds<RequestTableModel>(300, 2000);
  for (const char* name :
       {"impatient", "full", "evicted", "repeated", "expired", "passed in the pool"})
    EXPECT_GT(met[name], 300U) << name;
}

TEST(RequestTable, AKeyIsOfOneSessionSocketAndToken) {
  const wire::Session session{.secret = {1, 2}};
  const auto key = [&](const char* from, uint64_t token) {
    return key_of(session, *wire::parse_endpoint(from), token);
  };
  const uint64_t original = key("10.0.0.1:4000", 7);
  EXPECT_EQ(key("10.0.0.1:4000", 7), original);
  EXPECT_NE(key("10.0.0.1:4000", 8), original);
  EXPECT_NE(key("10.0.0.1:4001", 7), original);
  EXPECT_NE(key("10.0.0.2:4000", 7), original);
  EXPECT_NE(key_of({.secret = {1, 3}}, *wire::parse_endpoint("10.0.0.1:4000"), 7), original);
}

}  // namespace
}  // namespace tessera::transfer
