#include "accounts/users.h"

#include <gtest/gtest.h>

#include "support/errors.h"
#include "support/eventually.h"
#include "support/lossy_network.h"
#include "support/memory_kv.h"

namespace corrow {
namespace {

constexpr Duration kTrust = 2s;
const std::string kToken(64, 'a');
const Json kAda = {{"name", "ada"}, {"role", "read"}, {"token", kToken}};

struct Gateway {
  Gateway(NodeId id, Kv& store, LossyNetwork& network) : kv(store), transport(network.attach(id)) {
    users.add_operations(api);
  }
  ~Gateway() { transport->close(); }

  std::optional<Fault> act(const std::string& action, const Json& request) {
    return fault_of([&] { api.actions.at(action).run({}, request); });
  }
  std::optional<Fault> refusal() {
    return fault_of([&] { users.authenticate(kToken); });
  }

  KvLink kv;
  Catalog catalog{kv};
  std::unique_ptr<Transport> transport;
  Directory directory;
  std::optional<Clock::time_point> others_left_at;
  Users users{"",         kTrust,    catalog,
              *transport, directory, [this](NodeId) { return others_left_at.value_or(Clock::now()); }};
  Api api;
};

class Accounts : public testing::Test {
 protected:
  MemoryKv kv;
  LossyNetwork network;
  Gateway first{0, kv, network};
  Gateway second{1, kv, network};
};

// The second gateway was paused with the request unread, so the client sent it to the first as well.
TEST_F(Accounts, ALateRequestDoesNotBringBackARemovedUser) {
  EXPECT_EQ(first.act("add_user", kAda), std::nullopt);
  EXPECT_EQ(first.act("remove_user", kAda), std::nullopt);
  EXPECT_EQ(second.act("add_user", kAda), Fault::kConflict);
  EXPECT_EQ(second.refusal(), Fault::kDenied);

  for (const Json& change : {Json{{"token", std::string(64, 'b')}}, Json{{"role", "write"}}}) {
    Json again = kAda;
    again.update(change);
    EXPECT_EQ(first.act("add_user", again), std::nullopt);
    EXPECT_EQ(first.act("remove_user", again), std::nullopt);
  }
  EXPECT_EQ(second.act("add_user", kAda), Fault::kConflict);
}

TEST_F(Accounts, ANodeThatIsCutOffServesThroughAShortOutageButNotARemovedUserForEver) {
  EXPECT_EQ(second.act("add_user", kAda), std::nullopt);
  std::this_thread::sleep_for(kTrust);
  second.kv.cut(true);
  EXPECT_EQ(second.refusal(), std::nullopt);

  EXPECT_EQ(first.act("remove_user", kAda), std::nullopt);
  std::this_thread::sleep_for(kTrust);
  EXPECT_EQ(second.refusal(), Fault::kRetry);
  second.kv.cut(false);
  EXPECT_EQ(second.refusal(), Fault::kDenied);
}

TEST_F(Accounts, ARemovalReturnsOnlyOnceANodeThatIsCutOffRefusesTheUser) {
  first.directory.add({.id = 0});
  first.directory.add({.id = 1});
  EXPECT_EQ(first.act("add_user", kAda), std::nullopt);
  EXPECT_EQ(second.refusal(), std::nullopt);
  second.kv.cut(true);
  EXPECT_EQ(first.act("remove_user", kAda), std::nullopt);
  first.users.spread();  // As a node does before it answers.
  EXPECT_EQ(second.refusal(), Fault::kRetry);
}

TEST_F(Accounts, ARemovalWaitsForANodeThatWasCutOffAndHasOnlyJustBeenRemoved) {
  first.directory.add({.id = 1});
  EXPECT_EQ(first.act("add_user", kAda), std::nullopt);
  EXPECT_EQ(second.refusal(), std::nullopt);
  second.kv.cut(true);
  first.others_left_at = Clock::now();
  EXPECT_EQ(first.act("remove_user", kAda), std::nullopt);
  first.users.spread();  // As a node does before it answers.
  EXPECT_EQ(second.refusal(), Fault::kRetry);
}

}  // namespace
}  // namespace corrow
