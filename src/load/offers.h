#pragma once

#include "offer.pb.h"
#include "snapshots/context.h"

// All of a dataset's changes swap one record, so loads that published by themselves would go one at a time,
// at best. Instead each offers its change, and the first in the queue publishes and notes for those behind
// it. None publishes for an earlier one, so the offer of a load that died can't be taken up long afterwards.
namespace corrow::dataset {

// For the transaction that writes the load's last records.
void put_offer(Transaction& transaction, uint64_t write, pb::Offer offer);
void withdraw_offer(Transaction& transaction, uint64_t write);
bool is_offered(const CatalogView& view, uint64_t write);

// Takes up that offer, if it still stands, and as many later ones as fit the transaction. It withdraws those
// that the run table no longer admits, and the earlier ones. Their loads then offer again, or find out why
// not.
void publish_offers(Context& context, Transaction& transaction, const std::string& dataset, uint64_t write,
                    const AgreedTime& time);

// One load's place in the queue. The order is only advice: a load steps in once the queue stands still.
class QueuePlace {
 public:
  QueuePlace(Context& context, std::string dataset, uint64_t write);

  // Returns once the offer is gone, or its load is to publish, or `gone` says so. `commit_time` is what the
  // offer took, and tells a busy catalog from a load that has died.
  void wait(Duration commit_time, const std::function<bool()>& gone);
  // Leaves those ahead time to note the changes up to `revision`.
  void wait_for_notes(uint64_t revision) const;

 private:
  Duration patience() const;
  void pause() const;

  Context& context_;
  const std::string dataset_;
  const uint64_t write_;
  Duration step_{};
  size_t ahead_ = 1;
};

}  // namespace corrow::dataset
