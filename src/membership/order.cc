#include "membership/order.h"

#include <format>

#include "cluster.pb.h"

namespace corrow::cluster {
namespace {

Kv::Revision given_at(const Json& request, Kv::Revision now) {
  const Json given = request.value("revision", Json(now));
  if (!given.is_number_integer() || given < 0 || given > now)
    fail(Fault::kInput, "`revision` is {}; give the answer of the action `revision`", given.dump());
  return given;
}

}  // namespace

Order::Order(Catalog& catalog, const Json& request, std::string_view subject)
    : catalog_(catalog),
      subject_(subject),
      undoes_(request.value("undo", false)),
      given_(given_at(request, current_revision(catalog))) {}

std::string Order::key(bool undoes) const {
  return std::format("order/{}/{}", subject_, undoes ? "undo" : "do");
}

void Order::carry_out(const std::function<void(Transaction&)>& body) const {
  catalog_.transact([&](Transaction& transaction) {
    const std::string opposite = key(!undoes_);
    if (transaction.get<Mark>(opposite) && transaction.unguarded().find(opposite)->changed() > given_)
      fail(Fault::kConflict,
           "the opposite was ordered meanwhile; look at `corrow status`, and order it again");
    body(transaction);
    transaction.put(key(undoes_), Mark());
  });
}

Kv::Revision current_revision(Catalog& catalog) {
  catalog.sync();
  return catalog.view().revision();
}

}  // namespace corrow::cluster
